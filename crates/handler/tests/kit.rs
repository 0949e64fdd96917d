//! Atomic calls and competing invocations in the test kit.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use twinrun_handler::author::*;
use twinrun_handler::http::{HttpRequest, HttpResponse};
use twinrun_handler::testing::{Rejection, Reply, TestKit, json};

#[derive(Default, Serialize, Deserialize)]
struct Page(String);

impl State for Page {
    const TYPE: &'static str = "page";
}

#[derive(Serialize, Deserialize)]
struct Notice;

impl Effect for Notice {
    const SERVICE: &'static str = "outside";
    type Request = HttpRequest;
    type Answer = HttpResponse;

    fn request(&self) -> HttpRequest {
        HttpRequest::post("/")
    }

    fn judge(_: &HttpResponse) -> Finding {
        Finding::Performed
    }
}

impl Lookup for Notice {
    const SERVICE: &'static str = "outside";
    type Request = HttpRequest;
    type Answer = HttpResponse;
    type Output = ();

    fn request(self) -> HttpRequest {
        HttpRequest::get("/")
    }

    fn interpret(_: HttpResponse) -> Result<(), Unavailable> {
        Ok(())
    }
}

async fn write(cx: Context<Page>, text: String) -> Result<()> {
    cx.state().await.0 += &text;
    Ok(())
}

/// Does all that a callee may, and then declines if its key is `no`.
async fn announce(cx: Context<Page>, (): ()) -> Result<()> {
    cx.emit(&1);
    cx.send("log", write, cx.key().to_owned());
    cx.effect(Notice, noticed);
    if cx.key() == "no" { Err(Error::decline("as asked")) } else { Ok(()) }
}

async fn noticed(cx: Context<Page>, _: Outcome<Notice>) -> Result<()> {
    write(cx, "!".into()).await
}

/// Calls one after the other, so that it has to borrow several times.
async fn announce_all(cx: Context<Page>, (keys, insists): (Vec<String>, bool)) -> Result<()> {
    cx.lookup(Notice).await?;
    for key in keys {
        cx.call(&key, announce, ()).await.or_else(|no| if insists { Err(no) } else { Ok(()) })?;
    }
    Ok(())
}

async fn call_twice(cx: Context<Page>, (): ()) -> Result<()> {
    cx.call("log", write, cx.key().to_owned()).await?;
    Ok(cx.call("log", write, cx.key().to_uppercase()).await?)
}

async fn send_twice(cx: Context<Page>, (): ()) -> Result<()> {
    cx.send("log", write, cx.key().to_owned());
    cx.send("log", write, cx.key().to_uppercase());
    Ok(())
}

fn kit(seed: u64) -> TestKit {
    let app = App::new()
        .public("write", write)
        .public("announce_all", announce_all)
        .public("call_twice", call_twice)
        .public("send_twice", send_twice)
        .internal("announce", announce)
        .outcome("noticed", noticed);
    let mut kit = TestKit::with(app, 3, seed);
    kit.service("outside", |_: HttpRequest| Reply::Now(HttpResponse::new(200, "")));
    kit
}

#[test]
fn the_events_sends_and_effects_of_a_call_happen_only_if_it_commits() {
    let mut kit = kit(0);
    let traces = |kit: &TestKit| {
        let events = ["b", "no", "c"].map(|key| kit.events::<Page>(key).len());
        (events, kit.state::<Page>("log").0, kit.state::<Page>("c").0, kit.calls_to("outside"))
    };
    let declined = kit.invoke("page/a", "announce_all", (["b", "no", "c"], true));
    assert_eq!(declined, Err(Rejection::Declined("as asked".into())));
    assert_eq!(traces(&kit), ([0, 0, 0], "".into(), "".into(), 1));

    kit.invoke("page/a", "announce_all", (["b", "no", "c"], false)).unwrap();
    assert_eq!(traces(&kit), ([1, 0, 1], "bc".into(), "!".into(), 4));
}

#[test]
fn a_call_is_refused_if_it_borrows_too_much() {
    let mut kit = kit(0);
    for key in ["b", "c", "d"] {
        kit.store::<Page>(key, 1, "x".repeat(limits::BORROWED_BYTES / 3));
    }
    kit.invoke("page/a", "announce_all", (["b", "c"], true)).unwrap();
    let refused = kit.invoke("page/a", "announce_all", (["b", "c", "d"], true));
    assert!(matches!(&refused, Err(Rejection::Refused(why)) if why.contains("bytes in all")));
}

#[test]
fn seeds_reach_every_order_that_a_cluster_may_choose_and_no_other() {
    let order = |handler, seed| {
        let mut kit = kit(seed);
        let invocations = ["page/a", "page/b"].map(|entity| (entity, handler, json!(null)));
        let results = kit.interleave(invocations.into_iter().chain([("page/c", "no", json!(0))]));
        assert!(matches!(results[..], [Ok(_), Ok(_), Err(_)]), "{results:?}");
        kit.state::<Page>("log").0
    };
    let orders =
        |handler| Vec::from_iter(BTreeSet::from_iter((0..80).map(|it| order(handler, it))));
    assert_eq!(orders("call_twice"), ["aAbB", "bBaA"]);
    assert_eq!(orders("send_twice"), ["aAbB", "abAB", "abBA", "bBaA", "baAB", "baBA"]);
    assert!((0..8).all(|seed| order("send_twice", seed) == order("send_twice", seed)));
}
