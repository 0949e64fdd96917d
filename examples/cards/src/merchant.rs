//! A merchant, which collects captures, gives refunds, and cashes out through its acquirer.

use std::num::NonZeroU64;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use twinrun_sdk::http::{HttpRequest, HttpResponse};
use twinrun_sdk::{Bounced, Context, Effect, Finding, Key, Outcome, Result, State};

use crate::card::receive_refund;
use crate::{Money, add, subtract};

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Merchant {
    pub balance: u64,
    pub bounced_refunds: u64,
}

impl State for Merchant {
    const TYPE: &'static str = "merchant";
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Refund {
    card: Key,
    amount: NonZeroU64,
}

#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct CashOut {
    merchant: String,
    amount: NonZeroU64,
}

impl Effect for CashOut {
    const SERVICE: &'static str = "acquirer";

    type Request = HttpRequest;
    type Answer = HttpResponse;

    fn request(&self) -> HttpRequest {
        HttpRequest::post("/cash-outs").json(self)
    }

    fn judge(answer: &HttpResponse) -> Finding {
        match answer.status {
            200 => Finding::Performed,
            401 | 402 => Finding::Refused,
            _ => Finding::Unknown,
        }
    }
}

pub(crate) async fn collect(cx: Context<Merchant>, money: Money) -> Result<()> {
    Ok(add(&mut cx.state().await.balance, money.amount)?)
}

pub(crate) async fn refund(cx: Context<Merchant>, Refund { card, amount }: Refund) -> Result<()> {
    subtract(&mut cx.state().await.balance, amount)?;
    cx.send(&card, receive_refund, Money { amount }).bounce(refund_bounced);
    Ok(())
}

pub(crate) async fn refund_bounced(cx: Context<Merchant>, refund: Bounced<Money>) -> Result<()> {
    let mut merchant = cx.state().await;
    merchant.bounced_refunds += 1;
    Ok(add(&mut merchant.balance, refund.input.amount)?)
}

pub(crate) async fn cash_out(cx: Context<Merchant>, Money { amount }: Money) -> Result<()> {
    subtract(&mut cx.state().await.balance, amount)?;
    cx.effect(CashOut { merchant: cx.key().into(), amount }, cashed_out);
    Ok(())
}

pub(crate) async fn cashed_out(cx: Context<Merchant>, outcome: Outcome<CashOut>) -> Result<()> {
    if outcome.finding == Finding::Refused {
        add(&mut cx.state().await.balance, outcome.effect.amount)?;
    }
    Ok(())
}
