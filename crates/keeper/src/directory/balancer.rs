//! Decides where shards and their leaders should be. It runs beside the directory's leader.
//!
//! It only says what it wants. Each shard's leader changes its voters when that is safe.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use twinrun_proto::slots::{Slot, SlotMap};
use twinrun_proto::view::{Change, View};
use twinrun_proto::{Moment, NodeId, ShardId};

use super::splits::Strains;
use super::survey::{Survey, Weights};
use super::{Attendance, leaders, replicas, sizes};
use crate::Tuning;
use crate::census::Census;

/// A keeper that has not reported for this long is not counted on.
const FRESH: Duration = Duration::from_millis(2500);
/// A new balancer gives no keeper up before it has itself listened for this long. Its own keeper may
/// have been cut off or paused, and links take some seconds to be made again.
const FIRST_LISTENS_FOR: Duration = Duration::from_secs(15);
/// A move is given up once its new keeper has been unfit for this long, as with a full disk.
const UNFIT_FOR: Duration = Duration::from_secs(5);
/// A keeper that a shard's leader cannot reach counts as unfit for this long, so that another is chosen.
const SHUNNED_FOR: Duration = Duration::from_secs(15);
/// A shard is taken to be at least this busy, a second, so that noise moves nothing.
const IDLE_LOAD: f64 = 1000.0;
/// Replicas are placed by the median of this many seconds' loads, so that a burst moves no data.
const REPLICA_HISTORY: usize = 300;
/// Leaders cost little to move, but a new one takes some seconds to report its true load.
const LEADER_HISTORY: usize = 20;
/// When load starts or stops, shards report it a turn apart. So leaders move only after so many.
const UNEVEN_TURNS: u32 = 3;

pub struct Balancer {
    since: Moment,
    planned_at: Moment,
    /// What was heard before that.
    earlier: Attendance,
    unfit_since: BTreeMap<NodeId, Moment>,
    shunned_until: BTreeMap<NodeId, Moment>,
    censuses: BTreeMap<NodeId, (Census, Moment)>,
    /// Each shard's load at every turn, oldest first.
    history: BTreeMap<ShardId, VecDeque<u32>>,
    /// The slots that those loads are of.
    slots: Option<SlotMap>,
    /// For how many turns on end some leader has been worth moving.
    uneven_turns: u32,
    /// How many replicas each shard is to have, and since when it has known that.
    size: (usize, Moment),
    strains: Strains,
}

impl Balancer {
    pub fn new(now: Moment) -> Self {
        let (censuses, history, slots, uneven_turns, unfit_since) = Default::default();
        let earlier = Attendance::new(now);
        Self {
            since: now,
            planned_at: now,
            earlier,
            unfit_since,
            shunned_until: BTreeMap::new(),
            censuses,
            history,
            slots,
            uneven_turns,
            size: (0, now),
            strains: Strains::default(),
        }
    }

    /// Otherwise a dead keeper would keep its shards for as long as the directory kept changing leaders.
    #[must_use]
    pub fn after(self, earlier: Attendance) -> Self {
        Self { earlier, ..self }
    }

    /// Whether it has missed its turns, and so cannot tell a silent keeper from its own pause.
    pub fn has_lapsed(&self, now: Moment) -> bool {
        now - self.planned_at > FRESH
    }

    pub fn record(&mut self, now: Moment, from: NodeId, mut census: Census) {
        self.shunned_until.retain(|_, until| now < *until);
        self.shunned_until.extend(census.unreachable.iter().map(|it| (*it, now + SHUNNED_FOR)));
        census.is_fit &= !self.shunned_until.contains_key(&from);
        if census.is_fit {
            self.unfit_since.remove(&from);
        } else {
            self.unfit_since.entry(from).or_insert(now);
        }
        self.censuses.insert(from, (census, now));
    }

