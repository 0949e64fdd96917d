//! Has a shard gather its history into spans, and expire them.

use std::time::Duration;

use twinrun_proto::Moment;
use twinrun_proto::disk::Damaged;
use twinrun_proto::retention::Retention;
use twinrun_scheduler::Scheduler;
use twinrun_shard::entry::{HistoryStep, Item};
use twinrun_shard::{Tables, history};

use super::expiry_time::expiry_time;
use super::proposal::Proposal;
use crate::env::Env;

const REVIEW_EVERY: Duration = Duration::from_millis(500);
/// The pages of an earlier release must be counted faster than a busy shard writes new ones.
const COUNT_EVERY: Duration = Duration::from_millis(15);

#[derive(Default)]
pub struct HistoryUpkeep {
    review_at: Moment,
}

impl HistoryUpkeep {
    pub fn poll(
        &mut self,
        env: &Env,
        scheduler: &Scheduler,
        retention: Retention,
        tables: &mut Tables,
        proposal: &mut Proposal,
    ) -> Result<(), Damaged> {
        if env.now.moment < self.review_at {
            return Ok(());
        }
        let Some(time) = expiry_time(env, scheduler) else { return Ok(()) };
        let due = history::due(tables, proposal.shard, retention, time.at)?;
        if due.is_some() {
            proposal.push(Item::History(HistoryStep::Tend { retention, time }));
        }
        let pause = if due.is_some_and(|it| it.counts) { COUNT_EVERY } else { REVIEW_EVERY };
        self.review_at = env.now.moment + pause;
        Ok(())
    }
}
