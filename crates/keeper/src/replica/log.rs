//! A shard's Raft log: its recent entries in memory, the rest on disk.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use twinrun_proto::disk::{Ballot, Damaged, Disk, LogEntry, LogWrite, Opened};
use twinrun_proto::{Moment, Seal, ShardId, codec};

use crate::machine::entry::unseal;
use crate::peer::Mark;

/// A lane's disk. Only the lane's own thread uses it; `raft` wants to own what it reads from.
#[derive(Clone)]
pub struct SharedDisk(Arc<Mutex<Box<dyn Disk>>>);

impl SharedDisk {
    pub fn new(disk: Box<dyn Disk>) -> Self {
        Self(Arc::new(Mutex::new(disk)))
    }

    pub fn get(&self) -> MutexGuard<'_, Box<dyn Disk>> {
        self.0.lock().expect("a lane does not outlive a panic")
    }
}

/// What the log remembers of every entry that it holds, in memory or not.
#[derive(Clone, Copy, Default)]
struct Stub {
    term: u64,
    /// The bytes logged up to and including this entry, from an arbitrary origin.
    end: u64,
}

struct Unsynced {
    ticket: u64,
    last_index: u64,
    since: Moment,
}

pub struct Log {
    shard: ShardId,
    disk: SharedDisk,
    ballot: Ballot,
    /// The entry before the first one held. It is committed, and `stubs[0]` describes it.
    base: u64,
    stubs: VecDeque<Stub>,
    /// The last entries, among them all that are not yet durable.
    cache: VecDeque<LogEntry>,
    cache_limit: u64,
    durable: u64,
    unsubmitted: Vec<(ShardId, LogWrite)>,
    unsynced: VecDeque<Unsynced>,
}

impl Log {
    /// Checks every entry on disk. A damaged one ends the log, which recovery then refills from the
    /// peers before the replica does anything else.
    pub fn open(
        shard: ShardId,
        disk: SharedDisk,
        opened: &Opened,
        checkpoint: Mark,
        cache_limit: usize,
    ) -> Self {
        let mut log = Self::empty(shard, disk, cache_limit as u64);
        log.ballot = opened.ballot;
        log.start_after(checkpoint);
        let (mut next, end) = (opened.log.start, opened.log.end);
        if let Some(base) = log.read_base_marker(next, end) {
            log.start_after(base);
            next += 1;
        }
        while next < end {
            match log.read_disk(next, end, 4 << 20) {
                Ok(entries) => {
                    for entry in &entries {
                        log.take_note_at_open(entry);
                    }
                    next += entries.len() as u64;
                }
                Err(_) if next < checkpoint.index => {
                    log.start_after(checkpoint);
                    next = checkpoint.index + 1;
                }
                Err(damage) => {
                    tracing::error!(%shard, %damage, "the log is damaged and will be repaired");
                    break;
                }
            }
        }
        log.durable = log.last().index;
        if log.base <= checkpoint.index {
            log.rebase(checkpoint);
        }
        if log.stubs.len() == 1 && (log.base > 0 || !opened.log.is_empty()) {
            log.clear_disk();
        }
        log
    }

    /// Moves the log out, for a change of owner.
    pub fn take(&mut self) -> Self {
        let empty = Self::empty(self.shard, self.disk.clone(), self.cache_limit);
        std::mem::replace(self, empty)
    }

    pub fn ballot(&self) -> Ballot {
        self.ballot
    }

    pub fn base(&self) -> Mark {
        Mark { term: self.stubs[0].term, index: self.base }
    }

    pub fn last(&self) -> Mark {
        let count = self.stubs.len() - 1;
        Mark { term: self.stubs[count].term, index: self.base + count as u64 }
    }

    pub fn term(&self, index: u64) -> Option<u64> {
        self.stub(index).map(|stub| stub.term)
    }

    pub fn holds(&self, mark: Mark) -> bool {
        self.term(mark.index) == Some(mark.term)
    }

    /// The last index that is on disk.
    pub fn durable(&self) -> u64 {
        self.durable
    }