    pub fn plan(&mut self, now: Moment, view: &View, tuning: &Tuning) -> Vec<Change> {
        let dead_after = tuning.keeper_dead_after;
        self.planned_at = now;
        self.censuses.retain(|node, _| view.nodes.contains_key(node));
        if self.size.0 != view.replica_count() {
            self.size = (view.replica_count(), now);
        }
        self.divide_loads(&view.slots);
        self.record_loads(now);
        let silence = |node: &NodeId| now - self.censuses.get(node).map_or(self.since, |it| it.1);
        let holders = view.placement.values().flat_map(|placement| placement.holders());
        // One that an operator drains is given up as soon as it falls silent.
        let is_dead = |node: &NodeId| {
            let is_long_gone = !self.censuses.contains_key(node)
                && now - self.since > FIRST_LISTENS_FOR
                && now - self.earlier.silent_since(*node) > dead_after;
            is_long_gone
                || silence(node) > if view.draining.contains(node) { FRESH } else { dead_after }
        };
        let has_failed = |node: &NodeId| {
            silence(node) > FRESH
                || self.unfit_since.get(node).is_some_and(|it| now - *it > UNFIT_FOR)
        };
        let fresh = self.censuses.iter().filter(|(node, _)| silence(node) < FRESH);
        let mut survey = Survey {
            view,
            placements: view.placement.clone(),
            censuses: fresh.map(|(node, (census, _))| (*node, census)).collect(),
            failed: holders.clone().filter(has_failed).collect(),
            dead: holders.filter(is_dead).collect(),
        };
        let weights = self.weights(view, REPLICA_HISTORY);
        // A keeper that died just before the order must not be chosen to stay, on its last census.
        let is_informed = now - self.size.1 >= FRESH;
        let mut changes = if is_informed { sizes::plan(&mut survey, &weights) } else { Vec::new() };
        changes.extend(replicas::plan(&mut survey, &weights));
        changes.extend(self.strains.plan(&survey, &tuning.split));
        let handovers = leaders::plan(&survey, &self.weights(view, LEADER_HISTORY));
        self.uneven_turns = if handovers.is_empty() { 0 } else { self.uneven_turns + 1 };
        if self.uneven_turns >= UNEVEN_TURNS {
            changes.extend(handovers);
        }
        changes
    }

    /// Gives each new shard half of its parent's past loads. Its own are those of a shard with no slots.
    fn divide_loads(&mut self, slots: &SlotMap) {
        let Some(before) = self.slots.replace(slots.clone()) else { return };
        for child in slots.shards().skip(before.count().into()) {
            let Some(range) = slots.range_of(child) else { continue };
            let parent = before.owner(Slot { root: range.root, offset: range.first });
            if let Some(loads) = self.history.get_mut(&parent) {
                loads.iter_mut().for_each(|load| *load /= 2);
                let half = loads.clone();
                self.history.insert(child, half);
            }
        }
    }

    fn record_loads(&mut self, now: Moment) {
        let fresh = self.censuses.values().filter(|(_, heard)| now - *heard < FRESH);
        for (shard, load) in fresh.flat_map(|(census, _)| &census.leads) {
            let history = self.history.entry(*shard).or_default();
            if history.len() == REPLICA_HISTORY {
                history.pop_front();
            }
            history.push_back(*load);
        }
    }

    fn weights(&self, view: &View, seconds: usize) -> Weights {
        let weigh = |&shard: &ShardId| {
            let load = self.history.get(&shard).map_or(0, |it| median(it, seconds));
            (shard, if shard == ShardId::DIRECTORY { 0.0 } else { f64::from(load) + IDLE_LOAD })
        };
        view.placement.keys().map(weigh).collect()
    }
}

fn median(history: &VecDeque<u32>, seconds: usize) -> u32 {
    let mut latest: Vec<_> = history.iter().rev().take(seconds).copied().collect();
    latest.sort_unstable();
    latest[latest.len() / 2]
}

#[cfg(test)]
mod tests {
    use twinrun_proto::Timestamp;
    use twinrun_proto::disk::Usage;
    use twinrun_proto::timeline::Beginning;
    use twinrun_proto::view::{Node, Role, Shape, ShardEpoch};

    use super::*;

    /// Keepers that do at once whatever the balancer wants.
    struct Rig {
        balancer: Balancer,
        view: View,
        dead: Vec<NodeId>,
        handovers: Vec<ShardId>,
        /// How many shards each keeper's disk could hold.
        disks: BTreeMap<NodeId, u64>,
        are_lanes_strained: bool,
    }

    fn keeper(number: usize) -> Node {
        Node::named(&format!("keeper-{number}"), Role::Keeper)
    }

    fn impatient() -> Tuning {
        Tuning { keeper_dead_after: FRESH, ..Tuning::default() }
    }

    impl Rig {
        fn new(founders: usize, keepers: usize, shards: u16) -> Self {
            let mut view =
                View::founding(Shape { copies: 3, shards }, (0..founders).map(keeper).collect());
            view.nodes.extend((founders..keepers).map(|it| (keeper(it).id(), keeper(it))));
            Self {
                balancer: Balancer::new(Moment::default()),
                view,
                dead: Vec::new(),
                handovers: Vec::new(),
                disks: BTreeMap::new(),
                are_lanes_strained: false,
            }
        }

