//! Atomic calls: how a handler changes other entities together with its own.

use std::future::{pending, poll_fn};
use std::rc::Rc;
use std::task::Poll;

use futures_util::FutureExt;
use serde::Serialize;
use serde::de::DeserializeOwned;
use twinrun_proto::{Entity, json};

use super::{Context, Handler};
use crate::error::Declined;
use crate::invocation::{Invocation, Invoker};
use crate::state::State;

impl<S: State> Context<S> {
    /// Runs `handler` on the entity with this key as part of this invocation, and gives its result.
    ///
    /// If this handler commits, so does every call that succeeded. Otherwise none does. A call that
    /// is declined leaves nothing behind, and `?` makes its decline this handler's.
    ///
    /// Join calls that do not depend on each other, so that their entities are fetched side by side.
    /// They still run one at a time, in the order in which they are first polled.
    pub fn call<T: State, I: Serialize + DeserializeOwned + PartialEq + 'static, H: Handler<T, I>>(
        &self,
        key: &str,
        handler: H,
        input: I,
    ) -> impl Future<Output = Result<H::Output, Declined>> + use<S, T, I, H>
    where
        H::Output: DeserializeOwned + PartialEq,
    {
        let invocation = self.invocation.clone();
        let to = invocation.require(Entity::new(T::TYPE, key));
        let name = invocation.name_of::<H>(Invoker::Send).clone();
        let body = invocation.encode_checked("a call's input", &input);
        let start = move |callee: Rc<Invocation>| {
            async move {
                let input = json::decode(&callee.step.request.body);
                let cx = Context::new(callee.clone());
                let result = handler.call(cx.clone(), callee.require(input)).await;
                cx.conclude(result.inspect(|it| _ = callee.encode_checked("a call's result", it)))
            }
            .boxed_local()
        };
        async move {
            let turn = &invocation.turn;
            turn.ask();
            poll_fn(
                |task| if turn.is_granted() { Poll::Ready(()) } else { turn.wait(task.waker()) },
            )
            .await;
            // Without the entity this run is for nothing, but it goes on to find what else it lacks.
            let Some(ended) = invocation.call_entity(to, (&name, start), body) else {
                return pending().await;
            };
            Ok(invocation.require(json::decode(&ended?)))
        }
    }
}
