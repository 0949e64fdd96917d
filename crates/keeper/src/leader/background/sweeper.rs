//! Has the rows of cancelled distant timers deleted. Their commits did not wait for that.
//!
//! Each sweep names the timers of the next, which follows once the leader has read their rows. The
//! other replicas read theirs in the same time, so the entries behind a sweep seldom wait for a disk.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use twinrun_proto::Moment;
use twinrun_proto::disk::Damaged;
use twinrun_shard::Portion;
use twinrun_shard::entry::{DistantStep, Item};
use twinrun_shard::rows::{Cancelled, CancelledKey};

use crate::leader::context::Context;

/// Bounds how long one sweep takes to apply.
const BATCH: usize = 512;
/// Cancellations gather for this long, so that few entries have a sweep.
const GATHER_FOR: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Sweeper {
    /// When the next pass over the cancellations begins.
    next_pass: Moment,
    /// The raw key after which the pass goes on, while one is under way.
    after: Option<Bytes>,
    /// Those that the last sweep has named, by their raw keys.
    named: BTreeMap<Bytes, Cancelled>,
    /// The number of the entry with that sweep, until it is proven and the named rows have been read.
    awaited: Option<u64>,
}

impl Sweeper {
    pub fn note_cancelled(&mut self, now: Moment) {
        self.next_pass = self.next_pass.min(now + GATHER_FOR);
    }

    pub fn poll(&mut self, cx: &mut Context) -> Result<(), Damaged> {
        if self.awaited.is_some_and(|it| it < cx.proposal.proven())
            && cx.tables.has_fetched_ahead()?
        {
            self.awaited = None;
        }
        if cx.now() < self.next_wake() {
            return Ok(());
        }
        let after = self.after.take().unwrap_or_else(|| {
            self.next_pass = Moment::NEVER;
            Bytes::new()
        });
        let Portion { mut rows, next, .. } = cx.tables.portion::<CancelledKey>(&after, BATCH)?;
        self.after = next;
        rows.retain(|(key, _)| !self.named.contains_key(key));
        let swept = std::mem::replace(&mut self.named, rows.into_iter().collect());
        if !swept.is_empty() || !self.named.is_empty() {
            let bytes = swept.keys().map(Bytes::len).sum();
            let timers = swept.into_values().map(|it| (it.entity, it.id)).collect();
            let next = self.named.values().map(|it| it.id).collect();
            cx.proposal.push_sized(Item::Distant(DistantStep::Sweep { timers, next }), bytes);
            self.awaited = Some(cx.proposal.next_entry());
        }
        Ok(())
    }

    pub fn next_wake(&self) -> Moment {
        let only_named_are_left = self.next_pass == Moment::NEVER && !self.named.is_empty();
        match self.awaited {
            Some(_) => Moment::NEVER,
            None if self.after.is_some() || only_named_are_left => Moment::default(),
            None => self.next_pass,
        }
    }
}