        /// Reports for some seconds that shard 0 has this load, and counts the replicas moved.
        fn run(&mut self, seconds: u32, load: u32) -> usize {
            self.run_with(seconds, |shard, _| load * u32::from(shard.0 == 0))
        }

        fn run_with(&mut self, seconds: u32, load: impl Fn(ShardId, Moment) -> u32) -> usize {
            let Self { balancer, view, dead, handovers, disks, are_lanes_strained } = self;
            let mut moves = 0;
            for _ in 0..seconds {
                let now = balancer.planned_at + Duration::from_secs(1);
                for &node in view.nodes.keys().filter(|node| !dead.contains(node)) {
                    let held = view.placement.iter().filter(|(_, it)| it.replicas.contains(&node));
                    let led = held.clone().filter(|(_, it)| it.preferred_node() == node);
                    let strained = led.clone().filter(|_| *are_lanes_strained);
                    let strained = strained.map(|(shard, _)| (*shard, None)).collect();
                    let leads = led.map(|(shard, _)| (*shard, load(*shard, now)));
                    let file_bytes: BTreeMap<_, _> = held
                        .clone()
                        .map(|(shard, _)| (*shard, u64::from(*shard != ShardId::DIRECTORY)))
                        .collect();
                    let disk = disks
                        .get(&node)
                        .map(|&size| Usage { used: file_bytes.values().sum(), size });
                    let voting = held.map(|(shard, _)| *shard).collect();
                    balancer.record(
                        now,
                        node,
                        Census {
                            is_fit: true,
                            voting,
                            leads: leads.collect(),
                            strained,
                            disk,
                            file_bytes,
                            ..Census::default()
                        },
                    );
                }
                let settle = |(&shard, it): (_, &twinrun_proto::view::Placement)| {
                    Change::Settle(ShardEpoch { shard, epoch: it.epoch })
                };
                let mut changes: Vec<_> = view.placement.iter().map(settle).collect();
                changes.extend(balancer.plan(now, view, &Tuning::default()));
                for change in changes {
                    moves += usize::from(matches!(change, Change::Move { .. }));
                    if let Change::Prefer { at, .. } = change {
                        handovers.push(at.shard);
                    }
                    twinrun_shard::directory::apply(view, &change, Timestamp::default()).unwrap();
                }
            }
            moves
        }

        /// Gives the directory these keepers.
        fn resize(&mut self, keepers: &[usize]) {
            let shard = ShardId::DIRECTORY;
            let at = ShardEpoch { shard, epoch: self.view.placement[&shard].epoch };
            let change = Change::Resize {
                at,
                replicas: keepers.iter().map(|it| keeper(*it).id()).collect(),
            };
            twinrun_shard::directory::apply(&mut self.view, &change, Timestamp::default()).unwrap();
        }

        /// For each shard, how many replicas its zones have, from the fewest.
        fn deals(&self) -> std::collections::BTreeSet<Vec<usize>> {
            let deal = |placement: &twinrun_proto::view::Placement| {
                let mut zones: Vec<_> =
                    placement.replicas.iter().map(|it| &self.view.nodes[it].zone).collect();
                zones.sort();
                let mut counts: Vec<_> = zones.chunk_by(|a, b| a == b).map(<[_]>::len).collect();
                counts.sort_unstable();
                counts
            };
            self.view.placement.values().map(deal).collect()
        }

        fn leaders_of(&self, node: NodeId) -> usize {
            let shards = self.view.slots.shards();
            shards.filter(|shard| self.view.placement[shard].preferred_node() == node).count()
        }
    }

    #[test]
    fn a_lasting_load_moves_replicas_and_a_burst_does_not() {
        let mut rig = Rig::new(6, 6, 12);
        assert_eq!(rig.run(300, 0), 0);
        assert_eq!(rig.run(120, 20_000), 0);
        assert!(rig.run(60, 20_000) > 0);
    }

    #[test]
    fn a_keeper_that_gets_less_done_with_full_lanes_is_given_no_more() {
        for are_lanes_strained in [false, true] {
            let mut rig = Rig { are_lanes_strained, ..Rig::new(6, 6, 12) };
            let moves = rig.run_with(60, |shard, _| if shard.0 % 6 == 0 { 2000 } else { 20_000 });
            assert_eq!(moves + rig.handovers.len() == 0, are_lanes_strained);
        }
    }

