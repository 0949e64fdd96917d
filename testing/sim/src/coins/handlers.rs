//! The pouches as a worker runs them. A coin carries its own route, so it can join any features.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinrun_handler::{App, Bounced, Context, Error, Finding, Outcome, Result, State, TimerId};
use twinrun_ledger::{Amount, BankPayout};
use twinrun_proto::{Name, Timestamp};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Hop {
    Send(Name),
    DelayedSend(Name, Duration),
    Timer(Duration),
    Posting(Name),
    Call(Name),
    /// A send that is declined. The bounce handler goes on.
    Bounce(Name),
    /// A payout that the bank refuses. The outcome handler goes on.
    Refusal,
    /// It waits in this pouch until a client releases it, or deletes the pouch. If it has a time, a timer
    /// releases it then, unless that was cancelled.
    Rest(Name, Option<Duration>),
    Payout,
    InlinePayout,
}

impl Hop {
    /// The other pouch that it involves.
    pub fn pouch(&self) -> Option<&Name> {
        match self {
            Self::Send(to) | Self::DelayedSend(to, _) | Self::Posting(to) => Some(to),
            Self::Call(to) | Self::Bounce(to) | Self::Rest(to, _) => Some(to),
            Self::Timer(_) | Self::Refusal | Self::Payout | Self::InlinePayout => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Coin {
    pub id: usize,
    /// The hops that remain. A coin with none stays where it is.
    pub route: Vec<Hop>,
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Pouch {
    /// The clients' calls that have committed here, by their numbers.
    pub calls: Vec<usize>,
    pub held: Vec<usize>,
    pub resting: Vec<(Coin, Option<TimerId>)>,
    /// The coins that it has paid out.
    pub receipts: Vec<usize>,
    /// Those that an invocation paid out, and which then did not commit.
    pub repairs: Vec<usize>,
}

impl State for Pouch {
    const TYPE: &'static str = "pouch";
}

/// A client's call. Those that mint a coin bring its route.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ask {
    pub call: usize,
    pub coin: Coin,
}

/// Its time tells two runs of one call apart.
#[derive(Serialize, Deserialize)]
pub struct Reply {
    pub has_run: bool,
    pub at: Timestamp,
}

pub fn register(app: App) -> App {
    app.public("mint", mint)
        .public("release", release)
        .query("has_run", has_run)
        .deletion(delete)
        .internal("forward", forward)
        .internal("rest", rest)
        .internal("wake", wake)
        .internal("decline", decline)
        .posting("collect", collect)
        .bounce("take_back", take_back)
        .outcome("settled", settled)
        .repair("orphaned", orphaned)
}

pub fn reference_of(coin: usize) -> String {
    format!("coin {coin}")
}

pub fn coin_in(reference: &str) -> Option<usize> {
    reference.strip_prefix("coin ")?.parse().ok()
}

/// The coin of a payout or of a refusal.
pub fn coin_behind(reference: &str) -> Option<usize> {
    coin_in(reference)
        .or_else(|| reference.strip_prefix("refusal ")?.split(' ').next()?.parse().ok())
}

async fn mint(cx: Context<Pouch>, Ask { call, coin }: Ask) -> Result<Reply> {
    cx.state().await.calls.push(call);
    let at = cx.now();
    forward(cx, coin).await?;
    Ok(Reply { has_run: true, at })
}

/// If the coin is not here, it declines with the time.
async fn release(cx: Context<Pouch>, Ask { call, coin }: Ask) -> Result<Reply> {
    let (coin, timer) =
        take(&cx, coin.id).await.ok_or_else(|| Error::decline(cx.now().0.to_string()))?;
    timer.into_iter().for_each(|timer| cx.cancel(timer));
    mint(cx, Ask { call, coin }).await
}

async fn has_run(cx: Context<Pouch>, ask: Ask) -> Result<Reply> {
    Ok(Reply { has_run: cx.state().await.calls.contains(&ask.call), at: cx.now() })
}

async fn delete(cx: Context<Pouch>, (): ()) -> Result<()> {
    let resting = std::mem::take(&mut cx.state().await.resting);
    for (coin, _) in resting {
        forward(cx.clone(), coin).await?;
    }
    Ok(())
}

async fn take(cx: &Context<Pouch>, coin: usize) -> Option<(Coin, Option<TimerId>)> {
    cx.state().await.resting.extract_if(.., |(it, _)| it.id == coin).next()
}

/// Makes the coin's next hop.
async fn forward(cx: Context<Pouch>, mut coin: Coin) -> Result<()> {
    if coin.route.is_empty() {
        cx.state().await.held.push(coin.id);
        return Ok(());
    }
    match coin.route.remove(0) {
        Hop::Send(to) => _ = cx.send(&to, forward, coin),
        Hop::DelayedSend(to, delay) => _ = cx.send(&to, forward, coin).after(delay),
        Hop::Timer(delay) => _ = cx.send_after(delay, forward, coin),
        Hop::Posting(to) => cx.post(&to, collect, coin),
        Hop::Call(to) => {
            // A call to one of its own callers is declined.
            if cx.call(&to, forward, coin.clone()).await.is_err() {
                cx.send(cx.key(), forward, coin);
            }
        }
        Hop::Bounce(to) => _ = cx.send(&to, decline, (coin, None)).bounce(take_back),
        Hop::Rest(to, time) => _ = cx.send(&to, rest, (coin, time)).bounce(take_back),
        Hop::Refusal => {
            let reference = format!("refusal {} {}", coin.id, coin.route.len());
            let destination = format!("refuse{}", serde_json::json!(coin));
            cx.effect(payout(reference, destination), settled);
        }
        Hop::Payout => cx.effect(payout(reference_of(coin.id), "iban".into()), settled),
        Hop::InlinePayout => {
            let payout = payout(reference_of(coin.id), "iban".into());
            book(&cx, &cx.effect_now(payout, settled, orphaned).await).await;
        }
    }
    Ok(())
}

fn payout(reference: String, destination: String) -> BankPayout {
    let amount = Amount::try_from(1).expect("it is positive");
    BankPayout { account: Pouch::TYPE.into(), reference, amount, destination }
}

async fn rest(cx: Context<Pouch>, (coin, time): (Coin, Option<Duration>)) -> Result<()> {
    let timer = time.map(|time| cx.send_after(time, wake, coin.clone()));
    cx.state().await.resting.push((coin, timer));
    Ok(())
}

/// It brings its own coin, so there are two if it runs although it was cancelled.
async fn wake(cx: Context<Pouch>, coin: Coin) -> Result<()> {
    take(&cx, coin.id).await;
    forward(cx, coin).await
}

async fn decline(_: Context<Pouch>, _: (Coin, Option<Duration>)) -> Result<()> {
    Err(Error::decline("no thanks"))
}

async fn collect(cx: Context<Pouch>, coin: Coin) {
    forward(cx, coin).await.expect("no hop declines");
}

async fn take_back(cx: Context<Pouch>, bounced: Bounced<(Coin, Option<Duration>)>) -> Result<()> {
    forward(cx, bounced.input.0).await
}

async fn settled(cx: Context<Pouch>, outcome: Outcome<BankPayout>) -> Result<()> {
    match outcome.effect.destination.strip_prefix("refuse") {
        Some(coin) if outcome.finding != Finding::Unknown => {
            return forward(cx, serde_json::from_str(coin).expect("it is a coin")).await;
        }
        _ => book(&cx, &outcome).await,
    }
    Ok(())
}

async fn book(cx: &Context<Pouch>, outcome: &Outcome<BankPayout>) {
    let (coin, mut pouch) = (coin_in(&outcome.effect.reference), cx.state().await);
    match outcome.finding {
        Finding::Performed => pouch.receipts.extend(coin),
        Finding::Refused => pouch.held.extend(coin),
        Finding::Unknown => {}
    }
}

async fn orphaned(cx: Context<Pouch>, outcome: Outcome<BankPayout>) -> Result<()> {
    if outcome.finding == Finding::Performed {
        cx.state().await.repairs.extend(coin_in(&outcome.effect.reference));
    }
    Ok(())
}
