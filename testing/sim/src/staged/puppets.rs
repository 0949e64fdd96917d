//! Entities whose handlers take the steps that their input lists.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinrun_handler::http::{HttpRequest, HttpResponse};
use twinrun_handler::{App, Context, Effect, Finding, Outcome, Result, State};
use twinrun_ledger::BankPayout;
use twinrun_proto::Name;

use crate::errands::Poll;
use crate::hosts::worker::HANGS;

/// As build `B` has it, in schema `S`.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Puppet<const B: u64, const S: u32> {
    text: String,
}

impl<const B: u64, const S: u32> State for Puppet<B, S> {
    const TYPE: &'static str = "puppet";
    const SCHEMA: u32 = S;

    fn migrate(_: u32, stored: serde_json::Value) -> Result<Self> {
        Ok(serde_json::from_value(stored)?)
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum Step {
    /// Adds so many bytes to the state.
    Grow(usize),
    /// Takes the state, and leaves it as it is.
    Read,
    /// Asks the service `risk`.
    Ask,
    Sleep(Duration),
    /// These three each make another puppet grow by a byte.
    Call(Name),
    Post(Name),
    Send(Name),
    /// Starts a chain of postings to itself, which has no end.
    Churn,
    Pay,
    PayNow,
    Hang,
    OnlyInBuild(u64, Box<Step>),
}

/// Build 1 sends it to `bank`, and every other to `other`.
#[derive(PartialEq, Serialize, Deserialize)]
struct Payment<const B: u64>(BankPayout);

impl<const B: u64> Payment<B> {
    fn of(account: &str) -> Self {
        let (account, reference, destination) = (account.into(), "rent".into(), "iban".into());
        Self(BankPayout { account, reference, amount: 1.try_into().unwrap(), destination })
    }
}

impl<const B: u64> Effect for Payment<B> {
    const SERVICE: &'static str = if B == 1 { "bank" } else { "other" };

    type Request = HttpRequest;
    type Answer = HttpResponse;

    fn request(&self) -> HttpRequest {
        self.0.request()
    }

    fn judge(answer: &HttpResponse) -> Finding {
        BankPayout::judge(answer)
    }

    fn try_later(answer: &HttpResponse) -> bool {
        BankPayout::try_later(answer)
    }

    fn lookup(&self, key: &str) -> Option<HttpRequest> {
        self.0.lookup(key)
    }
}

pub fn app<const B: u64, const S: u32>() -> App {
    App::new()
        .public("play", play::<B, S>)
        .query("rehearse", rehearse::<B, S>)
        .internal("grow", grow::<B, S>)
        .posting("collect", collect::<B, S>)
        .posting("churn", churn::<B, S>)
        .outcome("paid", paid::<B, S>)
        .repair("orphaned", orphaned::<B, S>)
        .deletion(async |_: Context<Puppet<B, S>>, ()| Ok(()))
}

/// Gives the number of the build that ran it.
async fn play<const B: u64, const S: u32>(
    cx: Context<Puppet<B, S>>,
    steps: Vec<Step>,
) -> Result<u64> {
    for step in steps {
        match step {
            Step::Grow(bytes) => collect(cx.clone(), bytes).await,
            Step::Read => drop(cx.state().await),
            Step::Ask => _ = cx.lookup(Poll(0)).await?,
            Step::Sleep(time) => cx.sleep(time).await,
            Step::Call(key) => cx.call(&key, grow::<B, S>, 1).await?,
            Step::Post(key) => cx.post(&key, collect::<B, S>, 1),
            Step::Send(key) => _ = cx.send(&key, grow::<B, S>, 1),
            Step::Churn => churn(cx.clone(), ()).await,
            Step::Pay => cx.effect(Payment::of(cx.key()), paid::<B, S>),
            Step::PayNow => {
                _ = cx.effect_now(Payment::of(cx.key()), paid::<B, S>, orphaned::<B, S>).await
            }
            Step::Hang => cx.thread(|| HANGS.set(true)).await,
            Step::OnlyInBuild(build, step) if build == B => {
                _ = Box::pin(play(cx.clone(), vec![*step])).await?
            }
            Step::OnlyInBuild(..) => {}
        }
    }
    Ok(B)
}

async fn rehearse<const B: u64, const S: u32>(
    cx: Context<Puppet<B, S>>,
    steps: Vec<Step>,
) -> Result<u64> {
    play(cx, steps).await
}

async fn collect<const B: u64, const S: u32>(cx: Context<Puppet<B, S>>, bytes: usize) {
    cx.state().await.text += &"x".repeat(bytes);
}

async fn churn<const B: u64, const S: u32>(cx: Context<Puppet<B, S>>, (): ()) {
    cx.post(cx.key(), churn::<B, S>, ());
}

async fn grow<const B: u64, const S: u32>(cx: Context<Puppet<B, S>>, bytes: usize) -> Result<()> {
    collect(cx, bytes).await;
    Ok(())
}

async fn paid<const B: u64, const S: u32>(
    cx: Context<Puppet<B, S>>,
    _: Outcome<Payment<B>>,
) -> Result<()> {
    grow(cx, 1).await
}

async fn orphaned<const B: u64, const S: u32>(
    _: Context<Puppet<B, S>>,
    _: Outcome<Payment<B>>,
) -> Result<()> {
    Ok(())
}
