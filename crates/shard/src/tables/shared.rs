//! The rows that copy shared entities, and the table in memory that always equals them.

use twinrun_proto::disk::Damaged;
use twinrun_proto::shared::{SharedState, SharedTable, SharedType};
use twinrun_proto::stream::SendId;

use super::Tables;
use crate::rows::{BookKey, ComparisonKey, SharedStateKey, SharedTypeKey, UnconfirmedKey};

/// The kinds of row that the table is made from.
pub(super) const PREFIXES: [u8; 2] = [SharedStateKey::PREFIX, SharedTypeKey::PREFIX];

impl Tables {
    /// As the overlay shows it.
    #[inline]
    pub fn shared(&mut self) -> Result<&mut SharedTable, Damaged> {
        if self.shared.is_none() {
            self.read_shared()?;
        }
        Ok(self.shared.as_mut().expect("it was just read"))
    }

    /// The table that this shard's handlers may read.
    #[inline]
    pub fn readable_shared(&mut self) -> Result<&SharedTable, Damaged> {
        let is_empty = self.shared()?.digest() == SharedTable::EMPTY.digest();
        if is_empty || self.size_of(&ComparisonKey)? > 0 {
            return Ok(SharedTable::EMPTY);
        }
        Ok(self.shared()?)
    }

    /// Whether the entity of this name has its writes copied.
    #[inline]
    pub fn is_shared(&mut self, entity: &str) -> Result<bool, Damaged> {
        Ok(self.shared()?.copies(entity))
    }

    /// Whether this send has committed, and its sender may not know that yet.
    pub(crate) fn is_unconfirmed(&mut self, send: SendId) -> Result<bool, Damaged> {
        Ok(self.size_of(&UnconfirmedKey(send))? > 0)
    }

    /// Makes the table from the rows again.
    #[cold]
    pub fn read_shared(&mut self) -> Result<(), Damaged> {
        let mut table = SharedTable::default();
        self.all_applied::<SharedTypeKey>()?.into_iter().for_each(|it| table.set_type(it));
        for state in self.all_applied::<SharedStateKey>()? {
            if !state.is_intact() {
                return Err(Damaged(format!("the copy of {} fails its seal", state.entity)));
            }
            table.add(state);
        }
        self.shared = Some(table);
        Ok(())
    }

    /// Keeps whatever is later than what the rows have, and returns that.
    pub(crate) fn merge_shared(
        &mut self,
        states: Vec<SharedState>,
        types: Vec<SharedType>,
    ) -> Result<(Vec<SharedState>, Vec<SharedType>), Damaged> {
        let (mut new_states, mut new_types) = (Vec::new(), Vec::new());
        for shared in types {
            new_types.extend(self.merge_type(shared)?);
        }
        for state in states {
            let slot = self.open(&SharedStateKey(state.entity.as_str()))?;
            let table = self.shared()?;
            if table.type_named(state.entity.kind()).is_none_or(|it| !it.is_too_large)
                && slot.row.as_ref().is_none_or(|it| state.is_later_than(it))
            {
                slot.row.iter().for_each(|earlier| table.remove(earlier));
                table.add(state.clone());
                self.replace(&slot, Some(&state));
                new_states.push(state);
            }
        }
        Ok((new_states, new_types))
    }

    fn merge_type(&mut self, heard: SharedType) -> Result<Option<SharedType>, Damaged> {
        let slot = self.open(&SharedTypeKey(&heard.name))?;
        let merged = slot.row.iter().fold(heard, SharedType::merged_with);
        if slot.row.as_ref() == Some(&merged) {
            return Ok(None);
        }
        self.shared()?.set_type(merged.clone());
        self.replace(&slot, Some(&merged));
        if merged.is_too_large {
            for state in self.all_applied::<SharedStateKey>()? {
                if state.entity.kind() == merged.name {
                    self.shared()?.remove(&state);
                    self.remove(&SharedStateKey(state.entity.as_str()))?;
                }
            }
        }
        Ok(Some(merged))
    }
}
