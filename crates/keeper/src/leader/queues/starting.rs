//! Starts a run on each entity that can have one, as far as the budget has room.

use std::sync::Arc;

use twinrun_proto::admin::SendAction;
use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::limits::BATCH_BYTES;
use twinrun_proto::view::View;
use twinrun_proto::{Moment, Seal};
use twinrun_scheduler::{Input, Job, JobStep, Past, Recording, Scheduler};
use twinrun_shard::rows::{
    InterventionKey, Parked, Queued, QueuedKey, Retry, StrikesKey, Suspended,
};
use twinrun_shard::{Tables, WARM_KEYS};

use super::entities::QueueId;
use super::open::Open;
use super::preludes::Preludes;
use super::queue::{LONGEST_RUN, Opener, Queue, Room, RunId, Steps, WaitingSend};
use super::runs::{Running, Start};
use super::{Queues, Slot};
use crate::env::Env;
use crate::leader::arriving::{ArrivingSend, Sender};
use crate::leader::budget::{Account, Amount, Budget, Class, LARGE_BYTES, Lines, Permits};
use crate::leader::invocation::{Invocation, Stage};

/// How many waiting entities one flush looks at, which bounds how long it keeps the lane.
const SERVED_AT_A_TIME: usize = 4096;
/// Tells the account of a handler's resumed sends from that of its new ones.
const RESUMED: Seal = Seal(1);

impl Queues {
    pub fn next_wake(&self, now: Moment, budget: &Budget) -> Moment {
        let has_ready = !self.entities.ready.is_empty()
            || self.lines.next(|account, _| budget.has_room(account, Amount::NONE)).is_some();
        if has_ready { now } else { self.preludes.next_wake(now, &self.open, &self.view, budget) }
    }

    pub fn dispatch(
        &mut self,
        env: &Env,
        budget: &mut Budget,
        scheduler: &mut Scheduler,
        tables: &mut Tables,
    ) -> Result<(), Damaged> {
        self.poll_cold_work(tables);
        if self.has_states_for_loans(tables) {
            self.start_ready(env, budget, scheduler, tables)?;
        }
        self.poll_cold_work(tables);
        Ok(())
    }

    fn start_ready(
        &mut self,
        env: &Env,
        budget: &mut Budget,
        scheduler: &mut Scheduler,
        tables: &mut Tables,
    ) -> Result<(), Damaged> {
        self.start_expected_preludes(scheduler, tables)?;
        self.check_loans(env.now.moment, tables)?;
        let now = env.now.moment;
        while self.searches.first().is_some_and(|(at, _)| *at <= now)
            && let Some((_, entity)) = self.searches.pop_first()
        {
            self.wake(entity);
        }
        // A cold entity takes no room yet, so a whole line could otherwise be fetched for a little.
        for _ in self.cold.waiting().len()..SERVED_AT_A_TIME {
            let next = self.lines.pop(|account, _| budget.has_room(account, Amount::NONE));
            let Some((account, queue)) = next else { break };
            self.entities[queue].awaits.retain(|it| *it != account);
            if account.class == Class::Payload {
                self.give_turn(queue, account.owner);
            }
            self.start_run(env, budget, scheduler, tables, queue)?;
        }
        let count = self.entities.ready.len();
        for first in (0..count).step_by(WARM_KEYS) {
            let (entities, chunk) = (&self.entities, first..count.min(first + WARM_KEYS));
            self.prefetch_queues(&entities.ready[chunk.clone()]);
            let queues = entities.ready[chunk.clone()].iter().map(|queue| &entities[*queue]);
            tables.warm(Table::State, queues.map(|queue| queue.entity.as_str().as_bytes()));
            for at in chunk {
                let queue = self.entities.ready[at];
                self.entities[queue].is_ready = false;
                self.start_run(env, budget, scheduler, tables, queue)?;
            }
        }
        self.entities.ready.drain(..count);
        let called_off =
            self.preludes.start_waiting(now, &self.open, &self.view, budget, scheduler, tables)?;
        self.called_off_lookups.extend(called_off);
        self.entities.tighten();
        self.open.tighten();
        crate::tighten(&mut self.preludes.running);
        Ok(())
    }

    /// Whether runs of this handler wait for room for their large states.
    pub fn awaits_room_for_states(&self, kind: Seal) -> bool {
        self.lines.has_line(Class::State.of(kind))
    }

