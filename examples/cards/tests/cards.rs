//! The cards example, on three copies.

use std::time::Instant;

use twinrun_cards::{Card, HOLD_TIME, Merchant, Signed, app};
use twinrun_sdk::http::{HttpRequest, HttpResponse};
use twinrun_sdk::service::{Call, Failure, Service};
use twinrun_sdk::testing::{Rejection, Reply, TestKit, Value, json};
use twinrun_sdk::{DAY, HOUR, SECOND};

fn loaded() -> TestKit {
    let mut kit = TestKit::new(app());
    kit.invoke("card/c", "load", json!({"amount": 100})).unwrap();
    kit
}

/// The shop has captured 40 from the card.
fn charged() -> TestKit {
    let mut kit = loaded();
    hold(&mut kit, 40).unwrap();
    capture(&mut kit, 1, 40).unwrap();
    kit
}

fn hold(kit: &mut TestKit, amount: u64) -> Result<Value, Rejection> {
    kit.invoke("card/c", "hold", json!({"merchant": "shop", "amount": amount}))
}

fn capture(kit: &mut TestKit, hold: u64, amount: u64) -> Result<Value, Rejection> {
    kit.invoke("card/c", "capture", json!({"hold": hold, "amount": amount}))
}

/// What the card has available, and the shop's balance.
fn books(kit: &TestKit) -> (u64, u64) {
    (kit.state::<Card>("c").available(), kit.state::<Merchant>("shop").balance)
}

fn declined(reason: &str) -> Result<Value, Rejection> {
    Err(Rejection::Declined(reason.into()))
}

#[test]
fn a_hold_is_captured_once_and_the_rest_is_released() {
    let mut kit = loaded();
    assert_eq!(hold(&mut kit, 60), Ok(json!({"hold": 1})));
    assert_eq!(hold(&mut kit, 41), declined("insufficient_funds"));
    assert_eq!(capture(&mut kit, 1, 61), declined("more_than_held"));
    assert_eq!(capture(&mut kit, 1, 50), Ok(json!({"available": 50})));
    assert_eq!(capture(&mut kit, 1, 10), declined("no_such_hold"));
    kit.advance(HOLD_TIME);
    assert_eq!((books(&kit), kit.parked().len()), ((50, 50), 0));
}

#[test]
fn a_hold_that_is_voided_or_captured_leaves_no_timer() {
    let mut kit = loaded();
    for amount in [10, 20, 30] {
        hold(&mut kit, amount).unwrap();
    }
    assert_eq!(kit.invoke("card/c", "void", json!({"hold": 1})), Ok(json!({"available": 50})));
    assert_eq!(kit.invoke("card/c", "void", json!({"hold": 1})), declined("no_such_hold"));
    capture(&mut kit, 2, 20).unwrap();
    assert_eq!(kit.timers::<Card>("c"), 1);
    kit.advance(HOLD_TIME);
    assert_eq!(kit.query("card/c", "funds", ()), Ok(json!({"available": 80})));
}

#[test]
fn a_hold_expires_after_seven_days() {
    let mut kit = loaded();
    hold(&mut kit, 60).unwrap();
    kit.advance(7 * DAY - SECOND);
    assert_eq!(books(&kit), (40, 0));
    kit.advance(SECOND);
    assert_eq!(books(&kit), (100, 0));
    assert_eq!(capture(&mut kit, 1, 60), declined("no_such_hold"));
}

#[test]
fn the_daily_limit_starts_again_at_midnight() {
    let mut kit = loaded();
    kit.invoke("card/c", "set_limit", json!({"per_day": 30})).unwrap();
    hold(&mut kit, 20).unwrap();
    kit.advance(23 * HOUR);
    assert_eq!(hold(&mut kit, 11), declined("daily_limit"));
    hold(&mut kit, 10).unwrap();
    kit.advance(HOUR);
    assert_eq!(hold(&mut kit, 30), Ok(json!({"hold": 3})));
}

#[test]
fn a_refund_bounces_from_a_closed_card() {
    let mut kit = charged();
    let refund = json!({"card": "c", "amount": 10});
    kit.invoke("merchant/shop", "refund", &refund).unwrap();
    assert_eq!(books(&kit), (70, 30));

    kit.invoke("card/c", "close", json!({})).unwrap();
    let answer = kit.invoke("merchant/shop", "refund", &refund);
    assert!(matches!(answer, Err(Rejection::Bounced { .. })), "{answer:?}");
    assert_eq!((books(&kit), kit.state::<Merchant>("shop").bounced_refunds), ((70, 30), 1));
    assert_eq!(hold(&mut kit, 1), declined("card_closed"));
}

#[test]
fn a_cash_out_is_returned_only_if_it_was_refused() {
    for (status, balance, in_doubt) in [(200, 0, 0), (402, 40, 0), (500, 0, 1)] {
        let mut kit = charged();
        kit.service("acquirer", move |_: HttpRequest| Reply::Now(HttpResponse::new(status, "")));
        kit.invoke("merchant/shop", "cash_out", json!({"amount": 40})).unwrap();
        assert_eq!((books(&kit).1, kit.effects_in_doubt().len()), (balance, in_doubt));
    }
}

#[tokio::test]
async fn a_request_is_signed_with_its_idempotency_key() {
    struct Mirror;

    impl Service for Mirror {
        type Request = HttpRequest;
        type Answer = HttpRequest;

        async fn call(&self, request: HttpRequest, _: &Call) -> Result<HttpRequest, Failure> {
            Ok(request)
        }
    }

    let call =
        Call::effect("000100000000000000000000000000000002".parse().unwrap(), Instant::now());
    let request = HttpRequest::post("/cash-outs").json(&json!({"amount": 5}));
    let sent = Signed::new(Mirror, b"secret").call(request, &call).await.unwrap();
    // From `openssl dgst -sha256 -hmac secret`.
    let expected = "955c8fc8e9ef6b304e02d485e808353b6346edab50efcbf5dfdc62edc60f27b7";
    assert_eq!(sent.headers.last(), Some(&("x-signature".into(), expected.into())));
}
