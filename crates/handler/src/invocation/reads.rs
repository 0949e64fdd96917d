//! The calls that wait for an event on the tape.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::future::poll_fn;
use std::task::{Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use twinrun_proto::effect::{Effect, Ruling};
use twinrun_proto::limits::ATTEMPT_TIME;
use twinrun_proto::tape::{Event, Observed};
use twinrun_proto::{Name, Seal, Timestamp};

use super::second_try::LEFT_OPEN;
use super::{Call, Invocation};
use crate::finding::Finding;
use crate::wire::{Wire, WireType};

/// A lookup, or work on a thread. No two of a worker's are alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TaskId(pub u64);

/// What an answer that was received at some time proves.
type Rule = dyn Fn(&Bytes, Timestamp) -> Ruling;

pub(crate) enum Question {
    Lookup {
        service: Name,
        request: Bytes,
        timeout: Duration,
        answer_limit: usize,
        reader: &'static WireType,
        show: ShowWire,
    },
    Effect {
        effect: Box<Effect>,
        rule: Box<Rule>,
        reader: &'static WireType,
        show: ShowWire,
    },
    Sleep {
        until: Timestamp,
        /// When the lead ends it. The tape does not cover this, so it may move past `until`.
        due: Timestamp,
        /// For a timeout, its length.
        timeout: Option<Duration>,
    },
    /// Every copy runs `work`, and takes the event only when its own thread has `finished`.
    Thread {
        work: Option<Box<dyn FnOnce() + Send>>,
        finished: bool,
    },
}

/// How a service's request and answer read in a transcript.
pub(crate) struct ShowWire {
    request: fn(&Bytes) -> String,
    answer: fn(&Bytes) -> String,
}

impl ShowWire {
    pub fn of<Request: Wire, Answer: Wire>() -> Self {
        Self { request: Request::describe, answer: Answer::describe }
    }
}

impl Question {
    pub(super) fn kind(&self) -> Call {
        match self {
            Self::Lookup { .. } => Call::Lookup,
            Self::Effect { .. } => Call::InlineEffect,
            Self::Sleep { .. } => Call::Sleep,
            Self::Thread { .. } => Call::Thread,
        }
    }

    fn seal(&self) -> Seal {
        let kind = self.kind() as u8;
        match self {
            Self::Lookup { service, request, .. } => Seal::of(&(kind, service, request)),
            Self::Effect { effect, .. } => Seal::of(&(kind, effect)),
            Self::Sleep { until, .. } => Seal::of(&(kind, until)),
            Self::Thread { .. } => Seal::of(&kind),
        }
    }

    pub(super) fn describe(&self) -> String {
        match self {
            Self::Lookup { service, request, show, .. } => {
                format!("{service} {}", (show.request)(request))
            }
            Self::Effect { effect, show, .. } => {
                format!("{} {}", effect.service, (show.request)(&effect.request))
            }
            Self::Sleep { until, .. } => format!("until {}", until.0),
            Self::Thread { .. } => String::new(),
        }
    }

    fn describe_result(&self, observed: &Observed) -> String {
        match (self, observed) {
            (
                Self::Lookup { show, .. } | Self::Effect { show, .. },
                Observed::Answer(raw)
                | Observed::Attempt { answer: raw, .. }
                | Observed::Inconclusive(raw),
            ) => {
                format!("was answered {}", (show.answer)(raw))
            }
            (_, Observed::NoAnswer(why)) => format!("had no answer: {why}"),
            (_, Observed::NotSent(why)) => format!("was not sent: {why}"),
            _ => "finished".into(),
        }
    }
}

/// What a handler is told about an inline effect, and the answer that it is shown.
pub(crate) fn finding_of(
    observed: &Observed,
    rule: impl Fn(&Bytes, Timestamp) -> Ruling,
) -> (Finding, Option<&Bytes>) {
    // The time matters only to the pause before another attempt.
    let judge = |answer, is_sole| Finding::of(rule(answer, Timestamp::default()), is_sole);
    match observed {
        Observed::Attempt { answer, is_sole } => (judge(answer, *is_sole), Some(answer)),
        Observed::Inconclusive(answer) => (Finding::Unknown, Some(answer)),
        Observed::NoAnswer(_) | Observed::Done | Observed::Lent(_) | Observed::Shared(_) => {
            (Finding::Unknown, None)
        }
        // Only migrated tapes hold these two, and they must replay as they first did.
        Observed::Answer(answer) => (judge(answer, true), Some(answer)),
        Observed::NotSent(_) => (Finding::Refused, None),
    }
}

/// A call that has no event yet.
pub(super) struct OpenRead {
    pub asked: Seal,
    pub question: Question,
    /// Set once this copy performs it.
    pub task: Option<TaskId>,
    /// The call whose answer led the handler to make this one.
    prompted_by: Option<u32>,
    waker: Option<Waker>,
}

/// Calls are named by their numbers. The queues may still name calls that are no longer open.
#[derive(Default)]
pub(super) struct Reads {
    pub open: BTreeMap<u32, OpenRead>,
    /// Lookups and sleeps, which only the lead starts.
    pub unstarted: Vec<u32>,
    pub unstarted_threads: Vec<u32>,
    pub has_used_a_thread: bool,
    effects: VecDeque<u32>,
    /// The tasks of calls that the handler no longer waits for.
    pub abandoned: Vec<TaskId>,
    answers: Vec<(u32, Observed)>,
    /// The lookups that gave the handler an error, but for those that prompted a call which has had
    /// an event. The handler could not follow its tape without these.
    pub failed: BTreeSet<u32>,
    /// The call whose answer alone has woken the tasks that now run.
    pub waking: Option<u32>,
    /// False for most handlers, and then all of these are empty.
    pub is_used: bool,
}

impl Reads {
    #[inline]
    pub fn clear(&mut self) {
        let Self {
            open,
            unstarted,
            unstarted_threads,
            has_used_a_thread,
            effects,
            abandoned,
            answers,
            failed,
            waking,
            is_used,
        } = self;
        if !std::mem::take(is_used) {
            return;
        }
        // Unlike `clear`, this keeps the tree's node.
        while open.pop_first().is_some() {}
        unstarted.clear();
        unstarted_threads.clear();
        effects.clear();
        abandoned.clear();
        answers.clear();
        failed.clear();
        (*waking, *has_used_a_thread) = (None, false);
    }

    /// The earliest inline effect that has no answer.
    pub fn open_effect(&mut self) -> Option<(u32, &OpenRead)> {
        while !self.open.contains_key(self.effects.front()?) {
            self.effects.pop_front();
        }
        self.effects.front().map(|call| (*call, &self.open[call]))
    }

    /// Whether the handler sleeps, and nothing can wake it within the time of one attempt.
    pub fn oversleeps(&self, now: Timestamp) -> bool {
        let questions = || self.open.values().map(|read| &read.question);
        questions()
            .all(|it| matches!(it, Question::Sleep { due, .. } if *due - now >= ATTEMPT_TIME))
            && questions().any(|it| matches!(it, Question::Sleep { timeout: None, .. }))
    }

    pub fn awaits_lookup(&self, started_only: bool) -> bool {
        let mut lookups = self.open.values().filter(|read| read.question.kind() == Call::Lookup);
        lookups.any(|lookup| !started_only || lookup.task.is_some())
    }

    /// Every resumption starts from an inline effect's answer. A timeout that had too little left by
    /// then would end each of them in the same way, while the invocation holds its entity.
    fn restart_timeouts(&mut self, now: Timestamp) {
        for read in self.open.values_mut() {
            if let Question::Sleep { due, timeout: Some(length), .. } = &mut read.question {
                *due = now + *length;
            }
        }
    }

    fn note_event(&mut self, call: u32) {
        self.waking = Some(call);
        if let Some(needed) = self.open[&call].prompted_by {
            self.failed.remove(&needed);
        }
    }

    fn poll(&mut self, call: u32, waker: &Waker) -> Poll<Observed> {
        if let Some(read) = self.open.get_mut(&call) {
            read.waker = Some(waker.clone());
            return Poll::Pending;
        }
        let index = self.answers.iter().rposition(|(answered, _)| *answered == call);
        Poll::Ready(self.answers.swap_remove(index.expect("a closed call has an answer")).1)
    }
}

/// Withdraws a call whose future is dropped, as the loser of a race is.
struct Withdraw<'a>(&'a Invocation, u32);

