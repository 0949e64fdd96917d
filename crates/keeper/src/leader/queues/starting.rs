//! Starts a run on each entity that can have one, as far as the shard has room.

use std::sync::Arc;

use twinrun_proto::Moment;
use twinrun_proto::admin::SendAction;
use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::limits::BATCH_BYTES;
use twinrun_proto::view::View;
use twinrun_scheduler::{Input, Job, JobStep, Past, Recording, Scheduler};
use twinrun_shard::rows::{
    InterventionKey, Parked, Queued, QueuedKey, Retry, StrikesKey, Suspended,
};
use twinrun_shard::{Tables, WARM_KEYS};

use super::entities::QueueId;
use super::open::Open;
use super::preludes::Preludes;
use super::queue::{LONGEST_RUN, Opener, Queue, Steps, WaitingSend};
use super::runs::{RunId, Running, Start};
use super::slow_sends::SlowSends;
use super::{Queues, Room, Slot};
use crate::env::Env;
use crate::leader::invocation::{Class, Invocation, LARGE_BYTES};
use crate::leader::sends::ArrivingSend;
use crate::leader::timing::{SLOW_RUN, SWEEP_WAITS_EVERY};

/// No run on a large state starts while this much is at the workers or on its way to the replicas, so
/// that small calls never queue behind more.
const BYTES_IN_FLIGHT: usize = 2 * BATCH_BYTES;
/// How much slow runs may hold besides, which bounds the memory that they take at the workers.
const SLOW_BYTES: usize = 64 * BATCH_BYTES;
/// How many waiting entities one flush looks at, which bounds how long it keeps the lane.
const STARVED_AT_A_TIME: usize = 4096;

impl Queues {
    pub fn has_ready(&self) -> bool {
        let can_go_on = |class: usize| self.room.0[class] > 0 && !self.starved[class].is_empty();
        !self.entities.ready.is_empty()
            || can_go_on(0)
            || can_go_on(1)
            || self.slow_sends.has_ready(self.send_limits)
    }

    /// Lets this many background sends be at the workers.
    pub fn limit_background(&mut self, limit: usize) {
        let before = std::mem::replace(&mut self.send_limits[Class::Background as usize], limit);
        self.room.0[Class::Background as usize] += limit as isize - before as isize;
    }

    /// `unproven_bytes` is how much of the log is on its way to the replicas.
    pub fn dispatch(
        &mut self,
        env: &Env,
        unproven_bytes: usize,
        scheduler: &mut Scheduler,
        tables: &mut Tables,
    ) -> Result<(), Damaged> {
        self.unproven_bytes = unproven_bytes;
        self.preludes.advance_all(&self.open, &self.view, scheduler);
        let now = env.now.moment;
        while self.searches.first().is_some_and(|(at, _)| *at <= now)
            && let Some((_, entity)) = self.searches.pop_first()
        {
            self.wake(entity);
        }
        if now >= self.check_runs_at {
            self.make_room(now, scheduler);
        }
        self.wake_held_back();
        while self.has_room_for_bytes()
            && let Some(queue) = self.awaiting_bytes.pop_front()
        {
            self.entities[queue].awaits_bytes = false;
            self.start_run(env, scheduler, tables, queue)?;
        }
        for class in [Class::Direct, Class::Background].map(|class| class as usize) {
            for _ in 0..STARVED_AT_A_TIME {
                let has_room = self.room.0[class] > 0;
                let Some(queue) = self.starved[class].pop_front_if(|_| has_room) else { break };
                self.entities[queue].is_starved = false;
                self.start_run(env, scheduler, tables, queue)?;
            }
        }
        let count = self.entities.ready.len();
        for first in (0..count).step_by(WARM_KEYS) {
            let (entities, chunk) = (&self.entities, first..count.min(first + WARM_KEYS));
            let queues = entities.ready[chunk.clone()].iter().map(|queue| &entities[*queue]);
            tables.warm(Table::State, queues.map(|queue| queue.entity.as_str().as_bytes()));
            for at in chunk {
                let queue = self.entities.ready[at];
                self.entities[queue].is_ready = false;
                self.start_run(env, scheduler, tables, queue)?;
            }
        }
        self.entities.ready.drain(..count);
        self.entities.tighten();
        self.open.tighten();
        crate::tighten(&mut self.preludes.running);
        Ok(())
    }

