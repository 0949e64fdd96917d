//! A forced recovery of the directory that forgets where a shard has gone.

use twinrun_proto::slots::Slot;
use twinrun_proto::{NodeId, ShardId};
use twinrun_sim::{Cluster, Host, Image, Plan};

use crate::rehearsals::replace_disk;
use crate::{SECOND, deposit};

fn holders(cluster: &Cluster, shard: ShardId) -> Vec<Host> {
    let view = cluster.views().max_by_key(|view| view.version).unwrap();
    let holds =
        |keeper: &Host| view.replicas(shard).any(|it| it == NodeId::of(cluster.name(*keeper)));
    cluster.keepers().into_iter().filter(holds).collect()
}

/// Ann's slot goes to a child, which then moves and loses no disk. The directory loses both that knew of it.
#[test]
#[should_panic(expected = "her slot serves nobody")]
fn known_issue_a_child_serves_although_the_recovered_directory_has_forgotten_its_split_and_move() {
    let mut plan = Plan::calm(0);
    // With so many, the child shares no keeper with the directory.
    plan.keepers = 12;
    let mut cluster = Cluster::start(plan);
    assert_eq!(deposit(&mut cluster, 100), Some(100));
    cluster.run_for(3 * SECOND);
    let [behind, lost @ ..]: [Host; 3] = holders(&cluster, ShardId::DIRECTORY).try_into().unwrap();
    cluster.cut_power(behind);
    cluster.split(ShardId(0), Slot::of(&Cluster::account("ann"), 1).offset);
    assert!(cluster.run_until(10 * SECOND, |it| it.shard_count() == 2));
    let first = holders(&cluster, ShardId(1));
    first.iter().for_each(|keeper| cluster.evacuate(*keeper, true));
    cluster.run_for(30 * SECOND);
    let later = holders(&cluster, ShardId(1));
    assert!(later.iter().all(|keeper| !first.contains(keeper) && !lost.contains(keeper)));
    assert_eq!(deposit(&mut cluster, 1), Some(101));

    cluster.keepers().into_iter().for_each(|keeper| cluster.cut_power(keeper));
    cluster.restart(behind);
    lost.into_iter().for_each(|keeper| replace_disk(&mut cluster, keeper, Image::default()));
    cluster.run_for(4 * SECOND);
    cluster.recover_shards(&[ShardId::DIRECTORY]).unwrap();
    cluster.run_for(4 * SECOND);
    cluster.keepers().into_iter().for_each(|keeper| cluster.restart(keeper));
    cluster.run_for(60 * SECOND);
    assert_eq!(deposit(&mut cluster, 1), Some(102), "her slot serves nobody");
}
