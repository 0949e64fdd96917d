//! Changes of policy that some keepers never hear of, that the directory loses, or that come late.

use twinrun_check::{Answer, Operation};
use twinrun_proto::fault::{Fault, FaultKind};
use twinrun_proto::view::{Change, ServicePolicy};
use twinrun_proto::{BuildId, ShardId};
use twinrun_sim::{Cluster, Failure, Host, Image, Plan, Services};

use super::{SECOND, SEEDS, balance, deposit, script};

const ACCOUNTS: usize = 24;

fn accounts() -> impl Iterator<Item = String> {
    (0..ACCOUNTS).map(|nth| format!("p{nth}"))
}

fn on_each_account(cluster: &mut Cluster, operation: &Operation) -> usize {
    let keys: Vec<_> = accounts().map(|it| cluster.invoke(&it, operation.clone())).collect();
    cluster.run_for(5 * SECOND);
    let is_committed = |key: &&_| matches!(cluster.answer(key), Some(Answer::Committed { .. }));
    keys.iter().map(|key| &**key).filter(is_committed).count()
}

fn payout() -> Operation {
    Operation::Payout { destination: "iban".into(), amount: 1 }
}

/// Makes a change to `name` that half the keepers do not hear of. Then the directory stops, and that
/// half restarts and goes on serving.
fn unheard(
    name: &str,
    change: impl Fn(&mut Cluster),
    check: impl Fn(&mut Cluster),
) -> Result<(), Failure> {
    unheard_after(6, |_| {}, name, change, check)
}

/// The same with so many workers, once every keeper has heard what `prepare` did.
fn unheard_after(
    workers: usize,
    prepare: impl Fn(&mut Cluster),
    name: &str,
    change: impl Fn(&mut Cluster),
    check: impl Fn(&mut Cluster),
) -> Result<(), Failure> {
    (0..SEEDS).try_for_each(|seed| {
        let mut plan = Plan::calm(seed);
        (plan.keepers, plan.shape.shards) = (6, 6);
        (plan.workers, plan.worker_machines) = (workers, workers);
        let mut cluster = Cluster::start(plan);
        prepare(&mut cluster);
        let declared = ServicePolicy { deduplicates_for_s: Some(3600), ..Default::default() };
        cluster.set_bank_policy(declared);
        assert_eq!(on_each_account(&mut cluster, &Operation::Deposit { amount: 9 }), ACCOUNTS);
        let view = cluster.views().next().unwrap().clone();
        let holds_directory = |keeper: &_| {
            view.replicas(ShardId::DIRECTORY)
                .any(|it| view.nodes[&it].name == cluster.name(*keeper))
        };
        let (near, far): (Vec<_>, Vec<_>) =
            cluster.keepers().into_iter().partition(holds_directory);
        cluster.block(&near, &far);
        cluster.block(&far, &near);
        cluster.run_for(5 * SECOND);
        change(&mut cluster);
        assert!(cluster.run_until(10 * SECOND, |it| it.is_confirmed(name)));
        cluster.keepers().into_iter().for_each(|keeper| cluster.cut_power(keeper));
        far.into_iter().for_each(|keeper| cluster.restart(keeper));
        cluster.run_for(5 * SECOND);
        check(&mut cluster);
        cluster.audit()
    })
}

#[test]
fn keepers_that_never_heard_of_a_confirmed_pause_pay_nothing() -> Result<(), Failure> {
    let check = |cluster: &mut Cluster| {
        assert!(on_each_account(cluster, &payout()) > 0);
        assert_eq!(cluster.bank_requests(), 0);
    };
    unheard("bank", |cluster| cluster.set_bank_paused(true), check)
}

#[test]
fn keepers_that_never_heard_of_a_withdrawn_declaration_send_nothing_twice() -> Result<(), Failure> {
    let check = |cluster: &mut Cluster| {
        cluster.set_services(Services { bank_hangs_up: 1.0, ..Services::SOUND });
        let committed = on_each_account(cluster, &payout());
        assert!(committed > 0);
        assert_eq!(cluster.bank_requests(), committed);
    };
    unheard("bank", |cluster| cluster.set_bank_policy(ServicePolicy::default()), check)
}

