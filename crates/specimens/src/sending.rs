//! Handlers that make many sends, one that takes down its workers, or one that pays and fails.

use serde::{Deserialize, Serialize};
use twinrun_ledger::BankPayout;
use twinrun_sdk::{App, Context, Key, Outcome, Result};

use crate::Specimen;

#[derive(Serialize, Deserialize)]
pub struct Burst {
    pub to: Key,
    pub count: u64,
}

pub fn add_to(app: App) -> App {
    app.public("burst", burst)
        .internal("take", take)
        .public("send_abort", send_abort)
        .internal("sent_abort", sent_abort)
        .public("send_payment", send_payment)
        .internal("pay_and_panic", pay_and_panic)
        .repair("payment_orphaned", payment_orphaned)
}

/// The send cannot bounce by itself, as its receiver pays before it fails.
async fn send_payment(cx: Context<Specimen>, to: Key) -> Result<()> {
    cx.send(&to, pay_and_panic, ()).bounce(crate::sound::refused);
    Ok(())
}

async fn pay_and_panic(cx: Context<Specimen>, (): ()) -> Result<()> {
    let (account, reference) = (cx.key().into(), String::new());
    let amount = 1.try_into().expect("one is a valid amount");
    let payout = BankPayout { account, reference, amount, destination: "x".into() };
    let _state = cx.state().await;
    let _outcome = cx.effect_now(payout, crate::sound::wired, payment_orphaned).await;
    panic!("it fails after it has paid")
}

async fn payment_orphaned(cx: Context<Specimen>, _: Outcome<BankPayout>) -> Result<()> {
    cx.state().await.count("orphaned");
    Ok(())
}

async fn send_abort(cx: Context<Specimen>, bounces: bool) -> Result<()> {
    let send = cx.send("doomed", sent_abort, ());
    if bounces {
        send.bounce(crate::sound::refused);
    }
    Ok(())
}

async fn sent_abort(_: Context<Specimen>, (): ()) -> Result<()> {
    std::process::abort()
}

/// Sends its next numbers.
async fn burst(cx: Context<Specimen>, Burst { to, count }: Burst) -> Result<()> {
    let mut sender = cx.state().await;
    for _ in 0..count {
        sender.count("sent");
        cx.send(&to, take, sender.tally["sent"]);
    }
    Ok(())
}

/// Counts the numbers of one sender, and those that come out of turn.
async fn take(cx: Context<Specimen>, number: u64) -> Result<()> {
    let mut receiver = cx.state().await;
    receiver.count("taken");
    if receiver.tally["taken"] != number {
        receiver.count("out of turn");
    }
    Ok(())
}
