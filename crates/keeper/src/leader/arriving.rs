//! A send on its way into its entity's queue.

use twinrun_proto::commits::Cause;
use twinrun_proto::disk::Damaged;
use twinrun_proto::encoded_request::EncodedRequest;
use twinrun_proto::request::Purpose;
use twinrun_proto::stream::{Batch, PendingSend, SendId};
use twinrun_proto::{Entity, Moment, Seal};
use twinrun_shard::sends::BatchRef;

use super::budget::Class;

/// What a leader needs of a send, borrowed from its batch or its row.
pub struct ArrivingSend<'a> {
    pub id: SendId,
    pub sender: Sender,
    pub from: &'a str,
    pub to: Entity,
    /// The seal of the bytes of that name.
    pub to_hash: Seal,
    pub handler: &'a str,
    pub body: &'a [u8],
    pub purpose: Purpose,
    pub cause: Option<&'a str>,
}

impl<'a> ArrivingSend<'a> {
    pub fn new(id: SendId, send: &'a PendingSend) -> Self {
        let PendingSend { from, to, handler, body, purpose, is_direct, .. } = send;
        let sender = Sender::new(from.as_str(), *is_direct, *purpose);
        Self {
            id,
            sender,
            from: from.as_str(),
            to: to.clone(),
            to_hash: Seal::of_bytes(to.as_str().as_bytes()),
            handler,
            body,
            purpose: *purpose,
            cause: send.cause.as_deref(),
        }
    }

    pub fn kind(&self) -> Seal {
        EncodedRequest::kind_of(&self.to, self.handler)
    }

    #[inline]
    pub fn all_in(batch: &'a Batch) -> impl Iterator<Item = Result<Self, Damaged>> {
        // Replicas park a disowned send as they take it.
        let sends = BatchRef::from(batch).sends();
        sends.filter(|send| !send.as_ref().is_ok_and(|(_, it)| it.is_disowned())).map(|send| {
            let (id, send) = send?;
            let sender = Sender::new(send.from, send.is_direct, send.purpose);
            let (to, handler, body) = (Entity::decoded(send.to), send.handler, send.body);
            Ok(Self {
                id,
                sender,
                from: send.from,
                to,
                to_hash: Seal::of_bytes(send.to.as_bytes()),
                handler,
                body,
                purpose: send.purpose,
                cause: send.cause,
            })
        })
    }
}

/// What a queue needs to know of where a send comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sender {
    /// A hash of the sending entity. Two senders that collide only wait for each other needlessly.
    pub entity: u32,
    pub class: Class,
    /// It may run while its entity has orphans, and has no order to keep.
    pub is_repair: bool,
    pub is_posting: bool,
    /// The runtime has made it, as a bounce or an outcome.
    pub is_owed: bool,
}

impl Sender {
    #[inline]
    pub fn new(entity: &str, is_direct: bool, purpose: Purpose) -> Self {
        let entity = match purpose {
            // A lookup at a slow or paused service must hold up nothing else of its entity's.
            Purpose::Lookup(effect) => Seal::of(&effect).0 as u32,
            _ => Self::hash_of(entity),
        };
        let class = if is_direct { Class::DirectSend } else { Class::BackgroundSend };
        Self {
            entity,
            class,
            is_repair: purpose.is_repair(),
            is_posting: matches!(purpose, Purpose::Posting),
            is_owed: !purpose.is_from_handler(),
        }
    }

    #[inline]
    pub fn hash_of(entity: &str) -> u32 {
        Seal::of_bytes(entity.as_bytes()).0 as u32
    }
}

/// A hash of the idempotency key to which a send goes back, if that is known.
#[derive(Clone, Copy, Default)]
pub struct CauseKey(Option<u32>);

impl CauseKey {
    #[inline]
    pub fn of(cause: Option<&str>) -> Self {
        Self(cause.map(|text| Sender::hash_of(Cause::parse(text, "").idempotency_key)))
    }

    pub fn may_equal(self, other: Self) -> bool {
        self.0.zip(other.0).is_none_or(|(one, other)| one == other)
    }
}

/// Takes the sends that are announced and not yet proven.
pub trait Guesser {
    fn may_guess(&self, send: &ArrivingSend) -> bool;
    fn add_guess(&mut self, now: Moment, send: ArrivingSend);
    fn withdraw_guess(&mut self, id: SendId, to: &Entity);
}
