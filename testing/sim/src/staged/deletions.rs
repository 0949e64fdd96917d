//! What a deletion leaves behind, or lets out.

use serde_json::{Value, json};
use twinrun_client::{Answer, Invocation, Question};
use twinrun_ledger::Account;
use twinrun_proto::ShardId;
use twinrun_proto::retention::RetentionEdit;
use twinrun_proto::view::Change;

use super::puppets::Step;
use super::stage::{SECOND, one_schema, puppet, stage, stage_on};
use crate::{Cluster, Plan};

fn delete_ann(cluster: &mut Cluster) {
    cluster.commit::<Value>(Invocation::of_deletion(puppet("ann"), "end")).unwrap();
}

fn ask_deleted(ask: fn(&mut Cluster, &str, &[Step]) -> Result<u64, String>) {
    let mut cluster = stage(one_schema, &[6]);
    cluster.play("ann", &[Step::Grow(1)]).unwrap();
    // From these the leader learns that the handler has a prelude.
    for _ in 0..20 {
        ask(&mut cluster, "bob", &[Step::Ask, Step::Read]).unwrap();
    }
    delete_ann(&mut cluster);
    let before = cluster.lookups_at("risk");
    let refusal = ask(&mut cluster, "ann", &[Step::Ask, Step::Read]).unwrap_err();
    assert!(refusal.contains("is deleted"), "{refusal}");
    assert_eq!(cluster.lookups_at("risk"), before, "a service hears of a deleted entity");
}

#[test]
fn a_call_to_a_deleted_entity_makes_no_lookup() {
    ask_deleted(Cluster::play);
}

#[test]
fn a_query_of_a_deleted_entity_makes_no_lookup() {
    ask_deleted(Cluster::query);
}

#[test]
fn an_erasure_takes_an_entitys_input_out_of_the_last_error() {
    const SECRET: &str = "ann.smith@example.com";
    let mut cluster = stage(one_schema, &[6]);
    let soon = RetentionEdit { erase_within_s: Some(4), ..Default::default() };
    cluster.enact(Change::EditRetention(soon));
    cluster.play("ann", &[Step::Grow(1)]).unwrap();
    let misshapen = Invocation::new(puppet("ann"), "play", "misshapen", &SECRET).unwrap();
    let refusal = cluster.commit::<Value>(misshapen).unwrap_err();
    assert!(refusal.contains(SECRET), "{refusal}");
    delete_ann(&mut cluster);
    cluster.run_for(30 * SECOND);
    let statuses = format!("{:?}", cluster.lane_statuses());
    assert!(!statuses.contains(SECRET), "the status quotes erased input");
}

#[test]
fn a_replica_says_that_an_erasure_is_late_until_its_files_are_purged() {
    let mut cluster = stage(one_schema, &[6]);
    let soon = RetentionEdit { erase_within_s: Some(20), ..Default::default() };
    cluster.enact(Change::EditRetention(soon));
    cluster.play("ann", &[Step::Grow(1)]).unwrap();
    delete_ann(&mut cluster);
    let is_late_after = |cluster: &mut Cluster, seconds| {
        cluster.run_for(seconds * SECOND);
        format!("{:?}", cluster.lane_statuses()).contains("is_erasure_late: true")
    };
    assert!(!is_late_after(&mut cluster, 1));
    cluster.keepers().into_iter().for_each(|keeper| cluster.isolate(&[keeper]));
    assert!(!is_late_after(&mut cluster, 15));
    assert!(is_late_after(&mut cluster, 10));
    cluster.heal();
    assert!(!is_late_after(&mut cluster, 30));
}

/// The shards that stay may have ended their purges, which only moved the leaver's entries to new files.
#[test]
fn a_keeper_purges_its_log_when_one_of_its_shards_leaves_after_an_erasure() {
    let mut plan = Plan::calm(0);
    (plan.keepers, plan.shape.shards) = (4, 8);
    let mut cluster = stage_on(plan, one_schema, &[6]);
    let soon = RetentionEdit { erase_within_s: Some(4), ..Default::default() };
    cluster.enact(Change::EditRetention(soon));
    cluster.play("ann", &[Step::Grow(1)]).unwrap();
    delete_ann(&mut cluster);
    cluster.run_for(30 * SECOND);
    let purges = |it: &Cluster| {
        it.tally().marks.get("the log is purged of replicas that have left").copied()
    };
    let (keeper, before) = (cluster.keepers()[1], purges(&cluster));
    cluster.evacuate(keeper, true);
    assert!(cluster.run_until(60 * SECOND, |it| purges(it) > before));
    assert!((0..8).any(|shard| cluster.image(keeper).has_store(ShardId(shard))));
}

