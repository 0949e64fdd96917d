//! The slab of a leader's invocations.
//!
//! An invocation is found by its ID only when something outside names it. Queues, runs and preludes
//! hold its slot, which names nothing once it is closed.

use std::ops::{Index, IndexMut};

use hashbrown::HashTable;
use slotmap::SlotMap;
use twinrun_proto::InvocationId;
use twinrun_proto::outcome::Crew;

use crate::Map;
use crate::leader::invocation::{Invocation, large_bytes};

slotmap::new_key_type! {
    pub struct Slot;
}

/// From admission until the proof of their end.
#[derive(Default)]
pub struct Open {
    /// It also holds the sends that wait in memory for their turn, which are not open yet.
    slab: SlotMap<Slot, Invocation>,
    by_id: HashTable<(InvocationId, Slot)>,
    /// How many open ones take up the room of clients' calls, and the size of their large bodies.
    calls: usize,
    large_bytes: usize,
    /// How many open calls have left that room, as they have waited long.
    waiting: usize,
    /// Logged divergences of invocations that are not open.
    pub(super) strikes: Map<InvocationId, Vec<Crew>>,
}

impl Open {
    pub fn len(&self) -> usize {
        self.by_id.len()
    }

    /// How many are clients' calls that have not waited long.
    pub fn calls(&self) -> usize {
        self.calls
    }

    pub fn waiting(&self) -> usize {
        self.waiting
    }

    pub fn large_bytes(&self) -> usize {
        self.large_bytes
    }

    pub fn contains(&self, id: InvocationId) -> bool {
        self.find(id).is_some()
    }

    #[inline]
    pub fn find(&self, id: InvocationId) -> Option<Slot> {
        self.by_id.find(hash(id), |(it, _)| *it == id).map(|(_, slot)| *slot)
    }

    pub fn get(&self, slot: Slot) -> Option<&Invocation> {
        self.slab.get(slot)
    }

    #[cfg(test)]
    pub(super) fn is_vacant(&self) -> bool {
        self.slab.is_empty() && self.by_id.is_empty() && self.calls == 0
    }

    /// Keeps an invocation that is not open until it [enters](Self::enter).
    #[inline]
    pub(super) fn keep(&mut self, invocation: Invocation) -> Slot {
        self.slab.insert(invocation)
    }

    /// Drops one that has not entered.
    pub(super) fn discard(&mut self, slot: Slot) {
        self.slab.remove(slot);
    }

    pub(super) fn enter(&mut self, slot: Slot) {
        let invocation = &mut self.slab[slot];
        let id = invocation.request.id();
        if !self.strikes.is_empty()
            && let Some(crews) = self.strikes.remove(&id)
        {
            invocation.rare().past.diverged = crews;
        }
        self.waiting += usize::from(invocation.is_waiting);
        if invocation.takes_room() {
            self.calls += 1;
            self.large_bytes += large_bytes(&invocation.request);
        }
        self.by_id.entry(hash(id), |(it, _)| *it == id, |(it, _)| hash(*it)).insert((id, slot));
    }

    #[inline]
    pub(super) fn insert(&mut self, invocation: Invocation) -> Slot {
        let slot = self.keep(invocation);
        self.enter(slot);
        slot
    }

    #[inline]
    pub(super) fn remove(&mut self, id: InvocationId) -> Option<(Slot, Invocation)> {
        let ((_, slot), _) = self.by_id.find_entry(hash(id), |(it, _)| *it == id).ok()?.remove();
        self.free_room_of(slot);
        let invocation = self.slab.remove(slot)?;
        self.waiting -= usize::from(invocation.is_waiting);
        Some((slot, invocation))
    }

    /// Returns false unless it is an open call that was not marked before.
    pub(super) fn mark_waiting(&mut self, slot: Slot) -> bool {
        let had_room = self.free_room_of(slot);
        if had_room {
            self.slab[slot].is_waiting = true;
            self.waiting += 1;
        }
        had_room
    }

    #[inline]
    fn free_room_of(&mut self, slot: Slot) -> bool {
        let Some(call) = self.slab.get(slot).filter(|it| it.takes_room()) else { return false };
        self.calls -= 1;
        self.large_bytes -= large_bytes(&call.request);
        true
    }

    /// Shrinks the index after a burst, or each use of it would miss the cache. The slab reuses the
    /// slot that was freed last, so its size does not matter.
    pub(super) fn tighten(&mut self) {
        if let Some(size) = crate::tighter(self.by_id.capacity(), self.by_id.len()) {
            self.by_id.shrink_to(size, |(id, _)| hash(*id));
        }
    }
}

/// An invocation stays in its slot for as long as a queue, a run or a prelude has it.
impl Index<Slot> for Open {
    type Output = Invocation;

    #[inline]
    fn index(&self, slot: Slot) -> &Invocation {
        &self.slab[slot]
    }
}

impl IndexMut<Slot> for Open {
    #[inline]
    fn index_mut(&mut self, slot: Slot) -> &mut Invocation {
        &mut self.slab[slot]
    }
}

/// An ID begins with a hash already.
#[inline]
fn hash(id: InvocationId) -> u64 {
    u128::from_le_bytes(id.0) as u64
}
