//! One replica's log: its recent entries in memory, and the rest on disk.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use twinrun_proto::disk::{Ballot, Damaged, LogEntry, LogId, LogWrite, Tombstone};
use twinrun_proto::{Seal, ShardId, codec};

use crate::Membership;
use crate::entry::{self, Election};

/// Reads durable entries from the start of a range: at least one, and about so many bytes.
pub type Reader<'a> = &'a dyn Fn(Range<u64>, usize) -> Result<Vec<LogEntry>, Damaged>;

/// The first byte of a stored head that has a membership in front of it.
const HEAD_MARKER: u8 = 0x80;

/// The last entry that a store holds, and the membership that was in force there.
#[derive(Clone, Debug, Default)]
pub struct Checkpoint {
    pub id: LogId,
    pub membership: Membership,
}

impl Checkpoint {
    /// What to store with a checkpoint whose state machine describes it as `head`.
    pub fn wrap(membership: &Membership, head: &[u8]) -> Bytes {
        codec::encode(&(HEAD_MARKER, membership, head))
    }

    /// The reverse. A bare head is that of a store from which a new group starts.
    pub fn unwrap(stored: &[u8]) -> Result<(Membership, &[u8]), Damaged> {
        match stored {
            [HEAD_MARKER, rest @ ..] => codec::decode(rest).map_err(|it| Damaged(it.to_string())),
            bare => Ok((Membership::default(), bare)),
        }
    }
}

/// What the log remembers of every entry that it holds, in memory or not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Stub {
    term: u64,
    /// The bytes logged up to and including this entry, from an arbitrary origin.
    end: u64,
}

/// Writes that the disk has been given.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Unsynced {
    ticket: u64,
    last_index: u64,
    term: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Log {
    shard: ShardId,
    ballot: Ballot,
    durable_term: u64,
    /// Of the replicas of this shard that the node has deleted.
    deleted: Tombstone,
    /// The entry before the first one held. It is committed, and `stubs[0]` describes it.
    base: u64,
    stubs: VecDeque<Stub>,
    /// Each membership, with an index from which it is known to be in force, in order.
    memberships: Vec<(u64, Membership)>,
    /// The last entries, among them all that are not yet durable.
    cache: VecDeque<LogEntry>,
    cache_limit: u64,
    durable: u64,
    committed: u64,
    unsubmitted: Vec<LogWrite>,
    unsynced: VecDeque<Unsynced>,
    /// It ends at an entry that was found damaged, and nothing has been added since.
    is_cut_short: bool,
}

impl Log {
    /// Checks every entry on disk. A damaged one ends the log, and the leader sends the rest again.
    pub fn open(
        shard: ShardId,
        (ballot, held): (Ballot, Range<u64>),
        checkpoint: Checkpoint,
        cache_limit: usize,
        read: Reader,
    ) -> Self {
        let mut log = Self {
            shard,
            ballot,
            durable_term: ballot.term,
            deleted: Tombstone::default(),
            base: 0,
            stubs: VecDeque::new(),
            memberships: Vec::new(),
            cache: VecDeque::new(),
            cache_limit: cache_limit as u64,
            durable: 0,
            committed: 0,
            unsubmitted: Vec::new(),
            unsynced: VecDeque::new(),
            is_cut_short: false,
        };
        log.start_after(checkpoint.id);
        let is_cut_short = !log.scan(held.clone(), checkpoint.id, read);
        log.durable = log.last().index;
        // A log that starts later than the checkpoint has lost its store, and waits for another.
        if log.base <= checkpoint.id.index {
            log.rebase(checkpoint);
        }
        if log.stubs.len() == 1 && (log.base > 0 || !held.is_empty()) {
            log.clear_disk();
        }
        Self { is_cut_short, ..log }
    }

    /// Whether it lacks entries because its disk has damaged them, until their repair begins.
    pub fn is_cut_short(&self) -> bool {
        self.is_cut_short
    }

    /// The node has held the shard before, and left this when it deleted that replica.
    pub fn succeeding(self, deleted: Tombstone) -> Self {
        Self { deleted, ..self }
    }

    /// The highest term and the newest entry that the node has had, in this replica or a deleted one.
    pub fn tombstone(&self) -> Tombstone {
        Tombstone { term: self.ballot.term, last: self.last() }.merge(self.deleted)
    }

