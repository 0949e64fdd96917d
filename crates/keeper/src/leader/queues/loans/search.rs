//! Keeps atomic calls from running twice after a forced recovery, and completes those that it can.
//! [`twinrun_shard::call_search`] has the rule.

use std::collections::BTreeMap;

use twinrun_proto::atomic::loan::{Parties, Priority};
use twinrun_proto::atomic::search::Caller;
use twinrun_proto::client::{MAY_BE_LOST, Reply};
use twinrun_proto::disk::{Damaged, Pin};
use twinrun_proto::encoded_request::EncodedRequest;
use twinrun_proto::stream::SendId;
use twinrun_proto::{Entity, InvocationId, Seal, Timestamp};
use twinrun_shard::Tables;
use twinrun_shard::call_search::{half_done_calls, step_with_part, unfinished_calls};
use twinrun_shard::entry::{Atomic, Item};
use twinrun_shard::rows::{CallPauseKey, Queued, QueuedKey};

use super::borrower::Need;
use super::{Loans, Task, Unchecked};
use crate::Map;
use crate::leader::arriving::CauseKey;
use crate::leader::budget::Budget;
use crate::leader::invocation::Invocation;
use crate::leader::proposal::Proposal;
use crate::leader::queues::Queues;
use crate::out::Out;

const PAUSED: &str = "atomic calls wait until `twinrun recover` has listed those that are half \
    done; if that command has ended, run it again";
const HALF_DONE: &str = "a forced recovery has left this call half done; it can run again \
    once an operator has discarded its line in `twinrun sends`";

#[derive(Default)]
pub struct Search {
    /// Keeps the states of parked parts in memory until the search asks again.
    pin: Pin,
    pub is_paused: bool,
    /// The shard has been recovered, and no search has ended since.
    has_unlisted_losses: bool,
    /// Nor has one begun, so some shard may have yet to log the pause of all services.
    awaits_hold: bool,
    are_slots_confirmed: bool,
    /// The lines that list half-done calls, by the seal of the caller.
    half_done: BTreeMap<Seal, Vec<(SendId, CauseKey)>>,
    /// Parked parts that wait for their entities to have no run, each with the ID of its invocation.
    parked_parts: Map<Entity, Vec<(SendId, InvocationId)>>,
}

impl Search {
    /// Why this invocation may make no atomic call now.
    pub fn objection(&self, it: &Invocation) -> Option<&'static str> {
        if self.is_paused { Some(PAUSED) } else { self.objection_if_listed(&it.request, it.cause) }
    }

    #[inline]
    fn objection_if_listed(
        &self,
        request: &EncodedRequest,
        cause: CauseKey,
    ) -> Option<&'static str> {
        if self.half_done.is_empty() {
            return None;
        }
        let entity = request.entity().as_str();
        let of_send = || {
            let send = request.decode();
            Caller::Send { entity, content: Caller::content_of_send(&send.handler, &send.body) }
        };
        let caller =
            request.idempotency_key().map_or_else(of_send, |key| Caller::Client { entity, key });
        let lines = self.half_done.get(&Seal::of(&caller))?;
        // A send that is made again goes back to the same key. An equal one of another key is no repeat.
        lines.iter().any(|(_, listed)| listed.may_equal(cause)).then_some(HALF_DONE)
    }

    #[inline]
    pub fn note_ended_send(&mut self, id: SendId) {
        if let Some(lines) = self.half_done.get_mut(&Seal(id.position)) {
            lines.retain(|(line, _)| *line != id);
            if lines.is_empty() {
                self.half_done.remove(&Seal(id.position));
            }
        }
    }
}

pub(super) fn paused() -> Reply {
    Reply::Unavailable { message: PAUSED.into() }
}

impl Loans {
    pub fn are_calls_paused(&self) -> bool {
        self.search.is_paused
    }

    /// Whether the shard has been recovered, and no search has since found that its slots are its own.
    pub fn may_have_lost_handover(&self) -> bool {
        self.search.has_unlisted_losses && !self.search.are_slots_confirmed
    }

    /// Whether the shard has been recovered, and its work could still lead to an effect that is sent.
    pub fn awaits_hold(&self) -> bool {
        self.search.awaits_hold
    }

    pub fn confirm_slots(&mut self) {
        self.search.are_slots_confirmed = true;
    }

