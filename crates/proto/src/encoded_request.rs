//! A request as a leader holds it: encoded once, and from then on only copied.

use std::sync::Arc;

use serde::{Serialize, Serializer};
use smallvec::SmallVec;

use crate::request::{Origin, Purpose, Request, Subject};
use crate::stream::SendId;
use crate::{Entity, InvocationId, Seal, codec};

/// A shared handle on the encoding of a [`Request`], and on every hash that is taken of it.
///
/// A dispatch copies all of those bytes, and a log entry copies the first ones, which are its
/// [`Subject`]'s.
#[derive(Clone, Debug)]
pub struct EncodedRequest(Arc<Parts>);

#[derive(Debug)]
struct Parts {
    entity: Entity,
    id: InvocationId,
    send: Option<SendId>,
    seal: Seal,
    subject_seal: Seal,
    entity_hash: Seal,
    kind: Seal,
    subject_bytes: u32,
    body_bytes: u32,
    is_repair: bool,
    is_intact: bool,
    /// A payment's request fits, and so takes one allocation in all.
    bytes: SmallVec<[u8; 128]>,
}

/// Encodes as `Bytes` does, in one piece.
struct Body<'a>(&'a [u8]);

impl Serialize for Body<'_> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(self.0)
    }
}

impl EncodedRequest {
    pub fn new(Request { subject, handler, body, trace }: &Request) -> Self {
        let Subject { entity, origin, seal } = subject;
        let ids = (subject.id(), subject.send_id());
        Self::encode(ids, entity.clone(), origin, handler, body, trace.as_deref(), Some(*seal))
    }

    /// The request that a send becomes.
    pub fn of_send(id: SendId, purpose: Purpose, to: Entity, handler: &str, body: &[u8]) -> Self {
        Self::encode(
            (id.invocation(), Some(id)),
            to,
            &id.origin(purpose),
            handler,
            body,
            None,
            None,
        )
    }

    fn encode(
        (id, send): (InvocationId, Option<SendId>),
        entity: Entity,
        origin: &Origin,
        handler: &str,
        body: &[u8],
        trace: Option<&str>,
        stated_seal: Option<Seal>,
    ) -> Self {
        let mut bytes = SmallVec::new();
        // The seal covers all of these but the trace, and then goes between the origin and the handler.
        let fields = (&entity, origin, handler, Body(body), trace);
        let (due_seal, subject_bytes) = codec::with_encoded(&fields, |fields| {
            let sealed = fields.len() - 1 - trace.map_or(0, |it| encoded_length(it.len()));
            let due_seal = Seal::of_bytes(&fields[..sealed]);
            let origin_end = sealed - encoded_length(handler.len()) - encoded_length(body.len());
            bytes.reserve_exact(fields.len() + size_of::<Seal>());
            bytes.extend_from_slice(&fields[..origin_end]);
            bytes.extend_from_slice(&stated_seal.unwrap_or(due_seal).0.to_le_bytes());
            bytes.extend_from_slice(&fields[origin_end..]);
            (due_seal, origin_end + size_of::<Seal>())
        });
        let seal = stated_seal.unwrap_or(due_seal);
        Self(Arc::new(Parts {
            id,
            send,
            seal,
            subject_seal: Seal::of_bytes(&bytes[..subject_bytes]),
            entity_hash: Seal::of_bytes(entity.as_str().as_bytes()),
            kind: Self::kind_of(&entity, handler),
            subject_bytes: subject_bytes as u32,
            body_bytes: body.len() as u32,
            is_repair: matches!(origin, Origin::Send { purpose: Purpose::Repair(_), .. }),
            is_intact: seal == due_seal,
            entity,
            bytes,
        }))
    }

    /// Names a handler together with its entity's type, whatever the build.
    pub fn kind_of(entity: &Entity, handler: &str) -> Seal {
        Seal::of_bytes(entity.kind().as_bytes()).then(Seal::of_bytes(handler.as_bytes()))
    }

