//! Hands invocations to the busy entities that they call.
//!
//! A delegated invocation stays open here, so a host that falls behind slows its callers' shards just
//! as a slow receiver of sends does.

use std::collections::VecDeque;

use twinrun_proto::atomic::loan::Parties;
use twinrun_proto::atomic::{Hosted, Wanted};
use twinrun_proto::{Entity, Moment};
use twinrun_shard::entry::Atomic;

use super::borrower::Need;
use super::{Loans, NeedId, Task};
use crate::leader::queues::{Queues, Slot};
use crate::leader::timing::INQUIRE_OF_HOST;

/// After so many inquiries the pause between them has stopped growing.
const INQUIRY_ROUNDS: usize = 8;

#[derive(Default)]
pub struct Delegations {
    /// Each with its host. They can still be cancelled, and their keys can expire.
    unlogged: Vec<(Slot, Entity, Box<Hosted>)>,
    /// The logged ones, by how often their hosts have been asked about them, and then by when that is
    /// next due. Most have long been closed by then.
    inquiries: [VecDeque<(Moment, Slot)>; INQUIRY_ROUNDS],
}

impl Delegations {
    pub fn has_unlogged(&self) -> bool {
        !self.unlogged.is_empty()
    }

    pub fn is_empty(&self) -> bool {
        self.inquiries.iter().all(VecDeque::is_empty)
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
        tracing::debug!("an invocation is delegated");
        self.open[slot].rare().need = None;
        let (request, wanted) = (self.open[slot].request.decode(), Wanted { entities, seed });
        // That saves the host's request. Nothing is lent while a prelude runs there.
        let parties = Parties { entity: request.subject.entity.clone(), host: host.clone() };
        let Loans { demand, lender, .. } = &mut self.loans;
        let needs_loan = self.open[slot].prelude.is_none() && !lender.is_lent_to(&parties);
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
        self.loans.delegations.unlogged.push((slot, host, hosted));
    }

    pub(super) fn log_delegations(&mut self, now: Moment) {
        for (slot, host, hosted) in std::mem::take(&mut self.loans.delegations.unlogged) {
            if self.open.get(slot).is_some() {
                self.loans.actions.items.push(Atomic::Delegate { host, hosted });
                self.note_delegated(now, slot);
            }
        }
    }

    pub(super) fn note_delegated(&mut self, now: Moment, slot: Slot) {
        self.open[slot].rare().is_delegated = true;
        self.loans.delegations.add(now, 0, slot);
    }

    /// Asks about the invocations that have long had no end, which a forced recovery may have lost.
    pub(super) fn inquire_of_hosts(&mut self, now: Moment) {
        let loans = &mut self.loans;
        for round in 0..INQUIRY_ROUNDS {
            while let Some((_, slot)) = loans.delegations.inquiries[round]
                .pop_front_if(|(due, slot)| *due <= now || self.open.get(*slot).is_none())
            {
                if let Some(invocation) = self.open.get(slot) {
                    loans.actions.items.push(Atomic::Inquire(invocation.request.id()));
                    loans.delegations.add(now, round + 1, slot);
                }
            }
        }
    }
}
