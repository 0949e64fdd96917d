//! A cluster that ages, with seconds for days: nothing on its keepers may go on growing.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use procfs::process::Process;
use twinrun_client::admin::{FeedCursor, RetentionEdit};
use twinrun_client::proto::view::Role;
use twinrun_client::proto::{Name, ShardId};
use twinrun_client::{Entity, Error};

use super::{Load, Played, Requirement, Script};
use crate::Bench;
use crate::load::insist;
use crate::measure::{Latencies, Tally, disk_bytes};
use crate::workload::{Operation, Schedule};

const SECONDS: u32 = 720;
/// For which keys and history stay on the keepers' disks.
const PERIOD_S: u32 = 30;
const REPEATED: Duration = Duration::from_secs(60);
const SAMPLE_EVERY_S: usize = 2;
const GROWTH_MAX: f64 = 0.05;
const SLOWDOWN_MAX: f64 = 0.1;
const FIGURES: [&str; 3] = ["disk in MB", "memory in MB", "open files"];

pub fn configure(options: &mut twinrun_local::Options) {
    options.archives = true;
    options.keeper_args.push(format!("--archive-base-every={PERIOD_S}s"));
}

/// The first third of the run fills the logs and caches. The last is compared with the second.
pub async fn play(bench: &Bench, load: Load) -> anyhow::Result<Played> {
    let (seconds, period_s) = (load.seconds.unwrap_or(SECONDS).max(6), Some(PERIOD_S));
    let (keep_keys_s, keep_history_on_disk_s, keep_archive_s) = (period_s, period_s, period_s);
    let edit =
        RetentionEdit { keep_keys_s, keep_history_on_disk_s, keep_archive_s, ..Default::default() };
    bench.client.admin().set_retention(edit).await?;
    let mut script = Script::new(bench, Schedule::steady(load.rate, seconds)).await?;
    let first = script.stage.keep_first(REPEATED);
    let (measured, samples) = script.play(sample_keepers(&script, seconds)).await?;

    let mut requirements = vec![Requirement::no_errors(&measured.tally), slowdown(&measured.tally)];
    for (keeper, samples) in &samples {
        requirements.extend((0..FIGURES.len()).map(|figure| growth(keeper, figure, samples)));
    }
    let first = std::mem::take(&mut *first.lock());
    let (repeats, ()) = tokio::try_join!(repeat(bench, first), fail_over_and_split(&script))?;
    requirements.extend([repeats, check_feed(bench).await?]);
    Ok(script.finish(measured, requirements))
}

type Sample = [f64; FIGURES.len()];

async fn sample_keepers(
    script: &Script<'_>,
    seconds: u32,
) -> anyhow::Result<BTreeMap<String, Vec<Sample>>> {
    let mut samples = BTreeMap::<_, Vec<_>>::new();
    for second in (0..seconds).step_by(SAMPLE_EVERY_S) {
        script.at(second.into()).await;
        for (nth, keeper) in script.bench.site.processes()?.manifest().keepers().enumerate() {
            let process = Process::new(keeper.pid as i32)?;
            let memory = process.stat()?.rss * procfs::page_size();
            let [disk, memory] = [disk_bytes(&keeper.data_dir), memory].map(|it| it as f64 / 1e6);
            let files = process.fd_count()?;
            samples.entry(keeper.name.to_string()).or_default().push([disk, memory, files as f64]);
            if nth == 0 && second.is_multiple_of(PERIOD_S) {
                let name = &keeper.name;
                script.note(format!(
                    "{name}: {disk:.0} MB of disk, {memory:.0} MB of memory, {files} files"
                ));
            }
        }
    }
    Ok(samples)
}

fn third(nth: usize, length: usize) -> Range<usize> {
    nth * length / 3..(nth + 1) * length / 3
}

