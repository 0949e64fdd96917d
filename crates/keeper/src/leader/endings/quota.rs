//! Holds back the outcomes for which the [quota](crate::leader::budget::Quota) has no room.

use std::collections::{BTreeMap, VecDeque};

use twinrun_proto::disk::Damaged;
use twinrun_proto::request::Purpose;
use twinrun_proto::{Entity, Moment, ShardId};
use twinrun_scheduler::{Agreed, Retry, Ticket};
use twinrun_shard::{Addressee, stored_bytes};

use super::{Endings, Guessed, Slot};
use crate::leader::budget::{Class, Excess, Heap, Quota, Turn, Urgency};
use crate::leader::invocation::Invocation;
use crate::leader::queues::{Queues, RunId};
use crate::leader::timing::{BEHIND_AFTER, QUOTA_STUCK_AFTER, REVIEW_QUOTA_EVERY};

pub(super) const OVER_QUOTA: &str = "too many sends are stored";
/// How many sends of one line go back to their queues at a time, which bounds how long that keeps the lane.
const RELEASED_AT_A_TIME: usize = 4096;
/// The same for a search behind the sends of one line. The next search goes on with the others.
const SEARCHED_AT_A_TIME: usize = 1024;

/// The sends whose turns would add to a full heap. They keep their places, and run again when it has room.
#[derive(Default)]
pub struct AwaitingQuota {
    /// None is empty.
    lines: BTreeMap<(Heap, Urgency), Line>,
    /// Where a held send has kept another handler's heap from draining. While that stays full, the sends
    /// on this route may fill twice the quota. With no mark at all, a cycle on one route would never stop.
    in_the_way: BTreeMap<Route, Heap>,
    review_at: Moment,
}

/// The sends on it run in order.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Route {
    to: Entity,
    from: u32,
}

impl Route {
    fn of(send: &Invocation) -> Option<Self> {
        Some(Self { to: send.request.entity().clone(), from: send.sender?.entity })
    }
}

struct Line {
    /// Each with what it would add.
    sends: VecDeque<(Retry, u64)>,
    moved_at: Moment,
}

/// A held send behind which the sends of a full heap wait.
struct Obstacle {
    send: Retry,
    route: Route,
    heap: Heap,
}

impl Line {
    /// Any full heap counts, and not only the one that this line waits for, as two held sends may each
    /// be in the way of the other's.
    fn take_obstacles(&mut self, quota: &Quota, shard: ShardId, queues: &Queues) -> Vec<Obstacle> {
        let (mut obstacles, mut searched, mut left) = (Vec::new(), 0, self.sends.len());
        while left > 0
            && searched < SEARCHED_AT_A_TIME
            && let Some((send, bytes)) = self.sends.pop_front()
        {
            (left, searched) = (left - 1, searched + 1);
            let Some(slot) = queues.slot_of(&send) else { continue };
            let full = quota.full_for(shard, Urgency::Background);
            match queues.held_up_by(slot, full, &mut searched).zip(Route::of(&queues.open[slot])) {
                Some((addressee, route)) => {
                    let heap = Heap { shard, addressee: addressee.clone() };
                    obstacles.push(Obstacle { send, route, heap });
                }
                None => self.sends.push_back((send, bytes)),
            }
        }
        obstacles
    }
}

impl AwaitingQuota {
    pub fn next_wake(&self) -> Moment {
        let is_idle = self.lines.is_empty() && self.in_the_way.is_empty();
        if is_idle { Moment::NEVER } else { self.review_at }
    }

    /// Those that sends wait for, and that do not drain.
    pub fn stuck_addressees(&self, now: Moment) -> impl Iterator<Item = &Addressee> {
        let stuck = self.lines.iter().filter(move |(_, line)| now - line.moved_at >= BEHIND_AFTER);
        stuck.map(|((heap, _), _)| &heap.addressee)
    }

    fn is_in_the_way(&self, send: &Invocation) -> bool {
        !self.in_the_way.is_empty()
            && Route::of(send).is_some_and(|route| self.in_the_way.contains_key(&route))
    }

    /// Only as many as there is room for, since the others would run for nothing, and those that are in the way.
    pub(super) fn release(
        &mut self,
        now: Moment,
        quota: &Quota,
        shard: ShardId,
        queues: &Queues,
    ) -> Vec<Retry> {
        let mut released = Vec::new();
        if now >= self.next_wake() {
            self.review_at = now + REVIEW_QUOTA_EVERY;
            self.in_the_way.retain(|_, heap| quota.room(heap, Urgency::Background) == 0);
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
                if *urgency < Urgency::Owed && now - line.moved_at >= QUOTA_STUCK_AFTER {
                    for Obstacle { send, route, heap } in line.take_obstacles(quota, shard, queues)
                    {
                        self.in_the_way.insert(route, heap);
                        released.push(send);
                    }
                }
                !line.sends.is_empty()
            });
        }
        released
    }
}

impl<G: Guessed> Endings<'_, G> {
    /// An effect stays in its service's heap until its outcome or its repair commits.
    #[cold]
    pub(super) fn weigh_ended_effects(&mut self, run: RunId) -> Result<(), Damaged> {
        let Queues { runs, open, .. } = &mut *self.queues;
        for slot in &runs[run].steps {
            if let Some(step) = open.get(*slot).filter(|it| it.sender.is_some_and(|it| it.is_owed))
                && let Some(effect) =
                    step.request.decode().subject.purpose().and_then(Purpose::effect)
            {
                open[*slot].rare().ended_effect = self.tables.stored_for_effect(effect)?;
            }
        }
        Ok(())
    }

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
            Some(_) if self.waits.for_quota.is_in_the_way(invocation) => Urgency::Owed,
            Some(sender) if sender.class == Class::DirectSend => Urgency::Awaited,
            Some(_) => Urgency::Background,
        };
        let handler = || Addressee::handler(request.entity(), request.handler());
        let send = invocation.sender.map(|_| (handler(), stored_bytes(request.body_bytes())));
        let effect = invocation.rare.as_ref().and_then(|it| it.ended_effect.clone());
        let ends = send.into_iter().chain(effect).collect();
        let turn = Turn { shard: self.proposal.shard, urgency, ends, outcome: &step.outcome };
        self.budget.quota.excess_of(self.env, turn)
    }
}
