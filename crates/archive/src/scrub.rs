//! Reads back, again and again, all that a restore of the last cut needs.

use std::num::NonZeroU64;
use std::time::Duration;

use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};

use crate::layout::{Base, BaseId, BasePart, Record, record_name};
use crate::timeline::{Flaw, Timeline};

/// The pause between two passes is as long as the scrub has run, within these bounds. So while the log
/// grows, its first hours are not read over and over.
pub const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);
pub const RETRY_AFTER: Duration = Duration::from_secs(1);
/// An object that fails so often, while the rest of the storage works, would fail a restore too.
const FAILED_READS: u32 = 10;

pub struct Scrub {
    pub timeline: Timeline,
    pub base: BaseId,
    /// The number of the last cut.
    pub last: tokio::sync::watch::Receiver<u64>,
    pub bytes_per_second: NonZeroU64,
}

impl Scrub {
    /// Returns the name of an object that is missing, is not intact or cannot be read.
    pub async fn find_flaw(self) -> String {
        let began = Instant::now();
        loop {
            sleep(began.elapsed().clamp(SHORTEST_PAUSE, LONGEST_PAUSE)).await;
            if let Err(name) = self.pass().await {
                return name;
            }
        }
    }

    async fn pass(&self) -> Result<(), String> {
        let base: Base = self.read(self.base.manifest_name()).await?;
        for parts in base.parts(self.base) {
            let mut number = 0;
            while !self.read::<BasePart>(parts.name(number)).await?.is_last {
                number += 1;
            }
        }
        let last = *self.last.borrow();
        for number in self.base.after_cut..=last {
            let Record::Cut(cut) = self.read(record_name(number)).await? else { break };
            for (shard, part) in cut.manifest.shards().zip(&cut.parts) {
                let in_base = base.heads.get(usize::from(shard.0)).map_or(0, |head| head.index());
                for segment in part.segments.iter().filter(|it| it.last.index > in_base) {
                    self.read::<()>(segment.name(shard)).await?;
                }
            }
        }
        Ok(())
    }

    /// Storage that is down says nothing of the object, so a failed read counts only if a cut follows it.
    async fn read<T: DeserializeOwned>(&self, name: String) -> Result<T, String> {
        let mut failures = 0;
        while failures < FAILED_READS {
            match self.timeline.examine(&name).await {
                Ok(Ok((content, bytes))) => {
                    sleep(time_to_read(bytes, self.bytes_per_second)).await;
                    return Ok(content);
                }
                Ok(Err(Flaw::Missing | Flaw::Damaged)) => return Err(name),
                Err(_) => {
                    let last = *self.last.borrow();
                    sleep(RETRY_AFTER).await;
                    failures += u32::from(*self.last.borrow() != last);
                }
            }
        }
        Err(name)
    }
}

pub fn time_to_read(bytes: usize, bytes_per_second: NonZeroU64) -> Duration {
    Duration::from_secs(bytes as u64).div_f64(bytes_per_second.get() as f64)
}
