//! The thread that appends to the log: one write and one sync for all that is queued.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use twinrun_proto::ShardId;
use twinrun_proto::disk::{LogEntry, LogWrite, Tombstone};

use super::SyncProgress;
use super::index::Index;
use super::segment::{End, Placed, Record, Segment};
use super::supply::Supply;
use crate::Options;
use crate::damage;
use crate::frame;
use crate::threads::wake_promptly;
use crate::volume::{Closed, Volume, abort_on_failure, sync_data};

const BATCH_BYTES_MAX: usize = 4 << 20;
/// A small batch that grows the file writes this many zeros after itself, so that the next
/// batches' syncs change no metadata.
const PADDING_BYTES: usize = 256 << 10;
const PADDED_BATCH_BYTES_MAX: usize = 16 << 10;
/// Entries are moved out of the oldest segment once the log is this many times their size...
const SPARSE_RATIO: u64 = 4;
/// ...plus this many segments.
const SPARSE_SLACK_SEGMENTS: u64 = 4;
/// Or sooner, if that is sure to free this many times what it copies.
const BARGAIN_RATIO: u64 = 64;
const MOVE_BYTES_PER_BATCH: usize = 128 << 10;
const READERS_PATIENCE: Duration = Duration::from_secs(1);

pub enum Job {
    Write {
        writes: Vec<(ShardId, LogWrite)>,
        lane: Arc<SyncProgress>,
        ticket: u64,
    },
    Remove(ShardId, Tombstone),
    /// Moves the entries out of this damaged segment and all before it, so that they leave the log.
    Vacate(u64),
    /// The same for all present segments, and no file that has held entries is used again.
    /// The reference is dropped once they are gone.
    Purge(Arc<()>),
}

pub struct Writer {
    index: Arc<Mutex<Index>>,
    supply: Supply,
    volume: Arc<Volume>,
    options: Options,
    segment_bytes: u64,
    /// `None` until the first batch. The segment that recovery found may end in a torn write, so
    /// it is never appended to.
    segment: Option<Arc<Segment>>,
    file_bytes: u64,
    end: End,
    batch: Batch,
    /// Has left the queue, and goes first in the next batch.
    next_job: Option<Job>,
    /// The newest segment that must leave the log for good, or 0.
    vacated: u64,
    /// Each with the newest segment that it waits for.
    purges: Vec<(u64, Arc<()>)>,
}

#[derive(Default)]
struct Batch {
    buffer: Vec<u8>,
    records: Vec<Placed>,
    tickets: Vec<(Arc<SyncProgress>, u64)>,
}

impl Writer {
    pub fn new(
        index: Arc<Mutex<Index>>,
        end: End,
        supply: Supply,
        volume: Arc<Volume>,
        options: Options,
        segment_bytes: u64,
    ) -> Self {
        let batch = Batch::default();
        Self {
            index,
            supply,
            volume,
            options,
            segment_bytes,
            segment: None,
            file_bytes: 0,
            end,
            batch,
            next_job: None,
            vacated: 0,
            purges: Vec::new(),
        }
    }

    pub fn run(mut self, jobs: Receiver<Job>) {
        // It sleeps several times in each sync, and every shard waits for it.
        wake_promptly();
        loop {
            let next = self.next_job.take();
            let first = match next.map_or_else(|| jobs.recv_timeout(self.patience()), Ok) {
                Ok(job) => Some(job),
                Err(RecvTimeoutError::Timeout) => None,
                Err(RecvTimeoutError::Disconnected) => return,
            };
            self.supply.take_back(Vec::new());
            if (first.is_some() || self.can_shrink()) && self.write_batch(first, &jobs).is_err() {
                // Closed while the disk was full. No later write may overtake the one that failed.
                return jobs.iter().for_each(drop);
            }
        }
    }

    /// How long to wait for a job before looking after the files.
    fn patience(&self) -> Duration {
        if self.can_shrink() {
            Duration::ZERO
        } else if self.supply.awaits_readers() {
            READERS_PATIENCE
        } else {
            Duration::MAX
        }
    }

