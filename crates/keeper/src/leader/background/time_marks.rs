//! Logs the times that whatever a forced recovery loses is sure to come after.
//!
//! A leader that was frozen logs a few more entries as it thaws, long after its successor began to
//! commit. So a time is logged only once an entry that was proposed after that time has been proven.

use std::time::Duration;

use twinrun_proto::disk::Damaged;
use twinrun_proto::time::WitnessedTime;
use twinrun_proto::version::Version;
use twinrun_proto::{Moment, ShardId};
use twinrun_shard::Tables;
use twinrun_shard::entry::Item;

use crate::leader::context::Context;

/// A recovery counts at most this much idle time as lost.
const MARK_EVERY: Duration = Duration::from_secs(600);
/// The same for a shard that logs other items.
const BUSY_MARK_EVERY: Duration = Duration::from_secs(1);

pub struct TimeMarks {
    due: Moment,
    due_if_busy: Moment,
    /// A time, and the number of the entry whose proof it waits for.
    unproven: Option<(WitnessedTime, u64)>,
}

impl TimeMarks {
    pub fn load(first: Moment, tables: &mut Tables) -> Result<Self, Damaged> {
        // A split's child has a new leader once it has its slots.
        let due = if tables.layout()?.owned.is_some() { first } else { Moment::NEVER };
        Ok(Self { due, due_if_busy: due, unproven: None })
    }

    pub fn poll(&mut self, cx: &mut Context) {
        let Context { env, proposal, .. } = cx;
        let now = env.now.moment;
        let is_due = now >= self.due;
        if let Some((time, entry)) = self.unproven {
            // The time waits for another entry, so that a busy shard writes none for it.
            if entry < proposal.proven() && (is_due || !proposal.is_empty()) {
                proposal.push(Item::Reached(time));
                (self.due, self.due_if_busy) = (now + MARK_EVERY, now + BUSY_MARK_EVERY);
                self.unproven = None;
            }
        } else if (is_due || now >= self.due_if_busy && !proposal.is_empty())
            && proposal.shard != ShardId::DIRECTORY
            && env.view.protocol >= Version::MARKED_RERUNS
            && let Some(time) = env.witnessed
        {
            self.unproven = Some((time, proposal.next_entry()));
            self.due = self.due.min(now + BUSY_MARK_EVERY);
        }
    }
}
