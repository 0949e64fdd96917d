//! Shared data while shards and workers are down, restored or corrupt.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinrun_client::{Answer, Invocation, Patience, Question};
use twinrun_handler::{App, Context, Outcome, Result, State};
use twinrun_ledger::BankPayout;
use twinrun_proto::client::Sends;
use twinrun_proto::fault::{Fault, FaultKind, Pattern};
use twinrun_proto::limits::{SHARED_BYTES, SHARED_STATE_BYTES};
use twinrun_proto::retention::RetentionEdit;
use twinrun_proto::view::{Change, Shape};
use twinrun_proto::{BuildId, Entity, ShardId};

use super::puppets::app;
use super::stage::{SECOND, stage_on};
use crate::{Cluster, Image, Plan, Services};

/// `S` says whether a handler knows that it is shared.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Rate<const S: bool> {
    value: u64,
    padding: String,
}

impl<const S: bool> State for Rate<S> {
    const TYPE: &'static str = "rate";
    const SHARED: bool = S;
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Buyer {
    seen: Vec<u64>,
}

impl State for Buyer {
    const TYPE: &'static str = "buyer";
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum Step {
    Read(String),
    Sleep(Duration),
    PayNow,
    /// These three each set a rate.
    Send(String, u64),
    Call(String, u64),
    CallThrough(String, String, u64),
    /// Has another buyer take these steps.
    Ask(String, Vec<Step>),
    /// The same in an atomic call.
    Borrow(String, Vec<Step>),
}

/// Gives all that the buyer has ever read.
async fn buy(cx: Context<Buyer>, steps: Vec<Step>) -> Result<Vec<u64>> {
    for step in steps {
        match step {
            Step::Read(key) => {
                let value = cx.shared::<Rate<true>>(&key).await.value;
                cx.state().await.seen.push(value);
            }
            Step::Sleep(time) => cx.sleep(time).await,
            Step::PayNow => {
                let (account, reference, destination) = ("a".into(), "r".into(), "iban".into());
                let payout =
                    BankPayout { account, reference, amount: 1.try_into().unwrap(), destination };
                _ = cx.effect_now(payout, told, orphaned).await;
            }
            Step::Send(key, value) => _ = cx.send(&key, set::<false>, value),
            Step::Call(key, value) => cx.call(&key, set::<false>, value).await?,
            Step::CallThrough(buyer, key, value) => _ = cx.send(&buyer, relay, (key, value)),
            Step::Ask(buyer, steps) => _ = cx.send(&buyer, read_all, steps),
            Step::Borrow(buyer, steps) => cx.call(&buyer, read_all, steps).await?,
        }
    }
    Ok(cx.state().await.seen.clone())
}

async fn read_all(cx: Context<Buyer>, steps: Vec<Step>) -> Result<()> {
    for step in steps {
        let Step::Read(key) = step else { unreachable!("it is asked only to read") };
        let value = cx.shared::<Rate<true>>(&key).await.value;
        cx.state().await.seen.push(value);
    }
    Ok(())
}

async fn relay(cx: Context<Buyer>, (key, value): (String, u64)) -> Result<()> {
    Ok(cx.call(&key, set::<false>, value).await?)
}

async fn set<const S: bool>(cx: Context<Rate<S>>, value: u64) -> Result<()> {
    cx.state().await.value = value;
    Ok(())
}

async fn pad(cx: Context<Rate<false>>, bytes: usize) -> Result<()> {
    cx.state().await.padding = "x".repeat(bytes);
    Ok(())
}

async fn told(_: Context<Buyer>, _: Outcome<BankPayout>) -> Result<()> {
    Ok(())
}

async fn orphaned(_: Context<Buyer>, _: Outcome<BankPayout>) -> Result<()> {
    Ok(())
}

/// The rates' own handlers are as a build has them that knows nothing of sharing.
fn program(_: BuildId) -> App {
    app::<1, 1>()
        .public("buy", buy)
        .internal("relay", relay)
        .internal("read_all", read_all)
        .outcome("told", told)
        .repair("orphaned", orphaned)
        .public("set", set::<false>)
        .internal("amend", set::<false>)
        .deletion(async |_: Context<Rate<false>>, ()| Ok(()))
        .public("pad", pad)
        .internal("pad_too", pad)
        .public("pad_all", async |cx: Context<Buyer>, keys: Vec<String>| {
            for key in keys {
                cx.call(&key, pad, LARGE).await?;
            }
            Ok(())
        })
}

const SHARDS: u16 = 3;
const LARGE: usize = SHARED_STATE_BYTES - 100;
/// So many large rates fill the shared data.
const FITTING: usize = SHARED_BYTES / SHARED_STATE_BYTES;

fn market() -> Cluster {
    stage_on(Plan { shape: Shape { copies: 3, shards: SHARDS }, ..Plan::calm(0) }, program, &[6])
}

/// The first key that puts an entity of this type in this shard.
fn key_in(kind: &str, shard: u16) -> String {
    let is_there = |key: &String| Entity::new(kind, key).unwrap().shard(SHARDS) == ShardId(shard);
    (0..).map(|nth: u32| nth.to_string()).find(is_there).unwrap()
}

fn read(rate: &str) -> Step {
    Step::Read(rate.into())
}

impl Cluster {
    fn order_to(
        &mut self,
        kind: &str,
        key: &str,
        handler: &str,
        input: impl Serialize,
    ) -> Question {
        self.record.keys += 1;
        let entity = Entity::new(kind, key).unwrap();
        Invocation::new(entity, handler, &self.record.keys.to_string(), &input).unwrap().into()
    }

