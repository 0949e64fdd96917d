//! How far behind the archive is.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::Serialize;
use twinrun_proto::admin::{LaneStatus, ReplicaRole, ShardStatus};
use twinrun_proto::archive::{ArchiveWait, CUT_ALLOWANCE, RestoreSize};
use twinrun_proto::view::View;

use super::{rfc3339, wall_clock};

/// A cut and a change of archiver take less.
const LATE_AFTER: Duration = CUT_ALLOWANCE.saturating_mul(2);

const LATE_BASE: &str = "the archive's next base is late, so a restore takes longer and nothing \
    expires; the keepers' logs say if it fails, and otherwise raise `--archive-base-rate`";

pub const KEPT_VERSIONS: &str = "the archive's bucket keeps old versions, so what expires there, \
    deleted entities included, is erased only by a lifecycle rule for noncurrent versions, and not \
    before any Object Lock on it has ended";

#[derive(Clone, Debug, Serialize)]
pub struct ArchiveReport {
    /// The time of the last cut that can be restored, if a keeper has heard of one since it started.
    pub restorable_to: Option<String>,
    pub behind_s: Option<u64>,
    /// Of that cut.
    pub restore: Option<RestoreSize>,
    pub keeps_versions: bool,
    #[serde(skip)]
    needs_restore: bool,
    #[serde(skip)]
    is_base_late: bool,
    /// Why shards do not serve, if they wait for the archive.
    #[serde(skip)]
    wait: Option<String>,
}

impl ArchiveReport {
    /// `None` if the cluster has no archive.
    pub fn new<'a>(view: &View, lanes: impl Iterator<Item = &'a LaneStatus>) -> Option<Self> {
        let shards: Vec<_> = lanes.flat_map(|lane| &lane.shards).collect();
        let latest = shards.iter().filter_map(|it| it.restorable).min_by_key(|it| it.known_for);
        view.retention.archive.then(|| Self {
            restorable_to: latest.map(|it| rfc3339(it.to)),
            behind_s: latest.map(|it| it.known_for.max(wall_clock() - it.to).as_secs()),
            restore: latest.map(|it| it.size),
            keeps_versions: latest.is_some_and(|it| it.keeps_versions),
            needs_restore: shards.iter().any(|it| it.needs_restore),
            is_base_late: shards.iter().any(|it| it.is_base_late),
            wait: describe_wait(&shards),
        })
    }

    /// `None` unless a cut can be restored.
    pub fn describe(&self) -> Option<String> {
        let (time, size) = self.restorable_to.as_ref().zip(self.restore)?;
        let [base, log, most] = [size.base_bytes, size.log_bytes, size.next_base_at_log_bytes]
            .map(|bytes| bytes.div_ceil(1_000_000));
        let versions =
            if self.keeps_versions { format!("\nnote: {KEPT_VERSIONS}") } else { "".into() };
        Some(format!(
            "archive: can be restored to {time}\na restore reads a base of {base} MB and {log} MB of \
             log; the next base begins at {most} MB of log{versions}"
        ))
    }

    pub fn warning(&self) -> Option<String> {
        if self.wait.is_some() {
            return self.wait.clone();
        }
        if self.needs_restore {
            return Some(
                "the keepers' disks have forgotten commits that the archive has, so no effect is sent \
                 until you restore it with `twinrun restore --replaces`"
                    .into(),
            );
        }
        let state = match self.behind_s {
            Some(seconds) if seconds < LATE_AFTER.as_secs() => {
                return self.is_base_late.then(|| LATE_BASE.into());
            }
            Some(seconds) => format!("is {seconds} s behind"),
            None => "has no recent cut that can be restored".into(),
        };
        Some(format!(
            "the archive {state}, and effects may wait for it; the keepers' logs say why. If they say \
             that it was given up, restore it after a rollback, or else repeat \
             `twinrun retention --no-archive`"
        ))
    }
}

fn describe_wait(replicas: &[&ShardStatus]) -> Option<String> {
    // A follower that is catching up has yet to learn that the wait is over.
    let led = replicas.iter().filter(|it| it.role == ReplicaRole::Leader);
    let led = BTreeSet::from_iter(led.map(|it| it.shard));
    let shards_with = |wait| {
        let waiting = replicas.iter().filter(|it| it.archive_wait == Some(wait));
        let shards = BTreeSet::from_iter(waiting.map(|it| it.shard));
        let names = Vec::from_iter(shards.difference(&led).map(ToString::to_string));
        (!names.is_empty()).then(|| names.join(", "))
    };
    if let Some(shards) = shards_with(ArchiveWait::Forgotten) {
        return Some(format!(
            "the disks have forgotten commits that the archive has, so these shards do not serve: \
             {shards}. Start the keepers on the disks that served last or, if those are lost, restore \
             the archive with `twinrun restore --replaces`. `twinrun recover` gives those commits up"
        ));
    }
    let shards = shards_with(ArchiveWait::Unread)?;
    Some(format!(
        "the archive must be read after a full stop, to show that the disks are not old ones, and \
         these shards wait for that: {shards}. The keepers' logs say why it fails. Give them their \
         `--archive` or, if it is lost, restart them without it and run `twinrun retention --no-archive`"
    ))
}
