//! A merchant, which cashes out through its acquirer, and the account that takes the fees.
//!
//! Payments only post to these two, so however busy they are, no payment has to borrow them.

use std::num::NonZeroU64;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use twinrun_sdk::http::{HttpRequest, HttpResponse};
use twinrun_sdk::{Context, Effect, Finding, Outcome, Result, State};

use crate::{Money, Refusal};

pub const FEE_ACCOUNT: &str = "house";

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Merchant {
    /// Refunds can take it below zero, and later sales then make up for that.
    pub balance: i128,
}

impl State for Merchant {
    const TYPE: &'static str = "merchant";
}

/// Kept apart from the balance, so that it can be shared data. It has its merchant's key.
#[derive(Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct MerchantStatus {
    pub closed: bool,
}

impl State for MerchantStatus {
    const TYPE: &'static str = "merchant_status";
    const SHARED: bool = true;
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Fees {
    pub balance: u128,
}

impl State for Fees {
    const TYPE: &'static str = "fees";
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

/// A closed merchant gets no new authorizations. It can still capture and refund the earlier ones.
pub(crate) async fn set_status(cx: Context<MerchantStatus>, status: MerchantStatus) -> Result<()> {
    *cx.state().await = status;
    Ok(())
}

pub(crate) async fn book(cx: Context<Merchant>, change: i128) {
    cx.state().await.balance += change;
}

pub(crate) async fn collect(cx: Context<Fees>, fee: u64) {
    cx.state().await.balance += u128::from(fee);
}

pub(crate) async fn cash_out(cx: Context<Merchant>, Money { amount }: Money) -> Result<()> {
    let mut merchant = cx.state().await;
    merchant.balance -= i128::from(amount.get());
    if merchant.balance < 0 {
        return Err(Refusal::InsufficientFunds.into());
    }
    cx.effect(CashOut { merchant: cx.key().into(), amount }, cashed_out);
    Ok(())
}

pub(crate) async fn cashed_out(cx: Context<Merchant>, outcome: Outcome<CashOut>) -> Result<()> {
    if outcome.finding == Finding::Refused {
        cx.state().await.balance += i128::from(outcome.effect.amount.get());
    }
    Ok(())
}
