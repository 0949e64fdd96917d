//! A replica copies a peer's store.

use twinrun_check::Operation;
use twinrun_sim::{Cluster, Failure, Plan};

use crate::{SECOND, SEEDS, count, deposit, leader};

/// A source keeps one session for each node, so a clone's pull ends the original's. The original's
/// repeated pull then begins a second scan, which has the first one's head and another order.
#[test]
fn chunks_of_two_scans_of_one_store_are_not_mixed() -> Result<(), Failure> {
    (0..SEEDS).try_for_each(|seed| {
        let mut plan = Plan::calm(seed);
        (plan.tuning.checkpoint_bytes, plan.tuning.retained_log_bytes) = (1, 0);
        (plan.tuning.chunk_bytes, plan.shape.shards) = (1, 2);
        let mut cluster = Cluster::start(plan);
        assert_eq!(deposit(&mut cluster, 100), Some(100));
        let leader = leader(&cluster);
        let behind = cluster.keepers().into_iter().find(|it| *it != leader).unwrap();
        cluster.kill(behind);
        (101..=120).for_each(|expected| assert_eq!(deposit(&mut cluster, 1), Some(expected)));
        cluster.run_for(3 * SECOND);

        // One session's chunks from the fourth on are lost, until that has been asked for three times.
        // The second request becomes the clone's, and the third a late copy of the session's first.
        let (shard, mut session, mut requests) = (cluster.shard_of("ann"), None, 0);
        cluster.tamper(move |_, _, message| {
            let Some(message) = message.get_mut("Replica").filter(|it| it[0] == shard.0) else {
                return;
            };
            if let Some(chunk) = message.pointer_mut("/1/Chunk") {
                if requests < 3
                    && chunk["number"].as_u64() >= Some(4)
                    && *session.get_or_insert(chunk["session"].clone()) == chunk["session"]
                {
                    chunk["session"] = 7.into();
                }
            } else if let Some(pull) = message.pointer_mut("/1/Pull")
                && (Some(&pull["session"]), pull["chunk"].as_u64()) == (session.as_ref(), Some(4))
            {
                requests += 1;
                match requests {
                    2 => (pull["session"], pull["chunk"]) = (7.into(), 0.into()),
                    3 => pull["chunk"] = 0.into(),
                    _ => {}
                }
            }
        });
        cluster.restart(behind);
        cluster.run_for(SECOND / 5);
        // The simulated disk orders a scan by how many writes it has synced.
        let mut accounts = (0..).map(|number| format!("a{number}"));
        let other = accounts.find(|it| cluster.shard_of(it) != cluster.shard_of("ann")).unwrap();
        cluster.invoke(&other, Operation::Deposit { amount: 1 });
        cluster.run_for(SECOND);
        assert!(cluster.run_until(10 * SECOND, |it| it.is_ready(behind)));
        assert_eq!(count(&cluster, "a snapshot's rows do not match its head"), 0);
        cluster.audit()
    })
}

/// The old leader is the one that is away, so the log is served by a replica that held it as a follower.
#[test]
fn a_replica_copies_a_snapshot_only_if_it_was_away_for_longer_than_the_log_is_held()
-> Result<(), Failure> {
    let cases = (0..SEEDS).flat_map(|seed| [(seed, 60, 0), (seed, 5, 1)]);
    cases.into_iter().try_for_each(|(seed, hold_s, snapshots)| {
        let mut plan = Plan::calm(seed);
        (plan.tuning.checkpoint_bytes, plan.tuning.retained_log_bytes) = (1, 10_000);
        plan.tuning.log_hold_time = hold_s * SECOND;
        let mut cluster = Cluster::start(plan);
        assert_eq!(deposit(&mut cluster, 100), Some(100));
        let away = leader(&cluster);
        cluster.kill(away);
        for expected in 101..=300 {
            assert_eq!(deposit(&mut cluster, 1), Some(expected));
            cluster.run_for(SECOND / 5);
        }
        cluster.restart(away);
        assert!(cluster.run_until(10 * SECOND, |it| it.is_ready(away)));
        assert_eq!(count(&cluster, "a snapshot is installed"), snapshots);
        cluster.audit()
    })
}

/// The hold must outlast its demotion.
#[test]
fn a_keeper_that_was_away_for_five_minutes_installs_no_snapshot() -> Result<(), Failure> {
    let mut plan = Plan::calm(0);
    (plan.tuning.checkpoint_bytes, plan.tuning.retained_log_bytes) = (1, 10_000);
    plan.tuning.log_hold_time = twinrun_keeper::Tuning::default().log_hold_time;
    let mut cluster = Cluster::start(plan);
    assert_eq!(deposit(&mut cluster, 100), Some(100));
    let away = leader(&cluster);
    cluster.kill(away);
    for expected in 101..=1600 {
        assert_eq!(deposit(&mut cluster, 1), Some(expected));
        cluster.run_for(SECOND / 5);
    }
    cluster.restart(away);
    assert!(cluster.run_until(10 * SECOND, |it| it.is_ready(away)));
    assert_eq!(count(&cluster, "a snapshot is installed"), 0);
    cluster.audit()
}
