//! How long shards keep what they may forget.

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Timestamp;
use crate::order::Subject;

const DAY_S: u32 = 24 * 60 * 60;
/// How many spans, and groups of files, the time for which history is on the disks is divided into at
/// least. A commit outlives that time by up to one of each.
const HISTORY_PERIODS: u32 = 8;

/// One of the [`Policies`](crate::order::Policies).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// A dated key is kept for at least this many seconds after its date.
    pub keep_keys_s: u32,
    /// The keepers' files lose a deleted entity's data within this many seconds. The feed keeps its
    /// commits whole for a quarter of them.
    pub erase_within_s: u32,
    /// Whether a new undated key is refused. It bounds the disk that keys take, and is off because
    /// callers may use their own IDs as keys. Turn it on once all callers make dated keys. See
    /// `journal/design/dated-keys.md`.
    pub refuse_undated_keys: bool,
    /// Whether effects and the compaction of logs wait for an archive. A keeper that is given one turns
    /// this on, so that it binds the keepers that were not.
    pub archive: bool,
    /// A commit is kept for at least this many seconds, on the disks or in the archive. 0 is for ever.
    pub keep_history_s: u32,
    /// After this many seconds a commit moves to the archive, if there is one.
    pub keep_history_on_disk_s: u32,
    /// The archive can be restored to any time in the last so many seconds. 0 is for ever.
    pub keep_archive_s: u32,
    /// Names the object by which keepers know the archive, once that has begun.
    pub archive_id: Option<u32>,
}

/// Some of the settings of a [`Retention`]. Those that are `None` keep their values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RetentionEdit {
    pub keep_keys_s: Option<u32>,
    pub erase_within_s: Option<u32>,
    pub refuse_undated_keys: Option<bool>,
    pub archive: Option<bool>,
    pub keep_history_s: Option<u32>,
    pub keep_history_on_disk_s: Option<u32>,
    pub keep_archive_s: Option<u32>,
    /// The first one stays until the archive is turned off.
    pub archive_id: Option<u32>,
}

impl Retention {
    /// Under any less, a key could expire as it is made, on clocks that the cluster takes for right.
    pub const KEEP_KEYS_S: RangeInclusive<u32> =
        2 * crate::limits::CLOCK_SKEW.as_secs() as u32..=3650 * DAY_S;

    pub fn history_expires_after_s(&self) -> Option<u32> {
        Some(self.keep_history_s).filter(|it| *it > 0)
    }

    /// The longest time whose commits leave the disks together, unless none ever do.
    pub fn history_period_s(&self) -> Option<u32> {
        let lifetime_s = self.history_expires_after_s().or(self.archive.then_some(u32::MAX))?;
        let on_disk = lifetime_s.min(self.keep_history_on_disk_s);
        Some(on_disk.div_ceil(HISTORY_PERIODS))
    }

    /// A span in the archive expires whole. Even if none expires, a later policy may want that.
    pub fn longest_merged_span(&self) -> Duration {
        let lifetime_s = self.history_expires_after_s().unwrap_or(u32::MAX);
        Duration::from_secs((lifetime_s / HISTORY_PERIODS).min(30 * DAY_S).into())
    }

    pub const ERASE_WITHIN_S: RangeInclusive<u32> = 4..=365 * DAY_S;

    /// The time of the latest deletion that an erasure may cover now.
    pub fn erasable_at(&self, now: Timestamp) -> Timestamp {
        Timestamp(now.0.saturating_sub(u64::from(self.erase_within_s) * 1_000_000 / 4))
    }

    #[must_use]
    pub fn with_archive_of(self, Self { archive, archive_id, .. }: Self) -> Self {
        Self { archive, archive_id, ..self }
    }

    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

impl Default for Retention {
    /// A caller that fails on a Friday can still repeat its keys on the Monday.
    fn default() -> Self {
        Self {
            keep_keys_s: 3 * DAY_S,
            erase_within_s: 7 * DAY_S,
            refuse_undated_keys: false,
            archive: false,
            keep_history_s: 0,
            keep_history_on_disk_s: DAY_S,
            keep_archive_s: 0,
            archive_id: None,
        }
    }
}

impl RetentionEdit {
    /// The edit that a keeper makes when it is given an archive.
    pub fn requiring_archive() -> Self {
        Self { archive: Some(true), ..Self::default() }
    }

    pub fn subjects(self) -> impl Iterator<Item = Subject> {
        let others = Self { archive: None, archive_id: None, ..self };
        let of_archive = (self != others).then_some(Subject::Archive);
        of_archive.into_iter().chain((others != Self::default()).then_some(Subject::Retention))
    }

    pub fn applied_to(self, retention: Retention) -> Result<Retention, String> {
        let keep_keys_s = self.keep_keys_s.unwrap_or(retention.keep_keys_s);
        if !Retention::KEEP_KEYS_S.contains(&keep_keys_s) {
            let (least, most) = Retention::KEEP_KEYS_S.into_inner();
            return Err(format!("keys can be kept for {least} seconds to {} days", most / DAY_S));
        }
        let erase_within_s = self.erase_within_s.unwrap_or(retention.erase_within_s);
        if !Retention::ERASE_WITHIN_S.contains(&erase_within_s) {
            let (least, most) = Retention::ERASE_WITHIN_S.into_inner();
            return Err(format!(
                "an erasure can be given {least} seconds to {} days",
                most / DAY_S
            ));
        }
        let refuse_undated_keys = self.refuse_undated_keys.unwrap_or(retention.refuse_undated_keys);
        let archive = self.archive.unwrap_or(retention.archive);
        let keep_history_s = self.keep_history_s.unwrap_or(retention.keep_history_s);
        let keep_history_on_disk_s =
            self.keep_history_on_disk_s.unwrap_or(retention.keep_history_on_disk_s);
        if keep_history_on_disk_s == 0 {
            return Err("history stays on the disks for at least a second".into());
        }
        Ok(Retention {
            keep_keys_s,
            erase_within_s,
            refuse_undated_keys,
            archive,
            keep_history_s,
            keep_history_on_disk_s,
            keep_archive_s: self.keep_archive_s.unwrap_or(retention.keep_archive_s),
            archive_id: retention.archive_id.or(self.archive_id).filter(|_| archive),
        })
    }
}
