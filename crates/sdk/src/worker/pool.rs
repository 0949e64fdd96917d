//! Decides which of a set of handler threads are awake, and gives them runs from one queue.
//!
//! Waking a thread costs more than a cheap handler does, so one thread serves for as long as it keeps
//! up. Others join it, up to one for each core, when handlers are costly or much work is queued. A
//! thread whose run is slow does not count, so the runs behind it go to another and the kernel shares
//! the core between them.
//!
//! Cost and slowness are measured in processor time. By the wall clock, a thread that waits for a core
//! would look like a slow handler, and waking more threads would make each wait longer still.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread::Thread;
use std::time::Duration;

use twinrun_handler::engine::{Batch, ExecutorId, LinkId, Notice, RunId, Work};
use twinrun_proto::Moment;
use twinrun_proto::outcome::AttemptId;

use super::cost::Spent;
use super::thread_time;
use super::watchdog::Pulse;

/// Threads that share cheap runs contend for the queue, so a handler must take this long for each
/// thread besides the first.
const COST_PER_THREAD: Duration = Duration::from_micros(10);
/// A run is slow if it computes for this long, or blocks.
const SLOW: Duration = Duration::from_millis(2);
/// The kernel is asked about a thread that has been in one run for this long.
const SUSPECT: Duration = Duration::from_millis(1);
/// For how long one slow run makes the pool expect more.
const WARY_FOR: Duration = Duration::from_secs(5);
/// How many threads slow runs may hold before other work has to wait for one.
const SLOW_THREADS: usize = 16;

/// What makes another thread worth its waking.
#[derive(Clone, Copy)]
pub struct Waking {
    /// A handler that takes this long is costly, and the next gets another thread.
    costly: Duration,
    /// Each thread that shares cheaper runs must have this much of them to do.
    work_per_thread: Duration,
}

impl Waking {
    pub const BARE_THREAD: Self =
        Self { costly: Duration::from_micros(100), work_per_thread: Duration::from_millis(10) };
    /// A script's engine fills a core's cache, so a thread that has slept takes several times as long
    /// over its first runs. If those passed for costly, each would wake another cold thread.
    pub const WITH_ENGINE: Self = Self { costly: SLOW, work_per_thread: SLOW };

    /// How many threads should be at work on so many queued runs, each of this cost.
    fn threads_for(self, runs: usize, cost: Duration, cores: usize) -> usize {
        if cost >= self.costly {
            return cores;
        }
        let needed = (cost * runs as u32).div_duration_f32(self.work_per_thread);
        cores.min(1 + needed.min(cost.div_duration_f32(COST_PER_THREAD)) as usize)
    }
}

pub struct Pool {
    /// The ID of the first thread's executor. The others' follow it.
    first: u16,
    cores: usize,
    waking: Waking,
    /// Each with when it arrived.
    queue: VecDeque<(Moment, Batch)>,
    queued_runs: usize,
    threads: Vec<Slot>,
    /// The threads that sleep. The last to fall asleep is woken first, as its caches are warm.
    asleep: Vec<ExecutorId>,
    /// Whether the newest thread is still preparing, which takes a script's engine tens of milliseconds.
    /// No work waits for it meanwhile, and no other is started.
    is_starting: bool,
    /// The mean processor time of recent handlers.
    cost: Duration,
    wary_until: Moment,
}

struct Slot {
    thread: Thread,
    pulse: Arc<Pulse>,
    notices: VecDeque<Notice>,
    running: Option<Running>,
}

/// A thread's stay in the user's code.
#[derive(Clone, Copy)]
struct Running {
    since: Moment,
    run: Option<RunId>,
    /// The thread's processor time when this run was first suspected of being slow.
    used_before: Option<Duration>,
    is_slow: bool,
}

/// A thread whose run may be slow, or which may only be waiting for a core.
pub struct Suspect {
    pub executor: ExecutorId,
    pub pulse: Arc<Pulse>,
    since: Moment,
    is_new: bool,
}

impl Suspect {
    /// Its processor time, or `None` if it is blocked. Finding that out is dear, and most suspects have
    /// returned by the second look, so it waits until then.
    pub fn used(&self) -> Option<Duration> {
        let read = if self.is_new { thread_time::used } else { thread_time::used_if_runnable };
        read(self.pulse.thread())
    }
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

