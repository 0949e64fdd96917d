//! Keepers of two versions.

use twinrun_sim::Failure;

use crate::{SECOND, balance, count, deposit, script};

const NEWER: &str = "a replica stops at an entry of a newer version";

#[test]
fn an_unfinished_upgrade_stores_nothing_that_the_old_build_cannot_read() -> Result<(), Failure> {
    script(|cluster, _, _| {
        let mut expected = 100;
        for is_next in [true, false] {
            for keeper in cluster.keepers() {
                cluster.install(keeper, is_next);
                // The workers are still old.
                cluster.finish_upgrade();
                cluster.run_for(2 * SECOND);
                expected += 1;
                assert_eq!(deposit(cluster, 1), Some(expected));
            }
        }
        assert!(!cluster.is_upgraded() && count(cluster, NEWER) == 0);
    })
}

#[test]
fn an_entry_of_a_newer_version_is_not_taken_for_damage() -> Result<(), Failure> {
    script(|cluster, leader, [late, _]| {
        cluster.nodes().into_iter().for_each(|node| cluster.install(node, true));
        cluster.run_for(3 * SECOND);
        cluster.finish_upgrade();
        assert!(cluster.run_until(3 * SECOND, |cluster| cluster.is_upgraded()));

        cluster.install(late, false);
        for balance in 101..105 {
            cluster.run_for(SECOND);
            assert_eq!(deposit(cluster, 1), Some(balance));
        }
        assert!(count(cluster, NEWER) > 0 && !cluster.is_ready(late));
        assert_eq!(count(cluster, "a replica rebuilds its store"), 0);

        cluster.install(late, true);
        assert!(cluster.run_until(10 * SECOND, |cluster| cluster.is_ready(late)));
        cluster.kill(leader);
        assert_eq!(balance(cluster), Some(104));
    })
}
