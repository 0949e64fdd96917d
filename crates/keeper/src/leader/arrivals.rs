//! The calls that are yet to be admitted or refused. If looking their keys up takes the disk, they wait
//! here while the store does that on other threads.

use std::collections::VecDeque;
use std::vec::Drain;

use twinrun_proto::disk::Damaged;
use twinrun_proto::encoded_request::EncodedRequest;
use twinrun_proto::{InvocationId, Moment};
use twinrun_shard::Tables;

use super::padded_keys;
use super::timing::KEYS_BEHIND;
use crate::asker::Asker;
use crate::env::Env;

#[derive(Default)]
pub struct Arrivals {
    calls: Vec<(Asker, EncodedRequest)>,
    /// How many of the first can be looked up without waiting.
    ready: usize,
    /// For those that follow.
    fetches: VecDeque<Fetch>,
    /// How many of the last have come since the last poll.
    new: usize,
}

struct Fetch {
    ticket: u64,
    calls: usize,
    since: Moment,
}

impl Arrivals {
    #[inline]
    pub fn push(&mut self, asker: Asker, request: EncodedRequest) {
        self.calls.push((asker, request));
        self.new += 1;
    }

    pub fn len(&self) -> usize {
        self.calls.len()
    }

    pub fn contains(&self, id: InvocationId) -> bool {
        self.calls.iter().any(|(_, request)| request.id() == id)
    }

    /// Whether calls come faster than the disk finds their keys.
    #[inline]
    pub fn is_behind(&self, now: Moment) -> bool {
        self.fetches.front().is_some_and(|oldest| now - oldest.since > KEYS_BEHIND)
    }

    /// The store wakes the lane for those that wait for the disk.
    pub fn has_work(&self) -> bool {
        self.ready + self.new > 0
    }

    /// Returns how many are ready.
    pub fn poll(&mut self, env: &Env, tables: &mut Tables) -> Result<usize, Damaged> {
        if let new @ 1.. = std::mem::take(&mut self.new) {
            let requests = self.calls[self.calls.len() - new..].iter().map(|(_, request)| request);
            let padded = requests.clone().flat_map(|request| padded_keys::ids(env, request));
            let ticket = match tables.store.reads_often() {
                true => tables.fetch_conclusions(requests.map(|it| it.key_id()).chain(padded))?,
                false => 0,
            };
            self.fetches.push_back(Fetch { ticket, calls: new, since: env.now.moment });
        }
        while let Some(Fetch { calls, .. }) =
            self.fetches.pop_front_if(|it| it.ticket <= tables.store.fetched())
        {
            self.ready += calls;
        }
        Ok(self.ready)
    }

    /// Takes the first `count` of those that are ready.
    pub fn take(&mut self, count: usize) -> Drain<'_, (Asker, EncodedRequest)> {
        self.ready -= count;
        self.calls.drain(..count)
    }
}
