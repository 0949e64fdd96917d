//! The cards example, on three copies.

use std::time::Instant;

use twinrun_cards::{
    CHALLENGE_TIME, Card, FEE_ACCOUNT, Fees, HOLD_TIME, Merchant, Payment, Signed, Status, app,
};
use twinrun_sdk::http::{HttpRequest, HttpResponse};
use twinrun_sdk::service::{Call, Failure, Service};
use twinrun_sdk::testing::{IndexLookup, Rejection, Reply, TestKit, Value, json};
use twinrun_sdk::{HOUR, SECOND};

/// The card has 1,000, and a dollar costs 0.9.
fn loaded() -> TestKit {
    let mut kit = TestKit::new(app());
    kit.invoke("card/c", "load", json!({"amount": 1000})).unwrap();
    set_dollar(&mut kit, 900_000);
    kit
}

fn set_dollar(kit: &mut TestKit, rate: u64) {
    kit.invoke("rates/main", "set_rates", json!({"millionths": {"USD": rate}})).unwrap();
}

/// Gives the payment's status, or why it was declined.
fn authorize(kit: &mut TestKit, payment: &str, amount: u64, currency: &str) -> Value {
    let asked = json!({"card": "c", "merchant": "shop", "amount": amount, "currency": currency});
    let receipt = step(kit, payment, "authorize", asked).unwrap();
    receipt.get("declined_for").unwrap_or(&receipt["status"]).clone()
}

fn step(kit: &mut TestKit, payment: &str, name: &str, input: Value) -> Result<Value, Rejection> {
    kit.invoke(&format!("payment/{payment}"), name, input)
}

/// What the card, the shop and the fee account have.
fn books(kit: &TestKit) -> (u128, i128, u128) {
    let shop = kit.state::<Merchant>("shop").balance;
    (kit.state::<Card>("c").available, shop, kit.state::<Fees>(FEE_ACCOUNT).balance)
}

fn declined(reason: &str) -> Result<Value, Rejection> {
    Err(Rejection::Declined(reason.into()))
}

fn with_status(kit: &TestKit, status: Status) -> Vec<String> {
    let lookup = IndexLookup::new("payment", "by_merchant").prefix(("shop", status)).descending();
    kit.lookup(&lookup).entries.iter().map(|it| it.entity.key().into()).collect()
}

#[test]
fn a_payment_is_captured_once_at_the_rate_of_its_authorization() {
    let mut kit = loaded();
    assert_eq!(authorize(&mut kit, "p", 600, "USD"), "authorized");
    assert_eq!(books(&kit), (460, 0, 0));
    set_dollar(&mut kit, 2_000_000);
    let mut capture = |amount| step(&mut kit, "p", "capture", json!({"amount": amount}));
    assert_eq!(capture(601), declined("more_than_authorized"));
    assert_eq!(capture(500), Ok(json!({"status": "captured", "rate": 900_000})));
    assert_eq!(capture(100), declined("not_authorized"));
    assert_eq!((books(&kit), kit.timers::<Payment>("p")), ((550, 441, 9), 0));
    assert_eq!(authorize(&mut kit, "dearer", 100, "USD"), "authorized");
    assert_eq!(books(&kit).0, 350);
}

#[test]
fn refunds_in_parts_return_exactly_what_was_charged() {
    let mut kit = loaded();
    authorize(&mut kit, "p", 105, "USD");
    assert_eq!(step(&mut kit, "p", "refund", json!({})), declined("not_captured"));
    step(&mut kit, "p", "capture", json!({})).unwrap();
    kit.invoke("card/c", "set_controls", json!({"frozen": true})).unwrap();
    for _ in 0..5 {
        step(&mut kit, "p", "refund", json!({"amount": 1})).unwrap();
    }
    let mut refund = |input| step(&mut kit, "p", "refund", input);
    assert_eq!(refund(json!({"amount": 101})), declined("more_than_captured"));
    assert_eq!(refund(json!({})).unwrap()["status"], "refunded");
    assert_eq!(books(&kit), (1000, -1, 1));
}

