//! The deterministic executor. Tasks run one at a time, in the order in which they were woken.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use foldhash::HashSet;
use futures_util::future::LocalBoxFuture;
use parking_lot::Mutex;

use super::{Ended, Rules};
use crate::error::fail;

/// Stops a task that keeps waking itself, which no limit on calls would. It is counted between two
/// events, as each event may wake every task that waits for the state.
const POLLS: u32 = 1_000_000;

#[derive(Default)]
pub(crate) struct Tasks {
    spawned: RefCell<Vec<Option<Task>>>,
    ready: Arc<Ready>,
    has_started: Cell<bool>,
}

struct Task {
    future: LocalBoxFuture<'static, ()>,
    waker: Waker,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum TaskName {
    Handler,
    Spawned(usize),
}

/// The woken tasks. As a waker, it wakes the handler's own.
#[derive(Default)]
struct Ready(Mutex<Queue>);

#[derive(Default)]
struct Queue {
    tasks: VecDeque<TaskName>,
    /// Those that have been woken since they were last polled.
    woken: HashSet<TaskName>,
}

impl Ready {
    fn push(&self, task: TaskName) {
        let mut queue = self.0.lock();
        queue.tasks.push_back(task);
        queue.woken.insert(task);
    }

    /// One poll answers every wake before it. The legs of a join share a waker and each waits anew
    /// at every poll, so a poll for each wake would grow as the factorial of their number.
    fn pop(&self, rules: Rules) -> Option<TaskName> {
        let Queue { tasks, woken } = &mut *self.0.lock();
        std::iter::from_fn(|| tasks.pop_front())
            .find(|task| woken.remove(task) || rules == Rules::BeforeProtocol6)
    }
}

impl Wake for Ready {
    fn wake(self: Arc<Self>) {
        self.push(TaskName::Handler);
    }
}

struct WakeSpawned(Arc<Ready>, usize);

impl Wake for WakeSpawned {
    fn wake(self: Arc<Self>) {
        self.0.push(TaskName::Spawned(self.1));
    }
}

impl Tasks {
    /// A waker that has outlived its handler must not wake the next one.
    pub fn clear(&mut self) {
        let Self { spawned, ready, has_started } = self;
        spawned.get_mut().clear();
        has_started.set(false);
        match Arc::get_mut(ready) {
            Some(Ready(queue)) => {
                let Queue { tasks, woken } = queue.get_mut();
                tasks.clear();
                woken.clear();
            }
            None => *ready = Arc::default(),
        }
    }

    pub fn spawn(&self, future: LocalBoxFuture<'static, ()>) {
        let mut spawned = self.spawned.borrow_mut();
        let waker = Waker::from(Arc::new(WakeSpawned(self.ready.clone(), spawned.len())));
        waker.wake_by_ref();
        spawned.push(Some(Task { future, waker }));
    }

    /// Runs tasks until the handler ends, or until none can go on without an event.
    pub fn run(&self, handler: &mut LocalBoxFuture<'static, Ended>, rules: Rules) -> Option<Ended> {
        let waker = Waker::from(self.ready.clone());
        for _ in 0..POLLS {
            let has_started = self.has_started.replace(true);
            let next = if has_started { self.ready.pop(rules)? } else { TaskName::Handler };
            match next {
                TaskName::Spawned(index) => self.poll_spawned(index),
                TaskName::Handler => {
                    let polled = handler.as_mut().poll(&mut Context::from_waker(&waker));
                    if let Poll::Ready(ending) = polled {
                        return Some(ending);
                    }
                }
            }
        }
        Some(Err(fail(format_args!("the handler's tasks woke over {POLLS} times")).into()))
    }

    /// Tasks and their invocation refer to each other, so neither is freed until this is called.
    #[inline]
    pub fn drop_all(&self) {
        // A task's destructor may spawn another.
        while !self.spawned.borrow().is_empty() {
            let last = self.spawned.borrow_mut().pop();
            drop(last);
        }
    }

    fn poll_spawned(&self, index: usize) {
        // The task leaves its slot while it runs, because it may spawn.
        let task = self.spawned.borrow_mut().get_mut(index).and_then(Option::take);
        if let Some(mut task) = task
            && task.future.as_mut().poll(&mut Context::from_waker(&task.waker)).is_pending()
        {
            self.spawned.borrow_mut()[index] = Some(task);
        }
    }
}
