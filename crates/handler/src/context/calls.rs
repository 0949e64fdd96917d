//! Atomic calls: how a handler changes other entities together with its own.

use futures_util::FutureExt;
use serde::Serialize;
use serde::de::DeserializeOwned;
use twinrun_proto::json;

use super::{Context, Handler};
use crate::error::Declined;
use crate::runtime::{Invoker, Runtime};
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
        let runtime = self.runtime.clone();
        let (to, name) = (runtime.receiver(T::TYPE, key), runtime.handler_of::<H>(Invoker::Send));
        let called = runtime.call_by(to, name, &input, move |callee| {
            async move {
                let (cx, Runtime(callee)) = (Context::new(callee.clone()), callee);
                let input = callee.require(json::decode(&callee.step.request.body));
                let result = handler.call(cx.clone(), input).await;
                cx.conclude(result.inspect(|it| callee.with_checked("a call's result", it, |_| ())))
            }
            .boxed_local()
        });
        async move { Ok(runtime.0.require(json::decode(&called.await?))) }
    }
}
