//! Serves a copy of a store, as a stream of chunks, to a peer or to a backup.

use std::collections::VecDeque;
use std::time::Duration;

use twinrun_proto::disk::{Damaged, Row, Scan};
use twinrun_proto::{Moment, Name, Sealed};
use twinrun_replication::{Lineage, Membership};
use twinrun_shard::{Head, ShardState};

use super::timing::{BREATHER, BUSY_PACE, QUEUED_AFTER, SESSION_TIMEOUT};
use crate::env::Env;
use crate::peer::replica::Chunk;

/// How many chunks may be on their way, so that a round trip does not set the pace.
const WIDEST_WINDOW: usize = 8;
/// How long whoever exports states may take over one page.
const READER_TIMEOUT: Duration = Duration::from_secs(60);

/// A store as it was at one moment, in numbered chunks.
pub struct Export {
    scan: Option<Box<dyn Scan>>,
    /// Kept until the next is asked for, in case it was lost.
    last: Chunk,
    used_at: Moment,
    is_of_types: bool,
}

impl Export {
    /// With `types`, it has only sends and the states of those types.
    pub fn start(
        state: &mut ShardState,
        membership: Membership,
        lineage: Lineage,
        session: u64,
        types: Option<&[Name]>,
        now: Moment,
    ) -> Self {
        let (head, lineage) = (*state.head(), Sealed::new(lineage));
        let (term_ends, rows) = (Sealed::new(state.term_ends().clone()), Some(Vec::new()));
        let last =
            Chunk { session, scan: 0, number: 0, head, membership, lineage, term_ends, rows };
        let scan = match types {
            Some(types) => state.tables.scan_types(types),
            None => state.tables.unchecked_scan(),
        };
        Self { scan: Some(scan), last, used_at: now, is_of_types: types.is_some() }
    }

    /// Moves on if `chunk` is the next one, and returns the latest.
    pub fn pull(&mut self, env: &Env, chunk: u64) -> Result<&Chunk, Damaged> {
        self.used_at = env.now.moment;
        // A reader of states asks again for a chunk that was empty. So it can wait for rows, and still
        // repeat a page whose answer was lost.
        let is_unfilled = self.is_of_types && self.last.rows.as_ref().is_some_and(Vec::is_empty);
        if (chunk == self.last.number + 1 || chunk == self.last.number && is_unfilled)
            && let Some(scan) = &mut self.scan
        {
            (self.last.number, self.last.rows) = (chunk, scan.next(env.config.tuning.chunk_bytes)?);
            self.scan.take_if(|_| self.last.rows.is_none());
        }
        Ok(&self.last)
    }

    pub fn keep_open(&mut self, now: Moment) {
        self.used_at = now;
    }

    pub fn used_at(&self) -> Moment {
        self.used_at
    }

    pub fn head(&self) -> &Head {
        &self.last.head
    }

    pub fn is_finished(&self) -> bool {
        self.scan.is_none()
    }

    pub fn is_abandoned(&self, now: Moment) -> bool {
        now - self.used_at > if self.is_of_types { READER_TIMEOUT } else { SESSION_TIMEOUT }
    }
}

/// An export to a peer. It sends one chunk a turn at most, which leaves the thread to its requests.
pub struct Feed {
    export: Export,
    /// From the chunk that was last pulled, each with when it was read.
    unacknowledged: VecDeque<(Chunk, Moment)>,
    /// How many of those may be on their way. All shards share the link, so it narrows when that queues.
    window: usize,
    pulled: u64,
    /// How many of those have been sent.
    sent: usize,
    send_at: Moment,
    pulled_at: Moment,
    /// How far the replica had got when it read the last chunk.
    index_at_last_chunk: u64,
}

impl Feed {
    /// `scan` tells its chunks from those of any other feed for the same session.
    pub fn new(mut export: Export, scan: u64, now: Moment) -> Self {
        export.last.scan = scan;
        Self {
            unacknowledged: VecDeque::from([(export.last.clone(), now)]),
            window: 2,
            pulled: 0,
            sent: 0,
            send_at: now,
            pulled_at: now,
            index_at_last_chunk: export.head().index(),
            export,
        }
    }

    pub fn session(&self) -> u64 {
        self.export.last.session
    }

    /// The chunk to send now, if one is due. `index` is how far the live store has got.
    pub fn poll(&mut self, env: &Env, index: u64) -> Result<Option<Chunk>, Damaged> {
        if env.now.moment < self.next_wake() {
            return Ok(None);
        }
        if self.sent == self.unacknowledged.len() {
            let chunk = self.export.pull(env, self.export.last.number + 1)?;
            let is_busy = std::mem::replace(&mut self.index_at_last_chunk, index) < index;
            self.send_at = env.now.moment
                + chunk.rows.as_ref().map_or(Duration::ZERO, |rows| pause_after(rows, is_busy));
            self.unacknowledged.push_back((chunk.clone(), env.now.moment));
        }
        self.sent += 1;
        Ok(Some(self.unacknowledged[self.sent - 1].0.clone()))
    }

    pub fn next_wake(&self) -> Moment {
        let has_more = self.sent < self.unacknowledged.len() || !self.export.is_finished();
        if has_more && self.sent < self.window { self.send_at } else { Moment::NEVER }
    }

    pub fn is_abandoned(&self, now: Moment) -> bool {
        now - self.pulled_at > SESSION_TIMEOUT
    }

    /// A pull acknowledges all chunks before its own. One that is repeated asks for the rest again.
    pub fn note_pull(&mut self, now: Moment, chunk: u64) {
        let held = self.unacknowledged.len() as u64;
        let Some(count) = chunk.checked_sub(self.pulled).filter(|count| *count <= held) else {
            return;
        };
        self.window = match self.unacknowledged.drain(..count as usize).next_back() {
            Some((_, read_at)) if now - read_at < QUEUED_AFTER => {
                WIDEST_WINDOW.min(self.window + 1)
            }
            Some(_) => self.window.div_ceil(2),
            None => 1,
        };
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
