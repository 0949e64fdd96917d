//! What the seeds with a disaster have found.

use twinrun_check::Operation;
use twinrun_proto::ShardId;
use twinrun_proto::admin::EffectState;
use twinrun_sim::{Cluster, Disaster, Feature, Plan};

use super::SECOND;

#[test]
#[should_panic(expected = "Doubt")]
fn known_issue_a_restored_spare_sends_the_payouts_of_the_work_that_it_is_later_given() {
    // The disaster's own troubles may include a split, which uses the spare up.
    let restored_with_spare = |seed| {
        let plan = Plan::calm(seed).with(Feature::Spare).with(Feature::Coins);
        let mut cluster = Cluster::start(plan);
        assert!(cluster.survive(Disaster::OldBackup).is_ok(), "the restore itself fails");
        (cluster.shard_count() == 1).then_some(cluster)
    };
    let mut cluster = (0..20).find_map(restored_with_spare).expect("a spare is left over");
    cluster.run_for(60 * SECOND);
    cluster.load(100, SECOND / 100, SECOND);
    cluster.run_for(SECOND / 2);
    cluster.split(ShardId(0), 1);
    cluster.audit().unwrap();
}

/// The second child has the first one's number and terms, whose tokens the workers have used up.
#[test]
fn a_child_with_the_number_of_a_forgotten_one_sends_its_payouts() {
    let mut plan = Plan::calm(0);
    plan.accounts = 20;
    let mut cluster = Cluster::start(plan);
    cluster.fund();
    cluster.run_for(2 * SECOND);
    let disks = Vec::from_iter(cluster.keepers().into_iter().map(|it| (it, cluster.image(it))));
    let split_and_pay = |cluster: &mut Cluster| {
        cluster.split(ShardId(0), 1);
        cluster.run_for(5 * SECOND);
        for account in 0..20 {
            let payout = Operation::Payout { destination: "iban".into(), amount: 1 };
            cluster.invoke(&format!("a{account}"), payout);
        }
        cluster.run_for(5 * SECOND);
    };
    split_and_pay(&mut cluster);
    disks.into_iter().for_each(|(keeper, disk)| cluster.swap_disk(keeper, disk.copied()));
    for keeper in cluster.keepers() {
        cluster.restart(keeper);
        cluster.declare_moved(keeper);
    }
    cluster.recover_moved_disks();
    split_and_pay(&mut cluster);
    let unknown = cluster.effects(EffectState::Unknown).expect("the shards serve");
    assert!(unknown.is_empty(), "payouts that were never sent are unknown");
}