    pub fn is_synced(&self) -> bool {
        self.unsubmitted.is_empty() && self.unsynced.is_empty()
    }

    /// How many bytes were logged after one index, up to another.
    pub fn bytes_between(&self, after: u64, through: u64) -> u64 {
        let end = |index: u64| self.stub(index.max(self.base)).map_or(0, |stub| stub.end);
        end(through).saturating_sub(end(after))
    }

    /// At least one entry from `from` on, before `end`, and about `max_bytes`.
    pub fn read(&self, from: u64, end: u64, max_bytes: usize) -> Result<Vec<LogEntry>, Damaged> {
        let first_cached = self.last().index + 1 - self.cache.len() as u64;
        if from < first_cached {
            return self.read_disk(from, end.min(first_cached), max_bytes);
        }
        let wanted =
            self.cache.range((from - first_cached) as usize..(end - first_cached) as usize);
        let fits = |entry: &&LogEntry| self.bytes_between(from, entry.index) <= max_bytes as u64;
        Ok(wanted.take_while(fits).cloned().collect())
    }

    pub fn set_ballot(&mut self, ballot: Ballot) {
        if ballot != self.ballot {
            self.ballot = ballot;
            self.write(LogWrite::Ballot(ballot));
        }
    }

    /// The entries replace everything at or after the first one's index.
    pub fn append(&mut self, entries: Vec<LogEntry>) {
        let Some(first) = entries.first() else { return };
        self.cut_from(first.index);
        for entry in &entries {
            self.push_stub(entry);
            self.cache.push_back(entry.clone());
        }
        self.write(LogWrite::Append(entries));
    }

    /// Forgets the entries from `index` on. The next append overwrites them on disk.
    pub fn cut_from(&mut self, index: u64) {
        assert!(self.base < index && index <= self.last().index + 1, "a log has no holes");
        let dropped = (self.last().index + 1 - index) as usize;
        self.stubs.truncate(self.stubs.len() - dropped);
        self.cache.truncate(self.cache.len().saturating_sub(dropped));
        self.durable = self.durable.min(index - 1);
        for write in &mut self.unsynced {
            write.last_index = write.last_index.min(index - 1);
        }
    }

    /// Makes the log continue from a snapshot. A log that does not hold the snapshot's last entry
    /// either ends before it or conflicts with a committed entry, so nothing of value is dropped.
    pub fn rebase(&mut self, snapshot: Mark) {
        if !self.holds(snapshot) {
            self.start_after(snapshot);
            self.clear_disk();
        }
    }

    /// Drops entries up to `index`, but keeps `retained` bytes of them for peers that lag.
    pub fn compact(&mut self, index: u64, retained: u64) {
        let Some(stub) = self.stub(index.min(self.durable)) else { return };
        let cut = stub.end.checked_sub(retained);
        let count = self.stubs.partition_point(|s| Some(s.end) <= cut).saturating_sub(1);
        // Empty entries share an `end`, so the search alone could go too far.
        let count = count.min((index.min(self.durable) - self.base) as usize);
        if count > 0 {
            self.forget_through(self.base + count as u64);
            // The base stays on disk. A replica that loses its store takes its first entry for a
            // base, and would wait for ever for a snapshot of one that was never committed.
            self.write(LogWrite::Compact(self.base - 1));
        }
    }

    /// Stops serving the entries up to `index`.
    pub fn forget_through(&mut self, index: u64) {
        self.stubs.drain(..(index - self.base) as usize);
        self.base = index;
        self.cache.drain(..self.cache.len().saturating_sub(self.stubs.len() - 1));
    }

    /// Hands queued writes to the disk. Returns the ticket that all writes so far wait for.
    pub fn submit(&mut self, now: Moment) -> u64 {
        if !self.unsubmitted.is_empty() {
            let ticket = self.disk.get().write(std::mem::take(&mut self.unsubmitted));
            self.unsynced.push_back(Unsynced { ticket, last_index: self.last().index, since: now });
        }
        self.unsynced.back().map_or(0, |write| write.ticket)
    }

