//! The invocations that a leader has open, and whose turn it is on each entity.
//!
//! A client's call is open from its admission. A send is opened only when its turn comes, and only so
//! many are at the workers at once, so no number of sends can swamp a shard or take clients' room.

use std::collections::{BTreeSet, VecDeque};

use smallvec::SmallVec;
use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::limits::BATCH_BYTES;
use twinrun_proto::outcome::{Crew, Member};
use twinrun_proto::request::{Purpose, Request};
use twinrun_proto::stream::{Epoch, PendingSend, SendId};
use twinrun_proto::tape::Tape;
use twinrun_proto::worker::{Run, StepSpec};
use twinrun_proto::{Entity, InvocationId, Moment, Name, Seal, ShardId};
use twinrun_scheduler::{Job, Past, Prelude, RunEnded, Scheduler, Ticket};
use twinrun_shard::rows::{HoldKey, Parked, Queued, QueuedKey, Retry, StrikesKey};
use twinrun_shard::split::Layout;
use twinrun_shard::{Tables, WARM_KEYS};

use super::invocation::{Class, Invocation, LARGE_BYTES, Sender, kind};
use super::queue::{LONGEST_RUN, Opener, Queue, Steps, WaitingSend};
use super::runs::{Input, Output, Running};
use super::sends::Guesser;
use crate::env::Env;
use crate::{Map, Set, tighten};

/// A send is kept in memory only if it is small and will run soon. Any other is read from its row.
const FRESH_SENDS: usize = 2 * LONGEST_RUN;
/// Direct sends may have one in so many of the limit on open calls at the workers.
const DIRECT_SHARE: usize = 4;
/// No run on a large state starts while this much is at the workers or on its way to the replicas, so
/// that small calls never queue behind more.
const BYTES_IN_FLIGHT: usize = 2 * BATCH_BYTES;
/// How many waiting entities one flush looks at, which bounds how long it keeps the lane.
const STARVED_AT_A_TIME: usize = 4096;

pub struct Queues {
    pub open: Open,
    /// As it was when this leader took office. A change of the shard's slots ends its term.
    layout: Layout,
    queues: Map<Entity, Queue>,
    /// Entities that may be able to start a run.
    ready: Vec<Entity>,
    /// By class: entities whose next send waits for room, longest first.
    starved: [VecDeque<Entity>; 2],
    background_limit: usize,
    /// Entities with a large state that wait for the shard to have room, longest first.
    awaiting_bytes: VecDeque<Entity>,
    /// What the runs on large states may write, and what is logged and not yet proven.
    running_bytes: usize,
    unproven_bytes: usize,
    /// As of the last dispatch.
    paused_handlers: BTreeSet<Name>,
    with_paused_sends: Vec<Entity>,
    runs: Map<u64, Running>,
    /// The sends of the run that is ending which will run again before any others.
    keeping_place: Vec<InvocationId>,
}

/// From admission until the proof of their end.
pub struct Open {
    invocations: Map<InvocationId, Box<Invocation>>,
    /// How many of them are sends that run in order.
    sends: usize,
    /// The size of the large bodies of clients' calls, together.
    large_bytes: usize,
    /// By class: how many more sends may be in runs and preludes. A retried prelude may overdraw it.
    room: [isize; 2],
    next_ticket: Ticket,
    preludes: Map<u64, (InvocationId, Option<Class>)>,
    /// Handlers whose last invocation had a prelude. Their next one starts with it, and so saves the
    /// round trip in which a crew would find that out.
    with_prelude: Set<Seal>,
    /// Logged divergences of invocations that are not open.
    strikes: Map<InvocationId, Vec<Crew>>,
}

