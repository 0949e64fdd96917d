//! Sends and timers.

use std::time::Duration;

use twinrun_proto::fault::FaultKind;
use twinrun_proto::names::check_new_key;
use twinrun_proto::outcome::Outgoing;
use twinrun_proto::timer::TimerId;
use twinrun_proto::{Entity, Seal, Timestamp};

use super::{HandlerName, Runtime, Stored};
use crate::invocation::{Call, DueTime, text};

/// An entity that a send or a call may name.
#[derive(Clone, Copy)]
pub struct Receiver<'a> {
    kind: &'a str,
    key: &'a str,
}

/// A send that is held until its handler commits, and can still be adjusted.
#[derive(Clone, Copy)]
pub struct HeldSend<'a> {
    pub(crate) runtime: &'a Runtime,
    index: usize,
}

impl Runtime {
    /// Fails the invocation if either name is invalid.
    #[inline]
    pub fn receiver<'a>(&self, kind: &'a str, key: &'a str) -> Receiver<'a> {
        self.0.require(Entity::check_parts(kind, key));
        Receiver { kind, key }
    }

    #[inline]
    pub fn send(&self, to: Receiver, handler: HandlerName, input: &impl Stored) -> HeldSend<'_> {
        self.0.with_checked("a send's input", input, |input| self.hold_send(to, handler.0, input))
    }

    pub fn post(&self, to: Receiver, handler: HandlerName, input: &impl Stored) {
        // Its receiver could never be created.
        self.0.require(check_new_key("entity key", to.key));
        let HeldSend { index, .. } = self.send(to, handler, input);
        self.0.writes.borrow_mut().sends.options_mut(index).bounce = Some(Outgoing::POSTING.into());
    }

    pub fn send_after(
        &self,
        delay: Duration,
        handler: HandlerName,
        input: &impl Stored,
    ) -> TimerId {
        self.set_timer(handler, input, |held| held.delay(delay))
    }

    pub fn send_at(&self, time: Timestamp, handler: HandlerName, input: &impl Stored) -> TimerId {
        self.set_timer(handler, input, |held| held.delay_until(time))
    }

    fn set_timer(
        &self,
        handler: HandlerName,
        input: &impl Stored,
        put_off: impl FnOnce(HeldSend),
    ) -> TimerId {
        let entity = self.entity();
        let held = self.send(self.receiver(entity.kind(), entity.key()), handler, input);
        put_off(held);
        TimerId::new(self.0.step.request.subject.seal, held.index)
    }

    pub fn cancel(&self, timer: TimerId) {
        let cancellation = timer.cancellation(self.entity().clone());
        self.0.hold(cancellation.to.as_str().len() + cancellation.body.len());
        self.0.call(Call::Cancel, Seal::of(&timer), || timer.to_string());
        let mut writes = self.0.writes.borrow_mut();
        writes.sends.push_whole(cancellation);
        writes.cancels_timer = true;
    }

    fn hold_send(
        &self,
        Receiver { kind, key }: Receiver,
        handler: &str,
        input: &[u8],
    ) -> HeldSend<'_> {
        let damaged = self.0.chance(FaultKind::FlipCall).map(|damage| damage.json(input));
        let input = damaged.as_deref().unwrap_or(input);
        let (index, arguments) = {
            let sends = &mut self.0.writes.borrow_mut().sends;
            (sends.count(), Seal::of_bytes(sends.push(kind, key, handler, input)))
        };
        self.0.call(Call::Send, arguments, || format!("{kind}/{key} {handler} {}", text(input)));
        self.0.hold(kind.len() + 1 + key.len() + input.len());
        HeldSend { runtime: self, index }
    }
}

impl Receiver<'_> {
    pub(super) fn entity(self) -> Entity {
        Entity::new(self.kind, self.key).expect("its names were checked")
    }
}

impl HeldSend<'_> {
    pub fn delay(self, delay: Duration) {
        let invocation = &*self.runtime.0;
        invocation.amend(Seal::of(&delay), || format!("after {delay:?}"));
        let mut writes = invocation.writes.borrow_mut();
        writes.sends.options_mut(self.index).delay = Some(delay);
        writes.due_times.retain(|it| it.send != self.index);
    }

    pub fn delay_until(self, time: Timestamp) {
        let invocation = &*self.runtime.0;
        invocation.amend(Seal(time.0), || format!("at {}", time.0));
        invocation.writes.borrow_mut().due_times.push(DueTime { send: self.index, time });
    }

    pub fn bounce(self, HandlerName(name): HandlerName) {
        let invocation = &*self.runtime.0;
        invocation.amend(Seal::of_bytes(name.as_bytes()), || format!("bouncing to {name}"));
        invocation.writes.borrow_mut().sends.options_mut(self.index).bounce = Some(name.clone());
    }
}
