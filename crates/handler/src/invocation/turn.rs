//! A turn is a handler's exclusive hold on its entity. This tracks whether the handler has asked
//! for it, and whether it has been granted.

use std::cell::{Cell, RefCell};
use std::task::{Poll, Waker};

#[derive(Default)]
pub(crate) struct Turn {
    asked: Cell<bool>,
    granted: Cell<bool>,
    /// Tasks that wait for the grant, or for another task to let go of the state.
    waiters: RefCell<Vec<Waker>>,
}

impl Turn {
    pub fn clear(&mut self) {
        let Self { asked, granted, waiters } = self;
        (*asked.get_mut(), *granted.get_mut()) = (false, false);
        waiters.get_mut().clear();
    }

    /// Ends the prelude. Both the state and an inline effect need the turn.
    pub fn ask(&self) {
        self.asked.set(true);
    }

    pub fn is_asked(&self) -> bool {
        self.asked.get()
    }

    #[inline]
    pub fn grant(&self) {
        self.granted.set(true);
        self.wake_waiters();
    }

    pub fn is_granted(&self) -> bool {
        self.granted.get()
    }

    pub fn wait<T>(&self, waker: &Waker) -> Poll<T> {
        self.waiters.borrow_mut().push(waker.clone());
        Poll::Pending
    }

    #[inline]
    pub fn wake_waiters(&self) {
        if !self.waiters.borrow().is_empty() {
            self.waiters.take().into_iter().for_each(Waker::wake);
        }
    }
}
