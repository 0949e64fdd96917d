//! A keeper's disk: what survives a crash, and the writes that are on their way to it.

mod cache;
mod failed_sync;
mod store;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rand::Rng;
use rand::seq::IteratorRandom;
use twinrun_keeper::arrival::Home;
use twinrun_proto::ShardId;
use twinrun_proto::disk::{
    Ballot, Damaged, Disk, LogEntry, LogWrite, Memory, Opened, Row, Store, StoreFork, Table, Task,
    Tombstone,
};
use twinrun_proto::view::View;
use twinrun_replication::{Lineage, entry};
use twinrun_shard::entry::Entry;
use twinrun_shard::rows::{BookKey, TimerKey};

use self::store::{Checkpoint, Loading, Rows, VirtualStore};
use crate::Dice;

/// All that a disk holds when the power is off.
#[derive(Clone, Default)]
pub struct Image {
    shards: BTreeMap<ShardId, Shard>,
    pub(crate) view: Option<Arc<View>>,
    pub(crate) home: Option<Home>,
    /// Stands for all the facts that a copy does not take along.
    pub(crate) volume: u64,
}

#[derive(Clone, Default)]
struct Shard {
    ballot: Ballot,
    log: BTreeMap<u64, LogEntry>,
    /// The indexes of entries that fail their checksums.
    unreadable: Range<u64>,
    rows: Rows,
    head: Option<Bytes>,
    tombstone: Tombstone,
}

/// Harm to one shard of a disk at rest. "Unreadable" means that a checksum fails. A read that the
/// system fails is not damage: it ends the keeper and leaves its disk alone, as a kill does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    /// The end of the log is gone, although it was synced.
    TornLog,
    LostLog,
    LostCheckpoint,
    UnreadableEntry,
    UnreadableRow,
    /// A row changed before its checksum was made, so storage notices nothing.
    WrongRow,
    MissingRow,
}

impl Damage {
    pub const ALL: [Self; 7] = [
        Self::TornLog,
        Self::LostLog,
        Self::LostCheckpoint,
        Self::UnreadableEntry,
        Self::UnreadableRow,
        Self::WrongRow,
        Self::MissingRow,
    ];
}

impl Image {
    pub(crate) fn damage(&mut self, damage: Damage, dice: &mut Dice) {
        let Some(shard) = self.shards.values_mut().choose(dice) else { return };
        let index = shard.log.keys().copied().choose(dice);
        match damage {
            Damage::TornLog => shard.log.retain(|held, _| Some(*held) < index),
            Damage::LostLog => (shard.log, shard.ballot, shard.tombstone) = Default::default(),
            Damage::LostCheckpoint => (shard.rows, shard.head) = Default::default(),
            Damage::UnreadableEntry => {
                let (first, end) =
                    (index.unwrap_or(0), shard.log.keys().last().map_or(0, |i| i + 1));
                shard.unreadable = first..if dice.random() { first + 1 } else { end };
            }
            Damage::UnreadableRow | Damage::WrongRow | Damage::MissingRow => {
                shard.rows.damage(damage, dice);
            }
        }
    }

    /// The term, and the last entry of the log or else the head of the store.
    pub fn end(&self, shard: ShardId) -> (u64, Option<Bytes>) {
        let last =
            |it: &Shard| it.log.values().last().map(|it| it.data.clone()).or(it.head.clone());
        (self.term(shard), self.shards.get(&shard).and_then(last))
    }

    /// As if this entry of each log failed its checksum.
    #[must_use]
    pub fn with_unreadable_entry(mut self, index: u64) -> Self {
        self.shards.values_mut().for_each(|shard| shard.unreadable = index..index + 1);
        self
    }

    /// With its stores, but as [`Damage::LostLog`] leaves each shard.
    #[must_use]
    pub fn without_logs(mut self) -> Self {
        for shard in self.shards.values_mut() {
            (shard.log, shard.ballot, shard.tombstone) = Default::default();
        }
        self
    }

    /// With its view, but no log and no store.
    #[must_use]
    pub fn without_shards(self) -> Self {
        Self { view: self.view, ..Self::default() }
    }

