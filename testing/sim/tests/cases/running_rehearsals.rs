//! A rehearsal is still running, and some of its messages reach production.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use serde_json::{Value, json};
use twinrun_check::{Answer, Operation};
use twinrun_keeper::PeerMessage;
use twinrun_proto::ShardId;
use twinrun_proto::disk::TERMS_PER_RECOVERY;
use twinrun_proto::view::Change;
use twinrun_sim::{Cluster, Failure, Host, Image, Plan};

use crate::rehearsals::{cut_all, replace_disk};
use crate::{SECOND, balance, deposit};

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

fn assert_sends_pass(cluster: &mut Cluster) {
    for payer in (0..20).map(|nth| format!("other{nth}")) {
        cluster.invoke(&payer, Operation::Deposit { amount: 7 });
        cluster.await_calls();
        pay_ann(cluster, &payer);
    }
}

fn is_a(kind: &str, message: &PeerMessage) -> bool {
    format!("{message:?}").starts_with(&format!("PeerMessage({kind}"))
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
fn a_rehearsals_sends_credit_nobody_in_production() -> Result<(), Failure> {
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
    assert_eq!(balance(&mut cluster), Some(100));
    cluster.audit()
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
    assert_eq!(balance_beside_a_stray(1, false), Some(100));
}

#[test]
fn nor_does_one_that_reaches_a_second_keeper_too() {
    assert_eq!(balance_beside_a_stray(2, false), Some(100));
}

/// A known issue: the README lists it.
#[test]
#[should_panic(expected = "production has committed the rehearsal's credit")]
fn nor_does_one_that_starts_within_reach_of_production() {
    let balance = balance_beside_a_stray(2, true).unwrap();
    assert_eq!(balance, 100, "production has committed the rehearsal's credit");
}

#[test]
fn a_keeper_that_has_just_started_does_not_take_a_rehearsals_view() -> Result<(), Failure> {
    start_beside_a_rehearsal(SECOND / 2)
}

/// A known issue: the README lists it.
#[test]
#[should_panic(expected = "it has the rehearsal's view")]
fn nor_does_one_that_hears_only_the_rehearsal() {
    _ = start_beside_a_rehearsal(5 * SECOND);
}

/// One peer's views are the rehearsal's, and the other peer is silent at first.
fn start_beside_a_rehearsal(silence: Duration) -> Result<(), Failure> {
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
    cluster.audit()
}

#[test]
fn a_rehearsals_keeper_does_not_change_productions_view() {
    let rehearsals = json!(overhear("Stream", pay_ann)[0])["Stream"]["run"].clone();
    for (lineage, is_taken) in [(rehearsals, false), (Value::Null, true)] {
        let (mut cluster, _) = with_payer(3);
        let change = Change::Split { shard: ShardId(0), offset: 100 };
        let stray = json!({"Change": {"number": 0, "change": change, "lineage": lineage}});
        cluster.tamper(move |_, _, message| {
            if message.get("ViewSummary").is_some() {
                *message = stray.clone();
            }
        });
        let splits = |cluster: &Cluster| cluster.views().any(|it| it.split().is_some());
        assert_eq!(cluster.run_until(10 * SECOND, splits), is_taken);
    }
}

#[test]
fn a_rehearsals_forced_election_deposes_no_leader_in_production() -> Result<(), Failure> {
    let votes = overhear("Replica(", |copies, _| {
        let [_, lost @ ..]: [_; 3] = copies.keepers().try_into().unwrap();
        lost.iter().for_each(|keeper| copies.cut_power(*keeper));
        lost.into_iter().for_each(|keeper| replace_disk(copies, keeper, Image::default()));
        copies.run_for(3 * SECOND);
        copies.recover_all().unwrap();
        copies.run_for(3 * SECOND);
    });
    let is_forced = |it: &PeerMessage| {
        json!(it).pointer("/Replica/1/Log/message/body/RequestVote/is_forced") == Some(&true.into())
    };
    let mut strays: VecDeque<_> = votes.into_iter().filter(is_forced).collect();
    assert!(!strays.is_empty());

    let (mut cluster, _) = with_payer(3);
    let (sender, highest_term) = (cluster.keepers()[0], Rc::new(Cell::new(0)));
    let record = highest_term.clone();
    cluster.tamper(move |from, _, message| {
        let term = message.pointer("/Replica/1/Log/message/term").and_then(Value::as_u64);
        record.set(record.get().max(term.unwrap_or(0)));
        if from == sender && message.get("ViewSummary").is_some() {
            strays.pop_front().into_iter().for_each(|stray| *message = json!(stray));
        }
    });
    cluster.run_for(30 * SECOND);
    assert!(highest_term.get() < TERMS_PER_RECOVERY, "production has taken the rehearsal's term");
    cluster.audit()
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

/// Peers' summaries reach only one of a keeper's lanes, so the others may never meet a second witness.
#[test]
fn a_lane_follows_the_directory_to_a_lineage_that_its_peers_have_listed() -> Result<(), Failure> {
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

/// The restart is a unanimous election, and the keeper behind the broken link hears of it from one peer.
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
