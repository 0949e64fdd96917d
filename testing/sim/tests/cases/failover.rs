//! How soon a shard leaves a keeper that has failed or is unwell, and that it leaves no other.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use twinrun_check::Operation;
use twinrun_sim::{Cluster, Damage, Failure, Host};

use crate::known_issues::{fund, funded};
use crate::{SECOND, count, deposit, leader, script, slow_disk};

type Fail = fn(&mut Cluster, Host);

const MS: Duration = Duration::from_millis(1);

fn time_a_deposit(cluster: &mut Cluster) -> Duration {
    let before = cluster.tally().elapsed;
    assert!(deposit(cluster, 1).is_some());
    cluster.tally().elapsed - before
}

#[test]
fn a_shard_serves_again_soon_after_its_leader_fails_in_any_way() -> Result<(), Failure> {
    let isolate = |cluster: &mut Cluster, leader| cluster.isolate(&[leader]);
    let faults: [(Fail, _); 4] =
        [(Cluster::kill, 60), (Cluster::pause, 150), (Cluster::cut_power, 150), (isolate, 150)];
    // After three idle seconds, a leader sends few heartbeats.
    let cases = faults.into_iter().flat_map(|fault| [0, 3].map(|idle| (fault, idle)));
    cases.into_iter().try_for_each(|((fail, limit), idle)| {
        script(|cluster, leader, _| {
            cluster.run_for(idle * SECOND);
            fail(cluster, leader);
            let took = time_a_deposit(cluster);
            assert!(took < limit * MS, "{took:?}");
        })
    })
}

#[test]
fn a_hand_over_to_a_keeper_that_has_just_failed_is_soon_given_up() -> Result<(), Failure> {
    let faults: [Fail; 2] = [Cluster::kill, Cluster::pause];
    // One of the two followers is the successor.
    let mut cases = faults.into_iter().flat_map(|fail| [(fail, 0), (fail, 1)]);
    cases.try_for_each(|(fail, nth)| {
        script(|cluster, leader, followers| {
            assert!(deposit(cluster, 1).is_some());
            let handovers = |cluster: &Cluster| count(cluster, "a leader hands over");
            let before = handovers(cluster);
            cluster.drain(leader);
            assert!(cluster.run_until(SECOND, |cluster| handovers(cluster) > before));
            fail(cluster, followers[nth]);
            let took = time_a_deposit(cluster);
            assert!(took < 100 * MS, "{took:?}");
            cluster.kill(leader);
        })
    })
}

#[test]
fn a_leader_that_is_only_busy_keeps_its_place() -> Result<(), Failure> {
    script(|cluster, leader, _| {
        let elections = count(cluster, "a leader takes office");
        for _ in 0..10 {
            cluster.keep_busy(leader, 600 * MS);
            assert!(deposit(cluster, 1).is_some());
        }
        assert_eq!(count(cluster, "a leader takes office"), elections);
    })
}

#[test]
fn a_keeper_that_keeps_stalling_leads_nothing() -> Result<(), Failure> {
    script(|cluster, stalling, _| {
        for stall in 1..=25 {
            cluster.pause(stalling);
            cluster.run_for(30 * MS);
            cluster.resume(stalling);
            cluster.run_for(370 * MS);
            assert!(stall < 4 || leader(cluster) != stalling, "after {stall} stalls");
        }
        assert!(cluster.run_until(8 * SECOND, |cluster| leader(cluster) == stalling));
    })
}

#[test]
fn a_keeper_with_a_slow_disk_leads_nothing() -> Result<(), Failure> {
    [20, 100, 3000].into_iter().try_for_each(|ms| {
        script(|cluster, slow, _| {
            cluster.inject(slow, slow_disk(ms));
            for tenths in 1..=100 {
                cluster.invoke("ann", Operation::Deposit { amount: 1 });
                cluster.run_for(100 * MS);
                assert!(tenths < 20 || leader(cluster) != slow, "{ms} ms, at {tenths}");
            }
        })
    })
}

/// Makes 100 deposits a second. Gives the hundredths of a second in which this keeper led.
fn leads_under_load(cluster: &mut Cluster, keeper: Host, seconds: u32) -> Vec<u32> {
    let leads = |_: &u32| {
        cluster.invoke("ann", Operation::Deposit { amount: 1 });
        cluster.run_for(10 * MS);
        cluster.leader(&Cluster::account("ann")) == Some(keeper)
    };
    (0..100 * seconds).filter(leads).collect()
}

#[test]
fn a_keeper_whose_link_is_too_slow_to_lead_is_tried_ever_more_seldom() -> Result<(), Failure> {
    let mut cluster = funded(|_| {});
    let slow = leader(&cluster);
    cluster.set_uplink(slow, Some(40_000));
    let led = leads_under_load(&mut cluster, slow, 45);
    let terms: Vec<_> =
        led.chunk_by(|one, next| next - one < 100).map(|it| (it[0], it.len())).collect();
    assert!(terms.len() <= 4 && terms.iter().all(|(_, length)| *length < 200), "{terms:?}");
    cluster.set_uplink(slow, None);
    assert!(cluster.run_until(60 * SECOND, |it| leader(it) == slow));
    cluster.audit()
}

/// On a busy host, each such try can stall its shards for seconds.
#[test]
#[should_panic(expected = "it is given the lead again")]
fn known_issue_a_keeper_whose_link_stays_too_slow_is_not_given_the_lead_again() {
    let mut cluster = funded(|_| {});
    let slow = leader(&cluster);
    cluster.set_uplink(slow, Some(40_000));
    let led = leads_under_load(&mut cluster, slow, 20);
    assert!(led.len() < 1000, "it has kept the lead");
    assert!(led.windows(2).all(|it| it[1] - it[0] < 100), "it is given the lead again");
}

