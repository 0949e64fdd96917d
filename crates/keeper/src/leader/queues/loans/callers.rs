//! Takes an invocation from its first call to its run on the borrowed states.

use std::sync::Arc;

use twinrun_proto::Entity;
use twinrun_proto::atomic::loan::{Parties, Priority};
use twinrun_proto::atomic::{self, Hosted, Wanted};
use twinrun_proto::client::Reply;
use twinrun_proto::disk::Damaged;
use twinrun_proto::encoded_request::EncodedRequest;
use twinrun_proto::limits::{BORROWED_BYTES, PARTS};
use twinrun_proto::outcome::Refusal;
use twinrun_proto::request::Record;
use twinrun_proto::tape::Tape;
use twinrun_proto::view::View;
use twinrun_proto::{InvocationId, Timestamp, codec};
use twinrun_scheduler::Recording;
use twinrun_shard::Tables;
use twinrun_shard::rows::BorrowedKey;

use super::borrower::Need;
use super::{Loans, NeedId, Task};
use crate::env::Env;
use crate::leader::budget::Budget;
use crate::leader::invocation::{Invocation, Rare};
use crate::leader::proposal::Proposal;
use crate::leader::queues::entities::QueueId;
use crate::leader::queues::{Queues, Slot};
use crate::out::Out;

/// An invocation keeps all that any of its runs has wanted. One that gets this far names other
/// entities in every run, as by the clock, and might never end.
const MOST_WANTED: usize = 2 * PARTS as usize;

impl Queues {
    /// A run of this invocation has called entities that it did not have. It comes back into line once
    /// they are borrowed. Otherwise this says why it may not borrow.
    pub fn borrow_for(
        &mut self,
        env: &Env,
        slot: Slot,
        wanted: Wanted,
    ) -> Result<(), &'static str> {
        self.loans.search.objection(&self.open[slot]).map_or(Ok(()), Err)?;
        let now = env.now.moment;
        let id = self.add_need(slot, wanted, env.now.wall);
        let (invocation, loans) = (&self.open[slot], &mut self.loans);
        let need = &mut loans.borrower.needs[id];
        if need.entities.len() > MOST_WANTED {
            return Err("the handler calls other entities each time that it runs");
        }
        let demand = loans.demand.count(&need.host);
        // A send must keep its place in line, and a retry its count of divergences.
        let may_move = invocation.request.idempotency_key().is_some() && !invocation.has_diverged();

