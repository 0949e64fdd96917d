//! When a replica stands for election, and in whose turn.

use rand::Rng;
use twinrun_proto::admin::RecoveryOrder;
use twinrun_proto::disk::LogId;
use twinrun_proto::{Incarnation, Moment, NodeId};

use super::election_timer::ElectionTimer;
use super::{Host, Replicator};
use crate::message::{Body, Fitness, Health, Message};
use crate::timing::{CAMPAIGN_AGAIN, CAUGHT_DELAY, ORDER_LASTS, STAGGER, UNFIT_DELAY};

pub struct Elections {
    pub timer: ElectionTimer,
    /// An operator's order that is in force, and when it lapses.
    pub order: Option<(RecoveryOrder, Moment)>,
    /// The shard has had a log, whatever its placement says.
    was_founded: bool,
}

impl Elections {
    pub fn new(first_campaign: Moment) -> Self {
        let mut timer = ElectionTimer::default();
        timer.restart(first_campaign);
        Self { timer, order: None, was_founded: false }
    }
}

impl Replicator {
    /// Whether the next [`poll`](Self::poll) may start an election.
    pub fn is_due_to_campaign(&self, host: &Host) -> bool {
        !self.is_leader()
            && self.elections.timer.has_expired(host.now)
            && host.now >= self.campaign_at(host.health)
    }

    /// An operator's override: this replica stands for election, and needs only the order's voters.
    ///
    /// `payload` is that of the term's first entry, if it is not to be [blank](crate::entry::write_forced_payload).
    pub fn force_election(&mut self, now: Moment, order: RecoveryOrder, payload: Option<Vec<u8>>) {
        self.consensus.forced_payload = payload;
        // An order that is repeated must not keep putting off this replica's turn.
        if self.elections.order.replace((order, now + ORDER_LASTS)).is_none() {
            self.elections.timer.restart(now);
        }
    }

    /// From now on, an empty log wins only a forced election.
    pub fn note_founded(&mut self) {
        self.elections.was_founded = true;
    }

    pub(super) fn campaign(&mut self, host: &Host) {
        let now = host.now;
        // The operator has judged the cluster as it was, and a keeper that was gone may be back.
        if self.elections.order.take_if(|(_, until)| now > *until).is_some() {
            tracing::warn!(shard = %self.log().shard(), "a forced recovery could not act, and lapses");
        }
        // The entry that it pledged itself to may since have been dropped, and a new process is not bound.
        if self.consensus.is_behind_pledge() {
            self.consensus.reincarnate(Incarnation(self.rng.random()), None);
        }
        // Empty disks that found the shard again would deny all that it has committed.
        let was_founded = self.elections.was_founded || self.placement.has_started;
        let would_found_again = was_founded && self.log().last().index == 0;
        self.consensus.counts_empty_third = false;
        // Two voters beside an empty disk are forced too. They may have lost nothing, but they look the
        // same if an earlier recovery has replaced them, and its run has sent their open effects.
        if let Some((order, _)) = &self.elections.order {
            tracing::info!(shard = %self.log().shard(), "a replica stands in a forced election");
            // The operator's latest choice must outrank the one that has shut this log out.
            self.origin.known_fence.inspect(|fence| self.consensus.raise_term(fence.election.term));
            self.consensus.campaign(Some(order));
        } else if would_found_again || self.is_shut_out() {
            // This only shows the peers that it is there.
            let ask = Body::AskMembership(self.consensus.me(), LogId::default());
            self.consensus.peers().into_iter().for_each(|it| self.consensus.send(it, ask.clone()));
        } else {
            self.consensus.campaign(None);
        }
        self.elections.timer.restart(now + self.rng.random_range(CAMPAIGN_AGAIN));
    }

    /// No two holders share a turn. One that has no vote, or that has been a slow leader, lets a whole round
    /// of turns pass.
    pub(super) fn campaign_at(&self, health: Health) -> Moment {
        let round = STAGGER * self.contenders().count() as u32;
        let turn = STAGGER * self.rivals_ahead() + round * u32::from(!self.is_voter());
        let delay = match health.fitness {
            Fitness::Fit if !health.is_copying => round * health.is_backed_off.into(),
            Fitness::Fit | Fitness::Unfit => UNFIT_DELAY,
            Fitness::Caught => CAUGHT_DELAY,
        };
        self.elections.timer.campaign_at(turn, delay)
    }

    /// The order of campaigns differs between shards, to share out the load.
    pub(super) fn rivals_ahead(&self) -> u32 {
        let (me, preferred) = (self.consensus.me().node, self.placement.preferred_node());
        let parity = u32::from(self.log().shard().0 % 2);
        let order = |node: NodeId| (node != preferred, node.0 ^ parity.wrapping_neg());
        self.contenders().filter(|rival| order(*rival) < order(me)).count() as u32
    }

    /// Whether this asks for a vote that this replica must refuse: the term has had another
    /// candidate, or this one's log has fallen behind since its pre-vote.
    pub(super) fn spoils_election(&self, message: &Message) -> bool {
        let Body::RequestVote(candidacy) = message.body else { return false };
        let is_behind = message.term > self.term && candidacy.last < self.log().last();
        !candidacy.is_pre_vote && (message.term == self.term || is_behind)
    }

    /// The holders that may campaign.
    fn contenders(&self) -> impl Iterator<Item = NodeId> {
        self.placement.holders().filter(|holder| Some(*holder) != self.leader())
    }
}
