//! The deterministic executor. Tasks run one at a time, in the order in which they were woken.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::sync::atomic::{AtomicBool, fence};
use std::task::{Context, Poll, Wake, Waker};

use futures_util::future::LocalBoxFuture;
use parking_lot::Mutex;

use super::{Ended, Rules};
use crate::error::fail;

/// Stops a task that keeps waking itself, which no limit on calls would. It is counted between two
/// events, as each event may wake every task that waits for the state.
const POLLS: u32 = 1_000_000;

pub(crate) struct Tasks {
    spawned: RefCell<Vec<Option<Task>>>,
    ready: Arc<Ready>,
    /// The handler's own. It is kept, as making one takes an atomic operation.
    waker: Waker,
    has_started: Cell<bool>,
}

impl Default for Tasks {
    fn default() -> Self {
        let (spawned, ready, has_started) = <(_, Arc<Ready>, _)>::default();
        Self { spawned, waker: Waker::from(ready.clone()), ready, has_started }
    }
}

struct Task {
    future: LocalBoxFuture<'static, ()>,
    waker: Waker,
}

#[derive(Clone, Copy)]
enum TaskName {
    Handler,
    Spawned(usize),
}

/// The woken tasks. As a waker, it wakes the handler's own.
#[derive(Default)]
struct Ready {
    queue: Mutex<Queue>,
    /// Spares the lock while no task has been woken, as in most handlers.
    has_tasks: AtomicBool,
}

#[derive(Default)]
struct Queue {
    tasks: VecDeque<TaskName>,
    /// By [`TaskName::index`], whether each has been woken since it was last polled.
    is_woken: Vec<bool>,
}

impl TaskName {
    fn index(self) -> usize {
        match self {
            Self::Handler => 0,
            Self::Spawned(index) => 1 + index,
        }
    }
}

impl Ready {
    fn push(&self, task: TaskName) {
        let Queue { tasks, is_woken } = &mut *self.queue.lock();
        tasks.push_back(task);
        is_woken.resize(is_woken.len().max(task.index() + 1), false);
        is_woken[task.index()] = true;
        self.has_tasks.store(true, Relaxed);
    }

    /// One poll answers every wake before it. The legs of a join share a waker and each waits anew
    /// at every poll, so a poll for each wake would grow as the factorial of their number.
    #[inline]
    fn pop(&self, rules: Rules) -> Option<TaskName> {
        if !self.has_tasks.load(Relaxed) {
            return None;
        }
        let Queue { tasks, is_woken } = &mut *self.queue.lock();
        let next = std::iter::from_fn(|| tasks.pop_front())
            .find(|task| take(&mut is_woken[task.index()]) || rules == Rules::BeforeProtocol6);
        self.has_tasks.store(!tasks.is_empty(), Relaxed);
        next
    }
}

impl Wake for Ready {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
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
    #[inline]
    pub fn clear(&mut self) {
        let Self { spawned, ready, waker: _, has_started } = self;
        spawned.get_mut().clear();
        has_started.set(false);
        let has_other_wakers = Arc::strong_count(ready) > 2;
        // Shows the wakes that another thread made before it dropped its waker.
        fence(Acquire);
        if has_other_wakers || ready.has_tasks.load(Relaxed) {
            *self = Self::default();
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
        for _ in 0..POLLS {
            let has_started = self.has_started.replace(true);
            let next = if has_started { self.ready.pop(rules)? } else { TaskName::Handler };
            match next {
                TaskName::Spawned(index) => self.poll_spawned(index),
                TaskName::Handler => {
                    let polled = handler.as_mut().poll(&mut Context::from_waker(&self.waker));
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
