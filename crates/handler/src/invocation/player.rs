//! Plays a handler along its tape.
//!
//! The handler's tasks run until all of them are blocked, which is called a standstill. Only then
//! is the next event on the tape delivered. So what a copy has done depends on how many events it
//! has taken, and never on when they arrived. The lead copy records a new event only at a
//! standstill, so a follower that has taken the same events is blocked on the same calls.

use std::cell::Ref;
use std::collections::VecDeque;
use std::mem::take;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::LocalBoxFuture;
use twinrun_proto::effect::Salt;
use twinrun_proto::fault::FaultKind;
use twinrun_proto::incident::Suspect;
use twinrun_proto::limits::{ATTEMPT_TIME, BODY_BYTES, TAPE_BYTES};
use twinrun_proto::outcome::{Ending, Outcome, Refusal};
use twinrun_proto::request::{Purpose, Record, Request};
use twinrun_proto::tape::{Event, Observed, Tape};
use twinrun_proto::worker::Step;
use twinrun_proto::{Seal, Timestamp, codec, deletion};

use super::callees::unwrap_hosted;
use super::calls::{Calls, line};
use super::reads::{OpenRead, Question, Reads, TaskId};
use super::second_try::SecondTry;
use super::shared::SharedData;
use super::{Ended, Host, Invocation, Rules, empty};
use crate::boundary::Forbidden;
use crate::error::{fail, message, refuse};

/// How a player gets reads performed. Each result comes back through [`Player::finish`].
pub(crate) trait Outside {
    fn wall_clock(&self) -> Timestamp;
    fn lookup(
        &mut self,
        call: u32,
        to: (&str, Duration),
        request: Bytes,
        trace: Option<Box<str>>,
    ) -> TaskId;
    fn sleep(&mut self, call: u32, duration: Duration) -> TaskId;
    fn thread(&mut self, call: u32, work: Box<dyn FnOnce() + Send>) -> TaskId;
    fn cancel(&mut self, task: TaskId);
    /// The lead has recorded the event with this index on the tape.
    fn stream(&mut self, index: u32, event: &Event);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    /// Performs the reads that are not on the tape, and records them.
    Lead,
    /// Waits for the lead's events.
    Follower,
    /// Runs the handler on one worker, up to the point where it first asks for its state.
    Prelude,
    /// Has only the tape, and keeps a transcript.
    Replay,
}

/// What hashing a request has shown. Whoever has its encoding need not encode it again for this.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Seals {
    pub is_intact: bool,
    pub subject: Seal,
}

impl Seals {
    pub fn of(request: &Request) -> Self {
        Self { is_intact: request.is_intact(), subject: Seal::of(&request.subject) }
    }
}

pub(crate) struct Player {
    invocation: Rc<Invocation>,
    seals: Seals,
    hosted: Option<Box<HostedOn>>,
    role: Role,
    /// Absent until it starts, and once it has ended.
    handler: Option<LocalBoxFuture<'static, Ended>>,
    /// The events that follow those of the dispatch.
    added: Vec<Event>,
    /// No more will be added.
    closed: bool,
    /// The handler asked for its state during a prelude. The lookups in flight may finish, and no
    /// new one starts.
    winding_down: bool,
    taken: usize,
    taken_bytes: usize,
    /// Reads that this copy performed, which are not yet on the tape.
    finished: VecDeque<(u32, Observed)>,
    second_try: Option<Box<SecondTry>>,
    /// Some play has taken an event that did not come with the dispatch.
    has_news: bool,
    /// The last play ended as the handler itself asked to be retried.
    has_given_up: bool,
}

const GIVEN_UP: &str = "the handler asks to be retried after its inline effect, and every retry would end in the same way";

/// What the copies of a [hosted](Purpose::Hosted) invocation attest in place of its own state.
struct HostedOn {
    record: Option<Record>,
}

/// How a handler has ended. The rest is in its [outcome](Player::outcome).
pub(crate) struct Played {
    pub is_suspended: bool,
    /// It has to run again, after its prelude or with the entities that it calls.
    pub is_postponed: bool,
}

/// Whether play can go on after a standstill.
enum AfterStandstill {
    Made,
    Waiting,
    Ended(Ending),
}

