//! How far behind the archive is.

use std::time::Duration;

use serde::Serialize;
use twinrun_proto::admin::LaneStatus;
use twinrun_proto::archive::CUT_ALLOWANCE;
use twinrun_proto::view::View;

use super::{rfc3339, wall_clock};

/// A cut and a change of archiver take less.
const LATE_AFTER: Duration = CUT_ALLOWANCE.saturating_mul(2);

#[derive(Clone, Debug, Serialize)]
pub struct ArchiveReport {
    /// The time of the last cut that can be restored, if a keeper has heard of one since it started.
    pub restorable_to: Option<String>,
    pub behind_s: Option<u64>,
    #[serde(skip)]
    needs_restore: bool,
}

impl ArchiveReport {
    /// `None` if the cluster has no archive.
    pub fn new<'a>(view: &View, lanes: impl Iterator<Item = &'a LaneStatus>) -> Option<Self> {
        let shards: Vec<_> = lanes.flat_map(|lane| &lane.shards).collect();
        let latest = shards.iter().filter_map(|it| it.restorable).min_by_key(|it| it.known_for);
        view.retention.archive.then(|| Self {
            restorable_to: latest.map(|it| rfc3339(it.to)),
            behind_s: latest.map(|it| it.known_for.max(wall_clock() - it.to).as_secs()),
            needs_restore: shards.iter().any(|it| it.needs_restore),
        })
    }

    pub fn warning(&self) -> Option<String> {
        if self.needs_restore {
            return Some(
                "the keepers' disks have forgotten commits that the archive has, so no effect is sent \
                 until you restore it with `twinrun restore --replaces`"
                    .into(),
            );
        }
        let state = match self.behind_s {
            Some(seconds) if seconds < LATE_AFTER.as_secs() => return None,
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
