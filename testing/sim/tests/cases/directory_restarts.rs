//! The directory elects anew after restarts, while other keepers hold proofs of its earlier lineage.

use twinrun_check::{Answer, Operation};
use twinrun_keeper::PeerMessage;
use twinrun_proto::ShardId;
use twinrun_sim::{Cluster, Failure, Host, Plan};

use crate::{SECOND, deposit};

/// Ann holds 100, and so does a payer in another shard. One seed gives the same disks each time.
pub fn with_payer(keepers: usize) -> (Cluster, String) {
    let mut plan = Plan::calm(0);
    (plan.keepers, plan.shape.shards) = (keepers, 6);
    let mut cluster = Cluster::start(plan);
    assert_eq!(deposit(&mut cluster, 100), Some(100));
    cluster.run_for(3 * SECOND);
    let is_apart = |key: &String| {
        let [theirs, anns] = [key.as_str(), "ann"].map(|it| cluster.leader(&Cluster::account(it)));
        theirs != anns
    };
    let payer = (0..1000).map(|nth| format!("payer{nth}")).find(is_apart).unwrap();
    cluster.invoke(&payer, Operation::Deposit { amount: 100 });
    cluster.await_calls();
    (cluster, payer)
}

pub fn pay_ann(cluster: &mut Cluster, payer: &str) {
    let key = cluster.invoke(payer, Operation::Transfer { to: "ann".into(), amount: 7 });
    cluster.await_calls();
    assert!(matches!(cluster.answer(&key), Some(Answer::Committed { delivered: true, .. })));
}

pub fn assert_sends_pass(cluster: &mut Cluster) {
    for payer in (0..20).map(|nth| format!("other{nth}")) {
        cluster.invoke(&payer, Operation::Deposit { amount: 7 });
        cluster.await_calls();
        pay_ann(cluster, &payer);
    }
}

pub fn is_a(kind: &str, message: &PeerMessage) -> bool {
    format!("{message:?}").starts_with(&format!("PeerMessage({kind}"))
}

/// The other keepers' views stay current, but their proofs are of the directory's earlier lineage.
#[test]
fn sends_go_on_after_the_directorys_keepers_have_all_restarted() -> Result<(), Failure> {
    let (mut cluster, _) = with_payer(6);
    let view = cluster.views().next().unwrap().clone();
    let names: Vec<_> = view.replicas(ShardId::DIRECTORY).map(|it| view.name_of(it)).collect();
    let mut directors = cluster.keepers();
    directors.retain(|it| names.contains(&cluster.name(*it).to_string()));
    directors.iter().for_each(|keeper| cluster.kill(*keeper));
    directors.iter().for_each(|keeper| cluster.restart(*keeper));
    cluster.run_for(5 * SECOND);
    assert_sends_pass(&mut cluster);
    cluster.audit()
}

/// Peers' summaries reach only one of a keeper's lanes, so the others have only the directory's word.
#[test]
fn a_lane_follows_the_directory_to_its_new_lineage() -> Result<(), Failure> {
    let (mut cluster, _) = with_payer(6);
    let view = cluster.views().next().unwrap().clone();
    let names: Vec<_> = view.replicas(ShardId::DIRECTORY).map(|it| view.name_of(it)).collect();
    let is_director = |it: &Host| names.contains(&cluster.name(*it).to_string());
    let (directors, others): (Vec<_>, Vec<_>) =
        cluster.keepers().into_iter().partition(is_director);
    let mut leader = None;
    cluster.intercept(move |from, to, message| {
        let is_view = is_a("View {", message);
        // Only the directory's leader answers questions.
        if is_view && !format!("{message:?}").contains("}, []), ") {
            leader = Some(from);
        }
        if to == others[0] && leader != Some(from) && (is_view || is_a("ViewSummary(", message)) {
            *message = serde_json::from_value("Pong".into()).unwrap();
        }
    });
    directors.iter().for_each(|keeper| cluster.kill(*keeper));
    directors.iter().for_each(|keeper| cluster.restart(*keeper));
    cluster.run_for(5 * SECOND);
    cluster.set_bank_paused(true);
    cluster.run_for(10 * SECOND);
    assert!(cluster.views().all(|it| it.policy("bank").paused), "a lane keeps its old view");
    cluster.set_bank_paused(false);
    cluster.intercept(|_, _, _| {});
    cluster.audit()
}

/// The restart is a cold election, and the keeper behind the broken link hears of it from one peer.
#[test]
fn sends_go_round_a_broken_link_after_a_restart() -> Result<(), Failure> {
    (0..3).try_for_each(|nth| {
        let (mut cluster, _) = with_payer(3);
        let mut keepers: [_; 3] = cluster.keepers().try_into().unwrap();
        keepers.rotate_left(nth);
        let [restarted, one, other] = keepers;
        cluster.sever([one, other]);
        cluster.run_for(5 * SECOND);
        cluster.kill(restarted);
        cluster.restart(restarted);
        cluster.run_for(10 * SECOND);
        assert_sends_pass(&mut cluster);
        cluster.audit()
    })
}

#[test]
fn a_keeper_that_slept_through_a_restart_exchanges_sends_round_a_broken_link() {
    for director in 0..3 {
        let (mut cluster, _) = with_payer(5);
        let view = cluster.views().next().unwrap().clone();
        let names: Vec<_> = view.replicas(ShardId::DIRECTORY).map(|it| view.name_of(it)).collect();
        let is_director = |it: &_| names.contains(&cluster.name(*it).to_string());
        let (mut others, rest): (Vec<_>, Vec<_>) =
            cluster.keepers().into_iter().partition(is_director);
        let [sleeper, peer] = rest.try_into().unwrap();
        cluster.pause(sleeper);
        others.push(peer);
        others.iter().for_each(|keeper| cluster.kill(*keeper));
        others.iter().for_each(|keeper| cluster.restart(*keeper));
        cluster.run_for(6 * SECOND);
        cluster.sever([sleeper, others[director]]);
        cluster.resume(sleeper);
        assert_sends_pass(&mut cluster);
    }
}