impl Drop for Withdraw<'_> {
    fn drop(&mut self) {
        let read = self.0.reads.borrow_mut().open.remove(&self.1);
        self.0.reads.borrow_mut().abandoned.extend(read.as_ref().and_then(|read| read.task));
    }
}

impl Invocation {
    /// Makes a call, and waits for the event that answers it.
    pub async fn read(&self, question: Question) -> Observed {
        self.numbered_read(question).await.1
    }

    /// The same for a lookup, whose event `interpret` may find to be a failure.
    pub async fn look_up<T, E>(
        &self,
        question: Question,
        interpret: impl FnOnce(Observed) -> Result<T, E>,
    ) -> Result<T, E> {
        let (call, observed) = self.numbered_read(question).await;
        interpret(observed).inspect_err(|_| _ = self.reads.borrow_mut().failed.insert(call))
    }

    async fn numbered_read(&self, question: Question) -> (u32, Observed) {
        let asked = question.seal();
        let call = self.call(question.kind(), asked, || question.describe());
        {
            let mut reads = self.reads.borrow_mut();
            reads.is_used = true;
            match question {
                Question::Lookup { .. } | Question::Sleep { .. } => reads.unstarted.push(call),
                Question::Thread { .. } => {
                    reads.unstarted_threads.push(call);
                    reads.has_used_a_thread = true;
                }
                Question::Effect { .. } => reads.effects.push_back(call),
            }
            let prompted_by = reads.waking;
            reads
                .open
                .insert(call, OpenRead { asked, question, task: None, prompted_by, waker: None });
        }
        let _withdraw = Withdraw(self, call);
        (call, poll_fn(|task| self.reads.borrow_mut().poll(call, task.waker())).await)
    }