    fn set_rate(&mut self, key: &str, value: u64) {
        let question = self.order_to("rate", key, "set", value);
        assert!(self.succeeds(&question));
    }

    fn buy(&mut self, shard: u16, steps: &[Step]) -> Result<Vec<u64>, String> {
        let question = self.order_to("buyer", &key_in("buyer", shard), "buy", steps);
        self.commit(question)
    }

    fn rate_in(&mut self, shard: u16, rate: &str) -> u64 {
        self.buy(shard, &[read(rate)]).unwrap().pop().unwrap()
    }

    /// Whether it gets a 200 within three seconds.
    fn succeeds(&mut self, question: &Question) -> bool {
        let answer = self.ask(Patience::insisting(3 * SECOND), [question.clone()]).remove(0);
        matches!(answer, Ok(Answer::Concluded(outcome)) if outcome.sends == Sends::Committed
            && matches!(outcome.conclusion.end, twinrun_proto::proof::End::Committed { .. }))
    }

    /// Loses every message from shard to shard that holds no send.
    fn withhold_news(&mut self) {
        self.tamper(|_, _, message| {
            if message.to_string().contains("\"Control\"") {
                *message = "Pong".into();
            }
        });
    }

    /// Has this shard lose all that it commits meanwhile.
    fn recover_without(&mut self, shard: ShardId, meanwhile: impl FnOnce(&mut Self)) {
        self.run_for(SECOND);
        let leader = self.leader(&Entity::new("rate", &key_in("rate", shard.0)).unwrap());
        let mut keepers = self.keepers();
        keepers.sort_by_key(|it| Some(*it) == leader);
        self.withhold_log(shard, keepers[0]);
        meanwhile(self);
        self.cut_power(keepers[0]);
        self.world.network.tampering = None;
        keepers[1..].iter().for_each(|keeper| self.swap_disk(*keeper, Image::default()));
        keepers.iter().for_each(|keeper| self.restart(*keeper));
        self.run_for(2 * SECOND);
        assert_eq!(self.recover_all(), Ok(()));
        self.run_for(6 * SECOND);
        assert!(self.search_for_half_done_calls().is_ok());
    }

    fn erase_within(&mut self, seconds: u32) {
        let edit = RetentionEdit { erase_within_s: Some(seconds), ..Default::default() };
        self.enact(Change::EditRetention(edit));
    }

