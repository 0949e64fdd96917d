//! More lists or recalls at once than a leader has time for.

use twinrun_check::Operation;
use twinrun_client::calls::Destination;
use twinrun_proto::admin::{AdminAsk, EffectState, ShardAsk};
use twinrun_proto::disk::Table;
use twinrun_proto::lists::{List, ListAsk};
use twinrun_sim::{Cluster, Failure, Plan};

use crate::{SECOND, count, deposit, script};

#[test]
fn empty_lists_are_put_off_by_the_rows_that_they_look_at() -> Result<(), Failure> {
    [ShardAsk::List, ShardAsk::Estimate].into_iter().try_for_each(|kind| {
        let mut plan = Plan::calm(0);
        plan.tuning.answer_bytes = 2000;
        let mut cluster = Cluster::start(plan);
        assert_eq!(deposit(&mut cluster, 100), Some(100));
        cluster.set_bank_paused(true);
        cluster.run_for(SECOND);
        for _ in 0..50 {
            cluster.invoke("ann", Operation::Payout { destination: "iban".into(), amount: 1 });
        }
        cluster.await_calls();
        assert_eq!(count(&cluster, "a question is put off"), 0);

        let (list, shard) = (List::Effects(EffectState::Unknown), cluster.shard_of("ann"));
        let ask = kind(ListAsk::Page { list, after: Default::default(), limit: 100 });
        let asks = vec![(Destination::Leader(shard), AdminAsk::Shard(shard, ask)); 3];
        assert!(cluster.ask_all(asks).is_some());
        assert!(count(&cluster, "a question is put off") > 0);
        cluster.set_bank_paused(false);
        cluster.audit()
    })
}

#[test]
fn repeats_are_put_off_by_the_sends_that_they_look_up() -> Result<(), Failure> {
    let mut cluster = Cluster::start(Plan::calm(0));
    assert_eq!(deposit(&mut cluster, 100), Some(100));
    let legs = Vec::from_iter((0..100).map(|nth| (format!("m{nth}").into(), 1)));
    cluster.invoke("ann", Operation::Split { legs });
    cluster.await_calls();
    assert_eq!(count(&cluster, "a question is put off"), 0);

    (0..200).for_each(|_| cluster.repeat_last());
    cluster.await_calls();
    assert!(count(&cluster, "a question is put off") > 0);
    cluster.audit()
}

#[test]
fn a_leader_that_has_lost_its_names_gives_no_listing_without_them() -> Result<(), Failure> {
    script(|cluster, leader, _| {
        let ann = Cluster::account("ann");
        cluster.lose_table(leader, &ann, Table::Names);
        assert_eq!(cluster.names("account/"), Some(vec![ann]));
        cluster.run_for(SECOND);
        assert!(count(cluster, "a replica rebuilds its store") > 0);
    })
}
