//! The unmeasured calls that come before and after the load.

use anyhow::bail;
use twinrun_client::proto::client::Sends;
use twinrun_client::proto::proof::End;
use twinrun_client::{Client, Entity, Error, Invocation};

use crate::load::insist;
use crate::reply::Balance;
use crate::workload::{Account, Accounts, Key, Kind, Operation};

/// An account that was never used holds 0.
pub async fn balance(client: &Client, entity: &Entity) -> anyhow::Result<i64> {
    let state = insist(|| client.get::<Balance>(entity)).await?;
    Ok(state.map_or(0, |state| state.state.balance))
}

/// Deposits the funds, and returns the balance after that.
pub async fn fund(client: &Client, accounts: &Accounts, account: Account) -> anyhow::Result<i64> {
    let deposit = Operation::new(Kind::Deposit, account, None, Accounts::FUNDS);
    match insist(|| client.invoke_raw(deposit.invocation(accounts))).await?.conclusion.end {
        End::Committed { result, .. } => Ok(serde_json::from_slice::<Balance>(&result)?.balance),
        end => bail!("the deposit to {} ended as {end:?}", accounts.name(account)),
    }
}

/// Closes the account that the atomic mixes cannot pay, unless an earlier run has.
pub async fn close(client: &Client, accounts: &Accounts) -> anyhow::Result<()> {
    let close = Operation::new(Kind::Close, accounts.closed(), None, 0);
    match insist(|| client.invoke_raw(close.invocation(accounts))).await?.conclusion.end {
        End::Committed { .. } => Ok(()),
        End::Declined { reason } if reason == "account_closed" => Ok(()),
        end => bail!("closing {} ended as {end:?}", accounts.name(accounts.closed())),
    }
}

/// Returns once every shard has the status.
pub async fn set_status(client: &Client, merchant: &str, closed: bool) -> anyhow::Result<()> {
    let (entity, mut key) = (Entity::new("merchant_status", merchant)?, Key::BUFFER);
    let (key, status) =
        (Key::random().dated().text(&mut key), serde_json::json!({"closed": closed}));
    let set = Invocation::new(entity, "set_status", key, &status)?;
    let send = || async {
        let outcome = client.invoke_raw(set.clone()).await?;
        match outcome.sends {
            Sends::Pending => Err(Error::Unavailable("the status has yet to spread".into())),
            _ => Ok(outcome.conclusion.end),
        }
    };
    match insist(send).await? {
        End::Committed { .. } => Ok(()),
        end => bail!("setting the status of {merchant} ended as {end:?}"),
    }
}
