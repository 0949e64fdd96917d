//! What the runtime needs to know of a type of effect, and how its answers are judged.

use std::time::Duration;

use bytes::Bytes;
use twinrun_proto::Timestamp;
use twinrun_proto::effect::{Ruling, Setback};

use super::Stored;
use crate::finding::Finding;
use crate::lossless::{Loss, Upgrades};
use crate::wire::Wire;

/// What [`Effect`](crate::Effect) says, for a type that may be known only at run time.
pub trait EffectType: Clone + Send + Sync + 'static {
    type Value: Stored + 'static;
    type Request: Wire;
    type Answer: Wire;

    /// For messages.
    fn name(&self) -> &str;
    fn service(&self) -> &str;
    fn timeout(&self) -> Duration;
    /// It must fail if writing the value again would lose any of the text.
    fn read(&self, stored: &[u8], upgrades: &Upgrades) -> Result<Self::Value, Loss>;
    fn request(&self, effect: &Self::Value) -> Self::Request;
    fn judge(&self, answer: &Self::Answer) -> Finding;
    fn try_later(&self, answer: &Self::Answer) -> bool;
    fn lookup(&self, effect: &Self::Value, key: &str) -> Option<Self::Request>;
    fn judge_lookup(&self, effect: &Self::Value, answer: &Self::Answer) -> Finding;
}

/// The fields of an [`Outcome`](crate::Outcome).
pub struct Judged<E: EffectType> {
    pub effect: E::Value,
    pub finding: Finding,
    pub answer: Option<E::Answer>,
}

impl<E: EffectType> Judged<E> {
    pub(super) fn new(effect: E::Value, finding: Finding, answer: Option<&Bytes>) -> Self {
        let answer = answer.and_then(|answer| E::Answer::from_bytes(answer).ok());
        Self { effect, finding, answer }
    }
}

/// What one answer proves about its own attempt. `received` is when it was logged.
pub(super) fn rule<E: EffectType>(of: &E, answer: &Bytes, received: Timestamp) -> Ruling {
    // The damage may be its sender's, so another attempt is worth making.
    let Ok(answer) = E::Answer::from_bytes(answer) else {
        return Ruling::Inconclusive(Setback::Persistent);
    };
    match of.judge(&answer) {
        Finding::Performed => Ruling::Performed,
        Finding::Refused => Ruling::Refused,
        Finding::Unknown => match (of.try_later(&answer), answer.setback(received)) {
            (true, Setback::Busy(pause) | Setback::PersistentWithPause(pause)) => {
                Ruling::TryLater(pause)
            }
            (true, _) => Ruling::TryLater(Duration::ZERO),
            (false, setback) => Ruling::Inconclusive(setback),
        },
    }
}
