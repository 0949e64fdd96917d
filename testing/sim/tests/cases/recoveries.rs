//! Forced recoveries that meet a split or a move.

use std::time::Duration;

use twinrun_proto::{NodeId, ShardId};
use twinrun_sim::{Cluster, Failure, Host, Image, Plan};

use crate::{SECOND, SEEDS, count};

fn funded(seed: u64, keepers: usize, shards: u16) -> Cluster {
    let mut plan = Plan::calm(seed);
    (plan.keepers, plan.accounts, plan.shape.shards) = (keepers, 20, shards);
    plan.tuning.split.rate_with_idle_keepers = f64::INFINITY;
    let mut cluster = Cluster::start(plan);
    cluster.keep_to_payments();
    cluster.fund();
    cluster.await_calls();
    cluster.run_for(SECOND);
    cluster
}

fn host_of(cluster: &Cluster, node: NodeId) -> Host {
    let keepers = cluster.keepers();
    let is_it = |nth: &usize| NodeId::of(&format!("keeper-{nth}")) == node;
    keepers[(0..keepers.len()).find(is_it).unwrap()]
}

fn holders(cluster: &Cluster) -> [Host; 3] {
    let view = cluster.views().max_by_key(|view| view.version).unwrap();
    view.placement[&ShardId(0)].replicas.map(|node| host_of(cluster, node))
}

fn has_every_account(cluster: &Cluster) -> bool {
    cluster.history().opening.iter().all(|(_, state)| state.version > 0)
}

/// The one disk that survives is cut off a little later with each seed, from before the order to the
/// end of the split. With odd seeds, a fourth keeper has a newer view than that disk.
#[test]
fn a_recovery_that_loses_any_part_of_a_split_keeps_the_accounts_from_before_it()
-> Result<(), Failure> {
    (0..90).try_for_each(|seed| {
        let mut cluster = funded(seed, 3 + seed as usize % 2, 2);
        let mut holders = holders(&cluster);
        holders.rotate_left(seed as usize / 2 % 3);
        cluster.load(100, Duration::ZERO, SECOND / 2);
        cluster.split(ShardId(0), 1 << 15);
        cluster.run_for(SECOND / 100_000 * (seed * seed) as u32);
        cluster.cut_power(holders[0]);
        cluster.run_for(SECOND / 100 * [1, 30, 300][seed as usize / 6 % 3]);
        // A parent that moves to the fourth keeper sheds the rows there, and that newer log wins.
        let has_moved = count(&cluster, "a placement is adopted") > 0;
        cluster.recover_from_first(holders);
        assert!(has_moved || has_every_account(&cluster), "seed {seed}");
        cluster.audit()
    })
}

/// The three keepers that the shard is moving to are all empty, and could elect one of themselves.
#[test]
fn a_recovery_during_a_move_takes_the_log_of_the_keeper_that_is_leaving() -> Result<(), Failure> {
    (0..2 * SEEDS).try_for_each(|seed| {
        let mut cluster = funded(seed, 4, 1);
        let mut before = holders(&cluster);
        before.rotate_left(seed as usize % 3);
        cluster.evacuate(before[0], true);
        assert!(cluster.run_until(9 * SECOND, |it| !holders(it).contains(&before[0])));
        let joining = holders(&cluster).into_iter().find(|it| !before.contains(it)).unwrap();
        cluster.cut_power(joining);
        cluster.run_for(SECOND / 10);
        cluster.swap_disk(joining, Image::default());
        before[1..].iter().for_each(|keeper| cluster.cut_power(*keeper));
        cluster.restart(joining);
        cluster.recover_from_first(before);
        assert!(has_every_account(&cluster), "seed {seed}");
        cluster.audit()
    })
}

#[test]
fn a_child_that_has_lost_both_of_its_disks_waits_for_an_operator() {
    for seed in 0..SEEDS {
        let mut cluster = funded(seed, 4, 2);
        let [absent, lost @ ..] = holders(&cluster);
        cluster.cut_power(absent);
        cluster.split(ShardId(0), 1 << 15);
        assert!(cluster.run_until(9 * SECOND, |it| it.views().all(|view| view.slots.count() == 3)));
        lost.into_iter().for_each(|keeper| cluster.swap_disk(keeper, Image::default()));
        cluster.keepers().into_iter().for_each(|keeper| cluster.restart(keeper));
        cluster.run_for(5 * SECOND);
        let child =
            cluster.keepers().into_iter().map(|keeper| cluster.image(keeper).end(ShardId(2)));
        assert_eq!(child.filter(|(_, last)| last.is_some()).count(), 0, "seed {seed}");
    }
}
