//! Threads that run handlers, and nothing else.
//!
//! They take runs from one queue. Waking a thread costs more than a cheap handler does, so one
//! thread serves for as long as it keeps up. Others join it, up to one for each core, when handlers
//! are costly or much work is queued. A thread that one run has held for [`SLOW`] does not count, so the
//! runs behind it go to another and the kernel shares the core between them.
//!
//! Cost is measured in processor time. By the wall clock, a thread that waits for a core would look
//! like a costly handler, and waking more threads would make each wait longer still.
//!
//! Each thread is confined by a [`Boundary`], so it cannot use a socket.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread::Thread;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;
use twinrun_handler::boundary::Boundary;
use twinrun_handler::engine::{Batch, Executor, ExecutorId, LinkId, Notice, RunId, Update, Work};
use twinrun_proto::Moment;
use twinrun_proto::outcome::AttemptId;

use super::cost::CostMeter;
use super::runner::Setting;
use super::threads::spawn_confined;
use super::watchdog::Pulse;

/// A run that takes this long is worth another thread's waking for the next.
const COSTLY: Duration = Duration::from_micros(100);
/// Threads that share cheap runs contend for the queue, so each must have this much of them to do.
const WORK_PER_THREAD: Duration = Duration::from_millis(10);
const SLOW: Duration = Duration::from_millis(2);
/// How many threads slow runs may hold before other work has to wait for one.
const SLOW_THREADS: usize = 16;

pub struct Pool {
    shared: Arc<Shared>,
    boundary: Boundary,
}

struct Shared {
    setting: Arc<Setting>,
    /// The ID of the first thread's executor. The others' follow it.
    first: u16,
    /// Rung when there are updates that should not wait for the owner's next look.
    bell: Arc<Notify>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Each with when it arrived.
    queue: VecDeque<(Moment, Batch)>,
    threads: Vec<Slot>,
    /// The threads that sleep. The last to fall asleep is woken first, as its caches are warm.
    asleep: Vec<usize>,
    queued_runs: usize,
    /// The mean processor time of recent runs.
    cost: Duration,
    updates: Vec<(ExecutorId, Update)>,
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
}

enum Job {
    Start(Work),
    Handle(Notice),
}

impl Pool {
    /// The most threads that a pool can have.
    pub const SIZE: u16 = 1 << 10;

    pub fn new(setting: Arc<Setting>, first: u16, bell: Arc<Notify>, boundary: Boundary) -> Self {
        let shared = Shared { setting, first, bell, state: Mutex::default() };
        Self { shared: Arc::new(shared), boundary }
    }

    /// This and [`Self::notify`] wake nobody. [`Self::collect`] does, once for all that has come.
    pub fn queue(&self, now: Moment, batch: Batch) {
        let mut state = self.shared.state.lock();
        state.queued_runs += batch.len();
        state.queue.push_back((now, batch));
    }

    pub fn withdraw(&self, attempt: (LinkId, AttemptId)) {
        let mut state = self.shared.state.lock();
        state.queue.retain(|(_, batch)| batch.attempt() != attempt);
        state.queued_runs = state.queue.iter().map(|(_, batch)| batch.len()).sum();
    }

    pub fn notify(&self, executor: ExecutorId, notice: Notice) {
        let index = usize::from(executor.0 - self.shared.first);
        self.shared.state.lock().threads[index].notices.push_back(notice);
    }

    /// Takes the threads' updates, and wakes those that are needed.
    ///
    /// Returns the age of the backlog, or `None` if all are asleep. While any is awake, call this
    /// each millisecond, so that a slow run is noticed.
    pub fn collect(
        &self,
        now: Moment,
        updates: &mut Vec<(ExecutorId, Update)>,
    ) -> Option<Duration> {
        let mut state = self.shared.state.lock();
        updates.append(&mut state.updates);
        let mut woken = state.rouse_notified();
        woken.extend(self.staff(&mut state, now));
        let backlog = (state.asleep.len() < state.threads.len()).then(|| state.backlog(now));
        // A woken thread may take this one's core, and would then wait for the lock.
        drop(state);
        woken.iter().for_each(Thread::unpark);
        backlog
    }

    /// The threads that have been in one run since before `limit`.
    pub fn held(&self, now: Moment, limit: Duration) -> Vec<Held> {
        let state = self.shared.state.lock();
        let held = (self.shared.first..).zip(&state.threads).filter_map(|(id, slot)| {
            let (_, by) = slot.running.filter(|(since, _)| now - *since >= limit)?;
            Some(Held { executor: ExecutorId(id), by, is_hung: slot.pulse.is_hung() })
        });
        held.collect()
    }

