//! The writes that are held until every copy has asked for them.

use serde::Serialize;
use twinrun_proto::effect::{Effect, Findings};
use twinrun_proto::fault::FaultKind;
use twinrun_proto::held_sends::HeldSends;
use twinrun_proto::limits::{EVENT_BYTES, OUTCOME_BYTES, SENDS};
use twinrun_proto::outcome::{CommitRef, Outcome};
use twinrun_proto::request::RecordRef;
use twinrun_proto::{Seal, Timestamp};

use super::{Invocation, text};
use crate::error::fail;
use crate::finding::Finding;

/// A buffer that has grown past this is not kept for the next invocation.
const KEPT_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(crate) struct Writes {
    pub sends: HeldSends,
    pub due_times: Vec<DueTime>,
    pub effects: Vec<Effect>,
    pub findings: Findings,
    /// Whether an inline effect has been answered.
    pub after_effect: bool,
    /// Whether one of those was not refused.
    pub may_have_paid: bool,
    pub cancels_timer: bool,
    pub(super) shared: super::shared::Use,
    /// A JSON array that lacks its closing bracket, or nothing.
    events: Vec<u8>,
    /// Those of the state that it commits.
    pub index_entries: Vec<u8>,
    pub ordinals: u16,
    held: usize,
    held_bytes: usize,
    pub(super) scratch: Vec<u8>,
    /// The encoding of the commit once the handler has returned, and then of the whole outcome.
    pub(super) outcome: Vec<u8>,
}

/// A send for a set time. Its delay counts from the commit's clock, which is known only at the end.
pub(crate) struct DueTime {
    pub send: usize,
    pub time: Timestamp,
}

/// Clears a buffer for its next use.
#[inline]
pub(crate) fn empty<T>(buffer: &mut Vec<T>) {
    buffer.clear();
    if buffer.capacity() * size_of::<T>() > KEPT_BYTES {
        *buffer = Vec::new();
    }
}

impl Writes {
    #[inline]
    pub(super) fn clear(&mut self) {
        let Self {
            sends,
            due_times,
            effects,
            findings,
            after_effect,
            may_have_paid,
            cancels_timer,
            shared,
            events,
            index_entries,
            ordinals,
            held,
            held_bytes,
            scratch,
            outcome,
        } = self;
        let Findings { unknown, refused, settled } = findings;
        (*after_effect, *may_have_paid, *cancels_timer) = (false, false, false);
        (*ordinals, *held, *held_bytes) = (0, 0, 0);
        sends.clear(KEPT_BYTES);
        due_times.clear();
        shared.clear();
        empty(effects);
        empty(unknown);
        empty(refused);
        empty(settled);
        empty(events);
        empty(index_entries);
        empty(scratch);
        empty(outcome);
    }

    /// Makes the encoding of an ending that of its whole outcome.
    #[inline]
    pub(super) fn end_outcome(&mut self, calls: Seal) {
        Outcome::put_end(calls, &self.index_entries, &mut self.outcome);
    }

    /// The shard keeps an effect open if the commit reflects only that its outcome is unknown.
    pub fn note_finding(&mut self, ordinal: u16, finding: Finding) {
        match finding {
            Finding::Performed => {}
            Finding::Refused => self.findings.refused.push(ordinal),
            Finding::Unknown => self.findings.unknown.push(ordinal),
        }
    }
}

impl Invocation {
    /// Fails the invocation if it is a query, which may not do this.
    #[inline]
    pub fn refuse_in_query(&self, action: &str) {
        // A destructor that unwinds during an unwinding would abort the worker.
        if self.step.request.subject.is_query() && !std::thread::panicking() {
            self.halt(fail(format_args!("a query only reads, and may not {action}")));
        }
    }

    /// The number from which an effect's ID is made. An inline effect uses one up even if it is never
    /// polled, and so never counts against another limit.
    pub fn take_ordinal(&self) -> u16 {
        let ordinal = self.writes.borrow().ordinals;
        if ordinal == Findings::NOTIFIED {
            self.halt(fail(format_args!("the handler made over {ordinal} effects")));
        }
        self.writes.borrow_mut().ordinals += 1;
        ordinal
    }

    /// Counts one more send or effect against the limits.
    pub fn hold(&self, bytes: usize) {
        self.refuse_in_query("send, set or cancel a timer, or have an effect");
        let mut writes = self.writes.borrow_mut();
        writes.held += 1;
        writes.held_bytes += bytes;
        if writes.held > SENDS {
            self.halt(fail(format_args!(
                "the handler passed the limit of {SENDS} sends and effects"
            )));
        }
        self.limit("what the handler writes", writes.held_bytes, OUTCOME_BYTES);
    }

    /// An event is not a numbered call: nothing comes back from it, and the copies compare it as
    /// part of the commit.
    pub fn emit(&self, event: &(impl Serialize + ?Sized)) {
        self.refuse_in_query("emit an event");
        let bytes = self.with_scratch(|scratch| {
            let encoded = self.encode("an event", event, usize::MAX, scratch);
            self.calls.note(|| format!("emit {}", text(encoded)));
            let events = &mut self.writes.borrow_mut().events;
            events.push(if events.is_empty() { b'[' } else { b',' });
            events.extend_from_slice(encoded);
            events.len() + 1
        });
        self.limit("the list of events", bytes, EVENT_BYTES);
    }

    /// Encodes the commit, with the state and the result that are given as JSON.
    pub fn commit(&self, schema: u32, value: &[u8], result: &[u8]) {
        let Writes {
            sends,
            due_times,
            effects,
            findings,
            after_effect,
            events,
            index_entries,
            held,
            held_bytes,
            outcome,
            ..
        } = &mut *self.writes.borrow_mut();
        for DueTime { send, time } in due_times {
            sends.options_mut(*send).delay = Some(*time - self.clock.get());
        }
        if !events.is_empty() {
            events.push(b']');
        }
        let total = *held_bytes + events.len() + value.len() + index_entries.len() + result.len();
        self.limit("what the handler writes", total, OUTCOME_BYTES);

        let late = || after_effect.then(|| self.chance(FaultKind::FlipLate)).flatten();
        // A handler with no sends or effects has no call for `FlipCall` to damage, except its write.
        let only_call = || (*held == 0).then(|| self.chance(FaultKind::FlipCall)).flatten();
        let damage = self.chance(FaultKind::FlipWrite).or_else(late).or_else(only_call);
        let damaged_value = damage.map(|damage| damage.json(value));
        let damaged_result = self.chance(FaultKind::WrongResult).map(|damage| damage.json(result));
        let value = damaged_value.as_deref().unwrap_or(value);
        let result = damaged_result.as_deref().unwrap_or(result);
        self.calls.note(|| format!("write {}", text(value)));
        self.calls.note(|| format!("return {}", text(result)));

        let version = self.record.as_ref().map_or(1, |record| record.version.saturating_add(1));
        let record = RecordRef::new(self.entity(), version, schema, self.clock.get(), value);
        let handler = &self.step.request.handler;
        CommitRef { record, handler, events, result, sends, effects, findings }
            .encode_into(outcome);
    }
}
