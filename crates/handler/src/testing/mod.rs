//! A cluster in miniature, for unit tests of handlers: virtual time and fake services.
//!
//! Every invocation runs as several copies on the workers' own engine. A handler that is not
//! deterministic fails the test, with the first call at which its copies differ.

mod calls;
mod confined;
mod crew;
mod direct_sends;
mod effects;
mod fakes;
mod indexes;
mod invoke;
mod named;
mod shared;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use confined::ConfinedCrew;
use direct_sends::DirectSends;
pub use effects::EffectInDoubt;
use fakes::Fakes;
pub use fakes::Reply;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
pub use serde_json::{Value, json};
use twinrun_proto::effect::EffectKey;
pub use twinrun_proto::fault::{Fault, FaultKind};
pub use twinrun_proto::index::lookup::{IndexEntry, IndexLookup, IndexPage};
use twinrun_proto::json::encode;
use twinrun_proto::request::{Origin, Record, Request};
use twinrun_proto::shared::SharedTable;
use twinrun_proto::token::SealedToken;
use twinrun_proto::{Entity, Name, Timestamp, TokenId};

use crate::runtime::JsonText;
use crate::state::{State, TypeOfState};
use crate::{App, Wire};

/// Midnight UTC on 1 January 2030.
const START: Timestamp = Timestamp(1_893_456_000_000_000);

/// Why an invocation is no success. The variants match the HTTP API's codes.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    #[error("declined: {0}")]
    Declined(String),
    #[error("not run: {0}")]
    Refused(String),
    #[error("the entity is deleted")]
    Deleted,
    #[error("unavailable: {0}")]
    Unavailable(String),
    #[error("the handler failed: {0}")]
    Failed(String),
    /// Injected faults spoiled every attempt.
    #[error("diverged")]
    Diverged,
    /// It committed, and these of its undelayed sends went to their bounce handlers.
    #[error("committed, and a send bounced")]
    Bounced { result: Value, sends: Vec<BouncedSend> },
    /// It committed, and one of its undelayed sends is [parked](TestKit::parked).
    #[error("committed, and a send is pending")]
    Pending { result: Value },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BouncedSend {
    /// Its place among the handler's undelayed sends, from 0.
    pub index: usize,
    pub to: Entity,
    pub handler: String,
    pub reason: String,
}

/// A send, bounce or outcome that did not commit. It is offered again whenever time advances,
/// unless it has had an inline effect, which another run could repeat.
#[derive(Clone, Debug)]
pub struct Parked {
    pub to: Entity,
    pub handler: String,
    pub why: Rejection,
    /// `None` if it is parked for good.
    request: Option<Request>,
}

/// Runs an application's handlers. Its methods panic on a test's own mistakes.
pub struct TestKit {
    crew: ConfinedCrew,
    fakes: Fakes,
    app: App,
    rng: ChaCha8Rng,
    records: BTreeMap<Entity, Record>,
    /// As in a state row.
    kept_entries: BTreeMap<Entity, Vec<u8>>,
    shared: SharedTable,
    events: BTreeMap<Entity, Events>,
    /// What is still to happen, by its time and then by its order of arrival.
    agenda: BTreeMap<(Timestamp, u64), Due>,
    parked: Vec<Parked>,
    /// The sender and bounce handler of each send that named one, by its position.
    bounces: BTreeMap<u64, (Entity, Name)>,
    direct_sends: DirectSends,
    effects: BTreeMap<EffectKey, effects::Tracked>,
    caller: SealedToken,
    serial: u64,
    divergences: usize,
}

/// An entity's, oldest first. A `Value` rounds an integer of over 64 bits.
#[derive(Default)]
struct Events {
    texts: Vec<JsonText>,
    values: Vec<Value>,
}

enum Due {
    Send(Request),
    Perform(EffectKey),
    LookUp(EffectKey),
    Answer(EffectKey, Bytes),
}

impl TestKit {
    /// Three copies and seed 0, at midnight UTC on 1 January 2030.
    pub fn new(app: App) -> Self {
        Self::with(app, 3, 0)
    }

    /// The seed decides the handlers' random numbers, and the order in which threads finish.
    pub fn with(app: App, copies: usize, seed: u64) -> Self {
        assert!(copies >= 2, "one copy has nothing to be compared with");
        Self {
            crew: ConfinedCrew::new(app.clone(), copies, seed, START),
            fakes: Fakes::default(),
            app,
            rng: ChaCha8Rng::seed_from_u64(seed),
            records: BTreeMap::new(),
            kept_entries: BTreeMap::new(),
            shared: SharedTable::default(),
            events: BTreeMap::new(),
            agenda: BTreeMap::new(),
            parked: Vec::new(),
            bounces: BTreeMap::new(),
            direct_sends: DirectSends::default(),
            effects: BTreeMap::new(),
            caller: token_named("test"),
            serial: 0,
            divergences: 0,
        }
    }

    /// Fakes a service, for both lookups and effects. It replaces any earlier fake.
    pub fn service<Q: Wire, A: Wire>(
        &mut self,
        name: &str,
        fake: impl FnMut(Q) -> Reply<A> + 'static,
    ) -> &mut Self {
        self.fakes.insert(name, fake);
        self.deploy(self.app.clone());
        self
    }

    /// Makes the later invocations and queries with a token of this name, in place of `test`.
    pub fn call_as(&mut self, name: &str) -> &mut Self {
        self.caller = token_named(name);
        self
    }