    fn revive_shards(&mut self) {
        self.world.network.tampering = None;
        self.run_for(3 * SECOND);
    }
}

#[test]
fn a_shard_that_is_down_delays_every_kind_of_write_and_its_repeat_and_no_reader() {
    let (mut cluster, rate) = (market(), key_in("rate", 0));
    let (buyer, other) = (key_in("buyer", 1), key_in("buyer", 0));
    assert_eq!(cluster.rate_in(2, &rate), 0);
    for value in 1..=5 {
        let write = match value {
            1 => cluster.order_to("rate", &rate, "set", value),
            2 => cluster.order_to("buyer", &buyer, "buy", [Step::Send(rate.clone(), value)]),
            3 => cluster.order_to("buyer", &buyer, "buy", [Step::Call(rate.clone(), value)]),
            4 => {
                let step = Step::CallThrough(other.clone(), rate.clone(), value);
                cluster.order_to("buyer", &buyer, "buy", [step])
            }
            // It changes nothing, as the write before it has made the same change.
            _ => cluster.order_to("rate", &rate, "set", value),
        };
        cluster.stop_shard(ShardId(2));
        if value == 5 {
            let earlier = cluster.order_to("rate", &rate, "set", value);
            assert!(!cluster.succeeds(&earlier));
        }
        assert!(!cluster.succeeds(&write) && !cluster.succeeds(&write), "write {value}");
        assert_eq!([0, 1].map(|shard| cluster.rate_in(shard, &rate)), [value; 2]);
        cluster.revive_shards();
        assert!(cluster.succeeds(&write), "write {value}");
        assert_eq!(cluster.rate_in(2, &rate), value);
    }
}

#[test]
fn a_write_that_is_delegated_to_its_busy_rate_waits_for_a_shard_that_is_down() {
    let (mut cluster, rate) = (market(), key_in("rate", 0));
    cluster.rate_in(2, &rate);
    cluster.stop_shard(ShardId(2));
    let is_up = |key: &String| Entity::new("buyer", key).unwrap().shard(SHARDS) != ShardId(2);
    let buyers = (0..).map(|nth: u32| format!("of-{nth}")).filter(is_up);
    let call = |(value, buyer): (u64, String)| {
        cluster.order_to("buyer", &buyer, "buy", [Step::Call(rate.clone(), value)])
    };
    let writes = Vec::from_iter((1..=60).zip(buyers).map(call));
    let answers = cluster.ask(Patience::insisting(3 * SECOND), writes.clone());
    assert!(cluster.has_delegated());
    let is_pending = |it| matches!(it, Ok(Answer::Concluded(it)) if it.sends == Sends::Pending);
    assert!(answers.into_iter().all(is_pending));
    cluster.revive_shards();
    assert!(writes.iter().all(|it| cluster.succeeds(it)));
}

#[test]
fn a_buyer_that_is_lent_to_a_shard_which_the_owner_cannot_reach_sees_no_earlier_rate() {
    let (mut cluster, rate) = (market(), key_in("rate", 0));
    cluster.rate_in(2, &rate);
    cluster.tamper(|_, _, message| {
        let envelope = message.pointer("/Stream").or(message.pointer("/Relayed/envelope"));
        if envelope.is_some_and(|it| it["from"] == 0 && it["to"] == 2) {
            *message = "Pong".into();
        }
    });
    let write = cluster.order_to("rate", &rate, "set", 1);
    assert!(!cluster.succeeds(&write));
    assert_eq!(cluster.rate_in(1, &rate), 1);
    cluster.buy(2, &[Step::Borrow(key_in("buyer", 1), vec![read(&rate)])]).unwrap();
    assert_eq!(cluster.buy(1, &[]), Ok(vec![1, 1]));
}

#[test]
fn a_deletion_that_finds_nothing_to_delete_waits_until_the_first_has_spread() {
    let (mut cluster, rate) = (market(), key_in("rate", 0));
    cluster.set_rate(&rate, 7);
    assert_eq!(cluster.rate_in(2, &rate), 7);
    let entity = Entity::new("rate", &rate).unwrap();
    let deletions: [Question; 2] =
        ["first", "second"].map(|key| Invocation::of_deletion(entity.clone(), key).into());
    cluster.stop_shard(ShardId(2));
    assert!(deletions.iter().all(|it| !cluster.succeeds(it)));
    cluster.revive_shards();
    assert!(deletions.iter().rev().all(|it| cluster.succeeds(it)));
    assert_eq!(cluster.rate_in(2, &rate), 0);
}

#[test]
fn a_call_that_changes_nothing_waits_for_no_other_shard() {
    let (mut cluster, rate) = (market(), key_in("rate", 0));
    cluster.rate_in(0, &rate);
    cluster.set_rate(&rate, 7);
    cluster.run_for(SECOND);
    cluster.stop_shard(ShardId(2));
    let call = cluster.order_to("buyer", &key_in("buyer", 1), "buy", [Step::Call(rate, 7)]);
    assert!(cluster.succeeds(&call));
}

#[test]
fn an_invocation_sees_one_version_across_its_inline_effects() {
    let mut cluster = market();
    cluster.set_services(Services { bank: 2 * SECOND, ..Services::SOUND });
    ["a", "b"].into_iter().for_each(|rate| cluster.set_rate(rate, 1));
    cluster.rate_in(1, "a");
    for (after, value) in [(SECOND / 2, 2), (3 * SECOND, 3)] {
        for rate in ["a", "b", "new"] {
            let write = cluster.order_to("rate", rate, "set", value);
            cluster.begin_after(after, write);
        }
    }
    let before = [read("a"), read("new"), Step::PayNow, read("a"), read("new"), read("b")];
    let steps = [&before[..], &[Step::PayNow, read("a"), read("new"), read("b")]].concat();
    let seen = cluster.buy(0, &steps).unwrap();
    assert!(seen[4] > 1, "the write has not come between the effects");
    assert_eq!(seen, [1, 0, 1, 0, seen[4], 1, 0, seen[4]]);
    assert_eq!(cluster.rate_in(0, "b"), 3);
}

#[test]
fn a_slow_reader_commits_although_its_rate_keeps_changing() {
    let mut cluster = market();
    cluster.rate_in(1, "a");
    for value in 1..1000 {
        let write = cluster.order_to("rate", "a", "set", value);
        cluster.begin_after(SECOND / 20 * value, write);
    }
    let start = cluster.world.now;
    assert_eq!(cluster.buy(0, &[read("a"), Step::Sleep(5 * SECOND), read("a")]), Ok(vec![0, 0]));
    assert!(cluster.world.now - start < 6 * SECOND);
}

#[test]
fn a_run_that_has_waited_for_workers_does_not_start_on_a_replaced_rate() {
    let (mut cluster, rate) = (market(), key_in("rate", 0));
    cluster.rate_in(2, &rate);
    cluster.withhold_news();
    let write = cluster.order_to("rate", &rate, "set", 1);
    assert!(!cluster.succeeds(&write));
    cluster.workers().into_iter().for_each(|worker| cluster.kill(worker));
    let reader = cluster.order_to("buyer", &key_in("buyer", 2), "buy", [read(&rate)]);
    cluster.begin_after(SECOND, reader.clone());
    cluster.run_for(2 * SECOND);
    cluster.revive_shards();
    assert!(cluster.succeeds(&write));
    cluster.workers().into_iter().for_each(|worker| cluster.restart(worker));
    assert_eq!(cluster.commit(reader), Ok(vec![0, 1]));
}

#[test]
fn a_flipped_bit_in_a_workers_copy_commits_nothing() {
    let mut cluster = market();
    cluster.set_rate("a", 1000);
    let flip = Fault { pattern: Pattern::Mask, ..Fault::always(FaultKind::FlipShared) };
    cluster.inject(cluster.workers()[0], flip.clone());
    // So not even the leader's comparison stands between that copy and the log.
    let false_match = Fault { count: Some(3), ..Fault::always(FaultKind::FalseMatch) };
    cluster.keepers().into_iter().for_each(|keeper| cluster.inject(keeper, false_match.clone()));
    for nth in 0..30 {
        assert_eq!(cluster.rate_in(nth % SHARDS, "a"), 1000);
    }
    assert!(cluster.tally().marks.contains_key("a log item is void"), "no copy has differed");

    cluster.calm_down();
    cluster.workers().into_iter().for_each(|worker| cluster.inject(worker, flip.clone()));
    assert!(cluster.buy(0, &[read("a")]).is_err());
    let state =
        cluster.ask_once(Question::Read(Entity::new("buyer", &key_in("buyer", 0)).unwrap()));
    let Ok(Answer::State(Some(record))) = state else { panic!("{state:?}") };
    assert_eq!(serde_json::from_slice::<Buyer>(&record.value).unwrap().seen, [1000; 10]);
}

#[test]
fn a_type_that_is_declared_late_shares_the_entities_that_it_has() {
    let mut cluster = market();
    let writes =
        Vec::from_iter((1..500).map(|nth| cluster.order_to("rate", &nth.to_string(), "set", nth)));
    assert!(cluster.ask(Patience::insisting(10 * SECOND), writes).iter().all(Result::is_ok));
    let reads = Vec::from_iter((0..500).map(|nth| read(&nth.to_string())));
    assert_eq!(cluster.buy(1, &reads), Ok(Vec::from_iter(0..500)));
}

#[test]
fn a_type_that_is_too_large_when_it_is_declared_fails_its_readers_and_not_its_writers() {
    for (entities, bytes) in [(1, SHARED_STATE_BYTES), (500, LARGE), (FITTING + 10, LARGE)] {
        let mut cluster = market();
        for nth in 0..entities {
            let pad = cluster.order_to("rate", &nth.to_string(), "pad", bytes);
            assert!(cluster.succeeds(&pad));
        }
        let failure = cluster.buy(1, &[read("0")]).unwrap_err();
        assert!(failure.contains("the type rate cannot be shared"), "{failure}");
        cluster.run_for(SECOND);
        cluster.stop_shard(ShardId(2));
        cluster.set_rate(&key_in("rate", 0), 1);
    }
}

#[test]
fn the_limits_hold_for_a_build_that_does_not_declare_the_type_and_for_a_whole_call() {
    let mut cluster = market();
    cluster.rate_in(0, "0");
    let mut run = |kind, key: usize, handler, input: serde_json::Value| {
        let question = cluster.order_to(kind, &key.to_string(), handler, input);
        cluster.commit::<()>(question)
    };
    let failure = run("rate", 0, "pad", SHARED_STATE_BYTES.into()).unwrap_err();
    assert!(failure.contains("a shared entity's state"), "{failure}");
    (1..FITTING).for_each(|nth| run("rate", nth, "pad", LARGE.into()).unwrap());
    let failure = run("buyer", 0, "pad_all", ["a", "b"].into()).unwrap_err();
    assert!(failure.contains("all shared data"), "{failure}");
    run("buyer", 0, "pad_all", ["a", "a"].into()).unwrap();
    assert!(run("rate", 0, "pad", LARGE.into()).unwrap_err().contains("all shared data"));
    run("rate", 1, "pad", 0.into()).unwrap();
}

#[test]
fn writes_that_run_at_the_same_time_stop_at_the_limit() {
    for is_by_calls in [false, true] {
        let mut cluster = market();
        cluster.rate_in(0, "0");
        let keys = (0..3 * FITTING).map(|nth| nth.to_string());
        let writes = Vec::from_iter(keys.map(|key| match is_by_calls {
            true => cluster.order_to("buyer", &key, "pad_all", [&key]),
            false => cluster.order_to("rate", &key, "pad", LARGE),
        }));
        cluster.ask(Patience::insisting(30 * SECOND), writes.clone());
        let ends = Vec::from_iter(writes.into_iter().map(|it| cluster.commit::<()>(it)));
        let stored = ends.iter().filter(|it| it.is_ok()).count();
        let mut kept =
            (0..).zip(&ends).filter(|(_, it)| it.is_ok()).map(|(key, _)| format!("{key}"));
        let (shrunk, deleted) = (kept.next().unwrap(), kept.next().unwrap());
        assert!((FITTING..FITTING + usize::from(SHARDS)).contains(&stored), "{stored} are stored");
        assert!(ends.into_iter().filter_map(Result::err).all(|it| it.contains("all shared data")));

        let shrinking = cluster.order_to("rate", &shrunk, "pad", 0);
        let deletion =
            Invocation::of_deletion(Entity::new("rate", &deleted).unwrap(), "delete").into();
        assert!(cluster.succeeds(&shrinking) && cluster.succeeds(&deletion));
    }
}

#[test]
#[should_panic(expected = "two shards have taken the last room")]
fn known_issue_shards_that_have_not_heard_of_each_others_writes_stop_at_the_limit() {
    let mut cluster = market();
    cluster.rate_in(0, "0");
    for nth in 1..FITTING {
        let write = cluster.order_to("rate", &format!("r{nth}"), "pad", LARGE);
        assert!(cluster.succeeds(&write));
    }
    cluster.run_for(SECOND);
    cluster.withhold_news();
    let last = [0, 1].map(|shard| cluster.order_to("rate", &key_in("rate", shard), "pad", LARGE));
    assert!(last.iter().all(|it| !cluster.succeeds(it)));
    cluster.revive_shards();
    assert!(!last.iter().all(|it| cluster.succeeds(it)), "two shards have taken the last room");
}

#[test]
fn a_restored_shard_runs_no_reader_on_a_copy_that_the_cut_has_left_behind() {
    let (mut cluster, rate, buyer) = (market(), key_in("rate", 0), key_in("buyer", 2));
    cluster.rate_in(2, &rate);
    cluster.set_handler_paused("buyer/read_all", true);
    cluster.run_for(SECOND);
    for rate in [&rate, "other"] {
        let ask =
            cluster.order_to("buyer", &buyer, "buy", [Step::Ask(buyer.clone(), vec![read(rate)])]);
        assert!(!cluster.succeeds(&ask));
    }
    cluster.set_rate("other", 9);
    cluster.withhold_news();
    let write = cluster.order_to("rate", &rate, "set", 1);
    assert!(!cluster.succeeds(&write));
    assert!(cluster.back_up_and_restore());
    cluster.run_for(5 * SECOND);
    cluster.set_handler_paused("buyer/read_all", false);
    cluster.run_for(5 * SECOND);
    // Whatever reads no shared data goes on.
    assert_eq!(cluster.buy(2, &[]), Ok(vec![0]));

    cluster.revive_shards();
    assert_eq!(cluster.buy(2, &[]), Ok(vec![0, 1, 9]), "the sends have kept their order");
}

#[test]
fn the_old_copy_of_a_shard_that_has_lost_a_deletion_is_erased_in_every_shard() {
    let (mut cluster, rate, secret) = (market(), key_in("rate", 1), 8_765_432_112_345_678);
    cluster.erase_within(4);
    cluster.set_rate(&rate, secret);
    assert_eq!(cluster.rate_in(0, &rate), secret);
    let secrets = [format!("\"value\":{secret}")];
    assert!(cluster.find_on_disks(&secrets).is_some());
    cluster.recover_without(ShardId(0), |it| {
        let deletion = Invocation::of_deletion(Entity::new("rate", &rate).unwrap(), "end");
        assert!(it.succeeds(&deletion.into()));
        it.run_for(30 * SECOND);
    });
    assert_eq!(cluster.rate_in(0, &rate), 0);
    cluster.run_for(60 * SECOND);
    assert_eq!(cluster.find_on_disks(&secrets), None);
}

/// Its copies look like those of a deleted entity.
#[test]
fn a_rate_that_has_lost_all_its_commits_keeps_the_replies_of_its_new_ones() {
    let (mut cluster, rate) = (market(), key_in("rate", 0));
    cluster.erase_within(60);
    cluster.rate_in(1, &rate);
    cluster.recover_without(ShardId(0), |it| it.set_rate(&rate, 7));
    assert_eq!(cluster.rate_in(1, &rate), 0);
    let write = cluster.order_to("rate", &rate, "set", 8);
    assert!(cluster.succeeds(&write));
    let has_erased = |it: &Cluster| it.tally().marks.contains_key("an erasure has ended");
    assert!(!has_erased(&cluster) && cluster.run_until(60 * SECOND, has_erased));
    cluster.run_for(5 * SECOND);
    assert!(cluster.succeeds(&write));
}
