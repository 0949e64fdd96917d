//! How a handler ends: with a commit, an answer or an error.

use std::fmt::Display;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use bytes::Bytes;
use serde::Serialize;
use twinrun_proto::deletion::{self, DELETED, NO_STATE, TOMBSTONE};
use twinrun_proto::fault::FaultKind;
use twinrun_proto::limits::{BODY_BYTES, STATE_BYTES};
use twinrun_proto::outcome::Ending;
use twinrun_proto::request::{Purpose, Record};

use super::state::StateSlot;
use super::state_type::{StateType, check_storable, is_text_of_default, with_carried_fields};
use super::{Ended, Runtime};
use crate::error::{Error, Result, fail};
use crate::lossless::carried;

impl Runtime {
    /// Ends a handler that has returned, with the state that it has left in `slot`.
    pub fn conclude<T: StateType>(
        &self,
        of: &T,
        slot: &StateSlot<T::Value>,
        result: Result<impl Serialize>,
    ) -> Ended {
        let invocation = &*self.0;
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
                    self.commit(of, slot.borrow().as_ref(), scratch);
                });
                Ok(())
            }
            Err(error) => Err(self.ending_of(error).into()),
        }
    }

    /// Ends a handler that has a bug, as a panic would.
    pub fn fail(&self, cause: impl Display) -> Ended {
        Err(fail(cause).into())
    }

    /// Adds to the message of a failure that is unwinding from one of the runtime's calls.
    pub fn add_to_failure(&self, more: impl Display) {
        self.0.add_to_failure(&more);
    }

    #[cold]
    fn answer(&self, result: impl Serialize) -> Ending {
        let (invocation, mut json) = (&*self.0, Vec::new());
        invocation.encode("the result", &result, BODY_BYTES, &mut json);
        let damaged = invocation.chance(FaultKind::WrongResult).map(|damage| damage.json(&json));
        Ending::Answer { result: damaged.unwrap_or(Bytes::from(json)) }
    }

    fn ending_of(&self, error: Error) -> Ending {
        let (writes, purpose) = (self.0.writes.borrow(), self.0.step.request.subject.purpose());
        match error.into_ending(writes.after_effect) {
            // A decline would bounce, and its sender would refund what has been paid.
            Ending::Decline { reason }
                if writes.may_have_paid && purpose == Some(Purpose::Bouncing) =>
            {
                fail(format_args!("declined after an inline effect that was not refused: {reason}"))
            }
            ending => ending,
        }
    }

    /// `json` holds the result, and the state is encoded after it.
    fn commit<T: StateType>(&self, of: &T, state: Option<&T::Value>, json: &mut Vec<u8>) {
        let (invocation, result_bytes) = (&*self.0, json.len());
        if invocation.step.request.handler == deletion::HANDLER {
            if invocation.writes_shared() {
                invocation.note_shared_commit(None);
            }
            return invocation.commit(TOMBSTONE, NO_STATE, deletion::RESULT);
        }
        let deleted = invocation.record.as_ref().map_or(0, |record| record.schema & DELETED);
        match (state, &invocation.record) {
            (Some(state), _) => self.encode_changed_state(of, state, json),
            (None, None) => self.encode_changed_state(of, &of.default(), json),
            (None, Some(untouched)) => {
                if invocation.writes_shared() {
                    invocation.note_shared_commit(Some(&untouched.value));
                }
                return invocation.commit(untouched.schema, &untouched.value, json);
            }
        }
        let (result, state) = json.split_at(result_bytes);
        if deleted != 0 && is_text_of_default(of, state) {
            return invocation.commit(TOMBSTONE, NO_STATE, result);
        }
        if of.is_shared() && deleted == 0 {
            invocation.await_sharing();
        }
        // A deleted entity has no copy, whatever a late posting leaves in it.
        if deleted == 0 && invocation.writes_shared() {
            invocation.check_shared_write(state);
        }
        invocation.commit(of.schema() | deleted, state, result);
    }

    /// A failure that the build's own reading of the state has caused must not use up the ID.
    #[inline(always)]
    fn encode_changed_state<T: StateType>(&self, of: &T, state: &T::Value, out: &mut Vec<u8>) {
        let encoding = AssertUnwindSafe(|| {
            let start = out.len();
            self.encode_state(state, out);
            if !of.carried().is_empty()
                || self.stored_state().is_some_and(|(_, it)| carried::is_marked(it))
            {
                self.add_carried_fields(of, out, start);
            }
            // A deleted entity has no entries, whatever a late posting leaves in it.
            if of.indexes().next().is_some()
                && !self.0.record.as_ref().is_some_and(Record::is_deleted)
            {
                self.derive_entries(of, &out[start..]);
            }
        });
        let Err(unwinding) = catch_unwind(encoding) else { return };
        if let Some(record) = &self.0.record
            && !record.is_tombstone()
            && let Err(unfit) =
                check_storable(of, record.state_schema(), &record.value, self.upgrades())
        {
            self.0.halt_instead(unfit.into_ending(false));
        }
        resume_unwind(unwinding)
    }

    /// The encoded state is in `out`, from `start` on. This stays off the path of other states.
    #[inline(never)]
    fn add_carried_fields(&self, of: &impl StateType, out: &mut Vec<u8>, start: usize) {
        match with_carried_fields(of, &out[start..], self.stored_state()) {
            None => {}
            Some(Err(loss)) => self.0.require_lossless("the state", Err(loss)),
            Some(Ok(text)) => {
                self.0.limit("the state", text.len(), STATE_BYTES);
                out.truncate(start);
                out.extend_from_slice(&text);
            }
        }
    }

    /// The schema and the text of the state that this invocation began with.
    #[inline]
    fn stored_state(&self) -> Option<(u32, &[u8])> {
        self.0.record.as_ref().map(|record| (record.state_schema(), &*record.value))
    }
}
