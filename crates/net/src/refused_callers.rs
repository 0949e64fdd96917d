//! Counts the Rust clients that a keeper turns away for their tokens. No leader hears of them.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const UNAUTHORIZED: u16 = 401;
const FORBIDDEN: u16 = 403;

#[derive(Default)]
pub struct RefusedCallers {
    /// Such a client can send no call, so its tries to connect are all that shows of it.
    unknown_tokens: AtomicU64,
    forbidden_invocations: AtomicU64,
}

impl RefusedCallers {
    pub(crate) fn note_unknown_token(&self) {
        self.unknown_tokens.fetch_add(1, Relaxed);
    }

    pub fn note_forbidden_invocation(&self) {
        self.forbidden_invocations.fetch_add(1, Relaxed);
    }

    /// Adds them to counts of answers, under the statuses that they would have got over HTTP.
    pub(crate) fn add_to(&self, mut answers: BTreeMap<u16, u64>) -> BTreeMap<u16, u64> {
        *answers.entry(UNAUTHORIZED).or_default() += self.unknown_tokens.load(Relaxed);
        *answers.entry(FORBIDDEN).or_default() += self.forbidden_invocations.load(Relaxed);
        answers.retain(|_, count| *count > 0);
        answers
    }
}
