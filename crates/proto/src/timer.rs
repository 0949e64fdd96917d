//! Names timers, so that their entity can cancel them.

use std::fmt;
use std::time::Duration;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::outcome::Outgoing;
use crate::{Entity, Seal, codec};

/// Names one of an entity's timers to that entity's handlers. In JSON it is 16 hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TimerId(Seal);

/// A commit's format is fixed, so a cancellation takes the place of a delayed send in its list of
/// sends. No handler can have this name.
const CANCEL: &str = "(cancel)";

impl TimerId {
    /// The ID of the send at this place in the commit of the request with this seal. A request commits
    /// at most once, so its handler and the replicas can each work out the same unique ID.
    pub fn new(request: Seal, place: usize) -> Self {
        Self(request.then(Seal(place as u64)))
    }

    pub fn to_bytes(self) -> [u8; 8] {
        self.0.0.to_be_bytes()
    }

    /// What a commit of `entity` lists in order to cancel this timer.
    pub fn cancellation(self, entity: Entity) -> Outgoing {
        let (handler, body) = (CANCEL.into(), codec::encode(&self));
        Outgoing { to: entity, handler, body, delay: Some(Duration::ZERO), bounce: None }
    }
}

impl Outgoing {
    /// The timer that this cancels, if it is no send.
    pub fn cancelled_timer(&self) -> Option<TimerId> {
        (self.handler == CANCEL).then(|| codec::decode(&self.body).ok())?
    }

    /// Whether this delayed send is a timer that its sender can cancel.
    pub fn is_timer_of(&self, sender: &Entity) -> bool {
        self.delay.is_some() && self.to == *sender && self.bounce.is_none()
    }
}

impl fmt::Display for TimerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0.0)
    }
}

impl Serialize for TimerId {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { to.collect_str(self) } else { self.0.serialize(to) }
    }
}

impl<'de> Deserialize<'de> for TimerId {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if !from.is_human_readable() {
            return Seal::deserialize(from).map(Self);
        }
        let text = String::deserialize(from)?;
        let id = u64::from_str_radix(&text, 16).ok().map(|number| Self(Seal(number)));
        id.filter(|id| id.to_string() == text)
            .ok_or_else(|| Error::custom("a timer's ID has 16 lower-case hexadecimal digits"))
    }
}
