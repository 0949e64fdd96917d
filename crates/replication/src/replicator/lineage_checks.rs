//! Checks where a log comes from: a peer's against this one, and this one's against its own votes.

use rand::Rng;
use twinrun_proto::disk::LogId;
use twinrun_proto::{Incarnation, Moment, NodeId};

use super::origin::Origin;
use super::{Action, Host, Replicator};
use crate::Lineage;
use crate::forks::Fork;
use crate::log::Reader;
use crate::message::{Body, Descent, Message, Packet, Piggyback};
use crate::timing::LEADERLESS_GRACE;

impl Replicator {
    /// The checkpoint that the log continues has this lineage.
    #[must_use]
    pub fn descending_from(self, lineage: Lineage) -> Self {
        Self { origin: Origin::new(lineage, self.log()), ..self }
    }

    /// For a checkpoint or a snapshot that ends with this committed entry.
    pub fn lineage_through(&self, last: LogId) -> Lineage {
        self.origin.forks.lineage_through(last)
    }

    /// Of the whole log, as of the last poll.
    pub fn lineage(&self) -> &Lineage {
        self.origin.forks.lineage()
    }

    /// See [`Forks::was_given_up`](crate::forks::Forks::was_given_up).
    pub fn was_given_up(&self, now: Moment) -> bool {
        self.origin.forks.was_given_up(now)
    }

    /// False if a snapshot with this lineage may be from a fork.
    pub fn may_install(&self, snapshot: &Lineage) -> bool {
        self.origin.forks.may_install(snapshot, self.leader().is_some() && !self.is_leader())
    }

    /// As of the last poll, which first checks whether this log's own entries explain a conflict.
    pub fn fork(&self, now: Moment) -> Option<Fork> {
        // Just after a start, a witness may simply not have answered yet.
        let is_due = |it: &Fork| {
            !matches!(it, Fork::Unwitnessed(_)) || now - self.standing.opened_at > LEADERLESS_GRACE
        };
        self.origin
            .forks
            .fork(now, &self.consensus, self.elections.timer.backoff(now))
            .filter(is_due)
    }

    /// If the shard has only two electors: a third keeper whose vote does not count, as it has no log.
    pub fn third_with_no_log(&self) -> Option<NodeId> {
        let members = self.log().membership().filter(|it| it.electors().count() == 2)?;
        let is_third = |peer: &NodeId| members.electors().all(|it| it.node != *peer);
        self.peers().into_iter().filter(is_third).find(|peer| self.origin.forks.has_no_log(*peer))
    }

    /// See [`Forks::is_in_doubt`](crate::forks::Forks::is_in_doubt).
    pub fn is_in_doubt(&self) -> bool {
        self.origin.forks.is_in_doubt(self.log())
    }

    /// See [`Forks::is_doubted_by`](crate::forks::Forks::is_doubted_by).
    pub fn is_doubted_by(&self, now: Moment, peer: NodeId) -> bool {
        self.origin.forks.is_doubted_by(now, peer)
    }

    /// A disk that has forked in one shard has in all, also where nothing conflicts with it yet. So
    /// while this is set the replica takes nothing in. Its keeper votes by [`crate::Packet::abstention`].
    pub fn set_abstains(&mut self, abstains: bool) {
        self.origin.abstains = abstains;
    }

    pub fn abstains(&self) -> bool {
        self.origin.abstains
    }

    /// False if the sender's log has forked from this one, or may have.
    pub(super) fn compare_lineages(
        &mut self,
        now: Moment,
        (from, descent): (NodeId, Descent),
        message: &mut Message,
    ) -> bool {
        self.origin.forks.follow(self.consensus.log());
        let shows_other_lineage =
            message.body == Body::Lineage && descent.tip != self.origin.forks.tip();
        let ruling = self.origin.forks.judge(now, &self.consensus, (from, descent), message);
        if ruling.is_conflict {
            // A term that was logged without an election looks like a fork too.
            self.doubt_elections(self.log().last().index);
        } else if shows_other_lineage {
            // A peer that lacks an election takes another heartbeat to follow.
            self.note_busy(now);
        }
        if ruling.needs_answer {
            let answer = Message { term: self.term, body: Body::Lineage, entries: Vec::new() };
            self.send(now, from, answer, Piggyback::None);
        }
        // A forced candidate needs no witness. A replica that has a leader would have refused its
        // pre-vote, so no rightful candidate counts on this one.
        let is_forced = matches!(message.body, Body::RequestVote(it) if it.is_forced);
        ruling.is_admitted
            && !(is_forced && self.has_leader(now))
            && self.believes(now, from, message)
    }

    /// See [`Forks::believes`](crate::forks::Forks::believes).
    fn believes(&mut self, now: Moment, from: NodeId, message: &Message) -> bool {
        if self.origin.forks.believes(now, &self.consensus, (from, message)) {
            return true;
        }
        let (shard, me) = (self.log().shard(), self.me().node);
        for peer in self.peers().into_iter().filter(|it| *it != from) {
            // A peer with another tip answers a packet that lacks the lineage which it needs.
            let question = Message { term: self.term, body: Body::Lineage, entries: Vec::new() };
            let descent = Descent { tip: self.origin.forks.tip(), ..Descent::default() };
            let packet = Packet::new(shard, (me, None), question, Piggyback::None, descent);
            self.actions.push_back(Action::Send(peer, packet));
        }
        false
    }

    /// Drops the log from the first entry, up to `through`, that begins a term and whose votes do not
    /// bear it out. No follower has taken that entry, so nothing from there on is committed.
    pub(super) fn check_elections(&mut self, host: &Host, through: u64, read: Reader) {
        let log = self.log();
        let elections = log.uncommitted_elections(read).unwrap_or_default();
        let unsound =
            elections.iter().find(|it| it.first.index <= through && !it.is_sound(log.shard()));
        if let Some(index) = unsound.map(|it| it.first.index) {
            self.repair(host, index);
            self.origin.forks.forget_conflicts();
        }
    }

    /// See [`Forks::abandoned_from`](crate::forks::Forks::abandoned_from).
    pub(super) fn drop_abandoned_elections(&mut self, host: &Host) {
        let Some(index) = self.origin.forks.abandoned_from(&self.consensus) else { return };
        let shard = self.log().shard();
        tracing::info!(%shard, index, "a replica drops an election that no other has logged");
        self.consensus.drop_from(index, Incarnation(self.rng.random()));
        self.follow_consensus(host);
        self.elections.timer.restart(host.now);
    }

    pub(super) fn doubt_elections(&mut self, through: u64) {
        self.origin.doubted = self.origin.doubted.max(Some(through));
    }
}
