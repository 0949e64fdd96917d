//! The sends that this shard has taken, and that have not ended.
//!
//! Most end in the entry that takes them. So they are read where they lie in that entry, and only
//! those that are left at its end become rows.

use bumpalo::Bump;
use bumpalo::collections::Vec as ArenaVec;
use twinrun_proto::Timestamp;
use twinrun_proto::disk::Damaged;
use twinrun_proto::proof::End;
use twinrun_proto::stream::{Epoch, SendId, StreamId};

use crate::context::Context;
use crate::in_place::{QueuedRef, SendRef, malformed, put_queued};
use crate::rows::{InLineKey, Parked, QueuedKey};
use crate::tables::Slot;

/// How many sends a busy shard's entry takes.
const USUAL_SENDS: usize = 48;

pub struct Queue<'e> {
    /// Taken by this entry: by stream, and then in order.
    fresh: ArenaVec<'e, (StreamId, ArenaVec<'e, Fresh<'e>>)>,
    /// The last of those that each entity has from each other.
    last_fresh: foldhash::HashMap<(&'e str, &'e str), SendId>,
    /// Sends of this entry that have one before them, and that no earlier one holds up.
    pub(super) in_turn: foldhash::HashSet<SendId>,
    /// The sends whose rows this entry has removed or parked.
    pub(super) removed_rows: ArenaVec<'e, (SendId, InLineKey<'e>)>,
}

struct Fresh<'e> {
    position: u64,
    /// `None` once it has left.
    send: Option<&'e SendRef<'e>>,
    /// The send between the same two entities that this entry took before it.
    before: Option<SendId>,
}

/// A send that is in the queue.
pub struct Received<'e> {
    pub id: SendId,
    pub send: &'e SendRef<'e>,
    /// `None` if it is not a row yet.
    slot: Option<Box<Slot<QueuedRef<'e>>>>,
}

impl Received<'_> {
    pub fn parked(&self) -> Option<&Parked> {
        self.row()?.parked.as_ref()
    }

    /// A decline or a failure would only recur. A divergence may be the fault of the machines.
    pub fn bounces_on(&self, end: &End) -> bool {
        self.send.bounce.is_some() && matches!(end, End::Declined { .. } | End::Failed { .. })
    }

    pub(super) fn is_row(&self) -> bool {
        self.slot.is_some()
    }

    fn row(&self) -> Option<&QueuedRef<'_>> {
        self.slot.as_ref()?.row.as_ref()
    }
}

impl<'e> Queue<'e> {
    pub fn new(arena: &'e Bump) -> Self {
        Self {
            fresh: ArenaVec::with_capacity_in(16, arena),
            last_fresh: Default::default(),
            in_turn: Default::default(),
            removed_rows: ArenaVec::new_in(arena),
        }
    }

    pub(super) fn arena(&self) -> &'e Bump {
        self.fresh.bump()
    }

    #[inline]
    pub fn push(&mut self, id: SendId, send: SendRef<'e>) {
        let SendId { stream, position } = id;
        if self.last_fresh.is_empty() {
            self.last_fresh.reserve(USUAL_SENDS);
        }
        let before = has_order(id, &send)
            .then(|| self.last_fresh.insert((send.to, send.from), id))
            .flatten();
        let arena = self.fresh.bump();
        let at = self.fresh.iter().rposition(|(id, _)| *id == stream).unwrap_or_else(|| {
            self.fresh.push((stream, ArenaVec::with_capacity_in(4, arena)));
            self.fresh.len() - 1
        });
        self.fresh[at].1.push(Fresh { position, send: Some(arena.alloc(send)), before });
    }

    /// `None` unless this entry took the send.
    pub(super) fn fresh_before(&mut self, id: SendId) -> Option<Option<SendId>> {
        Some(self.find_fresh(id)?.before)
    }

    #[inline]
    pub fn find(&mut self, cx: &mut Context, id: SendId) -> Result<Option<Received<'e>>, Damaged> {
        match self.find_fresh(id).and_then(|fresh| fresh.send) {
            Some(send) => Ok(Some(Received { id, send, slot: None })),
            None => self.find_row(cx, id),
        }
    }

    #[inline]
    pub fn remove(&mut self, cx: &mut Context, received: &Received) {
        match &received.slot {
            Some(slot) => {
                cx.tables.delete(slot);
                let (arena, Received { id, send, .. }) = (self.fresh.bump(), received);
                let (to, from) = (arena.alloc_str(send.to), arena.alloc_str(send.from));
                self.removed_rows.push((*id, InLineKey::Last { to, from }));
            }
            None => _ = self.find_fresh(received.id).map(|fresh| fresh.send = None),
        }
    }

    pub fn mark_parked(&mut self, cx: &mut Context, received: &Received, parked: Parked) {
        // A send that is tried again and parked for the same reason changes no row.
        if received.parked() != Some(&parked) {
            self.remove(cx, received);
            let since = received.row().map_or(cx.entry.at, |row| row.since);
            insert(cx, received.id, received.send, since, Some(&parked));
        }
    }

    pub fn finish_entry(&mut self, cx: &mut Context) {
        self.still_fresh().for_each(|(id, send)| insert(cx, id, send, cx.entry.at, None));
    }

    /// The sends that this entry has taken, and has neither ended nor parked.
    pub(super) fn still_fresh(&self) -> impl Iterator<Item = (SendId, &'e SendRef<'e>)> {
        self.fresh.iter().flat_map(|(stream, sends)| {
            sends.iter().filter_map(|fresh| Some((stream.at(fresh.position), fresh.send?)))
        })
    }

    #[inline]
    fn find_fresh(&mut self, id: SendId) -> Option<&mut Fresh<'e>> {
        let (_, sends) = self.fresh.iter_mut().find(|(stream, _)| *stream == id.stream)?;
        let at = sends.binary_search_by_key(&id.position, |fresh| fresh.position).ok()?;
        Some(&mut sends[at])
    }

    /// After a split, the row of a send to the other half counts as absent.
    fn find_row(&self, cx: &mut Context, id: SendId) -> Result<Option<Received<'e>>, Damaged> {
        let arena = self.fresh.bump();
        let slot = cx.tables.open_with(&QueuedKey(id), |row| {
            QueuedRef::read(arena.alloc_slice_copy(row), arena)
                .ok_or_else(|| malformed("a queued send"))
        })?;
        let send = slot.row.as_ref().map(|row| row.send).filter(|it| cx.layout().owns_name(it.to));
        Ok(send.map(|send| Received { id, send, slot: Some(slot.into()) }))
    }
}

fn insert(cx: &mut Context, id: SendId, send: &SendRef, since: Timestamp, parked: Option<&Parked>) {
    cx.tables.insert_with(&QueuedKey(id), |out| put_queued(id, send, since, parked, out));
}

/// Release 0.1 ran its sends in any order.
#[inline]
pub(super) fn has_order(id: SendId, send: &SendRef) -> bool {
    send.purpose.is_ordered() && id.stream.epoch != Epoch::RELEASED
}
