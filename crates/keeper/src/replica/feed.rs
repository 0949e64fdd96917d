//! Serves a copy of a store to a peer, as a stream of chunks.

use std::collections::VecDeque;
use std::time::Duration;

use twinrun_proto::Moment;
use twinrun_proto::disk::Damaged;
use twinrun_proto::parcels::Parcels;

use super::timing::{BREATHER, BUSY_PACE, QUEUED_AFTER, SESSION_TIMEOUT};
use crate::env::Env;
use crate::peer::replica::Chunk;

/// How many chunks may be on their way, so that a round trip does not set the pace.
const WIDEST_WINDOW: usize = 8;

/// It sends one chunk a turn at most, which leaves the thread to its requests.
pub struct Feed {
    parcels: Box<dyn Parcels>,
    last: Chunk,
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
    /// `first` has the head of the store whose parcels these are.
    pub fn new(first: Chunk, parcels: Box<dyn Parcels>, now: Moment) -> Self {
        Self {
            unacknowledged: VecDeque::from([(first.clone(), now)]),
            window: 2,
            pulled: 0,
            sent: 0,
            send_at: now,
            pulled_at: now,
            index_at_last_chunk: first.head.index(),
            last: first,
            parcels,
        }
    }

    pub fn session(&self) -> u64 {
        self.last.session
    }

    /// The chunk to send now, if one is due. `index` is how far the live store has got.
    pub fn poll(&mut self, env: &Env, index: u64) -> Result<Option<Chunk>, Damaged> {
        if env.now.moment < self.next_wake() {
            return Ok(None);
        }
        if self.sent == self.unacknowledged.len() {
            let chunk = &mut self.last;
            (chunk.number, chunk.parcel) = (chunk.number + 1, self.parcels.next()?);
            let is_busy = std::mem::replace(&mut self.index_at_last_chunk, index) < index;
            self.send_at = env.now.moment
                + chunk.parcel.as_ref().map_or(Duration::ZERO, |it| pause_after(it, is_busy));
            self.unacknowledged.push_back((chunk.clone(), env.now.moment));
        }
        self.sent += 1;
        Ok(Some(self.unacknowledged[self.sent - 1].0.clone()))
    }

    pub fn next_wake(&self) -> Moment {
        let has_more = self.sent < self.unacknowledged.len() || self.last.parcel.is_some();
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

fn pause_after(parcel: &[u8], is_busy: bool) -> Duration {
    match parcel {
        [] => BREATHER,
        _ if is_busy => BUSY_PACE * parcel.len() as u32,
        _ => Duration::ZERO,
    }
}
