//! Work that has come back and cannot go on yet, by what will wake it.

use std::collections::VecDeque;

use twinrun_proto::stream::SendId;
use twinrun_proto::{Entity, Moment, ShardId};
use twinrun_scheduler::Retry;

use super::Guessed;
use super::quota::AwaitingQuota;
use crate::leader::budget::{Amount, Budget, Lines, Permit};
use crate::leader::queues::{Queues, RunId};
use crate::leader::sends::Inbox;
use crate::leader::sharing::AwaitingShared;
use crate::leader::until_proven::UntilProven;

impl Guessed for Inbox {
    fn deadline(&self, send: SendId) -> Option<Moment> {
        self.deadline_of_guess(send)
    }

    fn withdraw(&mut self, now: Moment, from: ShardId, queues: &mut Queues) {
        self.withdraw_guesses(now, from, queues);
    }
}

#[derive(Default)]
pub struct Waits {
    /// Entities whose suspended invocation is to be tried again.
    pub(super) resumptions: VecDeque<(Moment, Entity)>,
    /// The sends that a fence has stopped, and when to look whether it is still up.
    pub(super) for_fences: Option<(Moment, Vec<Retry>)>,
    pub for_shared: AwaitingShared,
    pub for_quota: AwaitingQuota,
    /// By sender: runs that are held for the proof of a guess, in the order of those sends.
    for_proofs: Vec<(ShardId, VecDeque<Held>)>,
    /// Runs with large outcomes. A burst of them, logged as it came back, would put every other item
    /// of the shard behind it.
    pub(super) for_log: Lines<RunId>,
    /// The permits of the large outcomes in this flush's entries, and in those that have left.
    pub(super) logging: Vec<Permit>,
    pub(super) logged: UntilProven<Permit>,
}

struct Held {
    guess: SendId,
    deadline: Moment,
    run: RunId,
}

impl Waits {
    pub fn next_wake(&self, now: Moment, budget: &Budget) -> Moment {
        if self.for_log.next(|account, _| budget.has_room(account, Amount::NONE)).is_some() {
            return now;
        }
        let resumption = self.resumptions.front().map_or(Moment::NEVER, |(at, _)| *at);
        let review = self.for_fences.as_ref().map_or(Moment::NEVER, |(at, _)| *at);
        let first_held = self.for_proofs.iter().filter_map(|(_, held)| held.front());
        first_held.fold(resumption.min(review).min(self.for_quota.next_wake()), |wake, held| {
            wake.min(held.deadline)
        })
    }

    pub fn note_proven(&mut self, entries: u64, budget: &mut Budget) {
        self.logged.release(entries, |permit| budget.release([permit]));
    }

    pub(super) fn hold(&mut self, run: RunId, guess: SendId, deadline: Moment) {
        let (senders, from) = (&mut self.for_proofs, guess.stream.from);
        let at = senders.iter().position(|(sender, _)| *sender == from).unwrap_or_else(|| {
            senders.push((from, VecDeque::new()));
            senders.len() - 1
        });
        let line = &mut senders[at].1;
        // Most come nearly in order.
        let before = line.iter().rposition(|it| it.guess.position <= guess.position);
        line.insert(before.map_or(0, |it| it + 1), Held { guess, deadline, run });
    }

    /// The held runs whose guess has been proven or withdrawn, or is late.
    pub(super) fn release(&mut self, now: Moment, guesses: &impl Guessed) -> Vec<RunId> {
        let is_over = |it: &mut Held| it.deadline <= now || guesses.deadline(it.guess).is_none();
        let mut released = Vec::new();
        // A sender's proofs come in order, so only its first runs can have stopped waiting.
        for (_, line) in &mut self.for_proofs {
            released.extend(std::iter::from_fn(|| line.pop_front_if(is_over)).map(|it| it.run));
        }
        released
    }
}
