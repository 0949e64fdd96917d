//! Decides which of a set of handler threads are awake, and gives them runs from one queue.
//!
//! Waking a thread costs more than a cheap handler does, so one thread serves for as long as it keeps
//! up. Others join it, up to one for each core, when handlers are costly or much work is queued. A
//! thread that one run has held for [`SLOW`] does not count, so the runs behind it go to another and
//! the kernel shares the core between them.
//!
//! Cost is measured in processor time. By the wall clock, a thread that waits for a core would look
//! like a costly handler, and waking more threads would make each wait longer still.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread::Thread;
use std::time::Duration;

use twinrun_handler::engine::{Batch, ExecutorId, LinkId, Notice, RunId, Work};
use twinrun_proto::Moment;
use twinrun_proto::outcome::AttemptId;

use super::cost::Spent;
use super::watchdog::Pulse;

/// A run that takes this long is worth another thread's waking for the next.
const COSTLY: Duration = Duration::from_micros(100);
/// Threads that share cheap runs contend for the queue, so each must have this much of them to do.
const WORK_PER_THREAD: Duration = Duration::from_millis(10);
const SLOW: Duration = Duration::from_millis(2);
/// While no handler has been slow, a run that seems so has far more likely lost its core for a time
/// slice. It is then given this long.
const SURELY_SLOW: Duration = Duration::from_millis(12);
/// For how long one slow run makes the pool expect more.
const WARY_FOR: Duration = Duration::from_secs(60);
/// How many threads slow runs may hold before other work has to wait for one.
const SLOW_THREADS: usize = 16;

pub struct Pool {
    /// The ID of the first thread's executor. The others' follow it.
    first: u16,
    cores: usize,
    /// Each with when it arrived.
    queue: VecDeque<(Moment, Batch)>,
    queued_runs: usize,
    threads: Vec<Slot>,
    /// The threads that sleep. The last to fall asleep is woken first, as its caches are warm.
    asleep: Vec<ExecutorId>,
    /// The mean processor time of recent runs.
    cost: Duration,
    wary_until: Moment,
}

struct Slot {
    thread: Thread,
    pulse: Arc<Pulse>,
    notices: VecDeque<Notice>,
    /// Since when it has been in the user's code, and for which run.
    running: Option<(Moment, Option<RunId>)>,
}

/// A thread that has been in one run for a while.
pub struct Held {
    pub executor: ExecutorId,
    pub by: Option<RunId>,
    /// The watchdog has found that it will never go on.
    pub is_hung: bool,
    since: Moment,
    /// Some run that waits on it could go on.
    has_notices: bool,
}

impl Held {
    /// The runs that wait on this thread are better started again if they arrived since this time.
    /// One that has nothing to do loses nothing by staying, and an old one would lose more by leaving.
    pub fn displaces_since(&self, now: Moment) -> Option<Moment> {
        let held_us = now.0.saturating_sub(self.since.0);
        match self.is_hung {
            true => Some(Moment::default()),
            false => self.has_notices.then(|| Moment(self.since.0.saturating_sub(held_us))),
        }
    }
}

impl Pool {
    /// The most threads that a pool can have.
    pub const SIZE: u16 = 1 << 10;

    pub fn new(first: u16, cores: u16) -> Self {
        let (queue, queued_runs, threads, asleep, cost, wary_until) = Default::default();
        Self { first, cores: cores.into(), queue, queued_runs, threads, asleep, cost, wary_until }
    }

    pub fn queue(&mut self, now: Moment, batch: Batch) {
        self.queued_runs += batch.len();
        self.queue.push_back((now, batch));
    }

    pub fn withdraw(&mut self, attempt: (LinkId, AttemptId)) {
        self.queue.retain(|(_, batch)| batch.attempt() != attempt);
        self.queued_runs = self.queue.iter().map(|(_, batch)| batch.len()).sum();
    }

    pub fn notify(&mut self, executor: ExecutorId, notice: Notice) {
        self.slot(executor).notices.push_back(notice);
    }

    pub fn take_notice(&mut self, executor: ExecutorId) -> Option<Notice> {
        self.slot(executor).notices.pop_front()
    }

    /// The next run and whether it is the last of its batch, unless enough threads are at work.
    pub fn take_work(&mut self, now: Moment) -> Option<(Work, bool)> {
        let wanted = threads_for(self.queued_runs, self.cost, self.cores);
        if self.threads.len() - self.asleep.len() > wanted && self.active(now) > wanted {
            return None;
        }
        let (_, batch) = self.queue.front_mut()?;
        let (work, is_last) = (batch.next()?, batch.len() == 0);
        self.queued_runs -= 1;
        if is_last {
            self.queue.pop_front();
        }
        Some((work, is_last))
    }

    pub fn note_running(&mut self, executor: ExecutorId, now: Moment, run: Option<RunId>) {
        self.slot(executor).running = Some((now, run));
    }

    pub fn note_returned(&mut self, executor: ExecutorId, now: Moment, spent: Spent) {
        let took = self.slot(executor).running.take().map(|(since, _)| now - since);
        self.cost = spent.mean.unwrap_or(self.cost);
        // A thread that was merely kept from its core is rarely away for twice as long again.
        if spent.last >= SLOW || took >= Some(2 * SURELY_SLOW) {
            self.wary_until = now + WARY_FOR;
        }
    }

