//! A few entities that ask too much of the cluster. The measured load is that of all the others.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, bail};
use futures_util::future::{join_all, try_join_all};
use serde::Serialize;
use serde_json::{Value, json};
use twinrun_client::proto::{ShardId, limits};
use twinrun_client::{Ended, Entity, Error, Invocation, Patience};
use twinrun_mocks::bank;

use super::script::{LENGTH, ONSET};
use super::{Findings, Requirement, Script};
use crate::ledger;
use crate::load::insist;

const CREDITS: u32 = 9000;
const PAYERS: u32 = 100;
const BATCH_SENDERS: usize = 250;
const LARGE_ACCOUNTS: u32 = 100;
const LARGE_DEPOSITS: u32 = 2000;
const LARGE_REQUESTS: u32 = 6000;
/// The handler whose sends double at each hop.
const DOUBLING: &str = "specimen/double";

/// Entities whose names no other run has used, and which the audit therefore leaves alone.
struct Neighbours<'a> {
    script: &'a Script<'a>,
    run: u32,
    refusals: Cell<u64>,
    /// Each shard's term at the start.
    terms: BTreeMap<ShardId, u64>,
}

/// Two accounts of one shard wait for an inline payout, and credits pile up behind them.
pub async fn silent_bank(script: &Script<'_>) -> Findings {
    let them = Neighbours::new(script).await?;
    let (view, payer) = (script.bench.client.view(), |nth| them.account(format!("payer-{nth}")));
    let all = (0..).map(|nth| them.account(format!("held-{nth}")));
    let held: Vec<_> = all.filter(|it| view.shard_of(it) == ShardId(0)).take(2).collect();
    let funded = (0..PAYERS).map(payer).chain(held.clone());
    try_join_all(funded.map(|it| them.commit(it, "deposit", json!({"amount": CREDITS})))).await?;

    script.at(ONSET).await;
    script.note("the bank is silent, and two accounts wait for it".into());
    script.bench.banks.set_delay(Duration::from_secs_f64(LENGTH)).await?;
    let payout = json!({"amount": CREDITS, "destination": "iban-0001"});
    let payouts = held.iter().map(|it| them.commit(it.clone(), "payout_now", &payout));
    let credit = async |nth: u32| {
        script.at(ONSET + 0.5 + f64::from(nth) / f64::from(CREDITS)).await;
        let to = held[nth as usize % 2].key();
        them.commit(payer(nth % PAYERS), "transfer", json!({"amount": 1, "to": to})).await
    };
    let recovery = async {
        script.at(ONSET + LENGTH).await;
        script.note("the bank answers".into());
        script.bench.banks.set_delay(bank::DELAY).await
    };
    tokio::try_join!(try_join_all(payouts), try_join_all((0..2 * CREDITS).map(credit)), recovery)?;
    them.conclude(them.have_balances(held.iter().cloned(), CREDITS).await?).await
}

/// An operator pauses the handler for a while. It gives up by itself soon after that.
pub async fn sends_multiply(script: &Script<'_>) -> Findings {
    let them = Neighbours::new(script).await?;
    let executions = async || anyhow::Ok(them.tally("1", "doubled").await?);
    script.at(ONSET).await;
    script.note("a handler's sends start to double".into());
    them.commit(them.specimen("spark"), "spark", json!([them.name(""), LENGTH as u64])).await?;
    script.at(ONSET + LENGTH - 3.0).await;
    script.note("the handler is paused".into());
    script.admin.pause_handler(DOUBLING, true).await?;
    script.at(script.now() + 1.0).await;
    let before = executions().await?;
    script.at(script.now() + 2.0).await;
    let since = executions().await? - before;
    script.admin.pause_handler(DOUBLING, false).await?;
    let measured = format!("one entity ran it {before} times before, and {since} since");
    script.end().await;
    them.conclude(Requirement::new("a pause stops it", measured, before > 1 && since == 0)).await
}

pub async fn send_batch(script: &Script<'_>) -> Findings {
    let them = Neighbours::new(script).await?;
    script.at(ONSET).await;
    script.note(format!("{} sends are made at once", BATCH_SENDERS * limits::SENDS));
    let burst = async |nth| {
        let to = format!("receiver-{nth}");
        let input = json!({"to": them.name(&to), "count": limits::SENDS});
        them.commit(them.specimen(format!("sender-{nth}")), "burst", input).await?;
        let counts = [them.tally(&to, "taken").await?, them.tally(&to, "out of turn").await?];
        anyhow::Ok(counts == [limits::SENDS as u64, 0])
    };
    let sound = try_join_all((0..BATCH_SENDERS).map(burst)).await?;
    them.conclude(Requirement::all("each receiver took its sends once and in order", sound)).await
}

pub async fn send_aborts(script: &Script<'_>) -> Findings {
    let them = Neighbours::new(script).await?;
    script.at(ONSET).await;
    script.note("a send aborts the workers that run it".into());
    let ending = them.invoke(them.specimen("sender"), "send_abort", true).await;
    let has_bounced = matches!(ending, Err(Error::Bounced(_)));
    them.conclude(Requirement::new("it bounces", has_bounced, has_bounced)).await
}