impl Queues {
    /// Resumes every suspended invocation, whether or not its client comes back. `limit` is how many
    /// of clients' calls the shard may have open.
    pub fn load(
        now: Moment,
        tables: &mut Tables,
        (shard, term): (ShardId, u64),
        limit: usize,
    ) -> Result<Self, Damaged> {
        let open = Open {
            invocations: Map::default(),
            sends: 0,
            large_bytes: 0,
            room: [limit.div_ceil(DIRECT_SHARE) as isize, 0],
            next_ticket: Ticket { shard, term, number: 0 },
            preludes: Map::default(),
            with_prelude: Set::default(),
            strikes: tables.all::<StrikesKey>()?.map(|row| (row.id, row.crews)).collect(),
        };
        let layout = Layout::clone(&*tables.layout()?);
        let mut this = Self {
            open,
            layout,
            queues: Map::default(),
            ready: Vec::new(),
            starved: Default::default(),
            background_limit: 0,
            awaiting_bytes: VecDeque::new(),
            running_bytes: 0,
            unproven_bytes: 0,
            paused_handlers: BTreeSet::new(),
            with_paused_sends: Vec::new(),
            runs: Map::default(),
            keeping_place: Vec::new(),
        };
        for hold in tables.all::<HoldKey>()? {
            let Some(suspended) = hold.suspended else { continue };
            let id = suspended.request.subject.id();
            let invocation = Invocation::new(suspended.request, None, now);
            this.open.insert(id, Box::new(Invocation { is_suspended: true, ..invocation }));
            this.wake(hold.entity);
        }
        Ok(this)
    }

    pub fn calls_waiting_for(&self, entity: &Entity) -> usize {
        self.queues.get(entity).map_or(0, |queue| queue.calls.len())
    }

    /// How many invocations this one would wait among, outside any entity's queue.
    pub fn preludes_beside(&self, request: &Request) -> usize {
        let preludes = self.open.preludes.len();
        if preludes > LONGEST_RUN && self.open.has_prelude(request) { preludes } else { 0 }
    }

    /// Opens a client's call.
    pub fn admit(&mut self, scheduler: &mut Scheduler, id: InvocationId, call: Invocation) {
        if self.open.has_prelude(&call.request) {
            self.open.insert(id, Box::new(call));
            self.open.start_prelude(scheduler, id);
        } else {
            self.queue_of(&call.request.subject.entity).calls.push_back(id);
            self.open.insert(id, Box::new(call));
        }
    }

    /// Queues a send whose batch has just come. Returns false if it will be read from its row, for
    /// which the batch must be logged at once.
    pub fn add_fresh_send(&mut self, now: Moment, id: SendId, send: PendingSend) -> bool {
        // A new shard queues sends before it has the entities that they are for.
        if !self.layout.owns(&send.to) {
            return false;
        }
        let sender = Sender::of(&send);
        let is_kept = send.body.len() <= LARGE_BYTES
            && self.starved[sender.class as usize].is_empty()
            // Release 0.1 may have run it already, which the replicas find when they take the batch.
            && id.stream.epoch != Epoch::RELEASED;
        let queue = self.queue_of(&send.to);
        if matches!(send.purpose, Purpose::Repair(_)) {
            queue.sends.push_front((sender, WaitingSend::Stored(id)));
        } else if is_kept && queue.sends.len() < FRESH_SENDS {
            let invocation = Invocation::new(send.into_request(id), Some(sender), now);
            queue.sends.push_back((sender, WaitingSend::Fresh(Box::new(invocation))));
            return true;
        } else {
            queue.sends.push_back((sender, WaitingSend::Stored(id)));
        }
        false
    }

    pub fn add_stored_send(&mut self, Queued { id, send, .. }: Queued) {
        let waiting = (Sender::of(&send), WaitingSend::Stored(id));
        let sends = &mut self.queue_of(&send.to).sends;
        match send.purpose {
            Purpose::Repair(_) => sends.push_front(waiting),
            _ => sends.push_back(waiting),
        }
    }

    /// Closes an invocation whose end is logged.
    pub fn close(&mut self, id: InvocationId) -> Option<Box<Invocation>> {
        let invocation = self.open.invocations.remove(&id)?;
        self.open.sends -= usize::from(invocation.sender.is_some());
        self.open.large_bytes -= invocation.large_bytes();
        if invocation.is_away {
            let sends = &mut self.queue_of(&invocation.request.subject.entity).sends;
            sends.retain(|(_, send)| !matches!(send, WaitingSend::Open(it) if *it == id));
        }
        Some(invocation)
    }

    /// Closes an invocation that has no outcome, so that it may come again.
    pub fn dismiss(&mut self, id: InvocationId) -> Option<Box<Invocation>> {
        let mut invocation = self.close(id)?;
        if !invocation.past.diverged.is_empty() {
            self.open.strikes.insert(id, std::mem::take(&mut invocation.past.diverged));
        }
        Some(invocation)
    }

