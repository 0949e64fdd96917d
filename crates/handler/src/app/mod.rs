//! How an application registers its handlers.

mod deletion;
mod sample;
mod services;

use std::any::TypeId;
use std::collections::BTreeMap;
use std::convert::identity;
use std::sync::Arc;

use foldhash::HashMap;
use schemars::JsonSchema;
use serde::Serialize;
use serde::de::DeserializeOwned;
use twinrun_proto::catalog::{Catalog, Signature};
use twinrun_proto::deletion::DELETED;
use twinrun_proto::index::{Definition, REWRITE};
use twinrun_proto::names::check_identifier;
use twinrun_proto::outcome::Ending;
use twinrun_proto::{BuildId, Name};

use crate::context::{Context, Handler, Infallible, Posting};
use crate::input::read_clients;
use crate::invocation::registry::{EntityType, Registry};
use crate::lossless::{Upgrade, Upgrades};
use crate::outside::{Effect, Outcome, TypeOfEffect};
use crate::runtime::state_type::{check_carried_names, check_storable};
use crate::runtime::{Bounced, Invoker, NamedHandler, Runtime, StateType, indexes};
use crate::schemas::Schemas;
use crate::state::{State, TypeOfState};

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
        self.register(name, Invoker::Send, json_input, handler, |it| storing::<I>(it).public())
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
        self.register(name, Invoker::Query, |it| it.clients_input(read_clients), handler, identity)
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

    fn describe<S: State>(
        mut self,
        name: &str,
        describe: fn(&mut Schemas) -> (String, String),
    ) -> Self {
        let entity_type = Arc::make_mut(&mut self.0).types.get_mut(S::TYPE);
        let entry = entity_type.and_then(|it| it.handlers.get_mut(name));
        entry.expect("it was just registered").describe = Some(Arc::new(describe));
        self
    }

    /// Adds a handler that only sends, calls and timers may invoke.
    #[must_use]
    pub fn internal<S: State, I: Serialize + DeserializeOwned + 'static>(
        self,
        name: &'static str,
        handler: impl Handler<S, I>,
    ) -> Self {
        self.register(name, Invoker::Send, json_input, handler, storing::<I>)
    }

    /// Adds a handler that only [`Context::post`] may invoke.
    #[must_use]
    pub fn posting<S: State, I: Serialize + DeserializeOwned + 'static>(
        self,
        name: &'static str,
        handler: impl Posting<S, I>,
    ) -> Self {
        self.register(name, Invoker::Posting, json_input::<I>, Infallible(handler), storing::<I>)
    }

    /// Adds a handler that hears that one of the entity's sends was declined.
    #[must_use]
    pub fn bounce<S: State, I: Serialize + DeserializeOwned + 'static>(
        self,
        name: &'static str,
        handler: impl Handler<S, Bounced<I>>,
    ) -> Self {
        let input = |runtime: &Runtime| runtime.bounce_input(Upgrades::read_whole);
        self.register(name, Invoker::Bounce, input, handler, storing::<I>)
    }

    /// Adds a handler that hears, once, whether an effect was performed.
    #[must_use]
    pub fn outcome<S: State, E: Effect>(
        self,
        name: &'static str,
        handler: impl Handler<S, Outcome<E>>,
    ) -> Self {
        let input = |it: &Runtime| it.outcome_input(TypeOfEffect::IT).map(Outcome::from);
        self.register(name, Invoker::Outcome, input, handler, |it| {
            it.of_effect(TypeOfEffect::<E>::IT)
        })
    }

    /// Adds a handler that makes up for an inline effect whose invocation never committed.
    #[must_use]
    pub fn repair<S: State, E: Effect>(
        self,
        name: &'static str,
        handler: impl Handler<S, Outcome<E>>,
    ) -> Self {
        let input = |it: &Runtime| it.repair_input(TypeOfEffect::IT).map(Outcome::from);
        self.register(name, Invoker::Repair, input, handler, |it| {
            it.of_effect(TypeOfEffect::<E>::IT)
        })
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

    pub(crate) fn index(&self, kind: &str, name: &str) -> Option<&Definition> {
        self.0.types.get(kind)?.indexes.iter().find(|it| it.name == name)
    }

    pub(crate) fn into_registry(self) -> Arc<Registry> {
        self.0
    }

    /// Adds a handler of an entity type that need not be a Rust type. See [`runtime`](crate::runtime).
    #[doc(hidden)]
    #[must_use]
    pub fn handler<T: StateType>(self, of: &T, handler: NamedHandler) -> Self {
        self.try_handler(of, handler).unwrap_or_else(|why| panic!("{why}"))
    }

    /// Has each thread that will run handlers call this before it takes work, so that what is slow to
    /// set up is not taken for a slow handler.
    #[doc(hidden)]
    #[must_use]
    pub fn preparing_threads(mut self, prepare: impl Fn() + Send + Sync + 'static) -> Self {
        Arc::make_mut(&mut self.0).preparations.push(Arc::new(prepare));
        self
    }

    #[doc(hidden)]
    pub fn prepares_threads(&self) -> bool {
        !self.0.preparations.is_empty()
    }

    /// Like [`Self::handler`], for names that a user has given at run time.
    #[doc(hidden)]
    pub fn try_handler<T: StateType>(
        mut self,
        of: &T,
        NamedHandler { entry, effect }: NamedHandler,
    ) -> Result<Self, String> {
        let (kind, name, schema) = (of.name(), entry.name.clone(), of.schema());
        if !is_schema(schema) {
            return Err(format!("cannot register {kind}: a schema must be below 2^31 - 1"));
        }
        let valid = check_identifier("entity type", kind).and(match entry.invoker {
            Invoker::Deletion => Ok(()),
            _ => check_identifier("handler", &name),
        });
        valid.map_err(|error| format!("cannot register {kind}/{name}: {error}"))?;
        check_carried_names(of)
            .map_err(|why| format!("cannot register {kind}: in State::CARRIED, {why}"))?;
        indexes::check_definitions(of).map_err(|why| format!("cannot register {kind}: {why}"))?;

        let (registry, state, checked) =
            (Arc::make_mut(&mut self.0), TypeId::of::<T>(), of.clone());
        let entity_type = registry.types.entry(kind.into()).or_insert_with(|| EntityType {
            state,
            schema,
            check_state: Arc::new(move |schema, stored, upgrades| {
                check_storable(&checked, schema, stored, upgrades)
            }),
            indexes: of.indexes().map(|it| it.to_definition()).collect(),
            handlers: HashMap::from_iter([(REWRITE.into(), indexes::rewriting(of.clone()).entry)]),
        });
        if (entity_type.state, entity_type.schema) != (state, schema) {
            return Err(format!("two state types are both called {kind}"));
        }
        if entity_type.handlers.insert(name.as_str().into(), entry).is_some() {
            return Err(format!("{kind}/{name} is registered twice"));
        }
        registry.effects.extend(effect);
        Ok(self)
    }

    fn register<S: State, I: 'static, H: Handler<S, I>>(
        mut self,
        name: &'static str,
        invoker: Invoker,
        input: fn(&Runtime) -> Result<I, Box<Ending>>,
        handler: H,
        complete: impl FnOnce(NamedHandler) -> NamedHandler,
    ) -> Self {
        const { assert!(is_schema(S::SCHEMA), "a schema must be below 2^31 - 1") };
        let named = NamedHandler::new(name, invoker, move |runtime| {
            let handler = handler.clone();
            async move {
                let input = input(&runtime)?;
                let cx = Context::new(runtime);
                let result = handler.call(cx.clone(), input).await;
                cx.conclude(result)
            }
        });
        Arc::make_mut(&mut self.0).names.entry((TypeId::of::<H>(), invoker)).or_insert(name.into());
        self.handler(TypeOfState::<S>::IT, complete(named))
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
            public.extend(entries.map(|(name, entry)| ((&**kind, &**name), entry)));
        }
        let mut schemas = Schemas::new();
        let handlers = public.into_iter().map(|((kind, name), entry)| Signature {
            entity_type: kind.into(),
            handler: name.into(),
            is_query: entry.invoker == Invoker::Query,
            schemas: entry.describe.as_ref().map(|describe| describe(&mut schemas)),
        });
        let entity_types = self.0.types.keys().map(|kind| Name::from(&**kind)).collect();
        let handler_names = self.0.types.iter().flat_map(|(kind, entity_type)| {
            entity_type.handlers.keys().map(move |name| format!("{kind}/{name}").as_str().into())
        });
        let indexed = self.0.types.iter().filter(|(_, it)| !it.indexes.is_empty());
        Catalog {
            build,
            entity_types,
            handlers: handlers.collect(),
            components: schemas.into_components(),
            handler_names: handler_names.collect(),
            services,
            state_schemas: self.state_schemas(),
            indexes: indexed.map(|(kind, it)| ((**kind).into(), it.indexes.clone())).collect(),
        }
    }
}

const fn is_schema(number: u32) -> bool {
    number < DELETED - 1
}

fn json_input<I: Serialize + DeserializeOwned + 'static>(
    runtime: &Runtime,
) -> Result<I, Box<Ending>> {
    runtime.input(read_clients, Upgrades::read_whole)
}

/// For a handler whose input is stored as an `I`.
fn storing<I: Serialize + DeserializeOwned + 'static>(handler: NamedHandler) -> NamedHandler {
    handler.reading_stored(Upgrades::read_whole::<I>)
}
