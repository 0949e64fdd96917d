//! Typed reads of, and changes to, the world outside.

use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use twinrun_proto::Timestamp;
use twinrun_proto::effect::{Ruling, Setback};

use crate::error::Unavailable;
use crate::wire::Wire;

/// A question to a service that changes nothing, and so may be asked again on another attempt.
pub trait Lookup: 'static {
    /// The name under which workers know the service.
    const SERVICE: &'static str;
    const TIMEOUT: Duration = Duration::from_secs(5);

    type Request: Wire;
    type Answer: Wire;
    type Output;

    fn request(self) -> Self::Request;

    /// Every copy runs this on the one recorded answer.
    fn interpret(answer: Self::Answer) -> Result<Self::Output, Unavailable>;
}

/// A change to the outside world, which happens at most once.
///
/// The value is stored with the effect, and handed back in its [`Outcome`].
pub trait Effect: Serialize + DeserializeOwned + PartialEq + 'static {
    /// The name under which workers know the service.
    const SERVICE: &'static str;
    /// With no answer by then, the effect is unknown.
    const TIMEOUT: Duration = Duration::from_secs(30);

    type Request: Wire;
    type Answer: Wire;

    fn request(&self) -> Self::Request;

    /// What an answer proves. Every copy runs this, so no single worker decides. Anything short of
    /// proof, such as a 500, must be [`Finding::Unknown`].
    fn judge(answer: &Self::Answer) -> Finding;

    /// The fourth finding: whether an answer proves "not performed, try later", as a rate limit's
    /// does. It is asked only about answers that [`Self::judge`] finds unknown.
    ///
    /// The effect is then sent again, even to a service that does not deduplicate, so a wrong `true`
    /// performs it twice. No handler hears of such an answer, which is why [`Finding`] lacks it.
    fn try_later(_answer: &Self::Answer) -> bool {
        false
    }

    /// A request that only reads, and asks the service what became of this effect. `key` is the
    /// effect's `Idempotency-Key`. It is asked again and again while the effect is unknown.
    fn lookup(&self, _key: &str) -> Option<Self::Request> {
        None
    }

    /// What the answer to [`Self::lookup`] proves. Every copy runs this.
    ///
    /// [`Finding::Performed`] needs the service to have performed this very request, and not just one
    /// with its key. [`Finding::Refused`] needs a refusal that bars the key for good. "Not found" is
    /// [`Finding::Unknown`], as the request may still wait in a queue of the service.
    fn judge_lookup(&self, _answer: &Self::Answer) -> Finding {
        Finding::Unknown
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    Performed,
    /// It did not happen, and never will.
    Refused,
    /// It may have happened. It is listed until a late answer, its lookup or an operator settles it.
    Unknown,
}

impl Finding {
    pub(crate) fn settled(performed: bool) -> Self {
        if performed { Self::Performed } else { Self::Refused }
    }

    /// The finding on a whole effect that gets no more attempts, given the ruling on one of them.
    /// `is_sole` says that no other attempt can have performed it.
    pub(crate) fn of(ruling: Ruling, is_sole: bool) -> Self {
        match ruling {
            Ruling::Performed => Self::Performed,
            Ruling::Refused | Ruling::TryLater(_) if is_sole => Self::Refused,
            _ => Self::Unknown,
        }
    }
}

/// What came of an effect. An outcome handler never gets [`Finding::Unknown`].
pub struct Outcome<E: Effect> {
    pub effect: E,
    pub finding: Finding,
    /// Absent if there was no readable answer, as when an operator or a lookup settled the effect.
    pub answer: Option<E::Answer>,
}

impl<E: Effect> Outcome<E> {
    pub(crate) fn new(effect: E, finding: Finding, answer: Option<&Bytes>) -> Self {
        let answer = answer.and_then(|answer| E::Answer::from_bytes(answer).ok());
        Self { effect, finding, answer }
    }
}

/// What one answer proves about its own attempt. `received` is when it was logged.
pub(crate) fn rule<E: Effect>(answer: &Bytes, received: Timestamp) -> Ruling {
    // The damage may be its sender's, so another attempt is worth making.
    let Ok(answer) = E::Answer::from_bytes(answer) else {
        return Ruling::Inconclusive(Setback::Persistent);
    };
    match E::judge(&answer) {
        Finding::Performed => Ruling::Performed,
        Finding::Refused => Ruling::Refused,
        Finding::Unknown => match (E::try_later(&answer), answer.setback(received)) {
            (true, Setback::Busy(pause) | Setback::PersistentWithPause(pause)) => {
                Ruling::TryLater(pause)
            }
            (true, _) => Ruling::TryLater(Duration::ZERO),
            (false, setback) => Ruling::Inconclusive(setback),
        },
    }
}