    #[test]
    fn replicas_leave_a_disk_that_is_filling_up_and_fill_no_other() {
        // Each keeper begins with nine.
        for (sizes, held) in
            [([10, 20, 20, 20], 8), ([9, 20, 20, 20], 7), ([9, 13, 12, 12], 8), ([9; 4], 9)]
        {
            let mut rig = Rig::new(4, 4, 12);
            rig.disks = (0..).map(|it| keeper(it).id()).zip(sizes).collect();
            rig.run(100, 0);
            let on_first = rig.view.shards().filter(|it| rig.view.gives(*it, keeper(0).id()));
            assert_eq!(on_first.count(), held, "{sizes:?}");
            assert_eq!(rig.run(400, 0), 0, "{sizes:?} never settles");
        }
    }

    /// Each shard's load drifts by up to a tenth, in spells of half a minute.
    fn drifting(shard: ShardId, now: Moment) -> u32 {
        19_000 + (twinrun_proto::Seal::of(&(shard, now.0 / 30_000_000)).0 % 2000) as u32
    }

    fn split(rig: &mut Rig, changes: &[Change]) {
        let apply = |it| twinrun_shard::directory::apply(&mut rig.view, it, Timestamp::default());
        changes.iter().try_for_each(apply).unwrap();
    }

    const SPLIT: Change = Change::Split { shard: ShardId(0), offset: 1 << 15 };

    #[test]
    fn an_idle_shard_does_not_chase_the_drifting_loads_of_busy_ones() {
        let mut rig = Rig::new(6, 6, 7);
        rig.run_with(600, |shard, now| if shard.0 == 6 { 0 } else { drifting(shard, now) });
        assert_eq!(rig.handovers, []);
    }

    #[test]
    fn the_halves_of_a_split_are_not_moved_for_the_loads_that_they_had_before_it() {
        let mut rig = Rig::new(6, 6, 6);
        // So shard 0 is as busy as two others, until it has split.
        let load = |parent, child| {
            move |shard: ShardId, _| {
                [parent, 9000, 9000, 9000, 9000, 0, child, 0][usize::from(shard.0.min(7))]
            }
        };
        rig.run_with(400, load(18_000, 0));
        split(&mut rig, &[SPLIT]);
        rig.handovers.clear();
        assert_eq!(rig.run_with(20, load(18_000, 0)), 0);
        assert!(!rig.handovers.contains(&ShardId(6)), "{:?}", rig.handovers);

        split(&mut rig, &[Change::FinishSplit(ShardId(6))]);
        rig.run_with(1, load(9000, 9000));
        let weights = rig.balancer.weights(&rig.view, REPLICA_HISTORY);
        assert_eq!([0, 6].map(|shard| weights[&ShardId(shard)]), [9000.0 + IDLE_LOAD; 2]);
    }

    #[test]
    fn leaders_end_up_evenly_spread_over_any_number_of_keepers() {
        for (shards, keepers) in [12, 24].into_iter().flat_map(|it| (3..=24).map(move |n| (it, n)))
        {
            let mut rig = Rig::new(3, keepers, shards);
            rig.run(90, 0);
            let led: Vec<_> = rig.view.nodes.keys().map(|node| rig.leaders_of(*node)).collect();
            let spread = led.iter().max().unwrap() - led.iter().min().unwrap();
            assert!(spread <= 1, "{shards} shards on {keepers} keepers: {led:?}");
            assert_eq!(rig.run(30, 0), 0, "{shards} shards on {keepers} keepers never settle");
        }
    }

    #[test]
    fn a_shard_with_inherited_data_stays_on_its_keepers_until_it_has_a_leader() {
        for (beginning, moves) in [
            (Beginning::Empty, true),
            (Beginning::Migration, false),
            (Beginning::Backup(Default::default()), false),
        ] {
            let Rig { mut balancer, mut view, .. } = Rig::new(3, 4, 1);
            view.beginning = beginning;
            let (now, census) = (Moment::default() + 2 * FRESH, Census::default());
            for node in (1..4).map(|it| keeper(it).id()) {
                balancer.record(now, node, Census { is_fit: true, ..census.clone() });
            }
            assert_eq!(!balancer.plan(now, &view, &impatient()).is_empty(), moves, "{beginning:?}");
        }
    }

    #[test]
    fn a_child_leaves_a_dead_keeper_of_a_restored_cluster_unless_it_was_in_the_backup() {
        let (parent, child) = (ShardId(0), ShardId(1));
        for (backup, moves) in [(&[parent][..], true), (&[parent, child], false)] {
            let Rig { mut balancer, mut view, .. } = Rig::new(3, 4, 1);
            view.beginning = Beginning::Backup(Default::default());
            view.place_restored(backup.iter().copied());
            // A forked child moves only with its parent, which must serve in order to split.
            view.placement.entry(parent).and_modify(|it| it.has_started = true);
            let split = Change::Split { shard: parent, offset: 1 };
            twinrun_shard::directory::apply(&mut view, &split, Timestamp::default()).unwrap();
            let now = Moment::default() + 2 * FRESH;
            for node in (1..4).map(|it| keeper(it).id()) {
                balancer.record(now, node, Census { is_fit: true, ..Census::default() });
            }
            let plan = balancer.plan(now, &view, &impatient());
            let moves_child = |it: &_| matches!(it, Change::Move { at, .. } if at.shard == child);
            assert_eq!(plan.iter().any(moves_child), moves, "{backup:?}");
        }
    }

