use twinrun_check::Operation;
use twinrun_sim::Failure;

use crate::{balance, count, deposit, script};

#[test]
fn a_sync_fails_on_each_keeper_in_turn_and_then_all_lose_power() -> Result<(), Failure> {
    script(|cluster, _, _| {
        for keeper in cluster.keepers() {
            cluster.invoke("ann", Operation::Deposit { amount: 1 });
            cluster.fail_sync(keeper);
            cluster.restart(keeper);
            cluster.await_calls();
            assert!(deposit(cluster, 10).is_some());
        }
        assert_eq!(count(cluster, "fault: failed sync"), 3);
        cluster.keepers().into_iter().for_each(|keeper| cluster.cut_power(keeper));
        cluster.keepers().into_iter().for_each(|keeper| cluster.restart(keeper));
        assert_eq!(balance(cluster), Some(133));
    })
}
