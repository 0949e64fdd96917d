//! The rows of delayed sends.

use serde::{Deserialize, Deserializer, Serialize};
use twinrun_proto::outcome::Outgoing;
use twinrun_proto::timer::TimerId;
use twinrun_proto::{Entity, Name, Timestamp};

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
}

#[derive(Serialize)]
pub struct TimerBaseKey<'a>(pub &'a Entity);

/// The time from which an entity's last timer counted, if that was ahead of the entity's clock.
#[derive(Serialize, Deserialize)]
pub struct TimerBase {
    pub entity: Entity,
    pub at: Timestamp,
}
