//! Sends: how a handler reaches other entities, or its own later.

use std::marker::PhantomData;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use twinrun_proto::Timestamp;
use twinrun_proto::timer::TimerId;

use super::{Context, Handler, Infallible, Posting};
use crate::runtime::{Bounced, HandlerName, HeldSend, Invoker};
use crate::state::State;

impl<S: State> Context<S> {
    /// Invokes `handler` on the entity with this key, exactly once, if this handler commits.
    ///
    /// A send that does not commit is parked and offered again, unless it is declined and has a
    /// [bounce handler](Sent::bounce). An invalid key fails the invocation, so take keys from
    /// callers as [`Key`](crate::Key).
    pub fn send<T: State, I: Serialize + DeserializeOwned + PartialEq, H: Handler<T, I>>(
        &self,
        key: &str,
        _handler: H,
        input: I,
    ) -> Sent<'_, S, I> {
        let to = self.runtime.receiver(T::TYPE, key);
        let held = self.runtime.send(to, self.runtime.handler_of::<H>(Invoker::Send), &input);
        Sent { held, types: PhantomData }
    }

    /// Like [`send`](Self::send), to a handler that cannot decline. So it commits if and only if this
    /// handler does, and it costs a busy receiver, such as a fee account, far less than a call.
    pub fn post<T: State, I: Serialize + DeserializeOwned + PartialEq, H: Posting<T, I>>(
        &self,
        key: &str,
        _handler: H,
        input: I,
    ) {
        let to = self.runtime.receiver(T::TYPE, key);
        self.runtime.post(to, self.runtime.handler_of::<Infallible<H>>(Invoker::Posting), &input);
    }

    /// Sets a durable timer: invokes `handler` on this entity once `delay` has passed. Keep its ID in
    /// the state in order to [cancel](Self::cancel) it.
    pub fn send_after<I: Serialize + DeserializeOwned + PartialEq>(
        &self,
        delay: Duration,
        handler: impl Handler<S, I>,
        input: I,
    ) -> TimerId {
        self.runtime.send_after(delay, self.name_of(handler), &input)
    }

    /// The same for a set time, such as `cx.now().next_multiple_of(DAY)`. If that has passed, the timer
    /// is due at once.
    pub fn send_at<I: Serialize + DeserializeOwned + PartialEq>(
        &self,
        time: Timestamp,
        handler: impl Handler<S, I>,
        input: I,
    ) -> TimerId {
        self.runtime.send_at(time, self.name_of(handler), &input)
    }

    /// Cancels a timer of this entity if this handler commits. The timer's handler then never
    /// commits, even if it is already due. It does nothing if that has committed, or if the timer
    /// is another entity's.
    pub fn cancel(&self, timer: TimerId) {
        self.runtime.cancel(timer);
    }

    /// `send_after` cannot name its handler's type, as callers may give its other type parameter.
    fn name_of<H: 'static>(&self, _handler: H) -> HandlerName<'_> {
        self.runtime.handler_of::<H>(Invoker::Send)
    }
}

/// A send that is held until its handler commits, and can still be adjusted.
pub struct Sent<'a, S, I> {
    pub(super) held: HeldSend<'a>,
    pub(super) types: PhantomData<fn(S, I)>,
}

impl<S: State, I> Sent<'_, S, I> {
    /// Delays the send. The caller's reply does not wait for a delayed send.
    pub fn after(self, delay: Duration) -> Self {
        self.held.delay(delay);
        self
    }

    /// Delays the send until a set time.
    pub fn at(self, time: Timestamp) -> Self {
        self.held.delay_until(time);
        self
    }

    /// Invokes `handler` on the sender if the receiver declines the send.
    pub fn bounce<H: Handler<S, Bounced<I>>>(self, _handler: H) -> Self {
        self.held.bounce(self.held.runtime.handler_of::<H>(Invoker::Bounce));
        self
    }
}
