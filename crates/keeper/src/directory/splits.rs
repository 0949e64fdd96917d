//! Which shard to split because its lane is nearly full.
//!
//! Every shard sends to every other, so the busiest lane sets the whole cluster's pace. A split gains
//! nothing while another shard is as busy, and each new shard makes all batches smaller. So there is
//! one only if it leads to a better layout:
//!
//! - The shard is *hot*: each half would still have as much work as the usual shard. An entity that gets
//!   much of all traffic so comes to have a lane nearly to itself, after one or two splits.
//! - Or the keepers have the cores to lead the halves of every shard that is about as busy.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use twinrun_proto::ShardId;
use twinrun_proto::view::Change;

use super::survey::Survey;
use crate::{Room, SplitLimits};

/// A shard with this share of another's load would be the limit as soon as that one had split.
const AS_BUSY: f64 = 2.0 / 3.0;

/// What the last turns have shown, the newest first.
#[derive(Default)]
pub struct Strains(VecDeque<Turn>);

struct Turn {
    strained: BTreeSet<ShardId>,
    /// Of all keepers together.
    room: Room,
}

impl Strains {
    pub fn plan(&mut self, survey: &Survey, limits: &SplitLimits) -> Option<Change> {
        let censuses = || survey.available().map(|keeper| survey.censuses[&keeper]);
        let cuts = BTreeMap::from_iter(censuses().flat_map(|it| it.strained.clone()));
        let room = Room {
            usual: censuses().map(|it| it.room.usual).sum(),
            utmost: censuses().map(|it| it.room.utmost).sum(),
        };
        self.0.push_front(Turn { strained: cuts.keys().copied().collect(), room });
        self.0.truncate(limits.busy_seconds.max(limits.hot_seconds));
        if let Some(split) = survey.view.split() {
            // Its halves have yet to show what they need.
            self.0.iter_mut().for_each(|turn| _ = turn.strained.remove(&split.parent));
            return None;
        }
        let reported = BTreeMap::from_iter(censuses().flat_map(|it| it.leads.clone()));
        // While a shard has no leader, its senders' loads mislead too.
        let load = |shard| Some((*reported.get(&shard)?, shard));
        let mut loads: Vec<_> = survey.view.slots.shards().map(load).collect::<Option<_>>()?;
        loads.sort_unstable();
        let (shards, usual) = (loads.len(), loads[loads.len() / 2].0);

        // If no cut relieves the busiest strained shard, no other split would raise the cluster's rate.
        let &(load, shard) = loads.iter().rfind(|(_, shard)| cuts.contains_key(shard))?;
        let as_busy = loads.iter().filter(|(it, _)| f64::from(*it) >= AS_BUSY * f64::from(load));
        let is_hot = load / 2 >= usual
            && self.has_lasted(shard, limits.hot_seconds, |room| shards < room.utmost);
        let needed = shards + as_busy.count();
        let can_all_split =
            self.has_lasted(shard, limits.busy_seconds, |room| needed <= room.usual);
        let offset = cuts[&shard].filter(|_| is_hot || can_all_split)?;
        tracing::info!(%shard, offset, is_hot, "a busy shard is to be split");
        Some(Change::Split { shard, offset })
    }

    /// Whether the shard was strained in most of so many turns, and there was room in all. Other programs
    /// leave more cores at some moments, and a split cannot be undone.
    fn has_lasted(&self, shard: ShardId, turns: usize, is_enough: impl Fn(Room) -> bool) -> bool {
        let mut recent = self.0.iter().take(turns);
        let strained = recent.clone().filter(|turn| turn.strained.contains(&shard)).count();
        4 * strained >= 3 * turns && recent.all(|turn| is_enough(turn.room))
    }
}

#[cfg(test)]
mod tests {
    use twinrun_proto::view::{Node, Role, Shape, View};

    use super::*;
    use crate::Tuning;
    use crate::census::Census;

    /// Three keepers, whose lanes are strained from a load of 100. Gives the first second with a split,
    /// and its shard.
    fn first_split(loads: &[u32], most_leaders: impl Fn(u32) -> usize) -> Option<(u32, u16)> {
        let keepers = (0..3).map(|nth| Node::named(&format!("keeper-{nth}"), Role::Keeper));
        let shape = Shape { copies: 3, shards: loads.len() as u16 };
        let (view, mut strains) = (View::founding(shape, keepers.collect()), Strains::default());
        (1..300).find_map(|second| {
            let mut censuses = BTreeMap::new();
            for (shard, &load) in view.slots.shards().zip(loads) {
                let room = Room { usual: most_leaders(second), utmost: most_leaders(second) + 1 };
                let fit = Census { is_fit: true, room, ..Census::default() };
                let census = censuses.entry(view.placement[&shard].preferred_node()).or_insert(fit);
                census.leads.insert(shard, load);
                census.strained.extend((load >= 100).then_some((shard, Some(7))));
            }
            let survey = Survey {
                view: &view,
                placements: view.placement.clone(),
                censuses: censuses.iter().map(|(keeper, census)| (*keeper, census)).collect(),
                failed: BTreeSet::new(),
                dead: BTreeSet::new(),
            };
            match strains.plan(&survey, &Tuning::default().split)? {
                Change::Split { shard, .. } => Some((second, shard.0)),
                other => panic!("{other:?}"),
            }
        })
    }

    #[test]
    fn a_strained_shard_splits_only_if_that_leads_to_a_better_layout() {
        let even = [100, 110, 100, 100, 100, 100];
        for (case, loads, most_leaders, split) in [
            ("no lane is strained", &[9, 90, 9, 9, 9, 9][..], 8, None),
            ("cores for all halves", &even, 4, Some((45, 1))),
            ("cores for some of them", &even, 3, None),
            ("the rest of such a round", &[50, 55, 100, 101, 100, 100, 50, 55], 4, Some((45, 3))),
            ("a hot shard", &[40, 40, 40, 100, 40, 40], 2, Some((3, 3))),
            ("a hot shard on few cores", &[40, 40, 40, 100, 40, 40], 1, None),
            ("a warm shard, and no core", &[60, 60, 60, 100, 60, 60], 2, None),
            ("a warm shard, and a core", &[60, 60, 60, 100, 60, 60], 3, Some((45, 3))),
        ] {
            assert_eq!(first_split(loads, |_| most_leaders), split, "{case}");
        }
    }

    #[test]
    fn cores_that_are_free_only_now_and_then_cause_no_split() {
        assert_eq!(first_split(&[100; 6], |second| if second % 30 == 0 { 2 } else { 8 }), None);
    }
}
