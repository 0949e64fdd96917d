//! Moving money between accounts: a debit, and a credit that is sent with it.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use twinrun_sdk::{Bounced, Context, Error, Key, Result, limits};

use crate::account::{Account, Amount, Balance, Change, Refusal, post};
use crate::cost::Cost;

/// The body of `transfer`, and one leg of a `split`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Transfer {
    pub to: Key,
    pub amount: Amount,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Split {
    pub legs: Vec<Transfer>,
}

impl Split {
    pub(crate) fn total(&self, most_legs: usize) -> Result<Amount> {
        if !(1..=most_legs).contains(&self.legs.len()) {
            return Err(Error::bad_request(format!("a split has 1 to {most_legs} legs")));
        }
        Ok(sum(self.legs.iter().map(|leg| leg.amount))?)
    }
}

pub(crate) fn sum(amounts: impl IntoIterator<Item = Amount>) -> Result<Amount, Refusal> {
    let sum = amounts.into_iter().try_fold(0u64, |sum, amount| sum.checked_add(amount.get()));
    sum.and_then(|sum| Amount::try_from(sum).ok()).ok_or(Refusal::Overflow)
}

pub(crate) async fn transfer(
    cx: Context<Account>,
    transfer: Transfer,
    cost: Cost,
) -> Result<Balance> {
    let balance = cost.after(&cx, post(&cx, Account::debit, transfer.amount).await)?;
    send_credit(&cx, &transfer.to, transfer.amount);
    Ok(balance)
}

pub(crate) async fn split(cx: Context<Account>, split: Split) -> Result<Balance> {
    let balance = post(&cx, Account::debit, split.total(limits::SENDS)?).await?;
    for leg in &split.legs {
        send_credit(&cx, &leg.to, leg.amount);
    }
    Ok(balance)
}

pub(crate) fn send_credit(cx: &Context<Account>, to: &Key, amount: Amount) {
    cx.send(to, credit, Change { amount }).bounce(refund);
}

pub(crate) async fn credit(cx: Context<Account>, change: Change) -> Result<Balance> {
    Ok(post(&cx, Account::credit, change.amount).await?)
}

/// Takes back a credit that its receiver declined. If that overflows too, it is parked until it fits.
pub(crate) async fn refund(cx: Context<Account>, bounced: Bounced<Change>) -> Result<Balance> {
    Ok(post(&cx, Account::refund, bounced.input.amount).await?)
}
