//! The invocations whose preludes are at a worker, and the handlers that are known to have one.
//!
//! Each handler has its own room for the preludes of sends, so one whose lookups are slow holds up
//! no other.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use twinrun_proto::outcome::Member;
use twinrun_proto::tape::Tape;
use twinrun_proto::view::View;
use twinrun_proto::{BuildId, Moment, Seal, ShardId};
use twinrun_scheduler::{Prelude, Recording, Scheduler, Ticket};

use super::open::Open;
use super::queue::LONGEST_RUN;
use super::{Queues, Slot};
use crate::leader::invocation::Class;
use crate::{Map, Set};

/// A handler, and the class of its sends. Clients' calls have none.
type LineId = (Seal, Option<Class>);

pub struct Preludes {
    office: (ShardId, u64),
    /// By class: how many sends of one handler may be in their preludes.
    limits: [usize; 2],
    /// By the number of their tickets.
    pub(super) running: Map<u64, (Slot, LineId)>,
    lines: BTreeMap<LineId, Line>,
    started: u64,
    /// Handlers whose last invocation had a prelude. Their next one starts with it, and so saves the
    /// round trip in which a crew would find that out.
    kinds: Set<Seal>,
}

#[derive(Default)]
struct Line {
    running: usize,
    /// Sends that wait for room, or for their handler to be resumed. Some may have been closed.
    waiting: VecDeque<Slot>,
}

impl Preludes {
    pub fn new(office: (ShardId, u64), limits: [usize; 2]) -> Self {
        let (running, lines, started, kinds) = Default::default();
        Self { office, limits, running, lines, started, kinds }
    }

    /// Whether invocations of this [kind](twinrun_proto::encoded_request::EncodedRequest::kind)
    /// start with one.
    #[inline]
    pub fn is_expected(&self, kind: impl FnOnce() -> Seal) -> bool {
        !self.kinds.is_empty() && self.kinds.contains(&kind())
    }

    /// How many calls of this kind are in their preludes, or 0 if the shard has few preludes.
    #[inline]
    pub fn crowd(&self, kind: impl FnOnce() -> Seal) -> usize {
        let line = (self.running.len() > LONGEST_RUN).then(|| self.lines.get(&(kind(), None)));
        line.flatten().map_or(0, |line| line.running)
    }

    /// Whether an invocation's prelude is yet to be given to the scheduler.
    pub(super) fn is_waiting(&self, slot: Slot) -> bool {
        self.lines.values().any(|line| line.waiting.contains(&slot))
    }

    pub(super) fn start(
        &mut self,
        slot: Slot,
        open: &mut Open,
        view: &View,
        scheduler: &mut Scheduler,
    ) {
        let invocation = &mut open[slot];
        let class = invocation.sender.map(|sender| sender.class);
        invocation.is_away = class.is_some();
        let id = (invocation.request.kind(), class);
        self.lines.entry(id).or_default().waiting.push_back(slot);
        self.advance(id, open, view, scheduler);
    }

    /// Starts those whose handler has been resumed.
    pub(super) fn advance_all(&mut self, open: &Open, view: &View, scheduler: &mut Scheduler) {
        let waiting = self.lines.iter().filter(|(_, line)| !line.waiting.is_empty());
        for id in waiting.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.advance(id, open, view, scheduler);
        }
    }

    fn advance(&mut self, id: LineId, open: &Open, view: &View, scheduler: &mut Scheduler) {
        let Some(line) = self.lines.get_mut(&id) else { return };
        let (shard, term) = self.office;
        let limit = id.1.map_or(usize::MAX, |class| self.limits[class as usize]);
        let may_go = |slot: &mut Slot| {
            !open.get(*slot).is_some_and(|it| it.sender.is_some() && it.is_paused(view))
        };
        while line.running < limit
            && let Some(slot) = line.waiting.pop_front_if(may_go)
        {
            let Some(invocation) = open.get(slot) else { continue };
            self.started += 1;
            line.running += 1;
            let (ticket, request) =
                (Ticket { shard, term, number: self.started }, invocation.request.clone());
            scheduler.run_prelude(Prelude { ticket, request, past: invocation.past() });
            self.running.insert(ticket.number, (slot, id));
        }
        if line.running == 0 && line.waiting.is_empty() {
            self.lines.remove(&id);
        }
    }
}

impl Queues {
    pub fn start_prelude(&mut self, scheduler: &mut Scheduler, slot: Slot) {
        self.preludes.start(slot, &mut self.open, &self.view, scheduler);
    }

    /// `None` if its invocation has been closed meanwhile.
    pub fn take_prelude(&mut self, scheduler: &mut Scheduler, ticket: Ticket) -> Option<Slot> {
        let (slot, id) = self.preludes.running.remove(&ticket.number)?;
        self.preludes.lines.entry(id).and_modify(|line| line.running -= 1);
        self.preludes.advance(id, &self.open, &self.view, scheduler);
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
