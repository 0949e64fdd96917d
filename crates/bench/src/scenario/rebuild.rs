//! A keeper with an empty disk copies every shard from its peers, under load.

use std::time::Duration;

use anyhow::Context;
use tokio::time::{Instant, sleep};
use twinrun_client::proto::admin::Health;
use twinrun_client::proto::view::Role;

use super::script::{ONSET, SECONDS, victim};
use super::{Load, Played, Requirement, Script};
use crate::Bench;
use crate::measure::Millis;
use crate::workload::Schedule;

/// The failover has scenarios of its own, so it is left to end before the load starts.
const FAILOVER: Duration = Duration::from_secs(2);
const LIMIT: Duration = Duration::from_secs(180);
const POLL: Duration = Duration::from_millis(250);

pub async fn play(bench: &Bench, load: Load) -> anyhow::Result<Played> {
    let keeper = victim(bench, Role::Keeper);
    lose_disk(bench, &keeper)?;
    sleep(FAILOVER).await;

    let script = Script::new(bench, Schedule::steady(load.rate, load.seconds(SECONDS))).await?;
    let rebuild = async {
        script.at(ONSET).await;
        script.note(format!("{keeper} starts with an empty disk"));
        bench.site.processes()?.restart(&keeper)?;
        let started = Instant::now();
        while started.elapsed() < LIMIT && !is_up(&script, &keeper).await? {
            sleep(POLL).await;
        }
        script.note(format!("{keeper} serves"));
        Ok((started.elapsed(), script.is_running()))
    };
    let (measured, (took, was_loaded)) = script.play(rebuild).await?;

    let requirements = vec![
        Requirement::within("it serves again", took, Millis::from(LIMIT)),
        Requirement::new("the load (--seconds) outlasts the rebuild", was_loaded, was_loaded),
        Requirement::steady_p99(&measured.tally),
        Requirement::no_errors(&measured.tally),
    ];
    Ok(script.finish(measured, requirements))
}

fn lose_disk(bench: &Bench, keeper: &str) -> anyhow::Result<()> {
    let mut cluster = bench.site.processes()?;
    cluster.kill(keeper)?;
    let dir = cluster.manifest().node(keeper)?.data_dir.as_ref().context("a keeper has a disk")?;
    Ok(std::fs::remove_dir_all(dir)?)
}

async fn is_up(script: &Script<'_>, keeper: &str) -> anyhow::Result<bool> {
    let nodes = script.admin.cluster().await?.nodes;
    Ok(nodes.iter().any(|node| node.name == keeper && node.state == Health::Up))
}
