//! The tills as a worker runs them.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinrun_handler::{App, Context, Finding, Outcome, Result, State};
use twinrun_ledger::{Amount, BankPayout};
use twinrun_proto::Name;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Order {
    /// Its client's key.
    pub id: usize,
    /// When this run of the client's call began.
    pub run: u64,
    pub from: Name,
    pub to: Name,
    pub delay: Duration,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct Till {
    /// The order and the run of each debit or credit, and its amount.
    pub lines: Vec<(usize, u64, i64)>,
}

impl State for Till {
    const TYPE: &'static str = "till";
}

/// In the order in which clients take turns at them.
pub const CALLS: [&str; 5] = ["move", "transfer", "remit", "relay", "schedule"];

pub fn register(app: App) -> App {
    app.public("move", move_at_once)
        .public("transfer", transfer)
        .public("remit", remit)
        .public("relay", relay)
        .public("schedule", schedule)
        .internal("debit", debit)
        .internal("credit", credit)
        .outcome("remitted", remitted)
        .outcome("paid", paid)
}

fn begin(cx: &Context<Till>, order: Order) -> Order {
    Order { run: cx.now().0, ..order }
}

fn payout(step: &str, order: &Order) -> BankPayout {
    BankPayout {
        account: Till::TYPE.into(),
        reference: format!("{step} {} {}", order.id, order.run),
        amount: Amount::try_from(1).expect("it is positive"),
        destination: serde_json::to_string(order).expect("an order is plain data"),
    }
}

async fn move_at_once(cx: Context<Till>, order: Order) -> Result<()> {
    let order = begin(&cx, order);
    cx.state().await.lines.push((order.id, order.run, -1));
    Ok(cx.call(&order.to, credit, order.clone()).await?)
}

async fn transfer(cx: Context<Till>, order: Order) -> Result<()> {
    debit(cx.clone(), begin(&cx, order)).await
}

/// Its outcome handler makes the transfer.
async fn remit(cx: Context<Till>, order: Order) -> Result<()> {
    cx.effect(payout("remit", &begin(&cx, order)), remitted);
    Ok(())
}

/// The other till makes the transfer, the other way.
async fn relay(cx: Context<Till>, order: Order) -> Result<()> {
    let (from, to) = (order.to.clone(), order.from.clone());
    cx.send(&from, debit, Order { from: from.clone(), to, ..begin(&cx, order) });
    Ok(())
}

async fn schedule(cx: Context<Till>, order: Order) -> Result<()> {
    cx.send_after(order.delay, debit, begin(&cx, order));
    Ok(())
}

async fn debit(cx: Context<Till>, order: Order) -> Result<()> {
    cx.state().await.lines.push((order.id, order.run, -1));
    cx.send(&order.to, credit, order.clone());
    Ok(())
}

async fn credit(cx: Context<Till>, order: Order) -> Result<()> {
    cx.state().await.lines.push((order.id, order.run, 1));
    cx.effect(payout("credit", &order), paid);
    Ok(())
}

async fn remitted(cx: Context<Till>, outcome: Outcome<BankPayout>) -> Result<()> {
    if outcome.finding != Finding::Performed {
        return Ok(());
    }
    debit(cx, serde_json::from_str(&outcome.effect.destination).expect("it holds the order")).await
}

async fn paid(_: Context<Till>, _: Outcome<BankPayout>) -> Result<()> {
    Ok(())
}
