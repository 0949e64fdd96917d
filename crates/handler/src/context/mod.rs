//! The runtime calls: all that a handler may do besides computing.

mod calls;
mod handler;
mod query;
mod random;
mod sends;
mod services;
mod shared;
mod tasks;

use std::cell::{OnceCell, RefCell, RefMut};
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

pub use sends::Sent;
use serde::Serialize;
pub use tasks::race;
use twinrun_proto::deletion::{self, DELETED, NO_STATE, TOMBSTONE};
use twinrun_proto::fault::FaultKind;
use twinrun_proto::limits::{BODY_BYTES, STATE_BYTES};
use twinrun_proto::outcome::Ending;
use twinrun_proto::request::Purpose;
use twinrun_proto::{Entity, Seal, Timestamp};

pub(crate) use self::handler::Infallible;
pub use self::handler::{Bounced, Handler, Posting};
use crate::error::{Result, fail};
use crate::invocation::{Call, Ended, Invocation, text};
use crate::key::Key;
use crate::lossless;
use crate::state::{self, State, StateGuard};

pub const SECOND: Duration = Duration::from_secs(1);
pub const MINUTE: Duration = Duration::from_secs(60);
pub const HOUR: Duration = Duration::from_secs(60 * 60);
pub const DAY: Duration = Duration::from_secs(24 * 60 * 60);

/// A handler's only way to its state, the clock, random numbers, other entities and the outside.
///
/// Every call is compared between the copies. Clone it to use it in a spawned task.
pub struct Context<S> {
    invocation: Rc<Invocation>,
    /// Empty until the handler first gets its state.
    state: Rc<RefCell<Option<S>>>,
    /// Empty until it is asked for, as most handlers never do.
    key: OnceCell<Key>,
}

impl<S> Clone for Context<S> {
    fn clone(&self) -> Self {
        Self {
            invocation: self.invocation.clone(),
            state: self.state.clone(),
            key: OnceCell::new(),
        }
    }
}

impl<S: State> Context<S> {
    pub(crate) fn new(invocation: Rc<Invocation>) -> Self {
        Self { invocation, state: Rc::default(), key: OnceCell::new() }
    }

    pub fn entity(&self) -> &Entity {
        self.invocation.entity()
    }

    /// The entity's key, such as `alice`.
    pub fn key(&self) -> &Key {
        self.key.get_or_init(|| Key::of(self.entity()))
    }

    /// The caller's idempotency key. Only invocations by clients have one.
    pub fn idempotency_key(&self) -> Option<&str> {
        self.invocation.step.request.subject.idempotency_key().map(|key| &**key)
    }

