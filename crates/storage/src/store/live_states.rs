//! Estimates the size of a store's states without reading them all.
//!
//! Runs are in the order of their rows' hashes, so the first rows of a pass are a fair sample.

use twinrun_proto::disk::{Damaged, Hasher};

use super::merge::{Source, merge};

/// The count is then within about 2%.
const SAMPLED_ROWS: u64 = if cfg!(test) { 256 } else { 4096 };

#[derive(Clone, Copy, Default)]
pub struct LiveStates {
    pub rows: u64,
    /// Of their keys and values.
    pub bytes: u64,
}

enum Stop {
    Damaged(Damaged),
    EnoughAt(u64),
}

impl From<Damaged> for Stop {
    fn from(damage: Damaged) -> Self {
        Self::Damaged(damage)
    }
}

impl LiveStates {
    pub fn estimate(
        sources: &[Source],
        hasher: Hasher,
        is_unwanted: impl Fn(&[u8], &[u8]) -> bool,
    ) -> Result<Self, Damaged> {
        let (mut sample, mut seen) = (Self::default(), 0);
        let pass = merge(sources, hasher, |key, value| {
            if let Some(value) = value.filter(|value| !is_unwanted(key.bytes, value)) {
                sample.rows += 1;
                sample.bytes += (key.bytes.len() + value.len()) as u64;
            }
            seen += 1;
            if seen < SAMPLED_ROWS { Ok(()) } else { Err(Stop::EnoughAt(key.hash)) }
        });
        match pass {
            Ok(()) => Ok(sample),
            Err(Stop::Damaged(damage)) => Err(damage),
            Err(Stop::EnoughAt(hash)) => {
                let scaled = |part: u64| (part as f64 * (u64::MAX as f64 / hash as f64)) as u64;
                // One huge state in the sample must not stand for thousands.
                let stored = sources.iter().map(Source::row_bytes).sum();
                Ok(Self { rows: scaled(sample.rows), bytes: scaled(sample.bytes).min(stored) })
            }
        }
    }
}
