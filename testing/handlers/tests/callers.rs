//! Which token a handler is told has called it.

use serde::{Deserialize, Serialize};
use twinrun_handler::author::testing::{TestKit, json};
use twinrun_handler::author::*;

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
struct Book {
    signed_by: Vec<Option<String>>,
}

impl State for Book {
    const TYPE: &'static str = "book";
}

async fn who(cx: Context<Book>, (): ()) -> Result<Option<String>> {
    Ok(cx.caller().map(|token| token.name().to_owned()))
}

async fn sign(cx: Context<Book>, (): ()) -> Result<()> {
    let name = who(cx.clone(), ()).await?;
    cx.state().await.signed_by.push(name);
    Ok(())
}

async fn pass_round(cx: Context<Book>, (): ()) -> Result<()> {
    cx.call("called", sign, ()).await?;
    cx.send("sent", sign, ());
    cx.send_after(HOUR, sign, ());
    sign(cx, ()).await
}

#[test]
fn a_call_a_query_and_a_callee_have_the_clients_token_and_a_send_has_none() {
    let app = App::new().public("pass_round", pass_round).internal("sign", sign).query("who", who);
    let mut kit = TestKit::new(app);
    assert_eq!(kit.query("book/a", "who", ()), Ok(json!("test")));
    kit.call_as("maker").invoke("book/a", "pass_round", ()).unwrap();
    kit.advance(HOUR);
    let (signed, maker) = (|key| kit.state::<Book>(key).signed_by, || Some("maker".to_owned()));
    assert_eq!(signed("a"), [maker(), None]);
    assert_eq!(signed("called"), [maker()]);
    assert_eq!(signed("sent"), [None]);
}