    /// Takes the view with the policies that this leader follows.
    pub fn follow(&mut self, view: Arc<View>) {
        let before = std::mem::replace(&mut self.view, view);
        if before.paused_handlers != self.view.paused_handlers {
            self.void_paused_steps();
            self.resume_all();
        }
    }

    /// Every paused send is looked at again. Their entities get in line, as there may be millions.
    fn resume_all(&mut self) {
        for queue in std::mem::take(&mut self.with_paused_sends) {
            self.entities[queue].resume();
            self.starve(queue, Class::Background);
        }
    }

    fn starve(&mut self, queue: QueueId, class: Class) {
        if !std::mem::replace(&mut self.entities[queue].is_starved, true) {
            self.starved[class as usize].push_back(queue);
        }
    }

    /// Looks for slow runs, if anything waits for the room that they take.
    fn make_room(&mut self, now: Moment, scheduler: &Scheduler) {
        let lacks_bytes = !self.awaiting_bytes.is_empty();
        let lacks_places = self.starved.iter().any(|line| !line.is_empty());
        if lacks_bytes {
            self.excuse_slow_runs(now, scheduler);
        }
        if lacks_places {
            self.excuse_slow_sends(now);
        }
        if lacks_bytes || lacks_places {
            self.check_runs_at = now + SWEEP_WAITS_EVERY;
        }
    }

