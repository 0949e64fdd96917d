//! How a worker reaches the outside world.

mod http;
mod registry;
mod timing;

use std::fmt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use twinrun_handler::Wire;
pub use twinrun_proto::effect::EffectKey;
use twinrun_proto::effect::{Fate, Setback, Unsent};

pub use self::http::{BadHttpService, Http};
pub(crate) use self::http::{ReadFile, recording_reads};
pub(crate) use self::registry::Services;
pub(crate) use self::timing::CallTimes;

/// Something outside that handlers look things up in, or have effects on.
///
/// One worker calls it, once, for all the copies of a handler. Requests and answers are recorded,
/// so credentials belong in the service's own fields.
///
/// Three rules keep an effect from happening twice:
///
/// - Send the request once. Turn off any retries and redirects in the client that you use.
/// - Do all the sending inside the returned future. A worker drops that future when it gives up,
///   and then tells the cluster that nothing more can be sent.
/// - Call [`Call::check_claim`] just before writing an effect's request.
///
/// The future shares its thread with other work, so it must not block.
pub trait Service: Send + Sync + 'static {
    type Request: Wire;
    /// Return what was received, and leave it to the handler's copies to decide what it means.
    type Answer: Wire;

    fn call(
        &self,
        request: Self::Request,
        call: &Call,
    ) -> impl Future<Output = Result<Self::Answer, Failure>>;
}

/// What a service is told besides the request.
#[derive(Clone, Debug, Default)]
#[non_exhaustive]
pub struct Call {
    /// `None` for a lookup.
    pub effect: Option<EffectCall>,
    /// The W3C `traceparent` to pass on: that of this call's span if it has one, or else the caller's.
    pub traceparent: Option<Box<str>>,
    pub(crate) claim: Option<ClaimCheck>,
}

/// Tells whether an effect's claim has expired.
#[derive(Clone)]
pub(crate) struct ClaimCheck(pub Arc<dyn Fn() -> bool + Send + Sync>);

impl fmt::Debug for ClaimCheck {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("ClaimCheck").field("has_expired", &self.0()).finish()
    }
}

#[derive(Clone, Copy, Debug)]
pub struct EffectCall {
    /// The same on every worker and after every failover. Use it as an idempotency key.
    pub key: EffectKey,
    /// When the effect is listed as unknown. An answer after that still settles it.
    pub deadline: Instant,
}

impl Call {
    pub fn lookup() -> Self {
        Self::default()
    }

    pub fn effect(key: EffectKey, deadline: Instant) -> Self {
        Self { effect: Some(EffectCall { key, deadline }), ..Self::default() }
    }

    /// Fails if the effect's claim has expired, as after a freeze of this process. An operator may
    /// since have settled the effect as not performed, so it must not be sent. Lookups always pass.
    pub fn check_claim(&self) -> Result<(), Failure> {
        match &self.claim {
            Some(ClaimCheck(has_expired)) if has_expired() => Err(Failure::expired()),
            _ => Ok(()),
        }
    }
}

/// Why a call has no answer. The text is recorded and shown to operators: keep secrets out of it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// The service provably received nothing, as when it refused the connection. An effect that
    /// fails in this way is sent again, so if in any doubt use [`Self::Unknown`].
    #[error("{0}")]
    Unsent(String),
    /// The request may have arrived. An effect that fails in this way is listed for an operator.
    #[error("{0}")]
    Unknown(String),
}

const UNSENDABLE: &str = "the request is malformed, and was not sent";
const UNREADABLE: &str = "the answer cannot be read";
const ACCEPTED: &str = "the service has accepted it";
const BUSY: &str = "the service asks for a pause of ";

impl Failure {
    /// For an answer that no worker could read, so that sending the effect again would not help.
    pub fn unreadable(cause: impl fmt::Display) -> Self {
        Self::Unknown(format!("{UNREADABLE}: {cause}"))
    }

    /// For a request that no worker could send. As `Unsent`, it would be offered again for ever.
    fn unsendable(cause: impl fmt::Display) -> Self {
        Self::Unknown(format!("{UNSENDABLE}: {cause}"))
    }

    /// The setback travels in the text, so that it passes through a service that wraps another.
    fn advised(setback: Setback, cause: impl fmt::Display) -> Self {
        match setback {
            Setback::Unreadable => Self::unreadable(cause),
            Setback::Accepted => Self::Unknown(format!("{ACCEPTED}: {cause}")),
            Setback::Busy(pause) => {
                let ms = u64::try_from(pause.as_millis()).unwrap_or(u64::MAX);
                Self::Unknown(format!("{BUSY}{ms} ms: {cause}"))
            }
            _ => Self::Unknown(cause.to_string()),
        }
    }

    fn too_large() -> Self {
        Self::unreadable(format_args!("it is over {} bytes", twinrun_proto::limits::BODY_BYTES))
    }

    fn expired() -> Self {
        Self::Unsent("the claim has expired".into())
    }

    /// What became of an effect that failed in this way.
    pub(crate) fn into_fate(self) -> Fate {
        match self {
            _ if self == Self::expired() => Fate::Unsent(Unsent::Expired),
            Self::Unsent(why) => Fate::Unsent(Unsent::Unreachable(why)),
            Self::Unknown(why) => {
                let pause =
                    why.strip_prefix(BUSY).and_then(|it| it.split(' ').next()?.parse().ok());
                let setback = match pause {
                    Some(ms) => Setback::Busy(Duration::from_millis(ms)),
                    None if why.starts_with(ACCEPTED) => Setback::Accepted,
                    None if why.starts_with(UNREADABLE) || why.starts_with(UNSENDABLE) => {
                        Setback::Unreadable
                    }
                    None => Setback::Transient,
                };
                Fate::Unanswered { why, setback }
            }
        }
    }
}
