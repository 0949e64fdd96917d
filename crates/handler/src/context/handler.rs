//! What makes a function a handler.

use serde::Serialize;

use super::Context;
use crate::error::Result;

/// An `async fn(Context<S>, I) -> Result<O>`.
#[diagnostic::on_unimplemented(
    message = "`{Self}` is not a handler",
    note = "a handler is an `async fn(cx: Context<S>, input: I) -> Result<O>` where `O: Serialize`"
)]
pub trait Handler<S, I>: Clone + Send + Sync + 'static {
    type Output: Serialize;

    fn call(self, cx: Context<S>, input: I) -> impl Future<Output = Result<Self::Output>>;
}

impl<S, I, O, F, Fut> Handler<S, I> for F
where
    F: FnOnce(Context<S>, I) -> Fut + Clone + Send + Sync + 'static,
    Fut: Future<Output = Result<O>>,
    O: Serialize,
{
    type Output = O;

    fn call(self, cx: Context<S>, input: I) -> impl Future<Output = Result<O>> {
        self(cx, input)
    }
}

/// An `async fn(Context<S>, I)`. It returns nothing, and so cannot decline.
#[diagnostic::on_unimplemented(
    message = "`{Self}` is not a posting",
    note = "a posting is an `async fn(cx: Context<S>, input: I)` that returns nothing"
)]
pub trait Posting<S, I>: Clone + Send + Sync + 'static {
    fn call(self, cx: Context<S>, input: I) -> impl Future<Output = ()>;
}

impl<S, I, F, Fut> Posting<S, I> for F
where
    F: FnOnce(Context<S>, I) -> Fut + Clone + Send + Sync + 'static,
    Fut: Future<Output = ()>,
{
    fn call(self, cx: Context<S>, input: I) -> impl Future<Output = ()> {
        self(cx, input)
    }
}

/// A [`Posting`] as a handler.
#[derive(Clone)]
pub(crate) struct Infallible<H>(pub H);

impl<S, I, H: Posting<S, I>> Handler<S, I> for Infallible<H> {
    type Output = ();

    async fn call(self, cx: Context<S>, input: I) -> Result<()> {
        self.0.call(cx, input).await;
        Ok(())
    }
}
