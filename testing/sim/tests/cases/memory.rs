//! Keepers that are short of memory.

use twinrun_check::{Answer, Operation};
use twinrun_sim::Failure;

use crate::{SECOND, answers, balance, deposit, script};

#[test]
fn a_leader_or_a_follower_over_its_budget_has_new_calls_refused_and_reads_served()
-> Result<(), Failure> {
    script(|cluster, leader, [follower, _]| {
        for (keeper, held) in [(leader, 100), (follower, 110)] {
            cluster.set_memory_full(keeper, true);
            cluster.run_for(SECOND);
            let refused = cluster.invoke("ann", Operation::Deposit { amount: 1 });
            assert_eq!(answers(cluster, &refused), [Answer::NotRun]);
            assert_eq!(balance(cluster), Some(held));
            cluster.set_memory_full(keeper, false);
            cluster.run_for(SECOND);
            assert_eq!(deposit(cluster, 10), Some(held + 10));
        }
    })
}
