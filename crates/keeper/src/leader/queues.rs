//! The invocations that a leader has open, and whose turn it is on each entity.

use std::collections::VecDeque;

use smallvec::SmallVec;
use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::outcome::Member;
use twinrun_proto::proof::Proof;
use twinrun_proto::request::{Purpose, Request};
use twinrun_proto::tape::{Event, Tape};
use twinrun_proto::worker::{Run, StepSpec};
use twinrun_proto::{Entity, InvocationId, Moment, Seal, ShardId, Timestamp, limits};

use crate::lane::{Asker, Context};
use crate::machine::entry::Candidate;
use crate::machine::rows::{HoldKey, StrikesKey};
use crate::machine::{Tables, WARM_KEYS};
use crate::{Map, Set, tighten};
use twinrun_scheduler::{Crew, Job, Past, Prelude, Ticket};

/// The most steps in one run. It bounds how long a run keeps a worker's thread.
const LONGEST_RUN: usize = 1024;

pub type Ids = SmallVec<[InvocationId; 2]>;

pub struct Invocation {
    pub request: Request,
    pub warrant: Option<Proof>,
    /// The clients that wait for it, each with the seal of the request that it sent.
    pub askers: SmallVec<[(Asker, Seal); 1]>,
    pub arrived: Moment,
    /// When it joined its entity's queue, which is after any prelude.
    pub queued: Moment,
    pub past: Past,
    /// The tape of its prelude, and who recorded that.
    pub prelude: Option<(Tape, Member)>,
    /// It has issued an inline effect. From then on its entity's hold schedules it, not the queue.
    pub is_suspended: bool,
    /// The time of the last event on the logged tape that it was last resumed on.
    pub resumable_since: Option<Timestamp>,
}

impl Invocation {
    pub fn new(request: Request, warrant: Option<Proof>, arrived: Moment) -> Self {
        let (askers, past) = Default::default();
        Self {
            request,
            warrant,
            askers,
            arrived,
            queued: arrived,
            past,
            prelude: None,
            is_suspended: false,
            resumable_since: None,
        }
    }

    pub fn candidate(&self) -> Candidate {
        let retried = !self.past.diverged.is_empty();
        Candidate { subject: self.request.subject.clone(), warrant: self.warrant, retried }
    }

    /// A retry needs a crew chosen for it, and only a first probe is shared. A repair may be called
    /// off, which would void any steps after it.
    fn runs_alone(&self) -> bool {
        !self.past.diverged.is_empty()
            || self.past.casualties > 1
            || matches!(self.request.subject.purpose(), Some(Purpose::Repair(_)))
    }

    /// The seal of its entity's type and its handler.
    fn kind(&self) -> Seal {
        Seal::of(&(self.request.subject.entity.kind(), &self.request.handler))
    }
}

struct Queue {
    waiting: VecDeque<InvocationId>,
    is_running: bool,
    /// The most steps in its next run. It shrinks when copies stop runs early.
    stride: usize,
}

impl Default for Queue {
    fn default() -> Self {
        Self { waiting: VecDeque::new(), is_running: false, stride: LONGEST_RUN }
    }
}

pub struct Queues {
    next_ticket: Ticket,
    /// From admission until the proof of its end.
    pub open: Map<InvocationId, Box<Invocation>>,
    queues: Map<Entity, Queue>,
    /// Entities that may be able to start a run.
    ready: Vec<Entity>,
    runs: Map<u64, (Entity, Ids)>,
    preludes: Map<u64, InvocationId>,
    /// Handlers whose last invocation had a prelude. Their next one starts with it, and so saves the
    /// round trip in which a crew would find that out.
    with_prelude: Set<Seal>,
    /// Logged divergences of invocations that are not open.
    strikes: Map<InvocationId, Vec<Crew>>,
}

impl Queues {
    /// Resumes every suspended invocation, whether or not its client comes back.
    pub fn load(
        cx: &Context,
        tables: &mut Tables,
        shard: ShardId,
        term: u64,
    ) -> Result<Self, Damaged> {
        let strikes = tables.all::<StrikesKey>()?.map(|row| (row.id, row.crews)).collect();
        let (open, queues, ready, runs, preludes, with_prelude) = Default::default();
        let next_ticket = Ticket { shard, term, number: 0 };
        let mut this =
            Self { next_ticket, open, queues, ready, runs, preludes, with_prelude, strikes };
        for hold in tables.all::<HoldKey>()? {
            let Some(suspended) = hold.suspended else { continue };
            let id = suspended.request.subject.id();
            let mut invocation =
                Invocation::new(suspended.request, suspended.warrant, cx.now.moment);
            invocation.past.diverged = this.strikes.remove(&id).unwrap_or_default();
            invocation.is_suspended = true;
            this.open.insert(id, Box::new(invocation));
            this.wake(hold.entity);
        }
        Ok(this)
    }

