//! Cancelling a timer and deleting an entity, as a handler's author meets them.

use serde::{Deserialize, Serialize};
use twinrun_handler::author::testing::{TestKit, json};
use twinrun_handler::author::*;

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
struct Alarm {
    rings: u64,
    timer: Option<TimerId>,
}

impl State for Alarm {
    const TYPE: &'static str = "alarm";
}

type Cx = Context<Alarm>;

async fn set(cx: Cx, (): ()) -> Result<TimerId> {
    let timer = cx.send_after(HOUR, ring, ());
    cx.state().await.timer = Some(timer);
    Ok(timer)
}

async fn ring(cx: Cx, (): ()) -> Result<()> {
    cx.state().await.rings += 1;
    cx.emit("rang");
    Ok(())
}

async fn cancel(cx: Cx, (timer, commits): (TimerId, bool)) -> Result<()> {
    cx.cancel(timer);
    if commits { Ok(()) } else { Err(Error::decline("no")) }
}

async fn delete(cx: Cx, (): ()) -> Result<()> {
    cx.delete();
    cx.state().await.rings += 100;
    cx.emit("deleted");
    Ok(())
}

fn kit() -> TestKit {
    let app = App::new().public("set", set).public("ring", ring).public("cancel", cancel);
    TestKit::new(app.public("delete", delete).public("touch", async |_: Cx, (): ()| Ok(())))
}

#[test]
fn only_a_commit_of_its_own_entity_cancels_a_timer() {
    let mut kit = kit();
    let timers = [(); 4].map(|()| kit.invoke("alarm/a", "set", ()).unwrap());
    kit.invoke("alarm/a", "cancel", (&timers[0], true)).unwrap();
    kit.invoke("alarm/a", "cancel", (&timers[1], false)).unwrap_err();
    kit.invoke("alarm/b", "cancel", (&timers[2], true)).unwrap();
    kit.advance(DAY);
    kit.invoke("alarm/a", "cancel", (&timers[3], true)).unwrap();
    assert_eq!(kit.state::<Alarm>("a").rings, 3);
}

#[test]
fn a_deleted_entity_starts_again_from_its_default() {
    let mut kit = kit();
    kit.invoke("alarm/a", "ring", ()).unwrap();
    kit.invoke("alarm/a", "set", ()).unwrap();
    kit.invoke("alarm/a", "delete", ()).unwrap();
    kit.invoke("alarm/a", "touch", ()).unwrap();
    assert_eq!(kit.state::<Alarm>("a"), Alarm::default());
    kit.advance(DAY);
    assert_eq!(kit.state::<Alarm>("a"), Alarm { rings: 1, timer: None });
    assert_eq!(kit.events::<Alarm>("a"), [json!("deleted"), json!("rang")]);
}
