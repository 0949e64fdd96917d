//! The quota of stored sends.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

/// How much may wait in one shard for one handler, for one service or for one other shard. It is
/// one of the [`Policies`](crate::order::Policies).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SendQuota {
    pub bytes: u64,
}

impl SendQuota {
    pub const BYTES: RangeInclusive<u64> = 64 << 10..=1 << 40;

    pub fn checked(self) -> Result<Self, String> {
        let range = "the quota of stored sends can be from 64 KiB to 1 TiB";
        Self::BYTES.contains(&self.bytes).then_some(self).ok_or_else(|| range.into())
    }

    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

impl Default for SendQuota {
    /// Half a million small sends.
    fn default() -> Self {
        Self { bytes: 256 << 20 }
    }
}