pub async fn large_states(script: &Script<'_>) -> Findings {
    let them = Neighbours::new(script).await?;
    let account = |nth: u32| them.account(format!("large-{}", nth % LARGE_ACCOUNTS));
    script.at(ONSET).await;
    script.note(format!("{LARGE_ACCOUNTS} accounts grow to 1 MiB"));
    let pad = |nth| them.commit(account(nth), "pad", limits::STATE_BYTES);
    try_join_all((0..LARGE_ACCOUNTS).map(pad)).await?;
    script.note(format!("they get {LARGE_DEPOSITS} deposits at once"));
    let deposit = |nth| them.commit(account(nth), "deposit", json!({"amount": 1}));
    try_join_all((0..LARGE_DEPOSITS).map(deposit)).await?;
    let accounts = (0..LARGE_ACCOUNTS).map(account);
    them.conclude(them.have_balances(accounts, LARGE_DEPOSITS / LARGE_ACCOUNTS).await?).await
}

/// Each request is sent once.
pub async fn large_bodies(script: &Script<'_>) -> Findings {
    let them = Neighbours::new(script).await?;
    let body = bytes::Bytes::from(serde_json::to_vec(&"x".repeat(limits::BODY_BYTES - 2))?);
    script.at(ONSET).await;
    script.note(format!("{LARGE_REQUESTS} requests of 256 KiB are sent at once"));
    let send = async |nth: u32| {
        let entity = them.specimen(format!("sink-{nth}"));
        let invocation = Invocation::from_canonical_json(entity, "discard", "1", body.clone())?;
        script.bench.client.invoke_raw(invocation).await
    };
    let answers = join_all((0..LARGE_REQUESTS).map(send)).await;
    them.refusals
        .set(answers.iter().filter(|it| matches!(it, Err(Error::Overloaded))).count() as _);
    let is_answered = answers.iter().map(|it| matches!(it, Ok(_) | Err(Error::Overloaded)));
    them.conclude(Requirement::all("each commits or gets 429", is_answered)).await
}

impl<'a> Neighbours<'a> {
    async fn new(script: &'a Script<'a>) -> anyhow::Result<Self> {
        let (run, refusals) = (rand::random(), Cell::new(0));
        Ok(Self { script, run, refusals, terms: terms(script).await? })
    }

    fn name(&self, name: impl AsRef<str>) -> String {
        format!("{:x}-{}", self.run, name.as_ref())
    }

    fn account(&self, name: impl AsRef<str>) -> Entity {
        Entity::new("account", &self.name(name)).expect("it is a valid name")
    }

    fn specimen(&self, name: impl AsRef<str>) -> Entity {
        Entity::new("specimen", &self.name(name)).expect("it is a valid name")
    }

    /// Repeats the call until it and its sends have ended.
    async fn invoke(
        &self,
        entity: Entity,
        handler: &str,
        input: impl Serialize,
    ) -> Result<Ended<Value>, Error> {
        let patience = Patience::insisting(Duration::from_secs(120));
        let client = self.script.bench.client.with_patience(patience);
        let invocation =
            Invocation::new(entity, handler, &rand::random::<u64>().to_string(), &input)?;
        let call = || async {
            match client.invoke(invocation.clone()).await {
                Err(Error::Pending(_)) => Err(Error::Unavailable("its sends are pending".into())),
                Err(Error::Overloaded) => {
                    self.refusals.update(|count| count + 1);
                    Err(Error::Overloaded)
                }
                ended => ended,
            }
        };
        insist(call).await
    }

    async fn commit(&self, on: Entity, handler: &str, input: impl Serialize) -> anyhow::Result<()> {
        match self.invoke(on, handler, input).await.with_context(|| format!("`{handler}`"))? {
            Ended::Committed(_) => Ok(()),
            other => bail!("`{handler}` ended as {other:?}"),
        }
    }

    async fn tally(&self, specimen: &str, thing: &str) -> anyhow::Result<u64> {
        let entity = self.specimen(specimen);
        let read = insist(|| self.script.bench.client.get::<Value>(&entity)).await?;
        Ok(read.and_then(|it| it.state["tally"][thing].as_u64()).unwrap_or(0))
    }

    async fn have_balances(
        &self,
        accounts: impl Iterator<Item = Entity>,
        expected: u32,
    ) -> anyhow::Result<Requirement> {
        let client = &self.script.bench.client;
        let read = async |account| ledger::balance(client, &account).await;
        let balances = try_join_all(accounts.map(read)).await?.into_iter();
        Ok(Requirement::all("their balances add up", balances.map(|it| it == i64::from(expected))))
    }

    async fn conclude(&self, own: Requirement) -> Findings {
        self.script.note("their work has ended".into());
        let took = format!("{:.1} s", self.script.now() - ONSET);
        self.script.end().await;
        let since =
            |(shard, term): (ShardId, u64)| self.terms.get(&shard).map(|it| term.abs_diff(*it));
        let elections: u64 = terms(self.script).await?.into_iter().filter_map(since).sum();
        Ok(vec![
            own,
            Requirement::new("no change of leader", elections, elections == 0),
            Requirement::shown("their work took", took),
            Requirement::shown("their own calls that got 429", self.refusals.get()),
        ])
    }
}

async fn terms(script: &Script<'_>) -> anyhow::Result<BTreeMap<ShardId, u64>> {
    Ok(script.admin.cluster().await?.shards.into_iter().map(|it| (it.shard, it.term)).collect())
}
