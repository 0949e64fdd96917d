//! Serves a copy of a store to a backup or to a reader of states, in chunks of rows.

use std::time::Duration;

use twinrun_proto::disk::{Damaged, Row, Scan};
use twinrun_proto::{Moment, Name};
use twinrun_shard::{Head, ShardState};

use super::timing::SESSION_TIMEOUT;
use crate::env::Env;

/// How long whoever exports states may take over one page.
const READER_TIMEOUT: Duration = Duration::from_secs(60);

/// A store as it was at one moment, in numbered chunks.
pub struct Export {
    scan: Option<Box<dyn Scan>>,
    /// Kept until the next is asked for, in case it was lost.
    last: RowChunk,
    used_at: Moment,
    is_of_types: bool,
}

pub struct RowChunk {
    pub number: u64,
    pub head: Head,
    /// `None` after the last rows.
    pub rows: Option<Vec<Row>>,
}

impl Export {
    /// With `types`, it has only sends and the states of those types.
    pub fn start(state: &mut ShardState, types: Option<&[Name]>, now: Moment) -> Self {
        let last = RowChunk { number: 0, head: *state.head(), rows: Some(Vec::new()) };
        let scan = match types {
            Some(types) => state.tables.scan_types(types),
            None => state.tables.unchecked_scan(),
        };
        Self { scan: Some(scan), last, used_at: now, is_of_types: types.is_some() }
    }

    /// Moves on if `chunk` is the next one, and returns the latest.
    pub fn pull(&mut self, env: &Env, chunk: u64) -> Result<&RowChunk, Damaged> {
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
