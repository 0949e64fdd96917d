//! Concurrency inside a handler. What finishes first is on the tape, so every copy sees one order.

use std::future::pending;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::time::Duration;

use futures_channel::oneshot;
use futures_util::future::select;
use serde::Serialize;
use twinrun_proto::Seal;
use twinrun_proto::limits::STATE_BYTES;
use twinrun_proto::outcome::Ending;

use super::Context;
use crate::boundary::Forbidden;
use crate::error::{Unavailable, fail, panicked};
use crate::invocation::{Call, Question, text};
use crate::state::State;

impl<S: State> Context<S> {
    /// Starts a task beside the caller, and gives a future of its value. Tasks that are still
    /// running when the handler returns are dropped.
    pub fn spawn<F: Future + 'static>(
        &self,
        task: F,
    ) -> impl Future<Output = F::Output> + use<S, F> {
        self.runtime.0.call(Call::Spawn, Seal::default(), String::new);
        let (sender, receiver) = oneshot::channel();
        self.runtime.0.tasks.spawn(Box::pin(async move { drop(sender.send(task.await)) }));
        async move {
            match receiver.await {
                Ok(value) => value,
                // A task is dropped only when its handler has ended.
                Err(oneshot::Canceled) => pending().await,
            }
        }
    }

    /// Waits within this attempt. For more than a few seconds, use [`Self::send_after`]. A handler that
    /// has nothing left to await but sleeps of over a minute fails at once.
    pub fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + use<S> {
        self.runtime.sleep(duration)
    }

    /// Gives up on `future` after `duration`. An inline effect keeps its own timeout instead, and
    /// `duration` starts again once it has its outcome.
    pub fn timeout<F: Future>(
        &self,
        duration: Duration,
        future: F,
    ) -> impl Future<Output = Result<F::Output, Unavailable>> + use<S, F> {
        let sleep = self.runtime.time_out(duration);
        race(async { Ok(future.await) }, async move {
            sleep.await;
            Err(Unavailable::new(format_args!("timed out after {duration:?}")))
        })
    }

    /// Runs `work` on a real thread. Every copy runs it, and their results are compared.
    pub fn thread<T: Serialize + Send + 'static, W: FnOnce() -> T + Send + 'static>(
        &self,
        work: W,
    ) -> impl Future<Output = T> + use<S, T, W> {
        let invocation = self.runtime.0.clone();
        async move {
            let (sender, mut receiver) = oneshot::channel();
            let work = Box::new(move || {
                Forbidden::take();
                let done = catch_unwind(AssertUnwindSafe(work));
                drop(sender.send((done, Forbidden::take())));
            });
            invocation.read(Question::Thread { work: Some(work), finished: false }).await;
            let value = match receiver.try_recv() {
                Ok(Some((_, Some(call)))) => invocation.halt(fail(call)),
                Ok(Some((Ok(value), None))) => value,
                Ok(Some((Err(payload), None))) => invocation.halt(panicked(&*payload)),
                _ => invocation.halt(Ending::Retry { message: "no thread ran the work".into() }),
            };
            invocation.with_scratch(|scratch| {
                let encoded = invocation.encode("a thread's result", &value, STATE_BYTES, scratch);
                let describe = || format!("the thread computed {}", text(encoded));
                invocation.amend(Seal::of_bytes(encoded), describe);
            });
            value
        }
    }
}

/// The value of whichever future finishes first. The other is dropped, and `first` wins a tie.
pub async fn race<T>(first: impl Future<Output = T>, second: impl Future<Output = T>) -> T {
    select(pin!(first), pin!(second)).await.factor_first().0
}
