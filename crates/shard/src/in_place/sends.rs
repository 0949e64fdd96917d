//! Sends, the batches that carry them, and their rows.

use std::hash::Hash;

use bumpalo::Bump;
use bytes::Bytes;
use twinrun_proto::commits::{Cause, Rerun};
use twinrun_proto::disk::{Damaged, Hasher, Key};
use twinrun_proto::proof::{Proof, Statement};
use twinrun_proto::request::Purpose;
use twinrun_proto::stream::{Batch, Content, Epoch, PendingSend, Predecessor, SendId, StreamId};
use twinrun_proto::version::Version;
use twinrun_proto::{Seal, Timestamp, codec};

use super::cursor::{Cursor, Put, malformed};
use crate::rows::{BookKey, InLineKey, Parked};

/// A [`PendingSend`] that borrows from its encoding.
#[derive(Clone, Copy)]
pub struct SendRef<'a> {
    encoded: &'a [u8],
    pub from: &'a str,
    pub to: &'a str,
    pub handler: &'a str,
    pub body: &'a [u8],
    /// Both encoded, as they end the sealed request.
    pub(super) handler_and_body: &'a [u8],
    pub purpose: Purpose,
    pub bounce: Option<&'a str>,
    pub cause: Option<&'a str>,
    pub is_direct: bool,
}

impl<'a> SendRef<'a> {
    /// Comes before the cause, from a recovered parent's stream until the send is parked.
    pub(crate) const DISOWNED: char = '\x0c';

    /// Whether its sender may lack the commit that made it, so that it must not run by itself.
    #[inline]
    pub fn is_disowned(&self) -> bool {
        self.cause.is_some_and(|it| it.starts_with(Self::DISOWNED))
    }

    #[inline(always)]
    pub fn read(rest: &mut Cursor<'a>) -> Option<Self> {
        let start = *rest;
        let (from, to, call) = (rest.text()?, rest.text()?, *rest);
        let (handler, body, handler_and_body) = (rest.text()?, rest.bytes()?, rest.since(call));
        let (purpose, bounce, cause) =
            (purpose(rest)?, rest.optional_text()?, rest.optional_text()?);
        let (is_direct, encoded) = (rest.flag()?, rest.since(start));
        Some(Self {
            encoded,
            from,
            to,
            handler,
            body,
            handler_and_body,
            purpose,
            bounce,
            cause,
            is_direct,
        })
    }

    #[inline]
    pub fn cause(&self, version: Version) -> Option<Cause<'a>> {
        Some(Cause::carried(self.cause?, self.from, self.is_direct, version))
    }

    /// The mark that it gains by coming from another shard. An entity's send to itself does that only
    /// as a split moves the entity, along with its timers.
    #[inline]
    pub fn rerun_elsewhere(&self) -> Option<Rerun> {
        Rerun::split_off(self.cause?).0?.elsewhere().filter(|_| self.from != self.to)
    }

    #[cold]
    pub fn marked(self, rerun: Rerun, arena: &'a Bump) -> Self {
        let mut send = self.to_pending();
        rerun.mark(&mut send.cause);
        let encoded = arena.alloc_slice_copy(&codec::encode(&send));
        Self::read(&mut Cursor(encoded)).expect("it was just encoded")
    }

    pub fn to_pending(self) -> PendingSend {
        codec::decode(self.encoded).expect("it has been read")
    }
}

/// The sends from one entity to another, named by the raw key of their [`InLineKey::Last`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Line<'a>(pub Key<'a>);

impl<'a> Line<'a> {
    #[inline]
    pub fn of(send: &SendRef, hasher: Hasher, arena: &'a Bump) -> Self {
        const LAST: u8 = 0;
        let write = |key: &mut Vec<u8>| {
            key.extend_from_slice(&[<InLineKey as BookKey>::PREFIX, LAST]);
            key.put_bytes(send.to.as_bytes());
            key.put_bytes(send.from.as_bytes());
        };
        Self(hasher.key(codec::with_written(write, |key| arena.alloc_slice_copy(key))))
    }
}

impl Hash for Line<'_> {
    #[inline]
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        state.write_u64(self.0.hash);
    }
}

/// A [`Batch`] whose content is borrowed.
#[derive(Clone, Copy)]
pub struct BatchRef<'a> {
    pub stream: StreamId,
    pub predecessor: Predecessor,
    pub first: u64,
    pub length: u64,
    pub floor: u64,
    pub content: ContentRef<'a>,
}