/// Its log goes first, so the store is all that the keeper has of the shard.
#[test]
fn a_keeper_that_crashes_as_a_shard_leaves_it_deletes_the_store_later() {
    let mut plan = Plan::calm(0);
    (plan.keepers, plan.tuning.checkpoint_bytes) = (4, 1);
    let mut cluster = stage_on(plan, one_schema, &[6]);
    let (keeper, shard) = (cluster.keepers()[1], ShardId(0));
    cluster.run_for(5 * SECOND);
    let store = cluster.image(keeper).without_logs();
    assert!(store.has_store(shard));
    cluster.evacuate(keeper, true);
    assert!(cluster.run_until(60 * SECOND, |it| !it.image(keeper).has_store(shard)));

    cluster.kill(keeper);
    cluster.swap_disk(keeper, cluster.image(keeper).with_shard_of(shard, &store));
    assert!(cluster.image(keeper).has_store(shard));
    cluster.restart(keeper);
    assert!(cluster.run_until(60 * SECOND, |it| !it.image(keeper).has_store(shard)));
}

#[test]
fn a_keeper_that_crashes_as_a_split_is_cancelled_deletes_the_fork_later() {
    let mut cluster = stage(one_schema, &[6]);
    let (keeper, child) = (cluster.keepers()[0], ShardId(1));
    let has_fork = |it: &Cluster| it.image(keeper).end(child).1.is_some();
    cluster.split(ShardId(0), 100);
    assert!(
        cluster
            .run_until(60 * SECOND, |it| it.tally().marks.contains_key("a shard begins to split"))
    );
    // The parent then never hears that the child could start.
    cluster.tamper(|_, _, message| {
        if message.get("Split").is_some() {
            *message = "Pong".into();
        }
    });
    assert!(cluster.run_until(60 * SECOND, has_fork));
    let fork = cluster.image(keeper);
    cluster.cancel_split();
    assert!(cluster.run_until(60 * SECOND, |it| !has_fork(it)));
    cluster.run_for(SECOND);

    cluster.kill(keeper);
    cluster.swap_disk(keeper, cluster.image(keeper).with_shard_of(child, &fork));
    cluster.restart(keeper);
    assert!(cluster.run_until(60 * SECOND, |it| !has_fork(it)));
}

#[test]
fn an_erasure_ends_although_no_leader_lasts_for_a_whole_search() {
    let mut cluster = stage(one_schema, &[6]);
    // A search takes 4 ms for each of these.
    for nth in 0..600 {
        cluster.play(&format!("p{nth}"), &[Step::Grow(64 << 10)]).unwrap();
    }
    let soon = RetentionEdit { erase_within_s: Some(20), ..Default::default() };
    cluster.enact(Change::EditRetention(soon));
    delete_ann(&mut cluster);
    for keeper in cluster.keepers().into_iter().cycle().take(45) {
        cluster.isolate(&[keeper]);
        cluster.run_for(SECOND * 4 / 3);
        cluster.heal();
    }
    assert!(cluster.tally().marks.contains_key("an erasure has ended"));
}

#[test]
fn a_refund_that_comes_after_a_ledger_accounts_deletion_can_be_got_out() {
    let (mut cluster, ann) = (Cluster::start(Plan::calm(0)), Cluster::account("ann"));
    let call = |handler, input| Invocation::new(ann.clone(), handler, handler, &input).unwrap();
    let deletion = |key| Invocation::of_deletion(ann.clone(), key);
    cluster.commit::<Value>(call("deposit", json!({"amount": 70}))).unwrap();
    cluster.set_bank_paused(true);
    cluster.run_for(SECOND);
    cluster
        .commit::<Value>(call("payout", json!({"amount": 70, "destination": "refuse"})))
        .unwrap();
    _ = cluster.ask_once(deletion("first"));
    cluster.set_bank_paused(false);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.payouts().len(), 1);

    _ = cluster.ask_once(call("withdraw", json!({"amount": 70})));
    _ = cluster.ask_once(deletion("second"));
    let of_heir = |handler, input| {
        Invocation::new(Cluster::account("heir"), handler, handler, &input).unwrap()
    };
    cluster.commit::<Value>(of_heir("sweep", json!({"from": "ann"}))).unwrap();
    cluster.run_for(SECOND);
    cluster.commit::<Value>(of_heir("withdraw", json!({"amount": 70}))).unwrap();
    let Ok(Answer::State(record)) = cluster.ask_once(Question::Read(ann)) else {
        panic!("the account cannot be read")
    };
    let account = record.and_then(|it| serde_json::from_slice::<Account>(&it.value).ok());
    assert_eq!(account.unwrap_or_default().balance, 0, "the refund is stranded");
}
