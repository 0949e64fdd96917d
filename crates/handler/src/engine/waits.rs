//! The lookups, threads and timers that runs wait for.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use twinrun_proto::incident::Suspect;
use twinrun_proto::tape::Event;
use twinrun_proto::worker::{Events, FromWorker};
use twinrun_proto::{Moment, Now, Timestamp};

use super::updates::{Update, Updates};
use super::{ExecutorId, Output, RunId};
use crate::invocation::{Outside, TaskId};

#[derive(Clone, Copy)]
pub(super) enum Wait {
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
    /// Comes round until a run is overdue, and then tells the keeper.
    Deadline,
    /// Drops an overdue run whose keeper never cancelled it.
    Expiry,
}

pub(super) struct Waits {
    open: HashMap<TaskId, (RunId, Wait, Moment)>,
    timers: BTreeSet<(Moment, TaskId)>,
    next: TaskId,
    /// Without one, handlers are taken to compute in no time.
    pub clock: Option<Box<dyn Fn() -> Now>>,
}

impl Waits {
    pub fn new(executor: ExecutorId) -> Self {
        let (open, timers, clock) = Default::default();
        Self { open, timers, next: TaskId::first_of(executor), clock }
    }

    pub fn run_of(&self, task: TaskId) -> Option<RunId> {
        self.open.get(&task).map(|(run, ..)| *run)
    }

    pub fn start(&mut self, run: RunId, wait: Wait, due: Moment) -> TaskId {
        let task = self.next;
        self.next.0 += 1;
        self.reopen(task, run, wait, due);
        task
    }

    pub fn reopen(&mut self, task: TaskId, run: RunId, wait: Wait, due: Moment) {
        self.open.insert(task, (run, wait, due));
        if due != Moment::NEVER {
            self.timers.insert((due, task));
        }
    }

    pub fn remove(&mut self, task: TaskId) -> Option<(RunId, Wait)> {
        let (run, wait, due) = self.open.remove(&task)?;
        self.timers.remove(&(due, task));
        Some((run, wait))
    }

    /// Removes a wait, and tells the engine's owner if it was the owner's to perform.
    pub fn cancel(&mut self, task: TaskId, updates: &mut Updates) -> Option<(RunId, Wait)> {
        let removed = self.remove(task)?;
        if let (_, Wait::Lookup { .. } | Wait::Thread { .. }) = removed {
            updates.push(Update::Output(Output::Cancel(task).into()));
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
    pub suspect: Suspect,
    pub waits: &'a mut Waits,
    pub updates: &'a mut Updates,
}

impl<'a> Window<'a> {
    pub fn new(now: Now, run: RunId, waits: &'a mut Waits, updates: &'a mut Updates) -> Self {
        Self { now, run, step: 0, suspect: Suspect::default(), waits, updates }
    }

    /// Handlers may have computed for long since this window was made.
    pub fn read_clock(&mut self) -> Now {
        self.now = self.waits.clock.as_ref().map_or(self.now, |clock| clock());
        self.now
    }

    pub fn output(&mut self, output: Output) {
        self.updates.push(Update::Output(output.into()));
    }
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
        let due = self.read_clock().moment + timeout;
        let task = self.waits.start(self.run, Wait::Lookup { call, timeout }, due);
        self.output(Output::Lookup { task, service: service.into(), request, trace });
        task
    }

    fn sleep(&mut self, call: u32, duration: Duration) -> TaskId {
        let now = self.read_clock();
        let wait = Wait::Sleep { call, until: now.wall + duration };
        self.waits.start(self.run, wait, now.moment + duration)
    }

    fn thread(&mut self, call: u32, work: Box<dyn FnOnce() + Send>) -> TaskId {
        let task = self.waits.start(self.run, Wait::Thread { call }, Moment::NEVER);
        self.output(Output::Thread { task, work, suspect: self.suspect });
        task
    }

    fn cancel(&mut self, task: TaskId) {
        self.waits.cancel(task, self.updates);
    }

    fn stream(&mut self, first: u32, event: &Event) {
        let RunId { link, attempt, index: run } = self.run;
        let events = Events { attempt, run, step: self.step, first, events: vec![event.clone()] };
        self.output(Output::Send(link, FromWorker::Events(events)));
    }
}
