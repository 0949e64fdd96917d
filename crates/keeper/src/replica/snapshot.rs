//! Copies a store from one replica to another, as a stream of chunks.
//!
//! The receiver trusts the source for nothing: the head carries a proof, and the rows must add up
//! to the head's sum. Its own store stays in place until the copy is checked and on disk.

use std::collections::VecDeque;
use std::time::Duration;

use rand::Rng;
use twinrun_proto::Moment;
use twinrun_proto::disk::{Damaged, Row, Scan, Store};
use twinrun_proto::view::REPLICAS;

use super::seats::Seats;
use crate::lane::Context;
use crate::machine::{Head, Machine, Sum, WARM_KEYS};
use crate::peer::{Chunk, ReplicaMessage};

const RESEND_AFTER: Duration = Duration::from_millis(200);
/// A source that is silent for this long is given up for the other one.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(1);
/// The pause when the source has no rows at hand, or the disk is behind.
const BREATHER: Duration = Duration::from_millis(2);
/// How long a source keeps an idle session, and with it the log that the receiver needs next.
const SESSION_TIMEOUT: Duration = Duration::from_secs(10);

/// How often a receiver that waits for its disk tells the source that it is still there.
const KEEP_ALIVE: Duration = Duration::from_secs(2);
/// How many chunks may be on their way, so that a round trip does not set the pace.
const WINDOW: usize = 8;
/// While its shard is at work, a source pauses this long for each byte: 25 MB a second at most.
const BUSY_PACE: Duration = Duration::from_nanos(40);

/// A store as it was at one moment, in numbered chunks.
pub struct Export {
    scan: Option<Box<dyn Scan>>,
    /// Kept until the next is asked for, in case it was lost.
    last: Chunk,
    used_at: Moment,
}

impl Export {
    pub fn start(machine: &mut Machine, session: u64, now: Moment) -> Self {
        let last = Chunk { session, number: 0, head: *machine.head(), rows: Some(Vec::new()) };
        Self { scan: Some(machine.tables.store.scan()), last, used_at: now }
    }

    /// Moves on if `chunk` is the next one, and returns the latest.
    pub fn pull(&mut self, cx: &Context, chunk: u64) -> Result<&Chunk, Damaged> {
        self.used_at = cx.now.moment;
        if chunk == self.last.number + 1
            && let Some(scan) = &mut self.scan
        {
            (self.last.number, self.last.rows) = (chunk, scan.next(cx.config.tuning.chunk_bytes)?);
            self.scan.take_if(|_| self.last.rows.is_none());
        }
        Ok(&self.last)
    }

    pub fn head(&self) -> &Head {
        &self.last.head
    }

    pub fn is_finished(&self) -> bool {
        self.scan.is_none()
    }

    pub fn is_abandoned(&self, now: Moment) -> bool {
        now - self.used_at > SESSION_TIMEOUT
    }
}

/// The source's side. It sends one chunk a turn at most, which leaves the lane to its requests.
pub struct Feed {
    export: Export,
    /// From the chunk that was last pulled.
    unacknowledged: VecDeque<Chunk>,
    pulled: u64,
    /// How many of those have been sent.
    sent: usize,
    send_at: Moment,
    pulled_at: Moment,
    needs_log_after: u64,
    /// How far the replica had got when it read the last chunk.
    index_at_last_chunk: u64,
}

impl Feed {
    /// Takes a pull, unless there is no such snapshot. `slot` holds the feed to whoever asks.
    pub fn serve(
        slot: &mut Option<Self>,
        cx: &Context,
        machine: &mut Machine,
        (session, chunk, min_index): (u64, u64, u64),
    ) -> bool {
        let now = cx.now.moment;
        match slot {
            Some(feed) if feed.export.last.session == session => feed.note_pull(now, chunk),
            _ if chunk > 0 || machine.head().index() < min_index => return false,
            _ => *slot = Some(Self::start(Export::start(machine, session, now), now)),
        }
        true
    }

    /// The receiver has the snapshot, and is copying the log that follows it.
    pub fn note_fetch(&mut self, now: Moment, after: u64) {
        if self.export.is_finished() && after >= self.needs_log_after {
            (self.needs_log_after, self.pulled_at) = (after, now);
        }
    }

