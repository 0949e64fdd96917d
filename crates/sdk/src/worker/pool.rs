//! Threads that run handlers, and nothing else.
//!
//! They take runs from one queue. Waking a thread costs more than a cheap handler does, so one
//! thread serves for as long as it keeps up. Others join it, up to one for each core, when handlers
//! are costly or a backlog forms. A thread that one run has held for [`SLOW`] does not count, so the
//! runs behind it go to another and the kernel shares the core between them.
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

use super::runner::Setting;
use super::threads::spawn_confined;
use super::watchdog::Pulse;

/// A run that takes this long is worth another thread's waking for the next.
const COSTLY: Duration = Duration::from_micros(100);
/// Work that has waited this long gets another core, however cheap it is.
const BACKLOG: Duration = Duration::from_millis(1);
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
    last_run_was_costly: bool,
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

    pub fn queue(&self, now: Moment, batch: Batch) {
        let mut state = self.shared.state.lock();
        state.queue.push_back((now, batch));
        self.staff(&mut state, now);
    }

    pub fn withdraw(&self, attempt: (LinkId, AttemptId)) {
        self.shared.state.lock().queue.retain(|(_, batch)| batch.attempt() != attempt);
    }

    pub fn notify(&self, executor: ExecutorId, notice: Notice) {
        let (mut state, index) =
            (self.shared.state.lock(), usize::from(executor.0 - self.shared.first));
        state.threads[index].notices.push_back(notice);
        if let Some(at) = state.asleep.iter().position(|it| *it == index) {
            state.asleep.remove(at);
            state.threads[index].thread.unpark();
        }
    }

    /// Takes the threads' updates. Returns the age of the backlog, or `None` if all are asleep.
    /// While any is awake, call this each millisecond, so that a slow run is noticed.
    pub fn collect(
        &self,
        now: Moment,
        updates: &mut Vec<(ExecutorId, Update)>,
    ) -> Option<Duration> {
        let mut state = self.shared.state.lock();
        updates.append(&mut state.updates);
        self.staff(&mut state, now);
        (state.asleep.len() < state.threads.len()).then(|| state.backlog(now))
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

    /// Wakes or starts a thread if one is needed. A confined thread could not start one.
    fn staff(&self, state: &mut State, now: Moment) {
        let (index, cores) = (state.threads.len(), self.shared.cores());
        let is_short = state.needs_help(now, cores) && !state.wake_one();
        if is_short && index < cores + SLOW_THREADS {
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
            MutexGuard::unlocked(&mut state, || {
                pulse.during(|| match job {
                    Job::Start(work) => executor.start(began, work),
                    Job::Handle(notice) => executor.handle(began, notice),
                });
                now = node.clock().now();
            });
            let busy = now.moment - began.moment;
            (state.threads[index].running, state.last_run_was_costly) = (None, busy >= COSTLY);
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
        if self.threads.len() - self.asleep.len() > cores && self.active(now) > cores {
            return None;
        }
        let (_, batch) = self.queue.front_mut()?;
        let (work, is_last) = (batch.next()?, batch.len() == 0);
        if is_last {
            self.queue.pop_front();
        }
        if self.last_run_was_costly && self.needs_help(now, cores) {
            self.wake_one();
        }
        Some((work, is_last))
    }

    fn needs_help(&self, now: Moment, cores: usize) -> bool {
        let wanted =
            if self.last_run_was_costly || self.backlog(now) >= BACKLOG { cores } else { 1 };
        !self.queue.is_empty() && self.active(now) < wanted
    }

    /// How many threads are awake, and not held by a slow run.
    fn active(&self, now: Moment) -> usize {
        let is_slow = |slot: &&Slot| slot.running.is_some_and(|(since, _)| now - since >= SLOW);
        self.threads.len() - self.asleep.len() - self.threads.iter().filter(is_slow).count()
    }

    fn backlog(&self, now: Moment) -> Duration {
        self.queue.front().map_or(Duration::ZERO, |(arrived, _)| now - *arrived)
    }

    fn wake_one(&mut self) -> bool {
        self.asleep.pop().map(|index| self.threads[index].thread.unpark()).is_some()
    }
}