    /// Closes a client's call wherever it is, so that nothing more of it is logged. One that has issued
    /// an inline effect must go on, and stays.
    pub fn withdraw_call(&mut self, id: InvocationId) -> Option<Box<Invocation>> {
        self.open.strikes.remove(&id);
        self.open.get_mut(id).filter(|call| !call.is_suspended)?;
        let call = self.close(id)?;
        self.open.preludes.retain(|_, (prelude, _)| *prelude != id);
        let entity = &call.request.subject.entity;
        self.queue_of(entity).calls.retain(|waiting| *waiting != id);
        self.void_step(entity, id);
        Some(call)
    }

    /// Takes an invocation out of the run that has it, if any has yet to log it.
    fn void_step(&mut self, entity: &Entity, id: InvocationId) {
        for number in self.queues.get(entity).into_iter().flat_map(|queue| &queue.running) {
            if let Some(run) = self.runs.get_mut(number)
                && let Some(at) = run.ids.iter().position(|it| *it == id)
                && at >= run.logged
            {
                run.ids.remove(at);
                run.guesses.retain(|(step, _)| *step < at);
                run.void_from = Some(run.void_from.map_or(at, |earlier| earlier.min(at)));
            }
        }
    }

    /// A step of the run that is ending will run again later. If it is a send, it keeps its place.
    pub fn keep_place(&mut self, id: InvocationId) {
        if let Some(send) = self.open.get_mut(id).filter(|it| it.sender.is_some()) {
            send.is_away = true;
            self.keeping_place.push(id);
        }
    }

    /// A retry that had to wait may start.
    pub fn requeue(&mut self, scheduler: &mut Scheduler, now: Moment, id: InvocationId) {
        let Some(invocation) = self.open.invocations.get_mut(&id) else { return };
        // Its wait says nothing of how loaded the shard is.
        invocation.queued = now;
        if self.open.has_prelude(&self.open.invocations[&id].request) {
            self.open.start_prelude(scheduler, id);
        } else {
            self.come_back(id);
        }
    }

    pub fn finish_prelude(&mut self, now: Moment, id: InvocationId, by: Member, tape: Tape) {
        let Some(invocation) = self.open.invocations.get_mut(&id) else { return };
        // It has survived its probe, so what took down the worker was not its prelude.
        (invocation.queued, invocation.past.casualties) = (now, 0);
        if tape.events.is_empty() {
            self.open.with_prelude.remove(&invocation.kind());
        }
        invocation.prelude = Some((tape, by));
        self.come_back(id);
    }

    pub fn run(&mut self, ticket: Ticket) -> Option<&mut Running> {
        self.runs.get_mut(&ticket.number)
    }

    pub fn has_run(&self, number: u64) -> bool {
        self.runs.contains_key(&number)
    }

    /// The numbers of all the runs of this run's entity, in order. `None` if this one is void.
    pub fn chain_of(&self, ticket: Ticket) -> Option<SmallVec<[u64; 2]>> {
        Some(self.queues.get(&self.runs.get(&ticket.number)?.entity)?.running.clone())
    }

    /// A run is back and must wait, but the entity's next one can start from it.
    pub fn note_back(&mut self, run: &RunEnded) {
        if let Some(running) = self.runs.get_mut(&run.ticket.number)
            && running.note_back(run)
        {
            let entity = running.entity.clone();
            self.queue_of(&entity);
        }
    }

    pub fn take_run(&mut self, number: u64) -> Option<Running> {
        let run = self.runs.remove(&number)?;
        self.running_bytes -= run.bytes;
        self.open.room.iter_mut().zip(run.sends).for_each(|(room, sends)| *room += sends as isize);
        Some(run)
    }

