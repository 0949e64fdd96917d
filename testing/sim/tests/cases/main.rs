//! The hardest known orders of events, one script each. Each ends with the full audit.

mod archive;
mod calls;
mod cancels;
mod clocks;
mod cold_starts;
mod copied_disks;
mod counters;
mod dated_keys;
mod directory_restarts;
mod disasters;
mod distant_timers;
mod effects;
mod elections;
mod exports;
mod failed_syncs;
mod failover;
mod five_replicas;
mod forced_elections;
mod forgotten_moves;
mod foundings;
mod full_disks;
mod known_issues;
mod lineages;
mod lists;
mod lost_keys;
mod membership;
mod memory;
mod moves;
mod policies;
mod quota;
mod rehearsals;
mod replaced_keepers;
mod reverted_machines;
mod rooms;
mod round_trips;
mod running_rehearsals;
mod salvages;
mod sends;
mod snapshots;
mod splits;
mod stopped_shards;
mod storms;
mod stragglers;
mod two_of_three;
mod unfit_keepers;
mod upgrades;
mod views;
mod workers;

use std::time::Duration;

use twinrun_check::{Answer, Operation, State};
use twinrun_proto::fault::{Fault, FaultKind};
use twinrun_sim::{Cluster, Damage, Failure, Host, Image, Plan};

const SECOND: Duration = Duration::from_secs(1);
const SEEDS: u64 = 5;

/// Runs a script on a cluster in which ann holds 100. It is given her leader and the followers.
fn script(play: impl Fn(&mut Cluster, Host, [Host; 2])) -> Result<(), Failure> {
    (0..SEEDS).try_for_each(|seed| {
        let mut plan = Plan::calm(seed);
        // Logs are cut short as soon as they can be, so whoever lags needs a snapshot.
        (plan.tuning.checkpoint_bytes, plan.tuning.retained_log_bytes) = (1, 0);
        let mut cluster = Cluster::start(plan);
        assert_eq!(deposit(&mut cluster, 100), Some(100));
        cluster.run_for(SECOND);
        let leader = leader(&cluster);
        let followers: Vec<Host> = cluster.keepers().into_iter().filter(|k| *k != leader).collect();
        play(&mut cluster, leader, [followers[0], followers[1]]);
        cluster.audit()
    })
}

fn leader(cluster: &Cluster) -> Host {
    cluster.leader(&Cluster::account("ann")).expect("a leader is known")
}

/// The new balance, if the deposit is acknowledged within the client's patience.
fn deposit(cluster: &mut Cluster, amount: i64) -> Option<i64> {
    // A recovery that a script has ordered ends first, as `twinrun recover` does before it returns.
    _ = cluster.search_for_half_done_calls();
    let key = cluster.invoke("ann", Operation::Deposit { amount });
    cluster.await_calls();
    let Answer::Committed { commit, .. } = cluster.answer(&key)? else { return None };
    Some(commit.state.balance)
}

/// How often a line has been logged.
fn count(cluster: &Cluster, mark: &str) -> u64 {
    cluster.tally().marks.get(mark).copied().unwrap_or(0)
}

/// What each call with this key was told, in order.
fn answers(cluster: &mut Cluster, key: &str) -> Vec<Answer> {
    cluster.await_calls();
    let calls = cluster.history().calls.iter().filter(|call| call.key == key);
    calls.map(|call| call.answer.clone()).collect()
}

fn slow_disk(ms: i64) -> Fault {
    Fault { ms, ..Fault::always(FaultKind::SlowDisk) }
}

fn balance(cluster: &mut Cluster) -> Option<i64> {
    let earlier = cluster.history().reads.len();
    cluster.read("ann");
    cluster.await_calls();
    let State { balance, .. } = cluster.history().reads.get(earlier)?.state;
    Some(balance)
}

#[test]
fn a_leader_is_paused_past_an_election_and_then_woken() -> Result<(), Failure> {
    script(|cluster, old, followers| {
        cluster.pause(old);
        assert_eq!(deposit(cluster, 10), Some(110));
        assert_ne!(leader(cluster), old);

        // It wakes with that deposit in its socket, and is the only keeper that a client finds.
        followers.into_iter().for_each(|follower| cluster.kill(follower));
        cluster.read("ann");
        cluster.run_for(SECOND);
        cluster.resume(old);
        assert_eq!(balance(cluster), None);
        assert_eq!(deposit(cluster, 1), None);
    })
}

