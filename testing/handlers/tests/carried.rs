//! Fields that one build names, and another carries along unread.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::RawValue;
use twinrun_handler::author::testing::{Rejection, TestKit, json};
use twinrun_handler::author::*;
use twinrun_proto::Entity;
use twinrun_proto::limits::STATE_BYTES;
use twinrun_proto::sample::{StoredAs, StoredValue};

/// One build's `wallet`, with its schema and the fields that it names.
macro_rules! wallet {
    ($name:ident, $schema:literal, $carried:expr, $item:item) => {
        #[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
        $item

        impl State for $name {
            const TYPE: &'static str = "wallet";
            const SCHEMA: u32 = $schema;
            const CARRIED: &'static [&'static str] = &$carried;
        }
    };
}

wallet! { Old, 1, [], #[serde(deny_unknown_fields)] struct Old { balance: u64 } }
wallet! { Noted, 1, ["note"], #[serde(default)] struct Noted { balance: u64, note: String } }

/// Text that reaches the encoder as it is.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Raw(Box<RawValue>);

impl PartialEq for Raw {
    fn eq(&self, other: &Self) -> bool {
        self.0.get().replace(' ', "") == other.0.get().replace(' ', "")
    }
}

async fn set<S: State>(cx: Context<S>, text: String) -> Result<()> {
    *cx.state().await = serde_json::from_str(&text)?;
    Ok(())
}

fn build<S: State>() -> App {
    App::new()
        .public("set", set::<S>)
        .public("set_later", async |cx: Context<S>, (days, text): (u32, String)| {
            cx.send_after(days * DAY, set::<S>, text);
            Ok(())
        })
        .public("pass", async |_: Context<S>, (): ()| Ok(()))
        .query("show", async |cx: Context<S>, (): ()| Ok(json!(*cx.state().await)))
        .deletion(async |_: Context<S>, (): ()| Ok(()))
}

fn write<S: State>(kit: &mut TestKit, state: impl ToString) -> Result<Value, Rejection> {
    kit.deploy(build::<S>());
    kit.invoke("wallet/w", "set", state.to_string())
}

fn written_by<S: State>(state: impl ToString) -> TestKit {
    let mut kit = TestKit::new(build::<S>());
    write::<S>(&mut kit, state).unwrap();
    kit
}

fn noted() -> TestKit {
    written_by::<Noted>(json!({"balance": 1, "note": "vip"}))
}

fn vip(balance: u64) -> Noted {
    Noted { balance, note: "vip".into() }
}

#[track_caller]
fn assert_put_off(answer: Result<Value, Rejection>, cause: &str) {
    assert!(
        matches!(&answer, Err(Rejection::Unavailable(why)) if why.contains(cause)),
        "{answer:?}"
    );
}

#[test]
fn an_old_build_sees_nothing_of_a_carried_value_and_keeps_all_its_text() {
    wallet! { Odd, 1, ["a\"b", "zone"], struct Odd {
        #[serde(rename = "a\"b")] first: Raw, balance: u64, zone: u128,
    } }
    let raw = r#"{"deep":[1.10,1e400,-0,null],"text":"}, \"balance\":9 é\n"}"#;
    let mut kit =
        written_by::<Odd>(format!(r#"{{"a\"b":{raw},"balance":1,"zone":{}}}"#, u128::MAX));
    for balance in [2, 3] {
        write::<Old>(&mut kit, json!({"balance": balance})).unwrap();
        kit.invoke("wallet/w", "pass", ()).unwrap();
        assert_eq!(kit.query("wallet/w", "show", ()), Ok(json!({"balance": balance})));
        assert_eq!(kit.export::<Old>()["w"], Old { balance });
    }
    let Odd { first, balance, zone } = kit.state("w");
    assert_eq!((first.0.get(), balance, zone), (raw, 3, u128::MAX));
}

#[test]
fn a_state_is_marked_when_it_is_a_default_that_no_handler_read_or_is_planted() {
    let mut kit = TestKit::new(build::<Noted>());
    kit.invoke("wallet/w", "pass", ()).unwrap();
    write::<Old>(&mut kit, json!({"balance": 2})).unwrap();
    kit.store::<Noted>("w", 1, vip(1));
    write::<Old>(&mut kit, json!({"balance": 2})).unwrap();
    assert_eq!(kit.state::<Noted>("w"), vip(2));
}

#[test]
fn a_field_that_was_not_named_or_is_named_no_longer_stops_the_old_build() {
    wallet! { Held, 1, ["note"], struct Held { balance: u64, held: u64, note: String } }
    let mut kit = written_by::<Held>(json!({"balance": 9, "held": 9, "note": ""}));
    assert_put_off(write::<Old>(&mut kit, json!({"balance": 0})), "`held`");

    wallet! { Unnamed, 1, [], struct Unnamed { balance: u64, note: String } }
    let mut kit = noted();
    write::<Unnamed>(&mut kit, json!({"balance": 9, "note": "frozen"})).unwrap();
    assert_put_off(write::<Old>(&mut kit, json!({"balance": 0})), "`note`");
}

#[test]
fn no_text_that_a_handler_stores_can_mark_a_field() {
    wallet! { Verbatim, 1, [], struct Verbatim(Raw); }
    let mut kit = TestKit::new(build::<Verbatim>());
    let forged = RawValue::from_string(r#"{ "held":9,"balance":9}"#.into()).unwrap();
    kit.store::<Verbatim>("w", 1, forged);
    assert_put_off(write::<Old>(&mut kit, json!({"balance": 0})), "`held`");
}

#[test]
fn two_builds_carry_each_others_fields_and_each_can_clear_its_own() {
    wallet! { Tagged, 1, ["tag"], struct Tagged {
        balance: u64, #[serde(default, skip_serializing_if = "Option::is_none")] tag: Option<u8>,
    } }
    let mut kit = written_by::<Tagged>(json!({"balance": 1, "tag": 7}));
    write::<Noted>(&mut kit, json!(vip(2))).unwrap();
    assert_eq!(kit.state::<Tagged>("w"), Tagged { balance: 2, tag: Some(7) });
    write::<Tagged>(&mut kit, json!({"balance": 3})).unwrap();
    assert_eq!((kit.state::<Tagged>("w").tag, kit.state::<Noted>("w")), (None, vip(3)));
}

#[test]
fn a_field_under_an_alias_is_read_and_not_carried() {
    wallet! { Renamed, 1, ["memo"], struct Renamed { balance: u64, #[serde(alias = "note")] memo: String } }
    let mut kit = noted();
    assert_eq!(kit.state::<Renamed>("w").memo, "vip");
    write::<Renamed>(&mut kit, json!({"balance": 1, "memo": "gone"})).unwrap();
    assert_eq!(kit.state::<Noted>("w").note, "");
}

#[test]
#[should_panic(expected = "it is stored under both names")]
fn known_issue_a_renamed_field_can_be_read_after_the_older_build_has_written() {
    wallet! { Renamed, 1, ["memo"], struct Renamed { balance: u64, #[serde(alias = "note")] memo: String } }
    let mut kit = written_by::<Renamed>(json!({"balance": 1, "memo": "vip"}));
    write::<Noted>(&mut kit, json!({"balance": 2})).unwrap();
    let answer = write::<Renamed>(&mut kit, json!({"balance": 3, "memo": "vip"}));
    assert!(!format!("{answer:?}").contains("duplicate field"), "it is stored under both names");
    answer.unwrap();
}

#[test]
fn only_a_later_schemas_upgrade_can_remove_a_carried_field() {
    wallet! { Renamed, 1, [], struct Renamed { funds: u64 } }
    wallet! { Later, 2, [], struct Later { balance: u64 } }
    let mut kit = noted();
    kit.deploy(build::<Renamed>().upgrade::<Renamed>(|text| {
        Ok(json!({"funds": serde_json::from_str::<Old>(text)?.balance}).to_string())
    }));
    kit.invoke("wallet/w", "set", r#"{"funds":2}"#).unwrap();
    wallet! { Whole, 2, [], struct Whole(Value); }
    assert_eq!(kit.state::<Whole>("w").0, json!({"funds": 2, "note": "vip"}));

    let mut kit = noted();
    assert_put_off(write::<Later>(&mut kit, json!({"balance": 2})), "`note` is stored");
    kit.deploy(build::<Later>().upgrade::<Later>(|text| {
        Ok(json!({"balance": serde_json::from_str::<Noted>(text)?.balance}).to_string())
    }));
    kit.invoke("wallet/w", "set", r#"{"balance":2}"#).unwrap();
    assert_eq!(kit.state::<Whole>("w").0, json!({"balance": 2}));
}

#[test]
fn a_build_that_could_change_a_carried_field_unawares_writes_nothing() {
    wallet! { Open, 1, [], struct Open { balance: u64, #[serde(flatten)] rest: BTreeMap<String, String> } }
    wallet! { Clash, 1, [], #[serde(tag = "note")] struct Clash { balance: u64 } }
    let mut kit = noted();
    assert_put_off(write::<Open>(&mut kit, json!({"balance": 2})), "no flattened field");
    assert_put_off(write::<Clash>(&mut kit, json!({"balance": 2})), "would overwrite it");
    assert_eq!(kit.state::<Noted>("w"), vip(1));
}

#[test]
fn carried_fields_count_towards_the_size_of_a_state() {
    let mut kit = TestKit::new(build::<Noted>());
    let note = "x".repeat(STATE_BYTES - r#"{ "note":"","balance":1}"#.len());
    kit.store::<Noted>("w", 1, Noted { balance: 1, note });
    write::<Old>(&mut kit, json!({"balance": 9})).unwrap();
    let answer = write::<Old>(&mut kit, json!({"balance": 10}));
    assert!(matches!(answer, Err(Rejection::Failed(why)) if why.contains("over the limit")));
}

#[test]
fn a_deletion_erases_a_carried_field_and_one_that_is_written_afterwards_is_kept() {
    let mut kit = noted();
    kit.invoke("wallet/w", "set_later", (1, json!(vip(5)).to_string())).unwrap();
    kit.invoke("wallet/w", "set_later", (2, r#"{"balance":0}"#)).unwrap();
    kit.deploy(build::<Old>());
    kit.delete("wallet/w").unwrap();
    assert!(kit.export::<Noted>().is_empty());
    for app in [build::<Noted>(), build::<Old>()] {
        kit.deploy(app);
        kit.advance(DAY);
    }
    assert_eq!(kit.state::<Noted>("w"), vip(0));
}

/// It also pins the stored form.
#[test]
fn the_sample_check_passes_just_what_is_marked() {
    let check = |text: &'static str| {
        let (entity, stored_as) =
            (Entity::new("wallet", "w").unwrap(), StoredAs::State { schema: 1 });
        build::<Old>().read_sample(&[StoredValue {
            entity,
            entity_schema: 1,
            stored_as,
            bytes: text.into(),
        }])
    };
    assert_eq!(check(r#"{ "a":1, "note":"x","balance":1}"#), Ok(()));
    for text in [r#"{"balance":1,"note":"x"}"#, r#"{ "a":1,"balance":1,"note":"x"}"#] {
        assert!(check(text).unwrap_err().contains("`note`"), "{text}");
    }
    assert!(check(r#"{ "a":1"#).unwrap_err().contains("EOF"));
}

#[test]
fn only_the_stored_name_of_a_structs_own_field_can_be_named() {
    wallet! { Nested, 1, ["inner.note"], struct Nested { inner: Noted } }
    wallet! { Inner, 1, ["note"], struct Inner { inner: Noted } }
    wallet! { Aliased, 1, ["note"], struct Aliased { #[serde(alias = "note")] memo: String } }
    wallet! { Flat, 1, ["note"], struct Flat { #[serde(flatten)] inner: Noted } }
    wallet! { List, 1, ["note"], struct List(Vec<Noted>); }
    for (register, cause) in [
        (build::<Nested> as fn() -> App, "`inner.note` is not the stored name of a top-level"),
        (build::<Inner>, "`note` is not"),
        (build::<Aliased>, "`note` is not"),
        (build::<Flat>, "only a struct with no flattened field"),
        (build::<List>, "only a struct"),
    ] {
        let panic = std::panic::catch_unwind(register).err().expect(cause);
        assert!(panic.downcast_ref::<String>().unwrap().contains(cause), "{cause}");
    }
}
