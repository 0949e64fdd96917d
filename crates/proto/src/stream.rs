//! How sends travel from one shard to another.
//!
//! The sending shard numbers its sends to each other shard, and offers those of one log entry as a
//! proven [`Batch`]. The receiving shard takes batches in order, and keeps each send until it has
//! ended. Its [`Receipt`]s let the sender forget the batches, and show a client that a send has
//! committed. A [`Report`] covers the rare send that no receipt accounts for.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{self, Malformed};
use crate::positions::Positions;
use crate::request::{Origin, Purpose, Request};
use crate::{Entity, InvocationId, Name, Seal, ShardId};

/// Drawn at random by each leader when it takes office, and logged.
///
/// A shard that has lost commits gives out positions a second time, and so does a restored cluster.
/// Both have a new leader, so a position and its epoch together never name two different sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch(#[serde(with = "crate::word")] pub u64);

impl Epoch {
    /// Of the sends that release 0.1 made.
    pub const RELEASED: Self = Self(0);
}

/// The sends that one shard makes to another under one leader. Their positions run on from those of
/// the stream before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamId {
    pub from: ShardId,
    pub to: ShardId,
    pub epoch: Epoch,
}

impl StreamId {
    pub fn at(self, position: u64) -> SendId {
        SendId { stream: self, position }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SendId {
    pub stream: StreamId,
    pub position: u64,
}

impl SendId {
    /// The ID under which the send runs.
    pub fn invocation(self) -> InvocationId {
        let Self { stream: StreamId { from, to, epoch }, position } = self;
        let mut id = InvocationId::of_send(from, to, position);
        // An ID's first eight bytes are a hash, and the rest are the sender and the position.
        id.0.iter_mut().zip(epoch.0.to_le_bytes()).for_each(|(byte, mask)| *byte ^= mask);
        id
    }

    pub fn origin(self, purpose: Purpose) -> Origin {
        let Self { stream: StreamId { from, to, epoch }, position } = self;
        Origin::Send { from, to, epoch, position, purpose }
    }
}

impl fmt::Display for SendId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { stream: StreamId { from, to, epoch }, position } = self;
        write!(f, "{}-{}-{:x}-{position}", from.0, to.0, epoch.0)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("this is not a send's ID as `twinrun sends` lists it")]
pub struct BadSendId;

impl FromStr for SendId {
    type Err = BadSendId;

    fn from_str(text: &str) -> Result<Self, BadSendId> {
        let parse = || {
            let [from, to, epoch, position] =
                text.split('-').collect::<Vec<_>>().try_into().ok()?;
            let (from, to) = (ShardId(from.parse().ok()?), ShardId(to.parse().ok()?));
            let epoch = Epoch(u64::from_str_radix(epoch, 16).ok()?);
            Some(StreamId { from, to, epoch }.at(position.parse().ok()?))
        };
        parse().ok_or(BadSendId)
    }
}

/// A send that its sender has committed, and that has not ended at its receiver.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingSend {
    pub from: Entity,
    pub to: Entity,
    pub handler: Name,
    pub body: Bytes,
    pub purpose: Purpose,
    /// The sender's handler that is invoked if the send cannot be delivered.
    pub bounce: Option<Name>,
    /// The client's invocation that led to this send. See [`Cause::of_send`](crate::commits::Cause::of_send).
    pub cause: Option<Name>,
    /// That invocation made this send itself, with no delay, so its reply waits for the send.
    pub is_direct: bool,
}

impl PendingSend {
    pub fn into_request(self, id: SendId) -> Request {
        Request::new(self.to, id.origin(self.purpose), self.handler, self.body)
    }

    /// Its canonical JSON, unless it is a bounce, an outcome or a repair.
    pub fn input(&self) -> Option<&[u8]> {
        self.purpose.is_from_handler().then_some(&self.body)
    }

    /// The seal of the request that it becomes.
    pub fn request_seal(&self, id: SendId) -> Seal {
        Request::seal_of(&self.to, &id.origin(self.purpose), &self.handler, &self.body)
    }
}

