//! Timers that wait on the disk. The audit checks that each rings once, and not early.

use twinrun_proto::disk::Table;
use twinrun_sim::{Cluster, Failure, Plan};

use crate::{SECOND, SEEDS, count, deposit, leader};

/// A load takes about five timers, and timers of 8 s and over are distant.
fn with_timers(seed: u64, timers: u32) -> Cluster {
    let mut plan = Plan::calm(seed);
    (plan.tuning.distant_delay, plan.tuning.chunk_bytes) = (8 * SECOND, 500);
    plan.tuning.checkpoint_bytes = 1;
    let mut cluster = Cluster::start(plan);
    assert_eq!(deposit(&mut cluster, 100), Some(100));
    cluster.set_timers(timers, 30 * SECOND);
    cluster.await_calls();
    cluster
}

fn in_memory(cluster: &Cluster) -> usize {
    cluster.image(leader(cluster)).timers_in_books()
}

fn listed(cluster: &mut Cluster) -> usize {
    cluster.timers().expect("the list is answered").len()
}

#[test]
fn far_more_timers_than_the_book_takes_come_due_together_while_payments_go_on()
-> Result<(), Failure> {
    let mut cluster = with_timers(0, 600);
    assert_eq!((listed(&mut cluster), in_memory(&cluster)), (600, 0));
    cluster.run_for(27 * SECOND);
    let mut most = 0;
    for round in 1..=100 {
        cluster.run_for(SECOND / 20);
        assert_eq!(deposit(&mut cluster, 1), Some(100 + round));
        most = most.max(in_memory(&cluster));
    }
    assert!((20..150).contains(&most), "the book had {most} timers");
    assert_eq!(listed(&mut cluster), 0);
    cluster.audit()
}

#[test]
fn a_keeper_that_has_lost_its_distant_timers_hides_none_and_is_rebuilt() -> Result<(), Failure> {
    let cases = [(1, false), (1, true), (40, false), (40, true)];
    (0..SEEDS).flat_map(|seed| cases.map(|it| (seed, it))).try_for_each(
        |(seed, (timers, lists))| {
            let mut cluster = with_timers(seed, timers);
            cluster.lose_table(leader(&cluster), &Cluster::account("ann"), Table::Ordered);
            if lists {
                assert_eq!(listed(&mut cluster), timers as usize);
            }
            cluster.run_for(35 * SECOND);
            assert!(count(&cluster, "a replica rebuilds its store") > 0);
            assert_eq!(listed(&mut cluster), 0);
            cluster.audit()
        },
    )
}

#[test]
fn distant_timers_outlast_a_split_and_a_power_cut() -> Result<(), Failure> {
    (0..SEEDS).try_for_each(|seed| {
        let mut cluster = with_timers(seed, 40);
        cluster.split(cluster.shard_of("ann"), 1 << 15);
        cluster.set_timers(40, 20 * SECOND);
        assert!(cluster.run_until(10 * SECOND, |it| it.shard_count() == 2 && !it.is_splitting()));
        cluster.keepers().into_iter().for_each(|keeper| cluster.cut_power(keeper));
        cluster.calm_down();
        cluster.await_calls();
        assert_eq!(listed(&mut cluster), 80);
        cluster.run_for(30 * SECOND);
        assert_eq!(listed(&mut cluster), 0);
        cluster.audit()
    })
}