        loans.demand.count_calls(&need.entities);
        let host = loans.demand.host_among(&need.entities, demand, env.view.slots.count());
        // One that renews an invitation must get it, however busy its own entity is.
        need.host_demand = may_move.then_some(if host.is_some() { 0 } else { demand });
        match host {
            Some(host) if may_move && !loans.demand.should_renew(now, &host) => {
                self.delegate(id, host)
            }
            _ => loans.borrower.gather(now, id),
        }
        Ok(())
    }

    /// Opens an invocation that another entity has delegated to one of this shard's.
    pub(super) fn host(&mut self, env: &Env, send: EncodedRequest, is_from_recovery: bool) {
        let hosted = codec::decode::<Hosted>(&send.decode().body);
        let has_prelude = self.preludes.is_expected(|| send.kind());
        self.loans.demand.count(send.entity());
        let slot = self.open.insert(Invocation::new(send, None, env.now.moment));

        match hosted {
            _ if self.loans.search.is_paused || is_from_recovery => {
                self.refuse(slot, super::search::paused())
            }
            Ok(Hosted { request, mut wanted, since, brings_loan }) => {
                wanted.entities.push(request.subject.entity.clone());
                self.open[slot].keep_out_of(self.view.builds.trial, &wanted.entities);
                if has_prelude {
                    // Nothing is borrowed while it waits for a lookup.
                    return self.go_on(slot);
                }
                let id = self.add_need(slot, wanted, since);
                self.loans.borrower.gather(env.now.moment, id);
                if brings_loan {
                    self.loans.borrower.expect(env.now.moment, id, request.subject.entity);
                }
            }
            Err(_) => self.go_on(slot),
        }
    }

    /// Delegates the invocations that asked for this entity, if they may be. It is borrowed for the rest.
    pub(super) fn accept_invitation(&mut self, env: &Env, parties: Parties) {
        for id in self.loans.borrower.insist(parties) {
            let (need, shards) = (&self.loans.borrower.needs[id], env.view.slots.count());
            let host = |callers| self.loans.demand.host_among(&need.entities, callers, shards);
            if let Some(host) = need.host_demand.and_then(host) {
                self.delegate(id, host);
            }
        }
    }

    /// A host has ended this invocation. If this shard has lost the commit that delegated it, a repeat
    /// may be open here, and must not run.
    pub(super) fn withdraw_unless_delegated(
        &mut self,
        id: InvocationId,
        budget: &mut Budget,
        out: &mut Out,
    ) {
        let Some(call) = self.withdraw(id) else { return };
        budget.release(call.permit);
        for (asker, _) in call.askers {
            out.reply(
                asker,
                Reply::Unavailable { message: "this invocation has just ended".into() },
            );
        }
    }

    /// All the entities of this invocation have come.
    pub(super) fn queue_caller(
        &mut self,
        id: NeedId,
        slot: Slot,
        tables: &mut Tables,
    ) -> Result<(), Damaged> {
        let bytes = self.loans.borrower.borrowed(id).map(|(_, bytes)| bytes).sum();
        if self.calls_too_much((id, slot), bytes, tables)? {
            let message =
                format!("the called entities' states pass the limit of {BORROWED_BYTES} bytes");
            self.refuse(slot, Reply::refused(Refusal::TooLarge, message));
            return Ok(());
        }
        let Loans { borrower, lender, .. } = &mut self.loans;
        lender.note_own_work(&borrower.needs[id].host, borrower.needs[id].priority);
        self.open[slot].rare().borrowed_bytes = bytes;
        self.open[slot].keep_out_of(self.view.builds.trial, &borrower.needs[id].entities);
        self.come_back(slot);
        Ok(())
    }

    /// The limit is on the states of the entities that an invocation calls. At a host, those include
    /// the host's, and leave out the invocation's own, although that is borrowed.
    fn calls_too_much(
        &self,
        (id, slot): (NeedId, Slot),
        borrowed_rows: usize,
        tables: &mut Tables,
    ) -> Result<bool, Damaged> {
        let request = &self.open[slot].request;
        let (host, guest) = (request.entity(), request.guest().map(|(entity, _)| entity));
        // A row is larger than its state, so most calls pass with no state read.
        if borrowed_rows + guest.map_or(Ok(0), |_| tables.state_size(host))? <= BORROWED_BYTES {
            return Ok(false);
        }
        let size = |record: Option<Record>| record.map_or(0, |it| it.value.len());
        let mut bytes = guest.map_or(Ok(0), |_| tables.record(host).map(size))?;
        for (entity, _) in self.loans.borrower.borrowed(id) {
            if Some(entity.as_str()) != guest {
                let row = tables.get(&BorrowedKey { host, entity: &entity })?;
                bytes += size(row.and_then(|it| it.state.record));
            }
        }
        Ok(bytes > BORROWED_BYTES)
    }

    /// Has the next poll end an invocation that is not in line, with no outcome.
    pub(super) fn refuse(&mut self, slot: Slot, reply: Reply) {
        self.release_loans(slot);
        self.loans.refused.push((slot, reply));
    }

    pub(super) fn turn_away_refused(
        &mut self,
        budget: &mut Budget,
        proposal: &mut Proposal,
        out: &mut Out,
    ) {
        for (slot, reply) in std::mem::take(&mut self.loans.refused) {
            let Some(id) = self.open.get(slot).map(|it| it.request.id()) else { continue };
            let reason = match &reply {
                Reply::Refused { message, .. } | Reply::Unavailable { message } => message.clone(),
                _ => String::new(),
            };
            out.counters.overloaded += u64::from(matches!(reply, Reply::Overloaded));
            self.turn_away(id, &reply, reason, budget, proposal, out);
        }
    }

    /// Whether an entity's own work may start a run. If not, the entity is asked back.
    #[inline]
    pub(in crate::leader::queues) fn may_run_beside_loans(
        &mut self,
        env: &Env,
        id: QueueId,
    ) -> bool {
        let (lender, queue) = (&mut self.loans.lender, &self.entities[id]);
        if lender.is_empty() || lender.take_turn(&queue.entity) {
            return true;
        }
        if !queue.is_empty() {
            lender.note_own_work(&queue.entity, Priority::since(env.now.wall));
        }
        self.entities.release_if_idle(id);
        false
    }

    /// This invocation needs its loans no longer, as its outcome is in the entry that is being made.
    #[inline]
    pub fn release_loans(&mut self, slot: Slot) {
        if let Some(id) = self.open[slot].rare.as_mut().and_then(|rare| rare.need.take()) {
            self.loans.borrower.remove(id);
        }
    }

    /// A trial has begun or changed, and invocations that have their loans may be in line already.
    pub(in crate::leader::queues) fn keep_callers_out_of_trial(&mut self) {
        for need in self.loans.borrower.needs.values() {
            if let Task::Invocation { slot, .. } = need.purpose {
                self.open[slot].keep_out_of(self.view.builds.trial, &need.entities);
            }
        }
    }

    /// An invocation keeps its need, and so its age, from one run to the next.
    fn add_need(
        &mut self,
        slot: Slot,
        Wanted { entities, seed }: Wanted,
        since: Timestamp,
    ) -> NeedId {
        let (invocation, needs) = (&mut self.open[slot], &mut self.loans.borrower.needs);
        let (host, tie_breaker) = (invocation.request.entity().clone(), invocation.request.seal());
        let new =
            || Need::new(Task::Invocation { slot, seed }, host, Priority { since, tie_breaker });
        let id = *invocation.rare().need.get_or_insert_with(|| needs.insert(new()));
        let need = &mut needs[id];
        for entity in entities {
            if entity != need.host && !need.entities.contains(&entity) {
                need.entities.push(entity);
            }
        }
        self.loans.is_active = true;
        id
    }
}

