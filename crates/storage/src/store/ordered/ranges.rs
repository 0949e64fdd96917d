//! Reads ranges of keys as they were at one moment, on other threads than the lane's.

use std::io;
use std::ops::Range;
use std::sync::mpsc::{Receiver, Sender, TryRecvError, channel};

use bytes::Bytes;
use twinrun_proto::ShardId;
use twinrun_proto::disk::{Damaged, RangeRows, Row, RowFn, Table, Task, Walk};

use super::filter::shared_stem;
use super::{Change, Changes, Newest, Start, changes_from};
use crate::Wake;
use crate::store::changes;
use crate::store::layers::{Layer, Layers};
use crate::store::merge::Source;
use crate::threads::Worker;

/// A reader starts all its reads before it waits for any, so a few keep a disk's queue full.
const READERS: usize = 4;
/// How much of a run one read takes, unless its range is within one stem and so is likely to be short.
const AHEAD_BYTES: u64 = if cfg!(test) { 500 } else { 32 << 10 };

/// All that a read needs of a store.
pub struct Ranges {
    table: Table,
    /// Each with its changes that were not yet frozen.
    ranges: Vec<(Range<Bytes>, Vec<Change>)>,
    walk: Walk,
    sources: Vec<Source>,
    /// A replica that has yet to merge a split's other half away may have any number of those rows in a range.
    is_unwanted: Option<RowFn<bool>>,
}

impl Ranges {
    /// See [`Store::ranges`](twinrun_proto::disk::Store::ranges).
    pub fn of(
        table: Table,
        ranges: &[Range<Bytes>],
        walk: Walk,
        recent: &changes::Changes,
        layers: &Layers,
    ) -> Self {
        let with_recent = |keys: &Range<Bytes>| {
            // The read has ended once it has passed this many bytes of these.
            let mut bytes = 0;
            let is_needed = |change: &Change| {
                let has_room = bytes < walk.max_bytes;
                bytes += size_of_change(change);
                has_room && keys.contains(&change.0)
            };
            let recent = recent.in_key_order(Start::of(keys, walk.direction));
            (keys.clone(), recent.take_while(is_needed).collect())
        };
        Self {
            table,
            ranges: walk.direction.along(ranges.iter()).map(with_recent).collect(),
            walk,
            sources: Layer::sources(&layers.of(table)),
            is_unwanted: layers.is_unwanted.lock().clone(),
        }
    }

    pub fn read(&self) -> Result<RangeRows, Damaged> {
        let searched = Vec::from_iter(self.ranges.iter().map(|(keys, _)| self.prefetch(keys)));
        let (Walk { direction, max_bytes }, mut rows, mut bytes) = (self.walk, Vec::new(), 0);
        for ((keys, recent), searched) in self.ranges.iter().zip(searched) {
            let mut sources = Vec::new();
            for source in searched {
                match source {
                    Source::Run(run) if !run.may_have(&keys.start, &keys.end)? => {}
                    _ => sources.push(source),
                }
            }
            let ahead_bytes =
                if shared_stem(&keys.start, &keys.end).is_some() { 0 } else { AHEAD_BYTES };
            let older: Changes =
                Box::new(changes_from(sources, Start::of(keys, direction), ahead_bytes)?);
            for change in
                Newest::of(vec![older, Box::new(recent.iter().cloned().map(Ok))], direction)?
            {
                let change = change?;
                if !keys.contains(&change.0) {
                    break;
                }
                bytes += size_of_change(&change);
                rows.extend(self.row_of(&change));
                if bytes >= max_bytes {
                    return Ok(RangeRows { rows, last: Some(change.0) });
                }
            }
        }
        Ok(RangeRows { rows, last: None })
    }

    /// Returns the sources that may have any of these keys.
    fn prefetch(&self, keys: &Range<Bytes>) -> Vec<&Source> {
        let may_have = |source: &&Source| match source {
            Source::Frozen(_) => true,
            Source::Run(run) => run.prefetch_range(keys, self.walk.direction),
        };
        self.sources.iter().filter(may_have).collect()
    }

    fn row_of(&self, (key, value): &Change) -> Option<Row> {
        let is_shed = |value: &&Bytes| self.is_unwanted.iter().any(|it| it(self.table, key, value));
        // A slice would keep its whole block in memory.
        let [key, value] =
            [key, value.as_ref().filter(|it| !is_shed(it))?].map(|it| Bytes::copy_from_slice(it));
        Some(Row { table: self.table, key, value })
    }
}

fn size_of_change((key, value): &Change) -> usize {
    key.len() + value.as_ref().map_or(0, Bytes::len)
}

type Found = Result<RangeRows, Damaged>;

struct Job {
    ranges: Ranges,
    reply: Sender<Found>,
    wake: Wake,
}

pub struct RangeReaders(Vec<Worker<Job>>);

impl RangeReaders {
    pub fn spawn() -> io::Result<Self> {
        let read = |jobs: Receiver<Job>| {
            for Job { ranges, reply, wake } in jobs {
                if reply.send(ranges.read()).is_ok() {
                    wake();
                }
            }
        };
        let readers = (0..READERS).map(|_| Worker::spawn("store-ranges", read));
        readers.collect::<Result<_, _>>().map(Self)
    }

    pub fn start(&self, shard: ShardId, ranges: Ranges, wake: Wake) -> Box<dyn Task<RangeRows>> {
        let (reply, found) = channel();
        self.0[usize::from(shard.0) % READERS].send(Job { ranges, reply, wake });
        Box::new(Reading(found))
    }
}

struct Reading(Receiver<Found>);

impl Task<RangeRows> for Reading {
    fn poll(&mut self) -> Result<Option<RangeRows>, Damaged> {
        match self.0.try_recv() {
            Ok(found) => found.map(Some),
            Err(TryRecvError::Empty) => Ok(None),
            Err(TryRecvError::Disconnected) => Err(Damaged("a thread stopped early".into())),
        }
    }
}