    pub fn shard(&self) -> ShardId {
        self.shard
    }

    pub fn ballot(&self) -> Ballot {
        self.ballot
    }

    pub fn base(&self) -> LogId {
        LogId { term: self.stubs[0].term, index: self.base }
    }

    pub fn last(&self) -> LogId {
        let count = self.stubs.len() - 1;
        LogId { term: self.stubs[count].term, index: self.base + count as u64 }
    }

    /// The last entry that is known to be committed.
    pub fn committed(&self) -> LogId {
        self.id(self.committed).expect("a committed entry is never cut")
    }

    pub fn id(&self, index: u64) -> Option<LogId> {
        self.stub(index).map(|stub| LogId { term: stub.term, index })
    }

    pub fn holds(&self, id: LogId) -> bool {
        self.id(id.index) == Some(id)
    }

    /// The last entry that this log could share with one that holds `id`, at or before `id`.
    pub fn last_not_after(&self, id: LogId) -> Option<LogId> {
        let within_term = self.stubs.partition_point(|stub| stub.term <= id.term).checked_sub(1)?;
        self.id(id.index.min(self.base + within_term as u64))
    }

    /// Each entry that begins a term and is not known to be committed, after the entry before it.
    pub fn uncommitted_term_changes(&self) -> impl Iterator<Item = (LogId, LogId)> {
        let next_change = |from: LogId| {
            // Each append asks, and there is rarely one, so the long search is mostly spared.
            if from.term == self.last().term {
                return None;
            }
            let before = self.last_not_after(LogId { index: u64::MAX, ..from })?;
            Some((before, self.id(before.index + 1)?))
        };
        std::iter::successors(next_change(self.committed()), move |(_, first)| next_change(*first))
    }

    /// The same, with the entries themselves. Fails with the index of one that cannot be read.
    pub fn uncommitted_elections(&self, read: Reader) -> Result<Vec<Election>, u64> {
        let election = |(before, LogId { index, .. }): (LogId, LogId)| {
            let first = self.read(index, 0, read).ok().and_then(|it| it.into_iter().next());
            let electorate = self.membership_at(before.index).cloned();
            Ok(Election { before, first: first.ok_or(index)?, electorate })
        };
        self.uncommitted_term_changes().map(election).collect()
    }

    /// The last index that is on disk.
    pub fn durable(&self) -> u64 {
        self.durable
    }

    pub fn durable_term(&self) -> u64 {
        self.durable_term
    }

    pub fn is_term_durable(&self) -> bool {
        self.durable_term == self.ballot.term
    }

    /// `None` only if this replica has lost its store, and its log holds no change of membership.
    pub fn membership(&self) -> Option<&Membership> {
        self.membership_at(u64::MAX)
    }

    pub fn membership_at(&self, index: u64) -> Option<&Membership> {
        self.memberships.iter().rfind(|(from, _)| *from <= index).map(|(_, members)| members)
    }

    /// It is not the last membership if cold elections have promoted nobody since.
    pub(crate) fn last_membership_with_voters(&self) -> Option<&Membership> {
        self.memberships.iter().map(|(_, members)| members).rfind(|it| it.voters().next().is_some())
    }

    /// Each membership that an election could yet go by: the committed one, and all after it.
    pub fn live_memberships(&self) -> impl Iterator<Item = &Membership> {
        let committed = self.memberships.iter().rposition(|(from, _)| *from <= self.committed);
        self.memberships[committed.unwrap_or(0)..].iter().map(|(_, members)| members)
    }

    /// An index whose entry is, or follows, the last change of membership.
    pub fn membership_index(&self) -> u64 {
        self.memberships.last().map_or(0, |(from, _)| *from)
    }

    /// How many bytes were logged after one index, up to another.
    pub fn bytes_between(&self, after: u64, through: u64) -> u64 {
        let last = self.last().index;
        let end = |index: u64| self.stub(index.clamp(self.base, last)).map_or(0, |stub| stub.end);
        end(through).saturating_sub(end(after))
    }

