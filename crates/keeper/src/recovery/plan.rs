//! Chooses the log from which each stopped shard goes on.

use std::collections::BTreeSet;
use std::sync::Arc;

use twinrun_proto::admin::{LaneAsk, RecoveryOrder};
use twinrun_proto::disk::LogId;
use twinrun_proto::view::{Role, View};
use twinrun_proto::{Name, NodeId, Sealed, ShardId};

use super::refusal::Refusal;
use super::roll::{ReplicaReport, RollCall};

#[derive(Clone, Debug)]
pub struct Plan {
    /// The newest that any keeper has.
    pub view: Arc<View>,
    pub shards: Vec<ShardPlan>,
    /// How many shards have begun. The view may not show that of a split's child.
    pub begun_shards: u16,
    /// The keepers that have an older view, and no directory to correct it.
    behind: Vec<NodeId>,
}

#[derive(Clone, Debug)]
pub struct ShardPlan {
    /// The keeper with the best log, which alone gets the order.
    pub source: NodeId,
    pub order: RecoveryOrder,
    /// No keeper has a store for this split's child, so its logs are dropped and its parent fills it.
    pub begins_empty: bool,
}

impl Plan {
    /// For each shard that `is_wanted` and has no leader.
    pub fn new(roll: &RollCall, is_wanted: impl Fn(ShardId) -> bool) -> Result<Self, Refusal> {
        let views = roll.counted().map(|(_, presence)| &presence.view);
        let view = views.max_by_key(|view| view.version).ok_or(Refusal::NobodyAnswers)?.clone();
        let is_stopped = |shard| roll.replicas(shard).all(|(_, replica)| !replica.has_leader);
        // Only its parent can give such a child its first log.
        let awaits_charter = |shard| {
            view.is_forking(shard)
                && roll.replicas(shard).all(|(_, it)| it.lineage.last().index == 0)
        };
        let placed = view.placement.keys().copied().filter(|shard| !awaits_charter(*shard));
        let stopped: Vec<_> = placed.filter(|it| is_wanted(*it) && is_stopped(*it)).collect();
        if !stopped.is_empty() {
            check_attendance(roll, &view)?;
        }
        let shards = stopped.into_iter().map(|shard| plan_shard(roll, &view, shard));
        let shards: Vec<_> = shards.collect::<Result<_, _>>()?;
        let behind = roll.counted().filter(|(_, it)| it.view.version < view.version);
        let behind: Vec<_> =
            behind.filter(|_| is_stopped(ShardId::DIRECTORY)).map(|it| it.0).collect();
        let staying = roll.counted().filter(|(keeper, _)| !behind.contains(keeper));
        let known = staying.map(|(_, it)| it.view.started_shards()).min().unwrap_or_default();
        shards.iter().try_for_each(|it| check_heirs(roll, &view, known, it.order.shard))?;
        let has_log =
            |shard: &ShardId| roll.replicas(*shard).any(|it| it.1.lineage.last().index > 0);
        let counts = view.shards().filter(has_log).map(|it| it.0 + 1);
        let begun_shards = counts.fold(view.slots.count(), u16::max);
        Ok(Self { view, shards, begun_shards, behind })
    }

    /// What to ask of each keeper, in order.
    pub fn asks(&self) -> impl Iterator<Item = (NodeId, LaneAsk)> {
        let view = || LaneAsk::TakeView(Sealed::new(self.view.clone()));
        let order = |it: &ShardPlan| LaneAsk::Recover(it.order.clone());
        let views = self.behind.iter().map(move |keeper| (*keeper, view()));
        // These come before any order, as a parent that has recovered sends its charter again.
        let emptyings = self.shards.iter().filter(|it| it.begins_empty).flat_map(|it| {
            let keepers = it.order.voters.iter().chain([&it.source]);
            keepers.map(|keeper| (*keeper, LaneAsk::EmptyReplica(it.order.shard)))
        });
        views
            .chain(emptyings)
            .chain(self.shards.iter().map(move |shard| (shard.source, order(shard))))
    }
}

/// Each keeper must either answer or be named as gone. Both is for one that has a wrong disk.
fn check_attendance(roll: &RollCall, view: &View) -> Result<(), Refusal> {
    let listed = view.with_role(Role::Keeper).map(|(_, node)| &node.name);
    let expected: BTreeSet<_> = listed.chain(&roll.registered).collect();
    for name in &roll.gone {
        match roll.present.get(&NodeId::of(name)) {
            None if !expected.contains(name) => return Err(Refusal::UnknownKeeper(name.clone())),
            None => {}
            Some(presence) => {
                let mut replicas = presence.replicas.iter();
                if replicas.all(|(shard, it)| check_disk(roll, *shard, name, it).is_ok()) {
                    return Err(Refusal::NotGone(name.clone()));
                }
            }
        }
    }
    let is_silent =
        |name: &&Name| !roll.present.contains_key(&NodeId::of(name)) && !roll.gone.contains(*name);
    let silent: Vec<_> = expected.into_iter().filter(is_silent).cloned().collect();
    if silent.is_empty() { Ok(()) } else { Err(Refusal::Silent(silent)) }
}

/// Fails if this replica and the others of its shard would not hear each other in an election.
fn check_disk(
    roll: &RollCall,
    shard: ShardId,
    keeper: &Name,
    replica: &ReplicaReport,
) -> Result<(), Refusal> {
    let (ours, mut others) = (&replica.lineage, roll.replicas(shard));
    if let Some((other, theirs)) = others.find(|(_, it)| it.lineage.conflicts_with(ours)) {
        let (one, other) = (keeper.clone(), roll.name_of(other));
        return Err(if theirs.lineage.gave_up(ours.last()) {
            Refusal::GivenUp { shard, keeper: one, other }
        } else if ours.gave_up(theirs.lineage.last()) {
            Refusal::GivenUp { shard, keeper: other, other: one }
        } else {
            Refusal::Conflict { shard, one, other }
        });
    }
    let is_fenced = best(roll, shard).is_some_and(|(_, it)| it.membership.is_fenced(replica.disk));
    match replica.counts_for_nothing || is_fenced {
        true => Err(Refusal::WrongDisk(keeper.clone())),
        false => Ok(()),
    }
}