    /// An entity that is busy at each of its turns would otherwise never find room again.
    fn give_turn(&mut self, id: QueueId, kind: Seal) {
        let mut calls = self.entities[id].calls.iter().take(LONGEST_RUN);
        let awaits_it = |call: &Invocation| call.lacks_room() && call.request.kind() == kind;
        if let Some(call) = calls.find(|it| awaits_it(&self.open[**it])) {
            self.open[*call].rare().has_turn = true;
        }
    }

    /// Takes the view with the policies that this leader follows.
    pub fn follow(&mut self, view: Arc<View>) {
        let before = std::mem::replace(&mut self.view, view);
        if before.paused_handlers != self.view.paused_handlers {
            self.void_paused_steps();
            self.resume_all();
        }
        if before.builds.trial != self.view.builds.trial {
            self.keep_callers_out_of_trial();
        }
    }

    /// Every paused send is looked at again. Their entities get in line, as there may be millions.
    fn resume_all(&mut self) {
        for queue in std::mem::take(&mut self.with_paused_sends) {
            self.entities[queue].resume();
            let account = Class::BackgroundSend.of(Seal::default());
            get_in_line(&mut self.lines, account, (queue, &mut self.entities[queue]));
        }
    }

    /// Whom an entity's next run is charged to, if its state is large.
    #[inline]
    fn account_for_state(&self, id: QueueId) -> Account {
        let Queue { calls, sends, .. } = &self.entities[id];
        let call = calls.front().map(|call| self.open[*call].request.kind());
        let first = call.or_else(|| sends.front().map(|(_, send)| kind_of(send, &self.open)));
        Class::State.of(first.unwrap_or_default())
    }

