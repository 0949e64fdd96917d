//! Ends the time that a restore has lost, as soon as two workers bear out a time.
//!
//! That marks the work which the old cluster may have done. So until then no handler may run, no timer
//! may fire, and no split may move that work to a shard which would never mark it.

use std::time::Duration;

use twinrun_proto::Moment;
use twinrun_proto::disk::Damaged;
use twinrun_shard::Tables;
use twinrun_shard::entry::Item;
use twinrun_shard::rows::LostSinceKey;

use super::context::Context;

/// An item that was damaged on its way is void, so it is proposed until the rows show it.
const REPEAT_AFTER: Duration = Duration::from_secs(1);

pub struct Takeover {
    pub is_awaited: bool,
    propose_at: Moment,
}

impl Takeover {
    pub fn load(tables: &mut Tables) -> Result<Self, Damaged> {
        // A split's child has a new leader once it has its slots.
        let has_slots = tables.layout()?.owned.is_some();
        let is_awaited = has_slots && tables.get(&LostSinceKey)?.is_some();
        Ok(Self { is_awaited, propose_at: Moment::default() })
    }

    pub fn poll(&mut self, cx: &mut Context) -> Result<(), Damaged> {
        let Context { env, tables, proposal, .. } = cx;
        self.is_awaited = self.is_awaited && tables.get(&LostSinceKey)?.is_some();
        if let Some(time) = env.witnessed.filter(|_| self.is_awaited)
            && env.now.moment >= self.propose_at
        {
            self.propose_at = env.now.moment + REPEAT_AFTER;
            proposal.push(Item::TookOver { shards: env.view.started_shards(), time });
        }
        Ok(())
    }
}
