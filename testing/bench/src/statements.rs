//! Times the last 1,000 movements of an account with a long history, beside one that has no more.

use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use serde_json::json;
use twinrun_client::admin::Selection;
use twinrun_client::{Client, Ended, Entity, Error, Invocation};

use crate::Site;
use crate::measure::{Latencies, Millis};
use crate::progress::showing;

const STATEMENT: u32 = 1000;
const DEPOSITS_AT_ONCE: usize = 2000;

#[derive(Serialize)]
pub struct Statements {
    accounts: Vec<Timing>,
}

#[derive(Serialize)]
struct Timing {
    movements: u32,
    p50_ms: Millis,
    p99_ms: Millis,
}

pub async fn measure(site: &Site, movements: u32, samples: u32) -> anyhow::Result<Statements> {
    let client = Client::connect(&site.access()).await?;
    let mut accounts = Vec::new();
    for count in [STATEMENT, movements] {
        let account = Entity::new("account", &format!("statement-{}", accounts.len()))?;
        let deposits = stream::iter(0..count).map(|number| deposit(&client, &account, number));
        let deposits = deposits.buffer_unordered(DEPOSITS_AT_ONCE).try_collect::<()>();
        showing(|_| format!("making {count} deposits"), deposits).await?;
        accounts.push((account, count, Latencies::default()));
    }
    // The accounts take turns, so that a change in the machine's load touches both alike.
    for _ in 0..samples {
        for (account, count, latencies) in &mut accounts {
            let started = Instant::now();
            let page =
                client.admin().history(account, (None, Selection::default()), STATEMENT).await?;
            latencies.record(started.elapsed());
            let versions = page.commits.iter().map(|commit| commit.version as u32);
            ensure!(versions.eq((*count - STATEMENT + 1..=*count).rev()), "a statement is wrong");
        }
    }
    let timing = |(_, movements, it): (_, _, Latencies)| Timing {
        movements,
        p50_ms: it.quantile(0.5),
        p99_ms: it.p99(),
    };
    Ok(Statements { accounts: accounts.into_iter().map(timing).collect() })
}

async fn deposit(client: &Client, account: &Entity, number: u32) -> anyhow::Result<()> {
    let body = json!({"amount": 1});
    let deposit = Invocation::new(account.clone(), "deposit", &format!("{number:032x}"), &body)?;
    loop {
        match client.invoke::<serde::de::IgnoredAny>(deposit.clone()).await {
            Ok(Ended::Committed(_)) => return Ok(()),
            Err(Error::Overloaded) => tokio::time::sleep(Duration::from_millis(20)).await,
            other => bail!("a deposit ended as {other:?}"),
        }
    }
}

impl fmt::Display for Statements {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.accounts.iter().try_for_each(|Timing { movements, p50_ms, p99_ms }| {
            writeln!(
                f,
                "the last {STATEMENT} of {movements:>8} movements: p50 {p50_ms} ms, p99 {p99_ms} ms"
            )
        })
    }
}
