//! Setting and cancelling a timer, as a handler's author meets it.

use serde::{Deserialize, Serialize};
use twinrun_handler::author::testing::TestKit;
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
    Ok(())
}

async fn cancel(cx: Cx, (timer, commits): (TimerId, bool)) -> Result<()> {
    cx.cancel(timer);
    if commits { Ok(()) } else { Err(Error::decline("no")) }
}

#[test]
fn only_a_commit_of_its_own_entity_cancels_a_timer() {
    let app = App::new().public("set", set).internal("ring", ring).public("cancel", cancel);
    let mut kit = TestKit::new(app);
    let timers = [(); 4].map(|()| kit.invoke("alarm/a", "set", ()).unwrap());
    kit.invoke("alarm/a", "cancel", (&timers[0], true)).unwrap();
    kit.invoke("alarm/a", "cancel", (&timers[1], false)).unwrap_err();
    kit.invoke("alarm/b", "cancel", (&timers[2], true)).unwrap();
    assert_eq!(kit.timers::<Alarm>("a"), 3);
    kit.advance(DAY);
    kit.invoke("alarm/a", "cancel", (&timers[3], true)).unwrap();
    assert_eq!(kit.state::<Alarm>("a").rings, 3);
}

#[test]
fn a_timer_for_a_set_time_rings_then_however_long_its_handler_goes_on() {
    let set_at = async |cx: Cx, time: Timestamp| {
        cx.send_at(time, ring, ());
        cx.send("b", ring, ()).after(DAY).at(time);
        cx.sleep(30 * SECOND).await;
        Ok(())
    };
    let mut kit = TestKit::new(App::new().public("set_at", set_at).internal("ring", ring));
    let rings = |kit: &TestKit| ["a", "b"].map(|key| kit.state::<Alarm>(key).rings);
    let midnight = kit.now().next_multiple_of(DAY);
    assert_eq!(midnight.unix_seconds(), 1_893_542_400);
    kit.invoke("alarm/a", "set_at", midnight).unwrap();
    kit.advance(midnight - kit.now() - SECOND);
    assert_eq!(rings(&kit), [0, 0]);
    kit.advance(SECOND);
    assert_eq!(rings(&kit), [1, 1]);
    kit.invoke("alarm/a", "set_at", Timestamp::from_unix_seconds(5)).unwrap();
    assert_eq!(rings(&kit), [2, 2], "a time that has passed is due at once");
}
