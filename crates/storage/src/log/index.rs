//! What the durable records add up to: each shard's ballot and tombstone, and where its entries are.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::ops::Range;
use std::sync::Arc;

use twinrun_proto::ShardId;
use twinrun_proto::disk::{Ballot, Tombstone};

use super::segment::{Located, Placed, Record, Segment};

#[derive(Default)]
pub struct Index {
    shards: BTreeMap<u16, ShardLog>,
    tombstones: BTreeMap<u16, Tombstone>,
    /// Consecutive segments, oldest first.
    segments: VecDeque<Usage>,
    live_bytes: u64,
    /// Shards whose `Remove` record is queued, once for each record.
    hidden: Vec<u16>,
}

#[derive(Default)]
struct ShardLog {
    ballot: Ballot,
    /// A map, because during recovery moved entries turn up after the ones that follow them.
    entries: BTreeMap<u64, Location>,
}

#[derive(Clone, Copy)]
struct Location {
    segment: u64,
    offset: u64,
    bytes: u32,
}

struct Usage {
    segment: Arc<Segment>,
    live_bytes: u64,
    /// Where its durable records end, or 0 before the first.
    end: u64,
    /// For each shard, bounds on the indexes of its live entries in this segment.
    spans: BTreeMap<u16, Range<u64>>,
}

impl Index {
    pub fn push_segment(&mut self, segment: Arc<Segment>) {
        self.segments.push_back(Usage { segment, live_bytes: 0, end: 0, spans: BTreeMap::new() });
    }

    /// Applies a durable record of the newest segment.
    pub fn apply(&mut self, placed: Placed) {
        self.segments.back_mut().expect("a record is in a segment").end =
            placed.offset + u64::from(placed.bytes);
        match placed.record {
            Record::Entry { shard, index, .. } => {
                let entries = &mut self.shard(shard).entries;
                if entries.last_key_value().is_some_and(|(&last, _)| last >= index) {
                    let replaced = entries.split_off(&index);
                    self.release(replaced.into_values());
                }
                self.insert(shard, index, placed);
            }
            Record::Moved { shard, index, .. } => self.insert(shard, index, placed),
            Record::Ballot { shard, ballot } => self.shard(shard).ballot = ballot,
            Record::Compact { shard, through } => {
                let entries = &mut self.shard(shard).entries;
                let kept = entries.split_off(&through.saturating_add(1));
                let dropped = mem::replace(entries, kept);
                self.release(dropped.into_values());
            }
            Record::Clear { shard } => {
                let dropped = mem::take(&mut self.shard(shard).entries);
                self.release(dropped.into_values());
            }
            Record::Remove { shard } => {
                let dropped = self.shards.remove(&shard).unwrap_or_default().entries;
                self.release(dropped.into_values());
                if let Some(at) = self.hidden.iter().position(|&hidden| hidden == shard) {
                    self.hidden.swap_remove(at);
                }
            }
            Record::Floor { .. } => {}
            Record::Tombstone { shard, tombstone } => self.add_tombstone(shard, tombstone),
        }
    }

    fn add_tombstone(&mut self, shard: u16, tombstone: Tombstone) {
        let kept = self.tombstones.entry(shard).or_default();
        *kept = kept.merge(tombstone);
    }

    fn shard(&mut self, shard: u16) -> &mut ShardLog {
        self.shards.entry(shard).or_default()
    }

    fn insert(&mut self, shard: u16, index: u64, Placed { offset, bytes, .. }: Placed) {
        let usage = self.segments.back_mut().expect("a record is in a segment");
        usage.live_bytes += u64::from(bytes);
        self.live_bytes += u64::from(bytes);
        let span = usage.spans.entry(shard).or_insert(index..index);
        *span = span.start.min(index)..span.end.max(index + 1);
        let location = Location { segment: usage.segment.number, offset, bytes };
        let replaced = self.shard(shard).entries.insert(index, location);
        self.release(replaced);
    }

    fn release(&mut self, locations: impl IntoIterator<Item = Location>) {
        for location in locations {
            let at = self.position(location);
            self.segments[at].live_bytes -= u64::from(location.bytes);
            self.live_bytes -= u64::from(location.bytes);
        }
    }

    fn position(&self, location: Location) -> usize {
        (location.segment - self.segments[0].segment.number) as usize
    }

    fn located(&self, shard: u16, index: u64, location: Location) -> Located {
        let segment = self.segments[self.position(location)].segment.clone();
        Located { segment, shard, index, offset: location.offset, bytes: location.bytes }
    }

