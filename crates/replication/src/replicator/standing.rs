//! What a replica counts for in its group, by what its leaders have told it.

use rand::Rng;
use twinrun_proto::{Incarnation, Moment, NodeId};

use super::{Host, Replicator};
use crate::membership::DiskId;
use crate::timing::{ABSENT_AFTER, BUSY_BEAT, LEADERLESS_GRACE};

/// What a replica counts for at the moment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum VotingStatus {
    Voter,
    /// It follows a leader, and will count as a voter once it is level, if it is wanted.
    Learner,
    /// Another disk has taken this one's place.
    Fenced,
    /// There is no leader, and these nodes do not answer. If all do, disks have been lost.
    Leaderless(Vec<NodeId>),
}

#[derive(Default)]
pub struct Standing {
    pub opened_at: Moment,
    /// When it last led, or heard from a leader.
    pub led_at: Option<Moment>,
    /// The same, for a leader that takes requests.
    pub served_at: Option<Moment>,
    fenced_at: Option<Moment>,
    /// It has been absent, and no leader has found it level since.
    pub is_catching_up: bool,
    /// Its leader has yet to log out an elector that is absent.
    misses_elector: bool,
    /// This replica, as it was when a leader last said that no earlier process of its node counts.
    pub cleared: Option<Incarnation>,
    /// The shard has begun to move here while the process was running.
    is_newcomer: bool,
}

impl Standing {
    pub fn new(opened_at: Moment) -> Self {
        Self { opened_at, ..Self::default() }
    }

    pub fn note_leader(&mut self, host: &Host, is_level: bool, misses_elector: bool) {
        // What has waited in its sockets through a pause is no news of how it stands now.
        let was_absent = self.led_at.is_some_and(|at| host.now - at > ABSENT_AFTER);
        let is_level = is_level && host.now - host.resumed_at > BUSY_BEAT;
        self.is_catching_up = was_absent || self.is_catching_up && !is_level;
        (self.led_at, self.misses_elector) = (Some(host.now), misses_elector);
    }
}

impl Replicator {
    pub fn standing(&self, now: Moment) -> VotingStatus {
        let is_recent = |at: Option<Moment>| at.is_some_and(|at| now - at < LEADERLESS_GRACE);
        if self.is_voter() && !self.standing.is_catching_up && is_recent(self.standing.led_at) {
            VotingStatus::Voter
        } else if is_recent(self.standing.fenced_at) {
            VotingStatus::Fenced
        } else if is_recent(self.standing.led_at) {
            VotingStatus::Learner
        } else {
            let absent = self.peers().into_iter().filter(|peer| self.peers.is_absent(now, *peer));
            VotingStatus::Leaderless(absent.collect())
        }
    }

    /// Whether the shard's leader has yet to log out an elector that is absent.
    pub fn misses_elector(&self, now: Moment) -> bool {
        match &self.leading {
            Some(leading) => leading.misses_elector(),
            None => self.standing.misses_elector && self.has_leader(now),
        }
    }

    /// The shard has only now been placed on this node, so no membership lists the node yet.
    pub fn note_newcomer(&mut self) {
        self.standing.is_newcomer = true;
    }

    /// Whether the group, which is moving, can do without all that this node held before this replica
    /// started. Until it can, a disk that this node has lost is still one of the group's faults.
    pub fn is_spared(&self, now: Moment) -> bool {
        let is_cleared = self.standing.cleared == Some(self.consensus.me().incarnation);
        is_cleared && self.standing(now) == VotingStatus::Learner
            || self.standing.is_newcomer && now - self.standing.opened_at < LEADERLESS_GRACE
    }

    /// Whether the group has taken requests lately. One election is no reason to say no.
    pub fn has_served_lately(&self, now: Moment) -> bool {
        self.standing.served_at.is_some_and(|at| now - at < LEADERLESS_GRACE)
    }

    /// Goes on as a disk that has replaced this one, and keeps its log.
    pub fn renew_disk_id(&mut self) {
        let (incarnation, disk) = (Incarnation(self.rng.random()), DiskId(self.rng.random()));
        self.consensus.reincarnate(incarnation, Some(disk));
    }

    pub(super) fn handle_fenced(&mut self, now: Moment, disk: DiskId, is_vacant: bool) {
        let shard = self.log().shard();
        if disk != self.consensus.me().disk {
            return;
        }
        if is_vacant {
            tracing::warn!(%shard, "a replaced disk joins as a new one, as its successor is gone");
            self.renew_disk_id();
            self.standing.fenced_at = None;
        } else if self.standing.fenced_at.replace(now).is_none() {
            tracing::error!(%shard, "another disk has replaced this one, which counts for nothing");
        }
    }
}
