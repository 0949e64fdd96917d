//! What the seeds with a disaster have found.

use twinrun_proto::ShardId;
use twinrun_sim::{Cluster, Disaster, Feature, Plan};

use super::SECOND;

#[test]
#[should_panic(expected = "Doubt")]
fn known_issue_a_restored_spare_sends_the_payouts_of_the_work_that_it_is_later_given() {
    let mut cluster = Cluster::start(Plan::calm(0).with(Feature::Spare).with(Feature::Coins));
    let restored = cluster.survive(Disaster::OldBackup);
    assert!(restored.is_ok() && cluster.shard_count() == 1, "the spare is not left over");
    cluster.run_for(60 * SECOND);
    cluster.load(100, SECOND / 100, SECOND);
    cluster.run_for(SECOND / 2);
    cluster.split(ShardId(0), 1);
    cluster.audit().unwrap();
}
