//! Copies of the disks have started as a cluster of their own, and some of its messages reach production.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use twinrun_check::Operation;
use twinrun_keeper::PeerMessage;
use twinrun_proto::ShardId;
use twinrun_sim::{Cluster, Host};

use crate::directory_restarts::{assert_sends_pass, is_a, pay_ann, with_payer};
use crate::rehearsals::cut_all;
use crate::{SECOND, balance};

/// Takes ann's balance in production, after she was paid 7 in the rehearsal.
fn assert_not_credited(balance: Option<i64>) {
    assert_ne!(balance, Some(107), "production has committed the rehearsal's credit");
    assert_eq!(balance, Some(100));
}

/// The messages of one kind that a rehearsal's keepers send each other while it does some work.
fn overhear(kind: &'static str, work: impl FnOnce(&mut Cluster, &str)) -> Vec<PeerMessage> {
    let (mut copies, payer) = with_payer(3);
    cut_all(&mut copies);
    copies.calm_down();
    copies.run_for(5 * SECOND);
    let overheard = Rc::new(RefCell::new(Vec::new()));
    let record = overheard.clone();
    copies.intercept(move |_, _, message| {
        if is_a(kind, message) {
            record.borrow_mut().push(message.clone());
        }
    });
    work(&mut copies, &payer);
    overheard.take()
}

#[test]
fn a_rehearsals_sends_credit_nobody_in_production() {
    // They take the place of messages that compare views, which are repeated anyway.
    let (mut cluster, _) = with_payer(3);
    let (leader, mut strays) = (crate::leader(&cluster), overhear("Stream", pay_ann).into_iter());
    assert!(strays.len() > 0);
    cluster.intercept(move |_, to, message| {
        if to == leader && is_a("ViewSummary(", message) {
            strays.next().into_iter().for_each(|stray| *message = stray);
        }
    });
    cluster.run_for(30 * SECOND);
    assert_not_credited(balance(&mut cluster));
}

type Diverted = Rc<RefCell<Vec<(Host, Host, PeerMessage)>>>;

/// Takes the messages of some links out of a simulation.
fn divert(cluster: &mut Cluster, is_diverted: impl Fn(Host, Host) -> bool + 'static) -> Diverted {
    let diverted = Diverted::default();
    let record = diverted.clone();
    cluster.intercept(move |from, to, message| {
        if is_diverted(from, to) {
            let idle = serde_json::from_value("Pong".into()).unwrap();
            record.borrow_mut().push((from, to, std::mem::replace(message, idle)));
        }
    });
    diverted
}

/// Ann's balance in production after a transfer in a rehearsal. The keeper that leads the payer's shard
/// there takes its namesake's place on the links to so many of production's keepers, of which the first
/// leads the directory.
fn balance_beside_a_stray(links: usize, restarts: bool) -> Option<i64> {
    let [(mut production, _), (mut copies, _)] = [5; 2].map(with_payer);
    cut_all(&mut copies);
    copies.calm_down();
    copies.run_for(10 * SECOND);
    let view = production.views().next().unwrap().clone();
    let host = |node| {
        let is_it = |it: &Host| *production.name(*it) == view.name_of(node);
        production.keepers().into_iter().find(is_it).unwrap()
    };
    let director = host(view.placement[&ShardId::DIRECTORY].preferred_node());
    let anns = production.leader(&Cluster::account("ann")).unwrap();
    assert_ne!(director, anns);
    // A keeper that shares a shard with both would be outvoted there, and lead nothing.
    let is_outvoted = |keeper: Host| {
        view.placement.keys().any(|shard| {
            let holders: Vec<_> = view.replicas(*shard).map(host).collect();
            [keeper, director, anns].iter().all(|it| holders.contains(it))
        })
    };
    let (payer, stray) = (0..1000)
        .map(|nth| format!("payer{nth}"))
        .filter_map(|payer| copies.leader(&Cluster::account(&payer)).map(|it| (payer, it)))
        .find(|(_, leader)| !is_outvoted(*leader))
        .unwrap();
    let reached = [director, anns][..links].to_vec();
    copies.invoke(&payer, Operation::Deposit { amount: 100 });
    copies.await_calls();

    let mut unreached = copies.keepers();
    unreached.retain(|it| *it != stray && !reached.contains(it));
    let is_crossed = move |from, to| {
        from == stray && reached.contains(&to) || to == stray && reached.contains(&from)
    };
    let inward = divert(&mut copies, is_crossed.clone());
    let outward = divert(&mut production, move |from, to| from == stray || to == stray);
    for step in 0..2000 {
        if restarts && step == 0 {
            // It hears production first.
            copies.kill(stray);
            copies.block(&unreached, &[stray]);
            copies.restart(stray);
        } else if step == 300 {
            copies.heal();
        } else if step == 1000 {
            copies.invoke(&payer, Operation::Transfer { to: "ann".into(), amount: 7 });
        }
        copies.run_for(SECOND / 100);
        for (from, to, message) in inward.take().into_iter().filter(|it| it.0 == stray) {
            production.smuggle(from, to, message);
        }
        production.run_for(SECOND / 100);
        for (from, to, message) in outward.take() {
            if to == stray && is_crossed(from, to) {
                copies.smuggle(from, to, message);
            }
        }
    }
    production.intercept(|_, _, _| {});
    balance(&mut production)
}

#[test]
fn a_rehearsals_keeper_that_reaches_only_the_directorys_leader_credits_nobody() {
    assert_not_credited(balance_beside_a_stray(1, false));
}

#[test]
fn a_rehearsals_keeper_that_reaches_two_keepers_credits_nobody() {
    assert_not_credited(balance_beside_a_stray(2, false));
}

#[test]
fn a_rehearsals_keeper_that_starts_within_reach_of_production_credits_nobody() {
    assert_not_credited(balance_beside_a_stray(2, true));
}

#[test]
fn a_keeper_that_has_just_started_does_not_take_a_rehearsals_view() {
    start_beside_a_rehearsal(SECOND / 2);
}

#[test]
fn a_keeper_that_hears_only_a_rehearsal_does_not_take_its_view() {
    start_beside_a_rehearsal(5 * SECOND);
}

/// One peer's views are the rehearsal's, and the other peer is silent at first.
fn start_beside_a_rehearsal(silence: Duration) {
    let mut views = overhear("View {", |copies, _| {
        copies.set_bank_paused(true);
        copies.run_for(SECOND);
    });
    let (stray, (mut cluster, _)) = (views.pop().unwrap(), with_payer(3));
    let [started, misrouted, sound] = cluster.keepers().try_into().unwrap();
    let has_strayed = |cluster: &Cluster| cluster.views().any(|it| it.policy("bank").paused);
    cluster.kill(started);
    cluster.run_for(3 * SECOND);
    cluster.intercept(move |from, to, message| {
        if (from, to) == (misrouted, started) && is_a("View {", message) {
            *message = stray.clone();
        }
    });
    cluster.block(&[sound], &[started]);
    cluster.restart(started);
    assert!(!cluster.run_until(silence, has_strayed), "it has the rehearsal's view");
    cluster.heal();
    assert!(!cluster.run_until(10 * SECOND, has_strayed));
    assert_sends_pass(&mut cluster);
    cluster.tamper(|_, _, _| {});
    cluster.audit().unwrap();
}
