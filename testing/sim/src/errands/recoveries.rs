//! A forced recovery takes the errands back to the middle of their work, which then runs again.

use std::collections::BTreeSet;
use std::time::Duration;

use twinrun_proto::ShardId;
use twinrun_proto::admin::EffectState;

use super::Task;
use crate::workload::PATIENT;
use crate::{Cluster, Host, Image, Plan};

const SECOND: Duration = Duration::from_secs(1);
/// Each with a chain of effects: by a send, by an outcome handler, inline, and by a repair.
const TASKS: [Task; 4] = [Task::Relay, Task::Chain, Task::Wire, Task::Regret];
const EFFECTS: usize = 12;

impl Cluster {
    fn with_shards(seed: u64, shards: u16) -> Self {
        let mut plan = Plan::calm(seed);
        plan.shape.shards = shards;
        plan.tuning.split.rate_with_idle_keepers = f64::INFINITY;
        let mut cluster = Self::start(plan);
        cluster.run_for(3 * SECOND);
        cluster
    }

    fn start_payouts(&mut self) {
        for task in TASKS {
            let job = self.new_errand(task, PATIENT);
            self.submit(Duration::ZERO, job);
        }
    }

    fn recover_from(&mut self, survivor: Host) {
        self.cut_power(survivor);
        self.tamper(|_, _, _| {});
        for keeper in self.keepers().into_iter().filter(|it| *it != survivor) {
            self.swap_disk(keeper, Image::default());
        }
        self.keepers().into_iter().for_each(|keeper| self.restart(keeper));
        self.run_for(2 * SECOND);
        // A child can turn out to need a recovery only once its parent has sent the charter again.
        for _ in 0..2 {
            assert_eq!(self.recover_all(), Ok(()));
            self.run_for(6 * SECOND);
        }
        self.search_for_half_done_calls().unwrap();
    }

    /// Each settlement runs a handler, which may issue the next effect. Returns how many there were.
    fn settle_without_a_second_payout(&mut self) -> usize {
        let mut settled = 0;
        for _ in 0..4 {
            self.run_for(40 * SECOND);
            for state in [EffectState::Unknown, EffectState::Orphaned] {
                for effect in self.effects(state).unwrap() {
                    settled += usize::from(self.settle(PATIENT, &effect, false));
                }
            }
        }
        let seed = self.plan.seed;
        assert_eq!(self.payouts().len(), EFFECTS, "seed {seed} pays twice");
        for state in [EffectState::Pending, EffectState::Unknown, EffectState::Orphaned] {
            assert!(self.effects(state).unwrap().is_empty(), "seed {seed} leaves some {state:?}");
        }

        self.start_payouts();
        self.run_for(5 * SECOND);
        let paid = BTreeSet::from_iter(self.payouts().iter().map(|it| &it.reference));
        assert_eq!(paid.len(), 2 * EFFECTS, "seed {seed} withholds new work");
        settled
    }
}

/// The one disk that survives is cut off a little later with each seed.
#[test]
fn work_that_a_recovery_runs_again_sends_no_effect_again() {
    let mut settled = 0;
    for seed in 0..16 {
        let mut cluster = Cluster::with_shards(seed, 1 + seed as u16 % 2);
        let survivor = cluster.keepers()[seed as usize % 3];
        cluster.start_payouts();
        cluster.run_for(SECOND / 2000 * (4 + seed * seed) as u32);
        cluster.cut_power(survivor);
        cluster.run_for(5 * SECOND);
        assert_eq!(cluster.payouts().len(), EFFECTS);
        cluster.recover_from(survivor);
        if seed % 4 == 0 {
            cluster.split(ShardId(0), 1);
        }
        settled += cluster.settle_without_a_second_payout();
    }
    assert!(settled >= 4 * EFFECTS, "only {settled} effects were in doubt");
}

/// The parent loses nothing, but its rows are from before all that the child has done with them.
#[test]
fn a_child_that_is_filled_again_by_its_parent_sends_no_effect_again() {
    let mut cluster = Cluster::with_shards(0, 1);
    let leader = cluster.leader(&Cluster::account("ann"));
    let survivor = cluster.keepers().into_iter().find(|it| Some(*it) != leader).unwrap();
    cluster.set_bank_paused(true);
    cluster.run_for(SECOND);
    cluster.start_payouts();
    cluster.run_for(SECOND);
    cluster.withhold_log(ShardId(1), survivor);
    cluster.split(ShardId(0), 1);
    assert!(cluster.run_until(9 * SECOND, |it| it.shard_count() == 2));
    cluster.cut_power(survivor);
    cluster.run_for(2 * SECOND);
    cluster.set_bank_paused(false);
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.payouts().len(), EFFECTS);
    cluster.recover_from(survivor);
    cluster.set_bank_paused(false);
    assert!(cluster.settle_without_a_second_payout() > 0);
}

/// The abandoned run has listed the payouts as unknown, so an operator may have made them by hand.
/// The workers are down throughout it, so no process knows of it afterwards.
#[test]
fn a_recovery_that_goes_back_beside_an_empty_disk_puts_effects_in_doubt() {
    let mut cluster = Cluster::with_shards(0, 1);
    let [survivor, replaced @ ..]: [_; 3] = cluster.keepers().try_into().unwrap();
    cluster.set_bank_paused(true);
    cluster.run_for(SECOND);
    cluster.start_payouts();
    cluster.run_for(SECOND);
    replaced.into_iter().for_each(|keeper| cluster.sever([survivor, keeper]));
    cluster.run_for(5 * SECOND);
    cluster.workers().into_iter().for_each(|worker| cluster.kill(worker));

    let empty = cluster.rejoined_disk();
    let mut originals = Vec::from_iter(replaced.map(|keeper| (keeper, cluster.image(keeper))));
    originals.push((survivor, empty.clone()));
    for disks in [Vec::from_iter(replaced.map(|keeper| (keeper, empty.clone()))), originals] {
        disks.iter().for_each(|(keeper, disk)| cluster.swap_disk(*keeper, disk.clone()));
        disks.iter().for_each(|(keeper, _)| cluster.restart(*keeper));
        cluster.heal();
        cluster.run_for(5 * SECOND);
        cluster.recover_all().unwrap();
        cluster.run_for(5 * SECOND);
    }
    cluster.workers().into_iter().for_each(|worker| cluster.restart(worker));
    cluster.search_for_half_done_calls().unwrap();
    cluster.run_for(10 * SECOND);
    assert!(cluster.effects(EffectState::Pending).unwrap().is_empty(), "they will be sent");
}