    fn can_shrink(&self) -> bool {
        let index = self.index.lock();
        index.oldest_needed_segment() > index.oldest_segment() || self.must_move_entries(&index)
    }

    fn must_move_entries(&self, index: &Index) -> bool {
        index.oldest_segment().is_some_and(|oldest| oldest <= self.vacated) || self.is_sparse(index)
    }

    /// True when a few entries of quiet shards hold on to many segments.
    fn is_sparse(&self, index: &Index) -> bool {
        let needed = (SPARSE_RATIO * index.live_bytes()).div_ceil(self.segment_bytes);
        let old = (index.segment_count() as u64).saturating_sub(SPARSE_SLACK_SEGMENTS);
        let mut copied = 0;
        let is_a_bargain = |(segments, live_bytes)| {
            copied += live_bytes;
            BARGAIN_RATIO * copied <= segments * self.segment_bytes
        };
        old > needed || (1..=old).zip(index.live_bytes_by_segment()).any(is_a_bargain)
    }

    fn write_batch(&mut self, first: Option<Job>, jobs: &Receiver<Job>) -> Result<(), Closed> {
        let segment = match &self.segment {
            Some(segment)
                if self.end.offset < self.segment_bytes && segment.number > self.vacated =>
            {
                segment.clone()
            }
            _ => self.start_segment()?,
        };
        if self.end.offset > self.segment_bytes / 8 {
            self.supply.look_ahead();
        }
        // These describe the durable state, so they go before the jobs that change it.
        let floor = self.add_floor();
        self.add_stragglers();
        for job in first.into_iter().chain(jobs.try_iter()) {
            self.add_job(job);
            if self.batch.buffer.len() >= BATCH_BYTES_MAX {
                break;
            }
        }
        // A ticket shows that the disk works, even if it is for no writes.
        if self.batch.buffer.is_empty() && !self.batch.tickets.is_empty() {
            self.add(Record::Floor { segment: floor }, &[]);
        }
        let started = Instant::now();
        if !self.batch.buffer.is_empty() {
            self.save(&segment)?;
            self.add_waiting_probes(jobs);
        }
        let took = started.elapsed();

        let mut index = self.index.lock();
        self.batch.records.drain(..).for_each(|placed| index.apply(placed));
        let retired = index.retire_below(floor);
        drop(index);
        self.batch.tickets.drain(..).for_each(|(lane, ticket)| lane.advance(ticket, took));
        // A damaged or purged file is not written again.
        let (vacated, sound) = retired.into_iter().partition(|it| it.number <= self.vacated);
        self.supply.delete(vacated);
        self.supply.take_back(sound);
        self.purges.retain(|(newest, _)| *newest >= floor);
        Ok(())
    }

    /// The sync that has just ended shows that the disk works. If tickets for no writes waited for
    /// another, a slow disk would seem twice as slow. None may overtake a job that is not durable.
    fn add_waiting_probes(&mut self, jobs: &Receiver<Job>) {
        for job in jobs.try_iter() {
            if !matches!(&job, Job::Write { writes, .. } if writes.is_empty()) {
                self.next_job = Some(job);
                return;
            }
            self.add_job(job);
        }
    }

    fn start_segment(&mut self) -> Result<Arc<Segment>, Closed> {
        let number = self.end.number + 1;
        let file = self.volume.retry("start a log segment", || self.supply.take(number))?;
        self.file_bytes = self.volume.retry("start a log segment", || file.metadata())?.len();
        let path = self.supply.path_of(number);
        let segment = Arc::new(Segment { number, salt: rand::random(), file, path });
        segment.append_header(&mut self.batch.buffer, self.end);
        self.end = End { number, salt: segment.salt, offset: 0 };

        let mut index = self.index.lock();
        index.push_segment(segment.clone());
        let lasting = index.lasting_records();
        drop(index);
        lasting.into_iter().for_each(|record| self.add(record, &[]));
        Ok(self.segment.insert(segment).clone())
    }

