//! One copy of one handler.
//!
//! [`Invocation`] is what the handler's calls act on, and [`Player`] drives it along its tape.

mod call_tree;
mod callees;
mod calls;
mod damage;
mod player;
mod reads;
pub(crate) mod registry;
mod rules;
mod second_try;
mod shared;
mod tasks;
mod turn;
mod writes;

use std::any::Any;
use std::cell::{Cell, OnceCell, RefCell};
use std::fmt::Display;
use std::panic::resume_unwind;
use std::rc::Rc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
pub(crate) use calls::{Call, line, text};
pub(crate) use player::{Outside, Played, Player, Role, Seals};
use rand_chacha::ChaCha12Rng;
pub use reads::TaskId;
pub(crate) use reads::{Question, ShowWire, finding_of};
pub use registry::Invoker;
use registry::Registry;
pub(crate) use rules::Rules;
use serde::Serialize;
use serde::de::DeserializeOwned;
use twinrun_proto::effect::Salt;
use twinrun_proto::fault::{FaultKind, Faults};
use twinrun_proto::incident::Suspect;
use twinrun_proto::limits::{BODY_BYTES, CALLS};
use twinrun_proto::outcome::Ending;
use twinrun_proto::request::{Origin, Record, Request};
use twinrun_proto::tape::Tape;
use twinrun_proto::worker::Step;
use twinrun_proto::{Entity, Name, Seal, Timestamp, json};
pub(crate) use writes::{DueTime, empty};

use crate::error::{fail, message, panic_text, panicked};
use crate::lossless::{self, Loss};

/// How a handler ended: with a commit, which its invocation holds, or in this other way.
pub type Ended = Result<(), Box<Ending>>;

/// What all the invocations of one engine share.
pub(crate) struct Host {
    pub registry: Arc<Registry>,
    pub faults: Faults,
    pub pulse: Arc<Activity>,
    pub shared: shared::SharedData,
}

/// What another thread can see of an engine at work.
#[derive(Default)]
pub struct Activity {
    steps: AtomicU64,
    suspect: [AtomicU64; 2],
    at_each_step: OnceLock<fn()>,
}

impl Activity {
    /// Counts each time that a handler starts, resumes or is given an event. If it stands still while
    /// the engine is busy, one handler is holding the thread.
    pub fn steps(&self) -> u64 {
        self.steps.load(Relaxed)
    }

    /// The handler that ran last.
    pub fn suspect(&self) -> Suspect {
        Suspect::from_words(self.suspect.each_ref().map(|word| word.load(Relaxed)))
    }

    /// Has the engine's thread call this as each step begins.
    pub fn call_at_each_step(&self, function: fn()) {
        self.at_each_step.get_or_init(|| function);
    }

    fn tick(&self, suspect: Suspect) {
        self.at_each_step.get().inspect(|function| function());
        self.suspect.iter().zip(suspect.to_words()).for_each(|(it, word)| it.store(word, Relaxed));
        // Only the engine's thread writes, so it needs no atomic addition.
        self.steps.store(self.steps() + 1, Relaxed);
    }
}

pub(crate) struct Invocation {
    host: Rc<Host>,
    pub rules: Rules,
    pub salt: Salt,
    pub step: Step,
    /// The state that the turn starts from.
    pub record: Option<Record>,
    pub clock: Cell<Timestamp>,
    /// Seeded at the first draw, as most handlers make none.
    pub generator: RefCell<Option<Box<ChaCha12Rng>>>,
    pub turn: turn::Turn,
    pub tasks: tasks::Tasks,
    pub writes: RefCell<writes::Writes>,
    reads: RefCell<reads::Reads>,
    calls: calls::Calls,
    /// Shared by a handler and those that it calls, from its first call on.
    tree: OnceCell<callees::SharedTree>,
    /// Kept here, and not in the unwinding's payload, so that user code cannot swallow it.
    halted: Cell<Option<Box<Ending>>>,
}

