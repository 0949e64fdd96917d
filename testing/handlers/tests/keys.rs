//! No entity is created under a key that a URL cannot name, and one that has such a key works on.

use serde::{Deserialize, Serialize};
use serde_json::json;
use twinrun_handler::author::{App, Bounced, Context, Key, Result, State};
use twinrun_handler::testing::{Rejection, TestKit};

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Counter {
    count: u32,
    bounced: u32,
    friend: Option<Key>,
}

impl State for Counter {
    const TYPE: &'static str = "counter";
}

async fn befriend(cx: Context<Counter>, friend: Key) -> Result<()> {
    cx.state().await.friend = Some(friend);
    Ok(())
}

async fn greet(cx: Context<Counter>, (): ()) -> Result<()> {
    let friend = cx.state().await.friend.clone().expect("it has a friend");
    cx.send(&friend, count, friend.clone()).bounce(note_bounce);
    Ok(())
}

async fn count(cx: Context<Counter>, _: Key) -> Result<()> {
    cx.state().await.count += 1;
    Ok(())
}

async fn note_bounce(cx: Context<Counter>, _: Bounced<Key>) -> Result<()> {
    cx.state().await.bounced += 1;
    Ok(())
}

#[test]
fn a_key_of_dots_reaches_an_entity_that_exists_and_creates_none() {
    let app = App::new().public("befriend", befriend).public("greet", greet);
    let mut kit = TestKit::new(app.internal("count", count).bounce("note_bounce", note_bounce));
    let stored = json!({"count": 0, "bounced": 0, "friend": ".."});
    kit.store::<Counter>("ann", 1, &stored);

    assert!(kit.invoke("counter/bob", "befriend", "..").is_err());
    assert!(kit.invoke("counter/..", "befriend", "ann").is_err());
    assert!(matches!(kit.invoke("counter/ann", "greet", ()), Err(Rejection::Bounced { .. })));
    assert_eq!((kit.state::<Counter>("ann").bounced, kit.state::<Counter>("..").count), (1, 0));

    kit.store::<Counter>("..", 1, &stored);
    kit.invoke("counter/ann", "greet", ()).unwrap();
    kit.invoke("counter/..", "greet", ()).unwrap();
    assert_eq!((kit.state::<Counter>("ann").bounced, kit.state::<Counter>("..").count), (1, 2));
}
