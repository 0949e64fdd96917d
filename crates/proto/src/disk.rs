//! What a keeper needs from a disk. Real files and the simulator both implement it.
//!
//! A shard's durable state is its last checkpoint plus its log. The log is the only thing that a
//! reply waits for. No method here may wait for a sync: the caller is the thread that serves
//! requests. A failed read or sync stops the process.

use std::any::Any;
use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::parcels::{DirectFilling, Filling, Parcels, ScannedParcels};
use crate::time::Date;
use crate::{Name, ShardId, Timestamp};

/// Stored bytes failed their checksum, or are known to be gone. The keeper repairs from its peers.
/// An error from the system is never this, as the data behind it may be whole.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("stored data is damaged: {0}")]
pub struct Damaged(pub String);

/// One entry of a shard's log.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogEntry {
    pub index: u64,
    pub term: u64,
    pub data: Bytes,
}

/// Names a log entry. Of two logs, the one whose last entry has the greater ID is more up to date.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LogId {
    pub term: u64,
    pub index: u64,
}

/// A forced election moves on to the next multiple of this, beyond any term of the missing replicas.
pub const TERMS_PER_RECOVERY: u64 = 1 << 32;

impl LogId {
    /// A split's child has its charter in the place of this entry.
    pub const FIRST: Self = Self { term: 1, index: 1 };
}

/// The highest term that a replica has seen, and so may have voted in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ballot {
    pub term: u64,
    /// Tells this copy of the shard from any that replaces it. Below 4, it has yet to be drawn.
    pub disk: u64,
}

/// What a keeper keeps of a replica that it has deleted. Without it, a later replica of that shard
/// would vote for logs that the deleted one would have refused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tombstone {
    /// The highest term that the replica may have voted in.
    pub term: u64,
    /// Where its log ended.
    pub last: LogId,
}

impl Tombstone {
    /// Stands for both replicas.
    pub fn merge(self, other: Self) -> Self {
        Self { term: self.term.max(other.term), last: self.last.max(other.last) }
    }
}

/// A change to one shard's log.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum LogWrite {
    /// Consecutive entries. They replace everything at or after the first one's index.
    Append(Vec<LogEntry>),
    Ballot(Ballot),
    /// Entries up to and including this index are in a checkpoint and may be dropped.
    Compact(u64),
    /// Drops every entry and keeps the ballot. The next append may start at any index.
    Clear,
}

/// What a disk held for a shard when it was opened.
pub struct Opened {
    /// The content of the last checkpoint. Empty if there is none, or if it is damaged.
    pub store: Box<dyn Store>,
    /// What was passed to that [`Store::checkpoint`].
    pub head: Option<Bytes>,
    pub ballot: Ballot,
    /// The indexes of the entries held. It may start before the checkpoint, or after it.
    pub log: Range<u64>,
    /// Of all earlier replicas of the shard on this disk. The default if there were none.
    pub tombstone: Tombstone,
}

/// One lane's handle on its keeper's disk. Lanes hold different shards.
pub trait Disk: Send {
    fn open(&mut self, shard: ShardId) -> Opened;

    /// The shards of which it has a log or a store. A crash in [`Disk::remove`] can leave either alone.
    fn shards(&self) -> BTreeSet<ShardId>;

    /// The names of the folders beside those, with shards that no keeper will open again.
    fn set_aside(&self) -> Vec<Name> {
        Vec::new()
    }

    /// An empty store. When its first checkpoint is saved, it atomically takes the place of the
    /// shard's store on disk, and no checkpoint begun earlier can undo that. Dropped before that,
    /// it leaves nothing behind. It is filled with a whole snapshot before that checkpoint, so it
    /// must spill to disk as it grows.
    fn stage(&mut self, shard: ShardId) -> Box<dyn Store>;

    /// As [`Disk::stage`], for a store that takes its rows from a peer's [`Store::parcels`].
    fn stage_filling(&mut self, shard: ShardId, term: RowFn<u64>) -> Box<dyn Filling> {
        Box::new(DirectFilling::new(self.stage(shard), term))
    }

