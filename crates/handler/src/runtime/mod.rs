//! All that a handler may do, by names that need be known only at run time.
//!
//! Every rule of the runtime's calls is here, and [`Context`](crate::Context) only supplies the names
//! from Rust's types. A host for another language supplies them from its own program, and passes each
//! value as [`JsonText`]. It registers its handlers with [`App::handler`](crate::App::handler).
//!
//! A call that fails its invocation, as by passing a limit, unwinds. A host may catch that before it
//! reaches foreign code: the invocation then ends in the same way whatever its handler returns.

mod calls;
mod effect_lookup;
mod effect_type;
mod ending;
mod handler;
mod index_entries;
pub(crate) mod indexes;
mod input;
mod json_text;
mod random;
mod sends;
mod services;
mod state;
pub(crate) mod state_type;

use std::rc::Rc;
use std::time::Duration;

pub use schemars::Schema;
use serde::Serialize;
use serde::de::DeserializeOwned;
use twinrun_proto::outcome::Ending;
use twinrun_proto::{Entity, Name, Seal, Timestamp, TokenId};

pub use self::effect_type::{EffectType, Judged};
pub use self::handler::NamedHandler;
pub use self::input::Bounced;
pub use self::json_text::JsonText;
pub use self::sends::{HeldSend, Receiver};
pub use self::state::{StateGuard, StateSlot};
pub use self::state_type::StateType;
use crate::invocation::{Call, Invocation, Question};
pub use crate::invocation::{Ended, Invoker};
pub use crate::lossless::{Loss, Upgrades, check_containment, read_upgraded};

/// How long a lookup may take, unless it says otherwise.
pub const LOOKUP_TIME: Duration = Duration::from_secs(5);
/// How long an effect's answer may take, unless it says otherwise.
pub const EFFECT_TIME: Duration = Duration::from_secs(30);

/// A value that is stored as JSON, and must read back as an equal one.
pub trait Stored: Serialize + DeserializeOwned + PartialEq {}

impl<T: Serialize + DeserializeOwned + PartialEq> Stored for T {}

/// One invocation, as its handler reaches it. Its calls do what [`Context`](crate::Context)'s of the
/// same names do.
#[derive(Clone)]
pub struct Runtime(pub(crate) Rc<Invocation>);

/// The name of a handler that this build has, and that may be invoked in the way that was asked for.
#[derive(Clone, Copy)]
pub struct HandlerName<'a>(&'a Name);

impl Runtime {
    #[inline]
    pub fn entity(&self) -> &Entity {
        self.0.entity()
    }

    pub fn idempotency_key(&self) -> Option<&str> {
        self.0.step.request.subject.idempotency_key().map(|key| &**key)
    }

    pub fn caller(&self) -> Option<TokenId> {
        let caller = self.0.step.request.caller;
        if caller.is_some_and(|it| !it.is_intact()) {
            self.0.halt(Ending::BadInput { what: "caller".into() });
        }
        let describe = || caller.map_or("none".into(), |it| it.id.to_string());
        self.0.call(Call::Caller, caller.map(|it| it.seal).unwrap_or_default(), describe);
        caller.map(|it| it.id)
    }

    #[inline]
    pub fn now(&self) -> Timestamp {
        let now = self.0.clock.get();
        self.0.call(Call::Clock, Seal(now.0), || now.0.to_string());
        now
    }

    #[inline]
    pub fn emit(&self, event: &(impl Serialize + ?Sized)) {
        self.0.emit(event);
    }

    pub fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + use<> {
        self.wait(duration, None)
    }

    /// The sleep that a timeout races against. It starts again once an inline effect has its outcome.
    pub fn time_out(&self, duration: Duration) -> impl Future<Output = ()> + use<> {
        self.wait(duration, Some(duration))
    }

    /// Fails the invocation unless this entity type has such a handler.
    pub fn handler_named(&self, kind: &str, name: &str, invoker: Invoker) -> HandlerName<'_> {
        HandlerName(self.0.require(self.0.registry().name_in(kind, name, invoker)))
    }

    /// The same for the Rust function `H`.
    #[inline]
    pub(crate) fn handler_of<H: 'static>(&self, invoker: Invoker) -> HandlerName<'_> {
        HandlerName(self.0.require(self.0.registry().name_of::<H>(invoker)))
    }

    #[inline]
    fn upgrades(&self) -> &Upgrades {
        self.0.registry().upgrades()
    }

    fn wait(
        &self,
        duration: Duration,
        timeout: Option<Duration>,
    ) -> impl Future<Output = ()> + use<> {
        let invocation = self.0.clone();
        async move {
            let until = invocation.clock.get() + duration;
            invocation.read(Question::Sleep { until, due: until, timeout }).await;
        }
    }
}
