//! How each follower is doing, as its leader sees it.

use std::time::Duration;

use twinrun_proto::{Moment, NodeId, Seal};

use super::Host;
use crate::Log;
use crate::consensus::FollowerProgress;
use crate::membership::ReplicaId;
use crate::message::{Fitness, Health};
use crate::timing::{
    ABSENT_AFTER, LAGGARD_PATIENCE, LEVEL_WITHIN, OUT_OF_REACH_AFTER, QUIET_BEAT, SUPERSEDE_AFTER,
};

/// A follower that has more than this left to write or to apply is behind.
const LAG_BYTES: u64 = 1 << 20;
/// No more log is kept for a follower that is stuck. It may stay so until the leader's disk is full.
const KEPT_FOR_STUCK_BYTES: u64 = 32 << 20;

/// A replica at one moment, for the choice of a successor or of the next change of membership.
#[derive(Clone, Copy, Debug)]
pub struct ReplicaState {
    pub node: NodeId,
    /// The process that answers for the node, once one has.
    pub replica: Option<ReplicaId>,
    pub silence: Duration,
    /// It answers the heartbeats.
    pub is_responsive: bool,
    /// It is responsive, has a store, and has written and applied nearly all of the log.
    pub is_level: bool,
    pub has_whole_log: bool,
    pub health: Health,
    /// For how long it has been fit without a break.
    pub fit_for: Duration,
}

impl ReplicaState {
    /// Whether another process has been heard in place of this one.
    pub fn has_replaced(&self, replica: ReplicaId) -> bool {
        self.replica.is_some_and(|other| other.node == replica.node && other != replica)
    }
}

pub struct FollowerWatch {
    /// When it last answered, or else when the leader began to wait for that.
    heard: Moment,
    /// For how long since then the leader has been awake to hear it, as of `sighted_at`.
    silence: Duration,
    sighted_at: Moment,
    /// Since when another process has answered for its node, while it has not.
    rival_since: Option<Moment>,
    health: Health,
    fit_since: Moment,
    applied: u64,
    /// An index that it has yet to sync, and since when the leader has had that entry.
    awaited: Option<(u64, Moment)>,
    /// Its durable index, and when that last rose or it said that it was copying a snapshot.
    advanced: (u64, Moment),
    /// It has been sent entries since the last heartbeat was due, and so needs none.
    pub was_sent_entries: bool,
    /// As of the last [`FollowerWatch::sight`].
    pub is_level: bool,
    /// The last [`Host::run`] that it has named.
    pub run: Option<Seal>,
}

impl FollowerWatch {
    pub fn new(now: Moment) -> Self {
        Self {
            heard: now,
            silence: Duration::ZERO,
            sighted_at: now,
            rival_since: None,
            health: Health::default(),
            fit_since: now,
            applied: 0,
            awaited: None,
            advanced: (0, now),
            was_sent_entries: false,
            is_level: false,
            run: None,
        }
    }

    pub fn is_out_of_reach(&self) -> bool {
        self.silence > OUT_OF_REACH_AFTER
    }

    /// Since when its keeper has said nothing. `None` if another process has answered for it.
    pub fn silent_since(&self) -> Option<Moment> {
        self.rival_since.is_none().then_some(self.heard)
    }

    /// Whether to go over to another process that answers for this node. Of two that are both
    /// alive, the one that was there first stays.
    pub fn yields_to_rival(&mut self, now: Moment) -> bool {
        let yields = now - *self.rival_since.get_or_insert(now) >= SUPERSEDE_AFTER;
        if yields {
            *self = Self::new(now);
        }
        yields
    }

