//! Taking an entity's turn and its state.

use std::cell::{RefCell, RefMut};
use std::future::poll_fn;
use std::ops::{Deref, DerefMut};
use std::rc::Rc;
use std::task::Poll;

use twinrun_proto::fault::FaultKind;
use twinrun_proto::limits::STATE_BYTES;
use twinrun_proto::outcome::Ending;
use twinrun_proto::request::Record;
use twinrun_proto::{Entity, Seal};

use super::state_type::{StateType, decode};
use super::{Runtime, Stored};
use crate::error::message;
use crate::invocation::{Call, Invocation, text};
use crate::lossless;

/// Where a handler keeps its state. It is empty until the handler first gets that.
pub type StateSlot<V> = RefCell<Option<V>>;

impl Runtime {
    /// Ends the prelude, and waits until the entity is this handler's.
    pub async fn turn(&self) {
        let turn = &self.0.turn;
        turn.ask();
        poll_fn(|task| if turn.is_granted() { Poll::Ready(()) } else { turn.wait(task.waker()) })
            .await;
    }

    /// See [`Context::state`](crate::Context::state).
    pub fn state<'a, T: StateType>(
        &'a self,
        of: &'a T,
        slot: &'a StateSlot<T::Value>,
    ) -> impl Future<Output = StateGuard<'a, T::Value>> {
        let invocation = &*self.0;
        poll_fn(move |task| {
            invocation.turn.ask();
            let Some(mut slot) =
                slot.try_borrow_mut().ok().filter(|_| invocation.turn.is_granted())
            else {
                return invocation.turn.wait(task.waker());
            };
            if slot.is_none() {
                *slot = Some(self.load(of));
            } else {
                invocation.call(Call::State, Seal::default(), || "again".into());
            }
            let state = RefMut::map(slot, |slot| slot.as_mut().expect("it was just loaded"));
            Poll::Ready(StateGuard { state, invocation })
        })
    }

    /// See [`Context::shared`](crate::Context::shared).
    pub async fn shared<T: StateType>(&self, of: &T, key: &str) -> Rc<T::Value> {
        let entity = self.0.require(Entity::new(of.name(), key));
        self.turn().await;
        let state = self.0.read_shared(entity, |record| self.parse_shared(of, record));
        state.unwrap_or_else(|| Rc::new(of.default()))
    }

    fn parse_shared<T: StateType>(
        &self,
        of: &T,
        Record { schema, value, .. }: &Record,
    ) -> T::Value {
        let (kind, known) = (of.name(), of.schema());
        if *schema > known {
            let why =
                format_args!("the shared {kind} has schema {schema}, and this build knows {known}");
            self.0.halt(Ending::LaterSchema { message: message(why) });
        }
        self.decode_state(of, *schema, value)
    }

    fn load<T: StateType>(&self, of: &T) -> T::Value {
        let invocation = &*self.0;
        let record = invocation.record.as_ref().filter(|record| !record.is_tombstone());
        let damaged = invocation.chance(FaultKind::FlipRead).map(|damage| match record {
            Some(record) => damage.json(&record.value),
            None => damage.json(self.encode_state(&of.default(), &mut Vec::new())),
        });
        let Some(stored) = damaged.as_ref().or(record.map(|record| &record.value)) else {
            invocation.call(Call::State, Seal::default(), || "none".into());
            return of.default();
        };
        invocation.call(Call::State, Seal::of_bytes(stored), || text(stored));
        self.decode_state(of, record.map_or(of.schema(), |record| record.state_schema()), stored)
    }

    #[inline]
    fn decode_state<T: StateType>(&self, of: &T, schema: u32, stored: &[u8]) -> T::Value {
        decode(of, schema, stored, self.upgrades())
            .unwrap_or_else(|error| self.0.halt(error.into_ending(false)))
    }

    pub(super) fn encode_state<'a>(&self, state: &impl Stored, out: &'a mut Vec<u8>) -> &'a [u8] {
        let encoded = self.0.encode("the state", state, STATE_BYTES, out);
        self.0.require_lossless("the state", lossless::check_stored(state, encoded));
        encoded
    }
}

/// Sole access to the entity's state. Changes are held until the handler commits.
pub struct StateGuard<'a, S> {
    state: RefMut<'a, S>,
    invocation: &'a Invocation,
}

impl<S> Deref for StateGuard<'_, S> {
    type Target = S;

    fn deref(&self) -> &S {
        &self.state
    }
}

impl<S> DerefMut for StateGuard<'_, S> {
    fn deref_mut(&mut self) -> &mut S {
        // Dropping the change in silence would let the author believe that it was made.
        self.invocation.refuse_in_query("change its state");
        &mut self.state
    }
}

impl<S> Drop for StateGuard<'_, S> {
    fn drop(&mut self) {
        self.invocation.turn.wake_waiters();
    }
}
