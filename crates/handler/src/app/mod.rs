//! How an application registers its handlers.

mod deletion;
mod sample;
mod services;

use std::any::TypeId;
use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::Arc;

use foldhash::HashMap;
use schemars::JsonSchema;
use serde::Serialize;
use serde::de::DeserializeOwned;
use twinrun_proto::catalog::{Catalog, Signature};
use twinrun_proto::deletion::DELETED;
use twinrun_proto::names::check_identifier;
use twinrun_proto::{BuildId, Name};

use self::sample::check_input;
use crate::context::{Bounced, Context, Handler, Infallible, Posting};
use crate::effect_lookup;
use crate::input::{self, Decode};
use crate::invocation::Invoker;
use crate::invocation::registry::{CheckInput, EntityType, Entry, Registry, Start};
use crate::lossless::{Upgrade, Upgrades, carried};
use crate::outside::{Effect, Outcome};
use crate::schemas::{Describe, Schemas};
use crate::state::{self, State};

/// Every handler that a worker serves. Clones share one registry.
///
/// Pending sends, timers and effects refer to handlers by name, so keep a name registered for as
/// long as any of them may use it.
///
/// # Panics
/// Registering panics if a name is invalid or taken, or if two state types share an entity type.
#[derive(Clone, Default)]
pub struct App(Arc<Registry>);

impl App {
    pub fn new() -> Self {
        Self::default()
    }