fn plan_shard(roll: &RollCall, view: &View, shard: ShardId) -> Result<ShardPlan, Refusal> {
    for (keeper, replica) in roll.replicas(shard) {
        check_disk(roll, shard, &roll.name_of(keeper), replica)?;
    }
    let (source, replica) = best(roll, shard).ok_or(Refusal::EmptySource(shard))?;
    let is_salvageable = is_salvageable(roll, view, shard);
    // The directory goes on from the keepers' view, and a shard that has no slots has nothing to lose.
    let has_no_store = roll.replicas(shard).all(|(_, it)| !it.has_store);
    let begins_empty = has_no_store && replica.lineage.last().index > 0;
    if (begins_empty || has_no_store && view.slots.range_of(shard).is_some()) && !is_salvageable {
        return Err(Refusal::EmptySource(shard));
    }
    if replica.is_replaying {
        return Err(Refusal::Replaying { shard, keeper: roll.name_of(source) });
    }
    let lacks_slots = replica.layout.as_ref().is_some_and(|layout| layout.owned.is_none());
    if lacks_slots && has_been_given_slots(roll, view, shard) && !is_salvageable {
        return Err(Refusal::LostSlots(shard));
    }
    let is_peer = |keeper: &NodeId| {
        let is_elector = replica.membership.electors().any(|elector| elector.node == *keeper);
        *keeper != source && (is_elector || view.gives(shard, *keeper))
    };
    // A holder whose view is old opens its replica once it has been given this one.
    let holders = roll.counted().filter(|(keeper, presence)| {
        presence.replicas.contains_key(&shard) || view.gives(shard, *keeper)
    });
    let voters: Vec<_> = holders.map(|(keeper, _)| keeper).filter(is_peer).collect();
    if voters.is_empty() {
        return Err(Refusal::TooFewKeepers(shard));
    }
    let end = if begins_empty { LogId::default() } else { replica.lineage.last() };
    let has_its_disk = |(keeper, it): &(NodeId, &ReplicaReport)| {
        replica.membership.seat_of(*keeper).is_some_and(|seat| seat.disk == it.disk)
    };
    let disks = roll.replicas(shard).filter(has_its_disk).count();
    let lacks_majority = disks < replica.membership.quorum().majority();
    let order = RecoveryOrder { shard, source: end, voters, lacks_majority };
    Ok(ShardPlan { source, order, begins_empty })
}

/// A salvage asks the descendants of its shard's children what they have kept, but only those that its
/// leader's view shows as started. Every keeper's view shows so many shards as that: `known`.
fn check_heirs(roll: &RollCall, view: &View, known: u16, shard: ShardId) -> Result<(), Refusal> {
    let map = view.slots.clone().with_split(view.split());
    let parent = |shard: &ShardId| map.origin_of(*shard).map(|(parent, _)| parent);
    let kept = best(roll, shard).and_then(|(_, it)| it.kept);
    let is_heir = |heir: &ShardId| {
        let has_slots =
            |it: &ReplicaReport| it.layout.as_ref().is_some_and(|it| it.owned.is_some());
        let Some((from, given)) = map.origin_of(*heir) else { return false };
        std::iter::successors(parent(&from), parent).any(|it| it == shard)
            && kept.is_none_or(|kept| kept.has_offset(given.first))
            && best(roll, *heir).is_some_and(|(_, it)| it.is_replaying || has_slots(it))
    };
    let unknown = (known..map.count()).map(ShardId).find(is_heir);
    unknown.map_or(Ok(()), |heir| Err(Refusal::UnknownHeir { shard, heir }))
}

/// The log that an election would prefer, and of equal ones, one that has its store.
fn best(roll: &RollCall, shard: ShardId) -> Option<(NodeId, &ReplicaReport)> {
    roll.replicas(shard).max_by_key(|(_, it)| (it.lineage.last(), it.layout.is_some()))
}

/// Whether this shard's parent has yet to shed its rows, and so can send them again.
fn is_salvageable(roll: &RollCall, view: &View, child: ShardId) -> bool {
    let Some((parent, given)) = view.slots.clone().with_split(view.split()).origin_of(child) else {
        return false;
    };
    best(roll, parent).is_some_and(|(_, replica)| {
        let has_slots = replica.layout.as_ref().map(|layout| layout.owned.is_some());
        if has_slots == Some(false) || roll.replicas(parent).all(|(_, it)| !it.has_store) {
            // The parent gets all the rows that it was ever given, and passes these on.
            return is_salvageable(roll, view, parent);
        }
        has_slots == Some(true)
            && replica.lineage.last().index > 0
            && replica.kept.is_none_or(|kept| kept.has_offset(given.first))
    })
}

/// A split's parent gives up its slots before the view shows that.
fn has_been_given_slots(roll: &RollCall, view: &View, shard: ShardId) -> bool {
    let has_let_go = |parent| {
        let layout = best(roll, parent).and_then(|(_, replica)| replica.layout.as_ref());
        layout.is_some_and(|layout| layout.owned != view.slots.range_of(parent))
    };
    view.slots.range_of(shard).is_some()
        || view.split().is_some_and(|split| split.child == shard && has_let_go(split.parent))
}
