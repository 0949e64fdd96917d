//! How long shards keep what they may forget.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

const DAY_S: u32 = 24 * 60 * 60;

/// One of the [`Policies`](crate::order::Policies).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// A dated key is kept for at least this many seconds after its date.
    pub keep_keys_s: u32,
    /// Whether a new undated key is refused. It bounds the disk that keys take, and is off because
    /// callers may use their own IDs as keys. Turn it on once all callers make dated keys. See
    /// `journal/design/dated-keys.md`.
    pub refuse_undated_keys: bool,
    /// Whether effects and the compaction of logs wait for an archive. A keeper that is given one turns
    /// this on, so that it binds the keepers that were not.
    pub archive: bool,
}

/// Some of the settings of a [`Retention`]. Those that are `None` keep their values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RetentionEdit {
    pub keep_keys_s: Option<u32>,
    pub refuse_undated_keys: Option<bool>,
    pub archive: Option<bool>,
}

impl Retention {
    /// Under any less, a key could expire as it is made, on clocks that the cluster takes for right.
    pub const KEEP_KEYS_S: RangeInclusive<u32> =
        2 * crate::limits::CLOCK_SKEW.as_secs() as u32..=3650 * DAY_S;

    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

impl Default for Retention {
    /// A caller that fails on a Friday can still repeat its keys on the Monday.
    fn default() -> Self {
        Self { keep_keys_s: 3 * DAY_S, refuse_undated_keys: false, archive: false }
    }
}

impl RetentionEdit {
    pub fn applied_to(self, retention: Retention) -> Result<Retention, String> {
        let keep_keys_s = self.keep_keys_s.unwrap_or(retention.keep_keys_s);
        if !Retention::KEEP_KEYS_S.contains(&keep_keys_s) {
            let (least, most) = Retention::KEEP_KEYS_S.into_inner();
            return Err(format!("keys can be kept for {least} seconds to {} days", most / DAY_S));
        }
        let refuse_undated_keys = self.refuse_undated_keys.unwrap_or(retention.refuse_undated_keys);
        let archive = self.archive.unwrap_or(retention.archive);
        Ok(Retention { keep_keys_s, refuse_undated_keys, archive })
    }
}