impl Loans {
    /// The tape on which an invocation that has a need runs, with those of its entities that are here.
    pub fn tape_for(
        &self,
        id: NeedId,
        prelude: Option<&Recording>,
        view: &View,
        tables: &mut Tables,
    ) -> Result<Arc<Recording>, Damaged> {
        let Need { purpose: Task::Invocation { seed, .. }, host, .. } = &self.borrower.needs[id]
        else {
            unreachable!("a read has no run");
        };
        let mut states = Vec::new();
        for (entity, _) in self.borrower.borrowed(id) {
            states.extend(tables.get(&BorrowedKey { host, entity: &entity })?.map(|row| row.state));
        }
        let blank = || Tape::blank(Timestamp::default(), *seed);
        let mut tape = prelude.map_or_else(blank, |prelude| prelude.tape().clone());
        atomic::Loans { states, paused: view.paused_handlers.iter().cloned().collect() }
            .put_on(&mut tape);
        Ok(Arc::new(Recording::Lent { tape, prelude: prelude.and_then(Recording::recorder) }))
    }

    pub fn entities_of(&self, id: NeedId) -> &[Entity] {
        self.borrower.needs.get(id).map_or(&[], |need| &need.entities)
    }

    /// This invocation has been closed.
    pub fn forget(&mut self, closed: &mut Rare) {
        closed.need.inspect(|id| drop(self.borrower.remove(*id)));
        if let Some(permit) = closed.delegation_permit.take() {
            self.delegations.freed.push(permit);
            self.is_active = true;
        }
    }
}
