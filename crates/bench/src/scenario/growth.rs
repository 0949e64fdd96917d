//! The cluster grows to 12 keepers, splitting its shards by itself, and shrinks back, under load.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::ensure;
use tokio::time::{Instant, sleep};
use twinrun_client::Client;
use twinrun_client::proto::view::{Role, View};

use super::script::ONSET;
use super::{Load, Played, Requirement, Script};
use crate::Bench;
use crate::measure::Millis;
use crate::workload::Schedule;

pub const KEEPERS: usize = 12;
const SECONDS: u32 = 90;
/// For each of the two ways.
const LIMIT: Duration = Duration::from_secs(300);
const POLL: Duration = Duration::from_millis(250);

pub async fn play(bench: &Bench, load: Load) -> anyhow::Result<Played> {
    let script = Script::new(bench, Schedule::steady(load.rate, load.seconds(SECONDS))).await?;
    let (founders, first_shards) = (script.nodes(Role::Keeper), bench.client.view().slots.count());
    let all: Vec<_> =
        bench.site.processes()?.manifest().keepers().map(|it| it.name.clone()).collect();
    let newcomers: Vec<_> = all.into_iter().filter(|name| !founders.contains(name)).collect();
    let grow_and_shrink = async {
        script.at(ONSET).await;
        let grown = grow(&script, &newcomers).await?;
        let shrunk = shrink(&script, &newcomers).await?;
        Ok((grown, shrunk, script.is_running()))
    };
    let (measured, (grown, shrunk, was_loaded)) = script.play(grow_and_shrink).await?;

    let shards = bench.client.view().slots.count();
    let requirements = vec![
        Requirement::within("each keeper leads a shard", grown, Millis::from(LIMIT)),
        Requirement::shown("shards", format!("{first_shards}, and then {shards}")),
        Requirement::within("the newcomers are gone", shrunk, Millis::from(LIMIT)),
        Requirement::new("the load (--seconds) outlasts both", was_loaded, was_loaded),
        Requirement::shown("the worst one-second p99, ms", measured.tally.worst_second_p99()),
        Requirement::no_errors(&measured.tally),
    ];
    Ok(script.finish(measured, requirements))
}

async fn grow(script: &Script<'_>, newcomers: &[String]) -> anyhow::Result<Duration> {
    script.note(format!("{} keepers start", newcomers.len()));
    newcomers.iter().try_for_each(|keeper| script.bench.site.processes()?.restart(keeper))?;
    let (started, mut shards) = (Instant::now(), script.bench.client.view().slots.count());
    loop {
        let view = script.admin.directory_view().await?;
        if std::mem::replace(&mut shards, view.slots.count()) != shards {
            script.note(format!("{shards} shards"));
        }
        if has_grown(&script.bench.client, &view) || started.elapsed() > LIMIT {
            return Ok(started.elapsed());
        }
        sleep(POLL).await;
    }
}

fn has_grown(client: &Client, view: &View) -> bool {
    let leaders: BTreeSet<_> = view.slots.shards().filter_map(|it| client.leader(it)).collect();
    leaders.len() >= KEEPERS
}

async fn shrink(script: &Script<'_>, newcomers: &[String]) -> anyhow::Result<Duration> {
    script.note(format!("{} keepers are drained", newcomers.len()));
    let started = Instant::now();
    for keeper in newcomers {
        script.admin.drain(keeper, true).await?;
    }
    for keeper in newcomers {
        while script.admin.shards_left_on(keeper).await? > 0 {
            ensure!(started.elapsed() < LIMIT, "{keeper} still holds shards after {LIMIT:?}");
            sleep(POLL).await;
        }
        script.bench.site.processes()?.kill(keeper)?;
        script.admin.remove(keeper).await?;
    }
    script.note("they are removed".into());
    Ok(started.elapsed())
}
