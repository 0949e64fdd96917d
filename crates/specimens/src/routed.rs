//! Handlers of the type `pouch`, which pass coins on in each way in which money can move.
//!
//! A coin carries its own route, so a test can join any features, and then look for the coin.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinrun_ledger::BankPayout;
use twinrun_sdk::{App, Bounced, Context, Error, Finding, Index, Outcome, Result, State, TimerId};

const SOON: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Hop {
    Send,
    DelayedSend,
    Timer,
    Posting,
    Call,
    /// A send that is declined. The bounce handler goes on.
    Bounce,
    /// A payout that the bank refuses. The outcome handler goes on.
    Refusal,
    Payout,
    InlinePayout,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Coin {
    pub name: String,
    /// The hops that remain. A coin with none stays where it is.
    pub route: Vec<Hop>,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Pouch {
    coins: Vec<Coin>,
    timer: Option<TimerId>,
}

impl State for Pouch {
    const TYPE: &'static str = "pouch";
    const INDEXES: &'static [Index<'static>] = &[Index::new("by_coin", &["coins.name"])];
}

/// Makes the coin's next hop. A hop to another pouch adds a `-` to the key.
async fn forward(cx: Context<Pouch>, mut coin: Coin) -> Result<()> {
    if coin.route.is_empty() {
        return keep(cx, coin).await;
    }
    let next = format!("{}-", cx.key());
    match coin.route.remove(0) {
        Hop::Send => _ = cx.send(&next, receive, coin),
        Hop::DelayedSend => _ = cx.send(&next, receive, coin).after(SOON),
        Hop::Timer => _ = cx.send_after(SOON, receive, coin),
        Hop::Posting => cx.post(&next, collect, coin),
        Hop::Call => cx.call(&next, forward, coin).await?,
        Hop::Bounce => _ = cx.send(&next, decline, coin).bounce(take_back),
        Hop::Refusal => cx.effect(payout(&cx, &coin, "refuse"), settled),
        Hop::Payout => cx.effect(payout(&cx, &coin, "wire"), settled),
        Hop::InlinePayout => {
            let paid = cx.effect_now(payout(&cx, &coin, "wire"), settled, orphaned).await;
            if paid.finding == Finding::Refused {
                // A deletion handler would lose a coin that it kept.
                cx.send_after(SOON, receive, coin);
            }
        }
    }
    Ok(())
}

/// Its reference is the coin, as JSON.
fn payout(cx: &Context<Pouch>, coin: &Coin, destination: &str) -> BankPayout {
    BankPayout {
        account: cx.key().into(),
        reference: serde_json::json!(coin).to_string(),
        amount: 1.try_into().expect("it is positive"),
        destination: destination.into(),
    }
}

async fn keep(cx: Context<Pouch>, coin: Coin) -> Result<()> {
    cx.state().await.coins.push(coin);
    Ok(())
}

/// Sends and timers have a handler of their own, so that a pause can hold them.
async fn receive(cx: Context<Pouch>, coin: Coin) -> Result<()> {
    forward(cx, coin).await
}

async fn collect(cx: Context<Pouch>, coin: Coin) {
    forward(cx, coin).await.expect("no hop declines");
}

async fn decline(_: Context<Pouch>, _: Coin) -> Result<()> {
    Err(Error::decline("no thanks"))
}

async fn take_back(cx: Context<Pouch>, bounced: Bounced<Coin>) -> Result<()> {
    forward(cx, bounced.input).await
}

async fn settled(cx: Context<Pouch>, paid: Outcome<BankPayout>) -> Result<()> {
    if paid.finding != Finding::Refused {
        return Ok(());
    }
    forward(cx, serde_json::from_str(&paid.effect.reference).expect("it is a coin")).await
}

async fn orphaned(cx: Context<Pouch>, paid: Outcome<BankPayout>) -> Result<()> {
    settled(cx, paid).await
}

async fn plan(cx: Context<Pouch>, coin: Coin) -> Result<()> {
    cx.state().await.timer = Some(cx.send_after(SOON, receive, coin));
    Ok(())
}

/// Forwards the coin in its timer's place. If that timer ran all the same, there would be two.
async fn call_off(cx: Context<Pouch>, coin: Coin) -> Result<()> {
    let timer = cx.state().await.timer.take();
    cx.cancel(timer.ok_or_else(|| Error::decline("nothing is planned"))?);
    forward(cx, coin).await
}

async fn delete(cx: Context<Pouch>, (): ()) -> Result<()> {
    let coins = std::mem::take(&mut cx.state().await.coins);
    for coin in coins {
        forward(cx.clone(), coin).await?;
    }
    Ok(())
}

pub fn add_to(app: App) -> App {
    app.public("forward", forward)
        .public("keep", keep)
        .public("plan", plan)
        .public("call_off", call_off)
        .internal("receive", receive)
        .internal("decline", decline)
        .posting("collect", collect)
        .bounce("take_back", take_back)
        .outcome("settled", settled)
        .repair("orphaned", orphaned)
        .deletion(delete)
}