/// Checkpoints make each figure go up and down, so means are compared.
fn growth(keeper: &str, figure: usize, samples: &[Sample]) -> Requirement {
    let [before, after] = [1, 2].map(|nth| {
        let some = &samples[third(nth, samples.len())];
        some.iter().map(|sample| sample[figure]).sum::<f64>() / some.len() as f64
    });
    let what = format!("growth of {keeper}'s {} is under {}%", FIGURES[figure], 100.0 * GROWTH_MAX);
    Requirement::new(
        what,
        format!("{before:.0}, then {after:.0}"),
        after < before * (1.0 + GROWTH_MAX),
    )
}

fn slowdown(tally: &Tally) -> Requirement {
    let (first, rest) = tally.seconds.split_at(tally.seconds.len() / 3);
    let [before, after] = [first, rest]
        .map(|seconds| Latencies::sum(seconds.iter().map(|second| &second.latencies)).p99());
    let what = format!("p99 stays within {}% of the first third's", 100.0 * SLOWDOWN_MAX);
    let is_met = after.0.is_finite() && after.0 <= before.0 * (1.0 + SLOWDOWN_MAX);
    Requirement::new(what, format!("{before} ms, then {after} ms"), is_met)
}

/// The audit that follows shows whether any of them ran again.
async fn repeat(bench: &Bench, operations: Vec<Operation>) -> anyhow::Result<Requirement> {
    let (count, books) = (operations.len(), bench.books.clone());
    let repeat = move |client: twinrun_client::Client, nth: usize| {
        let (operation, books) = (operations[nth], books.clone());
        async move {
            let invocation = || {
                operation.invocation_of(books.accounts.entity(operation.account), &books.accounts)
            };
            match insist(|| client.invoke::<serde_json::Value>(invocation())).await {
                Err(Error::KeyExpired) => Ok(Some(())),
                Err(error) if error.committed().is_none() => Err(error.into()),
                _ => Ok(None),
            }
        }
    };
    let expired = bench.lanes.bulk("repeating the first keys", count, repeat).await?.len();
    Ok(Requirement::shown("keys repeated", format!("{count}, of which {expired} had expired")))
}

async fn fail_over_and_split(script: &Script<'_>) -> anyhow::Result<()> {
    let (victim, admin, shard) = (script.victim(Role::Keeper), &script.admin, ShardId(0));
    script.bench.site.processes()?.kill(&victim)?;
    tokio::time::sleep(Duration::from_secs(1)).await;
    script.bench.site.processes()?.restart(&victim)?;
    let slot = admin.split(shard, insist(|| admin.slots_of(shard)).await?.middle()).await?;
    Ok(insist(|| admin.await_split(shard, slot)).await.map(drop)?)
}

/// Each entity's commits must come once and in order, from its first to that of its present state.
async fn check_feed(bench: &Bench) -> anyhow::Result<Requirement> {
    let (admin, mut cursor) = (bench.client.admin(), FeedCursor::default());
    let mut versions = HashMap::<Name, u64>::new();
    let states = Arc::new(bench.books.accounts.clone());
    let read = move |client: twinrun_client::Client, nth: usize| {
        let entity: Entity = states.entity(nth as _);
        async move {
            let state = insist(|| client.get::<serde_json::Value>(&entity)).await?;
            Ok(state.map(|state| (entity, state.version)))
        }
    };
    // The states come first, as a refund may yet commit.
    let states =
        bench.lanes.bulk("reading versions", bench.books.accounts.count() as usize, read).await?;
    loop {
        let page = insist(|| admin.changes(cursor.clone(), 1000, Duration::ZERO)).await;
        let page = page.context("cannot read the feed")?;
        for commit in page.commits {
            let last = versions.entry(commit.entity.clone()).or_default();
            ensure!(commit.version == *last + 1, "the feed has {commit:?} after version {last}");
            *last += 1;
        }
        cursor = page.next;
        if !page.more {
            break;
        }
    }
    let short = states
        .iter()
        .filter(|(entity, version)| versions.get(entity.as_str()) < Some(version))
        .count();
    let measured =
        format!("{} commits, and {short} accounts lack some", versions.values().sum::<u64>());
    Ok(Requirement::new("the feed from the beginning is whole", measured, short == 0))
}