    /// As [`Disk::stage`], but the store starts with the rows of a fork of another shard's store on
    /// this disk. The two share the files that those rows are in.
    fn stage_fork(&mut self, shard: ShardId, fork: &StoreFork) -> Box<dyn Task<Box<dyn Store>>>;

    /// Deletes the log, ballot and store of a shard that has moved away. The tombstone is kept for
    /// good, and is durable before the log or the ballot is gone.
    fn remove(&mut self, shard: ShardId, tombstone: Tombstone);

    /// Queues writes, which become durable in order, and returns their ticket: 1, 2, 3, ...
    /// A ticket for no writes waits for the disk too.
    fn write(&mut self, writes: Vec<(ShardId, LogWrite)>) -> u64;

    /// The highest ticket that is durable. The lane is woken when this advances.
    fn synced(&self) -> u64;

    /// `None` if it cannot tell.
    fn usage(&self) -> Option<Usage> {
        None
    }

    /// `None` if it has no budget.
    fn memory(&self) -> Option<Memory> {
        None
    }

    /// The size of the segments that the logs of all shards have in use. One shard's entries can keep
    /// those that others have compacted on the disk.
    fn log_bytes(&self) -> u64 {
        0
    }

    /// How long the disk itself took over its latest sync, if it knows. A busy lane notices late.
    fn sync_time(&self) -> Option<Duration> {
        None
    }

    /// Reads durable entries from the start of `range`: at least one, and about `max_bytes`.
    fn read(
        &self,
        shard: ShardId,
        range: Range<u64>,
        max_bytes: usize,
    ) -> Result<Vec<LogEntry>, Damaged>;

    /// True while the disk is out of room, or nearly. Queued writes wait until there is some.
    fn is_full(&self) -> bool;

    /// Whether writes to the log go through. On a full disk that lasts while half of its reserve is left.
    fn has_room_for_log(&self) -> bool {
        !self.is_full()
    }

    /// Begins to move the live entries of every shard's log to new files, and to delete the present
    /// files, which still hold compacted entries.
    fn purge_log(&mut self) {}

    fn is_purging_log(&self) -> bool {
        false
    }
}

/// The kinds of row in a store. They differ in how they are used, and so in how they are kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Table {
    /// Entity name to record. The busy rows are in memory, and the others may be [cold](Store::has_state).
    State,
    /// 16 uniformly random bytes to an invocation's conclusion. Billions of rows that are written
    /// once. Nearly every lookup is for a key that is absent.
    Ids,
    /// Sends in flight, timers, effects and the like. Ordered. Most rows live for milliseconds.
    Metadata,
    /// Pages of past commits. They are written once and seldom read, and stay on the disk.
    History,
    /// As `Ids`, for dated idempotency keys. It is a [dated table](Table::is_dated).
    DatedIds,
    /// Distant timers and the entries of indexes. Hundreds of millions of rows that stay on the disk, and are read by [range](Store::ranges).
    Ordered,
    /// A short row under the key of each state that [is listed](crate::listing::name_row). It is ordered too.
    /// Each store keeps it up by itself as states are written, so it is in no scan and no shard's sum.
    Names,
}

/// A key's *stem* is this many of its first bytes. Within one stem, a range of an ordered table costs about one
/// read, and an empty one none. Any other range costs a read of each of the table's files.
pub const STEM_BYTES: usize = 9;

impl Table {
    /// In the order of their discriminants, which index the arrays that have an item for each.
    pub const ALL: [Self; 7] = [
        Self::State,
        Self::Ids,
        Self::Metadata,
        Self::History,
        Self::DatedIds,
        Self::Ordered,
        Self::Names,
    ];

    /// Those that log entries write, and that the shard's sum covers.
    pub const AGREED: [Self; 6] = *Self::ALL.first_chunk().expect("they come first");

    /// Whether its rows are on the disk in the order of their keys.
    pub fn is_ordered(self) -> bool {
        matches!(self, Self::Ordered | Self::Names)
    }

