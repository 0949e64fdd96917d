//! What a handler is asked to do, and the state that it starts from.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::dated::{KeyId, date_of};
use crate::effect::EffectKey;
use crate::stream::{Epoch, SendId, StreamId};
use crate::timer::TimerId;
use crate::token::SealedToken;
use crate::{Entity, InvocationId, Name, Seal, ShardId, Timestamp};

/// One invocation of a handler. [`request_tail`](crate::request_tail) has its encoding.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    pub subject: Subject,
    pub handler: Name,
    /// Canonical JSON, except where [`Purpose`] says otherwise.
    pub body: Bytes,
    /// The caller's W3C `traceparent`. It is outside every seal and digest, so it cannot diverge.
    pub trace: Option<Box<str>>,
    /// The token that a client showed. It is outside the request's seal, so any token can repeat a request.
    pub caller: Option<SealedToken>,
}

/// All that the log needs to know of a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subject {
    pub entity: Entity,
    pub origin: Origin,
    /// Covers the entity, the origin, the handler and the body. See [`Request::seal_of`].
    pub seal: Seal,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// Only handlers registered as public accept these.
    Client { key: Name },
    /// The parts of a [`SendId`], and what the send is for.
    Send { from: ShardId, to: ShardId, epoch: Epoch, position: u64, purpose: Purpose },
    /// Only handlers registered as queries accept these. The nonce shows the caller that the answer
    /// was made after it asked.
    Query { nonce: Seal },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// A handler's send with no bounce handler. Only a commit ends it.
    Plain,
    /// A handler's send with a bounce handler. A decline or a failure ends it too.
    Bouncing,
    /// Tells a sender that its send was declined. The body is an encoded [`Bounce`].
    Bounce,
    /// Tells an entity what came of its effect. The body is an encoded
    /// [`Notice`](crate::effect::Notice).
    Outcome(EffectKey),
    /// Asks an entity to make up for an orphaned effect. The body is as for `Outcome`.
    Repair(EffectKey),
    /// An entity's own timer has fired. It is as `Plain`, but the entity can still cancel it.
    Timer(TimerId),
    /// A handler's send that its receiver cannot decline and that no operator can discard.
    Posting,
    /// A client's invocation that a busy entity runs among its own. The body is an encoded
    /// [`Hosted`](crate::atomic::Hosted).
    Hosted,
    /// An encoded [`LoanStep`](crate::atomic::loan::LoanStep), which the shard takes by itself. No handler runs.
    Loan,
    /// Has an outcome handler's copies ask the service what became of an unknown effect. The body is
    /// a [`LookupBody`](crate::effect::LookupBody). The user's handler never runs.
    Lookup(EffectKey),
}

/// Each of these names every variant, so that a new kind of send must decide on each property.
impl Purpose {
    /// Whether replicas hold it to the order of the sends between its two entities.
    #[inline]
    pub fn is_ordered(self) -> bool {
        match self {
            Self::Plain | Self::Bouncing | Self::Timer(_) => true,
            // Postings are meant to add up in any order, and the check would cost each two rows.
            Self::Posting => false,
            Self::Lookup(_) => false,
            Self::Bounce | Self::Outcome(_) | Self::Repair(_) | Self::Hosted | Self::Loan => false,
        }
    }

    /// Whether a handler chose its receiver and its input. The runtime makes the other kinds.
    pub fn is_from_handler(self) -> bool {
        match self {
            Self::Plain | Self::Bouncing | Self::Timer(_) | Self::Posting => true,
            Self::Bounce | Self::Outcome(_) | Self::Repair(_) | Self::Hosted | Self::Loan => false,
            Self::Lookup(_) => false,
        }
    }

    /// The effect that it is about.
    #[inline]
    pub fn effect(self) -> Option<EffectKey> {
        match self {
            Self::Outcome(key) | Self::Repair(key) | Self::Lookup(key) => Some(key),
            Self::Plain | Self::Bouncing | Self::Timer(_) | Self::Bounce => None,
            Self::Posting | Self::Hosted | Self::Loan => None,
        }
    }

    /// Whether it passes all other work, and runs while an orphaned effect holds its entity.
    #[inline]
    pub fn is_repair(self) -> bool {
        match self {
            Self::Repair(_) => true,
            Self::Posting | Self::Hosted | Self::Loan | Self::Lookup(_) => false,
            Self::Plain | Self::Bouncing | Self::Timer(_) | Self::Bounce | Self::Outcome(_) => {
                false
            }
        }
    }

    /// Whether it is a message of the protocol of atomic calls, and names no handler of its receiver.
    #[inline]
    pub fn is_step_of_call(self) -> bool {
        match self {
            Self::Hosted | Self::Loan => true,
            Self::Plain | Self::Bouncing | Self::Timer(_) | Self::Posting => false,
            Self::Bounce | Self::Outcome(_) | Self::Repair(_) | Self::Lookup(_) => false,
        }
    }
}

/// Ends an idempotency key for good, unless its invocation has already logged a step.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cancellation {
    pub entity: Entity,
    pub key: Name,
    /// The caller's, which every replica checks. A flipped bit could name somebody else's payment.
    seal: Seal,
}

impl Cancellation {
    pub fn new(entity: Entity, key: Name) -> Self {
        Self { seal: Seal::of(&(&entity, &key)), entity, key }
    }

    pub fn is_intact(&self) -> bool {
        self.seal == Seal::of(&(&self.entity, &self.key))
    }

    pub fn id(&self) -> InvocationId {
        InvocationId::of(&self.entity, &self.key)
    }

    pub fn key_id(&self) -> KeyId {
        KeyId::of(&self.entity, &self.key)
    }
}