    /// Ends an entity's first run. The `untried` steps keep their place at the front of its queue, and
    /// so do those of later runs unless this one `is_whole`. `stopped_after` is how many steps ran, if
    /// the copies chose to stop early.
    pub fn end_run(
        &mut self,
        entity: Entity,
        untried: &[InvocationId],
        stopped_after: Option<usize>,
        is_whole: bool,
    ) {
        let keeping_place = std::mem::take(&mut self.keeping_place);
        let Some(queue) = self.queues.get_mut(&entity) else { return };
        queue.running.remove(0);
        queue.stride = (stopped_after.unwrap_or(queue.stride) * 2).clamp(1, LONGEST_RUN);
        let mut void = Vec::new();
        if !is_whole {
            for number in std::mem::take(&mut queue.running) {
                tracing::debug!("a run is void, as the one before did not end whole");
                void.extend(self.take_run(number).into_iter().flat_map(|run| run.ids));
            }
        }
        let Some(queue) = self.queues.get_mut(&entity) else { return };
        for id in keeping_place.iter().chain(untried).chain(&void).rev() {
            match self.open.invocations.get(id).filter(|it| !it.is_suspended).map(|it| it.sender) {
                Some(Some(sender)) => queue.sends.push_front((sender, WaitingSend::Open(*id))),
                Some(None) => queue.calls.push_front(*id),
                None => {}
            }
        }
        if !(queue.is_empty() && untried.is_empty()) {
            self.queue_of(&entity);
        } else if queue.running.is_empty() {
            self.queues.remove(&entity);
        }
    }

    pub fn wake(&mut self, entity: Entity) {
        self.queue_of(&entity);
    }

    pub fn has_ready(&self) -> bool {
        let can_go_on = |class: usize| self.open.room[class] > 0 && !self.starved[class].is_empty();
        !self.ready.is_empty() || can_go_on(0) || can_go_on(1)
    }

    /// Lets this many background sends be at the workers.
    pub fn limit_background(&mut self, limit: usize) {
        let before = std::mem::replace(&mut self.background_limit, limit);
        self.open.room[Class::Background as usize] += limit as isize - before as isize;
    }

    /// An operator may end this send, so it must run only if its row is still there.
    pub fn read_from_row(&mut self, id: SendId, to: &Entity) {
        let lines = self.queues.get_mut(to).into_iter().flat_map(Queue::waiting_sends);
        let is_it = |send: &&mut WaitingSend| matches!(send, WaitingSend::Fresh(fresh) if fresh.request.subject.send_id() == Some(id));
        if let Some(send) = lines.flatten().map(|(_, send)| send).find(is_it) {
            *send = WaitingSend::Stored(id);
        }
    }

    /// Starts a run on each entity that can have one. `unproven_bytes` is how much of the log is on
    /// its way to the replicas.
    pub fn dispatch(
        &mut self,
        env: &Env,
        unproven_bytes: usize,
        scheduler: &mut Scheduler,
        tables: &mut Tables,
    ) -> Result<(), Damaged> {
        self.unproven_bytes = unproven_bytes;
        if self.paused_handlers != env.view.paused_handlers {
            self.paused_handlers = env.view.paused_handlers.clone();
            self.resume_all();
        }
        while self.has_room_for_bytes()
            && let Some(entity) = self.awaiting_bytes.pop_front()
        {
            self.queues.get_mut(&entity).into_iter().for_each(|queue| queue.awaits_bytes = false);
            self.start_run(env, scheduler, tables, &entity)?;
        }
        for class in [Class::Direct, Class::Background].map(|class| class as usize) {
            for _ in 0..STARVED_AT_A_TIME {
                let has_room = self.open.room[class] > 0;
                let Some(entity) = self.starved[class].pop_front_if(|_| has_room) else { break };
                self.queues.get_mut(&entity).into_iter().for_each(|queue| queue.is_starved = false);
                self.start_run(env, scheduler, tables, &entity)?;
            }
        }
        let mut ready = std::mem::take(&mut self.ready);
        for entities in ready.chunks(WARM_KEYS) {
            tables.warm(Table::State, entities.iter().map(|entity| entity.as_str().as_bytes()));
            entities
                .iter()
                .try_for_each(|entity| self.start_run(env, scheduler, tables, entity))?;
        }
        if self.ready.is_empty() {
            ready.clear();
            self.ready = ready;
        }
        tighten(&mut self.open.invocations);
        tighten(&mut self.open.preludes);
        tighten(&mut self.queues);
        tighten(&mut self.runs);
        Ok(())
    }

    /// Every paused send is looked at again. Their entities get in line, as there may be millions.
    fn resume_all(&mut self) {
        for entity in std::mem::take(&mut self.with_paused_sends) {
            let Some(queue) = self.queues.get_mut(&entity) else { continue };
            queue.resume();
            queue.is_starved = true;
            self.starved[Class::Background as usize].push_back(entity);
        }
    }

