//! Finds the work that waits long, as for a bank, a held entity or a slow handler, and has the budget
//! set it aside.
//!
//! Such work counts only against work that would wait as it does: that of its own handler if it is
//! under way or waits for that handler's room, and otherwise the calls to entities that are as stuck.

use std::collections::VecDeque;
use std::mem;

use twinrun_proto::encoded_request::EncodedRequest;
use twinrun_proto::{InvocationId, Moment, Seal};
use twinrun_scheduler::Scheduler;

use super::entities::Named;
use super::{Queues, Slot, name_of};
use crate::Set;
use crate::leader::budget::{Account, Amount, Budget, Class, Permit};
use crate::leader::timing::{LONG_WAIT, SLOW_RUN, SWEEP_WAITS_EVERY};

/// Owns the calls that have waited long in any queue. Their handlers are not to blame for that.
pub const STUCK_CALLS: Account = Class::Call.of(Seal(0));

#[derive(Default)]
pub struct SlowCalls {
    /// The calls that may not have waited long yet, each with when it started, oldest first.
    recent: VecDeque<(Slot, Moment)>,
    /// Those that have. Either list may name calls that are closed.
    slots: Vec<Slot>,
    sweep_at: Moment,
}

impl SlowCalls {
    #[inline]
    pub(super) fn note_started(&mut self, now: Moment, slot: Slot) {
        self.recent.push_back((slot, now));
    }
}

impl Queues {
    /// The calls that a new one would queue behind, and whether the first has waited long.
    #[inline]
    pub fn calls_ahead_of(&self, request: &EncodedRequest) -> (Amount, bool) {
        let queue = self.entities.find(Named(request.entity(), request.entity_hash()));
        let Some(calls) = queue.map(|it| &self.entities[it].calls) else {
            return (Amount::NONE, false);
        };
        let first = calls.front().and_then(|call| self.open[*call].permit.as_ref());
        (Amount::count(calls.len()), first.is_some_and(Permit::is_aside))
    }

    /// Returns the calls for which there is no room aside. They have left their queues, and must be
    /// turned away.
    pub fn set_slow_work_aside(
        &mut self,
        now: Moment,
        scheduler: &Scheduler,
        budget: &mut Budget,
    ) -> Vec<InvocationId> {
        if now < self.slow_calls.sweep_at {
            return Vec::new();
        }
        self.slow_calls.sweep_at = now + SWEEP_WAITS_EVERY;
        if !self.lines.is_empty() {
            self.set_runs_aside(now, scheduler, budget);
        }
        // Calls then wait for the cluster. Each that was set aside would let one more join that queue.
        if scheduler.are_workers_full() {
            return Vec::new();
        }
        let excess = self.set_calls_aside(now, budget);
        self.leave_queues(&excess);
        excess.into_iter().map(|slot| self.open[slot].request.id()).collect()
    }

    fn set_runs_aside(&mut self, now: Moment, scheduler: &Scheduler, budget: &mut Budget) {
        for (id, run) in self.runs.iter_mut().filter(|(_, run)| run.back.is_none()) {
            let Some(first) = run.steps.iter().find_map(|it| self.open.get(*it)) else { continue };
            let age = now - first.started;
            for permit in run.permits.iter_mut().filter(|it| !it.is_aside()) {
                let Account { class, owner } = permit.account();
                let is_slow = match class {
                    // Its bytes may still be on a slow link, unless its crew says that it waits.
                    Class::State | Class::Payload => {
                        age >= SLOW_RUN || scheduler.is_waiting(id.ticket(self.office))
                    }
                    _ => age >= LONG_WAIT,
                };
                if is_slow {
                    budget.set_aside(permit, owner);
                }
            }
        }
    }

    fn set_calls_aside(&mut self, now: Moment, budget: &mut Budget) -> Vec<Slot> {
        let mut slots = mem::take(&mut self.slow_calls.slots);
        slots.retain(|slot| self.open.get(*slot).is_some());
        while let Some((slot, _)) = self.slow_calls.recent.pop_front_if(|(slot, since)| {
            self.open.get(*slot).is_none() || now - *since >= LONG_WAIT
        }) {
            slots.extend(self.open.get(slot).map(|_| slot));
        }
        let (in_queues, mut excess) = (self.queued_among(&slots), Vec::new());
        for &slot in &slots {
            let call = &mut self.open[slot];
            let is_to_blame = !in_queues.contains(&slot) || call.lacks_room();
            match &mut call.permit {
                _ if is_to_blame => call.set_aside(budget),
                Some(permit) if permit.account() != STUCK_CALLS => {
                    match budget.has_room_aside(STUCK_CALLS, Amount::NONE, permit.amount()) {
                        true => budget.set_aside(permit, STUCK_CALLS.owner),
                        false => excess.push(slot),
                    }
                }
                _ => {}
            }
        }
        self.slow_calls.slots = slots;
        excess
    }

    /// Every call that is in the queue of one of these calls' entities.
    fn queued_among(&self, slots: &[Slot]) -> Set<Slot> {
        let queues = slots.iter().filter_map(|it| self.entities.find(name_of(&self.open[*it])));
        let queues: Set<_> = queues.collect();
        queues.into_iter().flat_map(|queue| self.entities[queue].calls.iter().copied()).collect()
    }

    fn leave_queues(&mut self, slots: &[Slot]) {
        let mut leaving: Set<_> = slots.iter().copied().collect();
        for slot in slots {
            if leaving.contains(slot) {
                let queue = self.entities.wake(name_of(&self.open[*slot]));
                queue.calls.retain(|call| !leaving.remove(call));
            }
        }
    }
}
