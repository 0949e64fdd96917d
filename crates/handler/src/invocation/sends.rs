//! Sends and timers, by the names of their handlers and with their inputs as JSON text.

use std::time::Duration;

use twinrun_proto::fault::FaultKind;
use twinrun_proto::names::check_new_key;
use twinrun_proto::outcome::Outgoing;
use twinrun_proto::timer::TimerId;
use twinrun_proto::{Entity, Name, Seal};

use super::{Call, Invocation, text};

/// An entity that a send may name.
#[derive(Clone, Copy)]
pub(crate) struct Receiver<'a> {
    kind: &'a str,
    key: &'a str,
}

/// A send that is held until its handler commits.
#[derive(Clone, Copy)]
pub(crate) struct HeldSend<'a> {
    invocation: &'a Invocation,
    index: usize,
}

impl Invocation {
    /// Fails the invocation if either name is invalid.
    #[inline]
    pub fn receiver<'a>(&self, kind: &'a str, key: &'a str) -> Receiver<'a> {
        self.require(Entity::check_parts(kind, key));
        Receiver { kind, key }
    }

    /// The same for a posting, whose receiver must be one that could be created.
    pub fn receiver_of_posting<'a>(&self, kind: &'a str, key: &'a str) -> Receiver<'a> {
        let receiver = self.receiver(kind, key);
        self.require(check_new_key("entity key", key));
        receiver
    }

    pub fn send(
        &self,
        Receiver { kind, key }: Receiver,
        handler: &str,
        input: &[u8],
    ) -> HeldSend<'_> {
        let damaged = self.chance(FaultKind::FlipCall).map(|damage| damage.json(input));
        let input = damaged.as_deref().unwrap_or(input);
        let (index, arguments) = {
            let sends = &mut self.writes.borrow_mut().sends;
            (sends.count(), Seal::of_bytes(sends.push(kind, key, handler, input)))
        };
        self.call(Call::Send, arguments, || format!("{kind}/{key} {handler} {}", text(input)));
        self.hold(kind.len() + 1 + key.len() + input.len());
        HeldSend { invocation: self, index }
    }

    pub fn post(&self, to: Receiver, handler: &str, input: &[u8]) {
        let HeldSend { index, .. } = self.send(to, handler, input);
        self.writes.borrow_mut().sends.options_mut(index).bounce = Some(Outgoing::POSTING.into());
    }

    pub fn cancel(&self, timer: TimerId) {
        let cancellation = timer.cancellation(self.entity().clone());
        self.hold(cancellation.to.as_str().len() + cancellation.body.len());
        self.call(Call::Cancel, Seal::of(&timer), || timer.to_string());
        let mut writes = self.writes.borrow_mut();
        writes.sends.push_whole(cancellation);
        writes.cancels_timer = true;
    }
}

impl<'a> HeldSend<'a> {
    pub fn invocation(self) -> &'a Invocation {
        self.invocation
    }

    pub fn delay(self, delay: Duration) {
        self.invocation.amend(Seal::of(&delay), || format!("after {delay:?}"));
        self.invocation.writes.borrow_mut().sends.options_mut(self.index).delay = Some(delay);
    }

    pub fn bounce_to(self, handler: &Name) {
        self.invocation
            .amend(Seal::of_bytes(handler.as_bytes()), || format!("bouncing to {handler}"));
        let sends = &mut self.invocation.writes.borrow_mut().sends;
        sends.options_mut(self.index).bounce = Some(handler.clone());
    }

    /// For a delayed send to the sender itself.
    pub fn timer(self) -> TimerId {
        TimerId::new(self.invocation.step.request.subject.seal, self.index)
    }
}
