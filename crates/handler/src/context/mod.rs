//! The runtime calls, as a Rust handler makes them. Their rules are in [`runtime`](crate::runtime).

mod calls;
mod handler;
mod named;
mod sends;
mod services;
mod shared;
mod tasks;

use std::cell::OnceCell;
use std::fmt::Debug;
use std::rc::Rc;
use std::time::Duration;

use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::distr::{Distribution, StandardUniform};
pub use sends::Sent;
use serde::Serialize;
pub use tasks::race;
use twinrun_proto::{Entity, Timestamp, TokenId};

pub(crate) use self::handler::Infallible;
pub use self::handler::{Handler, Posting};
use crate::error::Result;
use crate::key::Key;
use crate::runtime::{Ended, Runtime, StateGuard, StateSlot};
use crate::state::{State, TypeOfState};

pub const SECOND: Duration = Duration::from_secs(1);
pub const MINUTE: Duration = Duration::from_secs(60);
pub const HOUR: Duration = Duration::from_secs(60 * 60);
pub const DAY: Duration = Duration::from_secs(24 * 60 * 60);

/// A handler's only way to its state, the clock, random numbers, other entities and the outside.
///
/// Every call is compared between the copies. Clone it to use it in a spawned task.
pub struct Context<S> {
    runtime: Runtime,
    state: Rc<StateSlot<S>>,
    /// Empty until it is asked for, as most handlers never do.
    key: OnceCell<Key>,
}

impl<S> Clone for Context<S> {
    fn clone(&self) -> Self {
        Self { runtime: self.runtime.clone(), state: self.state.clone(), key: OnceCell::new() }
    }
}

impl<S: State> Context<S> {
    pub(crate) fn new(runtime: Runtime) -> Self {
        Self { runtime, state: Rc::default(), key: OnceCell::new() }
    }

    pub fn entity(&self) -> &Entity {
        self.runtime.entity()
    }

    /// The entity's key, such as `alice`.
    pub fn key(&self) -> &Key {
        self.key.get_or_init(|| Key::of(self.entity()))
    }

    /// The caller's idempotency key. Only invocations by clients have one.
    pub fn idempotency_key(&self) -> Option<&str> {
        self.runtime.idempotency_key()
    }

    /// The token with which a client made this invocation or query. Its [name](TokenId::name) can tell
    /// an approver from a maker.
    ///
    /// The callee of an atomic call has its caller's. A send, a timer, a bounce and an effect's outcome
    /// have none, so pass it in their input. If two tokens send one request, it is the one that the
    /// commit's history names.
    pub fn caller(&self) -> Option<TokenId> {
        self.runtime.caller()
    }

    /// Waits for the entity's turn, and gives its state.
    ///
    /// What a handler does before this holds nothing, so make slow lookups first. Like a lock, it
    /// also waits until any earlier guard is dropped.
    pub async fn state(&self) -> StateGuard<'_, S> {
        self.runtime.state(TypeOfState::IT, &self.state).await
    }

    /// The recorded clock. It moves on only when a lookup, sleep, thread or effect finishes, and
    /// never runs backwards between an entity's turns.
    #[inline]
    pub fn now(&self) -> Timestamp {
        self.runtime.now()
    }

    /// A random integer, `bool`, array, or float in `0.0..1.0`, from a cryptographic generator.
    /// Another attempt at the same invocation may draw other values.
    pub fn random<T: Debug>(&self) -> T
    where
        StandardUniform: Distribution<T>,
    {
        self.runtime.random()
    }

    /// # Panics
    /// If the range is empty.
    pub fn random_range<T: SampleUniform + Debug>(&self, range: impl SampleRange<T>) -> T {
        self.runtime.random_range(range)
    }

    /// Adds an event to this commit's entry in the entity's history. If the handler does not
    /// commit, the event is dropped with its other writes.
    pub fn emit(&self, event: &(impl Serialize + ?Sized)) {
        self.runtime.emit(event);
    }

    pub(crate) fn conclude(self, result: Result<impl Serialize>) -> Ended {
        self.runtime.conclude(TypeOfState::IT, &self.state, result)
    }
}
