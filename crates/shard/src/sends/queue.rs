//! The sends that this shard has taken, and that have not ended.
//!
//! Most end in the entry that takes them. So they are read where they lie in that entry, and only
//! those that are left at its end become rows.

use bumpalo::Bump;
use bumpalo::collections::Vec as ArenaVec;
use twinrun_proto::Timestamp;
use twinrun_proto::disk::Damaged;
use twinrun_proto::proof::End;
use twinrun_proto::stream::{SendId, StreamId};

use crate::context::Context;
use crate::in_place::{QueuedRef, SendRef, malformed, put_queued};
use crate::rows::{Parked, QueuedKey};
use crate::tables::Slot;

pub struct Queue<'e> {
    /// Taken by this entry: by stream, and then in order.
    fresh: ArenaVec<'e, (StreamId, ArenaVec<'e, Fresh<'e>>)>,
}

struct Fresh<'e> {
    position: u64,
    /// `None` once it has left.
    send: Option<&'e SendRef<'e>>,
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

    fn row(&self) -> Option<&QueuedRef<'_>> {
        self.slot.as_ref()?.row.as_ref()
    }
}

impl<'e> Queue<'e> {
    pub fn new(arena: &'e Bump) -> Self {
        Self { fresh: ArenaVec::with_capacity_in(16, arena) }
    }

    #[inline]
    pub fn push(&mut self, SendId { stream, position }: SendId, send: SendRef<'e>) {
        let arena = self.fresh.bump();
        let at = self.fresh.iter().rposition(|(id, _)| *id == stream).unwrap_or_else(|| {
            self.fresh.push((stream, ArenaVec::with_capacity_in(4, arena)));
            self.fresh.len() - 1
        });
        self.fresh[at].1.push(Fresh { position, send: Some(arena.alloc(send)) });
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
            Some(slot) => cx.tables.delete(slot),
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
        for (stream, sends) in &self.fresh {
            for Fresh { position, send } in sends {
                send.inspect(|send| insert(cx, stream.at(*position), send, cx.entry.at, None));
            }
        }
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