    /// Gives an event to the open call that it answers, and wakes that call's task.
    pub(super) fn answer(&self, event: &Event) {
        let Event { call, at, ref observed, .. } = *event;
        self.reads.borrow_mut().note_event(call);
        if *observed == LEFT_OPEN && self.reads.borrow().open[&call].question.kind() == Call::Lookup
        {
            return self.advance_clock(at);
        }
        let read = self.reads.borrow_mut().open.remove(&call).expect("the player matched it");
        self.amend(event.seal, || format!("#{call} {}", read.question.describe_result(observed)));
        self.advance_clock(at);
        match &read.question {
            // The lead's clock may be behind the one that the sleep started on.
            Question::Sleep { until, .. } => self.advance_clock(*until),
            // Judged here and not by the task, which the handler might never poll again.
            Question::Effect { effect, rule, .. } => {
                let mut writes = self.writes.borrow_mut();
                writes.after_effect = true;
                let (finding, _) = finding_of(observed, rule);
                writes.may_have_paid |= finding != Finding::Refused;
                writes.note_finding(effect.ordinal, finding);
                self.reads.borrow_mut().restart_timeouts(self.clock.get());
            }
            Question::Lookup { .. } | Question::Thread { .. } => {}
        }
        self.reads.borrow_mut().answers.push((call, observed.clone()));
        read.waker.into_iter().for_each(Waker::wake);
    }
}