    fn start_run(
        &mut self,
        env: &Env,
        budget: &mut Budget,
        scheduler: &mut Scheduler,
        tables: &mut Tables,
        id: QueueId,
    ) -> Result<(), Damaged> {
        let Some(start) = self.start_of_next(id, scheduler) else { return Ok(()) };
        if !self.has_state_for_run(id, tables) {
            return Ok(());
        }
        let for_state = self.account_for_state(id);
        if budget.in_use(Class::State) + budget.aside(Class::State) != Amount::NONE
            && !budget.has_room(for_state, Amount::NONE)
            && tables.state_size(&self.entities[id].entity)? > LARGE_BYTES
        {
            get_in_line(&mut self.lines, for_state, (id, &mut self.entities[id]));
            return Ok(());
        }
        let hold = tables.hold(&self.entities[id].entity)?;
        if hold.is_none() && !self.may_run_beside_loans(env, id) {
            return Ok(());
        }
        let (mut held, mut payloads) = ([Amount::NONE; 2], Vec::new());
        for run in &self.entities[id].running {
            for permit in &self.runs[*run].permits {
                match permit.account().class {
                    Class::DirectSend => held[0] = held[0] + permit.amount(),
                    Class::BackgroundSend => held[1] = held[1] + permit.amount(),
                    Class::Payload => payloads.push((permit.account(), permit.amount())),
                    _ => {}
                }
            }
        }
        let Self { open, preludes, entities, view, .. } = self;
        let queue = &mut entities[id];

        if hold.is_some() && !queue.running.is_empty() {
            return Ok(());
        }
        let (permits, lacking) = Default::default();
        let mut opener = Opening {
            open,
            preludes,
            budget,
            held,
            payloads,
            permits,
            lacking,
            scheduler,
            env,
            view,
            tables,
        };
        let (had_paused, mut resumed) = (queue.paused.is_some(), None);
        let Steps { slots, paused, paused_calls, is_closed, needs_search, .. } = match hold {
            None => queue.take_run(&mut opener)?,
            Some(hold) => Steps::only(match hold.suspended {
                None => opener.take_repair(queue)?,
                Some(suspended) => opener.resume(resumed.insert(suspended))?,
            }),
        };
        let Opening { permits, lacking, .. } = opener;
        lacking.iter().for_each(|account| get_in_line(&mut self.lines, *account, (id, queue)));
        self.paused_calls.extend(paused_calls.iter().map(|call| self.open[*call].request.id()));
        if needs_search {
            self.searches.insert((queue.search_at, queue.entity.clone()));
        }
        if queue.paused.is_some() && !had_paused {
            self.with_paused_sends.push(id);
        }
        if slots.is_empty() {
            match paused {
                LONGEST_RUN => self.entities.list_as_ready(id),
                _ => self.entities.release_if_idle(id),
            }
            return Ok(());
        }
        let (steps, (logged, void_from, has_loans, back)) = (slots, Default::default());
        let shared = self.shared.current.digest();
        let run = Running {
            queue: id,
            steps,
            logged,
            void_from,
            permits,
            is_closed,
            has_loans,
            shared,
            back,
        };
        let run = self.runs.insert(run);
        self.entities[id].running.push(run);
        let state_bytes = self.hand_in(env.now.moment, run, start, resumed, scheduler, tables)?;
        if let Some(bytes) = self.foresee_bytes(env.now.moment, run, state_bytes) {
            budget.extend(&mut self.runs[run].permits, for_state, bytes);
            budget.payloads.note_large_state(for_state.owner);
        }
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
        let mut has_loans = false;
        for slot in &self.runs[id].steps {
            let invocation = &mut self.open[*slot];
            invocation.started = now;
            let mut recording = invocation.prelude.clone();
            if let Some(need) = invocation.need() {
                recording =
                    Some(self.loans.tape_for(need, recording.as_deref(), &self.view, tables)?);
                has_loans = true;
            }
            self.job_steps.push(JobStep { request: invocation.request.clone(), recording });
        }
        self.runs[id].has_loans = has_loans;
        let build = resumed.as_ref().map(|suspended| suspended.build);
        let (run, steps) = (&self.runs[id], &mut self.job_steps);
        if let Some(suspended) = resumed {
            steps[0].recording =
                Some(Arc::new(Recording::Resumed(suspended.tape, suspended.build)));
        }
        let past = self.open[run.steps[0]].past();
        let with_build = build.map(|_| Past { build, ..past.clone() });
        let past = with_build.as_ref().unwrap_or(past);
        let ticket = id.ticket(self.office);
        let mut run_on = |input: Input| {
            scheduler.run(Job { ticket, input, steps, past, shared: &self.shared.current });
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

    /// What a run may write, if its state is large.
    fn foresee_bytes(&mut self, now: Moment, id: RunId, read: Option<usize>) -> Option<Amount> {
        let run = &self.runs[id];
        let state = &mut self.entities[run.queue].state_bytes;
        *state = read.unwrap_or(*state);
        if *state <= LARGE_BYTES {
            return None;
        }
        // They have waited for bytes and not for the shard, so they must not lower others' limit.
        run.steps.iter().for_each(|slot| self.open[*slot].queued = now);
        // Each step writes the whole state, and copies stop a run once its outcomes fill a batch.
        Some(Amount::bytes((*state * run.steps.len()).min(*state + BATCH_BYTES)))
    }
}

fn get_in_line(lines: &mut Lines<QueueId>, account: Account, (id, queue): (QueueId, &mut Queue)) {
    if !queue.awaits.contains(&account) {
        queue.awaits.push(account);
        lines.push(account, id);
    }
}

#[inline]
pub(super) fn kind_of(send: &WaitingSend, open: &Open) -> Seal {
    match *send {
        WaitingSend::Fresh(slot) | WaitingSend::Open(slot) => open[slot].request.kind(),
        WaitingSend::Stored(_, kind) => kind,
    }
}

/// What it takes to open sends while a run is put together.
struct Opening<'a> {
    open: &'a mut Open,
    preludes: &'a mut Preludes,
    budget: &'a mut Budget,
    /// The entity's direct and background sends in runs, this one included.
    held: [Amount; 2],
    /// What its earlier runs hold for their calls' payloads.
    payloads: Vec<(Account, Amount)>,
    permits: Permits,
    /// The accounts that had no room for a send or a call.
    lacking: Vec<Account>,
    scheduler: &'a mut Scheduler,
    env: &'a Env,
    view: &'a View,
    tables: &'a mut Tables,
}

impl Opening<'_> {
    fn await_room(&mut self, account: Account) {
        if !self.lacking.contains(&account) {
            self.lacking.push(account);
        }
    }

