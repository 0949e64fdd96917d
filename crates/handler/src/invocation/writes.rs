//! The writes that are held until every copy has asked for them.

use bytes::Bytes;
use serde::Serialize;
use twinrun_proto::effect::{Effect, Findings};
use twinrun_proto::fault::FaultKind;
use twinrun_proto::json;
use twinrun_proto::limits::{EVENT_BYTES, OUTCOME_BYTES, SENDS};
use twinrun_proto::outcome::{Commit, Outgoing};
use twinrun_proto::request::Record;

use super::{Invocation, text};
use crate::error::fail;
use crate::outside::Finding;

#[derive(Default)]
pub(crate) struct Writes {
    pub sends: Vec<Outgoing>,
    pub effects: Vec<Effect>,
    pub findings: Findings,
    /// Whether an inline effect has been answered.
    pub after_effect: bool,
    /// A JSON array that lacks its closing bracket, or nothing.
    events: Vec<u8>,
    pub ordinals: u16,
    held: usize,
    held_bytes: usize,
}

impl Writes {
    /// The shard keeps an effect open if the commit reflects only that its outcome is unknown.
    pub fn note_finding(&mut self, ordinal: u16, finding: Finding) {
        match finding {
            Finding::Performed => {}
            Finding::Refused => self.findings.refused.push(ordinal),
            Finding::Unknown => self.findings.unknown.push(ordinal),
        }
    }

    pub fn next_ordinal(&mut self) -> u16 {
        self.ordinals += 1;
        self.ordinals - 1
    }
}

impl Invocation {
    /// Counts one more send or effect against the limits.
    pub fn hold(&self, bytes: usize) {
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
        let appended = json::with_encoded(event, |encoded| {
            self.calls.note(|| format!("emit {}", text(encoded)));
            let events = &mut self.writes.borrow_mut().events;
            // Exact for a first event, so that the vector becomes `Bytes` without an allocation.
            if events.is_empty() {
                events.reserve_exact(encoded.len() + 2);
            }
            events.push(if events.is_empty() { b'[' } else { b',' });
            events.extend_from_slice(encoded);
            events.len() + 1
        });
        let bytes = self.require(appended.map_err(|why| format!("cannot encode an event: {why}")));
        self.limit("the list of events", bytes, EVENT_BYTES);
    }

    pub fn commit(&self, schema: u32, mut value: Bytes, mut result: Bytes) -> Commit {
        let Writes { sends, effects, findings, after_effect, mut events, held, held_bytes, .. } =
            self.writes.take();
        if !events.is_empty() {
            events.push(b']');
        }
        let total = held_bytes + events.len() + value.len() + result.len();
        self.limit("what the handler writes", total, OUTCOME_BYTES);

        let late = || after_effect.then(|| self.chance(FaultKind::FlipLate)).flatten();
        // A handler with no sends or effects has no call for `FlipCall` to damage, except its write.
        let only_call = || (held == 0).then(|| self.chance(FaultKind::FlipCall)).flatten();
        if let Some(damage) = self.chance(FaultKind::FlipWrite).or_else(late).or_else(only_call) {
            value = damage.json(&value);
        }
        if let Some(damage) = self.chance(FaultKind::WrongResult) {
            result = damage.json(&result);
        }
        self.calls.note(|| format!("write {}", text(&value)));
        self.calls.note(|| format!("return {}", text(&result)));

        let version = self.record.as_ref().map_or(1, |record| record.version.saturating_add(1));
        let record = Record::new(self.entity(), version, schema, self.clock.get(), value);
        let (handler, events) = (self.step.request.handler.clone(), events.into());
        Commit { record, handler, events, result, sends, effects, findings }
    }
}
