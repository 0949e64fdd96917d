//! Holds back the outcomes for which the [quota](crate::leader::budget::Quota) has no room.

use std::collections::{BTreeMap, VecDeque};

use twinrun_proto::Moment;
use twinrun_scheduler::{Agreed, Retry, Ticket};
use twinrun_shard::Addressee;

use super::{Endings, Guessed, Slot};
use crate::leader::budget::{Class, Excess, Heap, Quota, Turn, Urgency};
use crate::leader::timing::{BEHIND_AFTER, REVIEW_QUOTA_EVERY};

pub(super) const OVER_QUOTA: &str = "too many sends are stored";
/// How many sends of one line go back to their queues at a time, which bounds how long that keeps the lane.
const RELEASED_AT_A_TIME: usize = 4096;

/// The sends whose turns would add to a full heap. They keep their places, and run again when it has room.
#[derive(Default)]
pub struct AwaitingQuota {
    /// None is empty.
    lines: BTreeMap<(Heap, Urgency), Line>,
    review_at: Moment,
}

struct Line {
    /// Each with what it would add.
    sends: VecDeque<(Retry, u64)>,
    moved_at: Moment,
}

impl AwaitingQuota {
    pub fn next_wake(&self) -> Moment {
        if self.lines.is_empty() { Moment::NEVER } else { self.review_at }
    }

    /// Those that sends wait for, and that do not drain.
    pub fn stuck_addressees(&self, now: Moment) -> impl Iterator<Item = &Addressee> {
        let stuck = self.lines.iter().filter(move |(_, line)| now - line.moved_at >= BEHIND_AFTER);
        stuck.map(|((heap, _), _)| &heap.addressee)
    }

    /// Only as many as there is room for, since the others would run for nothing.
    pub(super) fn release(&mut self, now: Moment, quota: &Quota) -> Vec<Retry> {
        let mut released = Vec::new();
        if now >= self.next_wake() {
            self.review_at = now + REVIEW_QUOTA_EVERY;
            self.lines.retain(|(heap, urgency), line| {
                let (mut room, most) =
                    (quota.room(heap, *urgency), released.len() + RELEASED_AT_A_TIME);
                while room > 0
                    && released.len() < most
                    && let Some((send, bytes)) = line.sends.pop_front()
                {
                    (room, line.moved_at) = (room.saturating_sub(bytes), now);
                    released.push(send);
                }
                !line.sends.is_empty()
            });
        }
        released
    }
}

impl<G: Guessed> Endings<'_, G> {
    #[inline]
    pub(super) fn first_over_quota(&self, slots: &[Slot], agreed: &[Agreed]) -> Option<usize> {
        if !self.budget.quota.is_tight() {
            return None;
        }
        slots.iter().zip(agreed).position(|(slot, step)| self.excess_of(*slot, step).is_some())
    }

    /// A call is refused, and a send waits.
    #[cold]
    pub(super) fn stop_at_quota(&mut self, ticket: Ticket, slot: Slot, step: &Agreed) {
        let Excess { heap, urgency, bytes } = self.excess_of(slot, step).expect("it is over");
        let (invocation, now) = (&self.queues.open[slot], self.env.now.moment);
        if invocation.sender.is_none() {
            return self.shed(slot);
        }
        let send = Retry { ticket, id: invocation.request.id(), arrived: invocation.arrived };
        let line = self.waits.for_quota.lines.entry((heap, urgency));
        let line = line.or_insert_with(|| Line { sends: VecDeque::new(), moved_at: now });
        line.sends.push_back((send, bytes));
        self.queues.open[slot].rare().awaits_quota = true;
        self.queues.release_loans(slot);
        self.queues.note_uncommitted(slot);
        self.queues.keep_place(slot);
    }

    #[cold]
    fn excess_of(&self, slot: Slot, step: &Agreed) -> Option<Excess> {
        let invocation = &self.queues.open[slot];
        // It has had inline effects, and holds its entity until its commit records them.
        if invocation.is_suspended() {
            return None;
        }
        let request = &invocation.request;
        let urgency = match invocation.sender {
            None => Urgency::Awaited,
            Some(sender) if sender.is_owed => Urgency::Owed,
            Some(sender) if sender.class == Class::DirectSend => Urgency::Awaited,
            Some(_) => Urgency::Background,
        };
        let own =
            || (Addressee::handler(request.entity(), request.handler()), request.body_bytes());
        let ends = invocation.sender.map(|_| own());
        let turn = Turn { shard: self.proposal.shard, urgency, ends, outcome: &step.outcome };
        self.budget.quota.excess_of(self.env, turn)
    }
}
