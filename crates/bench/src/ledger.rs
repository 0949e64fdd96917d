//! The unmeasured calls that come before and after the load.

use anyhow::bail;
use bytes::Bytes;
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
    let entity = Entity::new("merchant_status", merchant)?;
    commit(client, entity, "set_status", serde_json::json!({"closed": closed})).await.map(drop)
}

/// Gives the result once its sends have committed too, and any shared data has spread.
pub async fn commit(
    client: &Client,
    entity: Entity,
    handler: &str,
    input: serde_json::Value,
) -> anyhow::Result<Bytes> {
    let key = Key::random().dated().to_string();
    let invocation = Invocation::new(entity.clone(), handler, &key, &input)?;
    let send = || async {
        let outcome = client.invoke_raw(invocation.clone()).await?;
        match outcome.sends {
            Sends::Pending => Err(Error::Unavailable("its sends have yet to commit".into())),
            _ => Ok(outcome.conclusion.end),
        }
    };
    match insist(send).await? {
        End::Committed { result, .. } => Ok(result),
        end => bail!("{handler} on {entity} ended as {end:?}"),
    }
}
