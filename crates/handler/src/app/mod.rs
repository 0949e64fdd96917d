//! The registry of an application's handlers.

mod deletion;
mod sample;
mod services;

use std::any::{TypeId, type_name};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use foldhash::HashMap;
use futures_util::future::LocalBoxFuture;
use schemars::JsonSchema;
use serde::Serialize;
use serde::de::DeserializeOwned;
use twinrun_proto::catalog::{Catalog, Signature};
use twinrun_proto::deletion::DELETED;
use twinrun_proto::limits::BODY_BYTES;
use twinrun_proto::names::check_identifier;
use twinrun_proto::outcome::{Ending, Refusal};
use twinrun_proto::request::{Purpose, Record, Request, Subject};
use twinrun_proto::{BuildId, Name};

use self::sample::{CheckInput, check_input};
use self::services::EffectType;
use crate::context::Context;
use crate::effect_lookup;
use crate::error::refuse;
use crate::handler::{self, Bounced, Decode, Handler, Infallible, Posting};
use crate::invocation::{Ended, Invocation};
use crate::lossless::{Upgrade, Upgrades};
use crate::outside::{Effect, Outcome};
use crate::schemas::{Describe, Schemas};
use crate::state::{self, State};
use crate::wire::WireType;

/// Every handler that a worker serves. Clones share one registry.
///
/// Pending sends, timers and effects refer to handlers by name, so keep a name registered for as
/// long as any of them may use it.
///
/// # Panics
/// Registering panics if a name is invalid or taken, or if two state types share an entity type.
#[derive(Clone, Default)]
pub struct App(Arc<Registry>);

#[derive(Clone, Default)]
struct Registry {
    types: HashMap<&'static str, EntityType>,
    /// Lets a handler name another by its function, so that the compiler checks the input.
    names: HashMap<(TypeId, Invoker), Name>,
    upgrades: Upgrades,
    effects: Vec<EffectType>,
    /// The type in which each of this worker's services writes its answers.
    answers: HashMap<String, &'static WireType>,
}

#[derive(Clone)]
struct EntityType {
    state: TypeId,
    schema: u32,
    check_state: fn(u32, &[u8], &Upgrades) -> crate::Result<()>,
    handlers: HashMap<&'static str, Entry>,
}

#[derive(Clone)]
struct Entry {
    invoker: Invoker,
    public: bool,
    describe: Option<Describe>,
    start: Arc<Start>,
    /// For an outcome handler, what runs in its place when its effect is looked up.
    look_up: Option<Arc<Start>>,
    /// `None` if nothing is ever stored for it.
    check_input: Option<CheckInput>,
}

type Start = dyn Fn(Rc<Invocation>) -> LocalBoxFuture<'static, Ended> + Send + Sync;