#[test]
fn keepers_that_never_heard_of_a_handlers_pause_do_not_run_it() -> Result<(), Failure> {
    let check = |cluster: &mut Cluster| {
        assert!(on_each_account(cluster, &Operation::Deposit { amount: 1 }) > 0);
        assert_eq!(on_each_account(cluster, &payout()), 0);
    };
    unheard("account/payout", |cluster| cluster.set_handler_paused("account/payout", true), check)
}

/// The simulator delivers a second copy of each order within 8 s.
#[test]
fn a_late_copy_of_a_resumption_leaves_the_bank_paused() -> Result<(), Failure> {
    script(|cluster, _, _| {
        for is_paused in [true, false, true] {
            cluster.set_bank_paused(is_paused);
            assert!(cluster.run_until(SECOND, |it| it.is_confirmed("bank")));
        }
        cluster.invoke("ann", payout());
        cluster.run_for(10 * SECOND);
        assert_eq!(cluster.bank_requests(), 0);
    })
}

fn confirm(cluster: &mut Cluster, name: &str, change: Change) {
    cluster.order(change);
    assert!(cluster.run_until(10 * SECOND, |it| it.is_confirmed(name)));
}

/// Leaves only these workers running, and shows that no deposit commits.
fn assert_are_no_crew(cluster: &mut Cluster, workers: std::ops::Range<usize>) {
    let deposit = Operation::Deposit { amount: 1 };
    assert!(on_each_account(cluster, &deposit) > 0);
    let others = cluster.workers().into_iter().enumerate().filter(|it| !workers.contains(&it.0));
    others.for_each(|(_, worker)| cluster.kill(worker));
    assert_eq!(on_each_account(cluster, &deposit), 0);
}

#[test]
fn keepers_that_never_heard_of_a_rollback_do_not_run_the_withdrawn_build() -> Result<(), Failure> {
    let (withdrawn, sound) = (BuildId(1), BuildId(2));
    let prepare = |cluster: &mut Cluster| {
        cluster.run_for(SECOND);
        cluster.workers()[6..].iter().for_each(|worker| cluster.deploy(*worker, sound));
        cluster.run_for(SECOND);
        for build in [sound, withdrawn] {
            confirm(cluster, "builds", Change::ActivateBuild(build));
        }
    };
    let roll_back = |cluster: &mut Cluster| cluster.order(Change::RollBack(withdrawn));
    unheard_after(12, prepare, "builds", roll_back, |cluster| assert_are_no_crew(cluster, 0..6))
}

#[test]
fn a_fence_holds_through_a_split_and_restarts_and_loses_nothing_when_it_lapses()
-> Result<(), Failure> {
    (0..SEEDS).try_for_each(|seed| {
        let mut plan = Plan::calm(seed);
        (plan.accounts, plan.shape.shards) = (1, 3);
        plan.tuning.split.rate_with_idle_keepers = f64::INFINITY;
        let mut cluster = Cluster::start(plan);
        let deposit = Operation::Deposit { amount: 1 };
        assert_eq!(on_each_account(&mut cluster, &deposit), ACCOUNTS);
        // It comes while atomic calls are under way.
        cluster.pay_in_cycles(30, SECOND / 10);
        cluster.run_for(SECOND / 20);
        cluster.fence_off(BuildId(1), 25 * SECOND);
        cluster.run_for(SECOND);
        assert_eq!(on_each_account(&mut cluster, &deposit), 0, "seed {seed}");

        cluster.split(ShardId(0), 1 << 13);
        assert!(cluster.run_until(5 * SECOND, |it| it.shard_count() == 4));
        cluster.keepers().into_iter().for_each(|keeper| cluster.kill(keeper));
        cluster.keepers().into_iter().for_each(|keeper| cluster.restart(keeper));
        cluster.run_for(4 * SECOND);
        assert_eq!(on_each_account(&mut cluster, &deposit), 0, "seed {seed}");

        cluster.run_for(12 * SECOND);
        assert_eq!(on_each_account(&mut cluster, &deposit), ACCOUNTS, "seed {seed}");
        cluster.audit()
    })
}

#[test]
fn keepers_that_never_heard_of_a_quarantine_do_not_use_the_machine() -> Result<(), Failure> {
    let quarantine = |cluster: &mut Cluster| {
        cluster.order(Change::Quarantine { machine: "worker-0".into(), note: String::new() })
    };
    // The audit takes only a machine that has had a fault for one that may be in quarantine.
    let prepare = |cluster: &mut Cluster| {
        cluster.inject(cluster.workers()[0], Fault::always(FaultKind::FlipWrite));
        cluster.clear_faults(cluster.workers()[0]);
    };
    unheard_after(7, prepare, "worker-0", quarantine, |cluster| assert_are_no_crew(cluster, 0..3))
}

