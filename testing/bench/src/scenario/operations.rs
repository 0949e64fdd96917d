//! An operator's routine work, under load.

use std::time::Duration;

use anyhow::{Context, ensure};
use tokio::process::Command;
use tokio::time::{sleep, timeout};
use twinrun_client::admin::NodeReport;
use twinrun_client::proto::ShardId;
use twinrun_client::proto::admin::Health;
use twinrun_client::proto::view::{Change, Role};

use super::script::{ONSET, POLL};
use super::timetable::{self, Action};
use super::{Findings, Requirement, Script};
use crate::measure::Millis;

const LIMIT: Duration = Duration::from_secs(180);
const NEXT_VERSION: &str = "--next-version";

pub async fn rebuild(script: &Script<'_>) -> Findings {
    timed(script, "the rebuild", until_up(script, &script.victim(Role::Keeper))).await
}

/// Splits the shard of the busiest account.
pub async fn split(script: &Script<'_>) -> Findings {
    let split = async {
        let (hot, view) = (script.admin.cluster().await?.hot, script.bench.client.view());
        let shard = hot.first().map_or(ShardId(0), |hot| view.shard_of(&hot.entity));
        let slot = script.admin.split(shard).await?;
        Ok(script.admin.await_split(shard, slot).await.map(drop)?)
    };
    timed(script, "the split", split).await
}

pub async fn backup(script: &Script<'_>) -> Findings {
    let scratch = tempfile::tempdir()?;
    let mut command = Command::new(std::env::current_exe()?);
    command.arg("backup").arg(scratch.path().join("backup")).kill_on_drop(true);
    let take = async {
        let output =
            command.arg("--cluster").arg(script.bench.site.cluster_file()).output().await?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    };
    timed(script, "the backup", take).await
}

/// A process's counters start at zero, which shows from afar that it has restarted.
pub async fn rolling_restart(script: &Script<'_>) -> Findings {
    let mut awaited = script.nodes(Role::Keeper);
    let all_restart = async {
        let mut before = script.admin.cluster().await?.nodes;
        while !awaited.is_empty() {
            sleep(POLL).await;
            for now in script.admin.cluster().await?.nodes {
                let Some(seen) = before.iter_mut().find(|it| it.name == now.name) else { continue };
                let (Some(old), Some(new)) = (&seen.counters, &now.counters) else { continue };
                if new.iter().any(|(name, count)| *count < old[name]) {
                    until_up(script, &now.name).await?;
                    awaited.retain(|keeper| *keeper != now.name);
                }
                *seen = now;
            }
        }
        Ok(())
    };
    timed_from(script, ONSET - 0.5, "the restart of every keeper", all_restart).await
}

/// The later build is this one, made to speak the next version too.
pub async fn upgrade(script: &Script<'_>) -> Findings {
    let old = script.admin.directory_view().await?.protocol;
    let rehearse = async {
        for (what, is_newer) in [("upgrade", true), ("rollback", false), ("upgrade", true)] {
            script.note(format!("a rolling {what} starts"));
            roll(script, is_newer).await?;
            let view = script.admin.directory_view().await?;
            let newer = view.nodes.values().filter(|node| node.versions.newest > old).count();
            let expected = if is_newer { view.nodes.len() } else { 0 };
            ensure!(newer == expected, "{newer} nodes speak the next version after the {what}");
            ensure!(view.protocol == old, "the cluster's version rose by itself");
        }
        let view = script.admin.directory_view().await?;
        let next = view.nodes.values().map(|node| node.versions.newest).min();
        script.admin.change(Change::FinishUpgrade(next.context("it has no nodes")?)).await?;
        script.note("the upgrade is finished, and all restart once more".into());
        roll(script, true).await
    };
    let mut findings = timed(script, "upgrade, rollback and upgrade", rehearse).await?;
    let new = script.admin.directory_view().await?.protocol;
    findings.push(Requirement::new("the version rose", format!("{old} to {new}"), new > old));
    Ok(findings)
}

async fn roll(script: &Script<'_>, is_newer: bool) -> anyhow::Result<()> {
    let members = script.bench.site.processes()?.manifest().nodes.clone();
    for mut node in members {
        node.argv.retain(|flag| flag != NEXT_VERSION);
        node.argv.extend(is_newer.then(|| NEXT_VERSION.into()));
        script.bench.site.processes()?.set_command(&node.name, &node.argv);
        timetable::perform(script, &node.name, Action::Restart).await?;
        sleep(POLL).await;
        until_up(script, &node.name).await?;
    }
    Ok(())
}

async fn timed(
    script: &Script<'_>,
    what: &str,
    work: impl Future<Output = anyhow::Result<()>>,
) -> Findings {
    timed_from(script, ONSET, what, work).await
}

async fn timed_from(
    script: &Script<'_>,
    second: f64,
    what: &str,
    work: impl Future<Output = anyhow::Result<()>>,
) -> Findings {
    script.at(second).await;
    script.note(format!("{what} starts"));
    let ended = timeout(LIMIT, work).await.ok().transpose()?;
    script.note(format!("{what} ends"));
    let took = ended.map_or(Millis::INFINITE, |()| Millis((script.now() - second) * 1000.0));
    Ok(vec![
        Requirement::within(&format!("{what} ends"), took, LIMIT.into()),
        Requirement::outlasted(script.is_running()),
    ])
}

async fn until_up(script: &Script<'_>, name: &str) -> anyhow::Result<()> {
    let is_up = |node: &NodeReport| node.state == Health::Up;
    while !script.admin.cluster().await?.nodes.iter().any(|it| it.name == name && is_up(it)) {
        sleep(POLL).await;
    }
    Ok(())
}