    /// Whether each key begins with a big-endian [`Date`], by which its row [expires](Store::expire).
    /// Most rows must be written at about that date, since only whole files are dropped.
    pub fn is_dated(self) -> bool {
        self == Self::DatedIds
    }

    /// The date of a row, if this table is dated.
    #[inline]
    pub fn date_of(self, key: &[u8]) -> Option<Date> {
        key.first_chunk().filter(|_| self.is_dated()).map(|it| Date(u32::from_be_bytes(*it)))
    }

    /// Each half of a split sheds the other's rows of these. Dated rows are left to expire.
    pub const DIVIDED: [Self; 4] = [Self::State, Self::Ids, Self::Metadata, Self::Ordered];

    pub fn is_divided(self) -> bool {
        Self::DIVIDED.contains(&self)
    }
}

/// Which rows of a [dated table](Table::is_dated) a store may drop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Expiry {
    pub before: Date,
    /// Rows that were written further apart than about this are not merged into one file.
    pub period_s: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    pub table: Table,
    pub key: Bytes,
    pub value: Bytes,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Direction {
    #[default]
    Ascending,
    Descending,
}

impl Direction {
    /// The lesser is met first.
    pub fn compare(self, a: &[u8], b: &[u8]) -> std::cmp::Ordering {
        if self == Self::Ascending { a.cmp(b) } else { b.cmp(a) }
    }

    /// Takes items that ascend.
    pub fn along<I: DoubleEndedIterator>(self, mut items: I) -> impl Iterator<Item = I::Item> {
        std::iter::from_fn(
            move || if self == Self::Ascending { items.next() } else { items.next_back() },
        )
    }

    /// Divides a range into the keys that are met up to and including `last`, and the rest.
    pub fn split(self, Range { start, end }: Range<Bytes>, last: &[u8]) -> [Range<Bytes>; 2] {
        let at = if self == Self::Ascending { after(last) } else { Bytes::copy_from_slice(last) };
        let (lower, upper) = (start.clone()..at.clone().min(end.clone()), at.max(start)..end);
        if self == Self::Ascending { [lower, upper] } else { [upper, lower] }
    }
}

/// The lowest key that follows this one.
pub fn after(key: &[u8]) -> Bytes {
    [key, &[0]].concat().into()
}

/// How [ranges](Store::ranges) are read.
#[derive(Clone, Copy, Debug)]
pub struct Walk {
    pub direction: Direction,
    /// It stops once it has passed so many bytes of keys and values, those of deleted rows included.
    pub max_bytes: usize,
}

impl Walk {
    pub const WHOLE: Self = Self::ascending(usize::MAX);

    pub const fn ascending(max_bytes: usize) -> Self {
        Self { direction: Direction::Ascending, max_bytes }
    }
}

/// What a read of [ranges](Store::ranges) has found.
#[derive(Debug, Default)]
pub struct RangeRows {
    pub rows: Vec<Row>,
    /// The last key that it has looked at, if it was cut short.
    pub last: Option<Bytes>,
}

/// Orders and places a store's rows. Each store has its own seed, so that callers cannot choose
/// keys that pile up, and so that rows copied from another replica arrive in no special order.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Hasher {
    pub seed: u64,
}

impl Hasher {
    #[inline]
    pub fn key(self, bytes: &[u8]) -> Key<'_> {
        Key { hash: xxh3_64_with_seed(bytes, self.seed), bytes }
    }
}

/// A row's key, hashed once by its store's [`Hasher`] for all that is done to the row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Key<'a> {
    pub hash: u64,
    pub bytes: &'a [u8],
}

/// One shard's rows. Changes are volatile until the next checkpoint is saved.
pub trait Store: Send {
    /// It never changes.
    fn hasher(&self) -> Hasher {
        Hasher::default()
    }

    fn read(&mut self, table: Table, key: Key) -> Result<Option<Cow<'_, [u8]>>, Damaged>;

    /// Writes a row, or deletes it if `value` is `None`.
    fn write(&mut self, table: Table, key: Key, value: Option<&[u8]>);

