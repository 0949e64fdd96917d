//! A request that stays in its encoding, from the client that makes it to the worker that runs it.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::cursor::{Cursor, Put, as_text};
use crate::dated::{KeyId, date_of};
use crate::effect::LookupBody;
use crate::request::{Origin, Purpose, Request};
use crate::request_tail::TailRef;
use crate::stream::{SendId, StreamId};
use crate::time::Date;
use crate::{Entity, InvocationId, Seal, TokenId, codec};

/// A payment's request fits, and so takes one allocation in all.
const INLINE_BYTES: usize = 184;

/// A shared handle on the encoding of a [`Request`], and on every hash that is taken of it.
///
/// A dispatch copies all of those bytes, and a log entry copies the first ones, which are its
/// [`Subject`](crate::request::Subject)'s.
#[derive(Clone, Debug)]
pub struct EncodedRequest(Arc<Parts>);

/// In this order, so that the last stage of an invocation reads only the first lines of it.
#[derive(Clone, Debug)]
#[repr(C)]
struct Parts {
    entity: Entity,
    id: InvocationId,
    kind: Seal,
    entity_hash: Seal,
    /// Of its idempotency key.
    date: Option<Date>,
    sort: Sort,
    is_intact: bool,
    subject_bytes: u32,
    body_bytes: u32,
    send: Option<SendId>,
    seal: Seal,
    subject_seal: Seal,
    token: Option<TokenId>,
    bytes: SmallVec<[u8; INLINE_BYTES]>,
}

/// What an [`Origin`] says of its invocation.
struct Source {
    id: InvocationId,
    date: Option<Date>,
    send: Option<SendId>,
    sort: Sort,
}

/// The invocations that a leader treats apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Sort {
    Usual,
    Repair,
    Timer,
    Query,
    Lookup,
    Hosted,
}

impl Source {
    fn of_query(entity: &str, nonce: Seal) -> Self {
        Self {
            id: InvocationId::of_query(entity, nonce),
            date: None,
            send: None,
            sort: Sort::Query,
        }
    }

    #[inline]
    fn of_call(entity: &str, key: &str) -> Self {
        Self {
            id: InvocationId::of_name(entity, key),
            date: date_of(key),
            send: None,
            sort: Sort::Usual,
        }
    }

    #[inline]
    fn of_send(send: SendId, purpose: Purpose) -> Self {
        let sort = match purpose {
            Purpose::Repair(_) => Sort::Repair,
            Purpose::Timer(_) => Sort::Timer,
            Purpose::Lookup(_) => Sort::Lookup,
            Purpose::Hosted => Sort::Hosted,
            Purpose::Posting | Purpose::Loan => Sort::Usual,
            Purpose::Plain | Purpose::Bouncing | Purpose::Bounce | Purpose::Outcome(_) => {
                Sort::Usual
            }
        };
        Self { id: send.invocation(), date: None, send: Some(send), sort }
    }
}

/// How an [`Origin::Client`] begins.
const CLIENT: [u8; 1] = [0];

impl EncodedRequest {
    pub fn new(request: &Request) -> Self {
        Self::read(&codec::encode(request)).expect("it was just encoded")
    }

    /// A client's request, newly sealed.
    pub fn of_call(entity: Entity, key: &str, handler: &str, body: &[u8]) -> Self {
        let source = Source::of_call(entity.as_str(), key);
        Self::seal_new(entity, source, (handler, body), |out| {
            out.extend(CLIENT);
            out.put_bytes(key.as_bytes());
        })
    }

    /// The request that a send becomes.
    pub fn of_send(id: SendId, purpose: Purpose, to: Entity, handler: &str, body: &[u8]) -> Self {
        Self::seal_new(to, Source::of_send(id, purpose), (handler, body), |out| {
            codec::encode_into(&id.origin(purpose), out);
        })
    }

    #[inline]
    fn seal_new(
        entity: Entity,
        source: Source,
        (handler, body): (&str, &[u8]),
        put_origin: impl FnOnce(&mut Vec<u8>),
    ) -> Self {
        let put_sealed = |out: &mut Vec<u8>| {
            out.put_bytes(entity.as_str().as_bytes());
            put_origin(out);
            out.put_bytes(handler.as_bytes());
            out.put_bytes(body);
        };
        let (mut bytes, call_bytes) =
            (SmallVec::new(), encoded_length(handler.len()) + encoded_length(body.len()));
        let subject_bytes = codec::with_written(put_sealed, |sealed| {
            let (entity_and_origin, call) = sealed.split_at(sealed.len() - call_bytes);
            let (seal, no_trace) = (Seal::of_bytes(sealed).0.to_le_bytes(), [0]);
            bytes.reserve_exact(sealed.len() + seal.len() + no_trace.len());
            for piece in [entity_and_origin, &seal, call, &no_trace] {
                bytes.extend_from_slice(piece);
            }
            entity_and_origin.len() + seal.len()
        });
        Self::with_hashes(bytes, subject_bytes, entity, source, (handler, body), (true, None))
    }

