//! Whether a leader should hand over, and to whom.

use std::time::Duration;

use twinrun_proto::NodeId;
use twinrun_proto::view::Placement;

use super::followers::ReplicaState;
use crate::Membership;
use crate::message::{Fitness, Health};
use crate::timing::{BUSY_PATIENCE, PREFERRED_WELL_FOR};

/// A delay below this is not worth a change of leader.
const NEGLIGIBLE_MS: u16 = 10;
/// Load slows a leader about three times as much as a follower, and would slow the next leader too.
const FACTOR: u16 = 4;

impl Health {
    pub fn is_slow(self) -> bool {
        self.delay_ms > NEGLIGIBLE_MS
    }

    /// Keepers that take turns at being slow do not outpace each other.
    pub(super) fn is_outpaced_by(self, other: Self) -> bool {
        self.is_slow() && self.delay_ms > other.peak_delay_ms.saturating_mul(FACTOR)
    }

    /// A follower that another outpaces is not slow from load, which slows all alike. So it need only
    /// be quicker than this leader.
    fn is_outpaced_by_all(self, followers: impl Iterator<Item = Self> + Clone) -> bool {
        let is_degraded = |it: Self| followers.clone().any(|other| it.is_outpaced_by(other));
        followers.clone().all(|it| {
            self.is_outpaced_by(it) || self.delay_ms > it.peak_delay_ms && is_degraded(it)
        })
    }
}

pub struct Incumbent<'a> {
    pub node: NodeId,
    pub health: Health,
    pub tenure: Duration,
    /// A group's first leader won only by starting first.
    pub is_first: bool,
    /// It has logged something that its own replica refused.
    pub must_go: bool,
    pub membership: &'a Membership,
    pub placement: &'a Placement,
}

impl Incumbent<'_> {
    pub fn successor(&self, followers: &[ReplicaState]) -> Option<NodeId> {
        let Self { health, tenure, membership, placement, .. } = *self;
        let can_commit = membership.can_commit();
        let could_win = |it: &&ReplicaState| {
            it.replica.is_some_and(|replica| membership.is_voter(replica) || !can_commit)
        };
        let mut able = followers.iter().filter(could_win).filter(|it| it.is_responsive);
        if health.is_copying {
            // It was elected for its log alone, and has now passed that on.
            return able.find(|it| it.has_whole_log && !it.health.is_copying).map(|it| it.node);
        }
        let is_wanted = |node| placement.replicas.contains(&node);
        let level = able.clone().filter(|it| can_commit && it.is_level);
        let level = level.filter(|it| is_wanted(it.node) || self.must_go);
        let is_fit = |it: &ReplicaState| it.health.fitness == Fitness::Fit;
        let rank = |it: &&ReplicaState| (is_fit(it), it.node == placement.preferred_node());
        let mut fit = level.clone().filter(|it| is_fit(it));

        let successor = if !is_wanted(self.node) {
            level.max_by_key(rank)
        } else if self.must_go || health.fitness != Fitness::Fit {
            fit.max_by_key(rank)
        } else if health.is_outpaced_by_all(able.map(|it| it.health)) {
            fit.filter(|it| !it.health.is_backed_off).min_by_key(|it| it.health.peak_delay_ms)
        } else {
            let probation = if self.is_first { BUSY_PATIENCE } else { PREFERRED_WELL_FOR };
            let preferred = fit.find(|it| it.node == placement.preferred_node());
            preferred.filter(|it| {
                let is_quick =
                    it.health.delay_ms < NEGLIGIBLE_MS.max(health.delay_ms.saturating_mul(2));
                tenure.min(it.fit_for) > probation && is_quick && !it.health.is_backed_off
            })
        };
        successor.map(|it| it.node)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::membership::tests::{membership, replica};
    use crate::replicator::followers::tests::replica_states;

    #[test]
    fn a_leader_hands_over_only_to_a_voter_that_would_do_better() {
        let well = Health::default();
        let unfit = Health { fitness: Fitness::Unfit, ..well };
        let slow = Health { delay_ms: 30, peak_delay_ms: 30, ..well };
        let backed_off = Health { is_backed_off: true, ..well };
        let stalling = Health { delay_ms: 90, peak_delay_ms: 90, ..well };
        let stalled_once = Health { peak_delay_ms: 30, ..well };
        let storeless = Health { is_copying: true, ..well };
        // The leader is a1. Nodes are wanted in this order, and the first is preferred.
        for (wanted, seen, [own, b, c], expected) in [
            ("abc", "b1 c1", [well, well, well], None),
            ("cab", "b1 c1", [well, well, well], Some("c1")),
            ("cab", "b1 c1-", [well, well, well], None),
            ("cab", "b1 c2", [well, well, well], None),
            ("cab", "b1 c1", [well, well, slow], None),
            ("cab", "b1 c1", [slow, slow, slow], Some("c1")),
            ("abc", "b1 c1", [unfit, well, unfit], Some("b1")),
            ("abc", "b1 c1", [unfit, unfit, unfit], None),
            ("abc", "b1 c1", [slow, slow, well], None),
            ("abc", "b1 c1!", [slow, well, slow], Some("b1")),
            ("abc", "b1 c1", [stalling, slow, well], Some("c1")),
            ("abc", "b1 c1", [stalling, backed_off, well], Some("c1")),
            ("cab", "b1 c1", [well, well, backed_off], None),
            ("abc", "b1 c1", [stalling, stalling, stalling], None),
            ("abc", "b1 c1", [stalling, stalled_once, stalled_once], None),
            ("abc", "b1 c1", [stalled_once, well, well], None),
            ("bcd", "b1 c1", [unfit, unfit, unfit], Some("b1")),
            ("abc", "b1- c1", [storeless, well, unfit], Some("c1")),
        ] {
            let nodes: [u8; 3] = wanted.as_bytes().try_into().unwrap();
            let mut followers = replica_states(seen);
            (followers[0].health, followers[1].health) = (b, c);
            let incumbent = Incumbent {
                node: replica("a1").node,
                health: own,
                tenure: Duration::from_secs(60),
                is_first: false,
                must_go: false,
                membership: &membership("a1 b1 c1"),
                placement: &Placement::new(nodes.map(|letter| NodeId(letter.into()))),
            };
            let expected = expected.map(|name| replica(name).node);
            assert_eq!(incumbent.successor(&followers), expected, "{wanted} {seen} {own:?}");
        }
    }
}
