//! The calls that wait long, as for a bank, a held entity or a slow handler.
//!
//! Such a call counts only against the calls that would wait as it does: those of its own handler if
//! it is under way, and those for an entity that is as stuck if it is in a queue. So however many
//! wait, the rest of the shard has all its room.

use std::collections::VecDeque;
use std::mem;
use std::ops::Add;

use twinrun_proto::encoded_request::EncodedRequest;
use twinrun_proto::{InvocationId, Moment, Seal};

use super::entities::Named;
use super::{Queues, Slot, name_of};
use crate::leader::invocation::large_bytes;
use crate::leader::timing::{LONG_WAIT, SWEEP_WAITS_EVERY};
use crate::{Map, Set, Tuning};

/// What some calls take of a shard's room.
#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub calls: usize,
    pub large_bytes: usize,
}

/// What a new call competes with, besides the calls that have not waited long.
pub struct Rivals {
    pub waiting: Usage,
    /// How many it would wait among: in its entity's queue, or in its handler's preludes.
    pub beside: usize,
}

#[derive(Default)]
pub struct Waiting {
    /// The calls that may not have waited long yet, oldest first.
    recent: VecDeque<Slot>,
    /// Those that have. Either list may name calls that are closed.
    slots: Vec<Slot>,
    /// As of the last sweep: those in queues, and the others by their handler.
    queued: Usage,
    underway: Map<Seal, Usage>,
    sweep_at: Moment,
}

impl Usage {
    fn of(request: &EncodedRequest) -> Self {
        Self { calls: 1, large_bytes: large_bytes(request) }
    }
}

impl Add for Usage {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { calls: self.calls + other.calls, large_bytes: self.large_bytes + other.large_bytes }
    }
}

impl Waiting {
    #[inline]
    pub(super) fn note_admitted(&mut self, slot: Slot) {
        self.recent.push_back(slot);
    }
}

impl Queues {
    pub fn rivals_of(&self, request: &EncodedRequest) -> Rivals {
        let Waiting { queued, underway, .. } = &self.waiting;
        let queue = self.entities.find(Named(request.entity(), request.entity_hash()));
        let calls = queue.map(|queue| &self.entities[queue].calls);
        let is_stuck = calls.and_then(VecDeque::front).is_some_and(|it| self.open[*it].is_waiting);
        let mut waiting = if is_stuck { *queued } else { Usage::default() };
        if !underway.is_empty() {
            waiting = waiting + underway.get(&request.kind()).copied().unwrap_or_default();
        }
        let preludes = self.preludes.crowd(|| request.kind());
        Rivals { waiting, beside: calls.map_or(0, VecDeque::len).max(preludes) }
    }

    /// Takes a call out of the room that all calls share.
    pub fn note_waiting(&mut self, slot: Slot) {
        if self.open.mark_waiting(slot) {
            self.waiting.slots.push(slot);
        }
    }

    /// Finds the calls that have waited long. Queues keep no more of them than a shard may have open.
    /// Returns the rest, which have left their queues and must be turned away.
    pub fn sweep_waiting(&mut self, now: Moment, tuning: &Tuning) -> Vec<InvocationId> {
        if now < self.waiting.sweep_at {
            return Vec::new();
        }
        self.waiting.sweep_at = now + SWEEP_WAITS_EVERY;
        while let Some(slot) = self.waiting.recent.pop_front_if(|slot| {
            self.open.get(*slot).is_none_or(|call| now - call.arrived >= LONG_WAIT)
        }) {
            self.note_waiting(slot);
        }
        let mut slots = mem::take(&mut self.waiting.slots);
        slots.retain(|slot| self.open.get(*slot).is_some());
        let in_queues = self.queued_among(&slots);
        let (mut queued, mut underway, mut excess) = (Usage::default(), Map::default(), Vec::new());
        for &slot in &slots {
            let request = &self.open[slot].request;
            let usage = Usage::of(request);
            if !in_queues.contains(&slot) {
                let of_handler: &mut Usage = underway.entry(request.kind()).or_default();
                *of_handler = *of_handler + usage;
            } else if queued.calls < tuning.open_invocations
                && queued.large_bytes + usage.large_bytes <= tuning.open_bytes
            {
                queued = queued + usage;
            } else {
                excess.push(slot);
            }
        }
        (self.waiting.slots, self.waiting.queued, self.waiting.underway) =
            (slots, queued, underway);
        self.leave_queues(&excess);
        excess.into_iter().map(|slot| self.open[slot].request.id()).collect()
    }

    /// Every call that is in the queue of one of these calls' entities.
    fn queued_among(&self, slots: &[Slot]) -> Set<Slot> {
        let queues = slots.iter().filter_map(|it| self.entities.find(name_of(&self.open[*it])));
        let queues: Set<_> = queues.collect();
        queues.into_iter().flat_map(|queue| self.entities[queue].calls.iter().copied()).collect()
    }

    fn leave_queues(&mut self, slots: &[Slot]) {
        let mut leaving: Set<_> = slots.iter().copied().collect();
        for slot in slots {
            if leaving.contains(slot) {
                let queue = self.entities.wake(name_of(&self.open[*slot]));
                queue.calls.retain(|call| !leaving.remove(call));
            }
        }
    }
}