#[test]
fn a_declined_payment_is_recorded_and_moves_no_money() {
    let mut kit = loaded();
    assert_eq!(authorize(&mut kit, "poor", 1001, "EUR"), "insufficient_funds");
    assert_eq!(authorize(&mut kit, "odd", 1, "XXX"), "unknown_currency");
    set_dollar(&mut kit, 2_000_000);
    assert_eq!(authorize(&mut kit, "vast", u64::MAX, "USD"), "too_large");
    kit.invoke("card/c", "set_controls", json!({"frozen": true})).unwrap();
    assert_eq!(authorize(&mut kit, "frozen", 1, "EUR"), "card_frozen");
    kit.invoke("merchant_status/shop", "set_status", json!({"closed": true})).unwrap();
    assert_eq!(authorize(&mut kit, "shut", 1, "EUR"), "merchant_closed");
    assert_eq!((books(&kit), with_status(&kit, Status::Declined).len()), ((1000, 0, 0), 5));
    assert_eq!(kit.events::<Payment>("poor"), [json!("declined")]);
    let again = json!({"card": "c", "merchant": "shop", "amount": 1, "currency": "EUR"});
    assert_eq!(step(&mut kit, "poor", "authorize", again), declined("payment_exists"));
}

#[test]
fn a_challenge_ends_by_its_webhook_or_by_its_deadline_and_never_by_both() {
    let mut kit = loaded();
    kit.invoke("card/c", "set_controls", json!({"challenge_above": 99})).unwrap();
    for payment in ["passed", "failed", "late"] {
        assert_eq!(authorize(&mut kit, payment, 100, "EUR"), "challenged");
    }
    assert_eq!(step(&mut kit, "passed", "capture", json!({})), declined("not_authorized"));
    kit.advance(CHALLENGE_TIME - SECOND);
    step(&mut kit, "passed", "confirm", json!({"passed": true})).unwrap();
    step(&mut kit, "failed", "confirm", json!({"passed": false})).unwrap();
    kit.advance(SECOND);
    for payment in ["passed", "failed", "late", "unknown"] {
        let again = step(&mut kit, payment, "confirm", json!({"passed": true}));
        assert_eq!(again, declined("not_challenged"));
    }
    let statuses = ["passed", "failed", "late"].map(|it| kit.state::<Payment>(it).status);
    assert_eq!(statuses, [Status::Authorized, Status::Declined, Status::Expired]);
    assert_eq!(books(&kit), (900, 0, 0));
}

#[test]
fn a_hold_is_released_once_by_a_void_or_after_seven_days() {
    let mut kit = loaded();
    for payment in ["voided", "forgotten"] {
        authorize(&mut kit, payment, 100, "EUR");
    }
    step(&mut kit, "voided", "void", Value::Null).unwrap();
    assert_eq!(step(&mut kit, "voided", "void", Value::Null), declined("not_authorized"));
    kit.advance(HOLD_TIME - SECOND);
    assert_eq!(books(&kit), (900, 0, 0));
    kit.advance(SECOND);
    assert_eq!(step(&mut kit, "forgotten", "capture", json!({})), declined("not_authorized"));
    assert_eq!((books(&kit), kit.parked().len()), ((1000, 0, 0), 0));
}

#[test]
fn the_daily_limit_starts_again_at_midnight() {
    let mut kit = loaded();
    kit.invoke("card/c", "set_controls", json!({"daily_limit": 30})).unwrap();
    authorize(&mut kit, "1", 20, "EUR");
    kit.advance(23 * HOUR);
    assert_eq!(authorize(&mut kit, "2", 11, "EUR"), "daily_limit");
    assert_eq!(authorize(&mut kit, "3", 10, "EUR"), "authorized");
    kit.advance(HOUR);
    assert_eq!(authorize(&mut kit, "4", 30, "EUR"), "authorized");
}

#[test]
fn support_finds_a_merchants_payments_by_status_and_newest_first() {
    let mut kit = loaded();
    for payment in ["b", "c", "a"] {
        authorize(&mut kit, payment, 10, "EUR");
        kit.advance(SECOND);
    }
    for payment in ["a", "b"] {
        step(&mut kit, payment, "capture", json!({})).unwrap();
    }
    assert_eq!(with_status(&kit, Status::Captured), ["a", "b"]);
    assert_eq!(with_status(&kit, Status::Authorized), ["c"]);
}

#[test]
fn a_cash_out_is_returned_only_if_it_was_refused() {
    for (status, balance, in_doubt) in [(200, 0, 0), (402, 98, 0), (500, 0, 1)] {
        let mut kit = loaded();
        authorize(&mut kit, "p", 100, "EUR");
        step(&mut kit, "p", "capture", json!({})).unwrap();
        kit.service("acquirer", move |_: HttpRequest| Reply::Now(HttpResponse::new(status, "")));
        let mut cash_out = |sum| kit.invoke("merchant/shop", "cash_out", json!({"amount": sum}));
        assert_eq!(cash_out(99), declined("insufficient_funds"));
        cash_out(98).unwrap();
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