#[test]
fn a_leader_that_is_cut_off_lists_nothing() -> Result<(), Failure> {
    script(|cluster, old, followers| {
        // For all that it knows, the others have elected a leader and issued effects.
        cluster.isolate(&[old]);
        followers.into_iter().for_each(|follower| cluster.pause(follower));
        assert!(cluster.effects(twinrun_proto::admin::EffectState::Unknown).is_none());
    })
}

#[test]
fn one_replica_is_on_an_old_disk_while_the_deposed_leader_wakes() -> Result<(), Failure> {
    script(|cluster, deposed, [forgetful, witness]| {
        let old_disk = cluster.image(forgetful);
        cluster.isolate(&[deposed]);
        cluster.pause(deposed);
        assert_eq!(deposit(cluster, 10), Some(110));

        // These two would make a majority that has never heard of the deposit.
        cluster.pause(witness);
        cluster.swap_disk(forgetful, old_disk);
        cluster.heal();
        cluster.restart(forgetful);
        cluster.resume(deposed);
        assert_eq!(balance(cluster), None);
        assert!(!cluster.is_ready(forgetful));

        cluster.resume(witness);
        assert_eq!(balance(cluster), Some(110));
    })
}

#[test]
fn a_full_power_cut_leaves_one_old_disk() -> Result<(), Failure> {
    script(|cluster, leader, [forgetful, laggard]| {
        let old_disk = cluster.image(forgetful);
        cluster.isolate(&[laggard]);
        assert_eq!(deposit(cluster, 10), Some(110));
        cluster.nodes().into_iter().for_each(|node| cluster.cut_power(node));
        cluster.swap_disk(forgetful, old_disk);
        cluster.heal();

        // Only the leader's disk has the deposit, and it comes back last.
        cluster.nodes().into_iter().filter(|n| *n != leader).for_each(|n| cluster.restart(n));
        assert_eq!(balance(cluster), None);
        cluster.restart(leader);
        assert_eq!(balance(cluster), Some(110));
    })
}

#[test]
fn all_workers_but_one_are_cut_off() -> Result<(), Failure> {
    script(|cluster, _, _| {
        let workers = cluster.workers();
        cluster.isolate(&workers[1..]);
        assert_eq!(deposit(cluster, 10), None);
        assert_eq!(balance(cluster), Some(100));
    })
}

#[test]
fn a_failover_between_claim_and_answer_leaves_no_effect_unknown() -> Result<(), Failure> {
    script(|cluster, leader, _| {
        let payout = Operation::PayoutNow { destination: "iban".into(), amount: 30 };
        cluster.invoke("ann", payout);
        assert!(cluster.run_until(SECOND, |cluster| cluster.sender().is_some()));
        cluster.swap_disk(leader, Image::default());
        cluster.restart(leader);
        cluster.await_calls();
        assert_eq!(balance(cluster), Some(70));
        assert_eq!(cluster.payouts().len(), 1);
    })
}

#[test]
fn a_stopping_worker_learns_that_a_leader_which_has_since_died_committed_its_account()
-> Result<(), Failure> {
    script(|cluster, leader, _| {
        cluster.invoke("ann", Operation::Payout { destination: "iban".into(), amount: 30 });
        assert!(cluster.run_until(SECOND, |cluster| cluster.sender().is_some()));
        let sender = cluster.sender().unwrap();
        cluster.block(&[leader], &[sender]);
        cluster.run_for(SECOND);
        cluster.kill(leader);
        cluster.run_for(5 * SECOND);
        assert_eq!(cluster.unforgotten(), 1);
        for _ in 0..3 {
            cluster.drain(sender);
            cluster.run_for(SECOND / 5);
        }
        assert_eq!(cluster.unforgotten(), 0);
        cluster.kill(sender);
    })
}