    pub fn new(first: u16, cores: u16, waking: Waking) -> Self {
        let (queue, queued_runs, threads, asleep, cost, wary_until) = Default::default();
        let (cores, is_starting) = (cores.into(), false);
        Self {
            first,
            cores,
            waking,
            queue,
            queued_runs,
            threads,
            asleep,
            is_starting,
            cost,
            wary_until,
        }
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
    #[inline]
    pub fn take_work(&mut self) -> Option<(Work, bool)> {
        if self.awake() > 1 && self.active() > self.wanted() {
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
        self.slot(executor).running =
            Some(Running { since: now, run, used_before: None, is_slow: false });
    }

    pub fn note_returned(&mut self, executor: ExecutorId, now: Moment, spent: Spent) {
        self.slot(executor).running = None;
        self.cost = spent.mean.unwrap_or(self.cost);
        if spent.last >= SLOW {
            self.wary_until = now + WARY_FOR;
        }
    }

    /// While handlers are known to be slow, the wall clock is proof enough, and gives it sooner.
    pub fn presume_slow(&mut self, now: Moment) {
        if now < self.wary_until || self.is_costly() {
            let running = self.threads.iter_mut().filter_map(|slot| slot.running.as_mut());
            running.for_each(|it| it.is_slow |= now - it.since >= SLOW);
        }
    }

    pub fn suspects(&self, now: Moment) -> impl Iterator<Item = Suspect> {
        self.running().filter(move |(.., it)| !it.is_slow && now - it.since >= SUSPECT).map(
            |(executor, slot, it)| Suspect {
                executor,
                pulse: slot.pulse.clone(),
                since: it.since,
                is_new: it.used_before.is_none(),
            },
        )
    }

    /// `used` is from [`Suspect::used`].
    pub fn judge(&mut self, now: Moment, suspect: &Suspect, used: Option<Duration>) {
        let running = self.slot(suspect.executor).running.as_mut();
        let Some(running) = running.filter(|it| it.since == suspect.since) else { return };
        running.is_slow = used
            .is_none_or(|used| used + SUSPECT >= *running.used_before.get_or_insert(used) + SLOW);
        // A run that computes may be many cheap handlers, which shows when it returns.
        if used.is_none() {
            self.wary_until = now + WARY_FOR;
        }
    }

    /// Whether a run may well hold its thread for long.
    pub fn expects_slow_runs(&self, now: Moment) -> bool {
        now < self.wary_until || self.is_costly() || self.slow() > 0
    }

    pub fn note_asleep(&mut self, executor: ExecutorId) {
        self.asleep.push(executor);
    }

    pub fn note_awake(&mut self, executor: ExecutorId) {
        self.asleep.retain(|it| *it != executor);
    }

    pub fn is_asleep(&self, executor: ExecutorId) -> bool {
        self.asleep.contains(&executor)
    }

    pub fn is_costly(&self) -> bool {
        self.cost >= self.waking.costly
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
        let held = self.running().filter(move |(.., it)| now - it.since >= limit);
        held.map(|(executor, slot, Running { since, run, .. })| {
            let (is_hung, has_notices) = (slot.pulse.is_hung(), !slot.notices.is_empty());
            Held { executor, by: run, is_hung, since, has_notices }
        })
    }

    /// A sleeping thread that has notices or that the queue needs, which from now on counts as awake.
    /// The caller wakes it.
    pub fn rouse(&mut self) -> Option<(ExecutorId, Thread)> {
        let has_notices = |id: &ExecutorId| !self.threads[self.index(*id)].notices.is_empty();
        match self.asleep.iter().position(has_notices) {
            Some(at) => Some(self.rouse_at(at)),
            None if self.needs_help() => self.rouse_any(),
            None => None,
        }
    }

    pub fn rouse_any(&mut self) -> Option<(ExecutorId, Thread)> {
        Some(self.rouse_at(self.asleep.len().checked_sub(1)?))
    }

    /// The ID for another thread, if the pool needs one more than it has.
    pub fn vacancy(&self) -> Option<ExecutorId> {
        let count = self.threads.len();
        // With costly handlers, one thread more than the cores waits for what arrives.
        let needs_more = count == 0 || self.needs_help() || self.is_costly() && count <= self.cores;
        let has_none_to_spare = self.asleep.is_empty() && !self.is_starting;
        (has_none_to_spare && needs_more && count < self.cores + SLOW_THREADS)
            .then_some(ExecutorId(self.first + count as u16))
    }

    /// Fills the [vacancy](Self::vacancy) with a thread that has yet to [start](Self::note_started).
    pub fn add(&mut self, thread: Thread, pulse: Arc<Pulse>) {
        self.threads.push(Slot { thread, pulse, notices: VecDeque::new(), running: None });
        self.is_starting = true;
    }

    pub fn note_started(&mut self) {
        self.is_starting = false;
    }

    fn rouse_at(&mut self, at: usize) -> (ExecutorId, Thread) {
        let executor = self.asleep.remove(at);
        (executor, self.slot(executor).thread.clone())
    }

    fn wanted(&self) -> usize {
        self.waking.threads_for(self.queued_runs, self.cost, self.cores)
    }

    fn needs_help(&self) -> bool {
        self.queued_runs > 0 && self.active() < self.wanted() && self.queued_runs > self.free()
    }

    /// How many threads are awake and in no run, and so are about to take one.
    fn free(&self) -> usize {
        self.awake() - self.running().count()
    }

    fn awake(&self) -> usize {
        self.threads.len() - self.asleep.len() - usize::from(self.is_starting)
    }

    /// How many threads are awake, and not held by a slow run.
    fn active(&self) -> usize {
        self.awake() - self.slow()
    }

    fn slow(&self) -> usize {
        self.running().filter(|(.., it)| it.is_slow).count()
    }

    fn running(&self) -> impl Iterator<Item = (ExecutorId, &Slot, Running)> {
        let slots = (self.first..).map(ExecutorId).zip(&self.threads);
        slots.filter_map(|(executor, slot)| Some((executor, slot, slot.running?)))
    }

    fn index(&self, executor: ExecutorId) -> usize {
        usize::from(executor.0 - self.first)
    }

    fn slot(&mut self, executor: ExecutorId) -> &mut Slot {
        let index = self.index(executor);
        &mut self.threads[index]
    }
}

#[test]
fn threads_follow_the_work_that_is_queued() {
    let (cheap, costly) = (Duration::from_micros(50), Duration::from_millis(1));
    let threads_for = |runs, cost, cores| Waking::BARE_THREAD.threads_for(runs, cost, cores);
    assert_eq!(threads_for(1_000_000, cheap / 10, 32), 1);
    assert_eq!(threads_for(100, cheap, 32), 1);
    assert_eq!(threads_for(500, cheap, 32), 3);
    assert_eq!(threads_for(500, cheap, 2), 2);
    assert_eq!(threads_for(1, costly, 32), 32);
}

#[test]
fn a_cold_engines_runs_wake_no_more_threads_than_the_queue_needs() {
    let cold = Duration::from_micros(300);
    assert_eq!([3, 30].map(|runs| Waking::WITH_ENGINE.threads_for(runs, cold, 32)), [1, 5]);
    assert_eq!(Waking::WITH_ENGINE.threads_for(1, SLOW, 32), 32);
}

#[test]
fn a_run_is_slow_if_it_computes_or_blocks_and_not_if_it_waits_for_a_core() {
    let used = |us| Some(Duration::from_micros(us));
    for (readings, is_slow) in [
        ([used(9000), used(9050)], false),
        ([used(9000), used(10_000)], true),
        ([used(9000), None], true),
    ] {
        let (mut pool, watchdog) =
            (Pool::new(0, 1, Waking::BARE_THREAD), super::watchdog::Watchdog::new(0));
        pool.add(std::thread::current(), watchdog.watch(Duration::MAX));
        pool.note_started();
        pool.note_running(ExecutorId(0), Moment(0), None);
        let now = Moment(0) + 100 * SLOW;
        for used in readings {
            let suspect = pool.suspects(now).next().unwrap();
            pool.judge(now, &suspect, used);
        }
        assert_eq!((pool.active() == 0, pool.expects_slow_runs(now)), (is_slow, is_slow));
    }
}

#[test]
fn a_thread_that_is_still_starting_is_not_at_work_and_holds_back_the_next() {
    let (mut pool, watchdog) =
        (Pool::new(0, 8, Waking::BARE_THREAD), super::watchdog::Watchdog::new(0));
    pool.cost = pool.waking.costly;
    for started in 0..3 {
        assert_eq!(pool.vacancy(), Some(ExecutorId(started)));
        pool.add(std::thread::current(), watchdog.watch(Duration::MAX));
        assert_eq!(
            (pool.vacancy(), pool.active(), pool.free()),
            (None, started.into(), started.into())
        );
        pool.note_started();
    }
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