    /// Waits for the entity's turn, and gives its state.
    ///
    /// What a handler does before this holds nothing, so make slow lookups first. Like a lock, it
    /// also waits until any earlier guard is dropped.
    pub async fn state(&self) -> StateGuard<'_, S> {
        let invocation = &*self.invocation;
        invocation.turn.ask();
        let mut slot = poll_fn(|task| match self.state.try_borrow_mut() {
            Ok(slot) if invocation.turn.is_granted() => Poll::Ready(slot),
            _ => invocation.turn.wait(task.waker()),
        })
        .await;
        if slot.is_none() {
            *slot = Some(self.load());
        } else {
            invocation.call(Call::State, Seal::default(), || "again".into());
        }
        let state = RefMut::map(slot, |slot| slot.as_mut().expect("it was just loaded"));
        StateGuard { state, invocation }
    }

    /// The recorded clock. It moves on only when a lookup, sleep, thread or effect finishes, and
    /// never runs backwards between an entity's turns.
    #[inline]
    pub fn now(&self) -> Timestamp {
        let now = self.invocation.clock.get();
        self.invocation.call(Call::Clock, Seal(now.0), || now.0.to_string());
        now
    }

    /// Adds an event to this commit's entry in the entity's history. If the handler does not
    /// commit, the event is dropped with its other writes.
    pub fn emit(&self, event: &(impl Serialize + ?Sized)) {
        self.invocation.emit(event);
    }

    fn load(&self) -> S {
        let invocation = &*self.invocation;
        let record = invocation.record.as_ref().filter(|record| !record.is_tombstone());
        let damaged = invocation.chance(FaultKind::FlipRead).map(|damage| match record {
            Some(record) => damage.json(&record.value),
            None => damage.json(self.encode_state(&S::default(), &mut Vec::new())),
        });
        let Some(stored) = damaged.as_ref().or(record.map(|record| &record.value)) else {
            invocation.call(Call::State, Seal::default(), || "none".into());
            return S::default();
        };
        invocation.call(Call::State, Seal::of_bytes(stored), || text(stored));
        let schema = record.map_or(S::SCHEMA, |record| record.state_schema());
        state::decode(schema, stored, invocation.registry().upgrades())
            .unwrap_or_else(|e| invocation.halt(e.into_ending(false)))
    }

    fn encode_state<'a>(&self, state: &S, out: &'a mut Vec<u8>) -> &'a [u8] {
        let encoded = self.invocation.encode("the state", state, STATE_BYTES, out);
        self.invocation.require_lossless("the state", lossless::check_stored(state, encoded));
        encoded
    }

    /// The schema and the text of the state that this invocation began with.
    #[inline]
    fn stored(&self) -> Option<(u32, &[u8])> {
        self.invocation.record.as_ref().map(|record| (record.state_schema(), &*record.value))
    }

    /// The encoded state is in `out`, from `start` on. This stays off the path of other states.
    #[inline(never)]
    fn add_carried_fields(&self, out: &mut Vec<u8>, start: usize) {
        match state::with_carried_fields::<S>(&out[start..], self.stored()) {
            None => {}
            Some(Err(loss)) => self.invocation.require_lossless("the state", Err(loss)),
            Some(Ok(text)) => {
                self.invocation.limit("the state", text.len(), STATE_BYTES);
                out.truncate(start);
                out.extend_from_slice(&text);
            }
        }
    }

    /// A failure that the build's own reading of the state has caused must not use up the ID.
    #[inline(always)]
    fn encode_changed_state(&self, state: &S, out: &mut Vec<u8>) {
        let encoding = AssertUnwindSafe(|| {
            let start = out.len();
            self.encode_state(state, out);
            if !S::CARRIED.is_empty()
                || self.stored().is_some_and(|(_, it)| lossless::carried::is_marked(it))
            {
                self.add_carried_fields(out, start);
            }
        });
        let Err(unwinding) = catch_unwind(encoding) else { return };
        if let Some(record) = &self.invocation.record
            && !record.is_tombstone()
            && let Err(unfit) = state::check_storable::<S>(
                record.state_schema(),
                &record.value,
                self.invocation.registry().upgrades(),
            )
        {
            self.invocation.halt_instead(unfit.into_ending(false));
        }
        resume_unwind(unwinding)
    }

    pub(crate) fn conclude(self, result: Result<impl Serialize>) -> Ended {
        let invocation = &*self.invocation;
        // A task that is still running may hold the state.
        invocation.tasks.drop_all();
        match result {
            Ok(_) if !invocation.turn.is_granted() => Err(Ending::NeedsPrelude.into()),
            Ok(result) if invocation.step.request.subject.is_query() => {
                Err(self.answer(result).into())
            }
            Ok(result) => {
                invocation.with_scratch(|scratch| {
                    invocation.encode("the result", &result, BODY_BYTES, scratch);
                    // Its destructor is user code, which may still change the state.
                    drop(result);
                    self.commit(scratch);
                });
                Ok(())
            }
            Err(error) => {
                let writes = invocation.writes.borrow();
                let purpose = invocation.step.request.subject.purpose();
                Err(Box::new(match error.into_ending(writes.after_effect) {
                    // A decline would bounce, and its sender would refund what has been paid.
                    Ending::Decline { reason }
                        if writes.may_have_paid && purpose == Some(Purpose::Bouncing) =>
                    {
                        fail(format_args!(
                            "declined after an inline effect that was not refused: {reason}"
                        ))
                    }
                    ending => ending,
                }))
            }
        }
    }

    /// `json` holds the result, and the state is encoded after it.
    fn commit(&self, json: &mut Vec<u8>) {
        let (invocation, result_bytes) = (&*self.invocation, json.len());
        if invocation.step.request.handler == deletion::HANDLER {
            if S::SHARED {
                invocation.note_shared_commit(None);
            }
            return invocation.commit(TOMBSTONE, NO_STATE, deletion::RESULT);
        }
        let deleted = invocation.record.as_ref().map_or(0, |record| record.schema & DELETED);
        match (&*self.state.borrow(), &invocation.record) {
            (Some(state), _) => self.encode_changed_state(state, json),
            (None, None) => self.encode_changed_state(&S::default(), json),
            (None, Some(untouched)) => {
                if S::SHARED {
                    invocation.note_shared_commit(Some(&untouched.value));
                }
                return invocation.commit(untouched.schema, &untouched.value, json);
            }
        }
        let (result, state) = json.split_at(result_bytes);
        if deleted != 0 && state::is_text_of_default::<S>(state) {
            return invocation.commit(TOMBSTONE, NO_STATE, result);
        }
        if S::SHARED && deleted == 0 {
            invocation.check_shared_write(state);
        }
        invocation.commit(S::SCHEMA | deleted, state, result);
    }
}
