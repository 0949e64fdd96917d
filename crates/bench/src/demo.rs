//! A short story on a real cluster. Each line reports what happened, and each claim is checked.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use serde_json::json;
use twinrun_client::admin::FaultOrder;
use twinrun_client::proto::fault::FaultKind;
use twinrun_client::{Committed, Ended, Entity, Invocation};

use crate::load::insist;
use crate::reply::Balance;
use crate::scenario::Script;
use crate::workload::{Accounts, Mix, Schedule, Workload};
use crate::{Bench, Measured, Options, Site, ledger};

const ACCOUNTS: u32 = 2000;
/// Light enough for a whole cluster on two cores.
const RATE: u32 = 300;
const WORKERS: usize = 9;
const PAUSE: Duration = Duration::from_secs(3);
/// The corrupt worker is in a third of the crews, so this many deposits do not all miss it.
const MAX_DEPOSITS: u32 = 2000;

/// `program` is the `twinrun` binary. An error means that a step or the audit failed.
pub async fn run(program: PathBuf) -> anyhow::Result<()> {
    println!("1. Starting 3 keepers and {WORKERS} workers, each a process of its own.");
    let mut cluster = twinrun_local::Options::new(program, "");
    (cluster.workers, cluster.allow_faults) = (WORKERS, true);
    let workload =
        Workload::new(Mix::Halvard, Accounts::new("customer-", ACCOUNTS)?, rand::random());
    let bench = Bench::open(Site::start_scratch(cluster).await?, Options::new(workload)).await?;
    let mut alice = Alice { bench: &bench, entity: Entity::new("account", "alice")?, deposits: 0 };

    println!("\n2. Every handler runs on 3 workers, and commits only if all 3 agree.");
    let Committed { result, copies, .. } = alice.deposit().await?;
    println!("   Alice deposits 100. {} agree that she has {}.", and(&copies), result.balance);
    let traffic = bench.steady(RATE, 2).await?;
    println!("   Transfers, card payments and payouts: {}.", summary(&traffic));

    corrupt_a_worker(&bench, &mut alice, &copies[0]).await?;
    pause_a_worker(&bench, &copies[1]).await?;

    println!("\n5. Auditing the books against every reply, and against the bank's log.");
    let audit = bench.audit().await;
    audit.findings.iter().take(10).for_each(|finding| println!("   {finding}"));
    ensure!(audit.passed(), "the audit failed");
    let held = ledger::balance(&bench.client, &alice.entity).await?;
    ensure!(held == alice.expected(), "Alice has {held}, and should have {}", alice.expected());
    let (payouts, listed) = (audit.payouts.paid + audit.payouts.refused, audit.payouts.listed);
    println!("   {} balances are exactly what the replies imply.", audit.accounts + 1);
    println!("   {payouts} payouts reached the bank, each once. In doubt and listed: {listed}.");
    println!("\nThe books balance. Run `twinrun dev --dir data` for a cluster of your own.");
    Ok(())
}

async fn corrupt_a_worker(
    bench: &Bench,
    alice: &mut Alice<'_>,
    worker: &str,
) -> anyhow::Result<()> {
    println!("\n3. {worker} goes bad: it flips one bit in everything that it writes.");
    let admin = bench.client.admin();
    let everything = FaultOrder::new(worker, FaultKind::FlipWrite);
    // Alice is hit first. Otherwise the last payouts of the earlier traffic could get the worker
    // quarantined before any of her deposits reached it.
    let entity = Some(alice.entity.to_string());
    admin.inject(&FaultOrder { entity, ..everything.clone() }).await?;
    let Committed { result, copies, attempts, .. } = alice.deposit_until_retried().await?;
    admin.inject(&everything).await?;
    println!("   It corrupts a deposit of Alice's. The copies disagree, so nothing is written.");
    println!("   Attempt {attempts} runs on {}, which agree.", and(&copies));
    ensure!(!copies.iter().any(|copy| copy == worker), "the retry ran on {worker} again");
    ensure!(result.balance == alice.expected(), "Alice's balance is wrong: {}", result.balance);
    println!("   After {} deposits of 100 she has {}.", alice.deposits, result.balance);

    let script = Script::new(bench, Schedule::steady(RATE, 2)).await?;
    println!("   The traffic goes on: {}.", summary(&bench.run(&script.stage).await?));
    if script.quarantined().await?.iter().any(|it| it == worker) {
        println!("   Replays on other workers put the blame on {worker}, and it is quarantined.");
    }
    Ok(())
}

async fn pause_a_worker(bench: &Bench, worker: &str) -> anyhow::Result<()> {
    println!("\n4. {worker} freezes for {} seconds, in the middle of its work.", PAUSE.as_secs());
    let script = Script::new(bench, Schedule::steady(RATE, PAUSE.as_secs() as u32)).await?;
    let before = script.counters().await?["abandoned"];
    let pause = async {
        script.at(0.0).await;
        script.pause(worker, PAUSE).await
    };
    let (traffic, ()) = script.play(pause).await?;
    let moved = script.counters().await?["abandoned"].saturating_sub(before);
    println!(
        "   Its handlers ({moved}) move to other crews. None commits with fewer than 3 copies."
    );
    println!("   Meanwhile: {}.", summary(&traffic));
    Ok(())
}

struct Alice<'a> {
    bench: &'a Bench,
    entity: Entity,
    deposits: u32,
}

impl Alice<'_> {
    fn expected(&self) -> i64 {
        100 * i64::from(self.deposits)
    }

    async fn deposit(&mut self) -> anyhow::Result<Committed<Balance>> {
        self.deposits += 1;
        let (key, body) = (format!("deposit-{}", self.deposits), json!({"amount": 100}));
        let deposit = Invocation::new(self.entity.clone(), "deposit", &key, &body)?;
        match insist(|| self.bench.client.invoke(deposit.clone())).await.context("no answer")? {
            Ended::Committed(done) => Ok(done),
            other => bail!("Alice's deposit ended as {other:?}"),
        }
    }

    async fn deposit_until_retried(&mut self) -> anyhow::Result<Committed<Balance>> {
        while self.deposits < MAX_DEPOSITS {
            let done = self.deposit().await?;
            if done.attempts > 1 {
                return Ok(done);
            }
        }
        bail!("no deposit diverged")
    }
}

fn and(names: &[String]) -> String {
    match names {
        [most @ .., last] if !most.is_empty() => format!("{} and {last}", most.join(", ")),
        _ => names.concat(),
    }
}

fn summary(Measured { tally, .. }: &Measured) -> String {
    let all = tally.invocations();
    let (p50, p99, errors) = (all.quantile(0.5), all.p99(), tally.error_count());
    format!("{} committed, {errors} errors, p50 {p50} ms, p99 {p99} ms", tally.committed())
}
