//! The invocation that a turn is about.

use bumpalo::Bump;
use twinrun_proto::dated::{KeyId, date_of};
use twinrun_proto::disk::Hasher;
use twinrun_proto::request::{Origin, Purpose, Subject};
use twinrun_proto::stream::SendId;
use twinrun_proto::{InvocationId, Seal, codec};

use super::cursor::Cursor;
use super::sends::{SendRef, purpose, send_id};
use crate::address::{EntityRef, IdRef};

/// A [`Subject`] that borrows from its encoding, with the keys of its rows hashed.
pub struct SubjectRef<'a> {
    pub encoded: &'a [u8],
    pub entity: EntityRef<'a>,
    pub origin: OriginRef<'a>,
    pub seal: Seal,
    pub id: IdRef,
}

#[derive(Clone, Copy)]
pub enum OriginRef<'a> {
    Client(&'a str),
    Send(SendId, Purpose),
    Query(Seal),
}

impl<'a> SubjectRef<'a> {
    #[inline(always)]
    pub fn read(rest: &mut Cursor<'a>, hasher: Hasher) -> Option<Self> {
        let start = *rest;
        let entity = EntityRef::new(rest.text()?, hasher);
        let origin = match rest.varint()? {
            0 => OriginRef::Client(rest.text()?),
            1 => OriginRef::Send(send_id(rest)?, purpose(rest)?),
            2 => OriginRef::Query(Seal(rest.word()?)),
            _ => return None,
        };
        let id = match origin {
            OriginRef::Client(key) => InvocationId::of_name(entity.name, key),
            OriginRef::Send(id, _) => id.invocation(),
            OriginRef::Query(nonce) => InvocationId::of_query(entity.name, nonce),
        };
        let date = if let OriginRef::Client(key) = origin { date_of(key) } else { None };
        let (seal, id) = (Seal(rest.word()?), IdRef::new(KeyId { id, date }, hasher));
        Some(Self { encoded: rest.since(start), entity, origin, seal, id })
    }

    /// For the rare items, which are decoded.
    pub fn of(subject: &Subject, hasher: Hasher, arena: &'a Bump) -> &'a Self {
        let encoded = codec::with_encoded(subject, |it| arena.alloc_slice_copy(it));
        arena.alloc(Self::read(&mut Cursor(encoded), hasher).expect("it was just encoded"))
    }

    pub fn to_subject(&self) -> Subject {
        let origin = match self.origin {
            OriginRef::Client(key) => Origin::Client { key: key.into() },
            OriginRef::Send(id, purpose) => id.origin(purpose),
            OriginRef::Query(nonce) => Origin::Query { nonce },
        };
        Subject { entity: self.entity.to_entity(), origin, seal: self.seal }
    }

    pub fn is(&self, subject: &Subject) -> bool {
        self.to_subject() == *subject
    }

    /// Whether this is the request that the send becomes, given that it has the send's ID.
    #[inline]
    pub fn is_request_of(&self, send: &SendRef) -> bool {
        let entity_and_origin = &self.encoded[..self.encoded.len() - size_of::<Seal>()];
        self.entity.name == send.to
            && self.purpose() == Some(send.purpose)
            && self.seal == Seal::of_pieces([entity_and_origin, send.handler_and_body])
    }

    #[inline]
    pub fn idempotency_key(&self) -> Option<&'a str> {
        if let OriginRef::Client(key) = self.origin { Some(key) } else { None }
    }

    #[inline]
    pub fn is_query(&self) -> bool {
        matches!(self.origin, OriginRef::Query(_))
    }

    #[inline]
    pub fn send_id(&self) -> Option<SendId> {
        if let OriginRef::Send(id, _) = self.origin { Some(id) } else { None }
    }

    #[inline]
    pub fn purpose(&self) -> Option<Purpose> {
        if let OriginRef::Send(_, purpose) = self.origin { Some(purpose) } else { None }
    }
}
