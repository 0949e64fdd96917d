//! How a store's rows travel to another replica: in *parcels*, which only disks can read.
//!
//! So a lane passes bytes on and touches no row. A real disk packs and unpacks them on threads of its
//! own. The ones here do it on the caller's, for stores that have no threads.

use bytes::Bytes;

use crate::codec;
use crate::disk::{Damaged, Row, RowFn, Scan, Store, Task};

/// A pass over a store's rows in bounded memory.
pub trait Parcels: Send {
    /// `None` at the end. An empty one means that none is ready yet.
    fn next(&mut self) -> Result<Option<Bytes>, Damaged>;
}

/// Puts parcels into a [staged](crate::disk::Disk::stage) store. Its task ends after [`Filling::close`],
/// and fails only if this disk is damaged.
pub trait Filling: Task<Filled> {
    /// One that is malformed may add any rows or none, which their sum then shows.
    fn add(&mut self, parcel: Bytes);

    /// No more parcels will come.
    fn close(&mut self);

    /// True when parcels have outrun the disk.
    fn is_congested(&self) -> bool;
}

pub struct Filled {
    pub store: Box<dyn Store>,
    /// Of the term of each row that was put into it, with wrapping.
    pub sum: u64,
}

pub(crate) struct ScannedParcels {
    pub scan: Box<dyn Scan>,
    pub is_left_out: RowFn<bool>,
    pub parcel_bytes: usize,
}

impl Parcels for ScannedParcels {
    fn next(&mut self) -> Result<Option<Bytes>, Damaged> {
        let Some(mut rows) = self.scan.next(self.parcel_bytes)? else { return Ok(None) };
        rows.retain(|row| !(self.is_left_out)(row.table, &row.key, &row.value));
        Ok(Some(if rows.is_empty() { Bytes::new() } else { codec::encode(&rows) }))
    }
}

pub(crate) struct DirectFilling {
    /// `None` once it is handed over.
    filled: Option<Filled>,
    term: RowFn<u64>,
    is_closed: bool,
}

impl DirectFilling {
    pub fn new(store: Box<dyn Store>, term: RowFn<u64>) -> Self {
        Self { filled: Some(Filled { store, sum: 0 }), term, is_closed: false }
    }
}

impl Filling for DirectFilling {
    fn add(&mut self, parcel: Bytes) {
        let Some(Filled { store, sum }) = &mut self.filled else { return };
        for Row { table, key, value } in codec::decode::<Vec<Row>>(&parcel).unwrap_or_default() {
            *sum = sum.wrapping_add((self.term)(table, &key, &value));
            store.put(table, &key, Some(&value));
        }
    }

    fn close(&mut self) {
        self.is_closed = true;
    }

    fn is_congested(&self) -> bool {
        self.filled.as_ref().is_some_and(|it| it.store.is_congested())
    }
}

impl Task<Filled> for DirectFilling {
    fn poll(&mut self) -> Result<Option<Filled>, Damaged> {
        self.filled.iter().try_for_each(|it| it.store.check())?;
        Ok(self.filled.take_if(|_| self.is_closed))
    }
}
