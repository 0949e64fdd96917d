//! Cancellations that meet their invocation at each stage of its life.

use twinrun_check::{Answer, Operation};
use twinrun_proto::ShardId;
use twinrun_sim::{Cluster, Failure};

use super::{SECOND, answers, balance, count, script};

const DEPOSIT: Operation = Operation::Deposit { amount: 10 };

#[test]
fn a_call_that_waits_for_its_crew_is_cancelled_and_its_neighbours_commit() -> Result<(), Failure> {
    script(|cluster, _, _| {
        cluster.workers().into_iter().for_each(|worker| cluster.pause(worker));
        let keys = [(); 3].map(|()| cluster.invoke("ann", DEPOSIT));
        cluster.run_for(SECOND / 10);
        cluster.cancel("ann", &keys[1], DEPOSIT);
        assert!(cluster.run_until(SECOND / 10, |it| it.answer(&keys[1]).is_some()));

        cluster.workers().into_iter().for_each(|worker| cluster.resume(worker));
        assert_eq!(answers(cluster, &keys[1]), [Answer::Cancelled, Answer::Cancelled]);
        assert_eq!(balance(cluster), Some(120));
        assert_eq!(count(cluster, "a log item is void"), 0);
    })
}

#[test]
fn a_cancelled_key_stays_so_through_a_failover_a_split_and_a_restore() -> Result<(), Failure> {
    script(|cluster, leader, _| {
        cluster.cancel("ann", "given up", DEPOSIT);
        cluster.await_calls();
        let repeat = |cluster: &mut Cluster| {
            cluster.repeat_last();
            cluster.await_calls();
        };
        cluster.cut_power(leader);
        repeat(cluster);
        cluster.restart(leader);
        // All slots but the first move.
        cluster.split(ShardId(0), 1);
        assert!(cluster.run_until(30 * SECOND, |it| it.shard_count() == 2));
        repeat(cluster);
        cluster.run_for(3 * SECOND);
        // The lead is handed back about now. That spoils a cut, and the real command takes another.
        assert!(cluster.back_up_and_restore() || cluster.back_up_and_restore());
        repeat(cluster);
        assert_eq!(answers(cluster, "given up"), vec![Answer::Cancelled; 4]);
    })
}

#[test]
fn a_payout_that_is_cancelled_late_and_never_sent_ends_as_cancelled() -> Result<(), Failure> {
    script(|cluster, _, _| {
        cluster.set_bank_paused(true);
        cluster.run_for(SECOND);
        let payout = Operation::PayoutNow { destination: "iban".into(), amount: 30 };
        let key = cluster.invoke("ann", payout.clone());
        cluster.run_for(SECOND / 10);
        cluster.cancel("ann", &key, payout.clone());
        assert_eq!(answers(cluster, &key)[0], Answer::Underway);

        // Its effect cannot be sent, which would otherwise leave its key unused.
        cluster.run_for(120 * SECOND);
        // A repeat would now pay if the key were unused. Another cancellation would hide that.
        cluster.set_bank_paused(false);
        cluster.run_for(SECOND);
        cluster.invoke_with_key("ann", &key, payout);
        assert_eq!(answers(cluster, &key).last(), Some(&Answer::Cancelled));
        assert_eq!((balance(cluster), cluster.bank_requests()), (Some(100), 0));
    })
}
