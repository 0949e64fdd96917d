//! Getting money out of a deleted account, which a late refund or a restore has left there.
//!
//! Such an account takes no call and no send, but it does take a posting.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use twinrun_sdk::{Context, Error, Key, Result};

use crate::account::{Account, Amount, post};
use crate::transfer::send_credit;

/// The body of `sweep`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Sweep {
    /// The key of a deleted account.
    pub from: Key,
}

pub(crate) async fn sweep(cx: Context<Account>, Sweep { from }: Sweep) -> Result<()> {
    if from == *cx.key() || cx.call(&from, probe, ()).await.is_ok() {
        return Err(Error::decline("not_deleted"));
    }
    cx.post(&from, surrender, cx.key().clone());
    Ok(())
}

/// A call of this is declined only on a deleted account, or on the caller's own.
pub(crate) async fn probe(_: Context<Account>, (): ()) -> Result<()> {
    Ok(())
}

pub(crate) async fn surrender(cx: Context<Account>, to: Key) {
    let balance = cx.state().await.balance;
    if let Ok(amount) = Amount::try_from(balance)
        && post(&cx, Account::debit, amount).await.is_ok()
    {
        send_credit(&cx, &to, amount);
    }
}