    /// A run whose handler waits or computes has nothing on its way, so it need not hold up others.
    fn excuse_slow_runs(&mut self, now: Moment, scheduler: &Scheduler) {
        for (id, run) in &mut self.runs {
            let is_slow = || {
                let first = run.steps.first().and_then(|slot| self.open.get(*slot));
                first.is_some_and(|it| now - it.started >= SLOW_RUN)
                    || scheduler.is_waiting(id.ticket(self.office))
            };
            if run.bytes > 0
                && run.back.is_none()
                && self.slow_bytes + run.bytes <= SLOW_BYTES
                && is_slow()
            {
                run.slow_bytes = std::mem::take(&mut run.bytes);
                self.running_bytes -= run.slow_bytes;
                self.slow_bytes += run.slow_bytes;
            }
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
        id: QueueId,
    ) -> Result<(), Damaged> {
        let has_room_for_bytes = self.has_room_for_bytes();
        let queue = &mut self.entities[id];
        if !queue.awaits_bytes
            && !has_room_for_bytes
            && tables.state_size(&queue.entity)? > LARGE_BYTES
        {
            queue.awaits_bytes = true;
            self.awaiting_bytes.push_back(id);
        }
        if queue.awaits_bytes {
            return Ok(());
        }
        let Some(start) = self.start_of_next(id, scheduler) else { return Ok(()) };
        let Self { open, preludes, room, entities, view, slow_sends, send_limits, .. } = self;
        let queue = &mut entities[id];
        let hold = tables.hold(&queue.entity)?;
        if hold.is_some() && !queue.running.is_empty() {
            return Ok(());
        }
        let mut opener = Opening {
            open,
            preludes,
            room,
            slow_sends,
            send_limits: *send_limits,
            scheduler,
            env,
            view,
            tables,
        };
        let (had_paused, mut resumed) = (queue.paused.is_some(), None);
        let Steps { slots, sends, starved, paused, paused_calls, is_closed, needs_search, .. } =
            match hold {
                None => queue.take_run(&mut opener)?,
                Some(hold) => Steps::only(match hold.suspended {
                    None => opener.take_repair(queue)?,
                    Some(suspended) => opener.resume(resumed.insert(suspended))?,
                }),
            };
        self.paused_calls.extend(paused_calls.iter().map(|call| self.open[*call].request.id()));
        if needs_search {
            self.searches.insert((queue.search_at, queue.entity.clone()));
        }
        if queue.paused.is_some() && !had_paused {
            self.with_paused_sends.push(id);
        }
        if slots.is_empty() {
            match starved {
                _ if paused == LONGEST_RUN => self.entities.list_as_ready(id),
                Some(class) => self.starve(id, class),
                None => self.entities.release_if_idle(id),
            }
            return Ok(());
        }
        self.room.0.iter_mut().zip(sends).for_each(|(room, sends)| *room -= sends as isize);
        let (logged, void_from, slow, bytes, slow_bytes, back) = Default::default();
        let run = self.runs.insert(Running {
            queue: id,
            steps: slots,
            logged,
            void_from,
            sends,
            slow,
            bytes,
            slow_bytes,
            is_closed,
            back,
        });
        self.entities[id].running.push(run);
        let state_bytes = self.hand_in(env.now.moment, run, start, resumed, scheduler, tables)?;
        self.charge_bytes(env.now.moment, run, state_bytes);
        Ok(())
    }

    /// Has the scheduler encode a run. Returns the size of its record, unless only its crew has that.
    fn hand_in(
        &mut self,
        now: Moment,
        id: RunId,
        start: Start,
        resumed: Option<Box<Suspended>>,
        scheduler: &mut Scheduler,
        tables: &mut Tables,
    ) -> Result<Option<usize>, Damaged> {
        let (run, steps) = (&self.runs[id], &mut self.job_steps);
        for slot in &run.steps {
            let Invocation { request, prelude, started, .. } = &mut self.open[*slot];
            *started = now;
            steps.push(JobStep { request: request.clone(), recording: prelude.clone() });
        }
        let mut past = self.open[run.steps[0]].past();
        let resuming;
        if let Some(suspended) = resumed {
            resuming = Past { build: Some(suspended.build), ..past.clone() };
            steps[0].recording = Some(Arc::new(Recording::Resumed(suspended.tape)));
            past = &resuming;
        }
        let ticket = id.ticket(self.office);
        let mut run_on = |input: Input| {
            scheduler.run(Job { ticket, input, steps, past });
            if let Input::Record(record) = input { Some(record.len()) } else { None }
        };
        Ok(match start {
            Start::Stored => {
                let entity = &self.entities[run.queue].entity;
                tables.with_record(entity, |record| run_on(Input::Record(record)))?
            }
            Start::Back(last) => {
                let last = self.runs[last].back.as_ref().expect("it is back");
                run_on(Input::Record(last.output()))
            }
            Start::AtCrew(predecessor) => run_on(Input::After(predecessor)),
        })
    }

    /// Counts what a run on a large state may write.
    fn charge_bytes(&mut self, now: Moment, id: RunId, state_bytes: Option<usize>) {
        let run = &mut self.runs[id];
        let queue = &mut self.entities[run.queue];
        queue.state_bytes = state_bytes.unwrap_or(queue.state_bytes);
        if queue.state_bytes > LARGE_BYTES {
            // Each step writes the whole state, and copies stop a run once its outcomes fill a batch.
            run.bytes = (queue.state_bytes * run.steps.len()).min(queue.state_bytes + BATCH_BYTES);
            self.running_bytes += run.bytes;
            // They have waited for bytes and not for the shard, so they must not lower others' limit.
            run.steps.iter().for_each(|slot| self.open[*slot].queued = now);
        }
    }
}

/// What it takes to open sends while a run is put together.
struct Opening<'a> {
    open: &'a mut Open,
    preludes: &'a mut Preludes,
    room: &'a Room,
    slow_sends: &'a mut SlowSends,
    send_limits: [usize; 2],
    scheduler: &'a mut Scheduler,
    env: &'a Env,
    view: &'a View,
    tables: &'a mut Tables,
}

