//! A store with no disk, for the tests of this crate and of those above it.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use twinrun_proto::disk::{Damaged, Key, Row, RowFn, Scan, Store, StoreFork, Table};

/// Its clones share their rows. It cannot be saved, and a fork of it is a `Vec<Row>`.
#[derive(Clone, Default)]
pub struct MemoryStore(Arc<Mutex<BTreeMap<(Table, Bytes), Bytes>>>);

impl MemoryStore {
    pub fn rows(&self) -> Vec<Row> {
        let row = |((table, key), value)| Row { table, key, value };
        self.0.lock().unwrap().clone().into_iter().map(row).collect()
    }
}

impl Store for MemoryStore {
    fn read(
        &mut self,
        table: Table,
        Key { bytes: key, .. }: Key,
    ) -> Result<Option<Cow<'_, [u8]>>, Damaged> {
        let key = (table, Bytes::copy_from_slice(key));
        Ok(self.0.lock().unwrap().get(&key).map(|value| value.to_vec().into()))
    }

    fn write(&mut self, table: Table, Key { bytes: key, .. }: Key, value: Option<&[u8]>) {
        let (mut rows, key) = (self.0.lock().unwrap(), (table, Bytes::copy_from_slice(key)));
        match value {
            Some(value) => rows.insert(key, Bytes::copy_from_slice(value)),
            None => rows.remove(&key),
        };
    }

    fn book(&mut self, keys: Range<&[u8]>, limit: usize) -> Result<Vec<Row>, Damaged> {
        let is_wanted = |row: &Row| row.table == Table::Book && keys.contains(&&row.key[..]);
        Ok(self.rows().into_iter().filter(is_wanted).take(limit).collect())
    }

    fn checkpoint(&mut self, _head: Bytes) {}

    fn is_saving(&self) -> bool {
        false
    }

    fn check(&self) -> Result<(), Damaged> {
        Ok(())
    }

    fn is_congested(&self) -> bool {
        false
    }

    fn scan(&mut self) -> Box<dyn Scan> {
        Box::new(AllAtOnce(Some(self.rows())))
    }

    fn fork(&mut self) -> StoreFork {
        Arc::new(self.rows())
    }

    fn shed(&mut self, is_unwanted: RowFn<bool>) {
        self.0.lock().unwrap().retain(|(table, key), value| !is_unwanted(*table, key, value));
    }
}

struct AllAtOnce(Option<Vec<Row>>);

impl Scan for AllAtOnce {
    fn next(&mut self, _max_bytes: usize) -> Result<Option<Vec<Row>>, Damaged> {
        Ok(self.0.take())
    }
}