    /// `None` unless these are exactly the bytes that the codec writes for some request. It would
    /// also read a number that is spelled at needless length, but the copies would then encode the
    /// request otherwise, and find that it fails its seal.
    fn read(encoded: &[u8]) -> Option<Self> {
        let (start, mut rest) = (Cursor(encoded), Cursor(encoded));
        let entity = rest.text()?;
        let (source, origin_bytes) = if rest.skip(CLIENT) {
            let key = rest.text()?;
            (Source::of_call(entity, key), CLIENT.len() + encoded_length(key.len()))
        } else {
            let origin = rest.decode()?;
            let source = match origin {
                Origin::Send { from, to, epoch, position, purpose } => {
                    Source::of_send(StreamId { from, to, epoch }.at(position), purpose)
                }
                Origin::Query { nonce } => Source::of_query(entity, nonce),
                Origin::Client { .. } => return None,
            };
            (source, codec::with_encoded(&origin, <[u8]>::len))
        };
        let (entity_and_origin, seal) = (rest.since(start), Seal(rest.word()?));
        let (subject_bytes, after_subject) = (rest.since(start).len(), rest);
        let (handler, body) = (rest.text()?, rest.bytes()?);
        let (call, tail) = (rest.since(after_subject), TailRef::read(&mut rest)?);
        let token = tail.caller()?.map(|it| it.id);
        tail.trace.map_or(Some(""), as_text)?;

        let strings = [entity.len(), handler.len(), body.len()].map(encoded_length);
        let due_bytes =
            strings.iter().sum::<usize>() + origin_bytes + size_of::<Seal>() + tail.encoded_bytes();
        (encoded.len() == due_bytes).then(|| {
            let is_intact = match source.sort {
                Sort::Query => seal == Request::seal_of_encoded_query(entity_and_origin, call),
                _ => seal == Seal::of_pieces([entity_and_origin, call]),
            };
            let (bytes, entity) = (SmallVec::from_slice(encoded), Entity::decoded(entity));
            Self::with_hashes(
                bytes,
                subject_bytes,
                entity,
                source,
                (handler, body),
                (is_intact, token),
            )
        })
    }

    #[inline(always)]
    fn with_hashes(
        bytes: SmallVec<[u8; INLINE_BYTES]>,
        subject_bytes: usize,
        entity: Entity,
        Source { id, date, send, sort }: Source,
        (handler, body): (&str, &[u8]),
        (is_intact, token): (bool, Option<TokenId>),
    ) -> Self {
        let subject = &bytes[..subject_bytes];
        Self(Arc::new(Parts {
            id,
            date,
            send,
            seal: Seal(u64::from_le_bytes(*subject.last_chunk().expect("it ends with the seal"))),
            subject_seal: Seal::of_bytes(subject),
            entity_hash: Seal::of_bytes(entity.as_str().as_bytes()),
            kind: Self::kind_of(&entity, handler),
            subject_bytes: subject_bytes as u32,
            body_bytes: body.len() as u32,
            sort,
            is_intact,
            token,
            entity,
            bytes,
        }))
    }

    /// The same with another `traceparent`, which no seal covers.
    #[must_use]
    pub fn traced(&self, trace: Option<&str>) -> Self {
        Self::new(&Request { trace: trace.map(Into::into), ..self.decode() })
    }

    /// The token that its caller showed.
    #[inline]
    pub fn token(&self) -> Option<&TokenId> {
        self.0.token.as_ref()
    }

    /// A keeper believes this only from another keeper. On a client's link it sets the link's own token.
    #[inline]
    pub fn set_token(&mut self, token: Option<TokenId>) {
        let mut rest = self.tail();
        let before_tail = self.bytes().len() - rest.0.len();
        let tail = TailRef::read(&mut rest).expect("it was checked on arrival");
        let mut encoded = SmallVec::<[u8; 128]>::new();
        let put = |out: &mut Vec<u8>| tail.called_by(token.as_ref()).put(out);
        codec::with_written(put, |it| encoded.extend_from_slice(it));
        let parts = Arc::make_mut(&mut self.0);
        parts.bytes.truncate(before_tail);
        parts.bytes.extend_from_slice(&encoded);
        parts.token = token;
    }