    fn has_room_for_bytes(&self) -> bool {
        self.running_bytes + self.unproven_bytes < BYTES_IN_FLIGHT
    }

    fn start_run(
        &mut self,
        env: &Env,
        scheduler: &mut Scheduler,
        tables: &mut Tables,
        entity: &Entity,
    ) -> Result<(), Damaged> {
        let (now, has_room_for_bytes) = (env.now.moment, self.has_room_for_bytes());
        let Some(queue) = self.queues.get_mut(entity) else { return Ok(()) };
        queue.is_ready = false;
        if !queue.awaits_bytes && !has_room_for_bytes && tables.state_size(entity)? > LARGE_BYTES {
            queue.awaits_bytes = true;
            self.awaiting_bytes.push_back(entity.clone());
        }
        if queue.awaits_bytes {
            return Ok(());
        }
        let Some(input) = Input::of_next(queue, &self.runs, self.open.room, scheduler) else {
            return Ok(());
        };
        let (mut resumed, mut build) = (None, None);
        let hold = tables.hold(entity)?;
        if hold.is_some() && !queue.running.is_empty() {
            return Ok(());
        }
        let mut opener = Opening { open: &mut self.open, scheduler, env, tables };
        let had_paused = queue.paused.is_some();
        let Steps { ids, sends, starved, paused, is_closed, .. } =
            match hold.map(|hold| hold.suspended) {
                None => queue.take_run(&mut opener)?,
                Some(None) => Steps::only(opener.take_repair(queue)?),
                Some(Some(suspended)) => {
                    let subject = &suspended.request.subject;
                    // A send that release 0.1 suspended has no row until its batch has come.
                    let row = subject.send_id().map(|id| opener.tables.size_of(&QueuedKey(id)));
                    let is_ready = suspended.awaits.is_none() && row.transpose()? != Some(0);
                    let id = Some(subject.id()).filter(|id| is_ready && opener.open.contains(*id));
                    if let Some(invocation) = id.and_then(|id| opener.open.get_mut(id)) {
                        invocation.resumable_since = Some(suspended.tape.latest_reading());
                    }
                    (resumed, build) = (Some(suspended.tape), Some(suspended.build));
                    Steps::only(id)
                }
            };
        if paused > 0 && !had_paused {
            self.with_paused_sends.push(entity.clone());
        }
        if ids.is_empty() {
            if paused == LONGEST_RUN {
                self.wake(entity.clone());
            } else if queue.is_empty() && queue.running.is_empty() {
                self.queues.remove(entity);
            } else if let Some(class) = starved.filter(|_| !queue.is_starved) {
                queue.is_starved = true;
                self.starved[class as usize].push_back(entity.clone());
            }
            return Ok(());
        }
        let (record, after) = match input {
            Input::Stored => (tables.record(entity)?, None),
            Input::Given(record) => (record, None),
            Input::After(predecessor) => (None, Some(predecessor)),
        };
        queue.state_bytes = record.as_ref().map_or(queue.state_bytes, |record| record.value.len());
        // Each step writes the whole state, and copies stop a run once its outcomes fill a batch.
        let bytes = match queue.state_bytes {
            large if large > LARGE_BYTES => (large * ids.len()).min(large + BATCH_BYTES),
            _ => 0,
        };
        self.running_bytes += bytes;

        let mut past = None;
        let (mut recorders, mut guesses) = (SmallVec::new(), SmallVec::new());
        let step = |(at, id): (usize, &InvocationId)| {
            let invocation = self.open.running(*id);
            invocation.started = now;
            if bytes > 0 {
                // It has waited for bytes and not for the shard, so it must not lower others' limit.
                invocation.queued = now;
            }
            past.get_or_insert_with(|| Past { build, ..invocation.past.clone() });
            let Invocation { request, prelude, is_guess, .. } = &*invocation;
            guesses.extend(request.subject.send_id().filter(|_| *is_guess).map(|send| (at, send)));
            let is_resumed = resumed.is_some();
            let tape = resumed.take().or_else(|| {
                let (tape, recorder) = prelude.as_ref()?;
                recorders.push((at as u32, *recorder));
                Some(tape.clone())
            });
            StepSpec { request: request.clone(), tape: tape.map(Box::new), resumed: is_resumed }
        };
        let steps = ids.iter().enumerate().map(step).collect();
        let (ticket, past) = (self.open.take_ticket(), past.unwrap_or_default());
        scheduler.run(Job { ticket, run: Run { record, steps }, after, past, recorders });
        self.open.room.iter_mut().zip(sends).for_each(|(room, sends)| *room -= sends as isize);
        queue.running.push(ticket.number);
        let (entity, output) =
            (entity.clone(), if is_closed { Output::Uncertain } else { Output::AtCrew });
        let running = Running {
            ticket,
            entity,
            ids,
            logged: 0,
            void_from: None,
            guesses,
            sends,
            bytes,
            output,
        };
        self.runs.insert(ticket.number, running);
        Ok(())
    }

