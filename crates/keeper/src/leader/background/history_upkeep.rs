//! Has a shard gather its history into spans, and expire them.

use std::time::Duration;

use twinrun_proto::Moment;
use twinrun_proto::disk::Damaged;
use twinrun_scheduler::Scheduler;
use twinrun_shard::entry::{HistoryStep, Item};
use twinrun_shard::history;

use crate::leader::context::Context;
use crate::leader::expiry_time::expiry_time;

const REVIEW_EVERY: Duration = Duration::from_millis(500);
/// The pages of an earlier release must be counted faster than a busy shard writes new ones.
const COUNT_EVERY: Duration = Duration::from_millis(15);

#[derive(Default)]
pub struct HistoryUpkeep {
    review_at: Moment,
}

impl HistoryUpkeep {
    pub fn poll(&mut self, cx: &mut Context, scheduler: &Scheduler) -> Result<(), Damaged> {
        let Context { env, tables, queues, proposal, .. } = cx;
        if env.now.moment < self.review_at {
            return Ok(());
        }
        let Some(time) = expiry_time(env, scheduler) else { return Ok(()) };
        let retention = queues.view.retention;
        let due = history::due(tables, proposal.shard, retention, time.at)?;
        if due.is_some() {
            proposal.push(Item::History(HistoryStep::Tend { retention, time }));
        }
        let pause = if due.is_some_and(|it| it.counts) { COUNT_EVERY } else { REVIEW_EVERY };
        self.review_at = env.now.moment + pause;
        Ok(())
    }
}