    /// Hashes the key, and reads.
    fn get(&mut self, table: Table, key: &[u8]) -> Result<Option<Cow<'_, [u8]>>, Damaged> {
        self.read(table, self.hasher().key(key))
    }

    /// Hashes the key, and writes.
    fn put(&mut self, table: Table, key: &[u8], value: Option<&[u8]>) {
        self.write(table, self.hasher().key(key), value);
    }

    /// A hint that the rows with these hashes are about to be read. Fetching a batch into the CPU's
    /// caches at once costs far less than missing them row by row.
    fn warm(&mut self, _table: Table, _hashes: &[u64]) {}

    /// The same, for rows that are about to be written.
    fn warm_for_write(&mut self, _table: Table, _hashes: &[u64]) {}

    /// Whether the lookup of a new ID often waits for the disk, so that IDs should be fetched first.
    fn reads_often(&self) -> bool {
        false
    }

    /// Whether any row of [`Table::State`] may be on the disk alone.
    fn has_cold_states(&self) -> bool {
        false
    }

    /// Whether reading this state waits for no disk. That holds until the next write, fetch or eviction.
    fn has_state(&mut self, _key: Key) -> bool {
        true
    }

    /// Has other threads look these keys up, and returns a ticket. Reading the keys gives the same
    /// answers at any time, but waits for no disk once [`Store::fetched`] has reached that ticket.
    /// For the states of a store that has cold ones, that lasts as long as the pin does.
    fn fetch(&mut self, _keys: &[(Table, Key)], _pin: &Pin) -> u64 {
        0
    }

    /// The ticket up to which all fetches have ended. The lane is woken when this can advance.
    fn fetched(&mut self) -> u64 {
        0
    }

    /// Up to `limit` rows of [`Table::Metadata`] whose keys are in `keys`, in key order.
    fn book(&mut self, keys: Range<&[u8]>, limit: usize) -> Result<Vec<Row>, Damaged>;

    /// The rows of an [ordered table](Table::is_ordered) in these ranges, which ascend. It waits for the disk.
    fn ranges(
        &mut self,
        table: Table,
        keys: &[Range<Bytes>],
        walk: Walk,
    ) -> Result<RangeRows, Damaged>;

    /// The same rows, as they are now. Another thread waits for the disk, and wakes the lane.
    fn ranges_apart(
        &mut self,
        table: Table,
        keys: &[Range<Bytes>],
        walk: Walk,
    ) -> Box<dyn Task<RangeRows>> {
        Box::new(Finished(Some(self.ranges(table, keys, walk))))
    }

    /// Starts saving the rows as they are now, together with `head`, atomically. Not called while
    /// [`Store::is_saving`].
    fn checkpoint(&mut self, head: Bytes);

    /// True from [`Store::checkpoint`] until that checkpoint is durable. A store that fails
    /// [`Store::check`] may never get there.
    fn is_saving(&self) -> bool;

    /// Fails once background work has found damage.
    fn check(&self) -> Result<(), Damaged>;

    /// True when puts have outrun the disk. The keeper then pauses copying a snapshot in.
    fn is_congested(&self) -> bool;

    /// The size of the rows of [`Table::State`], which is an estimate if some are cold. It is 0 while
    /// it would include rows that were shed.
    fn state_bytes(&self) -> u64 {
        0
    }

    /// Has the saved checkpoint's files checked in the background, apart from the rows that a scan
    /// reads. [`Store::check`] then fails if a restart could not load them.
    fn verify_checkpoint(&mut self) {}

    /// The size of a table's files, including those that it shares with the other half of a split.
    fn file_bytes(&self, _table: Table) -> u64 {
        0
    }

    /// Every row of the [agreed tables](Table::AGREED) as it is now, once each, in any order, unaffected by later puts.
    fn scan(&mut self) -> Box<dyn Scan>;

    /// As [`Store::scan`], for the picked rows of `tables`, which a store may read without the others.
    fn scan_picked(&mut self, tables: &[Table], is_picked: RowFn<bool>) -> Box<dyn Scan> {
        let mut rows = Vec::new();
        let rows = visit_all(self.scan(), |row| {
            if tables.contains(&row.table) && is_picked(row.table, &row.key, &row.value) {
                rows.push(row);
            }
        })
        .map(|()| rows);
        Box::new(Finished(Some(rows)))
    }

    /// The rows of a [`Store::scan`] that are not left out, in parcels of about this size.
    fn parcels(&mut self, is_left_out: RowFn<bool>, parcel_bytes: usize) -> Box<dyn Parcels> {
        Box::new(ScannedParcels { scan: self.scan(), is_left_out, parcel_bytes })
    }

    /// Keeps the rows as they are now for [`Disk::stage_fork`], and copies none.
    fn fork(&mut self) -> StoreFork;

    /// Adds up a number for each row of these tables as it is now, with wrapping.
    fn add_up(&mut self, tables: &[Table], term: RowFn<u64>) -> Box<dyn Task<u64>> {
        Box::new(ScannedSum {
            scan: self.scan_picked(tables, Arc::new(|_, _, _| true)),
            term,
            sum: 0,
        })
    }

    /// Lets the store drop the rows that `is_unwanted` picks, whenever it likes. Until it has, reads
    /// and scans still find them. A checkpoint that was begun earlier keeps them all.
    fn shed(&mut self, _is_unwanted: RowFn<bool>) {}

    /// As [`Store::shed`], for the old rows of a dated table. None is read or written again.
    fn expire(&mut self, _table: Table, _expiry: Expiry) {}

    /// As [`Store::shed`], for rows of [`Table::History`], which go as whole files. Rows that were written
    /// further apart than about `period_s` are not merged into one.
    fn drop_history(&mut self, _is_dropped: Option<RowFn<bool>>, _period_s: Option<u32>) {}

    /// Whether a checkpoint would free files, even if no row has changed since the last.
    fn wants_checkpoint(&self) -> bool {
        false
    }

    /// Those of these rows that exist now. Another thread waits for the disk.
    fn read_apart(&mut self, table: Table, keys: Vec<Bytes>) -> Box<dyn Task<Vec<Row>>> {
        let read = |key: Bytes| {
            let value = self.get(table, &key).transpose()?;
            Some(value.map(|value| Row { table, key, value: value.into_owned().into() }))
        };
        Box::new(Finished(Some(keys.into_iter().filter_map(read).collect())))
    }

    /// Begins to write all files again, without the rows that have been replaced or deleted so far, or
    /// that `is_dropped` picks.
    /// The old files go at the first checkpoint after that. It does nothing, and returns false,
    /// if the purge of this erasure was finished before a restart.
    fn begin_purge(&mut self, _erased_at: Timestamp, _is_dropped: RowFn<bool>) -> bool {
        true
    }

    fn is_rewriting(&mut self) -> bool {
        false
    }

    /// Whether a checkpoint or a reader still keeps a file that was replaced before the rewrite ended.
    fn has_unpurged_files(&self) -> bool {
        false
    }

    /// Deletes the files that are kept for reuse, and records that no file holds what was erased up
    /// to this time.
    fn finish_purge(&mut self, _erased_at: Timestamp) {}

    /// Frees the memory of a few rows that were shed, or of states that the keeper has no room for.
    /// Returns whether there may be more.
    fn evict(&mut self) -> bool {
        false
    }
}