    /// Invokes a public handler on an entity such as `account/alice`, under a new idempotency key.
    /// Then runs all that follows from it without delay: sends, effects and their outcomes. As in a
    /// cluster, it succeeds only if the undelayed sends have committed too.
    pub fn invoke(
        &mut self,
        entity: &str,
        handler: &str,
        input: impl Serialize,
    ) -> Result<Value, Rejection> {
        self.invoke_for_text(entity, handler, input).map(|text| parse(&text))
    }

    /// Runs a [query](App::query) on an entity such as `account/alice`.
    pub fn query(
        &mut self,
        entity: &str,
        name: &str,
        input: impl Serialize,
    ) -> Result<Value, Rejection> {
        self.query_for_text(entity, name, input).map(|text| parse(&text))
    }

    /// Runs the [deletion handler](App::deletion) of an entity such as `account/alice`. It succeeds
    /// too if the entity is deleted already, and reports its sends as any invocation does.
    pub fn delete(&mut self, entity: &str) -> Result<(), Rejection> {
        match self.invoke(entity, twinrun_proto::deletion::HANDLER, ()) {
            Ok(_) | Err(Rejection::Deleted) => Ok(()),
            Err(rejection) => Err(rejection),
        }
    }

    pub fn is_deleted<S: State>(&self, key: &str) -> bool {
        self.records.get(&entity_of::<S>(key)).is_some_and(Record::is_deleted)
    }

    fn ask(
        &mut self,
        origin: Origin,
        entity: &str,
        handler: &str,
        input: impl Serialize,
    ) -> Result<Bytes, Rejection> {
        let entity = entity.parse().expect("an entity is written as type/key");
        let body = encode(&input).expect("the input has a JSON form");
        let request = Request::new(entity, origin, handler.into(), body);
        let result = self.run(&Request { caller: Some(self.caller), ..request });
        self.run_until(self.now());
        let text = result?;
        std::mem::take(&mut self.direct_sends).answer(parse(&text)).map(|_| text)
    }

    /// The keys of a type's entities that begin with `prefix`, in order.
    pub fn list<S: State>(&self, prefix: &str) -> Vec<String> {
        self.list_of(S::TYPE, prefix)
    }

    /// The states of all a type's entities, by key. Only [parked](TestKit::parked) sends are in flight.
    pub fn export<S: State>(&self) -> BTreeMap<String, S> {
        self.list::<S>("").into_iter().map(|key| (key.clone(), self.state(&key))).collect()
    }

    /// The committed state of an entity, or the default if it has none.
    pub fn state<S: State>(&self, key: &str) -> S {
        self.state_of(TypeOfState::IT, key)
    }

    /// The events that an entity's commits have emitted, oldest first.
    pub fn events<S: State>(&self, key: &str) -> &[Value] {
        self.events.get(&entity_of::<S>(key)).map_or(&[], |it| &it.values)
    }

    /// How many of the timers that an entity has set for itself have neither fired nor been cancelled.
    pub fn timers<S: State>(&self, key: &str) -> usize {
        self.timers_of(&entity_of::<S>(key))
    }

    /// Stores state as a build with this schema would have, to test a migration. It gets no index entries.
    pub fn store<S: State>(&mut self, key: &str, schema: u32, state: impl Serialize) {
        self.store_as(TypeOfState::<S>::IT, key, schema, state);
    }

    /// Replaces the handlers. State, timers and effects stay.
    pub fn deploy(&mut self, mut app: App) {
        self.app = app.clone();
        self.fakes.declare_answers(&mut app);
        self.crew.deploy(app);
    }

    pub fn now(&self) -> Timestamp {
        self.crew.clock
    }

    /// Offers what is parked again, and lets time pass: timers fire and slow answers arrive.
    pub fn advance(&mut self, time: Duration) {
        for parked in std::mem::take(&mut self.parked) {
            match parked.request {
                Some(request) => self.schedule(self.now(), Due::Send(request)),
                None => self.parked.push(parked),
            }
        }
        self.run_until(self.now() + time);
    }

    /// Injects a worker's fault into one copy. Copy 0 is the lead.
    pub fn inject(&mut self, copy: usize, fault: Fault) {
        self.crew.faults[copy].inject(fault);
    }

    pub fn clear_faults(&mut self) {
        self.crew.faults.iter().for_each(|faults| faults.clear());
    }

    /// How many attempts the injected faults have spoiled.
    pub fn divergences(&self) -> usize {
        self.divergences
    }

    /// How many requests a fake service has received.
    pub fn calls_to(&self, service: &str) -> usize {
        self.fakes.calls_to(service)
    }

    pub fn parked(&self) -> &[Parked] {
        &self.parked
    }

    fn run_until(&mut self, end: Timestamp) {
        // An invocation takes time of its own, and what falls due meanwhile runs too.
        while let Some(next) = self.agenda.first_entry()
            && next.key().0 <= end.max(self.crew.clock)
        {
            let ((at, _), due) = next.remove_entry();
            self.crew.clock = self.now().max(at);
            match due {
                Due::Send(request) => self.deliver(request),
                Due::Perform(key) => self.perform(key),
                Due::LookUp(key) => self.look_up(key, at),
                Due::Answer(key, answer) => self.hear(key, answer),
            }
        }
        self.crew.clock = self.now().max(end);
    }

    fn schedule(&mut self, at: Timestamp, due: Due) {
        let serial = self.next_serial();
        self.agenda.insert((at, serial), due);
    }

    fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }
}

fn token_named(name: &str) -> SealedToken {
    SealedToken::new(TokenId::new(name, "000000").expect("a token's name is not too long"))
}

fn parse(text: &[u8]) -> Value {
    serde_json::from_slice(text).expect("a result or an event is JSON")
}

fn entity_of<S: State>(key: &str) -> Entity {
    Entity::new(S::TYPE, key).expect("the key is valid")
}