/// The input of a bounce handler.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounce {
    pub to: Entity,
    pub handler: Name,
    /// The input of the send that was declined.
    pub body: Bytes,
    pub reason: String,
}

impl Request {
    pub fn new(entity: Entity, origin: Origin, handler: Name, body: Bytes) -> Self {
        let seal = Self::seal_of(&entity, &origin, &handler, &body);
        Self { subject: Subject { entity, origin, seal }, handler, body, trace: None, caller: None }
    }

    pub fn is_intact(&self) -> bool {
        let Subject { entity, origin, seal } = &self.subject;
        *seal == Self::seal_of(entity, origin, &self.handler, &self.body)
    }

    /// Every repeat of a request has the same seal, by which one that stops its workers is withheld.
    /// So a query's nonce is left out. Its ID covers that, and its caller checks the ID.
    pub fn seal_of(entity: &Entity, origin: &Origin, handler: &Name, body: &Bytes) -> Seal {
        let origin = match origin {
            Origin::Query { .. } => &Origin::Query { nonce: Seal::default() },
            Origin::Client { .. } | Origin::Send { .. } => origin,
        };
        Seal::of(&(entity, origin, handler, body))
    }

    /// The same for an encoded query, whose nonce ends the first of these two pieces.
    #[cold]
    pub fn seal_of_encoded_query(entity_and_origin: &[u8], handler_and_body: &[u8]) -> Seal {
        const NO_NONCE: [u8; size_of::<Seal>()] = [0; _];
        let before_nonce = &entity_and_origin[..entity_and_origin.len() - NO_NONCE.len()];
        Seal::of_pieces([before_nonce, &NO_NONCE, handler_and_body])
    }
}

impl Subject {
    pub fn id(&self) -> InvocationId {
        match &self.origin {
            Origin::Client { key } => InvocationId::of(&self.entity, key),
            &Origin::Send { from, to, epoch, position, .. } => {
                StreamId { from, to, epoch }.at(position).invocation()
            }
            Origin::Query { nonce } => InvocationId::of_query(self.entity.as_str(), *nonce),
        }
    }

    pub fn key_id(&self) -> KeyId {
        KeyId { id: self.id(), date: self.idempotency_key().and_then(|key| date_of(key)) }
    }

    pub fn send_id(&self) -> Option<SendId> {
        let Origin::Send { from, to, epoch, position, .. } = self.origin else { return None };
        Some(StreamId { from, to, epoch }.at(position))
    }

    pub fn idempotency_key(&self) -> Option<&Name> {
        match &self.origin {
            Origin::Client { key } => Some(key),
            Origin::Send { .. } | Origin::Query { .. } => None,
        }
    }

    #[inline]
    pub fn is_query(&self) -> bool {
        matches!(self.origin, Origin::Query { .. })
    }

    pub fn purpose(&self) -> Option<Purpose> {
        match self.origin {
            Origin::Client { .. } | Origin::Query { .. } => None,
            Origin::Send { purpose, .. } => Some(purpose),
        }
    }
}

/// An entity's state, sealed by the copies that computed it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// 1 after the first commit, and one more after each.
    pub version: u64,
    /// The version of the state's shape, which the handlers' author chooses. It also marks a [deletion](crate::deletion).
    pub schema: u32,
    /// The last clock reading of the turn that wrote this. Later turns never see an earlier one.
    pub at: Timestamp,
    /// Canonical JSON, except that the fields which other builds may carry along come first, each after a space.
    pub value: Bytes,
    pub seal: Seal,
}

impl Record {
    pub fn new(entity: &Entity, version: u64, schema: u32, at: Timestamp, value: Bytes) -> Self {
        let seal = RecordRef::new(entity, version, schema, at, &value).seal;
        Self { version, schema, at, value, seal }
    }

    pub fn is_intact(&self, entity: &Entity) -> bool {
        self.borrow().is_intact(Seal::of_bytes(entity.as_str().as_bytes()))
    }

    fn borrow(&self) -> RecordRef<'_> {
        let Self { version, schema, at, ref value, seal } = *self;
        RecordRef { version, schema, at, value, seal }
    }

    /// The seal of a turn's input. An entity that was never written has the default seal.
    pub fn seal_of(record: Option<&Self>) -> Seal {
        record.map(|record| record.seal).unwrap_or_default()
    }
}

/// A [`Record`] that borrows from its encoding.
#[derive(Clone, Copy)]
pub struct RecordRef<'a> {
    pub version: u64,
    pub schema: u32,
    pub at: Timestamp,
    pub value: &'a [u8],
    pub seal: Seal,
}

impl<'a> RecordRef<'a> {
    #[inline]
    pub fn new(entity: &Entity, version: u64, schema: u32, at: Timestamp, value: &'a [u8]) -> Self {
        let unsealed = Self { version, schema, at, value, seal: Seal::default() };
        Self { seal: unsealed.due_seal(Seal::of_bytes(entity.as_str().as_bytes())), ..unsealed }
    }

    /// `entity` is the seal of the bytes of the entity's name.
    #[inline]
    pub fn is_intact(&self, entity: Seal) -> bool {
        self.seal == self.due_seal(entity)
    }

    pub fn to_record(self) -> Record {
        let Self { version, schema, at, value, seal } = self;
        Record { version, schema, at, value: Bytes::copy_from_slice(value), seal }
    }

    #[inline]
    fn due_seal(&self, entity: Seal) -> Seal {
        let value = Seal::of_bytes(self.value);
        Seal::of_words([entity.0, self.version, self.schema.into(), self.at.0, value.0])
    }
}