    /// At least one entry from `from` on, and about `max_bytes`. Those from disk are checked.
    pub fn read(
        &self,
        from: u64,
        max_bytes: usize,
        read: Reader,
    ) -> Result<Vec<LogEntry>, Damaged> {
        let first_cached = self.last().index + 1 - self.cache.len() as u64;
        if from < first_cached {
            return self.read_disk(from..first_cached, max_bytes, read);
        }
        let wanted = self.cache.range((from - first_cached) as usize..);
        let fits = |entry: &&LogEntry| self.bytes_between(from, entry.index) <= max_bytes as u64;
        Ok(wanted.take_while(fits).cloned().collect())
    }

    pub fn set_ballot(&mut self, ballot: Ballot) {
        if ballot != self.ballot {
            self.ballot = ballot;
            self.unsubmitted.push(LogWrite::Ballot(ballot));
        }
    }

    /// The entries replace everything at or after the first one's index.
    pub fn append(&mut self, entries: Vec<LogEntry>) {
        let Some(first) = entries.first() else { return };
        self.cut_from(first.index);
        for entry in &entries {
            self.push_stub(entry);
            self.note_membership_in(entry);
            self.cache.push_back(entry.clone());
        }
        self.unsubmitted.push(LogWrite::Append(entries));
    }

    /// Forgets the entries from `index` on. The next append overwrites them on disk.
    pub fn cut_from(&mut self, index: u64) {
        assert!(self.committed < index && index <= self.last().index + 1, "a log has no holes");
        let dropped = (self.last().index + 1 - index) as usize;
        self.stubs.truncate(self.stubs.len() - dropped);
        self.cache.truncate(self.cache.len().saturating_sub(dropped));
        self.memberships.retain(|(from, _)| *from < index);
        self.durable = self.durable.min(index - 1);
        for write in &mut self.unsynced {
            write.last_index = write.last_index.min(index - 1);
        }
    }

    pub fn note_committed(&mut self, index: u64) {
        self.committed = self.committed.max(index.min(self.last().index));
    }

    /// Makes the log continue from a snapshot. A log that does not hold the snapshot's last entry
    /// either ends before it or conflicts with a committed entry, so nothing of value is dropped.
    pub fn rebase(&mut self, snapshot: Checkpoint) {
        if !self.holds(snapshot.id) {
            self.start_after(snapshot.id);
            self.clear_disk();
        }
        self.note_committed(snapshot.id.index);
        self.learn_membership(snapshot.id.index, snapshot.membership);
    }

    /// Notes the membership that is in force at an entry which this log holds.
    pub fn learn_membership(&mut self, index: u64, membership: Membership) {
        if self.membership_at(index).is_none() {
            self.memberships.insert(0, (index, membership));
        }
    }

    /// Drops entries up to `index`, but keeps `retained` bytes of them for peers that lag.
    pub fn compact(&mut self, index: u64, retained: u64) {
        let index = index.min(self.durable).min(self.committed);
        let Some(stub) = self.stub(index) else { return };
        let cut = stub.end.checked_sub(retained);
        let count = self.stubs.partition_point(|stub| Some(stub.end) <= cut).saturating_sub(1);
        if count > 0 {
            self.forget_through(self.base + count as u64);
            // The base stays on disk. A replica that loses its store takes its first entry for a
            // base, and would wait for ever for a snapshot of one that was never committed.
            self.unsubmitted.push(LogWrite::Compact(self.base - 1));
        }
    }

    /// Stops serving the entries up to a committed `index`.
    pub fn forget_through(&mut self, index: u64) {
        self.stubs.drain(..(index - self.base) as usize);
        self.base = index;
        self.cache.drain(..self.cache.len().saturating_sub(self.stubs.len() - 1));
        let in_force = self.memberships.iter().rposition(|(from, _)| *from <= index);
        self.memberships.drain(..in_force.unwrap_or(0));
    }

    /// Hands queued writes, if there are any, to `write`, which returns their ticket.
    pub fn submit(&mut self, write: impl FnOnce(Vec<LogWrite>) -> u64) {
        if !self.unsubmitted.is_empty() {
            let ticket = write(std::mem::take(&mut self.unsubmitted));
            let (last_index, term) = (self.last().index, self.ballot.term);
            self.unsynced.push_back(Unsynced { ticket, last_index, term });
        }
    }

