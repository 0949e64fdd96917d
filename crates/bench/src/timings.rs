//! Times each handler and read on an idle cluster, one call at a time, by every way in.

use std::fmt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use serde::Serialize;
use serde::de::IgnoredAny;
use serde_json::{Value, json};
use twinrun_client::proto::limits::STATE_BYTES;
use twinrun_client::{Client, Committed, Ended, Entity, Invocation};

use crate::Site;
use crate::audit::Banks;
use crate::load::{Http, Post};
use crate::measure::{Latencies, Millis};
use crate::progress::showing;
use crate::workload::Accounts;

const STATE_SIZES: [usize; 3] = [100, 10_000, STATE_BYTES];
const RUNTIME_CALLS: [u32; 2] = [5, 500];
/// These open the connections, and are not counted.
const WARMUP_CALLS: u32 = 3;

#[derive(Serialize)]
pub struct Timings {
    copies: u8,
    handlers: Vec<Row>,
    /// Through the Rust client, by the number of runtime calls in the handler.
    runtime_calls: Vec<(u32, Timing)>,
}

#[derive(Serialize)]
struct Row {
    state_bytes: usize,
    call: &'static str,
    client: Timing,
    http: Timing,
    /// Includes starting the process and connecting.
    cli: Timing,
}

#[derive(Clone, Copy, Serialize)]
struct Timing {
    p50_ms: Millis,
    p99_ms: Millis,
}

/// A handler and its input. `None` is a read.
type Call<'a> = Option<(&'static str, &'a Value)>;

struct Ways<'a> {
    client: Client,
    http: Http,
    program: &'a Path,
    cluster_file: &'a Path,
}

/// The cluster must serve the specimens. Any call that does not succeed is an error.
pub async fn measure(site: &Site, program: &Path, samples: u32) -> anyhow::Result<Timings> {
    let access = site.access();
    let ways = Ways {
        client: Client::connect(&access).await?,
        http: Http::new(site)?,
        program,
        cluster_file: site.cluster_file(),
    };
    // Or `payout_now` would time the bank.
    let banks = Banks::from_now(&access.ca, site.banks()?).await?;
    banks.set_delay(Duration::ZERO).await?;
    let mut handlers = Vec::new();
    for state_bytes in STATE_SIZES {
        let status = |_| format!("timing calls on {state_bytes} bytes of state");
        handlers.extend(showing(status, ways.time_ledger(state_bytes, samples)).await?);
    }
    let runtime_calls = ways.time_runtime_calls(5 * samples).await?;
    Ok(Timings { copies: ways.client.view().shape.copies, handlers, runtime_calls })
}

