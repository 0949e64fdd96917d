//! The sends of a handler that has not ended, already in the encoding of its outcome.

use std::time::Duration;

use crate::cursor::Put;
use crate::outcome::Outgoing;
use crate::{Name, codec};

/// It encodes as a list of [`Outgoing`].
#[derive(Default)]
pub struct HeldSends {
    /// The receiver, the handler and the body of each.
    arguments: Vec<u8>,
    options: Vec<SendOptions>,
}

/// The fields of an [`Outgoing`] that a handler may still change.
#[derive(Default)]
pub struct SendOptions {
    pub delay: Option<Duration>,
    pub bounce: Option<Name>,
    argument_bytes: usize,
}

impl HeldSends {
    /// Adds a send to the entity whose type and key these are, and gives the encoding of its arguments.
    #[inline]
    pub fn push(&mut self, kind: &str, key: &str, handler: &str, body: &[u8]) -> &[u8] {
        let (start, out) = (self.arguments.len(), &mut self.arguments);
        out.put_varint((kind.len() + 1 + key.len()) as u64);
        out.extend_from_slice(kind.as_bytes());
        out.push(b'/');
        out.extend_from_slice(key.as_bytes());
        out.put_bytes(handler.as_bytes());
        out.put_bytes(body);
        self.options.push(SendOptions { argument_bytes: out.len() - start, ..Default::default() });
        &out[start..]
    }

    pub fn push_whole(&mut self, Outgoing { to, handler, body, delay, bounce }: Outgoing) {
        self.push(to.kind(), to.key(), &handler, &body);
        let options = self.options_mut(self.count() - 1);
        (options.delay, options.bounce) = (delay, bounce);
    }

    #[inline]
    pub fn count(&self) -> usize {
        self.options.len()
    }

    #[inline]
    pub fn options_mut(&mut self, index: usize) -> &mut SendOptions {
        &mut self.options[index]
    }

    /// Keeps its buffers, unless they have grown past this size.
    #[inline]
    pub fn clear(&mut self, kept_bytes: usize) {
        self.arguments.clear();
        self.options.clear();
        if self.arguments.capacity() > kept_bytes {
            *self = Self::default();
        }
    }

    #[inline]
    pub(crate) fn encode_into(&self, out: &mut Vec<u8>) {
        let mut rest = &self.arguments[..];
        out.put_varint(self.count() as u64);
        for SendOptions { delay, bounce, argument_bytes } in &self.options {
            out.extend_from_slice(rest.split_off(..*argument_bytes).expect("they were pushed"));
            out.push(delay.is_some().into());
            delay.inspect(|delay| codec::encode_into(delay, out));
            out.put_optional(bounce.as_deref());
        }
    }
}

impl FromIterator<Outgoing> for HeldSends {
    fn from_iter<I: IntoIterator<Item = Outgoing>>(sends: I) -> Self {
        let mut held = Self::default();
        sends.into_iter().for_each(|send| held.push_whole(send));
        held
    }
}
