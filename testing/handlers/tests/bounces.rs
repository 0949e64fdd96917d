//! Which sends the test kit gives back to their senders.

use serde::{Deserialize, Serialize};
use twinrun_handler::author::testing::{Rejection, Reply, TestKit};
use twinrun_handler::author::*;

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Wallet {
    refunds: u32,
}

impl State for Wallet {
    const TYPE: &'static str = "wallet";
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Pay;

impl Effect for Pay {
    const SERVICE: &'static str = "bank";
    type Request = Bytes;
    type Answer = Bytes;

    fn request(&self) -> Bytes {
        Bytes::new()
    }

    fn judge(answer: &Bytes) -> Finding {
        if answer == "paid" { Finding::Performed } else { Finding::Refused }
    }
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Order {
    pays: bool,
    panics: bool,
}

async fn order(cx: Context<Wallet>, order: Order) -> Result<()> {
    cx.send("gateway", disburse, order).bounce(refund);
    Ok(())
}

async fn disburse(cx: Context<Wallet>, order: Order) -> Result<()> {
    if order.pays {
        cx.effect_now(Pay, hear, hear).await;
    }
    assert!(!order.panics);
    Err(Error::decline("closed"))
}

async fn hear(_: Context<Wallet>, _: Outcome<Pay>) -> Result<()> {
    Ok(())
}

async fn refund(cx: Context<Wallet>, _: Bounced<Order>) -> Result<()> {
    cx.state().await.refunds += 1;
    Ok(())
}

#[test]
fn a_send_that_may_have_paid_is_parked_and_not_bounced() {
    for (answer, panics, refunds) in [
        (None, true, 1),
        (None, false, 1),
        (Some("refused"), false, 1),
        (Some("paid"), true, 0),
        (Some("paid"), false, 0),
    ] {
        let pays = answer.is_some();
        let app = App::new().public("order", order).internal("disburse", disburse);
        let app = app.bounce("refund", refund).outcome("hear", hear).repair("repair", hear);
        let mut kit = TestKit::new(app);
        kit.service("bank", move |_: Bytes| Reply::Now(Bytes::from(answer.unwrap())));
        match (kit.invoke("wallet/ann", "order", Order { pays, panics }), refunds) {
            (Err(Rejection::Bounced { .. }), 1) | (Err(Rejection::Pending { .. }), 0) => {}
            other => panic!("{other:?}"),
        }
        kit.advance(MINUTE);
        let ended = (kit.state::<Wallet>("ann").refunds, kit.parked().len() as u32);
        assert_eq!((ended, kit.calls_to("bank")), ((refunds, 1 - refunds), pays.into()));
    }
}
