//! What stands in front of a real bank, and the ways in which it misbehaves.

use std::collections::{HashMap, HashSet, VecDeque};
use std::time::{Duration, Instant};

use hyper::StatusCode;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::answer::Answer;

/// The body of the bank's `PUT /behaviour`. The default is a plain bank that does not deduplicate.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Behaviour {
    /// A repeated key gets its first answer, or 409 while there is none. A key that has arrived
    /// under this setting is deduplicated for good.
    pub deduplicates: bool,
    /// Repeated keys are refused instead, before the bank sees them.
    pub refuses_repeats: bool,
    /// Requests beyond so many in the last second get 429.
    pub max_per_s: Option<usize>,
    /// Every request gets 503.
    pub is_down: bool,
    /// Every request gets 403.
    pub forbids: bool,
    /// The `Retry-After` of each 403, 429 and 503.
    pub retry_after_s: Option<u64>,
    /// So many new payouts are decided, and their connections closed without an answer.
    pub loses_answers: u32,
    /// So many new payouts are held for `stall_ms` before they are decided.
    pub stalls: u32,
    pub stall_ms: u64,
    /// Every lookup of a payout gets 404.
    pub hides_payouts: bool,
}

#[derive(Default)]
pub(crate) struct Gateway {
    pub behaviour: Behaviour,
    /// By key. `None` until the bank has decided.
    answers: HashMap<String, Option<Answer>>,
    deduplicated: HashSet<String>,
    admitted: VecDeque<Instant>,
}

/// What becomes of a request.
pub(crate) enum Passage {
    /// The bank does not see it.
    TurnedAway(Answer),
    Through {
        stall: Duration,
        loses_answer: bool,
    },
}

impl Gateway {
    pub fn admit(&mut self, key: &str) -> Passage {
        let (behaviour, now) = (&mut self.behaviour, Instant::now());
        let busy = |status| {
            let answer = Answer::error(status, "try again later");
            Passage::TurnedAway(answer.retry_after(behaviour.retry_after_s))
        };
        while self.admitted.pop_front_if(|at| now - *at >= Duration::from_secs(1)).is_some() {}
        if behaviour.is_down {
            return busy(StatusCode::SERVICE_UNAVAILABLE);
        }
        if behaviour.forbids {
            return busy(StatusCode::FORBIDDEN);
        }
        if behaviour.max_per_s.is_some_and(|most| self.admitted.len() >= most) {
            return busy(StatusCode::TOO_MANY_REQUESTS);
        }
        self.admitted.push_back(now);
        if behaviour.deduplicates {
            self.deduplicated.insert(key.into());
        }
        if let Some(earlier) = self.answers.get(key).filter(|_| self.deduplicated.contains(key)) {
            return Passage::TurnedAway(match earlier {
                _ if behaviour.refuses_repeats => refusal(),
                Some(answer) => answer.clone(),
                None => Answer::error(StatusCode::CONFLICT, "this key is being processed"),
            });
        }
        self.answers.insert(key.into(), None);
        let take = |count: &mut u32| count.checked_sub(1).map(|left| *count = left).is_some();
        let stall_ms = if take(&mut behaviour.stalls) { behaviour.stall_ms } else { 0 };
        let loses_answer = take(&mut behaviour.loses_answers);
        Passage::Through { stall: Duration::from_millis(stall_ms), loses_answer }
    }

    pub fn remember(&mut self, key: String, answer: Answer) {
        self.answers.insert(key, Some(answer));
    }
}

pub(crate) fn refusal() -> Answer {
    Answer::new(StatusCode::PAYMENT_REQUIRED, &json!({ "status": "refused" }))
}
