//! Typed access to a shard's rows.

use serde::Serialize;
use twinrun_proto::disk::{Damaged, Table};

use crate::request::Record;
use crate::rows::{Key, RawKey, decode};
use crate::{Entity, codec};

/// A shard's rows, as the entries before this one left them.
pub trait Rows {
    fn get(&mut self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, Damaged>;

    /// Changes a row from `old` to `new`. `None` is an absent row.
    fn replace(&mut self, table: Table, key: &[u8], old: Option<&[u8]>, new: Option<&[u8]>);
}

/// A row that was read in order to be changed.
pub struct Slot<R> {
    table: Table,
    key: RawKey,
    old: Option<Vec<u8>>,
    pub row: Option<R>,
}

pub struct Tables<'a>(pub &'a mut dyn Rows);

impl Tables<'_> {
    pub fn get<K: Key>(&mut self, key: &K) -> Result<Option<K::Row>, Damaged> {
        Ok(self.open(key)?.row)
    }

    pub fn open<K: Key>(&mut self, key: &K) -> Result<Slot<K::Row>, Damaged> {
        let (table, key) = (K::TABLE, key.raw());
        let old = self.0.get(table, &key)?;
        Ok(Slot { table, key, row: old.as_deref().map(decode).transpose()?, old })
    }

    pub fn save<R: Serialize>(&mut self, slot: &Slot<R>) {
        self.replace(slot, slot.row.as_ref());
    }

    pub fn replace<R: Serialize>(&mut self, slot: &Slot<R>, row: Option<&R>) {
        let new = row.map(codec::encode);
        self.0.replace(slot.table, &slot.key, slot.old.as_deref(), new.as_deref());
    }

    /// Writes a row whose key has never been used.
    pub fn insert<K: Key>(&mut self, key: &K, row: &K::Row) {
        self.0.replace(K::TABLE, &key.raw(), None, Some(&codec::encode(row)));
    }

    pub fn remove<K: Key>(&mut self, key: &K) -> Result<(), Damaged> {
        self.open(key).map(|slot| self.replace(&slot, None))
    }

    pub fn record(&mut self, entity: &Entity) -> Result<Slot<Record>, Damaged> {
        let slot = self.open(entity)?;
        if slot.row.as_ref().is_some_and(|record| !record.is_intact(entity)) {
            return Err(Damaged(format!("the record of {:?} fails its seal", entity.as_str())));
        }
        Ok(slot)
    }
}
