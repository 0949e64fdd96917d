//! Paying several accounts at once, all or nothing.

use twinrun_sdk::{Context, Result, join_all, limits};

use crate::account::{Account, Balance, Change, post};
use crate::transfer::{Split, credit};

pub(crate) async fn pay(cx: Context<Account>, payment: Split) -> Result<Balance> {
    let total = payment.total(limits::PARTS as usize)?;
    let mut balance = post(&cx, Account::debit, total).await?;
    // A handler cannot call its own entity, so it credits those legs itself.
    let (own, others): (Vec<_>, Vec<_>) = payment.legs.iter().partition(|leg| *leg.to == *cx.key());
    for leg in own {
        balance = post(&cx, Account::credit, leg.amount).await?;
    }
    let credits = others.iter().map(|leg| cx.call(&leg.to, credit, Change { amount: leg.amount }));
    for credited in join_all(credits).await {
        credited?;
    }
    Ok(balance)
}