    /// Names a handler together with its entity's type, whatever the build.
    pub fn kind_of(entity: &Entity, handler: &str) -> Seal {
        Self::kind_by_name(entity.as_str(), handler)
    }

    /// The same for an entity's name.
    pub fn kind_by_name(entity: &str, handler: &str) -> Seal {
        Seal::of_bytes(Entity::kind_of(entity).as_bytes()).then(Seal::of_bytes(handler.as_bytes()))
    }

    /// For whatever is rare, such as a suspension or a divergence.
    pub fn decode(&self) -> Request {
        codec::decode(self.bytes()).expect("it was checked on arrival")
    }

    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.0.bytes
    }

    #[inline]
    pub fn prefetch(&self) {
        crate::prefetch_shared(&self.0, size_of::<Parts>());
    }

    /// Only what names it, and what it takes to drop it.
    #[inline]
    pub fn prefetch_head(&self) {
        crate::prefetch_shared(&self.0, std::mem::offset_of!(Parts, sort));
        crate::prefetch_at(std::ptr::from_ref(&self.0.bytes).cast(), 1);
        crate::prefetch_at(
            std::ptr::from_ref(&self.0.bytes).wrapping_add(1).cast::<u8>().wrapping_sub(1),
            1,
        );
    }

    /// The encoding of its subject.
    #[inline]
    pub fn subject(&self) -> &[u8] {
        &self.0.bytes[..self.0.subject_bytes as usize]
    }

    /// Whether it matched its seal when it arrived. Each copy checks that again.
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

    /// The seal by which workers name it if it stops them. A client's request keeps its own at a host,
    /// as each repeat comes there in another send.
    #[inline]
    pub fn suspect_seal(&self) -> Seal {
        self.guest().map_or(self.seal(), |(_, seal)| seal)
    }

    /// The seal of its subject, which its copies attest.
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
        let mut rest = Cursor(self.subject());
        let _entity = rest.bytes()?;
        rest.skip(CLIENT).then(|| rest.text())?
    }

    #[inline]
    pub fn key_id(&self) -> KeyId {
        KeyId { id: self.id(), date: self.0.date }
    }

    pub fn handler(&self) -> &str {
        self.after_subject().text().expect("it was checked on arrival")
    }

    /// It spares each payment the decoding of its handler's name.
    #[inline]
    pub fn is_deletion(&self) -> bool {
        self.after_subject().bytes() == Some(crate::deletion::HANDLER.as_bytes())
    }

    pub fn trace(&self) -> Option<&str> {
        as_text(TailRef::read(&mut self.tail())?.trace?)
    }

    fn before_tail(&self) -> &[u8] {
        self.tail().since(Cursor(self.bytes()))
    }

    #[inline]
    fn tail(&self) -> Cursor<'_> {
        let mut rest = self.after_subject();
        let (_handler, _body) = (rest.bytes(), rest.bytes());
        rest
    }

    /// The service that it asks, if it is the lookup of an unknown effect.
    pub fn looks_up_at(&self) -> Option<&str> {
        (self.0.sort == Sort::Lookup).then(|| LookupBody::read(self.body()).service)?
    }

    /// The entity and the seal of the client's request that this send brings to a host. A
    /// [`Hosted`](crate::atomic::Hosted) begins with that request's subject.
    #[inline]
    pub fn guest(&self) -> Option<(&str, Seal)> {
        let mut rest = (self.0.sort == Sort::Hosted).then(|| Cursor(self.body()))?;
        let (entity, _key) = (rest.text()?, rest.skip(CLIENT).then(|| rest.bytes())??);
        Some((entity, Seal(rest.word()?)))
    }

    fn body(&self) -> &[u8] {
        let mut rest = self.after_subject();
        rest.bytes().and_then(|_handler| rest.bytes()).expect("it was checked on arrival")
    }

    fn after_subject(&self) -> Cursor<'_> {
        Cursor(&self.bytes()[self.subject().len()..])
    }

    #[inline]
    pub fn body_bytes(&self) -> usize {
        self.0.body_bytes as usize
    }

    #[inline]
    pub fn is_repair(&self) -> bool {
        self.0.sort == Sort::Repair
    }

    #[inline]
    pub fn is_timer(&self) -> bool {
        self.0.sort == Sort::Timer
    }

    #[inline]
    pub fn is_lookup(&self) -> bool {
        self.0.sort == Sort::Lookup
    }

    #[inline]
    pub fn is_query(&self) -> bool {
        self.0.sort == Sort::Query
    }
}

