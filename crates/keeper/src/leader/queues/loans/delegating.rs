//! Hands invocations to the busy entities that they call.
//!
//! A host cannot refuse cheaply, as a delegation is logged at both ends. So each takes a permit, and
//! waits for it here, where it holds no entity. Its call stays open, so a host that falls behind slows
//! its callers' shards just as a slow receiver of sends does.

use std::collections::VecDeque;

use twinrun_proto::atomic::loan::{Parties, Priority};
use twinrun_proto::atomic::{Hosted, Wanted};
use twinrun_proto::{Entity, Moment, Seal};
use twinrun_shard::entry::Atomic;

use super::borrower::Need;
use super::{Loans, NeedId, Task};
use crate::leader::budget::{Amount, Budget, Class, Lines, Permit};
use crate::leader::queues::{Queues, Slot};
use crate::leader::timing::INQUIRE_OF_HOST;

/// After so many inquiries the pause between them has stopped growing.
const INQUIRY_ROUNDS: usize = 8;

#[derive(Default)]
pub struct Delegations {
    /// They can still be cancelled, and their keys can expire.
    unlogged: Lines<Unlogged>,
    has_news: bool,
    /// The permits of those that have ended since the last poll.
    pub freed: Vec<Permit>,
    /// The logged ones, by how often their hosts have been asked about them, and then by when that is
    /// next due. Most have long been closed by then.
    inquiries: [VecDeque<(Moment, Slot)>; INQUIRY_ROUNDS],
}

struct Unlogged {
    slot: Slot,
    host: Entity,
    wanted: Wanted,
    priority: Priority,
}

impl Delegations {
    pub fn has_changes(&self) -> bool {
        self.has_news || !self.freed.is_empty() && !self.unlogged.is_empty()
    }

    pub fn has_unlogged(&self) -> bool {
        !self.unlogged.is_empty()
    }

    pub fn is_empty(&self) -> bool {
        self.unlogged.is_empty() && self.inquiries.iter().all(VecDeque::is_empty)
    }

    fn add(&mut self, now: Moment, round: usize, slot: Slot) {
        let round = round.min(INQUIRY_ROUNDS - 1);
        self.inquiries[round].push_back((now + INQUIRE_OF_HOST.pause(round as u32), slot));
    }
}

impl Queues {
    pub(super) fn delegate(&mut self, id: NeedId, host: Entity) {
        let Some(Need { purpose: Task::Invocation { slot, seed }, entities, priority, .. }) =
            self.loans.borrower.remove(id)
        else {
            return;
        };
        self.open[slot].rare().need = None;
        let account = Class::Delegation.of(Seal::of_bytes(host.as_str().as_bytes()));
        let (delegations, wanted) = (&mut self.loans.delegations, Wanted { entities, seed });
        delegations.unlogged.push(account, Unlogged { slot, host, wanted, priority });
        delegations.has_news = true;
    }

    pub(super) fn log_delegations(&mut self, now: Moment, budget: &mut Budget) {
        self.loans.delegations.has_news = false;
        budget.release(self.loans.delegations.freed.drain(..));
        while let Some((account, Unlogged { slot, host, wanted, priority })) =
            self.loans.delegations.unlogged.pop(|account, it| {
                self.open.get(it.slot).is_none() || budget.has_room(account, Amount::NONE)
            })
        {
            let Some(invocation) = self.open.get(slot) else { continue };
            tracing::debug!("an invocation is delegated");
            let (request, Loans { demand, lender, actions, .. }) =
                (invocation.request.decode(), &mut self.loans);
            // Lending at once saves the host's request. Nothing is lent while a prelude runs there.
            let parties = Parties { entity: request.subject.entity.clone(), host: host.clone() };
            let needs_loan = invocation.prelude.is_none() && !lender.is_lent_to(&parties);
            let term = demand.term_of(&host).filter(|_| needs_loan);
            if let Some(term) = term {
                lender.add_request(parties, priority, term);
            }
            let hosted = Box::new(Hosted {
                request,
                wanted,
                since: priority.since,
                brings_loan: term.is_some(),
            });
            let token = invocation.request.token().copied();
            actions.items.push(Atomic::Delegate { host, hosted, token });
            self.open[slot].rare().delegation_permit =
                Some(budget.issue(account, None, Amount::ONE));
            self.note_delegated(now, slot);
        }
    }

    pub(super) fn note_delegated(&mut self, now: Moment, slot: Slot) {
        self.open[slot].rare().is_delegated = true;
        self.loans.delegations.add(now, 0, slot);
    }

    /// Asks about the invocations that have long had no end, which a forced recovery may have lost.
    pub(super) fn inquire_of_hosts(&mut self, now: Moment, budget: &mut Budget) {
        let loans = &mut self.loans;
        // The answer could fail an invocation whose parked part is about to be completed.
        if loans.search.is_paused {
            return;
        }
        for round in 0..INQUIRY_ROUNDS {
            while let Some((_, slot)) = loans.delegations.inquiries[round]
                .pop_front_if(|(due, slot)| *due <= now || self.open.get(*slot).is_none())
            {
                if let Some(invocation) = self.open.get(slot) {
                    loans.actions.items.push(Atomic::Inquire(invocation.request.id()));
                    loans.delegations.add(now, round + 1, slot);
                    if let Some(permit) = &mut self.open[slot].rare().delegation_permit {
                        budget.set_aside(permit, permit.account().owner);
                    }
                }
            }
        }
    }
}