impl Invocation {
    fn new(
        host: Rc<Host>,
        salt: Salt,
        step: Step,
        record: Option<Record>,
        calls: calls::Calls,
    ) -> Self {
        Self {
            host,
            rules: Rules::Current,
            salt,
            clock: Cell::new(step.tape.began),
            step,
            record,
            generator: RefCell::default(),
            turn: turn::Turn::default(),
            tasks: tasks::Tasks::default(),
            writes: RefCell::default(),
            reads: RefCell::default(),
            calls,
            tree: OnceCell::new(),
            halted: Cell::default(),
        }
    }

    /// One that a player can load a step into.
    fn idle(host: Rc<Host>) -> Self {
        let origin = Origin::Query { nonce: Seal::default() };
        let request = Request::new(Entity::decoded(""), origin, Name::default(), Bytes::new());
        let step =
            Step { request, tape: Tape::blank(Timestamp::default(), [0; 16]), resumed: false };
        Self::new(host, Salt::default(), step, None, calls::Calls::new(false))
    }

    /// The same invocation from its start, under other rules or on another tape.
    fn again(&self, rules: Rules, tape: Tape, calls: calls::Calls) -> Self {
        let (host, record) = (self.host.clone(), self.record.clone());
        let step = Step { request: self.step.request.clone(), tape, resumed: self.step.resumed };
        Self { rules, ..Self::new(host, self.salt, step, record, calls) }
    }

    /// Forgets all that its handler did, and keeps the buffers.
    fn clear(&mut self) {
        // Every field is named, so that a new one cannot carry anything into the next invocation.
        // Those that are skipped here are set by `Player::load`.
        let Self {
            host: _,
            salt: _,
            clock: _,
            calls: _,
            step,
            rules,
            record,
            generator,
            turn,
            tasks,
            writes,
            reads,
            tree,
            halted,
        } = self;
        tree.take();
        // The body may hold on to a whole dispatch.
        step.request.body = Bytes::new();
        empty(&mut step.tape.events);
        (*record, *generator.get_mut(), *halted.get_mut()) = (None, None, None);
        *rules = Rules::Current;
        turn.clear();
        writes.get_mut().clear();
        reads.get_mut().clear();
        tasks.clear();
    }

    #[inline]
    pub fn entity(&self) -> &Entity {
        &self.step.request.subject.entity
    }

    /// Counts a runtime call, folds it into the digest, and gives its number.
    #[inline]
    pub fn call(&self, kind: Call, detail: Seal, describe: impl FnOnce() -> String) -> u32 {
        let number = self.calls.add(kind, detail, describe);
        // A destructor that unwinds during an unwinding would abort the worker.
        if number >= CALLS && !std::thread::panicking() {
            self.halt(fail(format_args!("the handler passed the limit of {CALLS} runtime calls")));
        }
        number
    }

    /// Folds in something that belongs to an earlier call, such as its result.
    pub fn amend(&self, detail: Seal, describe: impl FnOnce() -> String) {
        self.calls.amend(detail, describe);
    }

    /// Ends the invocation from inside a call, by unwinding without a panic's message.
    #[cold]
    pub fn halt(&self, ending: Ending) -> ! {
        self.halted.set(self.halted.take().or(Some(Box::new(ending))));
        resume_unwind(Box::new(()))
    }

    /// The same, in place of a halt that has just been caught.
    #[cold]
    pub fn halt_instead(&self, ending: Ending) -> ! {
        self.halted.take();
        self.halt(ending)
    }

    #[cold]
    pub fn add_to_failure(&self, more: &dyn Display) {
        self.halted.set(self.halted.take().map(|halted| match *halted {
            Ending::Fail { message } => fail(format_args!("{message}{more}")).into(),
            _ => halted,
        }));
    }

