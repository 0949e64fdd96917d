//! Handlers of the type `mandate`, which has a standing order and is paid out when it is deleted.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinrun_ledger::BankPayout;
use twinrun_sdk::{App, Context, Error, Outcome, Result, State, TimerId};

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Mandate {
    balance: u64,
    next: Option<TimerId>,
    bequest: Option<u64>,
}

impl State for Mandate {
    const TYPE: &'static str = "mandate";
}

async fn deposit(cx: Context<Mandate>, amount: u64) -> Result<()> {
    cx.state().await.balance += amount;
    Ok(())
}

async fn refund_later(cx: Context<Mandate>, amount: u64) -> Result<()> {
    cx.send_after(Duration::from_millis(1), deposit, amount);
    Ok(())
}

/// The deletion cancels only the latest order.
async fn order(cx: Context<Mandate>, amount: u64) -> Result<()> {
    cx.state().await.next = Some(cx.send_after(Duration::from_millis(1), pay, amount));
    Ok(())
}

/// Pays 1, 2 and so on, each after the next of these delays in milliseconds.
async fn schedule(cx: Context<Mandate>, delays: Vec<u64>) -> Result<()> {
    instalment(cx, (0, delays)).await
}

async fn instalment(cx: Context<Mandate>, (nth, delays): (u64, Vec<u64>)) -> Result<()> {
    if let Some(&ms) = delays.get(nth as usize) {
        cx.send_after(Duration::from_millis(ms), instalment, (nth + 1, delays));
    }
    if nth > 0 { pay(cx, nth).await } else { Ok(()) }
}

/// The deletion sets a timer that pays this.
async fn bequeath(cx: Context<Mandate>, amount: u64) -> Result<()> {
    cx.state().await.bequest = Some(amount);
    Ok(())
}

fn payout(cx: &Context<Mandate>, amount: u64) -> Result<BankPayout> {
    let (account, reference) = (cx.key().into(), amount.to_string());
    let amount = amount.try_into().map_err(Error::decline)?;
    Ok(BankPayout { account, reference, amount, destination: "wire".into() })
}

async fn pay(cx: Context<Mandate>, amount: u64) -> Result<()> {
    cx.effect(payout(&cx, amount)?, paid);
    Ok(())
}

async fn pay_with_fee(cx: Context<Mandate>, amount: u64) -> Result<()> {
    cx.effect(payout(&cx, amount)?, pay_fee);
    Ok(())
}

async fn pay_fee(cx: Context<Mandate>, _: Outcome<BankPayout>) -> Result<()> {
    pay(cx, 1).await
}

async fn paid(_: Context<Mandate>, _: Outcome<BankPayout>) -> Result<()> {
    Ok(())
}

async fn delete(cx: Context<Mandate>, (): ()) -> Result<()> {
    let Mandate { balance, next, bequest } = std::mem::take(&mut *cx.state().await);
    if let Some(timer) = next {
        cx.cancel(timer);
    }
    if let Some(amount) = bequest {
        cx.send_after(Duration::from_millis(1), pay, amount);
    }
    if balance > 0 { pay(cx, balance).await } else { Ok(()) }
}

pub fn add_to(app: App) -> App {
    app.public("deposit", deposit)
        .public("refund_later", refund_later)
        .public("order", order)
        .public("bequeath", bequeath)
        .public("pay_with_fee", pay_with_fee)
        .public("schedule", schedule)
        .internal("instalment", instalment)
        .internal("pay", pay)
        .outcome("pay_fee", pay_fee)
        .outcome("paid", paid)
        .deletion(delete)
}