#[test]
fn the_only_replica_that_had_proven_an_entry_loses_its_store() -> Result<(), Failure> {
    script(|cluster, leader, [laggard, _]| {
        cluster.kill(laggard);
        assert_eq!(deposit(cluster, 10), Some(110));
        cluster.run_for(SECOND);
        // The other follower holds the entry, but learns that it is proven only from the next one.
        (0..20).for_each(|_| cluster.damage_disk(leader, Damage::UnreadableRow));
        cluster.restart(leader);
        cluster.restart(laggard);
        assert_eq!(balance(cluster), Some(110));
    })
}

#[test]
fn a_corrupt_leader_is_not_elected_again_although_its_peers_are_in_disgrace_too()
-> Result<(), Failure> {
    script(|cluster, corrupt, followers| {
        for follower in followers {
            cluster.inject(follower, Fault::always(FaultKind::FlipState));
            assert!(deposit(cluster, 1).is_some());
            cluster.clear_faults(follower);
            cluster.run_for(SECOND);
        }
        cluster.run_for(SECOND);
        cluster.inject(corrupt, Fault::always(FaultKind::ForgetId));
        let calls = cluster.history().calls.len();
        cluster.repeat_last();
        assert!(cluster.run_until(2 * SECOND, |cluster| cluster.history().calls.len() > calls));
        assert_ne!(leader(cluster), corrupt);
    })
}

#[test]
fn a_store_is_replaced_although_its_checkpoint_never_ends() -> Result<(), Failure> {
    script(|cluster, leader, [damaged, _]| {
        // The second is the checkpoint of the first replacement.
        cluster.spoil_checkpoints(damaged, 2);
        for balance in 101..105 {
            assert_eq!(deposit(cluster, 1), Some(balance));
            cluster.run_for(SECOND);
        }
        assert!(cluster.is_ready(damaged));
        cluster.kill(leader);
        assert_eq!(balance(cluster), Some(104));
    })
}

#[test]
fn a_replica_that_stays_corrupt_copies_ever_fewer_snapshots() -> Result<(), Failure> {
    script(|cluster, _, [corrupt, _]| {
        cluster.inject(corrupt, Fault::always(FaultKind::FlipState));
        for balance in 101..301 {
            assert_eq!(deposit(cluster, 1), Some(balance));
            cluster.run_for(SECOND / 20);
        }
        let copied = cluster.tally().marks["a snapshot is installed"];
        assert!((3..20).contains(&copied), "{copied} snapshots");
        cluster.clear_faults(corrupt);
        assert!(cluster.run_until(10 * SECOND, |cluster| cluster.is_ready(corrupt)));
    })
}

#[test]
fn reads_whose_answers_would_not_fit_are_put_off_and_then_answered() -> Result<(), Failure> {
    let mut plan = Plan::calm(0);
    plan.tuning.answer_bytes = 100;
    let mut cluster = Cluster::start(plan);
    assert_eq!(deposit(&mut cluster, 100), Some(100));
    (0..10).for_each(|_| cluster.read("ann"));
    cluster.await_calls();
    assert!(cluster.tally().marks.contains_key("a question is put off"));
    assert_eq!(cluster.history().reads.len(), 10);
    cluster.audit()
}

#[test]
fn a_replica_is_told_to_leave_just_after_its_peer_has_died() -> Result<(), Failure> {
    let pairs = [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)];
    pairs.into_iter().zip(0..).try_for_each(|((dead, leaving), seed)| {
        let mut plan = Plan::calm(seed);
        plan.keepers = 4;
        let mut cluster = Cluster::start(plan);
        assert_eq!(deposit(&mut cluster, 100), Some(100));
        cluster.run_for(3 * SECOND);
        let (dead, leaving) = (cluster.keepers()[dead], cluster.keepers()[leaving]);

        // The dead keeper's last census is still fresh, so the balancer thinks that it can spare one.
        cluster.kill(dead);
        cluster.evacuate(leaving, true);
        cluster.run_for(5 * SECOND);
        assert_eq!(deposit(&mut cluster, 10), Some(110), "seed {seed}");

        // The order that was called off does not keep the dead keeper in its shards.
        cluster.evacuate(leaving, false);
        cluster.run_for(SECOND);
        cluster.evacuate(dead, true);
        cluster.run_for(10 * SECOND);
        cluster.kill(leaving);
        assert_eq!(deposit(&mut cluster, 10), Some(120), "seed {seed}");
        cluster.audit()
    })
}