    /// Whether a run may well hold its thread for long.
    pub fn expects_slow_runs(&self, now: Moment) -> bool {
        now < self.wary_until || self.is_costly() || self.held(now, SURELY_SLOW).next().is_some()
    }

    pub fn note_asleep(&mut self, executor: ExecutorId) {
        self.asleep.push(executor);
    }

    pub fn note_awake(&mut self, executor: ExecutorId) {
        self.asleep.retain(|it| *it != executor);
    }

    pub fn is_costly(&self) -> bool {
        self.cost >= COSTLY
    }

    pub fn is_at_rest(&self) -> bool {
        self.asleep.len() == self.threads.len() && self.queue.is_empty()
    }

    /// How long the oldest run that has not started has waited.
    pub fn backlog(&self, now: Moment) -> Duration {
        self.queue.front().map_or(Duration::ZERO, |(arrived, _)| now - *arrived)
    }

    /// The threads that have been in one run since before `limit`.
    pub fn held(&self, now: Moment, limit: Duration) -> impl Iterator<Item = Held> {
        (self.first..).zip(&self.threads).filter_map(move |(id, slot)| {
            let (since, by) = slot.running.filter(|(since, _)| now - *since >= limit)?;
            let (is_hung, has_notices) = (slot.pulse.is_hung(), !slot.notices.is_empty());
            Some(Held { executor: ExecutorId(id), by, is_hung, since, has_notices })
        })
    }

    /// A sleeping thread that has notices or that the queue needs, which from now on counts as awake.
    /// The caller wakes it.
    pub fn rouse(&mut self, now: Moment) -> Option<(ExecutorId, Thread)> {
        let has_notices = |id: &ExecutorId| !self.threads[self.index(*id)].notices.is_empty();
        match self.asleep.iter().position(has_notices) {
            Some(at) => Some(self.rouse_at(at)),
            None if self.needs_help(now) => self.rouse_any(),
            None => None,
        }
    }

    pub fn rouse_any(&mut self) -> Option<(ExecutorId, Thread)> {
        Some(self.rouse_at(self.asleep.len().checked_sub(1)?))
    }

    /// The ID for another thread, if the pool needs one more than it has.
    pub fn vacancy(&self, now: Moment) -> Option<ExecutorId> {
        let count = self.threads.len();
        // With costly handlers, one thread more than the cores waits for what arrives.
        let needs_more =
            count == 0 || self.needs_help(now) || self.is_costly() && count <= self.cores;
        (self.asleep.is_empty() && needs_more && count < self.cores + SLOW_THREADS)
            .then_some(ExecutorId(self.first + count as u16))
    }

    /// Fills the [vacancy](Self::vacancy) with a thread that is awake.
    pub fn add(&mut self, thread: Thread, pulse: Arc<Pulse>) {
        self.threads.push(Slot { thread, pulse, notices: VecDeque::new(), running: None });
    }

    fn rouse_at(&mut self, at: usize) -> (ExecutorId, Thread) {
        let executor = self.asleep.remove(at);
        (executor, self.slot(executor).thread.clone())
    }

    fn needs_help(&self, now: Moment) -> bool {
        self.queued_runs > 0
            && self.active(now) < threads_for(self.queued_runs, self.cost, self.cores)
            && self.queued_runs > self.free()
    }

    /// How many threads are awake and in no run, and so are about to take one.
    fn free(&self) -> usize {
        self.threads.iter().filter(|slot| slot.running.is_none()).count() - self.asleep.len()
    }

    /// How many threads are awake, and not held by a slow run.
    fn active(&self, now: Moment) -> usize {
        let slow = if now < self.wary_until || self.is_costly() { SLOW } else { SURELY_SLOW };
        self.threads.len() - self.asleep.len() - self.held(now, slow).count()
    }

    fn index(&self, executor: ExecutorId) -> usize {
        usize::from(executor.0 - self.first)
    }

    fn slot(&mut self, executor: ExecutorId) -> &mut Slot {
        let index = self.index(executor);
        &mut self.threads[index]
    }
}

/// How many threads should be at work on so many queued runs, each of this cost.
fn threads_for(runs: usize, cost: Duration, cores: usize) -> usize {
    if cost >= COSTLY {
        return cores;
    }
    let work = cost.as_nanos() * runs as u128;
    cores.min(1 + (work / WORK_PER_THREAD.as_nanos()) as usize)
}

#[test]
fn threads_follow_the_work_that_is_queued() {
    let (cheap, costly) = (Duration::from_micros(5), Duration::from_millis(1));
    assert_eq!(threads_for(100, cheap, 32), 1);
    assert_eq!(threads_for(5000, cheap, 32), 3);
    assert_eq!(threads_for(5000, cheap, 2), 2);
    assert_eq!(threads_for(1, costly, 32), 32);
}

#[test]
fn a_held_thread_displaces_only_young_runs_and_only_once_one_could_go_on() {
    for (is_hung, has_notices, displaced_since) in
        [(false, false, None), (false, true, Some(880)), (true, false, Some(0))]
    {
        let since = Moment(1000);
        let held = Held { executor: ExecutorId(0), by: None, is_hung, since, has_notices };
        assert_eq!(held.displaces_since(Moment(1120)), displaced_since.map(Moment));
    }
}
