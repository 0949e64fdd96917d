//! Tests of the whole crate through its public traits, with tiny segments, pages and runs.

mod access;
mod cold_states;
mod damage;
mod erasure;
mod expiry;
mod forks;
mod formats;
mod full_disk;
mod index_cache;
mod log;
mod merges;
mod names;
mod parcels;
mod privacy;
mod scrub;
mod store;

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use proptest::test_runner::{Config, RngSeed};
use twinrun_proto::ShardId;
use twinrun_proto::disk::{Damaged, Disk, LogEntry, LogWrite, Scan, Store, Table};

use crate::{Options, Sizes, Storage};

const TINY: Sizes = Sizes { segment_bytes: 4096, spill_bytes: 2048, scrub_interval: Duration::MAX };
const SHARD: ShardId = ShardId(7);

type Rows = BTreeMap<(Table, Bytes), Bytes>;

pub fn seeded(cases: u32) -> Config {
    Config { cases, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() }
}

fn open(dir: &Path) -> Storage {
    Storage::open_sized(dir, Options::default(), TINY).unwrap()
}

fn lane(dir: &Path) -> Box<dyn Disk> {
    Box::new(open(dir).lane(|| {}))
}

#[track_caller]
fn eventually(mut condition: impl FnMut() -> bool) {
    let started = Instant::now();
    while !condition() {
        assert!(started.elapsed() < Duration::from_secs(120), "the condition never held");
        thread::sleep(Duration::from_micros(200));
    }
}

fn write(disk: &mut dyn Disk, shard: ShardId, write: LogWrite) {
    let ticket = disk.write(vec![(shard, write)]);
    eventually(|| disk.synced() == ticket);
}

fn entry(index: u64, term: u64, bytes: usize) -> LogEntry {
    LogEntry { index, term, data: filler(index ^ term << 32, bytes) }
}

fn filler(seed: u64, bytes: usize) -> Bytes {
    seed.to_le_bytes().into_iter().cycle().take(bytes).collect()
}

fn save(store: &mut dyn Store, head: impl Into<Bytes>) {
    store.checkpoint(head.into());
    eventually(|| !store.is_saving());
}

/// One row in each table for each of `keys`.
fn numbered_rows(keys: Range<u64>) -> impl Iterator<Item = ((Table, Bytes), Bytes)> {
    keys.flat_map(|key| Table::AGREED.map(|table| ((table, filler(key, 16)), filler(!key, 40))))
}

fn fill(store: &mut dyn Store, keys: Range<u64>, rows: &mut Rows) {
    for ((table, key), value) in numbered_rows(keys) {
        store.put(table, &key, Some(&value));
        rows.insert((table, key), value);
    }
}

/// Each of `rows` can be looked up, and a scan finds them and no others.
#[track_caller]
fn assert_rows(store: &mut dyn Store, rows: &Rows) {
    for ((table, key), value) in rows {
        store.warm(*table, &[store.hasher().key(&key[..]).hash]);
        assert_eq!(store.get(*table, key).unwrap().as_deref(), Some(&value[..]));
    }
    assert!(drain(store.scan()).unwrap() == *rows);
}

fn drain(mut scan: Box<dyn Scan>) -> Result<Rows, Damaged> {
    let mut rows = Rows::new();
    while let Some(batch) = scan.next(1000)? {
        if batch.is_empty() {
            thread::sleep(Duration::from_micros(200));
        }
        for row in batch {
            assert_eq!(rows.insert((row.table, row.key), row.value), None, "a row came twice");
        }
    }
    Ok(rows)
}

fn copy_of(original: &Path) -> tempfile::TempDir {
    let copy = tempfile::tempdir().unwrap();
    for file in files(original, "") {
        let target = copy.path().join(file.strip_prefix(original).unwrap());
        fs::create_dir_all(target.parent().unwrap()).unwrap();
        fs::copy(file, target).unwrap();
    }
    copy
}

/// Every file under `dir` whose path contains `part`, in order.
fn files(dir: &Path, part: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    let mut found: Vec<_> = paths
        .flat_map(|path| {
            if twinrun_files::is_dir(&path).unwrap() { files(&path, part) } else { vec![path] }
        })
        .collect();
    found.retain(|path| path.to_str().unwrap().contains(part));
    found.sort();
    found
}

/// Capabilities belong to a thread. Without its own, root is bound by modes like any owner.
fn without_privileges<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let unprivileged = || {
        let none = rustix::thread::CapabilitySet::empty();
        let sets =
            rustix::thread::CapabilitySets { effective: none, permitted: none, inheritable: none };
        rustix::thread::set_capabilities(None, sets).unwrap();
        work()
    };
    thread::scope(|scope| scope.spawn(unprivileged).join().unwrap())
}