/// Each pass of the keeper that leads ann takes 25 ms. Gives the passes after which it still led her.
fn leads_with_long_passes(other_accounts: usize) -> Vec<u32> {
    let mut cluster =
        funded(|plan| (plan.shape.shards, plan.least_lanes, plan.most_lanes) = (3, 4, 4));
    let (slow, others) = (leader(&cluster), fund(&mut cluster, other_accounts));
    let mut others = others.iter().cycle();
    let leads = |_: &u32| {
        for account in ["ann"].into_iter().chain(others.next().map(String::as_str)) {
            cluster.invoke(account, Operation::Deposit { amount: 1 });
        }
        cluster.keep_busy(slow, 25 * MS);
        cluster.leader(&Cluster::account("ann")) == Some(slow)
    };
    (0..400).filter(leads).collect()
}

#[test]
fn a_keeper_whose_processor_is_slow_leads_nothing() {
    let led = leads_with_long_passes(12);
    assert!(led.last() < Some(&80), "{led:?}");
}

#[test]
fn one_overloaded_shard_keeps_its_leader() {
    assert_eq!(leads_with_long_passes(0).len(), 400);
}

#[test]
fn a_network_that_is_slow_for_all_moves_no_leader() -> Result<(), Failure> {
    script(|cluster, leader, _| {
        for (latency, idle) in [(5, 0), (20, 5), (50, 0)] {
            cluster.run_for(idle * SECOND);
            cluster.set_latency(latency * MS);
            assert_eq!(leads_under_load(cluster, leader, 2).len(), 200, "at {latency} ms");
        }
    })
}

#[test]
fn a_keeper_that_returns_causes_no_election_but_the_hand_back() -> Result<(), Failure> {
    script(|cluster, _, [absent, _]| {
        cluster.isolate(&[absent]);
        cluster.run_for(5 * SECOND);
        let elections = count(cluster, "a leader takes office");
        cluster.heal();
        let slowest = (0..200).map(|_| time_a_deposit(cluster)).max();
        assert!(slowest < Some(30 * MS), "{slowest:?}");
        assert!(cluster.is_ready(absent));
        assert_eq!(count(cluster, "a leader takes office"), elections);
    })
}

#[test]
fn under_steady_load_a_follower_sends_one_message_an_entry_and_gets_no_heartbeat()
-> Result<(), Failure> {
    script(|cluster, _, [follower, _]| {
        let seen = Rc::new(RefCell::new(BTreeMap::<&str, u32>::new()));
        let counts = seen.clone();
        assert!(deposit(cluster, 1).is_some());
        cluster.tamper(move |from, to, message| {
            let Some(replica) = message.get("Replica").filter(|it| it[0] == 0) else { return };
            let entries = replica[1]["Log"]["message"]["entries"].as_array().map_or(0, Vec::len);
            let kind = match (from == follower, to == follower, entries) {
                (true, ..) => "answers",
                (_, true, 0) => "heartbeats",
                (_, true, _) => "appends",
                _ => return,
            };
            *counts.borrow_mut().entry(kind).or_default() += 1;
        });
        (0..100).for_each(|_| assert!(deposit(cluster, 1).is_some()));
        let seen = seen.borrow();
        assert!(seen["appends"] == 100 && seen["answers"] <= 101, "{seen:?}");
        assert_eq!(seen.get("heartbeats"), None);
    })
}

#[test]
fn a_keeper_is_not_ready_with_a_full_disk_or_a_view_that_nobody_has_confirmed()
-> Result<(), Failure> {
    script(|cluster, _, [follower, _]| {
        cluster.set_disk_full(follower, true);
        cluster.run_for(10 * MS);
        assert!(!cluster.is_ready(follower));
        cluster.set_disk_full(follower, false);
        assert!(cluster.run_until(SECOND, |cluster| cluster.is_ready(follower)));
    })?;
    let mut plan = twinrun_sim::Plan::calm(0);
    plan.keepers = 5;
    let mut cluster = Cluster::start(plan);
    let idle = cluster.keepers()[3];
    cluster.evacuate(idle, true);
    cluster.run_for(10 * SECOND);
    cluster.kill(idle);
    cluster.isolate(&[idle]);
    cluster.restart(idle);
    assert!(!cluster.run_until(2 * SECOND, |cluster| cluster.is_ready(idle)));
    cluster.heal();
    assert!(cluster.run_until(SECOND, |cluster| cluster.is_ready(idle)));
    cluster.audit()
}

#[test]
fn a_follower_that_needs_a_snapshot_takes_an_older_one_from_the_next_leader() -> Result<(), Failure>
{
    script(|cluster, leader, [behind, _]| {
        cluster.isolate(&[behind]);
        cluster.run_for(2 * SECOND);
        (101..=105).for_each(|expected| assert_eq!(deposit(cluster, 1), Some(expected)));
        // Only the leader knows that its last entry is proven, so only its store gets that far.
        cluster.run_for(SECOND);
        let asks = |cluster: &Cluster| count(cluster, "a replica is behind its leader's log");
        let before = asks(cluster);
        cluster.heal();
        assert!(cluster.run_until(SECOND, |it| asks(it) >= before + 2), "in both shards");
        (0..20).for_each(|_| cluster.damage_disk(leader, Damage::LostCheckpoint));
        cluster.restart(leader);
        assert_eq!(deposit(cluster, 1), Some(106));
    })
}
