//! The deterministic executor. Tasks run one at a time, in the order in which they were woken.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use futures_util::future::LocalBoxFuture;
use parking_lot::Mutex;

use super::Ended;
use crate::error::fail;

/// Stops a task that keeps waking itself, which no limit on calls would.
const POLLS: u32 = 1_000_000;

#[derive(Default)]
pub(crate) struct Tasks {
    spawned: RefCell<Vec<Option<Task>>>,
    ready: Arc<Ready>,
    polls: Cell<u32>,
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
struct Ready(Mutex<VecDeque<TaskName>>);

impl Wake for Ready {
    fn wake(self: Arc<Self>) {
        self.0.lock().push_back(TaskName::Handler);
    }
}

struct WakeSpawned(Arc<Ready>, usize);

impl Wake for WakeSpawned {
    fn wake(self: Arc<Self>) {
        self.0.0.lock().push_back(TaskName::Spawned(self.1));
    }
}

impl Tasks {
    /// A waker that has outlived its handler must not wake the next one.
    pub fn clear(&mut self) {
        let Self { spawned, ready, polls } = self;
        spawned.get_mut().clear();
        polls.set(0);
        match Arc::get_mut(ready) {
            Some(Ready(woken)) => woken.get_mut().clear(),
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
    pub fn run(&self, handler: &mut LocalBoxFuture<'static, Ended>) -> Option<Ended> {
        let waker = Waker::from(self.ready.clone());
        loop {
            let polls = self.polls.replace(self.polls.get() + 1);
            if polls >= POLLS {
                let cause = format_args!("the handler's tasks woke over {POLLS} times");
                return Some(Err(fail(cause).into()));
            }
            let next = if polls == 0 { TaskName::Handler } else { self.next_ready()? };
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

    fn next_ready(&self) -> Option<TaskName> {
        self.ready.0.lock().pop_front()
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
