//! Logs a [`Sweep`] whenever old commits or replies are due to be dropped, or deleted ones erased.

use twinrun_proto::Moment;
use twinrun_proto::disk::Damaged;
use twinrun_proto::time::WitnessedTime;
use twinrun_shard::Tables;
use twinrun_shard::entry::Item;
use twinrun_shard::entry::Sweep;
use twinrun_shard::rows::SplittingKey;

use super::proposal::Proposal;
use super::timing::{LOOK_FOR_OLD_COMMITS_EVERY, REST_BETWEEN_SWEEPS};

#[derive(Default)]
pub struct Sweeper {
    look_at: Moment,
    /// The last sweep is proven, and may have left work. Otherwise the heartbeat wakes the lane soon enough.
    may_be_behind: bool,
}

impl Sweeper {
    pub fn poll(
        &mut self,
        now: Moment,
        time: Option<WitnessedTime>,
        tables: &mut Tables,
        proposal: &mut Proposal,
    ) -> Result<(), Damaged> {
        if now < self.look_at {
            return Ok(());
        }
        *self = Self { look_at: now + LOOK_FOR_OLD_COMMITS_EVERY, may_be_behind: false };
        // Every page that changed during a split would have to be sent to the child.
        if let Some(time) = time
            && tables.size_of(&SplittingKey)? == 0
            && tables.layout()?.owned.is_some()
            && let Some(sweep) = Sweep::due(tables, proposal.shard, time)?
        {
            proposal.push(Item::Sweep(sweep));
        }
        Ok(())
    }

    pub fn note_swept(&mut self, now: Moment) {
        *self = Self { look_at: now + REST_BETWEEN_SWEEPS, may_be_behind: true };
    }

    pub fn next_wake(&self) -> Moment {
        if self.may_be_behind { self.look_at } else { Moment::NEVER }
    }
}
