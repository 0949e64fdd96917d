//! The invocations whose preludes are at a worker, and the handlers that are known to have one.

use std::sync::Arc;

use twinrun_proto::outcome::Member;
use twinrun_proto::tape::Tape;
use twinrun_proto::{BuildId, Moment, Seal, ShardId};
use twinrun_scheduler::{Prelude, Recording, Scheduler, Ticket};

use super::{Queues, Room, Slot};
use crate::leader::invocation::{Class, Invocation};
use crate::{Map, Set};

#[derive(Default)]
pub struct Preludes {
    /// By the number of their tickets.
    pub(super) running: Map<u64, (Slot, Option<Class>)>,
    started: u64,
    /// Handlers whose last invocation had a prelude. Their next one starts with it, and so saves the
    /// round trip in which a crew would find that out.
    kinds: Set<Seal>,
}

impl Preludes {
    /// Whether invocations of this [kind](twinrun_proto::encoded_request::EncodedRequest::kind)
    /// start with one.
    #[inline]
    pub fn is_expected(&self, kind: impl FnOnce() -> Seal) -> bool {
        !self.kinds.is_empty() && self.kinds.contains(&kind())
    }

    pub(super) fn start(
        &mut self,
        (shard, term): (ShardId, u64),
        slot: Slot,
        invocation: &mut Invocation,
        room: &mut Room,
        scheduler: &mut Scheduler,
    ) {
        self.started += 1;
        let class = invocation.sender.map(|sender| sender.class);
        invocation.is_away = class.is_some();
        class.inspect(|class| room.0[*class as usize] -= 1);
        let (ticket, request) =
            (Ticket { shard, term, number: self.started }, invocation.request.clone());
        scheduler.run_prelude(Prelude { ticket, request, past: invocation.past() });
        self.running.insert(ticket.number, (slot, class));
    }
}

impl Queues {
    pub fn start_prelude(&mut self, scheduler: &mut Scheduler, slot: Slot) {
        self.preludes.start(self.office, slot, &mut self.open[slot], &mut self.room, scheduler);
    }

    /// `None` if its invocation has been closed meanwhile.
    pub fn take_prelude(&mut self, ticket: Ticket) -> Option<Slot> {
        let (slot, class) = self.preludes.running.remove(&ticket.number)?;
        class.inspect(|class| self.room.0[*class as usize] += 1);
        self.open.get(slot).map(|_| slot)
    }

    pub fn learn_of_prelude(&mut self, slot: Slot) {
        self.preludes.kinds.insert(self.open[slot].request.kind());
    }

    pub fn finish_prelude(
        &mut self,
        now: Moment,
        slot: Slot,
        (by, build): (Member, BuildId),
        tape: Tape,
    ) {
        let invocation = &mut self.open[slot];
        invocation.queued = now;
        if invocation.past().casualties > 0 {
            // It has survived its probe, so what took down the worker was not its prelude.
            invocation.rare().past.casualties = 0;
        }
        if tape.events.is_empty() {
            self.preludes.kinds.remove(&invocation.request.kind());
        }
        invocation.prelude = Some(Arc::new(Recording::Prelude { tape, by, build }));
        self.come_back(slot);
    }
}
