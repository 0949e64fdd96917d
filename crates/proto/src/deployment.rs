//! A change of builds, and what keeps it from leaving entities to a build that cannot read them.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::order::{Revision, Subject};
use crate::version::Version;
use crate::view::{Change, Node, Trial, View};
use crate::{BuildId, Entity, Name, NodeId, Seal, TimelineId, Timestamp};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Deployment {
    /// Run every entity.
    Activate,
    /// Run this percentage of the entities.
    Try(u8),
    /// End its trial or, if it is active, return to the build before.
    RollBack,
}

impl Deployment {
    pub fn of(self, build: BuildId) -> Change {
        match self {
            Self::Activate => Change::ActivateBuild(build),
            Self::Try(percent) => Change::TryBuild(Trial { build, percent }),
            Self::RollBack => Change::RollBack(build),
        }
    }
}

impl View {
    /// The trial, if it may send this effect. Its own code and settings do that, so outside its share it
    /// gets only what the active build may not know: the effects of trials beside that build.
    pub fn trial_for_effect(&self, entity: &Entity, issuer: Option<BuildId>) -> Option<Trial> {
        let is_inherited = issuer.is_some_and(|it| self.added.tried_builds.contains(&it));
        self.builds.trial.filter(|it| it.covers(entity) || issuer == Some(it.build) || is_inherited)
    }
}

impl View {
    /// Whether it counts towards activating another program if this worker joins with that.
    pub fn deploys_by_restart(&self, worker: NodeId) -> bool {
        let is_known = self.nodes.get(&worker).is_some_and(|known| known.build.is_some());
        // A restored cluster has data but no build, so the first to join becomes active.
        let is_first = self.builds.active.is_none() && self.beginning.is_backup();
        !self.builds.pinned && (is_known || is_first || self.has_no_active_workers())
    }

    /// Whether another build may become active if this worker is removed. Whoever removes any other
    /// than the active build's may be clearing away the very build that would take over.
    pub fn deploys_by_removal(&self, worker: NodeId) -> bool {
        self.protocol < Version::DEPLOYING_REMOVALS
            || self.nodes.get(&worker).is_some_and(|known| known.build == self.builds.active)
    }

    pub fn has_no_active_workers(&self) -> bool {
        self.builds.active.is_some_and(|active| self.joined_machines(active) == 0)
    }

    /// Counts quarantined machines too, so that a fault cannot bring about a takeover.
    pub fn joined_machines(&self, build: BuildId) -> usize {
        let workers = self.nodes.values().filter(|node| node.build == Some(build));
        workers.map(Node::machine_id).collect::<BTreeSet<_>>().len()
    }

    /// The machines that a build needs to retry a divergence.
    pub fn two_crews(&self) -> usize {
        2 * usize::from(self.shape.copies)
    }

    /// Whether a build may become active with no operator's choice. One that was rolled back may not,
    /// as its workers may still be many.
    pub fn may_take_over(&self, build: BuildId) -> bool {
        self.builds.active.is_none_or(|active| active != build && !self.builds.pinned)
            && !self.added.rolled_back_builds.contains(&build)
    }

    /// Whether it does so, as the active one is left on fewer machines than it, and than `enough`.
    pub fn takes_over(&self, build: BuildId, enough: usize) -> bool {
        let is_outnumbered =
            |active| self.joined_machines(active) < enough.min(self.joined_machines(build));
        self.may_take_over(build) && self.builds.active.is_none_or(is_outnumbered)
    }

    /// If the active build can no longer field a crew, as after the removal of a worker, the build with
    /// the most machines takes over.
    pub fn heir_of_deserted_build(&self) -> Option<BuildId> {
        let builds = self.builds.registered.keys().copied();
        let builds = builds.filter(|it| !self.added.rolled_back_builds.contains(it));
        let largest = builds.max_by_key(|build| self.joined_machines(*build));
        largest.filter(|it| self.takes_over(*it, self.shape.copies.into()))
    }
}

