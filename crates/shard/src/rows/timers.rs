//! The rows of delayed sends.

use serde::{Deserialize, Deserializer, Serialize};
use twinrun_proto::outcome::Outgoing;
use twinrun_proto::request::Purpose;
use twinrun_proto::stream::{PendingSend, SendId};
use twinrun_proto::timer::TimerId;
use twinrun_proto::{Entity, Extras, Name, Seal, Timestamp, codec};

/// Sorts by due time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TimerKey {
    #[serde(with = "postcard::fixint::be")]
    pub due: u64,
    /// The log index and the count within that entry, which make the key unique.
    pub set: (u64, u32),
}

/// A delayed send. It gets its position only when it fires, so that it leaves no gap until then.
#[derive(Serialize, Deserialize)]
pub struct Timer {
    pub key: TimerKey,
    pub from: Entity,
    pub send: Outgoing,
    /// The idempotency key of the client's invocation that led to it.
    pub cause: Option<Name>,
    /// Set if its entity can cancel it. Any other row ends before this, as all did up to release 0.4.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "unless_ended")]
    pub id: Option<TimerId>,
}

impl Timer {
    /// `None` if it cannot be cancelled.
    pub fn name(&self) -> Option<TimerName> {
        self.id.map(|id| TimerName::new(&self.from, id))
    }

    /// What it posts when it fires.
    pub fn into_send(self) -> PendingSend {
        let Self {
            from, send: Outgoing { to, handler, body, bounce, delay: _ }, cause, id, ..
        } = self;
        let purpose = match id {
            Some(id) => Purpose::Timer(id),
            None if bounce.is_some() => Purpose::Bouncing,
            None => Purpose::Plain,
        };
        PendingSend { from, to, handler, body, purpose, bounce, cause, is_direct: false }
    }
}

/// Tells a timer that can be cancelled from all others in a cut, in little memory.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TimerName(Seal, TimerId);

impl TimerName {
    pub fn new(entity: &Entity, id: TimerId) -> Self {
        Self(Seal::of(entity), id)
    }

    /// That of the timer which has fired this send, if one has.
    pub fn of_send(send: &PendingSend) -> Option<Self> {
        let Purpose::Timer(id) = send.purpose else { return None };
        Some(Self::new(&send.to, id))
    }

    /// Reads an encoded [`LiveTimerKey`] or [`CancelledKey`](super::CancelledKey), without its prefix.
    pub fn in_key(key: &[u8]) -> Result<Self, codec::Malformed> {
        codec::decode(key).map(|(entity, id): (Entity, _)| Self::new(&entity, id))
    }
}

fn unless_ended<'de, D: Deserializer<'de>>(from: D) -> Result<Option<TimerId>, D::Error> {
    Ok(Option::deserialize(from).unwrap_or(None))
}

#[derive(Serialize)]
pub struct LiveTimerKey<'a>(pub &'a Entity, pub TimerId);

/// Exists from when a timer is set until it is cancelled or its send has ended. A timer that has
/// fired runs only if this is still there in its turn.
#[derive(Serialize, Deserialize)]
pub struct LiveTimer {
    pub entity: Entity,
    pub key: TimerKey,
    pub extras: Extras<LiveTimerExtra>,
}

impl LiveTimer {
    pub fn new(entity: Entity, key: TimerKey) -> Self {
        Self { entity, key, extras: Extras::default() }
    }
}

#[derive(Serialize, Deserialize)]
pub enum LiveTimerExtra {
    /// It has fired, and this send was then parked with no further try.
    Parked(SendId),
}

#[derive(Serialize)]
pub struct TimerBaseKey<'a>(pub &'a Entity);

/// The time from which an entity's last timer counted, if that was ahead of the entity's clock.
#[derive(Serialize, Deserialize)]
pub struct TimerBase {
    pub entity: Entity,
    pub at: Timestamp,
}
