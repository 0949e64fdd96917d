//! Shared data, as a handler's author meets it.

use serde::{Deserialize, Serialize};
use twinrun_handler::author::limits::{SHARED_BYTES, SHARED_STATE_BYTES};
use twinrun_handler::author::testing::{Fault, FaultKind, Rejection, TestKit, json};
use twinrun_handler::author::*;

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
struct Rates {
    percent: u64,
    note: String,
}

impl State for Rates {
    const TYPE: &'static str = "rates";
    const SCHEMA: u32 = 2;
    const SHARED: bool = true;

    fn migrate(_: u32, stored: serde_json::Value) -> Result<Self> {
        Ok(Self {
            percent: stored["permille"].as_u64().unwrap_or_default() / 10,
            ..Self::default()
        })
    }
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
struct Wallet {
    last: u64,
}

impl State for Wallet {
    const TYPE: &'static str = "wallet";
}

async fn set(cx: Context<Rates>, percent: u64) -> Result<()> {
    cx.state().await.percent = percent;
    Ok(())
}

async fn annotate(cx: Context<Rates>, bytes: usize) -> Result<()> {
    cx.state().await.note = "x".repeat(bytes);
    Ok(())
}

async fn look(cx: Context<Wallet>, key: String) -> Result<u64> {
    Ok(cx.shared::<Rates>(&key).await.percent)
}

async fn keep(cx: Context<Wallet>, key: String) -> Result<u64> {
    let percent = look(cx.clone(), key).await?;
    cx.state().await.last = percent;
    Ok(percent)
}

async fn set_between_looks(cx: Context<Wallet>, percent: u64) -> Result<[u64; 3]> {
    let before = look(cx.clone(), "main".into()).await?;
    cx.call("main", set, percent).await?;
    let in_callee = cx.call("other", keep, "main".to_owned()).await?;
    Ok([before, in_callee, look(cx, "main".into()).await?])
}

fn kit() -> TestKit {
    let app = App::new()
        .public("set", set)
        .internal("amend", set)
        .public("annotate", annotate)
        .public("look_at_itself", async |cx: Context<Rates>, ()| {
            Ok(cx.shared::<Rates>(cx.key()).await.percent)
        })
        .deletion(async |_: Context<Rates>, ()| Ok(()))
        .query("look", look)
        .public("keep", keep)
        .internal("keep_too", keep)
        .public("set_between_looks", set_between_looks);
    TestKit::new(app)
}

#[track_caller]
fn assert_fails(ended: Result<serde_json::Value, Rejection>, cause: &str) {
    assert!(matches!(&ended, Err(Rejection::Failed(why)) if why.contains(cause)), "{ended:?}");
}

#[test]
fn a_read_gives_the_last_write_or_the_default_and_commits_nothing_there() {
    let mut kit = kit();
    assert_eq!(kit.invoke("wallet/ann", "keep", "main"), Ok(json!(0)));
    assert_eq!(kit.list::<Rates>(""), [""; 0]);
    for percent in [3, 4] {
        kit.invoke("rates/main", "set", percent).unwrap();
        assert_eq!(kit.invoke("wallet/ann", "keep", "main"), Ok(json!(percent)));
        assert_eq!(kit.query("wallet/bob", "look", "main"), Ok(json!(percent)));
    }
    kit.delete("rates/main").unwrap();
    assert_eq!(kit.query("wallet/bob", "look", "main"), Ok(json!(0)));
}

#[test]
fn an_invocation_and_its_callees_read_one_version_although_it_writes_another() {
    let mut kit = kit();
    kit.invoke("rates/main", "set", 3).unwrap();
    assert_eq!(kit.invoke("wallet/ann", "set_between_looks", 4), Ok(json!([3, 3, 3])));
    assert_eq!(kit.query("wallet/ann", "look", "main"), Ok(json!(4)));
}

#[test]
fn an_earlier_schema_is_migrated_and_a_later_one_is_left_to_another_build() {
    let mut kit = kit();
    kit.store::<Rates>("main", 1, json!({"permille": 70}));
    assert_eq!(kit.query("wallet/ann", "look", "main"), Ok(json!(7)));
    kit.store::<Rates>("main", 3, json!({"basis_points": 700}));
    let why = "the shared rates has schema 3, and this build knows 2";
    assert_eq!(kit.invoke("wallet/ann", "keep", "main"), Err(Rejection::Unavailable(why.into())));
}

#[test]
fn a_flipped_bit_in_one_copy_commits_nothing() {
    let mut kit = kit();
    kit.invoke("rates/main", "set", 3).unwrap();
    kit.inject(1, Fault::always(FaultKind::FlipShared));
    assert_eq!(kit.invoke("wallet/ann", "keep", "main"), Err(Rejection::Diverged));
    assert_eq!(kit.list::<Wallet>(""), [""; 0]);
}

#[test]
fn a_write_past_either_limit_fails_and_names_it() {
    let mut kit = kit();
    let limit = format!("over the limit of {SHARED_STATE_BYTES}");
    assert_fails(kit.invoke("rates/0", "annotate", SHARED_STATE_BYTES), &limit);
    let (bytes, fitting) = (SHARED_STATE_BYTES - 100, SHARED_BYTES / SHARED_STATE_BYTES);
    for nth in 0..fitting {
        kit.invoke(&format!("rates/{nth}"), "annotate", bytes).unwrap();
    }
    assert_fails(kit.invoke("rates/more", "annotate", bytes), "all shared data has");
    kit.invoke("rates/0", "set", 5).unwrap();
    kit.delete("rates/1").unwrap();
    kit.invoke("rates/more", "annotate", bytes).unwrap();
}

#[test]
fn a_type_whose_earlier_entities_pass_a_limit_cannot_be_read() {
    let mut kit = kit();
    kit.store::<Rates>("old", 2, json!({"percent": 1, "note": "x".repeat(SHARED_STATE_BYTES)}));
    assert_fails(kit.query("wallet/ann", "look", "main"), "the type rates cannot be shared");
}

#[test]
fn an_entity_cannot_read_the_copy_of_itself() {
    assert_fails(kit().invoke("rates/main", "look_at_itself", ()), "cx.state()");
}