    /// As if the power had failed just after the first entry of each log's last term was synced.
    #[must_use]
    pub fn cut_after_elections(mut self) -> Self {
        for Shard { log, .. } in self.shards.values_mut() {
            let last_term = log.values().last().map(|it| it.term);
            if let Some(first) = log.values().find(|it| Some(it.term) == last_term) {
                log.split_off(&(first.index + 1));
            }
        }
        self
    }

    /// As if it had since voted in so many elections that came to nothing.
    #[must_use]
    pub fn after_failed_elections(mut self, count: u64) -> Self {
        self.shards.values_mut().for_each(|shard| shard.ballot.term += count);
        self
    }

    /// As if release 0.2 had written its stores, which then name no elections.
    #[must_use]
    pub fn without_lineages(mut self) -> Self {
        for head in self.shards.values_mut().filter_map(|shard| shard.head.as_mut()) {
            let (_, rest) = Lineage::unwrap(head).expect("the head is sound");
            *head = Bytes::copy_from_slice(rest);
        }
        self
    }

    /// The term of the last election that left a shard with no voters, or 0.
    pub(crate) fn election_term(&self, shard: ShardId) -> u64 {
        let Some(Shard { log, head, .. }) = self.shards.get(&shard) else { return 0 };
        let is_election = |it: &&LogEntry| {
            let membership = entry::parse(it).and_then(|parts| parts.header?.membership);
            membership.is_some_and(|members| members.voters().next().is_none())
        };
        let logged = log.values().rfind(is_election).map(|it| it.term);
        let stored = head.as_ref().and_then(|head| Lineage::unwrap(head).ok()?.0);
        logged.max(stored.map(|lineage| lineage.election_term())).unwrap_or(0)
    }

    pub(crate) fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.shards.keys().copied()
    }

    /// Says which of these texts is in a shard's checkpoint or log, and where.
    pub(crate) fn find_any(&self, shard: ShardId, texts: &[String]) -> Option<String> {
        let Shard { rows, log, .. } = self.shards.get(&shard)?;
        let rows = rows.values().map(|(table, value)| (format!("{table:?}"), format!("{value:?}")));
        let entries = log.values().filter_map(|logged| {
            let content = Entry::unpack(entry::parse(logged)?.payload).ok()?;
            Some((format!("entry {}", logged.index), String::from_utf8_lossy(&content).into()))
        });
        rows.chain(entries).find_map(|(place, content)| {
            Some(format!("{} in {place}", texts.iter().find(|text| content.contains(*text))?))
        })
    }

    /// The term and index of the last entry of the log, unless a checkpoint has emptied it.
    pub(crate) fn last_entry(&self, shard: ShardId) -> Option<(u64, u64)> {
        self.shards.get(&shard)?.log.values().last().map(|it| (it.term, it.index))
    }

    /// As if one shard's files were replaced with those of another disk.
    #[must_use]
    pub fn with_shard_of(mut self, shard: ShardId, other: &Self) -> Self {
        self.shards.remove(&shard);
        self.shards.extend(other.shards.get(&shard).map(|it| (shard, it.clone())));
        self
    }

    /// Whether it has a checkpoint of the shard, or else the whole log. A fork with no charter is neither.
    pub fn has_store(&self, shard: ShardId) -> bool {
        let Some(Shard { head, log, .. }) = self.shards.get(&shard) else { return false };
        // A chartered log has only a marker in place of its first entry.
        log.get(&1).is_some_and(|it| entry::is_sealed(shard, it))
            || head
                .as_ref()
                .is_some_and(|it| twinrun_keeper::image::read_stored_head(shard, it).is_ok())
    }

    pub fn term(&self, shard: ShardId) -> u64 {
        self.shards.get(&shard).map_or(0, |shard| shard.ballot.term)
    }

    /// How many timers its checkpoints have that a keeper would hold in memory.
    pub fn timers_in_books(&self) -> usize {
        let keys = self.shards.values().flat_map(|shard| shard.rows.keys(Table::Metadata));
        keys.filter(|key| key[0] == TimerKey::PREFIX).count()
    }

    /// Adds a shard as a restore does.
    pub(crate) fn fill(&mut self, shard: ShardId, head: Bytes, rows: &[Row], log: Vec<LogWrite>) {
        self.shards
            .insert(shard, Shard { rows: Rows::of(rows), head: Some(head), ..Shard::default() });
        log.into_iter().for_each(|write| self.write(shard, write));
    }

    fn write(&mut self, shard: ShardId, write: LogWrite) {
        let shard = self.shards.entry(shard).or_default();
        match write {
            LogWrite::Append(entries) => {
                for entry in entries {
                    shard.log.split_off(&entry.index);
                    shard.unreadable.end = shard.unreadable.end.min(entry.index);
                    // After a torn log, as on a real disk, what is before a gap is of no use.
                    if shard.log.last_key_value().is_some_and(|(last, _)| last + 1 != entry.index) {
                        shard.log.clear();
                    }
                    shard.log.insert(entry.index, entry);
                }
            }
            LogWrite::Ballot(ballot) => shard.ballot = ballot,
            LogWrite::Compact(index) => shard.log = shard.log.split_off(&(index + 1)),
            LogWrite::Clear => (shard.log, shard.unreadable) = Default::default(),
        }
    }
}

