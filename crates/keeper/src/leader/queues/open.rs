//! The slab of a leader's invocations.
//!
//! An invocation is found by its ID only when something outside names it. Queues, runs and preludes
//! hold its slot, which names nothing once it is closed.

use std::ops::{Index, IndexMut};

use hashbrown::HashTable;
use twinrun_proto::InvocationId;
use twinrun_proto::encoded_request::EncodedRequest;
use twinrun_proto::outcome::Crew;

use super::slab::Slab;
use crate::Map;
use crate::leader::invocation::Invocation;

slotmap::new_key_type! {
    pub struct Slot;
}

/// From admission until the proof of their end.
#[derive(Default)]
pub struct Open {
    /// It also holds the sends that wait in memory for their turn, which are not open yet.
    slab: Slab<Slot, Invocation>,
    by_id: HashTable<(InvocationId, Slot)>,
    /// Logged divergences of invocations that are not open.
    pub(super) strikes: Map<InvocationId, Vec<Crew>>,
}

impl Open {
    pub fn len(&self) -> usize {
        self.by_id.len()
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

    #[inline]
    pub(super) fn prefetch(&self, slot: Slot) {
        self.slab.prefetch(slot);
    }

    /// Of the open ones, in no special order.
    pub fn requests(&self) -> impl Iterator<Item = &EncodedRequest> {
        self.by_id.iter().map(|(_, slot)| &self.slab[*slot].request)
    }

    #[cfg(test)]
    pub(super) fn is_vacant(&self) -> bool {
        self.slab.is_empty() && self.by_id.is_empty()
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
        Some((slot, self.slab.remove(slot)?))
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