    /// How it ends after an unwinding. The panic's own line in the log says where in the code that
    /// began, and this says in which invocation.
    #[cold]
    fn unwound(&self, payload: &(dyn Any + Send)) -> Box<Ending> {
        if let Some(halted) = self.halted.take() {
            self.halted.set(Some(halted.clone()));
            return halted;
        }
        let Request { subject, handler, .. } = &self.step.request;
        let (entity, key) = (subject.entity.as_str(), subject.idempotency_key().map(Name::as_str));
        let (handler, panic) = (handler.as_str(), message(panic_text(payload)));
        tracing::error!(entity, handler, key, panic, "a handler has failed with a panic");
        panicked(payload).into()
    }

    /// Fails the invocation on an error, which is a bug in its handler.
    pub fn require<T>(&self, result: Result<T, impl Display>) -> T {
        result.unwrap_or_else(|cause| self.halt(fail(cause)))
    }

    #[inline]
    pub fn limit(&self, what: &str, bytes: usize, limit: usize) {
        if bytes > limit {
            self.halt_over_limit(what, bytes, limit);
        }
    }

    #[cold]
    fn halt_over_limit(&self, what: &str, bytes: usize, limit: usize) -> ! {
        self.halt(fail(format_args!("{what} has {bytes} bytes, over the limit of {limit}")))
    }

    /// Appends a value's JSON to `out`, and gives that part of it.
    #[inline]
    pub fn encode<'a>(
        &self,
        what: &str,
        value: &(impl Serialize + ?Sized),
        limit: usize,
        out: &'a mut Vec<u8>,
    ) -> &'a [u8] {
        let start = out.len();
        if let Err(why) = json::encode_into(value, out) {
            self.halt(fail(format_args!("cannot encode {what}: {why}")));
        }
        self.limit(what, out.len() - start, limit);
        &out[start..]
    }

    /// Fails the invocation if a later one would not read back whole what it has just encoded.
    #[inline]
    pub fn require_lossless(&self, what: &str, checked: Result<(), Loss>) {
        if let Err(loss) = checked {
            self.halt(fail(format_args!("{what} would not read back whole: {loss}")));
        }
    }

    /// Encodes the input of a send or the like, which must read back whole.
    pub fn encode_checked<T: Serialize + DeserializeOwned + PartialEq>(
        &self,
        what: &str,
        value: &T,
    ) -> Bytes {
        self.with_checked(what, value, Bytes::copy_from_slice)
    }

    /// The same, but it only lends the text.
    #[inline]
    pub fn with_checked<T: Serialize + DeserializeOwned + PartialEq, R>(
        &self,
        what: &str,
        value: &T,
        read: impl FnOnce(&[u8]) -> R,
    ) -> R {
        self.with_scratch(|scratch| {
            let encoded = self.encode(what, value, BODY_BYTES, scratch);
            self.require_lossless(what, lossless::check_stored(value, encoded));
            read(encoded)
        })
    }

    /// Lends an empty buffer. Nothing stays borrowed, as a user's `Serialize` may make calls.
    #[inline]
    pub fn with_scratch<R>(&self, write: impl FnOnce(&mut Vec<u8>) -> R) -> R {
        let mut scratch = std::mem::take(&mut self.writes.borrow_mut().scratch);
        scratch.clear();
        let result = write(&mut scratch);
        self.writes.borrow_mut().scratch = scratch;
        result
    }

    #[inline]
    pub fn registry(&self) -> &Registry {
        &self.host.registry
    }

    /// Offers a chance to the injected faults of this kind.
    #[inline]
    pub fn chance(&self, kind: FaultKind) -> Option<damage::Damage> {
        self.host.faults.chance(kind, Some(self.entity())).map(damage::Damage)
    }

    fn advance_clock(&self, to: Timestamp) {
        self.clock.set(self.clock.get().max(to));
    }

    #[inline]
    fn grant_turn(&self) {
        self.advance_clock(self.step.tape.turn);
        self.advance_clock(self.record.as_ref().map(|record| record.at).unwrap_or_default());
        self.reads.borrow_mut().waking = None;
        self.turn.grant();
    }
}