/// What may invoke a handler, clients aside.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Invoker {
    Send,
    Bounce,
    Outcome,
    Repair,
    Query,
    Posting,
    Deletion,
}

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
        self.register(name, Invoker::Send, true, (handler::json_input, check_input::<I>()), handler)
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
        self.register(name, Invoker::Query, false, (handler::query_input, None), handler)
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
        self.register(
            name,
            Invoker::Send,
            false,
            (handler::json_input, check_input::<I>()),
            handler,
        )
    }

    /// Adds a handler that only [`Context::post`] may invoke.
    #[must_use]
    pub fn posting<S: State, I: Serialize + DeserializeOwned + 'static>(
        self,
        name: &'static str,
        handler: impl Posting<S, I>,
    ) -> Self {
        let input = (handler::json_input as Decode<I>, check_input::<I>());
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
            (handler::bounce_input, check_input::<I>()),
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
        let input = (handler::outcome_input as Decode<_>, check_input::<E>());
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
            (handler::repair_input, check_input::<E>()),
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

    #[inline]
    pub(crate) fn upgrades(&self) -> &Upgrades {
        &self.0.upgrades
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

        let start: Arc<Start> = Arc::new(move |invocation| {
            let handler = handler.clone();
            Box::pin(async move {
                let input = decode(&invocation)?;
                let cx = Context::new(invocation);
                let result = handler.call(cx.clone(), input).await;
                cx.conclude(result)
            })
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

    /// The code that serves a request on this state, or why there is none.
    pub(crate) fn find(
        &self,
        request: &Request,
        record: Option<&Record>,
    ) -> Result<&Start, Box<Ending>> {
        let (kind, name) = (request.subject.entity.kind(), &*request.handler);
        let Some(entity_type) = self.0.types.get(kind) else {
            let cause = format_args!("there is no entity type {kind:?}");
            return Err(refuse(Refusal::UnknownType, cause).into());
        };
        let purpose = request.subject.purpose();
        let Some(entry) =
            entity_type.handlers.get(name).filter(|entry| entry.accepts(&request.subject))
        else {
            if name == twinrun_proto::deletion::HANDLER {
                return Err(deletion::not_registered(kind));
            }
            let sort = match purpose {
                None if request.subject.is_query() => "query",
                None => "public handler",
                Some(_) => "suitable handler",
            };
            let cause = format_args!("{kind} has no {sort} {name:?}");
            return Err(refuse(Refusal::UnknownHandler, cause).into());
        };
        if purpose.is_none() && request.body.len() > BODY_BYTES {
            let cause = format_args!("the body is over the limit of {BODY_BYTES} bytes");
            return Err(refuse(Refusal::TooLarge, cause).into());
        }
        if record.is_none() {
            crate::key::check_creation(request)?;
        }
        if let Some(record) = record.filter(|it| it.schema > entity_type.schema) {
            deletion::admit(request, record)?;
            if !record.is_tombstone() {
                let known = entity_type.check_schema(record.state_schema());
                known.map_err(|message| Ending::Retry { message })?;
            }
        }
        let look_up =
            entry.look_up.as_ref().filter(|_| matches!(purpose, Some(Purpose::Lookup(_))));
        Ok(&**look_up.unwrap_or(&entry.start))
    }

    /// The name under which the function `H` is registered for `invoker`.
    pub(crate) fn name_of<H: 'static>(&self, invoker: Invoker) -> Result<Name, String> {
        const { assert!(size_of::<H>() == 0, "name a handler by its function, not by a pointer") };
        self.0.names.get(&(TypeId::of::<H>(), invoker)).cloned().ok_or_else(|| {
            let method = match invoker {
                Invoker::Send => "internal",
                Invoker::Bounce => "bounce",
                Invoker::Outcome => "outcome",
                Invoker::Repair => "repair",
                Invoker::Query => "query",
                Invoker::Posting => "posting",
                Invoker::Deletion => "deletion",
            };
            format!("{} is not registered: add it with App::{method}", type_name::<H>())
        })
    }
}

impl EntityType {
    #[inline]
    fn check_schema(&self, stored: u32) -> Result<(), String> {
        if stored <= self.schema {
            return Ok(());
        }
        Err(format!("the state has schema {stored}, and this build knows {}", self.schema))
    }
}

impl Entry {
    fn accepts(&self, subject: &Subject) -> bool {
        match subject.purpose() {
            None if subject.is_query() => self.invoker == Invoker::Query,
            None => self.public || self.invoker == Invoker::Deletion,
            Some(Purpose::Plain | Purpose::Bouncing | Purpose::Timer(_)) => {
                self.invoker == Invoker::Send
            }
            Some(Purpose::Bounce) => self.invoker == Invoker::Bounce,
            Some(Purpose::Outcome(_) | Purpose::Lookup(_)) => self.invoker == Invoker::Outcome,
            Some(Purpose::Repair(_)) => self.invoker == Invoker::Repair,
            Some(Purpose::Posting) => self.invoker == Invoker::Posting,
            Some(Purpose::Hosted | Purpose::Loan) => false,
        }
    }
}
