//! The sends that this shard has taken, and that have not ended.
//!
//! Most end in the entry that takes them. So they are read where they lie in that entry, and only
//! those that are left at its end become rows.

use std::cell::Cell;

use bumpalo::Bump;
use bumpalo::collections::Vec as ArenaVec;
use twinrun_proto::Timestamp;
use twinrun_proto::disk::{Damaged, Hasher};
use twinrun_proto::proof::End;
use twinrun_proto::stream::{Epoch, SendId, StreamId};

use super::by_shard::Places;
use crate::context::Context;
use crate::in_place::{Line, QueuedRef, SendRef, malformed, put_queued};
use crate::rows::{Parked, QueuedKey};
use crate::tables::Slot;

/// How many sends a busy shard's entry takes, and how many of them from one stream.
const USUAL_SENDS: usize = 100;
const USUAL_BATCH_SENDS: usize = 16;

pub struct Queue<'e> {
    /// Taken by this entry: by stream, and then in order.
    fresh: ArenaVec<'e, (StreamId, ArenaVec<'e, &'e Fresh<'e>>)>,
    /// Where each shard's latest stream is among those.
    places: Places,
    /// The last of those in each line.
    last_fresh: foldhash::HashMap<Line<'e>, &'e Fresh<'e>>,
    /// Sends of this entry that have one before them, and that no earlier one holds up.
    pub(super) in_turn: foldhash::HashSet<SendId>,
    /// The sends whose rows this entry has removed or parked.
    pub(super) removed_rows: ArenaVec<'e, (SendId, Line<'e>)>,
    hasher: Hasher,
}

/// A send that this entry has taken.
pub(super) struct Fresh<'e> {
    pub id: SendId,
    pub send: SendRef<'e>,
    pub line: Line<'e>,
    /// The send in that line that this entry took before it.
    pub before: Cell<Option<&'e Fresh<'e>>>,
    has_left: Cell<bool>,
}

/// A send that is in the queue.
pub struct Received<'e> {
    pub id: SendId,
    pub send: &'e SendRef<'e>,
    place: Place<'e>,
}

enum Place<'e> {
    Entry(&'e Fresh<'e>),
    Row(Box<Slot<QueuedRef<'e>>>),
}

impl<'e> Received<'e> {
    pub fn parked(&self) -> Option<&Parked> {
        self.row()?.parked.as_ref()
    }

    /// A decline or a failure would only recur. A divergence may be the fault of the machines.
    pub fn bounces_on(&self, end: &End) -> bool {
        self.send.bounce.is_some() && matches!(end, End::Declined { .. } | End::Failed { .. })
    }

    /// `None` once it is a row.
    pub(super) fn fresh(&self) -> Option<&'e Fresh<'e>> {
        if let Place::Entry(fresh) = self.place { Some(fresh) } else { None }
    }

    fn row(&self) -> Option<&QueuedRef<'_>> {
        if let Place::Row(slot) = &self.place { slot.row.as_ref() } else { None }
    }
}

impl<'e> Queue<'e> {
    pub fn new(arena: &'e Bump, hasher: Hasher) -> Self {
        Self {
            fresh: ArenaVec::with_capacity_in(16, arena),
            places: Places::default(),
            last_fresh: Default::default(),
            in_turn: Default::default(),
            removed_rows: ArenaVec::new_in(arena),
            hasher,
        }
    }

    pub(super) fn arena(&self) -> &'e Bump {
        self.fresh.bump()
    }

    #[inline]
    pub fn push(&mut self, id: SendId, send: SendRef<'e>) {
        let (arena, (before, has_left)) = (self.arena(), Default::default());
        let line = Line::of(&send, self.hasher, arena);
        let fresh = &*arena.alloc(Fresh { id, send, line, before, has_left });
        if self.last_fresh.is_empty() {
            self.last_fresh.reserve(USUAL_SENDS);
        }
        if has_order(id, &fresh.send) {
            fresh.before.set(self.last_fresh.insert(line, fresh));
        }
        let place = self.place_of(id.stream).unwrap_or_else(|| {
            self.places.set(id.stream.from, self.fresh.len());
            self.fresh.push((id.stream, ArenaVec::with_capacity_in(USUAL_BATCH_SENDS, arena)));
            self.fresh.len() - 1
        });
        self.fresh[place].1.push(fresh);
    }

    #[inline]
    pub fn find(&mut self, cx: &mut Context, id: SendId) -> Result<Option<Received<'e>>, Damaged> {
        match self.find_fresh(id).filter(|fresh| !fresh.has_left.get()) {
            Some(fresh) => Ok(Some(Received { id, send: &fresh.send, place: Place::Entry(fresh) })),
            None => self.find_row(cx, id),
        }
    }

    #[inline]
    pub fn remove(&mut self, cx: &mut Context, received: &Received) {
        match &received.place {
            Place::Row(slot) => {
                cx.tables.delete(slot);
                let line = Line::of(received.send, self.hasher, self.arena());
                self.removed_rows.push((received.id, line));
            }
            Place::Entry(fresh) => fresh.has_left.set(true),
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
        self.still_fresh().for_each(|it| insert(cx, it.id, &it.send, cx.entry.at, None));
    }

    /// The sends that this entry has taken, and has neither ended nor parked.
    pub(super) fn still_fresh(&self) -> impl Iterator<Item = &'e Fresh<'e>> {
        let all = self.fresh.iter().flat_map(|(_, sends)| sends.iter().copied());
        all.filter(|fresh| !fresh.has_left.get())
    }

    /// `None` unless this entry took the send. It may have left since.
    #[inline]
    pub(super) fn find_fresh(&self, id: SendId) -> Option<&'e Fresh<'e>> {
        let (_, sends) = &self.fresh[self.place_of(id.stream)?];
        // A stream's positions seldom have a gap.
        let likely = id.position.checked_sub(sends[0].id.position)? as usize;
        let search = || sends.binary_search_by_key(&id.position, |it| it.id.position).ok();
        match sends.get(likely) {
            Some(fresh) if fresh.id.position == id.position => Some(fresh),
            _ => Some(sends[search()?]),
        }
    }

    #[inline]
    fn place_of(&self, stream: StreamId) -> Option<usize> {
        let latest = self.places.get(stream.from).filter(|at| self.fresh[*at].0 == stream);
        latest.or_else(|| self.fresh.iter().position(|(id, _)| *id == stream))
    }

    /// After a split, the row of a send to the other half counts as absent.
    fn find_row(&self, cx: &mut Context, id: SendId) -> Result<Option<Received<'e>>, Damaged> {
        let arena = self.fresh.bump();
        let slot = cx.tables.open_with(&QueuedKey(id), |row| {
            QueuedRef::read(arena.alloc_slice_copy(row), arena)
                .ok_or_else(|| malformed("a queued send"))
        })?;
        let send = slot.row.as_ref().map(|row| row.send).filter(|it| cx.layout().owns_name(it.to));
        Ok(send.map(|send| Received { id, send, place: Place::Row(slot.into()) }))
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
