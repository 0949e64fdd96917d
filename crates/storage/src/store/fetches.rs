//! Looks keys up before the lane needs them, and on other threads if that takes the disk.
//!
//! A state goes into its cache. Of another key only its absence is remembered, and a row that exists is read
//! again, from the page cache.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::{io, mem};

use hashbrown::HashTable;
use smallvec::SmallVec;
use twinrun_proto::disk::{Key, Pin, Table};

use super::layers::{Layer, Layers};
use super::state_cache::StateCache;
use crate::Wake;
use crate::threads::Worker;

/// A reader starts all its reads before it waits for any, so a few keep a disk's queue full.
const READERS: usize = 4;
/// A key is forgotten when its row is written. One that is never written stays until at least this many
/// others are remembered, and is then looked up on the lane.
const REMEMBERED_KEYS: usize = if cfg!(test) { 8 } else { 1 << 15 };
/// A fetch with a [lenient](Pin::lenient) pin brings no more states once it has this much.
const LENIENT_BYTES: usize = if cfg!(test) { 1 << 10 } else { 4 << 20 };

struct Lookup {
    table: Table,
    hash: u64,
    bytes: SmallVec<[u8; 24]>,
    ticket: u64,
    is_absent: bool,
    /// Of a state that exists.
    value: Option<Vec<u8>>,
}

struct Batch {
    lookups: Vec<Lookup>,
    max_bytes: usize,
    layers: Arc<Layers>,
    reply: Sender<Vec<Lookup>>,
    wake: Wake,
}

/// All of a shard's batches go to the same thread, so they end in order.
pub struct Readers(Vec<Worker<Batch>>);

/// One store's fetches, as its lane sees them.
pub struct Fetches {
    /// The keys that were fetched and have not been written since, and an older generation of them.
    known: [HashTable<Lookup>; 2],
    started: u64,
    /// For each batch that has not ended. A state that left the cache meanwhile could be older in its result.
    pins: VecDeque<Pin>,
    replies: (Sender<Vec<Lookup>>, Receiver<Vec<Lookup>>),
}

impl Lookup {
    fn new(table: Table, Key { hash, bytes }: Key, ticket: u64) -> Self {
        Self {
            table,
            hash,
            bytes: SmallVec::from_slice(bytes),
            ticket,
            is_absent: false,
            value: None,
        }
    }

    fn key(&self) -> Key<'_> {
        Key { hash: self.hash, bytes: &self.bytes }
    }

    fn is_of(table: Table, key: Key) -> impl Fn(&Self) -> bool {
        move |it| it.key() == key && it.table == table
    }
}

impl Readers {
    pub fn spawn() -> io::Result<Self> {
        let read = |queue: Receiver<Batch>| {
            for first in &queue {
                read_together([first].into_iter().chain(queue.try_iter()).collect());
            }
        };
        (0..READERS)
            .map(|_| Worker::spawn("store-reader", read))
            .collect::<Result<_, _>>()
            .map(Self)
    }
}

fn read_together(mut batches: Vec<Batch>) {
    for batch in &mut batches {
        batch.for_each(|layers, it| Layer::prefetch(layers, it.table, it.key()));
    }
    for mut batch in batches {
        let (store, mut bytes_left) = (batch.layers.clone(), batch.max_bytes);
        batch.for_each(|layers, it| {
            if bytes_left == 0 {
                return;
            }
            match Layer::find(layers, it.table, it.key()) {
                Ok(None) => it.is_absent = true,
                Ok(value) => it.value = value.filter(|_| it.table == Table::State),
                // The lane would ask for a state again and again.
                Err(damage) if it.table == Table::State => store.report(damage),
                // It reads any other key itself, and meets the damage.
                Err(_) => {}
            }
            bytes_left = bytes_left.saturating_sub(it.value.as_ref().map_or(0, Vec::len));
        });
        if batch.reply.send(batch.lookups).is_ok() {
            (batch.wake)();
        }
    }
}

impl Batch {
    /// `visit` gets a copy of the list of layers, so the lane never waits for its lock during a read.
    fn for_each(&mut self, mut visit: impl FnMut(&[Layer], &mut Lookup)) {
        for alike in self.lookups.chunk_by_mut(|one, next| one.table == next.table) {
            let layers = self.layers.of(alike[0].table);
            alike.iter_mut().for_each(|lookup| visit(&layers, lookup));
        }
    }
}

impl Fetches {
    pub fn new() -> Self {
        Self { known: Default::default(), started: 0, pins: VecDeque::new(), replies: channel() }
    }

    /// Every change to `keys` so far must be in `layers`. Returns the ticket.
    pub fn start<'a>(
        &mut self,
        keys: impl Iterator<Item = (Table, Key<'a>)>,
        pin: &Pin,
        layers: &Arc<Layers>,
        Readers(readers): &Readers,
        wake: &Wake,
    ) -> u64 {
        let mut lookups = Vec::new();
        for (table, key) in keys {
            if table == Table::State {
                lookups.push(Lookup::new(table, key, self.started + 1));
                continue;
            }
            self.forget(table, key);
            if self.known[0].len() >= REMEMBERED_KEYS {
                self.known[1] = mem::take(&mut self.known[0]);
            }
            let lookup = || Lookup::new(table, key, self.started + 1);
            // Waking a reader costs more than reading the page cache does. But a read that misses it
            // starts the disk, which costs more still, so the reader gets every key after the first miss.
            let is_absent = lookups.is_empty() && layers.is_seen_to_lack(table, key);
            self.known[0].insert_unique(key.hash, Lookup { is_absent, ..lookup() }, |it| it.hash);
            lookups.extend((!is_absent).then(lookup));
        }
        if !lookups.is_empty() {
            self.started += 1;
            self.pins.push_back(pin.clone());
            let reader = &readers[usize::from(layers.shard.0) % READERS];
            let (layers, reply, wake) = (layers.clone(), self.replies.0.clone(), wake.clone());
            let max_bytes = if pin.is_lenient { LENIENT_BYTES } else { usize::MAX };
            reader.send(Batch { lookups, max_bytes, layers, reply, wake });
        }
        self.started
    }

    /// Takes in what the reader has found, and returns the highest ticket that has ended.
    pub fn poll(&mut self, states: &mut StateCache) -> u64 {
        while !self.pins.is_empty()
            && let Ok(lookups) = self.replies.1.try_recv()
        {
            self.pins.pop_front();
            for found in lookups {
                if found.table == Table::State {
                    if found.is_absent || found.value.is_some() {
                        states.admit(found.key(), found.value.as_deref());
                    }
                    continue;
                }
                // If the key was written and fetched again meanwhile, this result is stale.
                let is_same = |it: &Lookup| {
                    it.ticket == found.ticket && Lookup::is_of(found.table, found.key())(it)
                };
                if let Some(known) =
                    self.known.iter_mut().find_map(|it| it.find_mut(found.hash, is_same))
                {
                    known.is_absent = found.is_absent;
                }
            }
        }
        self.started - self.pins.len() as u64
    }

    #[inline]
    pub fn is_absent(&self, table: Table, key: Key) -> bool {
        let mut used = self.known.iter().filter(|known| !known.is_empty());
        let found = used.find_map(|known| known.find(key.hash, Lookup::is_of(table, key)));
        found.is_some_and(|it| it.is_absent)
    }

    /// Call this for every write.
    #[inline]
    pub fn forget(&mut self, table: Table, key: Key) {
        for known in self.known.iter_mut().filter(|known| !known.is_empty()) {
            if let Ok(entry) = known.find_entry(key.hash, Lookup::is_of(table, key)) {
                entry.remove();
            }
        }
    }
}
