//! Typed reads of, and changes to, the world outside.

use std::any::type_name;
use std::marker::PhantomData;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::error::Unavailable;
use crate::finding::Finding;
use crate::runtime::{EFFECT_TIME, EffectType, Judged, LOOKUP_TIME, Loss, Upgrades};
use crate::wire::Wire;

/// A question to a service that changes nothing, and so may be asked again on another attempt.
pub trait Lookup: 'static {
    /// The name under which workers know the service.
    const SERVICE: &'static str;
    const TIMEOUT: Duration = LOOKUP_TIME;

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
    const TIMEOUT: Duration = EFFECT_TIME;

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

/// What came of an effect. An outcome handler never gets [`Finding::Unknown`].
pub struct Outcome<E: Effect> {
    pub effect: E,
    pub finding: Finding,
    /// Absent if there was no readable answer, as when an operator or a lookup settled the effect.
    pub answer: Option<E::Answer>,
}

impl<E: Effect> From<Judged<TypeOfEffect<E>>> for Outcome<E> {
    fn from(Judged { effect, finding, answer }: Judged<TypeOfEffect<E>>) -> Self {
        Self { effect, finding, answer }
    }
}

/// An [`Effect`] as the runtime knows it.
pub(crate) struct TypeOfEffect<E>(PhantomData<fn() -> E>);

impl<E: Effect> TypeOfEffect<E> {
    pub const IT: &'static Self = &Self(PhantomData);
}

impl<E> Clone for TypeOfEffect<E> {
    fn clone(&self) -> Self {
        Self(PhantomData)
    }
}

impl<E: Effect> EffectType for TypeOfEffect<E> {
    type Value = E;
    type Request = E::Request;
    type Answer = E::Answer;

    fn name(&self) -> &str {
        type_name::<E>()
    }

    fn service(&self) -> &str {
        E::SERVICE
    }

    fn timeout(&self) -> Duration {
        E::TIMEOUT
    }

    fn read(&self, stored: &[u8], upgrades: &Upgrades) -> Result<E, Loss> {
        upgrades.read_whole(stored)
    }

    fn request(&self, effect: &E) -> E::Request {
        effect.request()
    }

    fn judge(&self, answer: &E::Answer) -> Finding {
        E::judge(answer)
    }

    fn try_later(&self, answer: &E::Answer) -> bool {
        E::try_later(answer)
    }

    fn lookup(&self, effect: &E, key: &str) -> Option<E::Request> {
        effect.lookup(key)
    }

    fn judge_lookup(&self, effect: &E, answer: &E::Answer) -> Finding {
        effect.judge_lookup(answer)
    }
}
