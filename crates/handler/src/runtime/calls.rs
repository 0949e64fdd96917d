//! Atomic calls.

use std::future::pending;

use bytes::Bytes;
use futures_util::future::LocalBoxFuture;

use super::sends::Receiver;
use super::{Ended, HandlerName, Runtime, Stored};
use crate::error::Declined;

impl Runtime {
    /// Runs the handler as it was registered, whatever its language, and gives its result's JSON.
    pub fn call<I: Stored>(
        &self,
        to: Receiver,
        handler: HandlerName,
        input: &I,
    ) -> impl Future<Output = Result<Bytes, Declined>> + use<I> {
        self.call_by(to, handler, input, |Runtime(callee)| {
            let found = callee.registry().find(&callee.step.request, callee.record.as_ref());
            found.expect("a callee starts only once it is found")(callee.clone())
        })
    }

    /// The same, for a caller that has the handler's code at hand.
    pub(crate) fn call_by<I: Stored, F: FnOnce(Self) -> LocalBoxFuture<'static, Ended>>(
        &self,
        to: Receiver,
        handler: HandlerName,
        input: &I,
        start: F,
    ) -> impl Future<Output = Result<Bytes, Declined>> + use<I, F> {
        let (runtime, to, handler) = (self.clone(), to.entity(), handler.0.clone());
        let body = self.0.encode_checked("a call's input", input);
        async move {
            runtime.turn().await;
            match runtime.0.call_entity(to, (&handler, |callee| start(Self(callee))), body) {
                Some(ended) => ended,
                // Without the entity this run is for nothing, but it goes on to find what else it lacks.
                None => pending().await,
            }
        }
    }
}
