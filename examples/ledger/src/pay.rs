//! Paying several accounts at once, all or nothing.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use twinrun_sdk::{Context, Key, Result, State, limits, try_join_all};

use crate::account::{Account, Amount, Balance, Change, post};
use crate::transfer::{Split, Transfer, credit, sum};

/// The body of `purchase`. The payer is debited the amount and the fee.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Purchase {
    pub merchant: Key,
    pub amount: Amount,
    /// The key of a [`FeeAccount`].
    pub fee_account: Key,
    pub fee: Amount,
}

/// It cannot close or fill up, so it never has a reason to decline a fee.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeeAccount {
    pub balance: u128,
}

impl State for FeeAccount {
    const TYPE: &'static str = "fees";
}

pub(crate) async fn pay(cx: Context<Account>, payment: Split) -> Result<Balance> {
    debit_and_call(&cx, payment.total(limits::PARTS as usize)?, &payment.legs).await
}

pub(crate) async fn purchase(cx: Context<Account>, purchase: Purchase) -> Result<Balance> {
    let Purchase { merchant, amount, fee_account, fee } = purchase;
    let balance =
        debit_and_call(&cx, sum([amount, fee])?, &[Transfer { to: merchant, amount }]).await?;
    cx.post(&fee_account, collect, Change { amount: fee });
    Ok(balance)
}

pub(crate) async fn collect(cx: Context<FeeAccount>, fee: Change) {
    cx.state().await.balance += u128::from(fee.amount.get());
    cx.emit(&fee);
}

async fn debit_and_call(
    cx: &Context<Account>,
    debit: Amount,
    legs: &[Transfer],
) -> Result<Balance> {
    let mut balance = post(cx, Account::debit, debit).await?;
    // A handler cannot call its own entity, so it credits those legs itself.
    let is_own = |leg: &&Transfer| leg.to == *cx.key();
    for leg in legs.iter().filter(is_own) {
        balance = post(cx, Account::credit, leg.amount).await?;
    }
    let others = legs.iter().filter(|leg| !is_own(leg));
    try_join_all(others.map(|leg| cx.call(&leg.to, credit, Change { amount: leg.amount }))).await?;
    Ok(balance)
}
