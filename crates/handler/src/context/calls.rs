//! Atomic calls: how a handler changes other entities together with its own.

use std::future::{pending, poll_fn};
use std::task::Poll;

use serde::Serialize;
use serde::de::DeserializeOwned;
use twinrun_proto::Entity;

use super::Context;
use crate::app::Invoker;
use crate::error::Declined;
use crate::handler::Handler;
use crate::lossless;
use crate::state::State;

impl<S: State> Context<S> {
    /// Runs `handler` on the entity with this key as part of this invocation, and gives its result.
    ///
    /// If this handler commits, so does every call that succeeded. Otherwise none does. A call that
    /// is declined leaves nothing behind, and `?` makes its decline this handler's.
    ///
    /// Join calls that do not depend on each other, so that their entities are fetched side by side.
    /// They still run one at a time, in the order in which they are first polled.
    pub fn call<T: State, I: Serialize + DeserializeOwned, H: Handler<T, I>>(
        &self,
        key: &str,
        _handler: H,
        input: I,
    ) -> impl Future<Output = Result<H::Output, Declined>> + use<S, T, I, H>
    where
        H::Output: DeserializeOwned,
    {
        let invocation = self.invocation.clone();
        let to = invocation.require(Entity::new(T::TYPE, key));
        let handler = invocation.name_of::<H>(Invoker::Send);
        let body = invocation.encode_input("a call's input", &input);
        async move {
            let turn = &invocation.turn;
            turn.ask();
            poll_fn(
                |task| if turn.is_granted() { Poll::Ready(()) } else { turn.wait(task.waker()) },
            )
            .await;
            // Without the entity this run is for nothing, but it goes on to find what else it lacks.
            let Some(ended) = invocation.call_entity(to, &handler, body) else {
                return pending().await;
            };
            let result = lossless::read_input(&ended?);
            Ok(invocation
                .require(result.map_err(|loss| format!("cannot read a call's result: {loss}"))))
        }
    }
}