impl Player {
    pub fn idle(host: Rc<Host>) -> Self {
        Self {
            invocation: Rc::new(Invocation::idle(host)),
            seals: Seals { is_intact: false, subject: Seal::default() },
            hosted: None,
            role: Role::Lead,
            handler: None,
            added: Vec::new(),
            closed: false,
            winding_down: false,
            taken: 0,
            taken_bytes: 0,
            finished: VecDeque::new(),
            second_try: None,
            has_news: false,
            has_given_up: false,
        }
    }

    /// Makes it idle again, once its handler has ended or been stopped. The next one then starts in
    /// allocations that are still in the cache.
    pub fn clear(&mut self) {
        // Every field is named, so that a new one cannot carry anything into the next invocation.
        // Those that are skipped here are set by `load`.
        let Self {
            seals: _,
            role: _,
            closed: _,
            invocation,
            hosted,
            handler,
            added,
            winding_down,
            taken,
            taken_bytes,
            finished,
            second_try,
            has_news,
            has_given_up,
        } = self;
        assert!(handler.is_none(), "a handler is stopped before it is forgotten");
        (*hosted, *second_try, *taken, *taken_bytes) = (None, None, 0, 0);
        (*winding_down, *has_news, *has_given_up) = (false, false, false);
        empty(added);
        if !finished.is_empty() {
            *finished = VecDeque::new();
        }
        match Rc::get_mut(invocation) {
            Some(invocation) => invocation.clear(),
            // The handler has hidden its context somewhere.
            None => *invocation = Rc::new(Invocation::idle(invocation.host.clone())),
        }
    }

    /// Gives an idle player the step and the state that `fill` writes in place, unless that fails.
    #[inline]
    pub fn load(
        &mut self,
        role: Role,
        salt: Salt,
        fill: impl FnOnce(&mut Step, &mut Option<Record>) -> Option<Seals>,
    ) -> Option<()> {
        let invocation = Rc::get_mut(&mut self.invocation).expect("nothing refers to an idle one");
        self.seals = fill(&mut invocation.step, &mut invocation.record)?;
        (self.role, self.closed) = (role, role == Role::Replay);
        (invocation.salt, invocation.calls) = (salt, Calls::new(role == Role::Replay));
        *invocation.clock.get_mut() = invocation.step.tape.began;
        if invocation.step.request.subject.purpose() == Some(Purpose::Hosted)
            && self.seals.is_intact
        {
            self.unwrap_hosted();
        }
        Some(())
    }

    #[cold]
    fn unwrap_hosted(&mut self) {
        let invocation = Rc::get_mut(&mut self.invocation).expect("its handler has not started");
        let hosted = Box::new(HostedOn { record: invocation.record.take() });
        let (tree, record) = unwrap_hosted(&mut invocation.step, hosted.record.clone()).unzip();
        (self.hosted, self.seals.is_intact) = (Some(hosted), tree.is_some());
        invocation.record = record.flatten();
        // A prelude is given no state, so it lacks none.
        if let Some(tree) = tree.filter(|_| self.role != Role::Prelude) {
            invocation.tree.get_or_init(|| Rc::new(tree.into()));
        }
    }

    #[inline]
    pub fn role(&self) -> Role {
        self.role
    }

    #[inline]
    pub fn salt(&self) -> Salt {
        self.invocation.salt
    }

    /// The events that it has taken which were not in its dispatch.
    #[inline]
    pub fn added(&self) -> &[Event] {
        &self.added
    }

    #[inline]
    pub fn shared_data(&self) -> &SharedData {
        &self.invocation.host.shared
    }

    pub fn take_added(&mut self) -> Vec<Event> {
        take(&mut self.added)
    }

    pub fn take_transcript(&mut self) -> Vec<String> {
        self.invocation.calls.take_transcript()
    }

