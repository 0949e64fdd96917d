//! One lane's share of the load, in a step every millisecond.

use std::collections::VecDeque;
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::Rng;
use rustix::time::ClockId;
use twinrun_proto::ShardId;
use twinrun_proto::disk::{Disk, LogEntry, LogWrite, Store, Table};

use crate::report::{Tally, cpu_time};
use crate::{Load, Part};

pub const LANES: usize = 4;
const SHARDS_PER_LANE: usize = 3;
const SHARDS: u64 = (LANES * SHARDS_PER_LANE) as u64;
const STEPS_PER_SECOND: u64 = 1000;
const LOG_BYTES_PER_COMMIT: usize = 178;
const BOOK_ROWS_ALIVE: u64 = 200;
const ZIPF_EXPONENT: f64 = 0.8;

struct Shard {
    id: ShardId,
    store: Box<dyn Store>,
    next_index: u64,
    next_book_row: u64,
    saving_through: Option<u64>,
}

pub struct Lane<'a> {
    load: &'a Load,
    disk: Box<dyn Disk>,
    shards: Vec<Shard>,
    unsynced: VecDeque<(u64, Instant)>,
    noise: Bytes,
}

fn account(number: u64) -> Vec<u8> {
    format!("account/{number:012}").into_bytes()
}

/// Like a keeper's rows, it compresses to about half with its key.
fn value<const BYTES: usize>() -> [u8; BYTES] {
    let mut value = [b'0'; BYTES];
    rand::fill(&mut value[..16]);
    value
}

fn warm(store: &mut dyn Store, table: Table, keys: &[impl AsRef<[u8]>]) {
    let hashes: Vec<_> = keys.iter().map(|key| store.hasher().key(key.as_ref()).hash).collect();
    store.warm(table, &hashes);
}

impl<'a> Lane<'a> {
    pub fn new(load: &'a Load, number: usize, mut disk: Box<dyn Disk>) -> Self {
        let ids = (0..SHARDS_PER_LANE).map(|nth| ShardId((nth * LANES + number) as u16));
        let shards = ids.map(|id| {
            let opened = disk.open(id);
            let next_index = opened.log.end.max(1);
            Shard { id, store: opened.store, next_index, next_book_row: 0, saving_through: None }
        });
        let shards = shards.collect();
        let noise = (0..4 << 20).map(|_| rand::random::<u8>()).collect();
        Self { load, disk, shards, unsynced: VecDeque::new(), noise }
    }

    pub fn fill(&mut self) {
        for Shard { store, .. } in &mut self.shards {
            let accounts = (0..self.load.accounts / SHARDS).map(|n| (Table::State, account(n), 44));
            let id = |_| (Table::Ids, rand::random::<[u8; 16]>().to_vec(), 52);
            for (table, key, bytes) in accounts.chain((0..self.load.ids / SHARDS).map(id)) {
                store.put(table, &key, Some(&value::<52>()[..bytes]));
                while store.is_congested() {
                    thread::park_timeout(Duration::from_millis(10));
                }
            }
            store.checkpoint(Bytes::new());
            while store.is_saving() {
                thread::park_timeout(Duration::from_millis(10));
            }
        }
    }

    pub fn scan(&mut self) {
        for Shard { store, .. } in &mut self.shards {
            let mut scan = store.scan();
            while let Some(rows) = scan.next(128 << 10).expect("the store is intact") {
                if rows.is_empty() {
                    thread::park_timeout(Duration::from_millis(10));
                }
            }
        }
    }

    pub fn run(&mut self) -> Tally {
        let mut tally = Tally::new();
        let (started, cpu_before) = (Instant::now(), cpu_time(ClockId::ThreadCPUTime));
        let end = started + Duration::from_secs(self.load.seconds);
        for step in (0..).take_while(|_| Instant::now() < end) {
            self.wait_until(
                started + Duration::from_micros(step * 1_000_000 / STEPS_PER_SECOND),
                &mut tally,
            );
            let commits_by = |step| step * self.load.rate / STEPS_PER_SECOND / SHARDS;
            let commits = commits_by(step)..commits_by(step + 1);
            let step_started = Instant::now();
            let mut writes = Vec::new();
            for nth in 0..SHARDS_PER_LANE {
                self.apply(nth, commits.clone(), &mut tally);
                self.append(nth, commits.clone().count(), &mut writes);
                self.checkpoint_if_due(nth, step, &mut writes, &mut tally);
            }
            if self.load.parts.contains(&Part::Log) {
                self.unsynced.push_back((self.disk.write(writes), Instant::now()));
            }
            tally.steps += step_started.elapsed().as_micros() as u64;
        }
        tally.lane_cpu = cpu_time(ClockId::ThreadCPUTime) - cpu_before;
        tally
    }