    /// Adds a handler that clients and sends may invoke.
    ///
    /// The input is `Serialize` too, because a send may come from another build. Its input is
    /// encoded again, to check that this build has read all of it.
    #[must_use]
    pub fn public<S: State, I: Serialize + DeserializeOwned + 'static>(
        self,
        name: &'static str,
        handler: impl Handler<S, I>,
    ) -> Self {
        self.register(name, Invoker::Send, true, (input::json_input, check_input::<I>()), handler)
    }

    /// Like [`Self::public`], and `GET /v1/openapi.json` also gives callers the schemas of the
    /// handler's input and result.
    #[must_use]
    pub fn public_with_schema<S: State, I: Serialize + DeserializeOwned + JsonSchema + 'static, H>(
        self,
        name: &'static str,
        handler: H,
    ) -> Self
    where
        H: Handler<S, I, Output: JsonSchema>,
    {
        self.public(name, handler).describe::<S>(name, Schemas::describe::<I, H::Output>)
    }

    /// Adds a read-only handler, which callers with the `read` scope may run. It needs no idempotency
    /// key and raises no version, and its copies must agree like any others.
    ///
    /// It fails if it borrows its state mutably, or sends, emits or has an effect.
    #[must_use]
    pub fn query<S: State, I: DeserializeOwned + 'static>(
        self,
        name: &'static str,
        handler: impl Handler<S, I>,
    ) -> Self {
        self.register(name, Invoker::Query, false, (input::query_input, None), handler)
    }

    /// Like [`Self::query`], with schemas as for [`Self::public_with_schema`].
    #[must_use]
    pub fn query_with_schema<S: State, I: DeserializeOwned + JsonSchema + 'static, H>(
        self,
        name: &'static str,
        handler: H,
    ) -> Self
    where
        H: Handler<S, I, Output: JsonSchema>,
    {
        self.query(name, handler).describe::<S>(name, Schemas::describe::<I, H::Output>)
    }

    fn describe<S: State>(mut self, name: &str, describe: Describe) -> Self {
        self.registered::<S>(name).describe = Some(describe);
        self
    }

    fn registered<S: State>(&mut self, name: &str) -> &mut Entry {
        let entity_type = Arc::make_mut(&mut self.0).types.get_mut(S::TYPE);
        let entry = entity_type.and_then(|it| it.handlers.get_mut(name));
        entry.expect("it was just registered")
    }

    /// Adds a handler that only sends, calls and timers may invoke.
    #[must_use]
    pub fn internal<S: State, I: Serialize + DeserializeOwned + 'static>(
        self,
        name: &'static str,
        handler: impl Handler<S, I>,
    ) -> Self {
        self.register(name, Invoker::Send, false, (input::json_input, check_input::<I>()), handler)
    }

    /// Adds a handler that only [`Context::post`] may invoke.
    #[must_use]
    pub fn posting<S: State, I: Serialize + DeserializeOwned + 'static>(
        self,
        name: &'static str,
        handler: impl Posting<S, I>,
    ) -> Self {
        let input = (input::json_input as Decode<I>, check_input::<I>());
        self.register(name, Invoker::Posting, false, input, Infallible(handler))
    }

    /// Adds a handler that hears that one of the entity's sends was declined.
    #[must_use]
    pub fn bounce<S: State, I: Serialize + DeserializeOwned + 'static>(
        self,
        name: &'static str,
        handler: impl Handler<S, Bounced<I>>,
    ) -> Self {
        self.register(
            name,
            Invoker::Bounce,
            false,
            (input::bounce_input, check_input::<I>()),
            handler,
        )
    }

    /// Adds a handler that hears, once, whether an effect was performed.
    #[must_use]
    pub fn outcome<S: State, E: Effect>(
        self,
        name: &'static str,
        handler: impl Handler<S, Outcome<E>>,
    ) -> Self {
        let input = (input::outcome_input as Decode<_>, check_input::<E>());
        let mut app =
            self.with_effect::<E>().register(name, Invoker::Outcome, false, input, handler);
        app.registered::<S>(name).look_up = Some(Arc::new(effect_lookup::start::<S, E>));
        app
    }

    /// Adds a handler that makes up for an inline effect whose invocation never committed.
    #[must_use]
    pub fn repair<S: State, E: Effect>(
        self,
        name: &'static str,
        handler: impl Handler<S, Outcome<E>>,
    ) -> Self {
        self.with_effect::<E>().register(
            name,
            Invoker::Repair,
            false,
            (input::repair_input, check_input::<E>()),
            handler,
        )
    }

    /// Adds the hook that rewrites stored JSON which a `T` cannot read whole. It runs only on such
    /// text, and a `T` must read all that it returns. Every copy runs it, so it must be deterministic.
    ///
    /// `T` is the whole of what is stored: a state, the input of a send or a timer, an effect, or
    /// the `T` of a service's [`Json<T>`](crate::Json).
    ///
    /// # Panics
    /// If `T` already has one.
    #[must_use]
    pub fn upgrade<T: Serialize + DeserializeOwned + 'static>(mut self, upgrade: Upgrade) -> Self {
        Arc::make_mut(&mut self.0).upgrades.insert::<T>(upgrade);
        self
    }

    pub(crate) fn upgrades(&self) -> &Upgrades {
        self.0.upgrades()
    }

    pub(crate) fn into_registry(self) -> Arc<Registry> {
        self.0
    }

    fn register<S: State, I: 'static, H: Handler<S, I>>(
        mut self,
        name: &'static str,
        invoker: Invoker,
        public: bool,
        (decode, check_input): (Decode<I>, Option<CheckInput>),
        handler: H,
    ) -> Self {
        const { assert!(S::SCHEMA < DELETED - 1, "a schema must be below 2^31 - 1") };
        let valid = check_identifier("entity type", S::TYPE).and(match invoker {
            Invoker::Deletion => Ok(()),
            _ => check_identifier("handler", name),
        });
        valid.unwrap_or_else(|error| panic!("cannot register {}/{name}: {error}", S::TYPE));
        carried::check_names::<S>(S::CARRIED)
            .unwrap_or_else(|why| panic!("cannot register {}: in State::CARRIED, {why}", S::TYPE));

        let start: Arc<Start> = Arc::new(move |invocation| {
            let handler = handler.clone();
            // With the memory at hand first, the future is built in place and not copied.
            let room = Box::new_uninit();
            let future = Box::write(room, async move {
                let input = decode(&invocation)?;
                let cx = Context::new(invocation);
                let result = handler.call(cx.clone(), input).await;
                cx.conclude(result)
            });
            Pin::from(future)
        });

        let registry = Arc::make_mut(&mut self.0);
        let state = TypeId::of::<S>();
        let new = || EntityType {
            state,
            schema: S::SCHEMA,
            check_state: state::check_storable::<S>,
            handlers: HashMap::default(),
        };
        let entity_type = registry.types.entry(S::TYPE).or_insert_with(new);
        assert!(entity_type.state == state, "two state types are both called {}", S::TYPE);
        let earlier = entity_type.handlers.insert(
            name,
            Entry { invoker, public, describe: None, start, look_up: None, check_input },
        );
        assert!(earlier.is_none(), "{}/{name} is registered twice", S::TYPE);
        registry.names.entry((TypeId::of::<H>(), invoker)).or_insert(name.into());
        self
    }

    /// What a worker of this build tells callers about its public handlers.
    pub fn catalog(&self, build: BuildId, services: Vec<Name>) -> Catalog {
        // Two types with one name are numbered in the order in which they are met, and every
        // worker of a build must give the same document.
        let mut public = BTreeMap::new();
        for (kind, entity_type) in &self.0.types {
            let entries = entity_type
                .handlers
                .iter()
                .filter(|(_, it)| it.public || it.invoker == Invoker::Query);
            public.extend(entries.map(|(name, entry)| ((*kind, *name), entry)));
        }
        let mut schemas = Schemas::new();
        let handlers = public.into_iter().map(|((kind, name), entry)| Signature {
            entity_type: kind.into(),
            handler: name.into(),
            is_query: entry.invoker == Invoker::Query,
            schemas: entry.describe.map(|describe| describe(&mut schemas)),
        });
        let entity_types = self.0.types.keys().map(|kind| Name::from(*kind)).collect();
        let handler_names = self.0.types.iter().flat_map(|(kind, entity_type)| {
            entity_type.handlers.keys().map(move |name| format!("{kind}/{name}").as_str().into())
        });
        Catalog {
            build,
            entity_types,
            handlers: handlers.collect(),
            components: schemas.into_components(),
            handler_names: handler_names.collect(),
            services,
            state_schemas: self.state_schemas(),
        }
    }
}