impl Opening<'_> {
    fn open_send(&mut self, send: WaitingSend) -> Result<Option<Slot>, Damaged> {
        let slot = match send {
            WaitingSend::Open(slot) => return Ok(Some(slot)),
            WaitingSend::Fresh(slot) => slot,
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
                Some(Queued { send, parked, .. }) => {
                    let send =
                        Invocation::of_send(ArrivingSend::new(id, &send), self.env.now.moment);
                    if parked.is_some()
                        && let Some(retry) =
                            self.tables.get(&InterventionKey::new(id, SendAction::Retry))?
                    {
                        self.scheduler.pardon(send.request.seal(), retry.at);
                    }
                    if parked.is_some()
                        && let Some(strikes) = self.tables.get(&StrikesKey(id.invocation()))?
                    {
                        self.open.strikes.insert(strikes.id, strikes.crews);
                    }
                    self.open.keep(send)
                }
            },
        };
        self.open.enter(slot);
        let invocation = &self.open[slot];
        if !invocation.is_guess && self.preludes.is_expected(|| invocation.request.kind()) {
            self.preludes.start(slot, self.open, self.view, self.scheduler);
        }
        Ok(Some(slot))
    }

    /// While an entity has orphans, only repairs run. They are put at the front of its queue.
    fn take_repair(&mut self, queue: &mut Queue) -> Result<Option<Slot>, Damaged> {
        let mut at = 0;
        while queue.sends.get(at).is_some_and(|(sender, _)| sender.is_repair)
            && let Some((sender, send)) = queue.sends.remove(at)
        {
            if self.is_paused(&send)? {
                queue.await_resume();
                queue.sends.insert(at, (sender, send));
                at += 1;
                continue;
            }
            let Some(slot) = self.open(send)? else { continue };
            if !self.get(slot).is_away {
                return Ok(Some(slot));
            }
            queue.sends.insert(at, (sender, WaitingSend::Open(slot)));
            at += 1;
        }
        Ok(None)
    }

    /// The invocation that holds its entity, if it can go on.
    fn resume(&mut self, suspended: &Suspended) -> Result<Option<Slot>, Damaged> {
        let subject = &suspended.request.subject;
        // A send that release 0.1 suspended has no row until its batch has come.
        let row = subject.send_id().map(|id| self.tables.size_of(&QueuedKey(id)));
        let is_ready = suspended.awaits.is_none() && row.transpose()? != Some(0);
        let Some(slot) = self.open.find(subject.id()).filter(|_| is_ready) else { return Ok(None) };
        let rare = self.open[slot].rare();
        rare.resumable_since = Some(suspended.tape.latest_reading());
        Ok((self.env.now.moment >= rare.resumes_at).then_some(slot))
    }
}

impl Opener for Opening<'_> {
    fn get(&self, slot: Slot) -> &Invocation {
        &self.open[slot]
    }

    fn open(&mut self, send: WaitingSend) -> Result<Option<Slot>, Damaged> {
        let Some(slot) = self.open_send(send)? else { return Ok(None) };
        let request = &self.open[slot].request;
        if request.is_timer()
            && let Some(purpose) = request.decode().subject.purpose()
            && self.tables.is_cancelled_timer(request.entity().as_str(), purpose)?
        {
            self.open[slot].rare().is_cancelled = true;
        }
        Ok(Some(slot))
    }

    fn is_paused(&mut self, send: &WaitingSend) -> Result<bool, Damaged> {
        let view = self.view;
        Ok(match *send {
            _ if view.paused_handlers.is_empty() => false,
            WaitingSend::Fresh(slot) | WaitingSend::Open(slot) => self.open[slot].is_paused(view),
            WaitingSend::Stored(id) => self
                .tables
                .get(&QueuedKey(id))?
                .is_some_and(|it| view.is_paused(&it.send.to, &it.send.handler)),
        })
    }

    fn is_call_paused(&self, call: Slot) -> bool {
        self.open[call].is_paused(self.view)
    }

    fn room(&self, class: Class) -> usize {
        self.room.0[class as usize].max(0) as usize
    }

    fn holds_back(&mut self, send: Slot) -> bool {
        self.slow_sends.holds_back(&self.open[send], self.send_limits)
    }

    fn now(&self) -> Moment {
        self.env.now.moment
    }
}