    /// Puts an invocation back in line after its prelude or a wait.
    fn come_back(&mut self, id: InvocationId) {
        let Some(invocation) = self.open.get_mut(id) else { return };
        let entity = invocation.request.subject.entity.clone();
        let has_place = std::mem::take(&mut invocation.is_away);
        let queue = self.queue_of(&entity);
        if !has_place {
            queue.calls.push_back(id);
        }
    }

    /// The queue of an entity that is about to have something more to run.
    fn queue_of(&mut self, entity: &Entity) -> &mut Queue {
        let queue = self.queues.entry(entity.clone()).or_default();
        if !std::mem::replace(&mut queue.is_ready, true) {
            self.ready.push(entity.clone());
        }
        queue
    }
}

impl Guesser for Queues {
    /// A prelude would ask an outside service on behalf of a send that may never exist.
    fn may_guess(&self, send: &PendingSend) -> bool {
        let with_prelude = &self.open.with_prelude;
        self.layout.owns(&send.to)
            && !matches!(send.purpose, Purpose::Repair(_))
            && self.starved[Sender::of(send).class as usize].is_empty()
            && (with_prelude.is_empty() || !with_prelude.contains(&kind(&send.to, &send.handler)))
            && self.queues.get(&send.to).is_none_or(|queue| queue.sends.len() < FRESH_SENDS)
    }

    fn add_guess(&mut self, now: Moment, id: SendId, send: PendingSend) {
        let (sender, queue) = (Sender::of(&send), self.queue_of(&send.to));
        let guess = Invocation {
            is_guess: true,
            ..Invocation::new(send.into_request(id), Some(sender), now)
        };
        queue.sends.push_back((sender, WaitingSend::Fresh(Box::new(guess))));
    }

    fn withdraw_guess(&mut self, send: SendId, to: &Entity) {
        let id = send.invocation();
        self.close(id);
        let Some(queue) = self.queues.get_mut(to) else { return };
        let is_it = |(_, waiting): &(Sender, WaitingSend)| match waiting {
            WaitingSend::Fresh(fresh) => fresh.request.subject.send_id() == Some(send),
            WaitingSend::Open(open) => *open == id,
            WaitingSend::Stored(_) => false,
        };
        if queue
            .waiting_sends()
            .any(|line| line.iter().rposition(is_it).and_then(|at| line.remove(at)).is_some())
        {
            self.wake(to.clone());
        } else {
            self.void_step(to, id);
        }
    }
}

impl Open {
    pub fn len(&self) -> usize {
        self.invocations.len()
    }

    /// How many are clients' calls, and so take up their room.
    pub fn calls(&self) -> usize {
        self.invocations.len() - self.sends
    }

    pub fn large_bytes(&self) -> usize {
        self.large_bytes
    }

    pub fn contains(&self, id: InvocationId) -> bool {
        self.invocations.contains_key(&id)
    }

    pub fn get_mut(&mut self, id: InvocationId) -> Option<&mut Invocation> {
        self.invocations.get_mut(&id).map(|invocation| &mut **invocation)
    }

    /// An invocation that a run or a prelude has just given back.
    pub fn running(&mut self, id: InvocationId) -> &mut Invocation {
        self.get_mut(id).expect("an invocation stays open while it runs")
    }

    pub fn start_prelude(&mut self, scheduler: &mut Scheduler, id: InvocationId) {
        let ticket = self.take_ticket();
        let Some(invocation) = self.invocations.get_mut(&id) else { return };
        let class = invocation.sender.map(|sender| sender.class);
        invocation.is_away = class.is_some();
        class.inspect(|class| self.room[*class as usize] -= 1);
        let (request, past) = (invocation.request.clone(), invocation.past.clone());
        scheduler.run_prelude(Prelude { ticket, request, past });
        self.preludes.insert(ticket.number, (id, class));
    }

