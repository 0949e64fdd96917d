//! Ways in which a replica, or a whole shard, could stay out for good.

use std::time::Duration;

use twinrun_check::Operation;
use twinrun_proto::client::Leadership;
use twinrun_proto::{NodeId, Sealed, ShardId};
use twinrun_sim::{Cluster, Damage, Failure, Host, Image, Plan};

use crate::{SECOND, balance, count, deposit, script, slow_disk};

const MOMENT: Duration = Duration::from_millis(20);

/// Cuts every keeper's power, and brings them back with one's checkpoints gone.
fn lose_store_in_a_power_cut(cluster: &mut Cluster, victim: Host) {
    cluster.keepers().into_iter().for_each(|keeper| cluster.cut_power(keeper));
    (0..20).for_each(|_| cluster.damage_disk(victim, Damage::LostCheckpoint));
    cluster.calm_down();
}

#[test]
fn a_store_is_lost_when_all_its_log_is_uncommitted() -> Result<(), Failure> {
    script(|cluster, leader, followers| {
        cluster.block(&[leader], &followers);
        cluster.read("ann");
        cluster.run_for(MOMENT);
        lose_store_in_a_power_cut(cluster, leader);
        assert_eq!(balance(cluster), Some(100));
    })
}

#[test]
fn a_store_is_lost_between_a_snapshot_and_the_next_commit() -> Result<(), Failure> {
    script(|cluster, leader, [wiped, other]| {
        cluster.swap_disk(wiped, Image::default());
        cluster.restart(wiped);
        cluster.run_for(2 * SECOND);
        assert!(cluster.is_ready(wiped) && count(cluster, "a snapshot is installed") > 0);

        // The next entry reaches only the disk of the replica whose log begins with it.
        cluster.block(&[leader], &[other]);
        cluster.inject(leader, slow_disk(1000));
        cluster.read("ann");
        cluster.run_for(MOMENT);
        lose_store_in_a_power_cut(cluster, wiped);
        assert_eq!(balance(cluster), Some(100));
    })
}

#[test]
fn an_acknowledgement_claims_more_than_its_follower_holds() -> Result<(), Failure> {
    script(|cluster, leader, [misread, _]| {
        cluster.inject(misread, slow_disk(50));
        assert_eq!(balance(cluster), Some(100));
        cluster.block(&[leader], &[misread]);
        assert_eq!(deposit(cluster, 10), Some(110));
        let mut is_armed = true;
        cluster.tamper(move |from, _, message| {
            if let Some(ack) = message.pointer_mut("/Replica/1/Log/message/body/Ack/1/Accepted")
                && from == misread
                && std::mem::take(&mut is_armed)
            {
                for index in ["received", "durable"] {
                    ack[index] = (ack[index].as_u64().unwrap() + 1).into();
                }
            }
        });
        cluster.run_for(4 * MOMENT);
        cluster.calm_down();

        cluster.run_for(2 * SECOND);
        let refused = count(cluster, "a replica's message fails its seal");
        assert!(refused > 0);
        cluster.run_for(2 * SECOND);
        assert_eq!(count(cluster, "a replica's message fails its seal"), refused);
    })
}

#[test]
fn an_announcement_of_a_leader_comes_with_too_high_a_term() -> Result<(), Failure> {
    let mut plan = Plan::calm(0);
    plan.keepers = 4;
    let mut cluster = Cluster::start(plan);
    cluster.run_for(5 * SECOND);
    let [_, leaving, outsider, director] = cluster.keepers().try_into().unwrap();

    // The outsider has no replica of the directory, and knows its leader only by hearsay.
    cluster.tamper(move |_, to, message| {
        if let Some(announced) = message.pointer_mut("/Leader/0").filter(|_| to == outsider) {
            announced["term"] = 1_000_000.into();
        }
    });
    cluster.kill(director);
    cluster.run_for(2 * SECOND);
    cluster.calm_down();
    cluster.run_for(10 * SECOND);

    // This move needs the outsider's census to reach the leader that has taken office since.
    cluster.evacuate(leaving, true);
    cluster.run_for(10 * SECOND);
    let replicas = cluster.views().next().unwrap().placement[&ShardId::DIRECTORY].replicas;
    assert!(replicas.contains(&NodeId::of("keeper-2")));
    cluster.audit()
}