    #[test]
    fn a_shard_moves_within_a_machine_only_once_its_keeper_there_has_stopped() {
        let (mut rig, old) = (Rig::new(3, 4, 3), keeper(2));
        rig.view.nodes.insert(keeper(3).id(), Node { machine: old.machine.clone(), ..keeper(3) });
        rig.view.draining.insert(old.id());
        assert_eq!(rig.run(20, 0), 0);

        rig.dead.push(old.id());
        rig.run(20, 0);
        assert!(rig.view.placement.values().all(|it| !it.is_held_by(old.id())));
    }

    #[test]
    fn the_successor_of_a_drained_keeper_takes_in_several_shards_at_a_time() {
        let mut rig = Rig::new(3, 4, 12);
        let (drained, successor) = (keeper(0).id(), keeper(3).id());
        rig.dead = vec![successor];
        rig.run(20, 0);
        rig.dead.clear();
        rig.view.draining.insert(drained);
        let most_in_a_round = (0..20).map(|_| rig.run(1, 0)).max();
        assert_eq!(most_in_a_round, Some(4));
        assert!(rig.view.placement.values().all(|it| !it.is_held_by(drained)));
    }

    #[test]
    fn a_dead_keeper_is_drained_although_another_is_dead_too() {
        let mut rig = Rig::new(6, 6, 12);
        rig.dead = vec![keeper(0).id(), keeper(1).id()];
        rig.view.draining.insert(rig.dead[0]);
        rig.run(20, 0);
        assert!(rig.view.placement.values().all(|it| !it.is_held_by(rig.dead[0])));
    }

    #[test]
    fn no_shard_shrinks_onto_a_keeper_that_died_just_before_the_order() {
        let mut rig = Rig::new(5, 5, 5);
        rig.run(1, 0);
        let directory = rig.view.placement[&ShardId::DIRECTORY].replicas;
        let mut keepers = Vec::from_iter(0..5);
        keepers.sort_by_key(|it| !directory.contains(&keeper(*it).id()));
        rig.resize(&keepers);
        rig.run(30, 0);
        rig.dead = keepers[3..].iter().map(|it| keeper(*it).id()).collect();
        rig.resize(&keepers[..3]);
        rig.run(10, 0);
        assert_eq!(rig.deals(), [vec![3]].into());
        let mut staying = rig.view.placement.values().flat_map(|it| it.replicas);
        assert!(staying.all(|it| !rig.dead.contains(&it)));
    }

    #[test]
    fn shards_grow_although_every_disk_is_crowded() {
        let mut rig = Rig::new(5, 5, 5);
        rig.disks = (0..5).map(|it| (keeper(it).id(), 4)).collect();
        rig.run(1, 0);
        let directory = rig.view.placement[&ShardId::DIRECTORY].replicas;
        let mut keepers = Vec::from_iter(0..5);
        keepers.sort_by_key(|it| !directory.contains(&keeper(*it).id()));
        rig.resize(&keepers);
        rig.run(30, 0);
        assert_eq!(rig.deals(), [vec![5]].into());
    }

    #[test]
    fn shards_follow_the_directory_to_five_and_back_and_no_zone_has_more_than_they_can_lose() {
        let mut rig = Rig::new(3, 9, 12);
        for number in 0..9 {
            rig.view.nodes.get_mut(&keeper(number).id()).unwrap().zone =
                Some(["a", "b", "c"][number % 3].into());
        }
        rig.run(1, 0);
        // Three of these share a zone, which the balancer must mend.
        rig.resize(&[0, 1, 2, 3, 6]);
        rig.run(120, 0);
        assert_eq!(rig.deals(), [vec![1, 2, 2]].into());
        assert_eq!(rig.run(60, 0), 0, "the placement never comes to rest");

        let directory = rig.view.placement[&ShardId::DIRECTORY].replicas;
        let kept: Vec<_> = (0..9).filter(|it| directory[..3].contains(&keeper(*it).id())).collect();
        rig.resize(&kept);
        rig.run(120, 0);
        assert_eq!(rig.deals(), [vec![1, 1, 1]].into());
    }
}
