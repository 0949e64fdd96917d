//! The rules that refuse a rehearsal's disk must never refuse a sound one.

use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use twinrun_proto::ShardId;
use twinrun_sim::{Cluster, Failure, Plan};

use crate::rehearsals::CONFLICT;
use crate::{SECOND, count, deposit};

/// Each cut comes just after some keeper has stored a new term, so many elections come to nothing.
#[test]
fn power_cuts_during_elections_moves_and_splits_look_like_no_fork() -> Result<(), Failure> {
    twinrun_sim::side_by_side(0..12, |seed| {
        println!("seed {seed}");
        let (mut dice, mut plan) = (ChaCha8Rng::seed_from_u64(seed), Plan::calm(seed));
        (plan.keepers, plan.shape.shards) = (3 + seed as usize % 3, 2);
        if seed.is_multiple_of(2) {
            (plan.tuning.checkpoint_bytes, plan.tuning.retained_log_bytes) = (1, 0);
        }
        let mut cluster = Cluster::start(plan);
        assert_eq!(deposit(&mut cluster, 100), Some(100));
        cluster.run_for(2 * SECOND);
        let keepers = cluster.keepers();
        let terms = |it: &Cluster| -> u64 {
            keepers.iter().map(|keeper| it.image(*keeper).term(ShardId(0))).sum()
        };
        for round in 1..=3 {
            let moved = *keepers.choose(&mut dice).unwrap();
            cluster.evacuate(moved, keepers.len() > 3);
            if dice.random() {
                cluster.split_somewhere();
            }
            cluster.run_for(Duration::from_millis(dice.random_range(0..600)));
            for _ in 0..8 {
                let most = dice.random_range(2..=keepers.len());
                let cut: Vec<_> = keepers.choose_multiple(&mut dice, most).copied().collect();
                cut.iter().for_each(|keeper| cluster.cut_power(*keeper));
                cut.iter().for_each(|keeper| cluster.restart(*keeper));
                let before = terms(&cluster);
                cluster.run_until(SECOND, |it| terms(it) > before);
                let longest = *[2_000, 10_000, 50_000].choose(&mut dice).unwrap();
                cluster.run_for(Duration::from_micros(dice.random_range(0..longest)));
            }
            cluster.run_for(5 * SECOND);
            cluster.evacuate(moved, false);
            assert_eq!(deposit(&mut cluster, 1), Some(100 + round));
        }
        assert!(cluster.run_until(30 * SECOND, Cluster::has_formed));
        cluster.run_for(10 * SECOND);
        cluster.cut_power(*keepers.choose(&mut dice).unwrap());
        assert_eq!(deposit(&mut cluster, 1), Some(104));
        assert_eq!(count(&cluster, CONFLICT), 0);
        cluster.audit()
    })
    .collect()
}