    pub fn take_prelude(&mut self, ticket: Ticket) -> Option<InvocationId> {
        let (id, class) = self.preludes.remove(&ticket.number)?;
        class.inspect(|class| self.room[*class as usize] += 1);
        Some(id)
    }

    pub fn learn_of_prelude(&mut self, id: InvocationId) {
        self.with_prelude.extend(self.invocations.get(&id).map(|invocation| invocation.kind()));
    }

    fn insert(&mut self, id: InvocationId, mut invocation: Box<Invocation>) {
        if !self.strikes.is_empty() {
            invocation.past.diverged = self.strikes.remove(&id).unwrap_or_default();
        }
        self.sends += usize::from(invocation.sender.is_some());
        self.large_bytes += invocation.large_bytes();
        self.invocations.insert(id, invocation);
    }

    fn has_prelude(&self, request: &Request) -> bool {
        !self.with_prelude.is_empty()
            && self.with_prelude.contains(&kind(&request.subject.entity, &request.handler))
    }

    fn take_ticket(&mut self) -> Ticket {
        self.next_ticket.number += 1;
        self.next_ticket
    }
}

/// What it takes to open sends while a run is put together.
struct Opening<'a> {
    open: &'a mut Open,
    scheduler: &'a mut Scheduler,
    env: &'a Env,
    tables: &'a mut Tables,
}

impl Opening<'_> {
    /// While an entity has orphans, only repairs run. They are put at the front of its queue.
    fn take_repair(&mut self, queue: &mut Queue) -> Result<Option<InvocationId>, Damaged> {
        let mut at = 0;
        while queue.sends.get(at).is_some_and(|(sender, _)| sender.is_repair)
            && let Some((sender, send)) = queue.sends.remove(at)
        {
            let Some(id) = self.open(sender, send)? else { continue };
            if !self.get(id).is_away {
                return Ok(Some(id));
            }
            queue.sends.insert(at, (sender, WaitingSend::Open(id)));
            at += 1;
        }
        Ok(None)
    }
}

impl Opener for Opening<'_> {
    fn get(&self, id: InvocationId) -> &Invocation {
        &self.open.invocations[&id]
    }

    fn open(&mut self, sender: Sender, send: WaitingSend) -> Result<Option<InvocationId>, Damaged> {
        let invocation = match send {
            WaitingSend::Open(id) => return Ok(Some(id)),
            WaitingSend::Fresh(invocation) => invocation,
            // It was suspended when this leader took office, or it was queued for a retry twice.
            WaitingSend::Stored(id) if self.open.contains(id.invocation()) => return Ok(None),
            WaitingSend::Stored(id) => match self.tables.get(&QueuedKey(id))? {
                None
                | Some(Queued {
                    parked: Some(Parked { retry: Retry::Never | Retry::OnRequest, .. }),
                    ..
                }) => {
                    return Ok(None);
                }
                Some(Queued { send, .. }) => Box::new(Invocation::new(
                    send.into_request(id),
                    Some(sender),
                    self.env.now.moment,
                )),
            },
        };
        let (id, has_prelude) = (
            invocation.request.subject.id(),
            !invocation.is_guess && self.open.has_prelude(&invocation.request),
        );
        self.open.insert(id, invocation);
        if has_prelude {
            self.open.start_prelude(self.scheduler, id);
        }
        Ok(Some(id))
    }

    fn is_paused(&mut self, send: &WaitingSend) -> Result<bool, Damaged> {
        let view = &self.env.view;
        Ok(match send {
            _ if view.paused_handlers.is_empty() => false,
            WaitingSend::Fresh(it) => {
                view.is_paused(&it.request.subject.entity, &it.request.handler)
            }
            WaitingSend::Stored(id) => self
                .tables
                .get(&QueuedKey(*id))?
                .is_some_and(|it| view.is_paused(&it.send.to, &it.send.handler)),
            WaitingSend::Open(_) => false,
        })
    }

    fn room(&self, class: Class) -> usize {
        self.open.room[class as usize].max(0) as usize
    }
}
