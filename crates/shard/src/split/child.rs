//! The child's side of a split.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinrun_proto::ShardId;
use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::slots::SlotMap;

use super::{Attempt, Control, Home, Layout, Listed, Step};
use crate::Sum;
use crate::apply::{Applying, Halt, ensure};
use crate::rows::{BookKey, LossesKey, Queued, QueuedKey};
use crate::tables::decode;

#[derive(Serialize)]
pub struct InheritanceKey;

/// Whose rows a shard with no slots holds. One that no parent has claimed has no such row. It takes
/// anyone's, as a parent of release 0.2 made no claim.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Inheritance {
    /// It takes no rows, and deletes those that it has.
    Clearing {
        /// The index of the entry that began this.
        since: u64,
        /// The sum of the rows that the current leader has listed.
        listed: Sum,
        /// Who is to be told at the end.
        claim: Option<(ShardId, Attempt)>,
    },
    From(ShardId),
    /// It has been disowned, and is empty.
    Spare,
}

impl Applying<'_> {
    pub(super) fn note_claim(&mut self, parent: ShardId, attempt: Attempt) -> Result<(), Damaged> {
        // A parent that has lost commits may begin again what this shard has since finished.
        if self.layout.owned.is_some() {
            return Ok(());
        }
        // Every row is sent again, so it no longer matters if some were lost.
        self.tables.remove(&LossesKey(parent))?;
        self.start_clearing(Some((parent, attempt)))
    }

    pub(super) fn note_disowned(&mut self, parent: ShardId) -> Result<(), Damaged> {
        let is_claimant = matches!(
            self.tables.get(&InheritanceKey)?,
            Some(Inheritance::Clearing { claim: Some((claimant, _)), .. }) if claimant == parent
        );
        if is_claimant || self.inherits_from(parent)? { self.start_clearing(None) } else { Ok(()) }
    }

    pub(super) fn clearing_step(&mut self, step: Step) -> Result<(), Halt> {
        let mut slot = self.tables.open(&InheritanceKey)?;
        match (step, &mut slot.row) {
            (Step::Routes(routes), _) => ensure(routes.open().is_some(), "a damaged slot map")?,
            (Step::StartList, Some(Inheritance::Clearing { listed, .. })) => {
                *listed = Sum::default()
            }
            (Step::List(rows), Some(Inheritance::Clearing { listed, .. })) => {
                for Listed { table, key, value } in rows {
                    listed.add_sealed(table, &key, value);
                    self.delete_if_inherited(table, &key)?;
                }
            }
            (Step::EndList(sum), Some(Inheritance::Clearing { listed, claim, .. })) => {
                ensure(sum == *listed, "a split's list does not add up to its store")?;
                if let Some((parent, attempt)) = *claim {
                    self.tell(parent, &Control::Claimed(attempt))?;
                }
                slot.row = Some(claim.map_or(Inheritance::Spare, |it| Inheritance::From(it.0)));
            }
            _ => return Err(Halt::Void("a step of a split out of turn")),
        }
        self.tables.save(&slot);
        Ok(())
    }

    pub(super) fn inherit(
        &mut self,
        parent: ShardId,
        rows: Vec<(Table, Bytes, Option<Bytes>)>,
    ) -> Result<(), Damaged> {
        if self.inherits_from(parent)? {
            for (table, key, value) in rows {
                self.tables.put_raw(table, &key, value.as_deref())?;
            }
        }
        Ok(())
    }

    pub(super) fn adopt(&mut self, parent: ShardId, routes: SlotMap) -> Result<(), Damaged> {
        if self.layout.owned.is_some() {
            return Ok(());
        }
        if !self.inherits_from(parent)? || self.tables.get(&LossesKey(parent))?.is_some() {
            // It would answer that entities do not exist, and the parent would delete their rows.
            tracing::error!(shard = %self.shard, "rows of a split are lost; restore a backup");
            return Ok(());
        }
        self.tables.remove(&InheritanceKey)?;
        self.set_layout(Layout { owned: routes.range_of(self.shard), routes })
    }

    /// A parent that has lost commits may ship again what this shard has since changed, or go on
    /// with a split that it had cancelled.
    fn inherits_from(&mut self, parent: ShardId) -> Result<bool, Damaged> {
        let inheritance = self.tables.get(&InheritanceKey)?;
        Ok(self.layout.owned.is_none()
            && inheritance.is_none_or(|it| it == Inheritance::From(parent)))
    }

    /// A list that is under way still holds, as no row has been inherited since it began.
    fn start_clearing(&mut self, claim: Option<(ShardId, Attempt)>) -> Result<(), Damaged> {
        let slot = self.tables.open(&InheritanceKey)?;
        let (since, listed) = match slot.row {
            Some(Inheritance::Clearing { since, listed, .. }) => (since, listed),
            _ => (self.index, Sum::default()),
        };
        self.tables.replace(&slot, Some(&Inheritance::Clearing { since, listed, claim }));
        Ok(())
    }

    fn delete_if_inherited(&mut self, table: Table, key: &[u8]) -> Result<(), Damaged> {
        let Some(value) = self.tables.get_raw(table, key)? else { return Ok(()) };
        // Sends have been addressed to this shard only if its parent has lost the commits of a handover.
        let is_own_send = (table, key.first()) == (Table::Book, Some(&QueuedKey::PREFIX))
            && decode::<Queued>(&value)?.id.stream.to == self.shard;
        if !is_own_send && Home::of(table, key, Some(&value), self.shape.shards)? != Home::Shard {
            self.tables.put_raw(table, key, None)?;
        }
        Ok(())
    }
}