/// Consecutive positions of one stream. A receiver takes a batch whole or not at all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    pub stream: StreamId,
    pub predecessor: Predecessor,
    pub first: u64,
    pub length: u64,
    /// The sender holds a receipt for every position below this, and has forgotten those sends.
    pub floor: u64,
    pub content: Content,
}

/// The stream that the position before a batch belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Predecessor {
    /// The two shards have had no send before.
    None,
    SameEpoch,
    Epoch(Epoch),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    /// Each send is encoded after its distance from the batch's first position.
    Sends(Bytes),
    /// Uses up a position after an election, so that two shards compare their streams even if no
    /// send is due. Either of them may have lost commits.
    Probe,
    /// One position that holds a message from shard to shard, as in a split.
    Control(Bytes),
}

impl Batch {
    pub fn end(&self) -> u64 {
        self.first.saturating_add(self.length)
    }

    pub fn positions(&self) -> Range<u64> {
        self.first..self.end()
    }

    /// The size of its content.
    pub fn bytes(&self) -> usize {
        match &self.content {
            Content::Sends(bytes) | Content::Control(bytes) => bytes.len(),
            Content::Probe => 0,
        }
    }

    /// Appends a send to what will become a batch's [`Content::Sends`].
    pub fn encode_send(offset: u64, send: &PendingSend, content: &mut Vec<u8>) {
        codec::encode_into(&(offset, send), content);
    }

    pub fn sends(&self) -> impl Iterator<Item = Result<(SendId, PendingSend), Malformed>> {
        let mut rest = self.encoded_sends();
        std::iter::from_fn(move || {
            let encoded = Some(std::mem::take(&mut rest)).filter(|it| !it.is_empty())?;
            let decoded = postcard::take_from_bytes::<(u64, PendingSend)>(encoded);
            Some(decoded.map_err(Malformed::from).map(|((offset, send), after)| {
                rest = after;
                (self.stream.at(self.first.saturating_add(offset)), send)
            }))
        })
    }

    fn encoded_sends(&self) -> &[u8] {
        match &self.content {
            Content::Sends(encoded) => encoded,
            Content::Probe | Content::Control(_) => &[],
        }
    }
}

/// How far a receiver has come with a stream. Each receipt repeats what earlier ones said, as far as
/// the sender may still need it, so any of them may be lost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub stream: StreamId,
    /// Every send below this position has ended, or is in the receiver's durable queue.
    pub taken: u64,
    /// Sends that have committed. One that is missing here may have committed too.
    pub committed: Positions,
}

/// A direct send and its two ends, by which news of it finds its way after a shard has split.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrackedSend {
    pub id: SendId,
    pub from: Entity,
    pub to: Entity,
}

/// How a direct send ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub send: TrackedSend,
    /// Why it will never commit, or `None` if it has.
    pub refusal: Option<String>,
}

/// A send that has ended without a commit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Undelivered {
    /// Its place among the undelayed sends of its invocation, from 0.
    pub index: u16,
    /// Its receiver and handler. Release 0.1 did not keep them.
    pub target: Option<(Entity, Name)>,
    pub reason: String,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(epoch: u64) -> SendId {
        StreamId { from: ShardId(3), to: ShardId(11), epoch: Epoch(epoch) }.at(40)
    }

    #[test]
    fn a_released_send_keeps_its_id_and_a_reused_position_gets_another() {
        assert_eq!(id(0).invocation(), InvocationId::of_send(ShardId(3), ShardId(11), 40));
        assert_ne!(id(1).invocation(), id(2).invocation());
    }

    #[test]
    fn an_id_is_read_back_as_it_is_shown() {
        assert_eq!(id(0xbeef).to_string(), "3-11-beef-40");
        assert_eq!("3-11-beef-40".parse().ok(), Some(id(0xbeef)));
        assert!(["", "3-11-beef", "3-11-x-40"].iter().all(|it| it.parse::<SendId>().is_err()));
    }
}
