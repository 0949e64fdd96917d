//! Takes the cluster's archive away and brings it back, and restores from it at the end.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use serde_json::Value;
use tokio::process::Command;
use twinrun_client::Client;
use twinrun_client::admin::{parse_rfc3339, wall_clock};

use super::TIME_TO_FINISH;
use crate::Site;

const POLL: Duration = Duration::from_millis(200);

/// The cluster's own archive, if it has one.
pub fn folder(site: &Site) -> Option<PathBuf> {
    let folder = site.cluster_file().with_file_name("archive");
    twinrun_files::exists(&folder).is_ok_and(|it| it).then_some(folder)
}

/// Keepers write only where they find their archive's identity, so to them this is an unmounted volume.
/// It does nothing until the archive has begun.
pub async fn hide_during(archive: &Path, outage: impl Future<Output = ()>) -> anyhow::Result<()> {
    let Some(timeline) = twinrun_files::list(archive)?.pop() else { return Ok(()) };
    let (identity, hidden) = (timeline.join("identity"), timeline.join("hidden"));
    if twinrun_files::exists(&timeline.join("cuts"))? {
        std::fs::rename(&identity, &hidden)?;
        outage.await;
        std::fs::rename(&hidden, &identity)?;
    }
    Ok(())
}

/// A replay must reach the heads that the shards proved, so a restore that succeeds has their very rows.
pub async fn check_restore(archive: &Path, program: &Path, client: &Client) -> anyhow::Result<()> {
    let (began, deadline) = (wall_clock(), Instant::now() + TIME_TO_FINISH);
    let has_caught_up = async || {
        let time = client.admin().cluster().await.ok()?.archive?.restorable_to?;
        (parse_rfc3339(&time).ok()? > began).then_some(())
    };
    while has_caught_up().await.is_none() {
        ensure!(Instant::now() < deadline, "it has no new cut, long after the faults stopped");
        tokio::time::sleep(POLL).await;
    }
    let scratch = tempfile::tempdir()?;
    let mut restore = Command::new(program);
    restore.args(["restore", "--copy", "--json"]).arg(archive);
    let output = restore.arg("--dir").arg(scratch.path().join("copy")).output().await?;
    let said = String::from_utf8_lossy(if output.stdout.is_empty() {
        &output.stderr
    } else {
        &output.stdout
    });
    ensure!(output.status.success(), "its restore is refused: {said}");
    let report: Value = serde_json::from_str(&said).context("its restore gives no report")?;
    let is_recent =
        report["taken"].as_str().is_some_and(|it| parse_rfc3339(it).is_ok_and(|it| it > began));
    ensure!(
        is_recent && report["later_effects"][0].is_null(),
        "its restore lacks commits: {report}"
    );
    Ok(())
}
