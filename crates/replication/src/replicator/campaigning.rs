//! When a replica stands for election, and in whose turn.

use rand::Rng;
use twinrun_proto::disk::LogId;
use twinrun_proto::{Moment, NodeId};

use super::{Host, Replicator};
use crate::message::{Body, Candidacy, Fitness, Health, Message};
use crate::timing::{CAMPAIGN_AGAIN, CAUGHT_DELAY, EXCUSE_AFTER, FORCED_FOR, STAGGER, UNFIT_DELAY};

impl Replicator {
    /// Whether the next [`poll`](Self::poll) may start an election.
    pub fn is_due_to_campaign(&self, host: &Host) -> bool {
        !self.is_leader()
            && self.timer.has_expired(host.now)
            && host.now >= self.campaign_at(host.health)
    }

    /// An operator's override: elect a leader among those that answer. Commits that only the silent
    /// replicas hold are lost. Returns false if no peer answers, as the election needs one.
    ///
    /// A peer in `answering` has answered the operator, and must vote however silent it is here. It may
    /// only be waiting for a slow disk or a broken link, and have the best log.
    pub fn force_election(&mut self, now: Moment, answering: Vec<NodeId>) -> bool {
        // An earlier order may still be in force, even if this one is refused.
        self.answering = answering;
        if self.is_alone(now) {
            return false;
        }
        // An order that is repeated must not keep putting off this replica's turn. It would seem silent,
        // and the others would do without it, even if its disk is the only one that has the commits.
        if self.forced_until.replace(now + FORCED_FOR).is_none() {
            self.timer.restart(now);
        }
        true
    }

    pub(super) fn campaign(&mut self, host: &Host) {
        let now = host.now;
        // An order that waited for a keeper to start could do without the next one to start.
        if self.forced_until.is_some_and(|until| now > until || self.is_alone(now)) {
            tracing::warn!(shard = %self.log().shard(), "a forced recovery could not act, and lapses");
            self.forced_until = None;
        }
        // Empty disks that found the shard again would deny all that it has committed.
        let would_found_again = self.placement.has_started && self.log().last().index == 0;
        if self.forced_until.is_some() && now - self.opened_at > EXCUSE_AFTER {
            let mut excused = self.silent_peers(now, EXCUSE_AFTER);
            excused.retain(|peer| !self.answering.contains(peer));
            self.consensus.campaign(Some(excused));
        } else if would_found_again {
            // This only shows the peers that it is there.
            let ask = Body::AskMembership(self.consensus.me(), LogId::default());
            self.consensus.peers().into_iter().for_each(|it| self.consensus.send(it, ask.clone()));
        } else {
            self.consensus.campaign(None);
        }
        self.timer.restart(now + self.rng.random_range(CAMPAIGN_AGAIN));
    }

    /// No two holders share a turn. One that has no vote, or that keeps stalling, lets a whole round
    /// of turns pass.
    pub(super) fn campaign_at(&self, health: Health) -> Moment {
        let round = STAGGER * self.contenders().count() as u32;
        let turn = STAGGER * self.rivals_ahead() + round * u32::from(!self.is_voter());
        let delay = match health.fitness {
            Fitness::Fit if !health.is_copying => round * health.is_stalling().into(),
            Fitness::Fit | Fitness::Unfit => UNFIT_DELAY,
            Fitness::Caught => CAUGHT_DELAY,
        };
        self.timer.campaign_at(turn, delay)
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

    /// A forced candidate does without the peers that it does not hear. If only a link is broken, this
    /// replica may hear one of those stand with a better log, which the candidate would then erase.
    pub(super) fn overlooks_better_log(&self, now: Moment, candidacy: Candidacy) -> bool {
        let is_better =
            |&(at, last): &(Moment, LogId)| now - at <= EXCUSE_AFTER && last > candidacy.last;
        candidacy.is_forced && self.candidates.values().any(is_better)
    }

    /// Whether every peer has had time to be heard, and none has been.
    fn is_alone(&self, now: Moment) -> bool {
        now - self.opened_at > EXCUSE_AFTER
            && self.silent_peers(now, EXCUSE_AFTER).len() == self.peers().len()
    }

    /// The holders that may campaign.
    fn contenders(&self) -> impl Iterator<Item = NodeId> {
        self.placement.holders().filter(|holder| Some(*holder) != self.leader())
    }
}