    /// The shard may be opened again before its removal is durable, and must then find the tombstone.
    pub fn hide_until_removed(&mut self, shard: ShardId, tombstone: Tombstone) {
        self.hidden.push(shard.0);
        self.add_tombstone(shard.0, tombstone);
    }

    pub fn tombstone(&self, shard: ShardId) -> Tombstone {
        self.tombstones.get(&shard.0).copied().unwrap_or_default()
    }

    fn visible(&self, shard: ShardId) -> Option<&ShardLog> {
        self.shards.get(&shard.0).filter(|_| !self.hidden.contains(&shard.0))
    }

    pub fn shards(&self) -> BTreeSet<ShardId> {
        let has_ballot = |shard: &ShardId| {
            self.visible(*shard).is_some_and(|log| log.ballot != Ballot::default())
        };
        self.shards.keys().copied().map(ShardId).filter(has_ballot).collect()
    }

    /// A shard's ballot and its last stretch of consecutive entries. Only damage leaves a gap.
    pub fn held(&self, shard: ShardId) -> (Ballot, Range<u64>) {
        let Some(log) = self.visible(shard) else { return Default::default() };
        let end = log.entries.last_key_value().map_or(0, |(last, _)| last + 1);
        let newest_first = log.entries.keys().rev().zip((0..end).rev());
        let count = newest_first.take_while(|&(&held, expected)| held == expected).count();
        (log.ballot, end - count as u64..end)
    }

    /// Consecutive entries from the start of `range`.
    pub fn locate(&self, shard: ShardId, range: Range<u64>, max_bytes: usize) -> Vec<Located> {
        let Some(log) = self.visible(shard) else { return Vec::new() };
        let mut found = Vec::new();
        let mut bytes = 0;
        for ((&index, &location), expected) in log.entries.range(range.start..).zip(range) {
            bytes += location.bytes as usize;
            if index != expected || (bytes > max_bytes && !found.is_empty()) {
                break;
            }
            found.push(self.located(shard.0, index, location));
        }
        found
    }

    /// What a new segment must repeat so that older ones can go.
    pub fn lasting_records(&self) -> Vec<Record> {
        let ballots =
            self.shards.iter().map(|(&shard, log)| Record::Ballot { shard, ballot: log.ballot });
        let tombstones = self
            .tombstones
            .iter()
            .map(|(&shard, &tombstone)| Record::Tombstone { shard, tombstone });
        ballots.chain(tombstones).collect()
    }

    pub fn live_bytes(&self) -> u64 {
        self.live_bytes
    }

    pub fn segment_count(&self) -> usize {
        self.segments.len()
    }

    pub fn segment_numbers(&self) -> Vec<u64> {
        self.segments.iter().map(|usage| usage.segment.number).collect()
    }

    /// A segment that is part of the log and has durable records, and where those end.
    pub fn durable_part(&self, number: u64) -> Option<(Arc<Segment>, u64)> {
        let usage = self.segments.get(number.checked_sub(self.oldest_segment()?)? as usize)?;
        (usage.end > 0).then(|| (usage.segment.clone(), usage.end))
    }

    /// Oldest first.
    pub fn live_bytes_by_segment(&self) -> impl Iterator<Item = u64> {
        self.segments.iter().map(|usage| usage.live_bytes)
    }

    pub fn oldest_segment(&self) -> Option<u64> {
        Some(self.segments.front()?.segment.number)
    }

    /// The oldest segment that holds a live entry, or else the newest.
    pub fn oldest_needed_segment(&self) -> Option<u64> {
        let needed = self.segments.iter().find(|usage| usage.live_bytes > 0);
        Some(needed.or(self.segments.back())?.segment.number)
    }

    pub fn retire_below(&mut self, floor: u64) -> Vec<Arc<Segment>> {
        let count = self.segments.partition_point(|usage| usage.segment.number < floor);
        self.segments.drain(..count).map(|usage| usage.segment).collect()
    }

    /// About `max_bytes` of the oldest segment's live entries. The caller must move them: they are
    /// not offered again.
    pub fn take_stragglers(&mut self, max_bytes: usize) -> Vec<Located> {
        let mut spans = mem::take(&mut self.segments[0].spans);
        let mut found = Vec::new();
        let mut bytes = 0;
        'shards: for (&shard, span) in &mut spans {
            let Some(log) = self.shards.get(&shard) else { continue };
            for (&index, &location) in log.entries.range(span.clone()) {
                if bytes >= max_bytes {
                    break 'shards;
                }
                span.start = index + 1;
                if self.position(location) == 0 {
                    bytes += location.bytes as usize;
                    found.push(self.located(shard, index, location));
                }
            }
        }
        self.segments[0].spans = spans;
        found
    }
}
