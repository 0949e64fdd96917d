//! Which leaders to move, so that the busiest keeper leads less.
//!
//! A leader can move only to another replica of its shard, and the keeper with room may share none
//! with the busiest. So the search is for a chain, in which each keeper passes one shard on.

use std::collections::{BTreeSet, VecDeque};

use twinrun_proto::view::Change;
use twinrun_proto::{NodeId, ShardId};

use super::survey::{Loads, Survey, WORTHWHILE, Weights};

/// A keeper's load drifts by about this share. A shard that is less than that would follow the drift
/// from keeper to keeper, and relieve none.
const DRIFT: f64 = 0.06;

pub fn plan(survey: &Survey, weights: &Weights) -> Vec<Change> {
    let loads = survey.loads(weights, |placement| vec![placement.preferred_node()]);
    let mut keepers: Vec<NodeId> = survey.censuses.keys().copied().collect();
    keepers.sort_by(|a, b| loads.on(*b).total_cmp(&loads.on(*a)));
    let chain = keepers.into_iter().find_map(|keeper| relieve(survey, weights, &loads, keeper));
    let prefer = |(shard, keeper)| Change::Prefer { at: survey.epoch(shard), keeper };
    chain.unwrap_or_default().into_iter().map(prefer).collect()
}

/// The shortest chain after which all its keepers lead clearly less than `source` did.
fn relieve(
    survey: &Survey,
    weights: &Weights,
    loads: &Loads,
    source: NodeId,
) -> Option<Vec<(ShardId, NodeId)>> {
    let mut reached = BTreeSet::from([source]);
    let mut chains = VecDeque::from([Vec::<(ShardId, NodeId)>::new()]);
    while let Some(chain) = chains.pop_front() {
        let (gained, from) =
            chain.last().map_or((0.0, source), |(shard, to)| (weights[shard], *to));
        let mut steps: Vec<_> =
            handovers(survey, from).filter(|(it, _)| weights[it] > 0.0).collect();
        steps.sort_by(|(_, a), (_, b)| loads.on(*a).total_cmp(&loads.on(*b)));
        for (shard, to) in steps {
            let first = weights[chain.first().map_or(&shard, |(first, _)| first)];
            let limit = loads.on(source) - (WORTHWHILE * first).max(DRIFT * loads.on(source));
            let is_on_chain = to == source || chain.iter().any(|(_, keeper)| *keeper == to);
            if is_on_chain || loads.on(from) + gained - weights[&shard] >= limit {
                continue;
            }
            let longer = [&chain[..], &[(shard, to)]].concat();
            if loads.on(to) + weights[&shard] < limit {
                return Some(longer);
            }
            if reached.insert(to) {
                chains.push_back(longer);
            }
        }
    }
    None
}

/// Each shard that a keeper should lead now, with each replica that could lead it instead.
fn handovers(survey: &Survey, keeper: NodeId) -> impl Iterator<Item = (ShardId, NodeId)> {
    let led = survey.placements.iter().filter(move |(shard, placement)| {
        placement.preferred_node() == keeper
            && !placement.is_moving()
            && !survey.is_splitting(**shard)
    });
    led.flat_map(|(shard, placement)| placement.replicas.into_iter().map(|to| (*shard, to)))
        .filter(|(shard, to)| survey.is_available(*to) && survey.votes(*to, *shard))
        .filter(|(_, to)| !survey.is_full(*to))
}