    /// Returns the floor that will hold once the batch is durable.
    fn add_floor(&mut self) -> u64 {
        let index = self.index.lock();
        let (oldest, needed) = (index.oldest_segment(), index.oldest_needed_segment());
        drop(index);
        let floor = needed.expect("the log has a segment");
        if needed > oldest || self.end.offset == 0 {
            self.add(Record::Floor { segment: floor }, &[]);
        }
        floor
    }

    fn add_stragglers(&mut self) {
        let mut index = self.index.lock();
        if !self.must_move_entries(&index) {
            return;
        }
        let stragglers = index.take_stragglers(MOVE_BYTES_PER_BATCH);
        drop(index);
        for straggler in stragglers {
            let shard = straggler.shard;
            match straggler.read() {
                Ok(LogEntry { index, term, data }) => {
                    self.add(Record::Moved { shard, index, term }, &data);
                }
                Err(damage) => {
                    damage::report!(%damage, "dropping the entry and those before it");
                    self.add(Record::Compact { shard, through: straggler.index }, &[]);
                }
            }
        }
    }

    fn add_job(&mut self, job: Job) {
        match job {
            Job::Vacate(segment) => self.vacated = self.vacated.max(segment),
            Job::Purge(purge) => {
                self.supply.discard_retired();
                self.vacated = self.end.number;
                self.purges.push((self.vacated, purge));
            }
            Job::Remove(ShardId(shard), tombstone) => {
                self.add(Record::Tombstone { shard, tombstone }, &[]);
                self.add(Record::Remove { shard }, &[]);
            }
            Job::Write { writes, lane, ticket } => {
                writes.into_iter().for_each(|(shard, write)| self.add_write(shard, write));
                self.batch.tickets.retain(|(earlier, _)| !Arc::ptr_eq(earlier, &lane));
                self.batch.tickets.push((lane, ticket));
            }
        }
    }

    fn add_write(&mut self, ShardId(shard): ShardId, write: LogWrite) {
        match write {
            LogWrite::Append(entries) => {
                for LogEntry { index, term, data } in entries {
                    self.add(Record::Entry { shard, index, term }, &data);
                }
            }
            LogWrite::Ballot(ballot) => self.add(Record::Ballot { shard, ballot }, &[]),
            LogWrite::Compact(through) => self.add(Record::Compact { shard, through }, &[]),
            LogWrite::Clear => self.add(Record::Clear { shard }, &[]),
        }
    }

    fn add(&mut self, record: Record, data: &[u8]) {
        let Batch { buffer, records, .. } = &mut self.batch;
        let start = frame::FramePosition { salt: self.end.salt, offset: self.end.offset };
        let at = buffer.len();
        frame::append(buffer, start, &record, data);
        let bytes = (buffer.len() - at) as u32;
        records.push(Placed { record, offset: start.after(at).offset, bytes });
    }

    fn save(&mut self, segment: &Segment) -> Result<(), Closed> {
        let buffer = &mut self.batch.buffer;
        let start = self.end.offset;
        self.end.offset += buffer.len() as u64;
        if self.end.offset > self.file_bytes && buffer.len() <= PADDED_BATCH_BYTES_MAX {
            let room = self.segment_bytes.saturating_sub(self.end.offset) as usize;
            buffer.resize(buffer.len() + PADDING_BYTES.min(room), 0);
        }
        self.file_bytes = self.file_bytes.max(start + buffer.len() as u64);

        self.volume
            .retry("write to the log", || self.volume.write(&segment.file, buffer, start))?;
        if let Some(before_sync) = &self.options.before_sync {
            abort_on_failure(before_sync(&segment.file, start..self.end.offset));
        }
        sync_data(&segment.file);
        self.volume.note_log_sync();
        if start == 0 {
            self.supply.sync_names();
        }
        buffer.clear();
        buffer.shrink_to(2 * BATCH_BYTES_MAX);
        Ok(())
    }
}