#[derive(Clone, Copy)]
pub enum ContentRef<'a> {
    Sends(&'a [u8]),
    Probe,
    Control(&'a [u8]),
}

impl<'a> BatchRef<'a> {
    #[inline(always)]
    pub fn read(rest: &mut Cursor<'a>) -> Option<Self> {
        let stream = stream_id(rest)?;
        let predecessor = match rest.varint()? {
            0 => Predecessor::None,
            1 => Predecessor::SameEpoch,
            2 => Predecessor::Epoch(Epoch(rest.word()?)),
            _ => return None,
        };
        let (first, length, floor) = (rest.varint()?, rest.varint()?, rest.varint()?);
        let content = match rest.varint()? {
            0 => ContentRef::Sends(rest.bytes()?),
            1 => ContentRef::Probe,
            2 => ContentRef::Control(rest.bytes()?),
            _ => return None,
        };
        Some(Self { stream, predecessor, first, length, floor, content })
    }

    pub fn end(&self) -> u64 {
        self.first.saturating_add(self.length)
    }

    #[inline]
    pub fn sends(self) -> impl Iterator<Item = Result<(SendId, SendRef<'a>), Damaged>> {
        let mut rest =
            Cursor(if let ContentRef::Sends(sends) = self.content { sends } else { &[] });
        std::iter::from_fn(move || {
            if rest.0.is_empty() {
                return None;
            }
            let Some((offset, send)) = rest.varint().zip(SendRef::read(&mut rest)) else {
                rest.0 = &[];
                return Some(Err(malformed("a send in a batch")));
            };
            Some(Ok((self.stream.at(self.first.saturating_add(offset)), send)))
        })
    }

    /// Appends the [`Unacknowledged`](crate::rows::Unacknowledged) row that keeps it.
    #[inline]
    pub fn put_unacknowledged(&self, since: Timestamp, out: &mut Vec<u8>) {
        put_stream_id(self.stream, out);
        match self.predecessor {
            Predecessor::None => out.push(0),
            Predecessor::SameEpoch => out.push(1),
            Predecessor::Epoch(epoch) => {
                out.push(2);
                out.put_word(epoch.0);
            }
        }
        [self.first, self.length, self.floor].into_iter().for_each(|it| out.put_varint(it));
        let (tag, bytes) = match self.content {
            ContentRef::Sends(sends) => (0, Some(sends)),
            ContentRef::Probe => (1, None),
            ContentRef::Control(message) => (2, Some(message)),
        };
        out.push(tag);
        bytes.inspect(|bytes| out.put_bytes(bytes));
        out.put_word(since.0);
        // Only release 0.1 parked a send at its sender.
        out.push(false.into());
    }

    /// The seal of the batch in a row that [`BatchRef::put_unacknowledged`] wrote.
    #[inline]
    pub fn seal_in_row(row: &[u8]) -> Seal {
        seal_batch(&row[..row.len() - size_of::<Timestamp>() - 1])
    }

    pub fn to_batch(self) -> Batch {
        let Self { stream, predecessor, first, length, floor, content } = self;
        let content = match content {
            ContentRef::Sends(sends) => Content::Sends(Bytes::copy_from_slice(sends)),
            ContentRef::Probe => Content::Probe,
            ContentRef::Control(message) => Content::Control(Bytes::copy_from_slice(message)),
        };
        Batch { stream, predecessor, first, length, floor, content }
    }
}

impl<'a> From<&'a Batch> for BatchRef<'a> {
    fn from(batch: &'a Batch) -> Self {
        let Batch { stream, predecessor, first, length, floor, ref content } = *batch;
        let content = match content {
            Content::Sends(sends) => ContentRef::Sends(sends),
            Content::Probe => ContentRef::Probe,
            Content::Control(message) => ContentRef::Control(message),
        };
        Self { stream, predecessor, first, length, floor, content }
    }
}

/// A [`Proven`](twinrun_proto::proof::Proven) batch that borrows from its encoding.
pub struct ProvenBatchRef<'a> {
    pub batch: BatchRef<'a>,
    encoded_batch: &'a [u8],
    proof: Proof,
}

impl<'a> ProvenBatchRef<'a> {
    #[inline]
    pub fn read(rest: &mut Cursor<'a>) -> Option<Self> {
        let start = *rest;
        let (batch, encoded_batch) = (BatchRef::read(rest)?, rest.since(start));
        Some(Self { batch, encoded_batch, proof: rest.decode()? })
    }

    /// Whether enough voters of its sender vouch for it.
    pub fn is_valid(&self) -> bool {
        self.proof.proves(self.batch.stream.from, seal_batch(self.encoded_batch))
    }
}

/// A [`Queued`](crate::rows::Queued) row that borrows from its encoding.
pub struct QueuedRef<'a> {
    pub send: &'a SendRef<'a>,
    pub since: Timestamp,
    pub parked: Option<Parked>,
}

impl<'a> QueuedRef<'a> {
    pub fn read(row: &'a [u8], arena: &'a Bump) -> Option<Self> {
        let rest = &mut Cursor(row);
        let (_id, send) = (send_id(rest)?, arena.alloc(SendRef::read(rest)?));
        let (since, parked) = (Timestamp(rest.word()?), rest.or_default::<_, 1>()?);
        rest.0.is_empty().then_some(Self { send, since, parked })
    }
}

/// Appends a [`Queued`](crate::rows::Queued) row.
pub fn put_queued(
    id: SendId,
    send: &SendRef,
    since: Timestamp,
    parked: Option<&Parked>,
    out: &mut Vec<u8>,
) {
    put_stream_id(id.stream, out);
    out.put_varint(id.position);
    out.extend_from_slice(send.encoded);
    codec::encode_into(&(since, parked), out);
}

#[inline(always)]
pub(super) fn send_id(rest: &mut Cursor) -> Option<SendId> {
    Some(stream_id(rest)?.at(rest.varint()?))
}

#[inline(always)]
pub(super) fn purpose(rest: &mut Cursor) -> Option<Purpose> {
    let purpose = match rest.0.first()? {
        0 => Purpose::Plain,
        1 => Purpose::Bouncing,
        _ => return rest.decode(),
    };
    rest.0 = &rest.0[1..];
    Some(purpose)
}

#[inline(always)]
fn stream_id(rest: &mut Cursor) -> Option<StreamId> {
    Some(StreamId { from: rest.shard()?, to: rest.shard()?, epoch: Epoch(rest.word()?) })
}

#[inline]
fn put_stream_id(StreamId { from, to, epoch }: StreamId, out: &mut Vec<u8>) {
    out.put_varint(from.0.into());
    out.put_varint(to.0.into());
    out.put_word(epoch.0);
}

fn seal_batch(encoded: &[u8]) -> Seal {
    Seal::of_pieces([&[Batch::TAG], encoded])
}
