//! The rows of indexes: their entries, and each type's coverage with a copy of it in memory.

use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::index;
use twinrun_proto::index::entries::Kept;

use super::Tables;
use crate::rows::{Coverage, IndexedType, IndexedTypeKey};

/// Whether this is the row of an entry. A split sends and deletes only state rows, which take these along.
/// Otherwise each would have to be read from the disk first.
pub(crate) fn follows_state(table: Table, key: &[u8]) -> bool {
    table == Table::Ordered && key.first() == Some(&index::PREFIX)
}

impl Tables {
    /// As the overlay shows them.
    #[inline]
    pub fn indexed_types(&mut self) -> Result<&[IndexedType], Damaged> {
        if self.indexed_types.is_none() {
            self.read_indexed_types()?;
        }
        Ok(self.indexed_types.as_deref().unwrap_or_default())
    }

    #[cold]
    fn read_indexed_types(&mut self) -> Result<(), Damaged> {
        self.indexed_types = Some(self.all_applied::<IndexedTypeKey>()?);
        Ok(())
    }

    pub(crate) fn indexes_of(&mut self, kind: &str) -> Result<&[Coverage], Damaged> {
        Ok(self.indexed_types()?.iter().find(|it| it.kind == kind).map_or(&[], |it| &it.indexes))
    }

    pub(crate) fn change_indexes(
        &mut self,
        kind: &str,
        change: impl FnOnce(&mut Vec<Coverage>),
    ) -> Result<(), Damaged> {
        let mut slot = self.open(&IndexedTypeKey(kind))?;
        let new = IndexedType { kind: kind.into(), indexes: Vec::new() };
        change(&mut slot.row.get_or_insert(new).indexes);
        self.save(&slot);
        self.indexed_types = None;
        Ok(())
    }

    /// Nothing else writes the rows of entries, so an entity has just those that its state row keeps.
    pub(crate) fn replace_index_rows(&mut self, entity: &str, old: Kept, new: Kept) {
        let mut key = Vec::new();
        let (absent, present) = (None, Some(&[][..]));
        for (side, other, from, to) in [(old, new, present, absent), (new, old, absent, present)] {
            for (id, values) in side.entries().filter(|it| other.entries().all(|kept| kept != *it))
            {
                key.clear();
                id.put_key(values, entity, &mut key);
                self.replace_bytes(Table::Ordered, &key, from, to);
            }
        }
    }
}