    /// Starts a thread or returns one to wake, if one is needed. A confined thread could not start one.
    fn staff(&self, state: &mut State, now: Moment) -> Option<Thread> {
        let (index, cores) = (state.threads.len(), self.shared.cores());
        if !state.needs_help(now, cores) {
            return None;
        }
        if state.asleep.is_empty() && index < cores + SLOW_THREADS {
            let setting = &self.shared.setting;
            let (shared, pulse) = (self.shared.clone(), setting.watchdog.watch(setting.hang_limit));
            let serve = {
                let pulse = pulse.clone();
                move || shared.serve(index, &pulse)
            };
            match spawn_confined("handlers", self.boundary.clone(), serve) {
                Ok(thread) => state.threads.push(Slot {
                    thread,
                    pulse,
                    notices: VecDeque::new(),
                    running: None,
                }),
                Err(error) => tracing::warn!(%error, "cannot start another thread for handlers"),
            }
        }
        state.rouse_one()
    }
}

impl Shared {
    fn cores(&self) -> usize {
        self.setting.cores.into()
    }

    fn serve(&self, index: usize, pulse: &Pulse) {
        let (Setting { app, identity, node, .. }, id) =
            (&*self.setting, ExecutorId(self.first + index as u16));
        let mut executor = Executor::new(id, app.clone(), *identity, node.faults().clone());
        pulse.follow(executor.progress());
        let (mut state, mut now) = (self.state.lock(), node.clock().now());
        let mut meter = CostMeter::start();
        loop {
            let notice = state.threads[index].notices.pop_front().or_else(|| executor.due(now));
            let (run, job, ends_batch) = match notice {
                Some(notice) => (executor.run_of(&notice), Job::Handle(notice), false),
                None => match state.take_work(now.moment, self.cores()) {
                    Some((work, is_last)) => (Some(work.id), Job::Start(work), is_last),
                    None => {
                        self.sleep(&mut state, index, executor.next_wake() - now.moment);
                        now = node.clock().now();
                        continue;
                    }
                },
            };
            let began = now;
            state.threads[index].running = Some((began.moment, run));
            let cost = MutexGuard::unlocked(&mut state, || {
                pulse.during(|| match job {
                    Job::Start(work) => executor.start(began, work),
                    Job::Handle(notice) => executor.handle(began, notice),
                });
                now = node.clock().now();
                meter.count_run(now.moment - began.moment)
            });
            let busy = now.moment - began.moment;
            (state.threads[index].running, state.cost) = (None, cost.unwrap_or(state.cost));
            state.updates.extend(executor.take_updates(busy).map(|update| (id, update)));
            if ends_batch && !state.queue.is_empty() {
                MutexGuard::unlocked(&mut state, || self.bell.notify_one());
            }
        }
    }

    fn sleep(&self, state: &mut MutexGuard<State>, index: usize, longest: Duration) {
        state.asleep.push(index);
        let has_news = !state.updates.is_empty();
        MutexGuard::unlocked(state, || {
            if has_news {
                self.bell.notify_one();
            }
            std::thread::park_timeout(longest);
        });
        if let Some(at) = state.asleep.iter().position(|it| *it == index) {
            // It woke for a timer of its own, and the owner does not yet watch it.
            state.asleep.remove(at);
            self.bell.notify_one();
        }
    }
}

impl State {
    /// The next run and whether it is the last of its batch, unless enough threads are at work.
    fn take_work(&mut self, now: Moment, cores: usize) -> Option<(Work, bool)> {
        let wanted = threads_for(self.queued_runs, self.cost, cores);
        if self.threads.len() - self.asleep.len() > wanted && self.active(now) > wanted {
            return None;
        }
        let (_, batch) = self.queue.front_mut()?;
        let (work, is_last) = (batch.next()?, batch.len() == 0);
        self.queued_runs -= 1;
        if is_last {
            self.queue.pop_front();
        }
        if self.cost >= COSTLY && self.needs_help(now, cores) {
            self.rouse_one().iter().for_each(Thread::unpark);
        }
        Some((work, is_last))
    }

    fn needs_help(&self, now: Moment, cores: usize) -> bool {
        self.queued_runs > 0 && self.active(now) < threads_for(self.queued_runs, self.cost, cores)
    }

    /// How many threads are awake, and not held by a slow run.
    fn active(&self, now: Moment) -> usize {
        let is_slow = |slot: &&Slot| slot.running.is_some_and(|(since, _)| now - since >= SLOW);
        self.threads.len() - self.asleep.len() - self.threads.iter().filter(is_slow).count()
    }

    fn backlog(&self, now: Moment) -> Duration {
        self.queue.front().map_or(Duration::ZERO, |(arrived, _)| now - *arrived)
    }

    /// Counts a sleeping thread as awake. The caller unparks it.
    fn rouse_one(&mut self) -> Option<Thread> {
        self.asleep.pop().map(|index| self.threads[index].thread.clone())
    }

    /// The same for every sleeping thread that has notices.
    fn rouse_notified(&mut self) -> Vec<Thread> {
        let Self { asleep, threads, .. } = self;
        let notified = asleep.extract_if(.., |index| !threads[*index].notices.is_empty());
        notified.map(|index| threads[index].thread.clone()).collect()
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