    /// The encoded [`Outcome`], once the handler has ended.
    pub fn outcome(&self) -> Ref<'_, [u8]> {
        Ref::map(self.invocation.writes.borrow(), |writes| &*writes.outcome)
    }

    pub fn cancels_timer(&self) -> bool {
        self.invocation.writes.borrow().cancels_timer
    }

    /// Whether an atomic call has met a later state of a shared entity than its run has a copy of.
    pub fn outdates_shared(&self) -> bool {
        self.invocation.writes.borrow().shared.is_outdated
    }

    pub fn step(&self) -> &Step {
        &self.invocation.step
    }

    /// The tape that it was dispatched with, if that is a suspended invocation's.
    pub fn resumed_on(&self) -> Option<&Tape> {
        let Step { tape, resumed, .. } = self.step();
        resumed.then(|| self.second_try.as_ref().map_or(tape, |it| &it.stored))
    }

    pub fn subject_seal(&self) -> Seal {
        self.seals.subject
    }

    /// The state of the entity whose run this is, before this step.
    #[inline]
    pub fn record(&self) -> Option<&Record> {
        self.hosted.as_ref().map_or(&self.invocation.record, |hosted| &hosted.record).as_ref()
    }

    pub fn suspect(&self) -> Suspect {
        let state = (self.role != Role::Prelude).then(|| Record::seal_of(self.record()));
        Suspect { request: self.step().request.subject.seal, state }
    }

    /// Says that this handler is the one whose code runs next.
    pub fn tick(&self) {
        self.invocation.host.pulse.tick(self.suspect());
    }

    /// Adds the lead's events, which start at index `first`. Repeats, and any past a gap, are left out.
    pub fn extend(&mut self, first: usize, events: Vec<Event>) {
        if let Some(known) = self.tape_len().checked_sub(first) {
            self.added.extend(events.into_iter().skip(known));
        }
    }

    /// Whether a follower knows that a sound lead would not have gone on by `now` either. It cannot
    /// know how long a lookup should have taken.
    pub fn would_wait_as_lead(&self, now: Timestamp) -> bool {
        let is_unfinished = |read: &OpenRead| match read.question {
            Question::Thread { finished, .. } => !finished,
            Question::Sleep { due, .. } => due > now,
            Question::Lookup { .. } | Question::Effect { .. } => false,
        };
        self.invocation.reads.borrow().open.values().all(is_unfinished)
            && self.added.iter().all(|event| event.observed == Observed::Done)
    }

    pub fn has_used_a_thread(&self) -> bool {
        self.invocation.reads.borrow().has_used_a_thread
    }

    pub fn tape_len(&self) -> usize {
        self.step().tape.events.len() + self.added.len()
    }

    /// The lead will record nothing more for this step.
    pub fn close_tape(&mut self) {
        self.closed = true;
    }

    pub fn finish(&mut self, call: u32, observed: Observed) {
        let mut reads = self.invocation.reads.borrow_mut();
        let Some(read) = reads.open.get_mut(&call) else { return };
        if let Question::Thread { finished, .. } = &mut read.question {
            *finished = true;
        }
        self.finished.push_back((call, observed));
    }

    /// Plays as far as it can. Once this has given a result, it must not be called again.
    pub fn play(&mut self, outside: &mut impl Outside) -> Option<Played> {
        let mut ended = self.play_once(outside)?;
        while let Some((rules, tape)) = self.other_way(&ended) {
            self.stop(outside);
            let calls = Calls::new(self.role == Role::Replay);
            self.invocation = Rc::new(self.invocation.again(rules, tape, calls));
            (self.taken, self.taken_bytes) = (0, 0);
            self.finished.clear();
            ended = self.play_once(outside)?;
        }
        if self.is_stuck() {
            ended = Err(fail(GIVEN_UP).into());
        }
        let ended = self.invocation.join_calls(ended);
        self.encode_outcome(&ended);
        self.invocation.calls.end_transcript();
        self.stop(outside);
        let ending = ended.err();
        let is_suspended = matches!(ending.as_deref(), Some(Ending::Suspend { .. }));
        let is_postponed = matches!(
            ending.as_deref(),
            Some(Ending::NeedsPrelude | Ending::Borrow(_) | Ending::AwaitsShared { .. })
        );
        Some(Played { is_suspended, is_postponed })
    }

    /// Whether a resumed handler has given up on nothing but its stored tape and its state. Neither can
    /// change while it holds its entity, so to resume it again would only keep others waiting.
    #[inline]
    fn is_stuck(&self) -> bool {
        self.has_given_up
            && self.step().resumed
            && !self.has_news
            && self.invocation.tree.get().is_none()
            && !self.invocation.has_new_shared_reads()
    }

    #[inline]
    fn play_once(&mut self, outside: &mut impl Outside) -> Option<Ended> {
        self.tick();
        self.has_given_up = false;
        // A forbidden call that is already noted came from another handler's destructors.
        Forbidden::take();
        let caught = catch_unwind(AssertUnwindSafe(|| self.play_on(outside)));
        // A handler that panics or is halted after a forbidden call fails because of that call.
        if let Some(call) = Forbidden::take() {
            self.invocation.halted.set(Some(Box::new(fail(call))));
        }
        let ended = caught.unwrap_or_else(|payload| Some(Err(self.invocation.unwound(&*payload))));
        let halted = self.invocation.halted.take();
        self.has_given_up &= halted.is_none();
        halted.map(Err).or(ended)
    }

    /// How else to play a resumed handler that has ended so, if it deserves that.
    #[inline]
    fn other_way(&mut self, ended: &Ended) -> Option<(Rules, Tape)> {
        let Invocation { step: Step { resumed: true, tape, .. }, rules, reads, .. } =
            &*self.invocation
        else {
            return None;
        };
        if let Some(second_try) = &mut self.second_try {
            return second_try.go_on(self.taken).then(|| (*rules, second_try.tape()));
        }
        match **ended.as_ref().err()? {
            // Other rules may have recorded the tape that it has left.
            Ending::OffTape { .. }
                if self.taken < tape.events.len() && *rules == Rules::Current =>
            {
                Some((Rules::BeforeProtocol6, tape.clone()))
            }
            Ending::Retry { .. } => {
                let second_try = SecondTry::new(tape, &reads.borrow().failed, self.taken)?;
                Some((*rules, self.second_try.insert(second_try.into()).tape()))
            }
            _ => None,
        }
    }

    fn encode_outcome(&self, ended: &Ended) {
        let Invocation { calls, writes, .. } = &*self.invocation;
        let writes = &mut *writes.borrow_mut();
        if let Err(ending) = ended {
            calls.note(|| describe(ending));
            writes.outcome.clear();
            writes.index_entries.clear();
            codec::encode_into(ending, &mut writes.outcome);
        }
        writes.end_outcome(calls.digest());
    }

    /// Drops the handler's tasks, and cancels what they wait for.
    pub fn stop(&mut self, outside: &mut impl Outside) {
        self.drop_tasks();
        let Reads { is_used: true, abandoned, open, .. } = &mut *self.invocation.reads.borrow_mut()
        else {
            return;
        };
        let leaked = open.values().filter_map(|read| read.task);
        abandoned.drain(..).chain(leaked).for_each(|task| outside.cancel(task));
    }

    /// Destructors are user code too, so they may panic.
    #[inline]
    fn drop_tasks(&mut self) {
        let mut drop_rest = || {
            drop(self.handler.take());
            self.invocation.tasks.drop_all();
        };
        while catch_unwind(AssertUnwindSafe(&mut drop_rest)).is_err() {}
    }

    fn play_on(&mut self, outside: &mut impl Outside) -> Option<Ended> {
        if self.handler.is_none()
            && let Err(ending) = self.start()
        {
            return Some(Err(ending));
        }
        loop {
            let ended = self.invocation.tasks.run(self.handler.as_mut()?, self.invocation.rules);
            // Checked at every standstill, so that all copies stop after the same events.
            if let Some(call) = Forbidden::take() {
                return Some(Err(fail(call).into()));
            }
            if let Some(ended) = ended {
                let ended = self.untaken_event().map_or(ended, |ending| Err(ending.into()));
                self.has_given_up =
                    ended.as_ref().is_err_and(|it| matches!(**it, Ending::Retry { .. }));
                return Some(ended);
            }
            if let Some(borrow) = self.invocation.missing_loans() {
                return Some(Err(borrow));
            }
            match self.at_standstill(outside) {
                AfterStandstill::Made => {}
                AfterStandstill::Waiting => return None,
                AfterStandstill::Ended(ending) => return Some(Err(ending.into())),
            }
        }
    }

    fn start(&mut self) -> Result<(), Box<Ending>> {
        let invocation = &self.invocation;
        let Step { request, tape, .. } = &invocation.step;
        let damaged = if !self.seals.is_intact {
            Some("the request")
        } else if !invocation
            .record
            .as_ref()
            .is_none_or(|record| record.is_intact(invocation.entity()))
        {
            Some("the state")
        } else if self.prelude_len() > tape.events.len()
            || !tape.events.iter().all(Event::is_intact)
        {
            Some("the tape")
        } else {
            None
        };
        if let Some(what) = damaged {
            return Err(Box::new(Ending::BadInput { what: what.into() }));
        }
        invocation.check_hosted()?;
        let start = invocation.host.registry.find(request, invocation.record.as_ref());
        let start = start.map_err(|ending| match *ending {
            // A refusal would leave the key free, and a repeat could then delete a state that came later.
            Ending::Refuse { why: Refusal::Deleted, .. }
                if request.handler == deletion::HANDLER
                    && !invocation.step.resumed
                    && invocation.tree.get().is_none() =>
            {
                Box::new(Ending::Answer { result: Bytes::from_static(deletion::RESULT) })
            }
            _ => ending,
        })?;
        self.handler = Some(start(invocation.clone()));
        self.grant_if_due();
        Ok(())
    }

    fn prelude_len(&self) -> usize {
        self.step().tape.prelude_len()
    }

    fn grant_if_due(&mut self) {
        if self.role != Role::Prelude && self.taken == self.prelude_len() {
            // Loans answer no call. The handler finds them on its tape when it makes one.
            let next = self.step().tape.events.get(self.taken);
            self.taken +=
                usize::from(next.is_some_and(|it| matches!(it.observed, Observed::Lent(_))));
            self.invocation.grant_turn();
        }
    }

    /// The events of a prelude, and the answer to an inline effect, come from an earlier run of
    /// this handler. If it now ends without taking them all, it has not repeated that run.
    #[inline]
    fn untaken_event(&self) -> Option<Ending> {
        let Step { tape, resumed, .. } = self.step();
        let owed = if *resumed { tape.events.len() } else { self.prelude_len() };
        let event = tape.events[..owed].get(self.taken)?;
        Some(Ending::OffTape { call: event.call, made: "none, as the handler had ended".into() })
    }

    fn at_standstill(&mut self, outside: &mut impl Outside) -> AfterStandstill {
        let invocation = self.invocation.clone();
        take(&mut invocation.reads.borrow_mut().abandoned)
            .into_iter()
            .for_each(|task| outside.cancel(task));

        let (in_prelude, asked) = (self.role == Role::Prelude, invocation.turn.is_asked());
        let waits_outside = !invocation.reads.borrow().open.is_empty();
        if !in_prelude && !asked && waits_outside && self.step().tape.prelude.is_none() {
            // A logged tape cannot be given a prelude, so a resumed handler that wants one has left it.
            return AfterStandstill::Ended(match self.step().resumed {
                true => {
                    Ending::OffTape { call: 0, made: "a read before the state is taken".into() }
                }
                false => Ending::NeedsPrelude,
            });
        }
        if in_prelude && asked && !invocation.reads.borrow().awaits_lookup(self.winding_down) {
            return AfterStandstill::Ended(Ending::NeedsPrelude);
        }
        if !self.winding_down {
            let threads = take(&mut invocation.reads.borrow_mut().unstarted_threads);
            self.perform(threads, outside);
        }
        if self.taken < self.tape_len() {
            return self.take_event();
        }
        if let Some(ending) = self.ending_at_tape_end() {
            return AfterStandstill::Ended(ending);
        }
        if self.role == Role::Follower {
            return AfterStandstill::Waiting;
        }
        if !self.winding_down {
            let unstarted = take(&mut invocation.reads.borrow_mut().unstarted);
            self.perform(unstarted, outside);
        }
        self.winding_down = in_prelude && asked;
        self.record_event(outside)
    }

    /// An open effect suspends at once, whatever else is in flight: a follower cannot know whether
    /// the lead would have recorded more. Those other reads are performed after the resumption.
    fn ending_at_tape_end(&self) -> Option<Ending> {
        let mut reads = self.invocation.reads.borrow_mut();
        if let Some((call, OpenRead { asked, question: Question::Effect { effect, .. }, .. })) =
            reads.open_effect()
        {
            // The last effect's answer may have passed the limit, which no resumption would get past.
            let shared = self.invocation.new_shared_reads();
            self.limit_tape(shared.as_ref().map_or(0, Event::size));
            let mut tape: Tape = self.step().tape.clone();
            tape.events.extend(self.added.iter().cloned().chain(shared));
            let (mut effect, asked, tape) = (effect.clone(), *asked, Box::new(tape));
            effect.trace = self.step().request.trace.clone();
            return Some(Ending::Suspend { effect, call, asked, tape, ruling: None });
        }
        match reads.open.first_key_value() {
            Some(_) if reads.oversleeps(self.invocation.clock.get()) => Some(fail(format_args!(
                "the handler sleeps past the limit of {} s on one attempt: \
                 set a timer with send_after or send_at",
                ATTEMPT_TIME.as_secs()
            ))),
            None => Some(fail(
                "the handler waits for ever: it asked for its state while holding it, \
                 or awaits a future that did not come from its context",
            )),
            Some((call, read)) => self.closed.then(|| off_tape(*call, Some(read))),
        }
    }

    /// An answer that came with the dispatch may be another build's. If this one cannot read all of
    /// it, it is neither judged nor shown to the handler. If a hook has rewritten it, this gives the
    /// event to play in its place. The tape keeps the original.
    fn upgraded(&self, event: &Event, read: &OpenRead) -> Result<Option<Event>, Box<Ending>> {
        let (Observed::Answer(answer)
        | Observed::Attempt { answer, .. }
        | Observed::Inconclusive(answer)) = &event.observed
        else {
            return Ok(None);
        };
        let registry = self.invocation.registry();
        let upgraded = match &read.question {
            _ if self.taken >= self.step().tape.events.len() => Ok(None),
            Question::Lookup { service, reader, .. } => {
                registry.upgraded_lookup(service, reader, answer)
            }
            Question::Effect { effect, reader, .. } => {
                (reader.upgraded)(answer, registry.upgrades())
                    .map_err(|why| why.in_answer_of(&effect.service))
            }
            Question::Sleep { .. } | Question::Thread { .. } => Ok(None),
        };
        // Both endings put a resumed invocation off, but `Retry` would also start a second try.
        let upgraded = upgraded.map_err(|why| match self.step().resumed {
            true => refuse(Refusal::BadRequest, why),
            false => Ending::Retry { message: message(why) },
        })?;
        Ok(upgraded.map(|answer| {
            let observed = match event.observed {
                Observed::Attempt { is_sole, .. } => Observed::Attempt { answer, is_sole },
                Observed::Inconclusive(_) => Observed::Inconclusive(answer),
                _ => Observed::Answer(answer),
            };
            Event { observed, ..*event }
        }))
    }

    /// An inline effect's answer that decides nothing is kept from the handler. The invocation
    /// suspends on the same call again, and the shard decides whether to make another attempt.
    fn keep_waiting(&self, event: &Event, read: &OpenRead) -> Option<Ending> {
        let (Observed::Attempt { answer, is_sole }, Question::Effect { effect, rule, .. }) =
            (&event.observed, &read.question)
        else {
            return None;
        };
        let ruling = rule(answer, event.at);
        let is_latest = self.taken + 1 == self.step().tape.events.len();
        (is_latest && !ruling.is_decisive(*is_sole)).then(|| {
            let mut tape = Box::new(self.step().tape.clone());
            tape.events.pop();
            let Event { call, asked, .. } = *event;
            Ending::Suspend { effect: effect.clone(), call, asked, tape, ruling: Some(ruling) }
        })
    }

    fn take_event(&mut self) -> AfterStandstill {
        let invocation = &*self.invocation;
        let dispatched = &invocation.step.tape.events;
        let event = match self.taken.checked_sub(dispatched.len()) {
            None => &dispatched[self.taken],
            Some(index) if self.added[index].is_intact() => &self.added[index],
            Some(_) => return AfterStandstill::Ended(Ending::BadInput { what: "an event".into() }),
        };
        if let Observed::Shared(_) = event.observed {
            // The handler has found these on its tape as it asked for them.
            (self.taken, self.taken_bytes) = (self.taken + 1, self.taken_bytes + event.size());
            return AfterStandstill::Made;
        }
        let upgraded = match invocation.reads.borrow().open.get(&event.call) {
            Some(read) if read.asked == event.asked => {
                if matches!(read.question, Question::Thread { finished: false, .. }) {
                    return AfterStandstill::Waiting;
                }
                let upgraded = match self.upgraded(event, read) {
                    Ok(upgraded) => upgraded,
                    Err(ending) => return AfterStandstill::Ended(*ending),
                };
                if let Some(ending) = self.keep_waiting(upgraded.as_ref().unwrap_or(event), read) {
                    return AfterStandstill::Ended(ending);
                }
                upgraded
            }
            other => return AfterStandstill::Ended(off_tape(event.call, other)),
        };
        let event_bytes = event.size();
        let event = upgraded.as_ref().unwrap_or(event);
        // A replay has all its events at hand, and its stretches of computing must not add up to a hang.
        self.tick();
        self.taken += 1;
        self.has_news |= self.taken > dispatched.len();
        if self.second_try.as_ref().is_some_and(|it| it.ends_trial(self.taken)) {
            return AfterStandstill::Ended(Ending::Retry { message: "a trial has ended".into() });
        }
        self.taken_bytes += event_bytes;
        invocation.answer(event);
        // Once an effect has happened, its answer must be able to reach the handler.
        if !(invocation.step.resumed && self.taken == dispatched.len()) {
            self.limit_tape(0);
        }
        self.grant_if_due();
        AfterStandstill::Made
    }

    fn limit_tape(&self, more_bytes: usize) {
        self.invocation.limit("the handler's tape", self.taken_bytes + more_bytes, TAPE_BYTES);
    }

    fn perform(&self, calls: Vec<u32>, outside: &mut impl Outside) {
        let mut reads = self.invocation.reads.borrow_mut();
        for call in calls {
            let Some(read) = reads.open.get_mut(&call) else { continue };
            read.task = match &mut read.question {
                Question::Lookup { service, request, timeout, .. } => {
                    let trace = self.step().request.trace.clone();
                    Some(outside.lookup(call, (service, *timeout), request.clone(), trace))
                }
                Question::Sleep { due, .. } => {
                    Some(outside.sleep(call, *due - self.invocation.clock.get()))
                }
                Question::Thread { work, .. } => work.take().map(|work| outside.thread(call, work)),
                Question::Effect { .. } => None,
            };
        }
    }

    /// Puts the earliest finished read that is still awaited on the tape.
    fn record_event(&mut self, outside: &mut impl Outside) -> AfterStandstill {
        let reads = self.invocation.reads.borrow();
        while let Some((call, observed)) = self.finished.pop_front() {
            let Some(read) = reads.open.get(&call) else { continue };
            let mut event =
                Event::new(call, read.asked, outside.wall_clock(), bounded(observed, read));
            if let Observed::Answer(raw) = &mut event.observed
                && let Some(damage) = self.invocation.chance(FaultKind::FlipOutcome)
            {
                *raw = damage.bytes(raw);
            }
            if self.role == Role::Lead {
                outside.stream(self.taken as u32, &event);
            }
            self.added.push(event);
            return AfterStandstill::Made;
        }
        AfterStandstill::Waiting
    }
}