    pub fn poll(
        &mut self,
        cx: &Context,
        seats: &mut Seats,
        machine: &Machine,
        to: usize,
    ) -> Result<(), Damaged> {
        if cx.now.moment < self.next_wake() {
            return Ok(());
        }
        if self.sent == self.unacknowledged.len() {
            let chunk = self.export.pull(cx, self.export.last.number + 1)?;
            let index = machine.head().index();
            let is_busy = std::mem::replace(&mut self.index_at_last_chunk, index) < index;
            self.send_at = cx.now.moment
                + chunk.rows.as_ref().map_or(Duration::ZERO, |rows| pause_after(rows, is_busy));
            self.unacknowledged.push_back(chunk.clone());
        }
        seats.send(to, ReplicaMessage::Chunk(Box::new(self.unacknowledged[self.sent].clone())));
        self.sent += 1;
        Ok(())
    }

    pub fn next_wake(&self) -> Moment {
        let has_more = self.sent < self.unacknowledged.len() || !self.export.is_finished();
        if has_more && self.sent < WINDOW { self.send_at } else { Moment::NEVER }
    }

    pub fn needs_log_after(&self) -> u64 {
        self.needs_log_after
    }

    pub fn is_abandoned(&self, now: Moment) -> bool {
        now - self.pulled_at > SESSION_TIMEOUT
    }

    fn start(export: Export, now: Moment) -> Self {
        Self {
            unacknowledged: VecDeque::from([export.last.clone()]),
            pulled: 0,
            sent: 0,
            send_at: now,
            pulled_at: now,
            needs_log_after: export.head().index(),
            index_at_last_chunk: export.head().index(),
            export,
        }
    }

    /// A pull acknowledges all chunks before its own. One that is repeated asks for the rest again.
    fn note_pull(&mut self, now: Moment, chunk: u64) {
        let held = self.unacknowledged.len() as u64;
        let Some(count) = chunk.checked_sub(self.pulled).filter(|count| *count <= held) else {
            return;
        };
        self.unacknowledged.drain(..count as usize);
        self.sent = if count == 0 { 0 } else { self.sent.saturating_sub(count as usize) };
        (self.pulled, self.pulled_at) = (chunk, now);
    }
}

fn pause_after(rows: &[Row], is_busy: bool) -> Duration {
    match rows {
        [] => BREATHER,
        _ if is_busy => {
            rows.iter().map(|row| BUSY_PACE * (row.key.len() + row.value.len()) as u32).sum()
        }
        _ => Duration::ZERO,
    }
}

/// The receiver's side.
pub struct Import {
    pub source: usize,
    min_index: u64,
    session: u64,
    next_chunk: u64,
    pull_at: Moment,
    /// The chunk that was last asked for, and when.
    pulled: (u64, Moment),
    heard: Moment,
    received: Option<Received>,
    refusals: usize,
}

struct Received {
    head: Head,
    store: Box<dyn Store>,
    sum: Sum,
    progress: Progress,
}

#[derive(PartialEq, Eq)]
enum Progress {
    Filling,
    Checked,
    Saving,
}

impl Import {
    pub fn new(cx: &mut Context, source: usize, min_index: u64) -> Self {
        let (session, now) = (cx.rng.random(), cx.now.moment);
        let (next_chunk, received, refusals) = Default::default();
        Self {
            source,
            min_index,
            session,
            next_chunk,
            pull_at: now,
            pulled: (0, now),
            heard: now,
            received,
            refusals,
        }
    }

    /// Holds the first pull back.
    pub fn starting_at(self, start: Moment) -> Self {
        Self { pull_at: start, heard: start, ..self }
    }

