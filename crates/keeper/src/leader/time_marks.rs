//! Logs the time now and then, so that a forced recovery need not count an idle shard's time as lost.

use std::time::Duration;

use twinrun_proto::disk::Damaged;
use twinrun_proto::version::Version;
use twinrun_proto::{Moment, ShardId};
use twinrun_shard::Tables;
use twinrun_shard::entry::Item;

use super::proposal::Proposal;
use crate::env::Env;

/// A recovery counts at most this much idle time as lost.
const MARK_EVERY: Duration = Duration::from_secs(600);

pub struct TimeMarks {
    due: Moment,
}

impl TimeMarks {
    pub fn load(now: Moment, tables: &mut Tables) -> Result<Self, Damaged> {
        // A split's child has a new leader once it has its slots.
        Ok(Self { due: if tables.layout()?.owned.is_some() { now } else { Moment::NEVER } })
    }

    pub fn poll(&mut self, env: &Env, proposal: &mut Proposal) {
        if env.now.moment >= self.due
            && proposal.shard != ShardId::DIRECTORY
            && env.view.protocol >= Version::MARKED_RERUNS
            && let Some(time) = env.witnessed
        {
            proposal.push(Item::Reached(time));
            self.due = env.now.moment + MARK_EVERY;
        }
    }
}