/// The schema of state that a build writes for each entity type, which is the latest that it reads.
pub type StateSchemas = BTreeMap<Name, u32>;

/// Asks for the entities whose state a build cannot read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Census {
    pub readable: StateSchemas,
    /// The entities of this trial are another build's.
    pub except: Option<Trial>,
}

/// The entities of one type that have one schema.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unreadable {
    pub example: Entity,
    pub schema: u32,
    pub count: u64,
}

/// Keeps builds with later schemas from writing between a census and the change that it allows.
/// Shards log it, so that it outlasts their leaders.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence {
    /// It replaces the fence with the same ID, and lifts that if it names no builds.
    pub id: Seal,
    /// A restored shard holds the fences of the cluster that was backed up.
    pub timeline: TimelineId,
    pub builds: BTreeSet<BuildId>,
    /// The change is refused if builds have been chosen after this revision.
    pub issued_at: Revision,
    /// If no change has come by then, its command has failed. Each leader sets it by its own clock.
    pub until: Timestamp,
    /// The build that is active after the change. Only release 0.5 went by it.
    pub active: BuildId,
}

impl Fence {
    /// Whether it keeps this build from writing.
    pub fn stops(&self, build: BuildId, view: &View, now: Timestamp) -> bool {
        if self.timeline != view.history || !self.builds.contains(&build) {
            return false;
        }
        if self.is_before_change(view) {
            return now < self.until;
        }
        // A build that is no longer chosen may still have a run at its crew, or have recorded a prelude,
        // however many builds have followed it. One on trial goes on serving whatever it has written.
        view.builds.active != Some(build) && view.builds.trial.is_none_or(|it| it.build != build)
    }

    /// Whether its change has yet to come, and still may. Until then no other build takes the work that it stops.
    pub fn awaits_change(&self, view: &View, now: Timestamp) -> bool {
        self.timeline == view.history && self.is_before_change(view) && now < self.until
    }

    fn is_before_change(&self, view: &View) -> bool {
        view.added.revisions.recent.get(&Subject::Builds) <= Some(&self.issued_at)
    }
}

#[test]
fn the_first_build_is_a_deployment_only_in_a_restored_cluster() {
    use crate::timeline::{Beginning, RestoreKind};
    use crate::view::{Role, Shape};

    let mut view =
        View::founding(Shape { copies: 3, shards: 1 }, vec![Node::named("k", Role::Keeper)]);
    assert!(!view.deploys_by_restart(NodeId::of("worker")));
    view.beginning = Beginning::of_restore(Seal(1), RestoreKind::Replacement, None, false);
    assert!(view.deploys_by_restart(NodeId::of("worker")));
}

#[test]
fn a_fence_lapses_unless_its_change_comes_and_then_stops_only_a_build_that_is_not_chosen() {
    use crate::view::{Node, Role, Shape};

    let (old, new) = (BuildId(1), BuildId(2));
    let mut view =
        View::founding(Shape { copies: 3, shards: 1 }, vec![Node::named("k", Role::Keeper)]);
    view.builds.active = Some(new);
    let (id, timeline, until) = (Seal(0), view.history, Timestamp(10));
    let fence = Fence { id, timeline, builds: [new].into(), issued_at: 5, until, active: old };
    let stops = |view: &View| [9, 10].map(|now| fence.stops(new, view, Timestamp(now)));
    assert_eq!(stops(&view), [true, false]);
    assert!(!fence.stops(old, &view, Timestamp(9)));

    view.added.revisions.recent.insert(Subject::Builds, 6);
    assert_eq!(stops(&view), [false, false], "another command has overtaken it");
    view.builds.active = Some(old);
    assert_eq!(stops(&view), [true, true]);
    view.builds.active = Some(BuildId(3));
    assert_eq!(stops(&view), [true, true], "a third build has followed");
    let restored = View { history: TimelineId(7), ..view.clone() };
    assert_eq!(stops(&restored), [false, false]);
    view.builds.trial = Some(Trial { build: new, percent: 100 });
    assert_eq!(stops(&view), [false, false]);
}
