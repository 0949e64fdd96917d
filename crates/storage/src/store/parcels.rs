//! Packs a store's rows for a peer, and fills a store with a peer's. Each has a thread of its own.
//!
//! ```text
//! table: u8 | rows, compressed with LZ4
//! ```
//!
//! The receiver writes runs and locators of its own from the rows that it has added up. A copy of the
//! source's files would bring locators that no sum covers, and two replicas could then miss one key.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, Sender, TryRecvError, channel};
use std::task::Poll;
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use twinrun_proto::disk::{Damaged, RowFn, Store, Table, Task};
use twinrun_proto::parcels::{Filled, Filling, Parcels};

use super::merge::merge;
use super::read_ahead::{Pass, ReadAhead, Stop};
use super::row;
use super::shard_store::ShardStore;
use crate::Shared;
use crate::threads::work_in_bulk;

/// Compression about halves rows.
const ROW_BYTES_PER_BYTE: usize = 2;
const PARCELS_AHEAD: usize = 16;
/// No parcel has nearly so much. A damaged length must not be allocated.
const ROW_BYTES_MAX: u32 = 256 << 20;
/// A filling is congested while this much waits for its thread.
const WAITING_BYTES_MAX: usize = if cfg!(test) { 1 << 10 } else { 2 << 20 };
const AWAIT_SPILLS: Duration = Duration::from_millis(1);

pub struct Packing(ReadAhead<Bytes>);

impl Packing {
    pub fn start(pass: Pass, is_left_out: RowFn<bool>, parcel_bytes: usize) -> Self {
        Self(ReadAhead::start(pass, PARCELS_AHEAD, move |reader, table, sources| {
            let mut rows = Vec::new();
            merge::<Stop>(sources, reader.hasher, |key, value| {
                if value.is_some_and(|value| !is_left_out(table, key.bytes, value)) {
                    row::append(&mut rows, key.bytes, value);
                }
                if rows.len() >= ROW_BYTES_PER_BYTE * parcel_bytes {
                    reader.send(pack(table, &rows))?;
                    rows.clear();
                }
                Ok(())
            })?;
            if rows.is_empty() { Ok(()) } else { reader.send(pack(table, &rows)) }
        }))
    }
}

impl Parcels for Packing {
    fn next(&mut self) -> Result<Option<Bytes>, Damaged> {
        match self.0.poll() {
            Poll::Ready(parcel) => parcel,
            Poll::Pending => Ok(Some(Bytes::new())),
        }
    }
}

fn pack(table: Table, rows: &[u8]) -> Bytes {
    let packed = lz4::block::compress(rows, None, true).expect("a parcel is under 2 GB");
    [&[table as u8], &packed[..]].concat().into()
}

fn unpack(parcel: &[u8]) -> Option<(Table, Vec<u8>)> {
    let (table, packed) = parcel.split_first()?;
    let table = *Table::AGREED.iter().find(|it| **it as u8 == *table)?;
    packed.first_chunk().filter(|length| u32::from_le_bytes(**length) <= ROW_BYTES_MAX)?;
    Some((table, lz4::block::decompress(packed, None).ok()?))
}

pub struct Unpacking {
    /// `None` once it is closed.
    parcels: Option<Sender<Bytes>>,
    progress: Arc<Progress>,
    filled: Receiver<Result<Filled, Damaged>>,
}

#[derive(Default)]
struct Progress {
    waiting_bytes: AtomicUsize,
    is_unwanted: AtomicBool,
}

impl Unpacking {
    pub fn start(shared: &Shared, store: ShardStore, term: RowFn<u64>) -> Self {
        let ((parcels, queue), (result, filled)) = (channel(), channel());
        let progress = Arc::<Progress>::default();
        let of_thread = progress.clone();
        shared.stores.scanners.start(move || {
            work_in_bulk();
            _ = result.send(fill(store, &queue, &term, &of_thread));
        });
        Self { parcels: Some(parcels), progress, filled }
    }
}

fn fill(
    mut store: ShardStore,
    parcels: &Receiver<Bytes>,
    term: &RowFn<u64>,
    progress: &Progress,
) -> Result<Filled, Damaged> {
    let mut sum = 0u64;
    for parcel in parcels {
        while store.is_congested() && store.check().is_ok() && !progress.is_unwanted.load(Relaxed) {
            thread::sleep(AWAIT_SPILLS);
        }
        store.check()?;
        if progress.is_unwanted.load(Relaxed) {
            return Err(Damaged("nobody waits for this store".into()));
        }
        if let Some((table, rows)) = unpack(&parcel) {
            let mut rest = &rows[..];
            while let Some(row::Decoded { key, value: Some(value), encoded_bytes }) =
                row::decode(rest)
            {
                sum = sum.wrapping_add(term(table, key, value));
                store.put(table, key, Some(value));
                rest = &rest[encoded_bytes..];
            }
        }
        progress.waiting_bytes.fetch_sub(parcel.len(), Relaxed);
    }
    Ok(Filled { store: Box::new(store), sum })
}

impl Filling for Unpacking {
    fn add(&mut self, parcel: Bytes) {
        self.progress.waiting_bytes.fetch_add(parcel.len(), Relaxed);
        // If the thread has ended, the next poll says why.
        _ = self.parcels.as_ref().map(|parcels| parcels.send(parcel));
    }

    fn close(&mut self) {
        self.parcels = None;
    }

    fn is_congested(&self) -> bool {
        self.progress.waiting_bytes.load(Relaxed) >= WAITING_BYTES_MAX
    }
}

impl Task<Filled> for Unpacking {
    fn poll(&mut self) -> Result<Option<Filled>, Damaged> {
        match self.filled.try_recv() {
            Ok(filled) => filled.map(Some),
            Err(TryRecvError::Empty) => Ok(None),
            Err(TryRecvError::Disconnected) => Err(Damaged("a thread stopped early".into())),
        }
    }
}

impl Drop for Unpacking {
    fn drop(&mut self) {
        self.progress.is_unwanted.store(true, Relaxed);
    }
}