fn ledger_calls() -> [(&'static str, Value); 7] {
    let leg = |to| json!({"to": to, "amount": 1});
    [
        ("deposit", json!({"amount": 1})),
        ("withdraw", json!({"amount": 1})),
        ("transfer", leg("bob")),
        ("split", json!({"legs": [leg("bob"), leg("carol"), leg("dave")]})),
        ("authorize", json!({"merchant": "shop", "amount": 1, "currency": "EUR"})),
        ("payout", json!({"amount": 1, "destination": "iban-0001"})),
        ("payout_now", json!({"amount": 1, "destination": "iban-0001"})),
    ]
}

impl Ways<'_> {
    async fn time_ledger(&self, state_bytes: usize, samples: u32) -> anyhow::Result<Vec<Row>> {
        let entity = &Entity::new("account", &format!("padded-{state_bytes}"))?;
        self.by_client(entity, Some(("deposit", &json!({"amount": Accounts::FUNDS})))).await?;
        self.by_client(entity, Some(("pad", &json!(state_bytes)))).await?;
        let (calls, mut rows) = (ledger_calls(), Vec::new());
        for call in calls.iter().map(|(handler, body)| Some((*handler, body))).chain([None]) {
            rows.push(Row {
                state_bytes,
                call: call.map_or("read", |(handler, _)| handler),
                client: time(samples, async || self.by_client(entity, call).await).await?,
                http: time(samples, async || self.by_http(entity, call).await).await?,
                cli: time(samples / 5, async || self.by_cli(entity, call).await).await?,
            });
        }
        Ok(rows)
    }

    /// The counts take turns, so that a change in the machine's mood touches both alike.
    async fn time_runtime_calls(&self, samples: u32) -> anyhow::Result<Vec<(u32, Timing)>> {
        let entity = Entity::new("specimen", "timed")?;
        let mut all = RUNTIME_CALLS.map(|count| (count, Latencies::default()));
        for _ in 0..samples {
            for (count, latencies) in &mut all {
                let started = Instant::now();
                self.by_client(&entity, Some(("calls", &json!(count)))).await?;
                latencies.record(started.elapsed());
            }
        }
        Ok(all.iter().map(|(count, latencies)| (*count, Timing::of(latencies))).collect())
    }

    async fn by_client(&self, entity: &Entity, call: Call<'_>) -> anyhow::Result<()> {
        let Some((handler, body)) = call else {
            ensure!(self.client.get_raw(entity).await?.is_some(), "{entity} was not found");
            return Ok(());
        };
        let invocation = Invocation::new(entity.clone(), handler, &fresh_key(), body)?;
        match self.client.invoke::<IgnoredAny>(invocation).await? {
            Ended::Committed(Committed { sends: None, .. }) => Ok(()),
            other => bail!("{handler} on {entity} ended as {other:?}"),
        }
    }

    async fn by_http(&self, entity: &Entity, call: Call<'_>) -> anyhow::Result<()> {
        let (key, body) = (fresh_key(), call.map(|(_, body)| body.to_string()).unwrap_or_default());
        let post = call.map(|(handler, _)| Post { handler, key: &key, body: body.as_bytes() });
        let status = self.http.send(0, entity.key(), post).await?.status;
        ensure!(status == 200, "a call on {entity} got the status {status}");
        Ok(())
    }

    async fn by_cli(&self, entity: &Entity, call: Call<'_>) -> anyhow::Result<()> {
        let mut command = tokio::process::Command::new(self.program);
        match call {
            None => command.args(["get", entity.as_str()]),
            Some((handler, body)) => {
                command.args(["invoke", entity.as_str(), handler, &body.to_string()])
            }
        };
        let output = command.arg("--json").arg("--cluster").arg(self.cluster_file).output().await?;
        let errors = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "a command on {entity} failed: {errors}");
        Ok(())
    }
}

fn fresh_key() -> String {
    format!("{:032x}", rand::random::<u128>())
}

async fn time(samples: u32, call: impl AsyncFn() -> anyhow::Result<()>) -> anyhow::Result<Timing> {
    let mut latencies = Latencies::default();
    for number in 0..WARMUP_CALLS + samples {
        let started = Instant::now();
        call().await?;
        if number >= WARMUP_CALLS {
            latencies.record(started.elapsed());
        }
    }
    Ok(Timing::of(&latencies))
}

impl Timing {
    fn of(latencies: &Latencies) -> Self {
        Self { p50_ms: latencies.quantile(0.5), p99_ms: latencies.p99() }
    }
}

impl fmt::Display for Timing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:>6} / {:>6}", self.p50_ms, self.p99_ms)
    }
}

impl fmt::Display for Timings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "p50 / p99 in ms, with {} copies", self.copies)?;
        writeln!(
            f,
            "{:>11}  {:<10}  {:>15}  {:>15}  {:>15}",
            "state bytes", "call", "Rust client", "HTTP", "command line"
        )?;
        for Row { state_bytes, call, client, http, cli } in &self.handlers {
            writeln!(f, "{state_bytes:>11}  {call:<10}  {client}  {http}  {cli}")?;
        }
        let line =
            |(count, timing): &(u32, Timing)| writeln!(f, "{count:>9} runtime calls  {timing}");
        self.runtime_calls.iter().try_for_each(line)
    }
}
