//! Keepers that are short of memory.

use twinrun_check::{Answer, Operation};
use twinrun_sim::{Cluster, Failure};

use crate::{SECOND, answers, balance, deposit, script};

#[test]
fn a_keeper_over_its_budget_refuses_new_calls_and_serves_reads() -> Result<(), Failure> {
    script(|cluster, _, _| {
        let set_full = |cluster: &mut Cluster, is_full| {
            cluster.keepers().into_iter().for_each(|it| cluster.set_memory_full(it, is_full));
            cluster.run_for(SECOND);
        };
        set_full(cluster, true);
        let refused = cluster.invoke("ann", Operation::Deposit { amount: 1 });
        assert_eq!(answers(cluster, &refused), [Answer::NotRun]);
        assert_eq!(balance(cluster), Some(100));
        set_full(cluster, false);
        assert_eq!(deposit(cluster, 10), Some(110));
    })
}