/// Only the shard's log keeps the pause, as no keeper that survives has a view with it.
#[test]
fn a_confirmed_pause_outlives_a_recovery_of_the_directory() -> Result<(), Failure> {
    (0..SEEDS).flat_map(|seed| [(seed, false), (seed, true)]).try_for_each(|(seed, is_away)| {
        let mut plan = Plan::calm(seed);
        plan.keepers = 6;
        let mut cluster = Cluster::start(plan);
        assert_eq!(deposit(&mut cluster, 100), Some(100));
        let keepers = cluster.keepers();
        let (shard, directory) = keepers.split_at(3);
        let [behind, lost @ ..]: [Host; 3] = directory.try_into().unwrap();
        cluster.run_for(SECOND);
        cluster.block(directory, shard);
        cluster.block(shard, directory);
        cluster.cut_power(behind);
        cluster.run_for(3 * SECOND);
        cluster.set_bank_paused(true);
        assert!(cluster.run_until(10 * SECOND, |it| it.is_confirmed("bank")));
        cluster.invoke("ann", payout());
        // No late copy of the order is left to make the pause again.
        cluster.run_for(10 * SECOND);

        lost.into_iter().for_each(|keeper| cluster.swap_disk(keeper, Image::default()));
        directory.iter().for_each(|keeper| cluster.restart(*keeper));
        if !is_away {
            cluster.heal();
        }
        cluster.run_for(4 * SECOND);
        cluster.recover_shards(&[ShardId::DIRECTORY]).unwrap();
        cluster.run_for(4 * SECOND);
        let is_listed = |it: &Cluster| it.views().all(|view| view.policy("bank").paused);
        assert!(is_away || is_listed(&cluster), "the pause is not listed");

        let name = "account/withdraw";
        confirm(&mut cluster, name, Change::PauseHandler { name: name.into(), is_paused: true });
        cluster.heal();
        cluster.run_for(10 * SECOND);
        assert_eq!(cluster.bank_requests(), 0, "the pause is lost");
        assert!(is_listed(&cluster));
        assert!(cluster.views().all(|view| view.paused_handlers.contains(name)));
        cluster.audit()
    })
}

#[test]
fn a_call_that_waits_in_a_queue_does_not_run_once_its_handler_is_paused() -> Result<(), Failure> {
    script(|cluster, _, _| {
        cluster.set_bank_paused(true);
        cluster.run_for(SECOND);
        cluster.invoke("ann", Operation::PayoutNow { destination: "iban".into(), amount: 1 });
        cluster.run_for(SECOND / 10);
        let key = cluster.invoke("ann", Operation::Deposit { amount: 1 });
        cluster.run_for(SECOND / 10);
        cluster.set_handler_paused("account/deposit", true);
        cluster.run_for(SECOND);
        cluster.set_bank_paused(false);
        cluster.run_for(2 * SECOND);
        let has_run = matches!(cluster.answer(&key), Some(Answer::Committed { .. }));
        assert!(!has_run, "it ran after the pause");
        assert_eq!(balance(cluster), Some(99));
    })
}

#[test]
fn work_that_waits_for_workers_does_not_commit_once_its_handler_is_paused() -> Result<(), Failure> {
    script(|cluster, _, _| {
        cluster.invoke("bob", Operation::Deposit { amount: 5 });
        cluster.await_calls();
        cluster.set_handler_paused("account/credit", true);
        cluster.run_for(SECOND);
        cluster.invoke("bob", Operation::Transfer { to: "ann".into(), amount: 5 });
        cluster.run_for(SECOND);
        cluster.workers().into_iter().for_each(|worker| cluster.pause(worker));
        cluster.set_handler_paused("account/credit", false);
        cluster.run_for(SECOND / 10);
        cluster.invoke("ann", Operation::Deposit { amount: 1 });
        cluster.run_for(SECOND / 10);
        for name in ["account/credit", "account/deposit"] {
            confirm(cluster, name, Change::PauseHandler { name: name.into(), is_paused: true });
        }
        cluster.workers().into_iter().for_each(|worker| cluster.resume(worker));
        cluster.run_for(5 * SECOND);
        assert_eq!(balance(cluster), Some(100));
    })
}
