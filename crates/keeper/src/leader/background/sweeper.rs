//! Has the rows of cancelled distant timers deleted. Their commits did not wait for that.

use std::time::Duration;

use bytes::Bytes;
use twinrun_proto::Moment;
use twinrun_proto::disk::Damaged;
use twinrun_shard::Portion;
use twinrun_shard::entry::{DistantStep, Item};
use twinrun_shard::rows::CancelledKey;

use crate::leader::context::Context;

/// The entries behind a sweep wait while the replicas search their disks for so many timers.
const BATCH: usize = 256;
/// Cancellations gather for this long, so that few entries wait for a disk.
const GATHER_FOR: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Sweeper {
    /// When the next pass over the cancellations begins.
    next_pass: Moment,
    /// The raw key after which the pass goes on, while one is under way.
    after: Option<Bytes>,
    /// The number of the entry with the last sweep, until that is proven.
    unproven: Option<u64>,
}

impl Sweeper {
    pub fn note_cancelled(&mut self, now: Moment) {
        self.next_pass = self.next_pass.min(now + GATHER_FOR);
    }

    pub fn poll(&mut self, cx: &mut Context) -> Result<(), Damaged> {
        self.unproven.take_if(|entry| *entry < cx.proposal.proven());
        if cx.now() < self.next_wake() {
            return Ok(());
        }
        let after = self.after.take().unwrap_or_else(|| {
            self.next_pass = Moment::NEVER;
            Bytes::new()
        });
        let Portion { rows, next, .. } = cx.tables.portion::<CancelledKey>(&after, BATCH)?;
        self.after = next;
        if !rows.is_empty() {
            let bytes = rows.iter().map(|(key, _)| key.len()).sum();
            let timers = rows.into_iter().map(|(_, it)| (it.entity, it.id)).collect();
            cx.proposal.push_sized(Item::Distant(DistantStep::Sweep(timers)), bytes);
            self.unproven = Some(cx.proposal.next_entry());
        }
        Ok(())
    }

    pub fn next_wake(&self) -> Moment {
        match (self.unproven, &self.after) {
            (Some(_), _) => Moment::NEVER,
            (None, Some(_)) => Moment::default(),
            (None, None) => self.next_pass,
        }
    }
}
