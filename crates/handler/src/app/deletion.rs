//! Deletion handlers, and what still runs on an entity after its deletion.

use twinrun_proto::deletion::HANDLER;

use super::{App, json_input, storing};
use crate::context::Handler;
use crate::invocation::Invoker;
use crate::state::State;

impl App {
    /// Lets callers with the `delete` scope delete entities of this type. The handler sees the state
    /// one last time, and declines if the entity must stay. If it returns `Ok`, its commit is the deletion.
    ///
    /// A deleted entity takes no call or send ever again. Its timers, bounces, outcomes and repairs
    /// still run, and so do postings to it, starting from the `Default` state.
    #[must_use]
    pub fn deletion<S: State>(self, handler: impl Handler<S, (), Output = ()>) -> Self {
        self.register(HANDLER, Invoker::Deletion, json_input, handler, storing::<()>)
    }
}