    /// Every write up to this ticket is durable.
    pub fn note_synced(&mut self, ticket: u64) {
        while let Some(write) = self.unsynced.pop_front_if(|write| write.ticket <= ticket) {
            (self.durable, self.durable_term) = (self.durable.max(write.last_index), write.term);
        }
        while let Some(oldest) = self.cache.front()
            && oldest.index <= self.durable
            && self.bytes_between(oldest.index - 1, self.last().index) > self.cache_limit
        {
            self.cache.pop_front();
        }
    }

    /// Returns whether it reached the end.
    fn scan(&mut self, held: Range<u64>, checkpoint: LogId, read: Reader) -> bool {
        let Range { start: mut next, end } = held;
        if let Some(base) = self.read_base_marker(next..end, read) {
            self.start_after(base);
            next += 1;
        }
        while next < end {
            match self.read_disk(next..end, 4 << 20, read) {
                Ok(entries) => {
                    for entry in &entries {
                        // A first entry that does not follow the checkpoint serves as the base.
                        match entry.index == self.last().index + 1 {
                            true => self.push_stub(entry),
                            false => self.start_after(entry::id(entry)),
                        }
                        self.note_membership_in(entry);
                    }
                    next += entries.len() as u64;
                }
                Err(_) if next < checkpoint.index => {
                    self.start_after(checkpoint);
                    next = checkpoint.index + 1;
                }
                Err(damage) => {
                    let shard = self.shard;
                    tracing::error!(%shard, %damage, "the log is damaged and will be repaired");
                    return false;
                }
            }
        }
        true
    }

    fn start_after(&mut self, id: LogId) {
        self.is_cut_short = false;
        (self.base, self.durable, self.committed) = (id.index, id.index, id.index);
        self.stubs = VecDeque::from([Stub { term: id.term, end: 0 }]);
        self.cache.clear();
        self.memberships.clear();
        for write in &mut self.unsynced {
            write.last_index = 0;
        }
    }

    /// Leaves only a marker of the base. Without one, a replica that then lost its store would take
    /// the next entry for its base, and that may never be committed.
    fn clear_disk(&mut self) {
        self.unsubmitted.push(LogWrite::Clear);
        if self.base > 0 {
            self.unsubmitted.push(LogWrite::Append(vec![self.base_marker(self.base())]));
        }
    }

    /// Stands for an entry of which only the ID is known. It fails an entry's seal.
    fn base_marker(&self, LogId { term, index }: LogId) -> LogEntry {
        LogEntry { index, term, data: codec::encode(&Seal::of(&("base", self.shard, term, index))) }
    }

    fn read_base_marker(&self, held: Range<u64>, read: Reader) -> Option<LogId> {
        let first = held.min()?;
        let entry = read(first..first + 1, 0).ok()?.pop()?;
        let id = LogId { term: entry.term, index: first };
        (entry == self.base_marker(id)).then_some(id)
    }

    fn push_stub(&mut self, entry: &LogEntry) {
        self.is_cut_short = false;
        let end = self.stubs[self.stubs.len() - 1].end + entry.data.len() as u64;
        self.stubs.push_back(Stub { term: entry.term, end });
    }

    fn note_membership_in(&mut self, entry: &LogEntry) {
        let membership = entry::parse(entry).and_then(|parts| parts.header?.membership);
        self.memberships.extend(membership.map(|membership| (entry.index, membership)));
    }

    fn stub(&self, index: u64) -> Option<Stub> {
        self.stubs.get(usize::try_from(index.checked_sub(self.base)?).ok()?).copied()
    }

    /// Stops short of a damaged entry, and fails only if it is the first.
    fn read_disk(
        &self,
        range: Range<u64>,
        max_bytes: usize,
        read: Reader,
    ) -> Result<Vec<LogEntry>, Damaged> {
        let mut entries = read(range.clone(), max_bytes).or_else(|_| read(range.clone(), 0))?;
        let is_sound = |(entry, index): &(&LogEntry, u64)| {
            entry.index == *index && entry::is_sealed(self.shard, entry)
        };
        entries.truncate(entries.iter().zip(range.clone()).take_while(is_sound).count());
        if entries.is_empty() {
            return Err(Damaged(format!("log entry {} is missing or fails its seal", range.start)));
        }
        Ok(entries)
    }
}