/// How full the file system under a disk is, in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub used: u64,
    pub size: u64,
}

/// How a keeper's stores use its budget of memory. Sizes are in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memory {
    pub budget: u64,
    /// The least that it could do with, by evicting states.
    pub needed: u64,
    /// The part of that which is free again once the disk has caught up.
    pub unsaved: u64,
    /// Of the states that are cached.
    pub states: u64,
    /// How many states other threads have looked up on the disk.
    pub fetched_states: u64,
    /// How many a lane has had to look up itself.
    pub unfetched_states: u64,
}

impl Memory {
    pub fn is_exceeded(self) -> bool {
        self.needed > self.budget
    }

    /// Whether waiting for the disk would not help.
    pub fn stays_exceeded(self) -> bool {
        self.needed > self.budget + self.unsaved
    }
}

/// Keeps the rows that were [fetched](Store::fetch) with it in memory, until it and its clones are dropped.
#[derive(Clone, Default)]
pub struct Pin {
    holders: Arc<()>,
    /// Its fetches may leave out states, once they have brought many bytes.
    pub is_lenient: bool,
}

impl Pin {
    /// For a holder that asks again for what has not come. Nobody knows how large a cold state is, and a
    /// thousand of the largest must not come at once.
    pub fn lenient() -> Self {
        Self { is_lenient: true, ..Self::default() }
    }

