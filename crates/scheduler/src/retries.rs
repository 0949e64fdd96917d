//! Keeps a handler that goes on diverging from multiplying its load.
//!
//! Each handler has a budget of retries, which time and its agreed invocations refill. A retry over
//! budget waits outside its entity's queue, so it holds up nobody. While many wait, the handler's
//! new invocations are refused as an overload. No retry is ever dropped.

use std::collections::{BTreeMap, VecDeque};

use twinrun_proto::encoded_request::EncodedRequest;
use twinrun_proto::{Moment, Seal, ShardId};

use super::budget::Budget;
use super::clock::Clock;
use super::{Ended, JobStep, Retry};
use crate::timing::POLL_RETRIES;

/// Enough for the work that a machine has in hand when it goes wrong.
const BURST: f64 = 256.0;
const PER_SECOND: f64 = 200.0;
/// While this many of a handler's retries wait, clients cannot start more of it.
const SHED_AT: usize = 32;
/// Sends cannot be refused, and must not fill the shard. Past this many, the oldest goes unpaid.
const MOST_WAITING: usize = 256;

/// Only handlers that have diverged lately are here, so sound ones pay one test for emptiness.
#[derive(Default)]
pub struct Retries(BTreeMap<Seal, Account>);

struct Account {
    budget: Budget,
    waiting: VecDeque<Retry>,
}

impl Retries {
    /// Returns whether the retry may start now. If not, it comes back as an [`Ended::Waited`].
    pub fn ask(&mut self, now: Moment, request: &EncodedRequest, retry: Retry) -> bool {
        let new = || Account { budget: Budget::new(BURST, PER_SECOND), waiting: VecDeque::new() };
        let account = self.0.entry(request.kind()).or_insert_with(new);
        let may_start = account.waiting.is_empty() && account.budget.spend(now);
        if !may_start {
            tracing::debug!("a retry waits for its handler's budget");
            account.waiting.push_back(retry);
        }
        may_start
    }

    /// This also refunds a retry that agrees, so a faulty machine costs a sound handler nothing.
    pub fn note_agreed(&mut self, request: &EncodedRequest) {
        if !self.0.is_empty()
            && let Some(account) = self.0.get_mut(&request.kind())
        {
            account.budget.earn(1.0);
        }
    }

    /// Whether a step that has no past is to be refused.
    pub fn sheds(&self, step @ JobStep { request, .. }: &JobStep) -> bool {
        !self.0.is_empty()
            && step.resumed_on().is_none()
            && request.send_id().is_none()
            && self.0.get(&request.kind()).is_some_and(|it| it.waiting.len() >= SHED_AT)
    }

    pub fn poll(&mut self, clock: &mut Clock, ended: &mut Vec<Ended>) {
        let now = clock.now();
        self.0.retain(|_, Account { budget, waiting }| {
            while !waiting.is_empty() && (budget.spend(now) || waiting.len() > MOST_WAITING) {
                ended.extend(waiting.pop_front().map(Ended::Waited));
            }
            if !waiting.is_empty() {
                clock.wake_by(now + POLL_RETRIES);
            }
            !waiting.is_empty() || !budget.is_full(now)
        });
    }

    pub fn cancel(&mut self, shard: ShardId) {
        for account in self.0.values_mut() {
            account.waiting.retain(|retry| retry.ticket.shard != shard);
        }
    }
}