#[derive(Default)]
pub(crate) struct Drive {
    pub image: Image,
    pub is_full: bool,
    /// It says that it is full, and still takes writes.
    pub has_only_reserve: bool,
    pub is_memory_full: bool,
    /// Its stores fetch IDs, as real ones do whose locators have outgrown their memory.
    pub fetches_ids: bool,
    /// How many states each store keeps in memory beside the pinned ones. `None` is all.
    pub cached_states: Option<usize>,
    /// A scan had no rows ready, or a fetch had not ended, so its lane is owed a wake.
    pub owes_wake: bool,
    pub checkpoints_to_spoil: u32,
    /// When this shard's store next lists rows, it has lost those of the book with this prefix.
    pub rows_to_lose: Option<(ShardId, u8)>,
    /// When this shard's store next reads a range of this table, it has lost all that table's rows.
    pub table_to_lose: Option<(ShardId, Table)>,
    /// Each shard's [`Image::election_term`] when its replica was last opened.
    pub elections_found: BTreeMap<ShardId, u64>,
    /// The shards of which it has ever synced an entry.
    pub ever_logged: BTreeSet<ShardId>,
    /// How long each lane's latest sync takes.
    pub sync_times: BTreeMap<u16, Duration>,
    lanes: BTreeMap<u16, Queue>,
    checkpoints: VecDeque<Checkpoint>,
    /// The stores of the shards that were removed since the last save. Their logs may go first.
    removed_stores: BTreeMap<ShardId, (Rows, Option<Bytes>)>,
}

#[derive(Default)]
struct Queue {
    /// One element for each ticket after `synced`.
    writes: VecDeque<Vec<(ShardId, LogWrite)>>,
    synced: u64,
}

pub(crate) type SharedDrive = Arc<Mutex<Drive>>;

impl Drive {
    fn open(&mut self, shard: ShardId) -> Shard {
        self.elections_found.insert(shard, self.image.election_term(shard));
        self.image.shards.get(&shard).cloned().unwrap_or_default()
    }

    /// The last ticket of a lane, unless it is durable already.
    pub fn unsynced(&self, lane: u16) -> Option<u64> {
        let queue = self.lanes.get(&lane).filter(|queue| !queue.writes.is_empty())?;
        Some(queue.synced + queue.writes.len() as u64)
    }

    pub fn sync(&mut self, lane: u16, ticket: u64) {
        let queue = self.lanes.entry(lane).or_default();
        while !self.is_full && queue.synced < ticket {
            for (shard, write) in queue.writes.pop_front().expect("the ticket was given out") {
                self.ever_logged.extend(matches!(write, LogWrite::Append(_)).then_some(shard));
                self.image.write(shard, write);
            }
            queue.synced += 1;
        }
    }

    pub fn is_saving(&self) -> bool {
        !self.checkpoints.is_empty()
    }

    /// Makes the oldest checkpoint durable. Checkpoints and log writes may overtake each other.
    pub fn save(&mut self) {
        self.removed_stores.clear();
        let oldest = self.checkpoints.pop_front_if(|_| !self.is_full);
        if let Some(checkpoint) = oldest.filter(Checkpoint::is_wanted) {
            let shard = self.image.shards.entry(checkpoint.shard).or_default();
            (shard.rows, shard.head) = (checkpoint.rows, Some(checkpoint.head));
        }
    }

