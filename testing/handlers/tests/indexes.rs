//! Indexes, as a handler's author meets them.

use serde::{Deserialize, Serialize};
use twinrun_handler::author::limits::{INDEX_ENTRIES, INDEX_ENTRY_BYTES};
use twinrun_handler::author::testing::{IndexLookup, Rejection, TestKit, Value, json};
use twinrun_handler::author::*;

/// `BUILD` says which indexes it has.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
struct Payment<const BUILD: usize> {
    merchant: Option<String>,
    #[serde(default)]
    status: Value,
    #[serde(default)]
    at: i64,
    #[serde(default)]
    lines: Value,
}

const BY_MERCHANT: Index = Index::new("by_merchant", &["merchant", "status", "at"]);
const WITHOUT: usize = 0;
const WITH: usize = 1;
const OTHERWISE: usize = 2;
const MISSPELT: usize = 3;
const TWICE: usize = 4;

impl<const BUILD: usize> State for Payment<BUILD> {
    const TYPE: &'static str = "payment";
    const INDEXES: &'static [Index<'static>] = match BUILD {
        WITHOUT => &[],
        WITH => &[BY_MERCHANT, Index::new("by_item", &["lines.item"])],
        OTHERWISE => &[Index::new("by_merchant", &["merchant", "at"])],
        MISSPELT => &[Index::new("by_merchant", &["merchnat"])],
        _ => &[BY_MERCHANT, BY_MERCHANT],
    };
}

async fn set<const B: usize>(cx: Context<Payment<B>>, state: Payment<B>) -> Result<()> {
    *cx.state().await = state;
    Ok(())
}

async fn set_both<const B: usize>(cx: Context<Payment<B>>, state: Payment<B>) -> Result<()> {
    cx.state().await.merchant = state.merchant.clone();
    cx.state().await.status = "calling".into();
    Ok(cx.call("callee", set::<B>, state).await?)
}

fn app<const B: usize>() -> App {
    App::new()
        .public("set", set::<B>)
        .public("set_both", set_both::<B>)
        .public("ping", async |_: Context<Payment<B>>, (): ()| Ok(()))
        .deletion(async |_: Context<Payment<B>>, ()| Ok(()))
}

fn pay(kit: &mut TestKit, key: &str, merchant: &str, status: Value, at: i64) {
    let state = json!({"merchant": merchant, "status": status, "at": at});
    kit.invoke(&format!("payment/{key}"), "set", state).unwrap();
}

fn by_merchant() -> IndexLookup {
    IndexLookup::new("payment", "by_merchant")
}

fn keys(kit: &TestKit, lookup: IndexLookup) -> String {
    kit.lookup(&lookup).entries.iter().map(|it| it.entity.key()).collect()
}

#[test]
fn entries_follow_the_state_and_are_found_by_prefix_and_range_in_both_orders() {
    let mut kit = TestKit::new(app::<WITH>());
    for (key, merchant, at) in [("a", "m", 10), ("b", "m", -3), ("c", "m", 9), ("d", "m2", 1)] {
        pay(&mut kit, key, merchant, json!("captured"), at);
    }
    pay(&mut kit, "e", "m", json!({"failed": {"why": "funds"}}), 5);
    let captured = || by_merchant().prefix(("m", "captured"));
    assert_eq!(keys(&kit, by_merchant()), "bcaed");
    assert_eq!(keys(&kit, by_merchant().prefix("m").descending().limit(3)), "eac");
    assert_eq!(keys(&kit, captured().from(9)), "ca");
    assert_eq!(keys(&kit, captured().from(-3).before(10).descending()), "cb");
    let failed = serde_json::to_value(kit.lookup(&by_merchant().prefix(["m", "failed"]))).unwrap();
    assert_eq!(failed["entries"], json!([{"entity": "payment/e", "values": ["m", "failed", 5]}]));

    pay(&mut kit, "a", "m", json!("refunded"), 10);
    pay(&mut kit, "b", "m", Value::Null, -3);
    kit.delete("payment/d").unwrap();
    assert_eq!([keys(&kit, captured()), keys(&kit, by_merchant())], ["c", "cea"]);
    assert!(kit.lookup(&captured()).complete);
}