    /// The same rule as for sends: an entity's calls count once more against its next ones, so one
    /// that is slow leaves room for the others. It is woken when one of its runs ends.
    fn has_room_for_payload(&mut self, call: Slot, payload: Amount) -> bool {
        let account = Class::Payload.of(self.open[call].request.kind());
        let in_this_run = self.permits.iter().map(|it| (it.account(), it.amount()));
        let held = self.payloads.iter().copied().chain(in_this_run).filter(|it| it.0 == account);
        let held: Amount = held.map(|it| it.1).sum();
        if self.budget.has_room(account, Amount::NONE) {
            // The call itself counts too, or two of the largest would take all the room.
            return held == Amount::NONE || self.budget.has_room(account, held + payload);
        }
        let rare = self.open[call].rare();
        rare.lacks_room = true;
        if held == Amount::NONE {
            if rare.has_turn {
                return true;
            }
            self.await_room(account);
        }
        false
    }

    fn open_send(&mut self, send: WaitingSend) -> Result<Option<Slot>, Damaged> {
        let slot = match send {
            WaitingSend::Open(slot) => return Ok(Some(slot)),
            WaitingSend::Fresh(slot) => slot,
            // It was suspended when this leader took office, or it was queued for a retry twice.
            WaitingSend::Stored(id, _) if self.open.contains(id.invocation()) => return Ok(None),
            WaitingSend::Stored(id, _) => match self.tables.get(&QueuedKey(id))? {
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
        if invocation.stage != Stage::Guessed
            && self.preludes.is_expected(|| invocation.request.kind())
            && !self.tables.is_deleted(invocation.request.entity())?
        {
            self.preludes.start(slot, self.open, self.scheduler);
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
            if self.get(slot).stage != Stage::Away {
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
        if self.env.now.moment < rare.resumes_at {
            return Ok(None);
        }
        // Nothing bounds the number of suspended sends, and all may become ready at once. They hold
        // their entities, so they have an account of their own, and wait behind no other send.
        if self.open[slot].sender.is_some() {
            let account = Class::BackgroundSend.of(self.open[slot].request.kind().then(RESUMED));
            if !self.budget.has_room(account, Amount::NONE) {
                self.lacking.push(account);
                return Ok(None);
            }
            self.budget.extend(&mut self.permits, account, Amount::ONE);
        }
        Ok(Some(slot))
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
            && let Some(id) = request.send_id()
            && (self.tables.is_cancelled_timer(request.entity().as_str(), purpose)?
                || self.tables.is_held_timer(id, request.entity().as_str(), purpose)?)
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
            WaitingSend::Stored(id, _) => self
                .tables
                .get(&QueuedKey(id))?
                .is_some_and(|it| view.is_paused(&it.send.to, &it.send.handler)),
        })
    }

    fn is_call_paused(&self, call: Slot) -> bool {
        self.open[call].is_paused(self.view)
    }

    #[inline]
    fn has_room_for_call(&mut self, call: Slot) -> bool {
        let payload = self.budget.payloads.foresee(&self.open[call].request);
        payload == Amount::NONE || self.has_room_for_payload(call, payload)
    }

    #[inline]
    fn charge_call(&mut self, call: Slot) {
        let call = &mut self.open[call];
        if call.lacks_room() {
            // It has waited for bytes and not for the shard, so it must not lower others' limit.
            (call.queued, call.rare().lacks_room) = (self.env.now.moment, false);
        }
        let payload = self.budget.payloads.foresee(&call.request);
        if payload != Amount::NONE {
            self.budget.extend(&mut self.permits, Class::Payload.of(call.request.kind()), payload);
        }
    }

    #[inline]
    fn room_for(&mut self, Sender { class, .. }: Sender, send: &WaitingSend) -> Room {
        let account = class.of(kind_of(send, self.open));
        let held = self.held[usize::from(class == Class::BackgroundSend)];
        if self.budget.has_room(account, held) {
            Room::Free
        } else if held != Amount::NONE {
            Room::EntityIsFull
        } else {
            self.await_room(account);
            Room::HandlerIsFull
        }
    }

    #[inline]
    fn charge(&mut self, Sender { class, .. }: Sender, send: Slot) {
        self.held[usize::from(class == Class::BackgroundSend)].count += 1;
        let account = class.of(self.open[send].request.kind());
        self.budget.extend(&mut self.permits, account, Amount::ONE);
    }

    fn now(&self) -> Moment {
        self.env.now.moment
    }
}