    fn wait_until(&mut self, due: Instant, tally: &mut Tally) {
        loop {
            let synced = self.disk.synced();
            while let Some((_, at)) = self.unsynced.pop_front_if(|(ticket, _)| *ticket <= synced) {
                tally.syncs += at.elapsed().as_micros() as u64;
            }
            let Some(wait) = due.checked_duration_since(Instant::now()) else { return };
            thread::park_timeout(wait);
        }
    }

    fn apply(&mut self, nth: usize, commits: std::ops::Range<u64>, tally: &mut Tally) {
        let Shard { store, next_book_row, .. } = &mut self.shards[nth];
        let share = |part, of: u64, per: u64| {
            let count = commits.end * of / per - commits.start * of / per;
            0..if self.load.parts.contains(&part) { count } else { 0 }
        };
        let mut rng = rand::rng();

        let accounts = (self.load.accounts / SHARDS) as f64;
        let mut rank = || (accounts * rng.random::<f64>().powf(1.0 / (1.0 - ZIPF_EXPONENT))) as u64;
        let keys: Vec<_> = share(Part::State, 1, 1).map(|_| account(rank())).collect();
        if self.load.warm {
            tally.state.time_once(|| warm(&mut **store, Table::State, &keys));
        }
        tally.state.time(&keys, |key| {
            store.get(Table::State, key).expect("the store is intact");
            // Now and then a balance gains or loses a digit.
            let bytes = 44 + usize::from(rng.random_ratio(1, 16));
            store.put(Table::State, key, Some(&value::<45>()[..bytes]));
        });

        let keys: Vec<[u8; 16]> = share(Part::Ids, 8, 15).map(|_| rng.random()).collect();
        if self.load.warm {
            tally.ids.time_once(|| warm(&mut **store, Table::Ids, &keys));
        }
        tally.ids.time(&keys, |key| {
            assert_eq!(store.get(Table::Ids, key), Ok(None));
            store.put(Table::Ids, key, Some(&value::<52>()));
        });

        let keys: Vec<_> = share(Part::Book, 5, 9).map(|n| *next_book_row + n).collect();
        *next_book_row += keys.len() as u64;
        tally.book.time(&keys, |row| {
            store.put(
                Table::Metadata,
                &(row + BOOK_ROWS_ALIVE).to_be_bytes(),
                Some(&value::<100>()),
            );
            store.put(Table::Metadata, &row.to_be_bytes(), None);
        });
    }

    fn append(&mut self, nth: usize, commits: usize, writes: &mut Vec<(ShardId, LogWrite)>) {
        let shard = &mut self.shards[nth];
        if commits > 0 {
            let data = self.noise.slice(..self.noise.len().min(commits * LOG_BYTES_PER_COMMIT));
            let entry = LogEntry { index: shard.next_index, term: 1, data };
            writes.push((shard.id, LogWrite::Append(vec![entry])));
            shard.next_index += 1;
        }
    }

    /// The shards take turns, evenly spread over the interval.
    fn checkpoint_if_due(
        &mut self,
        nth: usize,
        step: u64,
        writes: &mut Vec<(ShardId, LogWrite)>,
        tally: &mut Tally,
    ) {
        let shard = &mut self.shards[nth];
        if shard.store.is_saving() {
            return;
        }
        writes
            .extend(shard.saving_through.take().map(|index| (shard.id, LogWrite::Compact(index))));
        let interval = self.load.checkpoint_seconds * STEPS_PER_SECOND;
        if (step + 1 + interval * u64::from(shard.id.0) / SHARDS).is_multiple_of(interval) {
            let started = Instant::now();
            shard.store.checkpoint(Bytes::new());
            tally.checkpoints += started.elapsed().as_micros() as u64;
            shard.saving_through = Some(shard.next_index - 1);
        }
    }
}
