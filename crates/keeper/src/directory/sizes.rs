//! Gives each shard as many replicas as the directory has, once the directory has them itself.

use twinrun_proto::view::{Candidate, Change, Placement, Replicas};
use twinrun_proto::{NodeId, ShardId};

use super::survey::{Survey, Weights};

pub fn plan(survey: &mut Survey, weights: &Weights) -> Vec<Change> {
    let (view, mut changes) = (survey.view, Vec::new());
    let is_led_by_directory =
        view.placement.get(&ShardId::DIRECTORY).is_some_and(|it| !it.is_moving());
    for (&shard, placement) in view.placement.iter().filter(|_| is_led_by_directory) {
        let is_due = placement.replicas.len() != view.replica_count()
            && placement.may_resize()
            && !survey.is_splitting(shard);
        if is_due && let Some(replicas) = choose(survey, weights, shard, placement) {
            changes.push(Change::Resize { at: survey.epoch(shard), replicas });
            survey.placements.entry(shard).and_modify(|placement| placement.resize(replicas));
        }
    }
    for (&shard, placement) in &view.placement {
        if let Some((from, to)) = swap(survey, shard, placement) {
            changes.push(Change::Move { at: survey.epoch(shard), from, to });
            survey.placements.entry(shard).and_modify(|placement| placement.replace(from, to));
        }
    }
    changes
}

/// A shard that shrinks keeps a leaver that still votes in place of a keeper that has failed.
fn swap(survey: &Survey, shard: ShardId, placement: &Placement) -> Option<(NodeId, NodeId)> {
    let is_due = placement.size_at_rest() > placement.replicas.len();
    let is_lost = |it: &NodeId| is_due && survey.failed.contains(it) && !survey.votes(*it, shard);
    let from = placement.replicas.into_iter().find(is_lost)?;
    let may_stay = |it: &NodeId| {
        survey.votes(*it, shard)
            && survey.is_available(*it)
            && survey.view.may_replace(placement, from, *it)
    };
    Some((from, placement.leaving.iter().copied().find(may_stay)?))
}

fn choose(
    survey: &Survey,
    weights: &Weights,
    shard: ShardId,
    placement: &Placement,
) -> Option<Replicas> {
    let (view, size) = (survey.view, survey.view.replica_count());
    let loads = survey.loads(weights, |it| it.replicas.to_vec());
    let deal = |kept: Vec<NodeId>, among: Vec<NodeId>| {
        let candidate = |keeper| Candidate {
            keeper,
            is_well: survey.is_available(keeper),
            // An operator has asked for this, as for a drain, so a crowded disk is only the last choice.
            load: if survey.is_crowded(keeper, shard) { u64::MAX } else { loads.on(keeper) as u64 },
        };
        view.deal(size, kept, &Vec::from_iter(among.into_iter().map(candidate)))
    };
    if size < placement.replicas.len() {
        // Three that vote are enough, as the others may be gone for good. The leader stays, unless it is draining.
        let voters =
            Vec::from_iter(placement.replicas.into_iter().filter(|it| survey.votes(*it, shard)));
        let leader = Some(placement.preferred_node())
            .filter(|it| survey.is_available(*it) && voters.contains(it));
        return deal(Vec::from_iter(leader), voters);
    }
    let (free, all) = (survey.targets()?, survey.available().collect());
    // It waits for a keeper that is busy with another shard, if only that one spreads it over the zones.
    let [now, at_best] = [free, all].map(|among| deal(placement.replicas.to_vec(), among));
    let spread = |replicas: Option<Replicas>| replicas.map(|it| view.spread(it.into_iter(), size));
    now.filter(|_| survey.is_whole(shard, placement) && spread(now) >= spread(at_best))
}
