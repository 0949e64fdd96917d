//! Read-only handlers, as their author meets them.

use serde::{Deserialize, Serialize};
use twinrun_handler::author::testing::{Fault, FaultKind, Rejection, TestKit, json};
use twinrun_handler::author::*;

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
struct Counter {
    count: u64,
    #[serde(default)]
    added_in_schema_2: bool,
}

impl State for Counter {
    const TYPE: &'static str = "counter";
    const SCHEMA: u32 = 2;
}

type Cx = Context<Counter>;

async fn add(cx: Cx, (): ()) -> Result<()> {
    cx.state().await.count += 1;
    Ok(())
}

async fn times(cx: Cx, factor: u64) -> Result<serde_json::Value> {
    let product = cx.state().await.count.checked_mul(factor);
    Ok(json!({"product": product.ok_or(Error::decline("overflow"))?}))
}

fn app() -> App {
    App::new().public("add", add).query("times", times)
}

#[test]
fn a_query_reads_a_new_a_written_and_a_migrated_state() {
    let mut kit = TestKit::new(app());
    assert_eq!(kit.query("counter/c", "times", 3), Ok(json!({"product": 0})));
    kit.invoke("counter/c", "add", ()).unwrap();
    assert_eq!(kit.query("counter/c", "times", 3), Ok(json!({"product": 3})));
    kit.store::<Counter>("c", 1, json!({"count": 2}));
    assert_eq!(kit.query("counter/c", "times", 3), Ok(json!({"product": 6})));
    assert_eq!(
        kit.query("counter/c", "times", u64::MAX),
        Err(Rejection::Declined("overflow".into()))
    );
}

#[test]
fn queries_and_other_handlers_cannot_stand_in_for_each_other() {
    let mut kit = TestKit::new(app());
    assert!(matches!(kit.query("counter/c", "add", ()), Err(Rejection::Refused(_))));
    assert!(matches!(kit.invoke("counter/c", "times", 1), Err(Rejection::Refused(_))));
}

#[test]
fn a_query_that_writes_fails_and_says_how() {
    let app = app()
        .query("changes", add)
        .query("emits", async |cx: Cx, (): ()| {
            cx.emit(&1);
            Ok(())
        })
        .query("sends", async |cx: Cx, (): ()| Ok(_ = cx.send("c", add, ())));
    let mut kit = TestKit::new(app);
    for (name, cause) in [("changes", "change its state"), ("emits", "emit"), ("sends", "send")] {
        let ended = kit.query("counter/c", name, ());
        assert!(matches!(&ended, Err(Rejection::Failed(why)) if why.contains(cause)), "{ended:?}");
    }
    assert_eq!(kit.state::<Counter>("c"), Counter::default());
}

#[test]
fn one_wrong_copy_keeps_a_query_from_answering() {
    for kind in [FaultKind::WrongResult, FaultKind::FlipRead] {
        let mut kit = TestKit::new(app());
        kit.inject(1, Fault::always(kind));
        assert_eq!(kit.query("counter/c", "times", 3), Err(Rejection::Diverged), "{kind:?}");
    }
}