#[test]
fn a_follower_far_behind_does_not_starve_the_one_that_commits_wait_for() -> Result<(), Failure> {
    (0..2).try_for_each(|which| {
        let mut cluster = Cluster::start(Plan::calm(0));
        assert_eq!(deposit(&mut cluster, 100), Some(100));
        let leader = crate::leader(&cluster);
        let followers: Vec<Host> = cluster.keepers().into_iter().filter(|k| *k != leader).collect();
        let (far, near) = (followers[which], followers[1 - which]);
        cluster.block(&[leader], &[far]);
        for _ in 0..300 {
            (0..100).for_each(|_| _ = cluster.invoke("bob", Operation::Deposit { amount: 1 }));
            cluster.await_calls();
        }
        // A leader that logs anything counts as busy, and sends old entries slowly.
        let trickle = |cluster: &mut Cluster| {
            cluster.read("ann");
            cluster.run_for(MOMENT / 2);
        };
        cluster.heal();
        (0..10).for_each(|_| trickle(&mut cluster));
        cluster.block(&[leader], &[near]);
        let key = cluster.invoke("ann", Operation::Deposit { amount: 1 });
        trickle(&mut cluster);
        cluster.heal();

        let mut waited = Duration::ZERO;
        while cluster.answer(&key).is_none() {
            trickle(&mut cluster);
            waited += MOMENT / 2;
        }
        assert!(waited <= MOMENT, "{waited:?}");
        cluster.audit()
    })
}

#[test]
fn a_candidate_seems_to_hold_more_than_it_does() -> Result<(), Failure> {
    (0..2).try_for_each(|which| {
        script(|cluster, leader, followers| {
            let stale = followers[which];
            cluster.block(&[leader], &[stale]);
            assert_eq!(deposit(cluster, 10), Some(110));
            cluster.tamper(move |from, _, message| {
                if let Some(last) =
                    message.pointer_mut("/Replica/1/Log/message/body/RequestVote/last")
                    && from == stale
                {
                    last["index"] = (last["index"].as_u64().unwrap() ^ 4096).into();
                }
            });
            cluster.isolate(&[leader]);
            cluster.run_for(2 * SECOND);
            cluster.calm_down();
            assert_eq!(balance(cluster), Some(110));
        })
    })
}

#[test]
fn a_lane_believes_in_a_leader_that_never_was() -> Result<(), Failure> {
    let mut plan = Plan::calm(0);
    plan.keepers = 4;
    let mut cluster = Cluster::start(plan);
    cluster.run_for(5 * SECOND);
    let [_, _, outsider, director] = cluster.keepers().try_into().unwrap();

    // As if the term had been damaged before it was sealed. The keeper named is not leading by then.
    let leader = NodeId::of("keeper-3");
    let rumour = Sealed::new(Leadership { shard: ShardId::DIRECTORY, term: 1_000_000, leader });
    cluster.tamper(move |_, to, message| {
        if let Some(announced) = message.pointer_mut("/Leader").filter(|_| to == outsider) {
            *announced = serde_json::to_value(&rumour).unwrap();
        }
    });
    cluster.kill(director);
    cluster.run_for(2 * SECOND);
    cluster.calm_down();
    cluster.evacuate(director, true);
    cluster.run_for(20 * SECOND);
    let replicas = cluster.views().next().unwrap().placement[&ShardId::DIRECTORY].replicas;
    assert!(replicas.contains(&NodeId::of("keeper-2")));
    cluster.audit()
}