    /// For whatever is rare, such as a suspension or a divergence.
    pub fn decode(&self) -> Request {
        codec::decode(self.bytes()).expect("it was encoded here")
    }

    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.0.bytes
    }

    /// The encoding of its [`Subject`].
    #[inline]
    pub fn subject(&self) -> &[u8] {
        &self.0.bytes[..self.0.subject_bytes as usize]
    }

    /// Whether it matched its seal when it was encoded. Each copy checks that again.
    pub fn is_intact(&self) -> bool {
        self.0.is_intact
    }

    #[inline]
    pub fn entity(&self) -> &Entity {
        &self.0.entity
    }

    /// The seal of the bytes of its entity's name.
    #[inline]
    pub fn entity_hash(&self) -> Seal {
        self.0.entity_hash
    }

    #[inline]
    pub fn id(&self) -> InvocationId {
        self.0.id
    }

    #[inline]
    pub fn send_id(&self) -> Option<SendId> {
        self.0.send
    }

    #[inline]
    pub fn seal(&self) -> Seal {
        self.0.seal
    }

    /// The seal of its [`Subject`], which its copies attest.
    #[inline]
    pub fn subject_seal(&self) -> Seal {
        self.0.subject_seal
    }

    /// See [`Self::kind_of`].
    #[inline]
    pub fn kind(&self) -> Seal {
        self.0.kind
    }

    pub fn idempotency_key(&self) -> Option<&str> {
        let (_entity, _origin, key): (&[u8], u8, _) =
            self.0.send.is_none().then(|| postcard::from_bytes(self.subject()).ok())??;
        Some(key)
    }

    pub fn handler(&self) -> &str {
        postcard::from_bytes(&self.bytes()[self.subject().len()..]).expect("it was encoded here")
    }

    #[inline]
    pub fn body_bytes(&self) -> usize {
        self.0.body_bytes as usize
    }

    #[inline]
    pub fn is_repair(&self) -> bool {
        self.0.is_repair
    }
}

/// How long a string of this many bytes is once it is encoded, with its length in front.
fn encoded_length(bytes: usize) -> usize {
    bytes + (bytes | 1).ilog2() as usize / 7 + 1
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ShardId;
    use crate::stream::{Epoch, StreamId};

    #[test]
    fn its_bytes_and_hashes_are_those_of_the_derived_encoding() {
        let entity = Entity::new("account", "änn").unwrap();
        let send = StreamId { from: ShardId(1), to: ShardId(300), epoch: Epoch(9) }.at(1 << 40);
        let origins = [Origin::Client { key: "key".into() }, send.origin(Purpose::Bouncing)];
        for (origin, length) in origins.iter().flat_map(|origin| {
            [0, 1, 127, 128, 16_383, 16_384].map(|length| (origin.clone(), length))
        }) {
            let mut request =
                Request::new(entity.clone(), origin, "pay".into(), vec![b'1'; length].into());
            if request.subject.send_id().is_some() {
                let to = entity.clone();
                let made =
                    EncodedRequest::of_send(send, Purpose::Bouncing, to, "pay", &request.body);
                assert_eq!(made.decode(), request);
            }
            request.trace = (length % 2 == 0).then(|| "t".repeat(length).into());
            let (encoded, subject) = (EncodedRequest::new(&request), &request.subject);
            assert_eq!(encoded.bytes(), codec::encode(&request));
            assert_eq!(encoded.subject(), codec::encode(subject));
            assert_eq!((encoded.id(), encoded.send_id()), (subject.id(), subject.send_id()));
            assert_eq!((encoded.seal(), encoded.subject_seal()), (subject.seal, Seal::of(subject)));
            assert_eq!((encoded.handler(), encoded.body_bytes()), ("pay", length));
            assert_eq!(encoded.idempotency_key(), subject.idempotency_key().map(|key| &**key));
            assert!(encoded.is_intact());

            request.handler = "pax".into();
            let damaged = EncodedRequest::new(&request);
            assert!(!damaged.is_intact() && !damaged.decode().is_intact());
        }
    }
}
