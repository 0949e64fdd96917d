//! Reads of shared data.

use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;

use twinrun_proto::Entity;
use twinrun_proto::outcome::Ending;
use twinrun_proto::request::Record;

use super::Context;
use crate::error::message;
use crate::invocation::Invocation;
use crate::state::{self, State};

impl<S: State> Context<S> {
    /// Reads the entity with this key of a [shared](State::SHARED) type, with no lock and no commit on it.
    ///
    /// It gives every write that was answered before this handler started, and the same state each
    /// time that this invocation asks. Like [`Self::state`] it waits for this entity's turn, so make
    /// slow lookups first.
    #[doc(hidden)]
    pub async fn shared<T: State + Sync>(&self, key: &str) -> Rc<T> {
        const { assert!(T::SHARED, "set `const SHARED: bool = true` in this type's `impl State`") };
        let (invocation, turn) = (&*self.invocation, &self.invocation.turn);
        let entity = invocation.require(Entity::new(T::TYPE, key));
        turn.ask();
        poll_fn(|task| if turn.is_granted() { Poll::Ready(()) } else { turn.wait(task.waker()) })
            .await;
        invocation.read_shared(entity, parse)
    }
}

fn parse<T: State>(invocation: &Invocation, Record { schema, value, .. }: &Record) -> T {
    if *schema > T::SCHEMA {
        let (kind, known) = (T::TYPE, T::SCHEMA);
        let why =
            format_args!("the shared {kind} has schema {schema}, and this build knows {known}");
        invocation.halt(Ending::LaterSchema { message: message(why) });
    }
    state::decode(*schema, value, invocation.registry().upgrades())
        .unwrap_or_else(|error| invocation.halt(error.into_ending(false)))
}