    pub fn handle_chunk(&mut self, cx: &mut Context, seats: &mut Seats, chunk: Chunk) {
        if (chunk.session, chunk.number) != (self.session, self.next_chunk) {
            return;
        }
        if !chunk.head.is_valid(seats.shard) || chunk.head.index() < self.min_index {
            return self.try_other_source(cx, seats);
        }
        let received = self.received.get_or_insert_with(|| {
            let store = cx.disk.get().stage(seats.shard);
            Received { head: chunk.head, store, sum: Sum::default(), progress: Progress::Filling }
        });
        if received.progress != Progress::Filling {
            return;
        }
        // A repeated first pull that reaches a source after its restart begins another snapshot.
        if chunk.head != received.head {
            return self.try_other_source(cx, seats);
        }
        (self.next_chunk, self.heard, self.pull_at) =
            (chunk.number + 1, cx.now.moment, cx.now.moment);
        match chunk.rows {
            Some(rows) => {
                received.sum.add_rows(&rows);
                put_rows(&mut *received.store, &rows);
            }
            None if received.sum == received.head.sum => received.progress = Progress::Checked,
            None => {
                tracing::warn!(shard = %seats.shard, "a snapshot's rows do not match its head");
                seats.send(self.source, ReplicaMessage::Recheck);
                self.try_other_source(cx, seats);
            }
        }
    }

    pub fn handle_refusal(&mut self, cx: &mut Context, seats: &Seats, session: u64) {
        if session == self.session && self.is_filling() {
            let refusals = self.refusals + 1;
            self.try_other_source(cx, seats);
            self.refusals = refusals;
        }
    }

    /// Whether each peer in turn has said that it has no such snapshot.
    pub fn is_hopeless(&self, now: Moment) -> bool {
        self.refusals >= REPLICAS - 1 && now >= self.pull_at
    }

    /// Returns the new store once it has replaced the old one on disk.
    pub fn poll(&mut self, cx: &mut Context, seats: &mut Seats) -> Option<(Box<dyn Store>, Head)> {
        let now = cx.now.moment;
        if let Some(Err(damage)) = self.received.as_ref().map(|received| received.store.check()) {
            tracing::error!(shard = %seats.shard, %damage, "a snapshot is damaged on this disk");
            self.try_other_source(cx, seats);
        }
        if let Some(received) = &mut self.received {
            // This must not wait for the old store: if that is damaged, it may be saving for ever.
            if received.progress == Progress::Checked {
                received.store.checkpoint(received.head.encode());
                received.progress = Progress::Saving;
            }
            if received.progress == Progress::Saving && !received.store.is_saving() {
                return self.received.take().map(|received| (received.store, received.head));
            }
            if received.progress != Progress::Filling || received.store.is_congested() {
                (self.heard, self.pull_at) = (now, now + BREATHER);
                if now - self.pulled.1 > KEEP_ALIVE {
                    self.pull(now, seats, self.pulled.0);
                }
                return None;
            }
        }
        if now - self.heard.max(cx.resumed_at) > SOURCE_TIMEOUT {
            self.try_other_source(cx, seats);
        }
        if now >= self.pull_at {
            self.pull(now, seats, self.next_chunk);
            self.pull_at = now + RESEND_AFTER;
        }
        None
    }

    pub fn next_wake(&self) -> Moment {
        self.pull_at
    }

    fn pull(&mut self, now: Moment, seats: &mut Seats, chunk: u64) {
        let Self { session, min_index, .. } = *self;
        seats.send(self.source, ReplicaMessage::Pull { session, chunk, min_index });
        self.pulled = (chunk, now);
    }

    fn is_filling(&self) -> bool {
        self.received.as_ref().is_none_or(|received| received.progress == Progress::Filling)
    }

    fn try_other_source(&mut self, cx: &mut Context, seats: &Seats) {
        let [first, second] = seats.peers();
        *self = Self::new(cx, if self.source == first { second } else { first }, self.min_index);
        self.pull_at = cx.now.moment + BREATHER * 10;
    }
}

fn put_rows(store: &mut dyn Store, rows: &[Row]) {
    let tables = rows.chunk_by(|one, next| one.table == next.table);
    for rows in tables.flat_map(|rows| rows.chunks(WARM_KEYS)) {
        store.warm_for_put(rows[0].table, &mut rows.iter().map(|row| &row.key[..]));
        rows.iter().for_each(|row| store.put(row.table, &row.key, Some(&row.value)));
    }
}
