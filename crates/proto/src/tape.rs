//! The recorded reads of an attempt.
//!
//! A handler is a deterministic function of its request, its state and its tape. The keeper records
//! the clock and a random seed ahead and sends them with the dispatch, so clock reads and random
//! draws cost no message. Everything else that a handler can learn from outside is an [`Event`],
//! recorded once by the copy that holds the lead. Tasks wake in the order of the events.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Seal, Timestamp};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tape {
    /// The clock when the handler starts.
    pub began: Timestamp,
    /// The clock when it gets its entity's state.
    pub turn: Timestamp,
    /// Seeds every random draw.
    #[serde(with = "crate::word")]
    pub seed: [u8; 16],
    /// How many events come before the state is granted, or `None` if no prelude has been run.
    pub prelude: Option<u32>,
    pub events: Vec<Event>,
}

/// One outside read that finished. The clock moves on to `at` when a handler is given it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// Which of the handler's runtime calls this answers, counted from 0.
    pub call: u32,
    /// The seal of that call's kind and arguments. A copy that asked anything else is off the tape.
    pub asked: Seal,
    pub at: Timestamp,
    pub observed: Observed,
    pub seal: Seal,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Observed {
    /// A service's raw answer. Every copy decodes it for itself.
    Answer(Bytes),
    /// A lookup failed, or an inline effect may or may not have happened.
    NoAnswer(String),
    /// A sleep elapsed, or work on a thread finished.
    Done,
    /// A request was never sent, and never will be.
    NotSent(String),
    /// The answer to one attempt at an inline effect. The handler gets it only if it decides the
    /// effect. `is_sole` says that no other attempt can have performed it.
    Attempt { answer: Bytes, is_sole: bool },
    /// The last answer to an inline effect that may or may not have happened.
    Inconclusive(Bytes),
    /// Encoded [`Loans`](crate::atomic::Loans), which come with the entity's turn.
    Lent(Bytes),
    /// The encoded shared states that a handler read before its inline effect. It answers no call.
    Shared(Bytes),
}

impl Tape {
    /// The tape of a handler that has not started.
    pub fn blank(now: Timestamp, seed: [u8; 16]) -> Self {
        Self { began: now, turn: now, seed, prelude: None, events: Vec::new() }
    }

    /// A suspended handler may go on long after its effect's answer was logged. So that answer, which
    /// is its last event, is dated by the time when the handler is given it.
    #[must_use]
    pub fn resumed_at(mut self, now: Timestamp) -> Self {
        if let Some(last) = self.events.last_mut().filter(|last| last.is_intact()) {
            *last = Event::new(last.call, last.asked, now, last.observed.clone());
        }
        self
    }

    pub fn prelude_len(&self) -> usize {
        self.prelude.unwrap_or(0) as usize
    }

    /// The latest clock reading that a handler is given before its turn.
    pub fn latest_reading(&self) -> Timestamp {
        self.events.iter().map(|event| event.at).fold(self.began, Ord::max)
    }
}

impl Event {
    pub fn new(call: u32, asked: Seal, at: Timestamp, observed: Observed) -> Self {
        let seal = Seal::of(&(call, asked, at, &observed));
        Self { call, asked, at, observed, seal }
    }

    pub fn is_intact(&self) -> bool {
        self.seal == Seal::of(&(self.call, self.asked, self.at, &self.observed))
    }

    /// Roughly the encoded size, for filling batches.
    pub fn size(&self) -> usize {
        32 + match &self.observed {
            Observed::Answer(answer)
            | Observed::Attempt { answer, .. }
            | Observed::Lent(answer)
            | Observed::Shared(answer)
            | Observed::Inconclusive(answer) => answer.len(),
            Observed::NoAnswer(text) | Observed::NotSent(text) => text.len(),
            Observed::Done => 0,
        }
    }
}