    /// Returns how long the last of the newly synced writes took.
    pub fn note_synced(&mut self, synced: u64, now: Moment) -> Option<Duration> {
        let mut took = None;
        while let Some(write) = self.unsynced.pop_front_if(|write| write.ticket <= synced) {
            self.durable = self.durable.max(write.last_index);
            took = Some(now - write.since);
        }
        while let Some(oldest) = self.cache.front()
            && oldest.index <= self.durable
            && self.bytes_between(oldest.index - 1, self.last().index) > self.cache_limit
        {
            self.cache.pop_front();
        }
        took
    }

    pub fn oldest_unsynced(&self) -> Option<Moment> {
        self.unsynced.front().map(|write| write.since)
    }

    pub fn empty(shard: ShardId, disk: SharedDisk, cache_limit: u64) -> Self {
        let (ballot, cache, unsubmitted, unsynced) = Default::default();
        let stubs = VecDeque::from([Stub::default()]);
        Self {
            shard,
            disk,
            ballot,
            base: 0,
            stubs,
            cache,
            cache_limit,
            durable: 0,
            unsubmitted,
            unsynced,
        }
    }

    fn start_after(&mut self, mark: Mark) {
        (self.base, self.durable) = (mark.index, mark.index);
        self.stubs = VecDeque::from([Stub { term: mark.term, end: 0 }]);
        self.cache.clear();
        for write in &mut self.unsynced {
            write.last_index = 0;
        }
    }

    /// Leaves only a marker of the base. Without one, a replica that then lost its store would take
    /// the next entry for its base, and that may never be committed.
    fn clear_disk(&mut self) {
        self.write(LogWrite::Clear);
        if self.base > 0 {
            self.write(LogWrite::Append(vec![self.base_marker(self.base())]));
        }
    }

    /// Stands for an entry of which only the mark is known. It fails an entry's seal.
    fn base_marker(&self, Mark { term, index }: Mark) -> LogEntry {
        LogEntry { index, term, data: codec::encode(&Seal::of(&("base", self.shard, term, index))) }
    }

    fn read_base_marker(&self, first: u64, end: u64) -> Option<Mark> {
        let read = (first < end).then(|| self.disk.get().read(self.shard, first..first + 1, 0));
        let entry = read?.ok()?.pop()?;
        let mark = Mark { term: entry.term, index: first };
        (entry == self.base_marker(mark)).then_some(mark)
    }

    /// A first entry that does not follow the checkpoint serves as the base.
    fn take_note_at_open(&mut self, entry: &LogEntry) {
        if entry.index == self.last().index + 1 {
            self.push_stub(entry);
        } else {
            self.start_after(Mark { term: entry.term, index: entry.index });
        }
    }

    fn push_stub(&mut self, entry: &LogEntry) {
        let end = self.stubs[self.stubs.len() - 1].end + entry.data.len() as u64;
        self.stubs.push_back(Stub { term: entry.term, end });
    }

    fn stub(&self, index: u64) -> Option<Stub> {
        self.stubs.get(usize::try_from(index.checked_sub(self.base)?).ok()?).copied()
    }

    /// Stops short of a damaged entry, and fails only if it is the first.
    fn read_disk(&self, from: u64, end: u64, max_bytes: usize) -> Result<Vec<LogEntry>, Damaged> {
        let disk = self.disk.get();
        let read = |max_bytes| disk.read(self.shard, from..end, max_bytes);
        let mut entries = read(max_bytes).or_else(|_| read(0))?;
        let is_sound = |(entry, index): &(&LogEntry, u64)| {
            entry.index == *index && unseal(self.shard, entry).is_ok()
        };
        entries.truncate(entries.iter().zip(from..end).take_while(is_sound).count());
        if entries.is_empty() {
            return Err(Damaged(format!("log entry {from} is missing or fails its seal")));
        }
        Ok(entries)
    }

    fn write(&mut self, write: LogWrite) {
        self.unsubmitted.push((self.shard, write));
    }
}
