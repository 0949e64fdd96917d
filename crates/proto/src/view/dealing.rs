//! How a shard's replicas are dealt to machines and zones.

use std::collections::BTreeMap;

use super::{Replicas, View};
use crate::{NodeId, Quorum};

impl View {
    /// How well these keepers of a shard of this size are spread over zones. A zone counts for no more of
    /// them than the shard can lose, so five are best dealt 2, 2 and 1.
    pub fn spread(&self, keepers: impl Iterator<Item = NodeId>, size: usize) -> usize {
        let mut counts = BTreeMap::<_, usize>::new();
        for zone in keepers.filter_map(|it| self.nodes.get(&it)?.zone.as_ref()) {
            *counts.entry(zone).or_default() += 1;
        }
        counts.into_values().map(|count| count.min(Quorum::of(size).spare())).sum()
    }

    /// Adds keepers on other machines until there are `size`, if there are enough. It prefers those that
    /// are well, then those that spread the shard over zones, and then those with the least load.
    pub fn deal(
        &self,
        size: usize,
        mut chosen: Vec<NodeId>,
        among: &[Candidate],
    ) -> Option<Replicas> {
        let machine = |keeper| self.nodes.get(&keeper).map(|it| &it.machine);
        while chosen.len() < size {
            let rank = |it: &&Candidate| {
                let spread = self.spread(chosen.iter().copied().chain([it.keeper]), size);
                (it.is_well, spread, std::cmp::Reverse(it.load))
            };
            let is_apart =
                |it: &&Candidate| chosen.iter().all(|other| machine(*other) != machine(it.keeper));
            let best = among.iter().filter(is_apart).max_by_key(rank)?;
            chosen.push(best.keeper);
        }
        Some(chosen.into_iter().collect())
    }
}

/// A keeper that could hold a replica.
#[derive(Clone, Copy)]
pub struct Candidate {
    pub keeper: NodeId,
    pub is_well: bool,
    pub load: u64,
}
