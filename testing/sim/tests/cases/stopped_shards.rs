//! Open bugs in which a shard or a keeper waits, although nothing is lost. Each test asserts the right
//! behaviour last, and is expected to fail there.

use twinrun_check::{Answer, Operation};
use twinrun_proto::{NodeId, ShardId};
use twinrun_sim::{Cluster, Host};

use crate::known_issues::{assert_serves_without_a_recovery, funded};
use crate::rehearsals::{cut_all, replace_disk};
use crate::{SECOND, balance, deposit};

#[test]
#[should_panic(expected = "the shard has stopped")]
fn known_issue_two_voters_that_restart_together_go_on_beside_an_empty_disk() {
    let mut cluster = funded(|_| {});
    let [emptied, voters @ ..]: [_; 3] = cluster.keepers().try_into().unwrap();
    cluster.cut_power(emptied);
    cluster.run_for(5 * SECOND);
    voters.into_iter().for_each(|voter| cluster.drain(voter));
    cluster.run_for(SECOND);
    voters.into_iter().for_each(|voter| cluster.kill(voter));
    cluster.swap_disk(emptied, cluster.rejoined_disk());
    assert_serves_without_a_recovery(cluster);
}

#[test]
#[should_panic(expected = "the old disk does not heal")]
fn known_issue_a_disk_from_before_a_full_restart_heals_while_the_third_keeper_is_away() {
    let heals = |has_full_restart| {
        let mut cluster = funded(|_| {});
        let [forgetful, away, _] = cluster.keepers().try_into().unwrap();
        let old_disk = cluster.image(forgetful);
        if has_full_restart {
            cut_all(&mut cluster);
            cluster.calm_down();
        }
        assert_eq!(deposit(&mut cluster, 1), Some(1001));
        cluster.run_for(3 * SECOND);
        cluster.cut_power(away);
        cluster.run_for(5 * SECOND);
        replace_disk(&mut cluster, forgetful, old_disk);
        cluster.run_for(15 * SECOND);
        let found = balance(&mut cluster);
        cluster.restart(away);
        assert_eq!(balance(&mut cluster), Some(1001), "the third keeper has not ended the stop");
        found.is_some()
    };
    assert!(heals(false));
    assert!(heals(true), "the old disk does not heal");
}

#[test]
#[should_panic(expected = "it stays out of the service")]
fn known_issue_a_keeper_that_restarts_while_one_shard_has_stopped_joins_the_service_again() {
    let mut cluster = funded(|plan| plan.shape.shards = 2);
    let keeper = cluster.keepers()[0];
    cluster.stop_shard(ShardId(1 - cluster.shard_of("ann").0));
    cluster.run_for(10 * SECOND);
    assert!(!cluster.is_ready(keeper) && cluster.is_voting(keeper));
    cluster.kill(keeper);
    cluster.restart(keeper);
    cluster.run_for(30 * SECOND);
    assert_eq!(deposit(&mut cluster, 1), Some(1001));
    assert!(cluster.is_voting(keeper), "it stays out of the service");
}

fn holders(cluster: &Cluster, shard: ShardId) -> Vec<Host> {
    let placement = &cluster.views().next().unwrap().placement[&shard];
    let holds = |keeper: &Host| placement.is_held_by(NodeId::of(cluster.name(*keeper)));
    cluster.keepers().into_iter().filter(holds).collect()
}

#[test]
#[should_panic(expected = "it takes no new key")]
fn known_issue_a_recovered_shard_takes_new_keys_although_another_has_lost_all_its_disks() {
    let mut cluster = funded(|plan| (plan.keepers, plan.shape.shards) = (4, 4));
    cluster.run_for(10 * SECOND);
    let anns = cluster.shard_of("ann");
    let has_both = |it: &Host| holders(&cluster, ShardId::DIRECTORY).contains(it);
    let is_spared = |survivor: Host, shard: &ShardId| holders(&cluster, *shard).contains(&survivor);
    let survivor = holders(&cluster, anns).into_iter().find(has_both).unwrap();
    let shards = (0..4).map(ShardId).chain([ShardId::DIRECTORY]);
    let (spared, lost): (Vec<_>, Vec<_>) = shards.partition(|it| is_spared(survivor, it));
    assert!(!lost.is_empty());
    let (mut others, empty) = (cluster.keepers(), cluster.rejoined_disk());
    others.retain(|it| *it != survivor);
    others.iter().for_each(|keeper| cluster.swap_disk(*keeper, empty.clone()));
    others.iter().for_each(|keeper| cluster.restart(*keeper));
    cluster.run_for(5 * SECOND);
    cluster.recover_shards(&spared).unwrap();
    cluster.run_for(10 * SECOND);
    assert_eq!(balance(&mut cluster), Some(1000));
    _ = cluster.search_for_half_done_calls();
    let key = cluster.invoke("ann", Operation::Deposit { amount: 1 });
    cluster.await_calls();
    let answer = cluster.answer(&key);
    assert!(matches!(answer, Some(Answer::Committed { .. })), "it takes no new key: {answer:?}");
}
