//! Changes of policy that some keepers never hear of, and commands that come late.

use twinrun_check::{Answer, Operation};
use twinrun_proto::ShardId;
use twinrun_proto::view::ServicePolicy;
use twinrun_sim::{Cluster, Failure, Plan, Services};

use super::{SECOND, SEEDS, script};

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
    (0..SEEDS).try_for_each(|seed| {
        let mut plan = Plan::calm(seed);
        (plan.keepers, plan.shape.shards) = (6, 6);
        let mut cluster = Cluster::start(plan);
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
