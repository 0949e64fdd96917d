//! Gives each shard as many replicas as the directory has, once the directory has them itself.

use std::cmp::Reverse;

use twinrun_proto::view::{Change, Placement, Replicas};
use twinrun_proto::{NodeId, ShardId};

use super::survey::{Loads, Survey, Weights};

pub fn plan(survey: &mut Survey, weights: &Weights) -> Vec<Change> {
    let (view, mut changes) = (survey.view, Vec::new());
    let is_led_by_directory =
        view.placement.get(&ShardId::DIRECTORY).is_some_and(|it| !it.is_moving());
    for (&shard, placement) in view.placement.iter().filter(|_| is_led_by_directory) {
        let is_due = placement.replicas.len() != view.replica_count()
            && placement.has_started
            && survey.is_whole(shard, placement)
            && !survey.is_splitting(shard);
        if is_due && let Some(replicas) = choose(survey, weights, shard, placement) {
            changes.push(Change::Resize { at: survey.epoch(shard), replicas });
            survey.placements.entry(shard).and_modify(|placement| placement.resize(replicas));
        }
    }
    changes
}

fn choose(
    survey: &Survey,
    weights: &Weights,
    shard: ShardId,
    placement: &Placement,
) -> Option<Replicas> {
    let (size, loads) =
        (survey.view.replica_count(), survey.loads(weights, |it| it.replicas.to_vec()));
    if size < placement.replicas.len() {
        // The leader stays, unless it is draining.
        let leader = Some(placement.preferred_node()).filter(|it| survey.is_available(*it));
        return deal(survey, &loads, Vec::from_iter(leader), &placement.replicas);
    }
    let with_room = |keeper: &NodeId| !survey.is_crowded(*keeper, shard);
    let free: Vec<_> = survey.targets()?.into_iter().filter(with_room).collect();
    let all: Vec<_> = survey.available().filter(with_room).collect();
    // It waits for a keeper that is busy with another shard, if only that one spreads it over the zones.
    let [now, at_best] =
        [free, all].map(|among| deal(survey, &loads, placement.replicas.to_vec(), &among));
    let spread =
        |replicas: Option<Replicas>| replicas.map(|it| survey.spread(it.into_iter(), size));
    now.filter(|_| spread(now) >= spread(at_best))
}

/// Adds keepers on other machines until there are enough: first by their zones, and then by their loads.
fn deal(
    survey: &Survey,
    loads: &Loads,
    mut chosen: Vec<NodeId>,
    among: &[NodeId],
) -> Option<Replicas> {
    let (size, machine) =
        (survey.view.replica_count(), |it| survey.view.nodes.get(&it).map(|it| &it.machine));
    while chosen.len() < size {
        let rank = |keeper: &NodeId| {
            let spread = survey.spread(chosen.iter().copied().chain([*keeper]), size);
            (survey.is_available(*keeper), spread, Reverse(loads.on(*keeper) as u64))
        };
        let is_apart = |keeper: &NodeId| chosen.iter().all(|it| machine(*it) != machine(*keeper));
        let best = among.iter().copied().filter(is_apart).max_by_key(rank)?;
        chosen.push(best);
    }
    Some(chosen.into_iter().collect())
}