#[test]
fn each_item_of_a_list_and_each_part_of_a_call_has_its_entry() {
    let mut kit = TestKit::new(app::<WITH>());
    let lines = json!([{"item": "tea"}, {"item": "jam"}, {"item": "tea"}, {}]);
    let state = json!({"merchant": "m", "status": "called", "lines": lines});
    kit.invoke("payment/caller", "set_both", state).unwrap();
    assert_eq!(keys(&kit, by_merchant().prefix("m")), "calleecaller");
    let items = kit.lookup(&IndexLookup::new("payment", "by_item")).entries;
    assert_eq!(Vec::from_iter(items.iter().map(|it| it.values[0].get())), [r#""jam""#, r#""tea""#]);
}

#[test]
fn an_index_is_incomplete_until_it_is_filled_and_after_another_builds_write() {
    let mut kit = TestKit::new(app::<WITHOUT>());
    let seen = |kit: &TestKit| (keys(kit, by_merchant()), kit.lookup(&by_merchant()).complete);
    pay(&mut kit, "a", "m", json!("open"), 1);
    kit.deploy(app::<WITH>());
    pay(&mut kit, "b", "m", json!("open"), 2);
    assert_eq!(seen(&kit), ("b".into(), false));
    for (other, at) in [(app::<WITHOUT>(), 0), (app::<OTHERWISE>(), 1)] {
        kit.rewrite::<Payment<WITH>>().unwrap();
        kit.deploy(other);
        // A state that has not changed keeps its entries.
        kit.invoke("payment/b", "ping", ()).unwrap();
        pay(&mut kit, "a", "m", json!("open"), at);
        kit.deploy(app::<WITH>());
        assert_eq!(seen(&kit), ("b".into(), false));
    }
    kit.rewrite::<Payment<WITH>>().unwrap();
    assert_eq!(seen(&kit), ("ab".into(), true));
    let absent = kit.invoke("payment/z", "(rewrite)", ());
    assert_eq!(absent, Err(Rejection::Declined("payment/z has no state".into())));
}

#[test]
fn a_state_past_a_limit_fails_its_handler_and_names_the_index() {
    let mut kit = TestKit::new(app::<WITH>());
    let lines = |count| json!({"lines": {"item": Vec::from_iter(0..count)}});
    let long = |bytes| json!({"lines": {"item": "x".repeat(bytes)}});
    for (within, past, why) in [
        (lines(INDEX_ENTRIES), lines(INDEX_ENTRIES + 1), "the limit of 64 entries"),
        (long(INDEX_ENTRY_BYTES - 2), long(INDEX_ENTRY_BYTES - 1), "over the limit of 512"),
        (lines(1), json!({"lines": {"item": {"a": 1, "b": 2}}}), "`lines.item` is no text"),
    ] {
        kit.invoke("payment/a", "set", within).unwrap();
        let Err(Rejection::Failed(message)) = kit.invoke("payment/a", "set", past) else {
            panic!("it does not fail with {why}")
        };
        assert!(message.contains("the index by_item") && message.contains(why), "{message}");
    }
}

#[test]
fn a_stored_state_that_a_new_index_cannot_hold_uses_up_no_key() {
    let mut kit = TestKit::new(app::<WITH>());
    kit.store::<Payment<WITH>>("a", 1, json!({"lines": {"item": "x".repeat(600)}}));
    let refusal = kit.rewrite::<Payment<WITH>>();
    assert!(
        matches!(&refusal, Err(Rejection::Unavailable(it)) if it.contains("by_item")),
        "{refusal:?}"
    );
}

#[test]
#[should_panic(expected = "the index by_merchant has `merchnat`, which is no stored field")]
fn a_misspelt_field_is_refused() {
    _ = app::<MISSPELT>();
}

#[test]
#[should_panic(expected = "two indexes are called by_merchant")]
fn a_name_that_is_taken_is_refused() {
    _ = app::<TWICE>();
}