    /// Of what was never synced, a random first part reaches the disk after all.
    pub fn crash(&mut self, dice: &mut Dice) {
        let luck = if self.is_full || dice.random() { 0.0 } else { 0.7 };
        for queue in std::mem::take(&mut self.lanes).into_values() {
            let writes = queue.writes.into_iter().flatten();
            for (shard, write) in writes.take_while(|_| dice.random_bool(luck)) {
                self.image.write(shard, write);
            }
        }
        while self.is_saving() && dice.random_bool(luck) {
            self.save();
        }
        self.checkpoints.clear();
        for (shard, store) in std::mem::take(&mut self.removed_stores) {
            let held = self.image.shards.entry(shard).or_default();
            (held.rows, held.head) = store;
        }
    }
}

pub(crate) struct LaneDisk {
    pub drive: SharedDrive,
    pub lane: u16,
}

impl Disk for LaneDisk {
    fn open(&mut self, shard: ShardId) -> Opened {
        let Shard { ballot, log, rows, head, tombstone, .. } = self.drive.lock().open(shard);
        let ends = log.keys().next().zip(log.keys().next_back());
        let log = ends.map_or(0..0, |(first, last)| *first..last + 1);
        let store = Box::new(VirtualStore::new(self.drive.clone(), shard, rows));
        Opened { store, head, ballot, log, tombstone }
    }

    fn shards(&self) -> BTreeSet<ShardId> {
        let drive = self.drive.lock();
        let held = drive
            .image
            .shards
            .iter()
            .filter(|(_, it)| it.ballot != Ballot::default() || it.head.is_some());
        held.map(|(shard, _)| *shard).collect()
    }

    fn stage(&mut self, shard: ShardId) -> Box<dyn Store> {
        Box::new(VirtualStore::new(self.drive.clone(), shard, Rows::default()))
    }

    fn stage_fork(&mut self, shard: ShardId, fork: &StoreFork) -> Box<dyn Task<Box<dyn Store>>> {
        Box::new(Loading::start(&self.drive, shard, fork))
    }

    fn remove(&mut self, shard: ShardId, tombstone: Tombstone) {
        let mut drive = self.drive.lock();
        let held = drive.image.shards.entry(shard).or_default();
        let left = Shard { tombstone: held.tombstone.merge(tombstone), ..Shard::default() };
        let Shard { rows, head, .. } = std::mem::replace(held, left);
        drive.removed_stores.entry(shard).or_insert((rows, head));
        drive.checkpoints.retain(|checkpoint| checkpoint.shard != shard);
        for writes in &mut drive.lanes.entry(self.lane).or_default().writes {
            writes.retain(|(written, _)| *written != shard);
        }
    }

    fn write(&mut self, writes: Vec<(ShardId, LogWrite)>) -> u64 {
        let mut drive = self.drive.lock();
        let queue = drive.lanes.entry(self.lane).or_default();
        queue.writes.push_back(writes);
        queue.synced + queue.writes.len() as u64
    }

    fn synced(&self) -> u64 {
        self.drive.lock().lanes.get(&self.lane).map_or(0, |queue| queue.synced)
    }

    fn read(
        &self,
        shard: ShardId,
        range: Range<u64>,
        max_bytes: usize,
    ) -> Result<Vec<LogEntry>, Damaged> {
        let drive = self.drive.lock();
        let (mut entries, mut bytes) = (Vec::new(), 0);
        if let Some(shard) = drive.image.shards.get(&shard) {
            for entry in range.clone().map_while(|index| shard.log.get(&index)) {
                if shard.unreadable.contains(&entry.index) {
                    return Err(Damaged(format!("entry {} fails its checksum", entry.index)));
                }
                entries.push(entry.clone());
                bytes += entry.data.len();
                if bytes >= max_bytes {
                    break;
                }
            }
        }
        assert!(!entries.is_empty(), "entries {range:?} of shard {shard} are not on the disk");
        Ok(entries)
    }

    fn sync_time(&self) -> Option<Duration> {
        self.drive.lock().sync_times.get(&self.lane).copied()
    }

    fn memory(&self) -> Option<Memory> {
        Some(Memory { needed: self.drive.lock().is_memory_full.into(), ..Memory::default() })
    }

    fn is_full(&self) -> bool {
        let drive = self.drive.lock();
        drive.is_full || drive.has_only_reserve
    }

    fn has_room_for_log(&self) -> bool {
        !self.drive.lock().is_full
    }
}
