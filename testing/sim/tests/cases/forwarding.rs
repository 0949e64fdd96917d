//! Replies and offers that a follower passes on.

use std::time::Duration;

use twinrun_check::{Answer, Operation};
use twinrun_proto::ShardId;
use twinrun_proto::fault::{Fault, FaultKind};
use twinrun_sim::{Cluster, Failure, Image, Load, Plan, Trial};

use crate::{SECOND, balance, count, deposit, leader, script, slow_disk};

const MS: Duration = Duration::from_millis(1);

/// How long it took, with its credit.
fn transfer(cluster: &mut Cluster, from: &str, to: &str) -> Duration {
    cluster.invoke(from, Operation::Transfer { to: to.into(), amount: 1 });
    cluster.await_calls();
    let call = cluster.history().calls.last().expect("it has ended");
    assert!(matches!(call.answer, Answer::Committed { delivered: true, .. }), "{call:?}");
    Duration::from_micros(call.answered - call.sent)
}

#[test]
fn each_handler_takes_the_documented_number_of_round_trips() -> Result<(), Failure> {
    for (no_forwarding, expected) in [(false, [2.5, 4.5, 5.5]), (true, [3.0, 6.0, 7.0])] {
        let trial = Trial { round_trip_us: 10_000, rough: false, no_forwarding, calls: 200 };
        let timing = twinrun_sim::time(0, Load::Idle, trial)?;
        let halves = |handler| (timing.percentile(handler, 50).as_secs_f64() / 0.005).floor();
        let trips = ["deposit", "transfer", "authorize"].map(|handler| halves(handler) / 2.0);
        assert_eq!(trips, expected, "{timing}");
    }
    Ok(())
}

#[test]
fn a_follower_that_stops_is_not_waited_for_twice() -> Result<(), Failure> {
    script(|cluster, _, followers| {
        for follower in [followers, followers].concat() {
            cluster.pause(follower);
            assert!(transfer(cluster, "ann", "bob") < 40 * MS);
            let late = count(cluster, "errands go to the other follower");
            (0..10).for_each(|_| _ = transfer(cluster, "ann", "bob"));
            assert_eq!(count(cluster, "errands go to the other follower"), late);
            cluster.resume(follower);
            cluster.run_for(SECOND);
        }
        assert!(count(cluster, "errands go to the other follower") >= 3);
    })
}

#[test]
fn a_follower_that_damages_a_reply_is_given_no_more() -> Result<(), Failure> {
    script(|cluster, old, followers| {
        followers
            .into_iter()
            .for_each(|it| cluster.inject(it, Fault::always(FaultKind::FlipReply)));
        let slow = (0..20).map(|_| transfer(cluster, "ann", "bob")).filter(|took| *took > 25 * MS);
        let slow: Vec<_> = slow.collect();
        assert!(matches!(slow.len(), 1..=2) && slow.iter().all(|took| *took < 60 * MS), "{slow:?}");
        assert!(count(cluster, "a follower hands errands back") > 0);
        assert_eq!(leader(cluster), old);
    })
}

#[test]
fn a_commit_that_its_leader_never_hears_of_is_answered_and_kept() -> Result<(), Failure> {
    script(|cluster, leader, followers| {
        assert!(cluster.catches_up(ShardId(0), 20 * MS));
        cluster.block(&followers, &[leader]);
        let key = cluster.invoke("ann", Operation::Deposit { amount: 10 });
        assert!(cluster.run_until(30 * MS, |cluster| cluster.answer(&key).is_some()));
        assert!(!cluster.catches_up(ShardId(0), 20 * MS), "a backup would lack that deposit");

        cluster.keepers().into_iter().for_each(|keeper| cluster.cut_power(keeper));
        cluster.calm_down();
        assert_eq!(balance(cluster), Some(110));
    })
}

#[test]
fn a_follower_passes_on_nothing_that_only_its_leader_has_synced() -> Result<(), Failure> {
    script(|cluster, leader, followers| {
        followers.into_iter().for_each(|follower| cluster.inject(follower, slow_disk(1000)));
        let key = cluster.invoke("ann", Operation::Deposit { amount: 10 });
        cluster.run_for(30 * MS);
        assert_eq!(cluster.answer(&key), None);

        // The deposit may now be on no disk at all.
        cluster.swap_disk(leader, Image::default());
        followers.into_iter().for_each(|follower| cluster.cut_power(follower));
    })
}

#[test]
fn followers_that_cannot_reach_a_receiver_delay_one_send() -> Result<(), Failure> {
    let mut plan = Plan::calm(0);
    (plan.keepers, plan.shape.shards) = (6, 6);
    let mut cluster = Cluster::start(plan);
    assert_eq!(deposit(&mut cluster, 100), Some(100));
    cluster.run_for(SECOND);

    let view = cluster.views().next().expect("a keeper runs").clone();
    let replicas = |key: &str| view.replicas(view.shard_of(&Cluster::account(key))).to_vec();
    let is_apart = |key: &String| replicas(key).iter().all(|it| !replicas("ann").contains(it));
    let far = (0..100).map(|nth| nth.to_string()).find(is_apart).expect("some shard is apart");
    let receiver = cluster.leader(&Cluster::account(&far)).expect("a leader is known");
    let holds_ann = |nth: &usize| {
        replicas("ann").iter().any(|node| view.name_of(*node) == format!("keeper-{nth}"))
    };
    let mut followers: Vec<_> =
        (0..6).filter(holds_ann).map(|nth| cluster.keepers()[nth]).collect();
    followers.retain(|keeper| *keeper != leader(&cluster));
    cluster.block(&followers, &[receiver]);

    let slow = (0..20).filter(|_| transfer(&mut cluster, "ann", &far) > 50 * MS).count();
    assert_eq!((slow, count(&cluster, "a forwarded offer goes unanswered")), (1, 1));
    cluster.audit()
}