    /// Has a strong count for as long as the rows must stay.
    pub fn watch(&self) -> Weak<()> {
        Arc::downgrade(&self.holders)
    }
}

/// A store's rows at one moment. Only the disk that made it can tell what is inside.
pub type StoreFork = Arc<dyn Any + Send + Sync>;

/// A function of a row's table, key and value, which any thread may call.
pub type RowFn<T> = Arc<dyn Fn(Table, &[u8], &[u8]) -> T + Send + Sync>;

/// Work that takes longer the larger a store is, and so goes on in the background.
pub trait Task<T>: Send {
    /// `None` until the work is done. It is not called again after that, or after an error.
    fn poll(&mut self) -> Result<Option<T>, Damaged>;
}

struct Finished<T>(Option<Result<T, Damaged>>);

impl<T: Send> Task<T> for Finished<T> {
    fn poll(&mut self) -> Result<Option<T>, Damaged> {
        self.0.take().transpose()
    }
}

/// [`Store::ranges`] for a store that has its rows in memory. `within` gives those of a range in key order.
pub fn rows_in_ranges<I: DoubleEndedIterator<Item = Result<Row, Damaged>>>(
    keys: &[Range<Bytes>],
    Walk { direction, max_bytes }: Walk,
    within: impl Fn(&Range<Bytes>) -> I,
) -> Result<RangeRows, Damaged> {
    let (mut rows, mut bytes) = (Vec::new(), 0);
    for keys in direction.along(keys.iter()).filter(|keys| !keys.is_empty()) {
        for row in direction.along(within(keys)) {
            let Row { key, value, .. } = rows.push_mut(row?);
            bytes += key.len() + value.len();
            if bytes >= max_bytes {
                return Ok(RangeRows { last: Some(key.clone()), rows });
            }
        }
    }
    Ok(RangeRows { rows, last: None })
}

/// Waits for a whole scan. A lane may do so only with a store that has no threads of its own.
pub fn visit_all(mut scan: Box<dyn Scan>, mut visit: impl FnMut(Row)) -> Result<(), Damaged> {
    while let Some(rows) = scan.next(1 << 20)? {
        if rows.is_empty() {
            std::thread::yield_now();
        }
        rows.into_iter().for_each(&mut visit);
    }
    Ok(())
}

impl Scan for Finished<Vec<Row>> {
    fn next(&mut self, _max_bytes: usize) -> Result<Option<Vec<Row>>, Damaged> {
        self.poll()
    }
}

/// [`Store::add_up`] for a store that has no threads of its own.
struct ScannedSum {
    scan: Box<dyn Scan>,
    term: RowFn<u64>,
    sum: u64,
}

impl Task<u64> for ScannedSum {
    fn poll(&mut self) -> Result<Option<u64>, Damaged> {
        let Some(rows) = self.scan.next(1 << 20)? else { return Ok(Some(self.sum)) };
        for Row { table, key, value } in &rows {
            self.sum = self.sum.wrapping_add((self.term)(*table, key, value));
        }
        Ok(None)
    }
}

/// A pass over a store's rows in bounded memory. It feeds snapshots, backups and the scrub.
pub trait Scan: Send {
    /// About `max_bytes` of rows, or `None` at the end. Empty means that none are ready yet.
    fn next(&mut self, max_bytes: usize) -> Result<Option<Vec<Row>>, Damaged>;
}
