//! Sends and calls to a handler that has no Rust function, as one in TypeScript has not.
//!
//! The compiler cannot check these. A name that the build lacks fails the invocation.

use std::marker::PhantomData;

use serde::de::DeserializeOwned;
use twinrun_proto::json;

use super::{Context, Sent};
use crate::error::Declined;
use crate::runtime::{Invoker, Stored};
use crate::state::State;

impl<S: State> Context<S> {
    /// Like [`Self::send`], to the entity of this type and key.
    pub fn send_by_name<I: Stored>(
        &self,
        kind: &str,
        key: &str,
        handler: &str,
        input: I,
    ) -> Sent<'_, S, I> {
        let name = self.runtime.handler_named(kind, handler, Invoker::Send);
        let held = self.runtime.send(self.runtime.receiver(kind, key), name, &input);
        Sent { held, types: PhantomData }
    }

    /// Like [`Self::post`].
    pub fn post_by_name(&self, kind: &str, key: &str, handler: &str, input: impl Stored) {
        let name = self.runtime.handler_named(kind, handler, Invoker::Posting);
        self.runtime.post(self.runtime.receiver(kind, key), name, &input);
    }

    /// Like [`Self::call`]. A result that is no `O` fails the invocation.
    pub fn call_by_name<O: DeserializeOwned, I: Stored>(
        &self,
        kind: &str,
        key: &str,
        handler: &str,
        input: I,
    ) -> impl Future<Output = Result<O, Declined>> + use<S, O, I> {
        let runtime = self.runtime.clone();
        let name = runtime.handler_named(kind, handler, Invoker::Send);
        let called = runtime.call(runtime.receiver(kind, key), name, &input);
        async move { Ok(runtime.0.require(json::decode(&called.await?))) }
    }
}