    pub fn note_ack(&mut self, now: Moment, durable: u64, applied: u64, health: Health) {
        (self.heard, self.rival_since) = (now, None);
        (self.silence, self.sighted_at) = (Duration::ZERO, now);
        if [health, self.health].iter().any(|it| it.fitness != Fitness::Fit) {
            self.fit_since = now;
        }
        // A process that has restarted applies the log again from its last checkpoint.
        self.is_level &= applied >= self.applied;
        (self.applied, self.health) = (applied, health);
        self.awaited.take_if(|(index, _)| *index <= durable);
        if durable != self.advanced.0 || health.is_copying {
            self.advanced = (durable, now);
        }
    }

    /// The index after which the leader should keep its log for this follower, if there is one.
    /// `bytes_after` gives how much of the log follows an index.
    pub fn needs_log_after(&self, now: Moment, bytes_after: impl Fn(u64) -> u64) -> Option<u64> {
        let (durable, advanced_at) = self.advanced;
        let is_catching_up =
            now - advanced_at < LAGGARD_PATIENCE && now - self.heard < ABSENT_AFTER;
        let is_too_dear = self.health.is_stuck && bytes_after(durable) > KEPT_FOR_STUCK_BYTES;
        (is_catching_up && !is_too_dear).then_some(durable)
    }

    /// A silence of up to `patience` is normal.
    pub fn sight(
        &mut self,
        (node, progress): (NodeId, &FollowerProgress),
        log: &Log,
        &Host { now, health: own, .. }: &Host,
        patience: Duration,
    ) -> ReplicaState {
        // The leader's own pause counts for little, as answers may be waiting in its sockets. It
        // does not start the count again, or a leader that is often late would demote nobody.
        self.silence += (now - std::mem::replace(&mut self.sighted_at, now)).min(QUIET_BEAT);
        let (last, silence) = (log.last().index, self.silence);
        if progress.durable < last {
            self.awaited.get_or_insert((last, now));
        }
        let is_responsive = progress.replica.is_some() && now - self.heard < patience;
        let done = progress.durable.min(self.applied);
        self.is_level = is_responsive
            && !self.health.is_copying
            && !self.health.is_stuck
            && done >= log.base().index.max(1)
            && log.bytes_between(done, log.committed().index) <= LAG_BYTES
            && self.awaited.is_none_or(|(_, since)| now - since < LEVEL_WITHIN);
        if !is_responsive || self.health.is_outpaced_by(own) {
            self.fit_since = now;
        }
        ReplicaState {
            node,
            replica: progress.replica,
            silence,
            is_responsive,
            is_level: self.is_level,
            has_whole_log: progress.durable == last,
            health: self.health,
            fit_for: now - self.fit_since,
        }
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use crate::membership::tests::replica;

    #[test]
    fn only_so_much_log_is_kept_for_a_copy_that_is_stuck() {
        for (is_stuck, bytes, is_kept) in
            [(false, 1 << 30, true), (true, 1 << 20, true), (true, 1 << 30, false)]
        {
            let (mut watch, now) = (FollowerWatch::new(Moment(0)), Moment(0) + LAGGARD_PATIENCE);
            watch.note_ack(now, 0, 0, Health { is_copying: true, is_stuck, ..Health::default() });
            assert_eq!(watch.needs_log_after(now, |_| bytes).is_some(), is_kept);
        }
    }

    /// `"b1"` is well, `"b1-"` is behind, `"b1?"` has just fallen silent and `"b1!"` long ago.
    /// `"b1#"` answers, and is stuck.
    pub fn replica_states(names: &str) -> Vec<ReplicaState> {
        let sight = |name: &str| {
            let (id, state) = (replica(&name[..2]), &name[2..]);
            ReplicaState {
                node: id.node,
                replica: Some(id),
                silence: Duration::from_millis(match state {
                    "?" => 400,
                    "!" => 5000,
                    _ => 0,
                }),
                is_responsive: matches!(state, "" | "-" | "#"),
                is_level: state.is_empty(),
                has_whole_log: state.is_empty(),
                health: Health { is_stuck: state == "#", ..Health::default() },
                fit_for: Duration::from_secs(60),
            }
        };
        names.split_whitespace().map(sight).collect()
    }
}