/// A request is the same whichever token sends it.
impl PartialEq for EncodedRequest {
    fn eq(&self, other: &Self) -> bool {
        self.before_tail() == other.before_tail() && self.trace() == other.trace()
    }
}

impl Eq for EncodedRequest {}

/// On a link it has its length in front, so that it can be taken in one piece.
impl Serialize for EncodedRequest {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(self.bytes())
    }
}

impl<'a> Deserialize<'a> for EncodedRequest {
    fn deserialize<D: Deserializer<'a>>(from: D) -> Result<Self, D::Error> {
        let read = Self::read(Deserialize::deserialize(from)?);
        read.ok_or_else(|| serde::de::Error::custom("a request is malformed"))
    }
}

/// How long a string of this many bytes is once it is encoded, with its length in front.
#[inline]
pub(crate) fn encoded_length(bytes: usize) -> usize {
    bytes + (bytes | 1).ilog2() as usize / 7 + 1
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ShardId;
    use crate::stream::Epoch;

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
            let (to, body) = (entity.clone(), &request.body);
            let made = match request.subject.send_id() {
                Some(_) => EncodedRequest::of_send(send, Purpose::Bouncing, to, "pay", body),
                None => EncodedRequest::of_call(to, "key", "pay", body),
            };
            assert_eq!(format!("{made:?}"), format!("{:?}", EncodedRequest::new(&request)));
            request.trace = (length % 2 == 0).then(|| "t".repeat(length).into());
            let (encoded, subject) = (EncodedRequest::new(&request), &request.subject);
            assert_eq!(encoded.bytes(), codec::encode(&request));
            assert_eq!(encoded.subject(), codec::encode(subject));
            assert_eq!((encoded.id(), encoded.send_id()), (subject.id(), subject.send_id()));
            assert_eq!((encoded.seal(), encoded.subject_seal()), (subject.seal, Seal::of(subject)));
            assert_eq!((encoded.handler(), encoded.body_bytes()), ("pay", length));
            assert_eq!(encoded.idempotency_key(), subject.idempotency_key().map(|key| &**key));
            assert_eq!(encoded.trace(), request.trace.as_deref());
            assert_eq!(made.traced(encoded.trace()).bytes(), encoded.bytes());
            assert!(encoded.is_intact());

            request.handler = "pax".into();
            let damaged = EncodedRequest::new(&request);
            assert!(!damaged.is_intact() && !damaged.decode().is_intact());
        }
    }

    #[test]
    fn the_repeats_of_a_query_share_its_seal_but_neither_its_id_nor_what_copies_attest() {
        let query = |nonce, input: &'static str| {
            let (entity, origin) = ("account/ann".parse().unwrap(), Origin::Query { nonce });
            EncodedRequest::new(&Request::new(entity, origin, "sum".into(), input.into()))
        };
        let (first, repeat) = (query(Seal(1), "1"), query(Seal(u64::MAX), "1"));
        assert!(first.is_intact() && repeat.is_intact());
        assert_eq!(first.seal(), repeat.seal());
        assert!(first.id() != repeat.id() && first.subject_seal() != repeat.subject_seal());
        assert_ne!(first.seal(), query(Seal(1), "2").seal());
        assert!(!EncodedRequest::new(&Request { body: "2".into(), ..first.decode() }).is_intact());
    }

    #[test]
    fn it_is_read_only_if_the_copies_would_judge_its_seal_alike() {
        let entity = Entity::new("account", "ann").unwrap();
        let mut sound = EncodedRequest::of_call(entity, "key", "pay", b"1").traced(Some("00"));
        sound.set_token(TokenId::decoded("an-earlier-one:3fa9c1"));
        sound.set_token(TokenId::decoded("shop:3fa9c1"));
        assert!(sound.decode().caller.is_some_and(|it| it.is_intact() && it.id.name() == "shop"));
        assert_eq!(sound.trace(), Some("00"));
        let bytes = sound.bytes();
        assert_eq!(codec::decode::<EncodedRequest>(&codec::encode(&sound)).unwrap().bytes(), bytes);
        for at in 0..bytes.len() {
            let flipped = (0..8).map(|bit| vec![bytes[at] ^ 1 << bit]);
            let (removed, lengthened) = (vec![], vec![bytes[at] | 0x80, 0]);
            for replacement in flipped.chain([removed, lengthened, vec![bytes[at], 0]]) {
                let damaged = [&bytes[..at], &replacement, &bytes[at + 1..]].concat();
                let Some(read) = EncodedRequest::read(&damaged) else { continue };
                assert_eq!(codec::encode(&read.decode()), damaged);
                assert_eq!(read.is_intact(), read.decode().is_intact());
            }
        }
    }
}