    /// For a key that has no outcome. If it got one now, the search could not see that it has lost one.
    #[inline]
    pub fn refusal_of_new_key(&self) -> Option<Reply> {
        self.search.has_unlisted_losses.then(|| Reply::Unavailable { message: MAY_BE_LOST.into() })
    }

    /// For an invocation that has no outcome. Release 0.5 listed lost calls without ending their keys.
    #[inline]
    pub fn refusal_if_lost(&self, request: &EncodedRequest) -> Option<Reply> {
        match self.search.objection_if_listed(request, CauseKey::default()) {
            Some(why) => Some(Reply::Unavailable { message: why.into() }),
            None => self.refusal_of_new_key().filter(|_| !request.is_query() || self.awaits_hold()),
        }
    }

    /// For the first leader after a forced recovery.
    pub fn await_search(&mut self, proposal: &mut Proposal) {
        proposal.push(Item::Atomic(Atomic::Recovered));
        self.search.is_paused = true;
        self.search.has_unlisted_losses = true;
        self.search.awaits_hold = true;
    }

    /// A step of a search has been applied to `tables`.
    pub fn follow_search(&mut self, tables: &mut Tables) -> Result<(), Damaged> {
        let pause = tables.get(&CallPauseKey)?;
        (self.search.is_paused, self.is_active) = (pause.is_some(), true);
        self.search.has_unlisted_losses = pause.is_some_and(|pause| pause.lost_since.is_some());
        self.search.awaits_hold =
            pause.is_some_and(|it| it.lost_since.is_some() && it.search.is_none());
        self.search.half_done.clear();
        for Queued { id, send, .. } in half_done_calls(tables)? {
            let line = (id, CauseKey::of(send.cause.as_deref()));
            self.search.half_done.entry(Seal(id.position)).or_default().push(line);
        }
        Ok(())
    }

    /// A parked part is completed at once, before other work moves its entity's state on.
    pub fn note_parked_send(&mut self, id: SendId, tables: &mut Tables) -> Result<(), Damaged> {
        if self.search.is_paused
            && let Some(parked) = tables.get(&QueuedKey(id))?
        {
            self.complete_when_idle(&parked);
        }
        Ok(())
    }

    /// Also begins to complete the parked parts that an earlier leader has left.
    pub fn is_quiet(&mut self, tables: &mut Tables) -> Result<bool, Damaged> {
        if !self.search.is_paused {
            return Ok(false);
        }
        let Some(unfinished) = tables.unless_cold(&self.search.pin, unfinished_calls)? else {
            return Ok(false);
        };
        self.search.pin = Pin::default();
        unfinished.parts.iter().for_each(|part| self.complete_when_idle(part));
        Ok(!unfinished.has_steps
            && unfinished.parts.is_empty()
            && !self.delegations.has_unlogged()
            && self.borrower.needs.values().all(|need| need.is_read))
    }

    fn complete_when_idle(&mut self, Queued { id, send, .. }: &Queued) {
        let step = step_with_part(send);
        let Some((_, part)) = step.as_ref().and_then(|step| step.commit()) else { return };
        let waiting = self.search.parked_parts.entry(send.to.clone()).or_default();
        if waiting.iter().all(|(it, _)| it != id) {
            waiting.push((*id, part.subject.id()));
        }
        let to_itself = Parties { entity: send.to.clone(), host: send.to.clone() };
        self.lender.add_request(to_itself, Priority::since(Timestamp::default()), 0);
        self.is_active = true;
    }
}

impl Queues {
    /// An invocation that has all its entities is left to run, and the search waits for it.
    pub(super) fn refuse_borrowers(&mut self) {
        let waiting = |need: &Need<Task>| match need.purpose {
            Task::Invocation { slot, .. } if !need.is_met => Some(slot),
            _ => None,
        };
        for slot in Vec::from_iter(self.loans.borrower.needs.values().filter_map(waiting)) {
            self.refuse(slot, paused());
        }
    }

    /// Logs the parked parts of the entities that the lender has just found idle.
    pub(super) fn complete_parts(&mut self, budget: &mut Budget, out: &mut Out) {
        for entity in std::mem::take(&mut self.loans.actions.idle) {
            for (send, invocation) in
                self.loans.search.parked_parts.remove(&entity).unwrap_or_default()
            {
                self.withdraw_unless_delegated(invocation, budget, out);
                self.loans.actions.items.push(Atomic::Complete(send));
            }
            self.loans.unchecked.push(Unchecked::Lent(entity));
        }
    }
}
