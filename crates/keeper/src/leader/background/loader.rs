//! Brings distant timers into the book shortly before they are due.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use twinrun_proto::disk::Damaged;
use twinrun_proto::version::Version;
use twinrun_proto::{ShardId, Timestamp};
use twinrun_shard::RangeFetch;
use twinrun_shard::entry::{DistantStep, Item};
use twinrun_shard::rows::{DistanceKey, HorizonKey};
use twinrun_shard::sends::due_of;

use crate::Tuning;
use crate::leader::context::Context;

/// So many loads of full size may wait to fire. Any number of timers that are due together pass through that room.
const WAITING_LOADS: usize = 16;

#[derive(Default)]
pub struct Loader {
    has_begun: bool,
    /// No distant timer is due before this. `None` if there is none.
    first_due: Option<Timestamp>,
    stage: Stage,
    /// The proven loads whose timers have not all fired, oldest first.
    waiting: VecDeque<Load>,
    /// The timers that have fired must run first. It relies on the heartbeat to wake the lane.
    lacks_memory: bool,
}

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    Fetching(RangeFetch),
    /// In the entry with this number. The leader applies that from the rows that it has fetched.
    Logged {
        entry: u64,
        load: Load,
        _fetch: RangeFetch,
    },
}

#[derive(Default)]
struct Load {
    /// The raw key that its timers come before, unless it took all.
    before: Option<Bytes>,
    bytes: usize,
}

/// A load begins this long before its first timer is due, and takes those of twice that time.
fn lead(tuning: &Tuning) -> Duration {
    tuning.distant_delay / 8
}

impl Loader {
    /// Tells the replicas which timers are distant. That waits for another item, so an idle shard writes nothing.
    pub fn begin(&mut self, cx: &mut Context) -> Result<(), Damaged> {
        let Context { env, tables, proposal, .. } = cx;
        if !self.has_begun && !proposal.is_empty() && env.view.protocol >= Version::DISTANT_TIMERS {
            self.has_begun = true;
            let delay = env.config.tuning.distant_delay;
            if proposal.shard != ShardId::DIRECTORY
                && tables.layout()?.owned.is_some()
                && tables.get(&DistanceKey)?.is_none_or(|it| it.delay != delay)
            {
                proposal.push_first(Item::Distant(DistantStep::Begin(delay)), 0);
            }
        }
        Ok(())
    }

    pub fn note_set(&mut self, due: Timestamp) {
        self.first_due = Some(self.first_due.map_or(due, |first| first.min(due)));
    }

    /// This is the raw key of the next timer that may fire, if the book has one.
    pub fn note_next(&mut self, next: Option<&[u8]>) {
        let has_fired = |load: &mut Load| {
            next.is_none_or(|next| load.before.as_ref().is_some_and(|before| before <= next))
        };
        while self.waiting.pop_front_if(has_fired).is_some() {}
    }

    /// Call this before [`Loader::note_next`], so that it knows of all the loads that the book has.
    pub fn note_proofs(&mut self, proven: u64) {
        if let Stage::Logged { entry, load, .. } = &mut self.stage
            && *entry < proven
        {
            self.waiting.push_back(std::mem::take(load));
            self.stage = Stage::Idle;
        }
    }

    pub fn poll(&mut self, cx: &mut Context, now: Timestamp) -> Result<(), Damaged> {
        let Context { env, tables, proposal, budget, .. } = cx;
        self.lacks_memory = budget.quota.lacks_memory_for_timers(proposal.shard);
        let tuning = &env.config.tuning;
        let has_slots = tables.layout()?.owned.is_some();
        self.first_due =
            tables.get_agreed(&HorizonKey)?.filter(|_| has_slots).map(|it| due_of(&it));
        if self.wait(tuning, now) == Some(Duration::ZERO) {
            self.stage = Stage::Fetching(tables.fetch_timers(&[], tuning.chunk_bytes)?);
        }
        let is_fetched = match &mut self.stage {
            Stage::Fetching(fetch) => tables.has_fetched_timers(fetch, &[], tuning.chunk_bytes)?,
            _ => false,
        };
        self.stage = match std::mem::take(&mut self.stage) {
            Stage::Fetching(fetch) if is_fetched => {
                let (before, bytes) = tables.draft_load(&fetch, now + 2 * lead(tuning));
                proposal.push(Item::Distant(DistantStep::Load(before.clone())));
                let (entry, load) = (proposal.next_entry(), Load { before, bytes });
                Stage::Logged { entry, load, _fetch: fetch }
            }
            stage => stage,
        };
        Ok(())
    }

    /// How long from `now` until it should be polled, if it waits for nothing else.
    pub fn wait(&self, tuning: &Tuning, now: Timestamp) -> Option<Duration> {
        let has_room = || {
            !self.lacks_memory
                && self.waiting.iter().map(|it| it.bytes).sum::<usize>()
                    < WAITING_LOADS * tuning.chunk_bytes
        };
        let due = self.first_due.filter(|_| matches!(self.stage, Stage::Idle) && has_room())?;
        Some(due - (now + lead(tuning)))
    }
}