impl Drop for Player {
    fn drop(&mut self) {
        self.drop_tasks();
    }
}

fn bounded(observed: Observed, read: &OpenRead) -> Observed {
    let Question::Lookup { answer_limit, .. } = read.question else { return observed };
    match observed {
        Observed::Answer(raw) if raw.len() > answer_limit => {
            Observed::NoAnswer(format!("the answer is over the limit of {BODY_BYTES} bytes"))
        }
        Observed::NoAnswer(why) | Observed::NotSent(why) => Observed::NoAnswer(message(why)),
        other => other,
    }
}

fn off_tape(call: u32, made: Option<&OpenRead>) -> Ending {
    let made = made.map_or("none that waits for an event".into(), |read| {
        line(format!("{} {}", read.question.kind().name(), read.question.describe()))
    });
    Ending::OffTape { call, made }
}

fn describe(ending: &Ending) -> String {
    match ending {
        Ending::Commit(_) => "commit".into(),
        Ending::Answer { result } => format!("answer {}", super::text(result)),
        Ending::Decline { reason } => format!("decline: {reason}"),
        Ending::Fail { message } => format!("fail: {message}"),
        Ending::Suspend { call, .. } => format!("suspend on #{call}"),
        Ending::Rule(ruling) => format!("rule: {ruling:?}"),
        Ending::LookedUp(result) => format!("looked up: {result:?}"),
        Ending::Retry { message } | Ending::LaterSchema { message } => {
            format!("try again: {message}")
        }
        Ending::Refuse { message, .. } => format!("refuse: {message}"),
        Ending::NeedsPrelude => "wait for a prelude".into(),
        Ending::OffTape { call, made } => format!("off the tape, whose #{call} is not {made}"),
        Ending::BadInput { what } => format!("{what} failed its seal"),
        Ending::AwaitsShared { kind } => format!("wait for the shared type {kind}"),
        Ending::Borrow(wanted) => format!("wait for {} entities", wanted.entities.len()),
        Ending::Joint(joint) => match codec::decode::<Outcome>(&joint.own.outcome) {
            Ok(own) => format!("{}, with {} calls", describe(&own.ending), joint.parts.len()),
            Err(malformed) => malformed.to_string(),
        },
    }
}
