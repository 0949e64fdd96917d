//! Keeps writes that run at the same time from passing the limits on shared data together.
//!
//! A worker judges a write by its run's table, which lacks all that has not been logged or has not spread.
//! So **a leader logs growth only if there would be room for every shard to add as much as this one
//! has on its way.** One write may always be on its way, if it fits. Any other waits, and runs again.

use twinrun_proto::ShardId;
use twinrun_proto::disk::Damaged;
use twinrun_proto::limits::SHARED_BYTES;
use twinrun_proto::shared::{Growth, SharedTable};
use twinrun_shard::Tables;
use twinrun_shard::rows::SharingKey;
use twinrun_shard::shared::are_taken;

use super::proposal::Proposal;

#[derive(Default)]
pub struct SharedRoom {
    /// As the rows have it, even while handlers are given the empty table.
    pub table: SharedTable,
    /// The bytes of all growth that this leader has logged, and of that which every shard has.
    logged: usize,
    spread: usize,
    awaited: Option<Awaited>,
    /// What had been logged when a write last found no room.
    in_the_way: usize,
}

/// Growth that is on its way. Later growth does not prolong the wait for it.
struct Awaited {
    logged: usize,
    /// It is in one of so many entries.
    entries: u64,
    /// Where its news is on each stream, once those are proven.
    positions: Option<Vec<(ShardId, u64)>>,
}

impl SharedRoom {
    /// Says whether a write may be logged now, and if so counts it.
    pub fn admit(&mut self, growth: Growth, shards: u16) -> bool {
        if growth.bytes == 0 {
            return true;
        }
        let fits =
            self.table.limit_passed_by(growth).is_none() && self.may_send(growth.bytes, shards);
        if fits {
            self.count(growth.bytes);
        } else {
            self.in_the_way = self.logged;
        }
        fits
    }

    /// Whether so much may join what is on its way.
    pub fn may_send(&self, bytes: usize, shards: u16) -> bool {
        let by_all = usize::from(shards) * (self.logged - self.spread + bytes);
        self.is_quiet() || self.table.bytes() + by_all <= SHARED_BYTES
    }

    pub fn is_worth_retrying(&self) -> bool {
        self.has_spread(self.in_the_way)
    }

    /// For growth that is logged before the next review. Returns a mark for [`Self::has_spread`].
    pub fn count(&mut self, bytes: usize) -> usize {
        self.logged += bytes;
        self.logged
    }

    pub fn has_spread(&self, mark: usize) -> bool {
        self.spread >= mark
    }

    pub fn is_quiet(&self) -> bool {
        self.has_spread(self.logged)
    }

    pub fn review(&mut self, tables: &mut Tables, proposal: &Proposal) -> Result<(), Damaged> {
        if self.is_quiet() {
            return Ok(());
        }
        let awaited = self.awaited.get_or_insert_with(|| Awaited {
            logged: self.logged,
            entries: proposal.entries_begun(),
            positions: None,
        });
        if awaited.positions.is_none() && awaited.entries <= proposal.proven() {
            let told = tables.get(&SharingKey)?.unwrap_or_default().told;
            awaited.positions = Some(told.into_iter().collect());
        }
        if let Some(positions) = &awaited.positions
            && are_taken(tables, positions)?
        {
            (self.spread, self.awaited) = (awaited.logged, None);
        }
        Ok(())
    }
}
