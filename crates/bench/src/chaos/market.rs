//! Purchases, which call a merchant and post a fee, and trial balances that include the fee account.

use anyhow::{Context, ensure};
use futures_util::future::{try_join, try_join_all};
use serde_json::json;
use tokio::time::{Instant, timeout_at};
use twinrun_client::proto::client::Sends;
use twinrun_client::proto::proof::End;
use twinrun_client::{Client, Entity, Error, Invocation};

use super::TIME_TO_FINISH;
use super::workload::entity;
use crate::reply::Balance;

const TRADERS: usize = 12;
/// Little enough that some purchases are declined.
const FUNDS: i64 = 20_000;
const HOUSE: &str = "market";

fn trader(nth: usize) -> String {
    format!("trader-{nth}")
}

pub async fn open(client: &Client) -> anyhow::Result<()> {
    for nth in 0..TRADERS {
        let deposit =
            Invocation::new(entity(&trader(nth)), "deposit", "opening", &json!({"amount": FUNDS}))?;
        persist(|| client.invoke_raw(deposit.clone())).await?;
    }
    Ok(())
}

/// Fails if a trial balance is wrong, or if the house ends with other fees than the replies imply.
pub async fn trade_until(client: Client, end: Instant) -> anyhow::Result<()> {
    let buying = try_join_all((0..TRADERS).map(|payer| buy_until(&client, payer, end)));
    let balancing = async {
        while Instant::now() < end {
            trial_balance(&client).await?;
        }
        Ok(())
    };
    let trading = async {
        let fees: i64 = try_join(buying, balancing).await?.0.into_iter().sum();
        let collected = trial_balance(&client).await?;
        ensure!(collected == fees, "the house has {collected} of {fees} fees");
        Ok(())
    };
    timeout_at(end + TIME_TO_FINISH, trading).await.context("it does not finish")?
}

/// Gives the fees that it has paid.
async fn buy_until(client: &Client, payer: usize, end: Instant) -> anyhow::Result<i64> {
    let (mut fees, mut key) = (0, 0);
    while Instant::now() < end {
        // The lower of two draws, so that some merchants are busy.
        let merchant = trader(rand::random_range(0..TRADERS).min(rand::random_range(0..TRADERS)));
        let amount = rand::random_range(1..100);
        let body = json!({"merchant": merchant, "amount": amount, "fee_account": HOUSE, "fee": 1});
        key += 1;
        let purchase =
            Invocation::new(entity(&trader(payer)), "purchase", &key.to_string(), &body)?;
        let conclude = || async {
            match client.invoke_raw(purchase.clone()).await? {
                outcome if outcome.sends == Sends::Pending => {
                    Err(Error::Unavailable("its fee is on its way".into()))
                }
                outcome => Ok(outcome.conclusion.end),
            }
        };
        fees += i64::from(matches!(persist(conclude).await?, End::Committed { .. }));
    }
    Ok(fees)
}

/// Gives the balance of the house.
async fn trial_balance(client: &Client) -> anyhow::Result<i64> {
    let mut entities = vec![Entity::new("fees", HOUSE)?];
    entities.extend((0..TRADERS).map(|nth| entity(&trader(nth))));
    let house = rand::random_range(0..entities.len());
    entities.swap(0, house);
    let states = persist(|| client.get_all::<Balance>(&entities)).await?;
    let balances: Vec<_> =
        states.into_iter().map(|it| it.map_or(0, |it| it.state.balance)).collect();
    ensure!(
        balances.iter().sum::<i64>() == FUNDS * TRADERS as i64,
        "a trial balance is {balances:?}"
    );
    Ok(balances[house])
}

/// Asks until there is an answer, however long the faults last.
async fn persist<T, F: Future<Output = Result<T, Error>>>(ask: impl Fn() -> F) -> Result<T, Error> {
    loop {
        match crate::load::insist(&ask).await {
            Err(Error::Overloaded | Error::Unavailable(_)) => {}
            answer => return answer,
        }
    }
}
