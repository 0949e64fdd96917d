//! The lookups, threads and timers that runs wait for.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use twinrun_proto::tape::{Event, Observed};
use twinrun_proto::worker::{Events, FromWorker};
use twinrun_proto::{Moment, Now, Seal, Timestamp};

use super::outbox::Outbox;
use super::run::RunId;
use super::{Output, TaskId};
use crate::invocation::Outside;

#[derive(Clone, Copy)]
pub(super) enum Errand {
    Lookup {
        call: u32,
        timeout: Duration,
    },
    Thread {
        call: u32,
    },
    Sleep {
        call: u32,
        /// By this machine's wall clock.
        until: Timestamp,
    },
    /// Tells the keeper that a run is overdue.
    Deadline,
    /// Drops an overdue run whose keeper never cancelled it.
    Expiry,
}

impl Errand {
    /// The call that this errand answers, and what it gives if its time passes.
    pub fn expiry(self) -> Option<(u32, Observed)> {
        match self {
            Self::Lookup { call, timeout } => {
                Some((call, Observed::NoAnswer(format!("no answer within {timeout:?}"))))
            }
            Self::Sleep { call, .. } => Some((call, Observed::Done)),
            Self::Thread { .. } | Self::Deadline | Self::Expiry => None,
        }
    }
}

#[derive(Default)]
pub(super) struct Errands {
    open: HashMap<TaskId, (RunId, Errand, Moment)>,
    timers: BTreeSet<(Moment, TaskId)>,
    started: u64,
}

impl Errands {
    pub fn start(&mut self, run: RunId, errand: Errand, due: Moment) -> TaskId {
        let task = TaskId(self.started);
        self.started += 1;
        self.reopen(task, run, errand, due);
        task
    }

    pub fn reopen(&mut self, task: TaskId, run: RunId, errand: Errand, due: Moment) {
        self.open.insert(task, (run, errand, due));
        if due != Moment::NEVER {
            self.timers.insert((due, task));
        }
    }

    pub fn remove(&mut self, task: TaskId) -> Option<(RunId, Errand)> {
        let (run, errand, due) = self.open.remove(&task)?;
        self.timers.remove(&(due, task));
        Some((run, errand))
    }

    /// Removes an errand, and tells the engine's owner if it was the owner's to perform.
    pub fn cancel(&mut self, task: TaskId, outbox: &mut Outbox) -> Option<(RunId, Errand)> {
        let removed = self.remove(task)?;
        if let (_, Errand::Lookup { .. } | Errand::Thread { .. }) = removed {
            outbox.push(Output::Cancel(task));
        }
        Some(removed)
    }

    pub fn earliest(&self) -> Option<(Moment, TaskId)> {
        self.timers.first().copied()
    }
}

/// The outside, as one step of one run sees it.
pub(super) struct Window<'a> {
    pub now: Now,
    pub run: RunId,
    pub step: u32,
    /// The seal of the step's request.
    pub request: Seal,
    pub errands: &'a mut Errands,
    pub outbox: &'a mut Outbox,
}

impl Outside for Window<'_> {
    fn wall_clock(&self) -> Timestamp {
        self.now.wall
    }

    fn lookup(
        &mut self,
        call: u32,
        (service, timeout): (&str, Duration),
        request: Bytes,
        trace: Option<Box<str>>,
    ) -> TaskId {
        let due = self.now.moment + timeout;
        let task = self.errands.start(self.run, Errand::Lookup { call, timeout }, due);
        self.outbox.push(Output::Lookup { task, service: service.into(), request, trace });
        task
    }

    fn sleep(&mut self, call: u32, duration: Duration) -> TaskId {
        let errand = Errand::Sleep { call, until: self.now.wall + duration };
        self.errands.start(self.run, errand, self.now.moment + duration)
    }

    fn thread(&mut self, call: u32, work: Box<dyn FnOnce() + Send>) -> TaskId {
        let task = self.errands.start(self.run, Errand::Thread { call }, Moment::NEVER);
        self.outbox.push(Output::Thread { task, work, request: self.request });
        task
    }

    fn cancel(&mut self, task: TaskId) {
        self.errands.cancel(task, self.outbox);
    }

    fn stream(&mut self, first: u32, event: &Event) {
        let RunId { link, attempt, index: run } = self.run;
        let events = Events { attempt, run, step: self.step, first, events: vec![event.clone()] };
        self.outbox.send(link, FromWorker::Events(events));
    }
}
