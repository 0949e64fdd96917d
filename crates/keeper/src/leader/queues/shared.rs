//! The table of shared data that runs start on, and the earlier ones that some are still on.

use std::collections::{BTreeMap, BTreeSet};

use twinrun_proto::Seal;
use twinrun_proto::disk::Damaged;
use twinrun_proto::shared::SharedTable;
use twinrun_scheduler::Scheduler;
use twinrun_shard::Tables;
use twinrun_shard::entry::{Item, SharedStep};
use twinrun_shard::rows::SharingKey;

use super::{Queues, Slot};
use crate::leader::proposal::Proposal;
use crate::leader::shared_room::SharedRoom;

#[derive(Default)]
pub struct SharedTables {
    pub current: SharedTable,
    pub room: SharedRoom,
    /// By digest: the number of the first attempt that began after the table was replaced.
    replaced: BTreeMap<Seal, u64>,
    /// The scheduler's count, when the table was last made from the rows.
    lacks: u64,
}

impl SharedTables {
    /// A run may wait for workers for any time. If its table is replaced meanwhile, that write may have
    /// been answered before the run's handlers start.
    #[inline]
    pub fn was_current(&self, digest: Seal, attempt: u64) -> bool {
        digest == self.current.digest()
            || digest == Seal::default()
            || self.replaced.get(&digest).is_some_and(|limit| attempt < *limit)
    }
}

impl Queues {
    /// Call this after entries are applied, and before the scheduler next dispatches.
    #[inline]
    pub fn follow_shared(
        &mut self,
        scheduler: &Scheduler,
        tables: &mut Tables,
        proposal: &mut Proposal,
    ) -> Result<(), Damaged> {
        self.shared.room.table.follow(tables.shared()?);
        let lacks = scheduler.lacks_of_shared();
        if std::mem::replace(&mut self.shared.lacks, lacks) != lacks {
            // Workers refuse a table whose content has been damaged here.
            tables.read_shared()?;
        } else if tables.readable_shared()?.digest() == self.shared.current.digest() {
            return Ok(());
        }
        self.replace_shared(scheduler.next_attempt(), tables, proposal)
    }

    /// The type of any shared entity that this invocation can have written.
    #[inline]
    pub fn shared_type_in_reach(&self, slot: Slot) -> Option<&str> {
        let (table, invocation) = (&self.shared.room.table, &self.open[slot]);
        let borrowed = invocation.need().map_or(&[][..], |need| self.loans.entities_of(need));
        let mut entities = borrowed.iter().chain([invocation.request.entity()]);
        entities.find(|it| table.copies(it.as_str())).map(|it| it.kind())
    }

    #[cold]
    fn replace_shared(
        &mut self,
        next_attempt: u64,
        tables: &mut Tables,
        proposal: &mut Proposal,
    ) -> Result<(), Damaged> {
        let SharedTables { current, replaced, .. } = &mut self.shared;
        let earlier = std::mem::replace(current, tables.readable_shared()?.clone());
        if earlier.digest() == current.digest() {
            return Ok(());
        }
        replaced.insert(earlier.digest(), next_attempt);
        let in_use = BTreeSet::from_iter(self.runs.values().map(|run| run.shared));
        replaced.retain(|digest, _| in_use.contains(digest));

        let logged = tables.get(&SharingKey)?.unwrap_or_default().replaced;
        let limit = |digest| (digest, replaced.get(&digest).copied().unwrap_or(0));
        if !logged.is_empty() {
            proposal.push(Item::Shared(SharedStep::Limit(logged.into_keys().map(limit).collect())));
        }
        Ok(())
    }
}