    pub fn waiting_for(&self, entity: &Entity) -> usize {
        self.queues.get(entity).map_or(0, |queue| queue.waiting.len())
    }

    /// How many invocations this one would wait among, outside any entity's queue.
    pub fn preludes_beside(&self, invocation: &Invocation) -> usize {
        let is_crowded = self.preludes.len() > LONGEST_RUN && self.has_prelude(invocation);
        if is_crowded { self.preludes.len() } else { 0 }
    }

    pub fn admit(&mut self, cx: &mut Context, id: InvocationId, mut invocation: Invocation) {
        if !self.strikes.is_empty() {
            invocation.past.diverged = self.strikes.remove(&id).unwrap_or_default();
        }
        if self.has_prelude(&invocation) {
            self.open.insert(id, Box::new(invocation));
            self.start_prelude(cx, id);
        } else {
            self.enqueue(id, &invocation.request.subject.entity);
            self.open.insert(id, Box::new(invocation));
        }
    }

    /// Closes an invocation that has no outcome, so that it may come again.
    pub fn dismiss(&mut self, id: InvocationId) -> Option<Box<Invocation>> {
        let mut invocation = self.open.remove(&id)?;
        if !invocation.past.diverged.is_empty() {
            self.strikes.insert(id, std::mem::take(&mut invocation.past.diverged));
        }
        Some(invocation)
    }

    pub fn start_prelude(&mut self, cx: &mut Context, id: InvocationId) {
        let ticket = self.take_ticket();
        let Some(invocation) = self.open.get(&id) else { return };
        let (request, past) = (invocation.request.clone(), invocation.past.clone());
        cx.scheduler.run_prelude(Prelude { ticket, request, past });
        self.preludes.insert(ticket.number, id);
    }

    pub fn take_prelude(&mut self, ticket: Ticket) -> Option<InvocationId> {
        self.preludes.remove(&ticket.number)
    }

    pub fn finish_prelude(&mut self, now: Moment, id: InvocationId, by: Member, tape: Tape) {
        let Some(invocation) = self.open.get_mut(&id) else { return };
        // It has survived its probe, so what took down the worker was not its prelude.
        (invocation.queued, invocation.past.casualties) = (now, 0);
        if tape.events.is_empty() {
            self.with_prelude.remove(&invocation.kind());
        }
        invocation.prelude = Some((tape, by));
        let entity = invocation.request.subject.entity.clone();
        self.enqueue(id, &entity);
    }

    pub fn learn_of_prelude(&mut self, id: InvocationId) {
        self.with_prelude.extend(self.open.get(&id).map(|invocation| invocation.kind()));
    }

    pub fn take_run(&mut self, ticket: Ticket) -> Option<(Entity, Ids)> {
        self.runs.remove(&ticket.number)
    }

    /// Ends an entity's run. The `untried` steps keep their place at the front of its queue.
    /// `stopped_after` is how many steps ran, if the copies chose to stop early.
    pub fn end_run(
        &mut self,
        entity: Entity,
        untried: &[InvocationId],
        stopped_after: Option<usize>,
    ) {
        let Some(queue) = self.queues.get_mut(&entity) else { return };
        queue.is_running = false;
        queue.stride = (stopped_after.unwrap_or(queue.stride) * 2).clamp(1, LONGEST_RUN);
        let is_queued = |id: &&InvocationId| self.open.get(id).is_some_and(|i| !i.is_suspended);
        for id in untried.iter().rev().filter(is_queued) {
            queue.waiting.push_front(*id);
        }
        if queue.waiting.is_empty() && untried.is_empty() {
            self.queues.remove(&entity);
        } else {
            self.ready.push(entity);
        }
    }

    pub fn wake(&mut self, entity: Entity) {
        self.queues.entry(entity.clone()).or_default();
        self.ready.push(entity);
    }

