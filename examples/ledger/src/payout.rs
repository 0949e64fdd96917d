//! Paying money out through `bank`, at most once.
//!
//! Money stays debited for as long as the bank may have paid it.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use twinrun_sdk::http::{HttpRequest, HttpResponse};
use twinrun_sdk::{Context, Effect, Error, Finding, Outcome, Result, limits};

use crate::account::{Account, Amount, Balance, Posting, post};
use crate::cost::Cost;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Payout {
    pub amount: Amount,
    pub destination: String,
}

/// The result of `payout_now`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct PaidOut {
    pub balance: u64,
    pub outcome: PayoutStatus,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum PayoutStatus {
    Paid,
    Refused,
    Unknown,
}

/// The body that `bank` gets.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BankPayout {
    pub account: String,
    /// The caller's idempotency key.
    pub reference: String,
    pub amount: Amount,
    pub destination: String,
}

impl BankPayout {
    fn new(cx: &Context<Account>, Payout { amount, destination }: Payout) -> Result<Self> {
        if !(1..=limits::KEY_BYTES).contains(&destination.len()) {
            let limit = limits::KEY_BYTES;
            return Err(Error::bad_request(format!("a destination has 1 to {limit} bytes")));
        }
        let reference = cx.idempotency_key().unwrap_or_default().into();
        Ok(Self { account: cx.key().into(), reference, amount, destination })
    }
}

impl Effect for BankPayout {
    const SERVICE: &'static str = "bank";

    type Request = HttpRequest;
    type Answer = HttpResponse;

    fn request(&self) -> HttpRequest {
        HttpRequest::post("/payouts").json(self)
    }

    /// The status code and the body must say the same thing.
    fn judge(answer: &HttpResponse) -> Finding {
        match (answer.status, status_in(answer)) {
            (200, Some(PayoutStatus::Paid)) => Finding::Performed,
            (402, Some(PayoutStatus::Refused)) => Finding::Refused,
            _ => Finding::Unknown,
        }
    }

    /// The bank applies its rate limit before it looks at a payout. A 503 may come from a proxy
    /// that has already passed the payout on, so it proves nothing.
    fn try_later(answer: &HttpResponse) -> bool {
        answer.status == 429 && status_in(answer).is_none()
    }

    fn lookup(&self, key: &str) -> Option<HttpRequest> {
        Some(HttpRequest::get("/payouts").segment(key))
    }

    /// The bank's record must be of this very payout, as a restored cluster can use a key again for
    /// another. A 404 proves nothing, as the payout may still wait in front of the bank.
    fn judge_lookup(&self, answer: &HttpResponse) -> Finding {
        let is_this = answer.status == 200 && answer.json::<Self>().is_ok_and(|it| it == *self);
        match status_in(answer).filter(|_| is_this) {
            Some(PayoutStatus::Paid) => Finding::Performed,
            Some(PayoutStatus::Refused) => Finding::Refused,
            _ => Finding::Unknown,
        }
    }
}

fn status_in(answer: &HttpResponse) -> Option<PayoutStatus> {
    #[derive(Deserialize)]
    struct Body {
        status: PayoutStatus,
    }
    answer.json::<Body>().ok().map(|body| body.status)
}

pub(crate) async fn payout(cx: Context<Account>, payout: Payout, cost: Cost) -> Result<Balance> {
    let payout = BankPayout::new(&cx, payout)?;
    let balance = cost.after(&cx, post(&cx, Account::debit, payout.amount).await)?;
    cx.effect(payout, payout_settled);
    Ok(balance)
}

pub(crate) async fn payout_now(cx: Context<Account>, payout: Payout) -> Result<PaidOut> {
    let payout = BankPayout::new(&cx, payout)?;
    let mut account = cx.state().await;
    let debit = account.debit(payout.amount)?;
    let paid = cx.effect_now(payout, payout_settled, payout_orphaned).await;
    let outcome = match paid.finding {
        Finding::Performed => PayoutStatus::Paid,
        Finding::Unknown => PayoutStatus::Unknown,
        Finding::Refused => {
            account.credit(paid.effect.amount)?;
            PayoutStatus::Refused
        }
    };
    if outcome != PayoutStatus::Refused {
        cx.emit(&debit);
    }
    Ok(PaidOut { balance: account.balance, outcome })
}

/// A [`Posting`] with the bank's word, which Twinrun itself does not keep.
#[derive(Serialize)]
struct PayoutEnded {
    amount: i64,
    balance: u64,
    payout: PayoutStatus,
}

/// Records what became of a payout that was debited, and refunds it if it did not happen.
pub(crate) async fn payout_settled(cx: Context<Account>, paid: Outcome<BankPayout>) -> Result<()> {
    let mut account = cx.state().await;
    let (Posting { amount, balance }, payout) = match paid.finding {
        Finding::Performed => (Posting { amount: 0, balance: account.balance }, PayoutStatus::Paid),
        Finding::Refused => (account.refund(paid.effect.amount)?, PayoutStatus::Refused),
        Finding::Unknown => return Ok(()),
    };
    cx.emit(&PayoutEnded { amount, balance, payout });
    Ok(())
}

/// Debits a payout whose own debit never committed. The account has been held since the payout
/// was checked against its balance, so the money is still there.
pub(crate) async fn payout_orphaned(cx: Context<Account>, paid: Outcome<BankPayout>) -> Result<()> {
    if paid.finding != Finding::Refused {
        post(&cx, Account::debit, paid.effect.amount).await?;
    }
    Ok(())
}
