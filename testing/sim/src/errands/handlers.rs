//! The errands as a worker runs them.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinrun_handler::http::{HttpRequest, HttpResponse};
use twinrun_handler::{
    App, Bounced, Context, EffectId, Error, Finding, Lookup, Outcome, Result, State, Unavailable,
    join, race,
};
use twinrun_ledger::{Amount, BankPayout};
use twinrun_proto::limits::CLOCK_SKEW;
use twinrun_proto::{Name, Seal, Timestamp};

use crate::Host;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Slip {
    pub id: usize,
    pub to: Name,
    pub delay: Duration,
    pub due: Timestamp,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct Desk {
    pub stamps: Vec<(Name, usize)>,
    /// Each effect whose outcome a handler learned, and whether it was performed.
    pub told: Vec<(Name, bool)>,
    is_open: bool,
    pub dealt: usize,
    pub last_turn: Timestamp,
}

impl State for Desk {
    const TYPE: &'static str = "desk";
}

pub(crate) struct Poll(pub usize);

impl Lookup for Poll {
    const SERVICE: &'static str = "risk";

    type Request = HttpRequest;
    type Answer = HttpResponse;
    type Output = usize;

    fn request(self) -> HttpRequest {
        HttpRequest::get("/score").query("id", self.0)
    }

    fn interpret(answer: HttpResponse) -> Result<usize, Unavailable> {
        Ok(answer.body.iter().map(|byte| usize::from(*byte)).sum())
    }
}

/// The ledger and the errands, as this worker runs them.
pub fn app(worker: Host) -> App {
    // Wide, so that no corruption turns one worker's answer into another's.
    let answer = Seal::of(&worker.0).0;
    let whim = move |cx: Context<Desk>, slip: Slip| async move {
        stamp(&cx, "Whim", &slip).await.map(|()| answer)
    };
    let app = crate::diaries::register(crate::tickets::register(twinrun_ledger::app()));
    let app = crate::tariffs::register(crate::lockers::register(app));
    let app = crate::coins::register(crate::purses::register(app));
    #[cfg(test)]
    let app = crate::tills::register(app);
    super::floods::register(super::order::register(super::slow::register(app)))
        .public("Timer", timer)
        .public("Offer", offer)
        .public("Knock", knock)
        .public("Open", open)
        .public("Survey", survey)
        .public("Whim", whim)
        .public("Panic", panic)
        .public("Wire", wire)
        .public("Relay", relay)
        .public("Webhook", webhook)
        .public("Chain", chain)
        .public("Regret", regret)
        .outcome("followed", followed)
        .repair("amended", amended)
        .outcome("told", told)
        .repair("orphaned", orphaned)
        .internal("ring", ring)
        .internal("consider", consider)
        .internal("enter", enter)
        .bounce("returned", returned)
}

pub async fn stamp(cx: &Context<Desk>, what: &str, slip: &Slip) -> Result<()> {
    let mut desk = cx.state().await;
    let last_turn = std::mem::replace(&mut desk.last_turn, cx.now());
    let what = if desk.last_turn < last_turn { "time ran backwards" } else { what };
    desk.stamps.push((what.into(), slip.id));
    Ok(())
}

async fn timer(cx: Context<Desk>, slip: Slip) -> Result<()> {
    stamp(&cx, "Timer", &slip).await?;
    cx.send_after(slip.delay, ring, Slip { due: cx.now() + slip.delay, ..slip });
    Ok(())
}

async fn ring(cx: Context<Desk>, slip: Slip) -> Result<()> {
    let is_early = cx.now() + 2 * CLOCK_SKEW < slip.due;
    stamp(&cx, if is_early { "rang early" } else { "rang" }, &slip).await
}

async fn offer(cx: Context<Desk>, slip: Slip) -> Result<()> {
    cx.send(&slip.to, consider, slip.clone()).bounce(returned);
    stamp(&cx, "Offer", &slip).await
}

async fn consider(cx: Context<Desk>, slip: Slip) -> Result<()> {
    stamp(&cx, "accepted", &slip).await?;
    if slip.id.is_multiple_of(2) { Ok(()) } else { Err(Error::decline("odd")) }
}

async fn returned(cx: Context<Desk>, bounced: Bounced<Slip>) -> Result<()> {
    stamp(&cx, "returned", &bounced.input).await
}

async fn knock(cx: Context<Desk>, slip: Slip) -> Result<()> {
    cx.send(&slip.to, enter, slip.clone());
    stamp(&cx, "Knock", &slip).await
}

async fn enter(cx: Context<Desk>, slip: Slip) -> Result<()> {
    stamp(&cx, "entered", &slip).await?;
    if cx.state().await.is_open { Ok(()) } else { Err(Error::decline("closed")) }
}

async fn open(cx: Context<Desk>, slip: Slip) -> Result<()> {
    cx.state().await.is_open = true;
    stamp(&cx, "Open", &slip).await
}

/// Its result depends on what each read gave, and on which finished first.
async fn survey(cx: Context<Desk>, slip: Slip) -> Result<[usize; 3]> {
    if slip.id.is_multiple_of(3) {
        cx.lookup(Poll(0)).await?;
    }
    stamp(&cx, "Survey", &slip).await?;
    let slept = async {
        cx.sleep(Duration::from_millis(1)).await;
        Ok(0)
    };
    let first = race(cx.spawn(cx.lookup(Poll(1))), slept);
    let (first, computed) = join(first, cx.thread(move || slip.id * 7)).await;
    Ok([first?, computed, cx.lookup(Poll(cx.random_range(2..99))).await?])
}

async fn panic(cx: Context<Desk>, slip: Slip) -> Result<()> {
    stamp(&cx, "Panic", &slip).await?;
    // This unwinds without the panic hook, which would print.
    std::panic::resume_unwind(Box::new("as asked"))
}

fn payout(reference: usize) -> BankPayout {
    BankPayout {
        account: Desk::TYPE.into(),
        reference: reference.to_string(),
        amount: Amount::try_from(1).expect("it is positive"),
        destination: "iban".into(),
    }
}

async fn chain(cx: Context<Desk>, slip: Slip) -> Result<()> {
    cx.effect(payout(4 * slip.id), followed);
    stamp(&cx, "Chain", &slip).await
}

async fn regret(cx: Context<Desk>, slip: Slip) -> Result<()> {
    stamp(&cx, "Regret", &slip).await?;
    cx.effect_now(payout(4 * slip.id), followed, amended).await;
    Err(Error::decline("a change of mind"))
}

/// Makes the next payout, once it is known what became of this one.
async fn followed(cx: Context<Desk>, outcome: Outcome<BankPayout>) -> Result<()> {
    if outcome.finding != Finding::Unknown {
        let reference: usize = outcome.effect.reference.parse().expect("it is a number");
        told(cx.clone(), cx.effect_now(payout(reference + 1), told, orphaned).await).await?;
    }
    told(cx, outcome).await
}

async fn amended(cx: Context<Desk>, outcome: Outcome<BankPayout>) -> Result<()> {
    followed(cx, outcome).await
}

/// Three inline effects, of which two are awaited together, and one on commit.
async fn wire(cx: Context<Desk>, slip: Slip) -> Result<()> {
    let order = |nth: usize| payout(4 * slip.id + nth);
    stamp(&cx, "Wire", &slip).await?;
    let first = cx.effect_now(order(0), told, orphaned).await;
    cx.effect(order(1), told);
    cx.lookup(Poll(slip.id)).await?;
    let [second, third] = [2, 3].map(|nth| cx.effect_now(order(nth), told, orphaned));
    let (second, third) = join(second, third).await;
    for outcome in [first, second, third] {
        told(cx.clone(), outcome).await?;
    }
    // It may not go back on its effects without their being repaired.
    if slip.id.is_multiple_of(5) && cx.idempotency_key().is_some() {
        return Err(Error::decline("a change of mind"));
    }
    Ok(())
}

async fn relay(cx: Context<Desk>, slip: Slip) -> Result<()> {
    cx.send(&slip.to, wire, slip.clone());
    stamp(&cx, "Relay", &slip).await
}

async fn webhook(cx: Context<Desk>, (effect, performed): (EffectId, bool)) -> Result<()> {
    cx.settle(effect, performed);
    Ok(())
}

async fn told(cx: Context<Desk>, outcome: Outcome<BankPayout>) -> Result<()> {
    if outcome.finding != Finding::Unknown {
        let performed = outcome.finding == Finding::Performed;
        cx.state().await.told.push((outcome.effect.reference.into(), performed));
    }
    Ok(())
}

async fn orphaned(cx: Context<Desk>, outcome: Outcome<BankPayout>) -> Result<()> {
    told(cx, outcome).await
}