    pub fn has_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    /// Starts a run on each entity that can have one.
    pub fn dispatch(&mut self, cx: &mut Context, tables: &mut Tables) -> Result<(), Damaged> {
        let mut ready = std::mem::take(&mut self.ready);
        for entities in ready.chunks(WARM_KEYS) {
            tables.warm(Table::State, entities.iter().map(|entity| entity.as_str().as_bytes()));
            entities.iter().try_for_each(|entity| self.start_run(cx, tables, entity.clone()))?;
        }
        ready.clear();
        self.ready = ready;
        tighten(&mut self.open);
        tighten(&mut self.queues);
        tighten(&mut self.runs);
        tighten(&mut self.preludes);
        Ok(())
    }

    fn start_run(
        &mut self,
        cx: &mut Context,
        tables: &mut Tables,
        entity: Entity,
    ) -> Result<(), Damaged> {
        let ticket = self.take_ticket();
        let Some(queue) = self.queues.get_mut(&entity).filter(|queue| !queue.is_running) else {
            return Ok(());
        };
        let (mut resumed, mut build) = (None, None);
        let ids = match tables.hold(&entity)? {
            None => queue.take_run(&self.open),
            Some(hold) => match hold.suspended {
                Some(suspended) if suspended.awaits.is_some() => Ids::new(),
                Some(suspended) => {
                    let id = suspended.request.subject.id();
                    if let Some(invocation) = self.open.get_mut(&id) {
                        invocation.resumable_since = Some(suspended.tape.latest_reading());
                    }
                    (resumed, build) = (Some(suspended.tape), Some(suspended.build));
                    Ids::from_slice(&[id])
                }
                None => {
                    let is_repair = |id: &_| hold.admits(&self.open[id].request.subject);
                    let repair = queue.waiting.iter().position(is_repair);
                    repair.and_then(|at| queue.waiting.remove(at)).into_iter().collect()
                }
            },
        };
        let Some(first) = ids.first().and_then(|id| self.open.get(id)) else {
            if queue.waiting.is_empty() {
                self.queues.remove(&entity);
            }
            return Ok(());
        };
        queue.is_running = true;

        let mut recorders = SmallVec::new();
        let step = |(at, id): (usize, &InvocationId)| {
            let Invocation { request, prelude, .. } = &*self.open[id];
            let is_resumed = resumed.is_some();
            let tape = resumed.take().or_else(|| {
                let (tape, recorder) = prelude.as_ref()?;
                recorders.push((at as u32, *recorder));
                Some(tape.clone())
            });
            StepSpec { request: request.clone(), tape: tape.map(Box::new), resumed: is_resumed }
        };
        let steps = ids.iter().enumerate().map(step).collect();
        let run = Run { record: tables.record(&entity)?.row, steps };
        cx.scheduler.run(Job {
            ticket,
            run,
            past: Past { build, ..first.past.clone() },
            recorders,
        });
        self.runs.insert(ticket.number, (entity, ids));
        Ok(())
    }

    fn enqueue(&mut self, id: InvocationId, entity: &Entity) {
        let queue = self.queues.entry(entity.clone()).or_default();
        queue.waiting.push_back(id);
        if !queue.is_running {
            self.ready.push(entity.clone());
        }
    }

    fn has_prelude(&self, invocation: &Invocation) -> bool {
        !self.with_prelude.is_empty() && self.with_prelude.contains(&invocation.kind())
    }

    fn take_ticket(&mut self) -> Ticket {
        self.next_ticket.number += 1;
        self.next_ticket
    }
}

impl Queue {
    fn take_run(&mut self, open: &Map<InvocationId, Box<Invocation>>) -> Ids {
        let (mut ids, mut bytes) = (Ids::new(), 0);
        while let Some(id) = self.waiting.front()
            && ids.len() < self.stride
            && bytes < limits::BATCH_BYTES
        {
            let invocation = &open[id];
            let is_alone = invocation.runs_alone();
            let differs = |first| open[first].past.casualties != invocation.past.casualties;
            if ids.first().is_some_and(|first| is_alone || differs(first)) {
                break;
            }
            let events = invocation.prelude.iter().flat_map(|(tape, _)| &tape.events);
            bytes += invocation.request.body.len() + events.map(Event::size).sum::<usize>();
            ids.extend(self.waiting.pop_front());
            if is_alone {
                break;
            }
        }
        ids
    }
}
