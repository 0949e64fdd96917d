//! One payment, from its authorization to its capture and refunds. It has the money that it holds.

use std::fmt::Display;
use std::num::NonZeroU64;
use std::time::Duration;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use twinrun_sdk::{Context, DAY, Index, Key, MINUTE, Result, State, TimerId, Timestamp};

use crate::merchant::{FEE_ACCOUNT, MerchantStatus, book, collect};
use crate::rates::{self, Rates, convert};
use crate::{Refusal, card};

pub const HOLD_TIME: Duration = DAY.saturating_mul(7);
pub const CHALLENGE_TIME: Duration = MINUTE.saturating_mul(10);
/// The fee is 2%, rounded down. A refund does not return it.
const FEE_DIVISOR: u64 = 50;

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Payment {
    pub status: Status,
    pub at: Timestamp,
    pub card: String,
    pub merchant: String,
    pub currency: String,
    /// The rate at its authorization, which holds for all of it.
    pub rate: u64,
    /// These three are in its currency.
    pub amount: u64,
    pub captured: u64,
    pub refunded: u64,
    pub declined_for: Option<String>,
    /// Ends the wait for a confirmation, or for a capture.
    deadline: Option<TimerId>,
}

impl State for Payment {
    const TYPE: &'static str = "payment";
    const INDEXES: &'static [Index<'static>] =
        &[Index::new("by_merchant", &["merchant", "status", "at"])];
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    /// No payment is stored like this.
    #[default]
    New,
    Declined,
    /// It waits for the webhook that says whether the card's holder has confirmed it.
    Challenged,
    Authorized,
    Voided,
    Expired,
    /// It may be refunded in part.
    Captured,
    Refunded,
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Authorization {
    card: Key,
    merchant: Key,
    amount: NonZeroU64,
    currency: String,
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Confirmation {
    passed: bool,
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Portion {
    /// In the payment's currency. Without it, all that is left.
    amount: Option<NonZeroU64>,
}

#[derive(Serialize, JsonSchema)]
pub(crate) struct Receipt {
    status: Status,
    rate: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    declined_for: Option<String>,
}

impl Payment {
    /// For the authorized amount or less, which is known to convert.
    fn in_home_currency(&self, amount: u64) -> u64 {
        convert(amount, self.rate).expect("the whole amount was converted")
    }

    fn require(&self, allowed: &[Status], otherwise: Refusal) -> Result<(), Refusal> {
        allowed.contains(&self.status).then_some(()).ok_or(otherwise)
    }

    /// Every change of status goes through here, so a timer never outlives the wait that it was set for.
    fn enter(&mut self, cx: &Context<Self>, status: Status) -> Receipt {
        self.deadline.take().into_iter().for_each(|timer| cx.cancel(timer));
        self.deadline = match status {
            Status::Challenged => Some(cx.send_after(CHALLENGE_TIME, expire, ())),
            Status::Authorized => Some(cx.send_at(self.at + HOLD_TIME, expire, ())),
            _ => None,
        };
        self.status = status;
        cx.emit(&status);
        Receipt { status, rate: self.rate, declined_for: self.declined_for.clone() }
    }

    /// It commits, and so is in the history, the feed and the index. An error would leave no trace there.
    fn decline(&mut self, cx: &Context<Self>, reason: impl Display) -> Receipt {
        self.declined_for = Some(reason.to_string());
        self.enter(cx, Status::Declined)
    }

    /// Gives the card all that was held and not captured.
    fn release(&self, cx: &Context<Self>) {
        let left = self.in_home_currency(self.amount) - self.in_home_currency(self.captured);
        if left > 0 {
            cx.post(&self.card, card::give_back, left);
        }
    }
}

pub(crate) async fn authorize(cx: Context<Payment>, asked: Authorization) -> Result<Receipt> {
    let Authorization { card, merchant, amount, currency } = asked;
    let mut payment = cx.state().await;
    payment.require(&[Status::New], Refusal::PaymentExists)?;
    *payment = Payment {
        at: cx.now(),
        card: card.to_string(),
        merchant: merchant.to_string(),
        currency,
        amount: amount.get(),
        ..Payment::default()
    };
    if cx.shared::<MerchantStatus>(&merchant).await.closed {
        return Ok(payment.decline(&cx, Refusal::MerchantClosed));
    }
    let Some(rate) = cx.shared::<Rates>(rates::TABLE).await.of(&payment.currency) else {
        return Ok(payment.decline(&cx, Refusal::UnknownCurrency));
    };
    payment.rate = rate;
    let Some(price) = convert(payment.amount, rate) else {
        return Ok(payment.decline(&cx, Refusal::TooLarge));
    };
    Ok(match cx.call(&card, card::hold, price).await {
        Ok(held) if held.needs_challenge => payment.enter(&cx, Status::Challenged),
        Ok(_) => payment.enter(&cx, Status::Authorized),
        Err(declined) => payment.decline(&cx, declined),
    })
}

/// The webhook. It and the deadline take turns on one entity, so exactly one of them ends the wait.
pub(crate) async fn confirm(cx: Context<Payment>, answer: Confirmation) -> Result<Receipt> {
    let mut payment = cx.state().await;
    payment.require(&[Status::Challenged], Refusal::NotChallenged)?;
    if answer.passed {
        return Ok(payment.enter(&cx, Status::Authorized));
    }
    payment.release(&cx);
    Ok(payment.decline(&cx, Refusal::ChallengeFailed))
}

/// Pays the merchant, and releases whatever is left.
pub(crate) async fn capture(cx: Context<Payment>, portion: Portion) -> Result<Receipt> {
    let mut payment = cx.state().await;
    payment.require(&[Status::Authorized], Refusal::NotAuthorized)?;
    payment.captured = portion.amount.map_or(payment.amount, NonZeroU64::get);
    if payment.captured > payment.amount {
        return Err(Refusal::MoreThanAuthorized.into());
    }
    let sale = payment.in_home_currency(payment.captured);
    let fee = sale / FEE_DIVISOR;
    cx.post(&payment.merchant, book, i128::from(sale - fee));
    cx.post(FEE_ACCOUNT, collect, fee);
    payment.release(&cx);
    Ok(payment.enter(&cx, Status::Captured))
}

pub(crate) async fn void(cx: Context<Payment>, (): ()) -> Result<Receipt> {
    let mut payment = cx.state().await;
    payment.require(&[Status::Challenged, Status::Authorized], Refusal::NotAuthorized)?;
    payment.release(&cx);
    Ok(payment.enter(&cx, Status::Voided))
}

/// A cancelled timer never commits, so this finds the payment still waiting.
pub(crate) async fn expire(cx: Context<Payment>, (): ()) -> Result<()> {
    let mut payment = cx.state().await;
    payment.deadline = None;
    payment.release(&cx);
    payment.enter(&cx, Status::Expired);
    Ok(())
}

pub(crate) async fn refund(cx: Context<Payment>, portion: Portion) -> Result<Receipt> {
    let mut payment = cx.state().await;
    payment.require(&[Status::Captured], Refusal::NotCaptured)?;
    let (earlier, left) = (payment.refunded, payment.captured - payment.refunded);
    let amount = portion.amount.map_or(left, NonZeroU64::get);
    if amount > left {
        return Err(Refusal::MoreThanCaptured.into());
    }
    payment.refunded += amount;
    // The totals are converted, so that the roundings of several refunds do not add up.
    let owed = payment.in_home_currency(payment.refunded) - payment.in_home_currency(earlier);
    cx.post(&payment.merchant, book, -i128::from(owed));
    cx.post(&payment.card, card::give_back, owed);
    Ok(payment.enter(&cx, if amount == left { Status::Refunded } else { Status::Captured }))
}
