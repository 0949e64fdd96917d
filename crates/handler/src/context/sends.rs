//! Sends: how a handler reaches other entities, or its own later.

use std::marker::PhantomData;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use twinrun_proto::fault::FaultKind;
use twinrun_proto::names::check_new_key;
use twinrun_proto::outcome::Outgoing;
use twinrun_proto::timer::TimerId;
use twinrun_proto::{Entity, Name, Seal};

use super::{Bounced, Context, Handler, Infallible, Posting};
use crate::invocation::{Call, Invocation, Invoker, text};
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
        let to = self.invocation.require(Entity::new(T::TYPE, key));
        self.send_to(to, self.invocation.name_of::<H>(Invoker::Send), input)
    }

    /// Like [`send`](Self::send), to a handler that cannot decline. So it commits if and only if this
    /// handler does, and it costs a busy receiver, such as a fee account, far less than a call.
    pub fn post<T: State, I: Serialize + DeserializeOwned + PartialEq, H: Posting<T, I>>(
        &self,
        key: &str,
        _handler: H,
        input: I,
    ) {
        let to = self.invocation.require(Entity::new(T::TYPE, key));
        // Its receiver could never be created.
        self.invocation.require(check_new_key("entity key", key));
        let handler = self.invocation.name_of::<Infallible<H>>(Invoker::Posting);
        let Sent { index, .. } = self.send_to(to, handler, input);
        self.invocation.writes.borrow_mut().sends[index].bounce = Some(Outgoing::POSTING.into());
    }

    #[inline]
    fn send_to<I: Serialize + DeserializeOwned + PartialEq>(
        &self,
        to: Entity,
        handler: Name,
        input: I,
    ) -> Sent<'_, S, I> {
        let invocation = &*self.invocation;
        let mut body = invocation.encode_checked("a send's input", &input);
        if let Some(damage) = invocation.chance(FaultKind::FlipCall) {
            body = damage.json(&body);
        }
        let arguments = Seal::of(&(&to, &handler, &body));
        invocation.call(Call::Send, arguments, || format!("{to} {handler} {}", text(&body)));
        invocation.hold(to.as_str().len() + body.len());

        let sends = &mut invocation.writes.borrow_mut().sends;
        sends.push(Outgoing { to, handler, body, delay: None, bounce: None });
        Sent { invocation, index: sends.len() - 1, types: PhantomData }
    }

    /// Sets a durable timer: invokes `handler` on this entity once `delay` has passed. Keep its ID in
    /// the state in order to [cancel](Self::cancel) it.
    pub fn send_after<I: Serialize + DeserializeOwned + PartialEq>(
        &self,
        delay: Duration,
        handler: impl Handler<S, I>,
        input: I,
    ) -> TimerId {
        let sent = self.send(self.key(), handler, input).after(delay);
        TimerId::new(self.invocation.step.request.subject.seal, sent.index)
    }

    /// Cancels a timer of this entity if this handler commits. The timer's handler then never
    /// commits, even if it is already due. It does nothing if that has committed, or if the timer
    /// is another entity's.
    pub fn cancel(&self, timer: TimerId) {
        let invocation = &*self.invocation;
        let cancellation = timer.cancellation(self.entity().clone());
        invocation.hold(cancellation.to.as_str().len() + cancellation.body.len());
        invocation.call(Call::Cancel, Seal::of(&timer), || timer.to_string());
        let mut writes = invocation.writes.borrow_mut();
        writes.sends.push(cancellation);
        writes.cancels_timer = true;
    }
}

/// A send that is held until its handler commits, and can still be adjusted.
pub struct Sent<'a, S, I> {
    invocation: &'a Invocation,
    index: usize,
    types: PhantomData<fn(S, I)>,
}

impl<S: State, I> Sent<'_, S, I> {
    /// Delays the send. The caller's reply does not wait for a delayed send.
    pub fn after(self, delay: Duration) -> Self {
        self.invocation.amend(Seal::of(&delay), || format!("after {delay:?}"));
        self.invocation.writes.borrow_mut().sends[self.index].delay = Some(delay);
        self
    }

    /// Invokes `handler` on the sender if the receiver declines the send.
    pub fn bounce<H: Handler<S, Bounced<I>>>(self, _handler: H) -> Self {
        let name = self.invocation.name_of::<H>(Invoker::Bounce);
        self.invocation.amend(Seal::of_bytes(name.as_bytes()), || format!("bouncing to {name}"));
        self.invocation.writes.borrow_mut().sends[self.index].bounce = Some(name);
        self
    }
}
