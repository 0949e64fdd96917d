//! The postings that a read's first entity has yet to take from its other entities.
//!
//! Each loan comes behind its entity's postings, and no more are made until a read returns it. So a read
//! that has all its loans and finds none of these shows every posting on both sides.

use twinrun_proto::Entity;
use twinrun_proto::stream::SendId;

use super::borrower::Need;
use super::{Loans, Task};
use crate::Set;
use crate::leader::invocation::{Invocation, Sender};
use crate::leader::queues::queue::{Queue, WaitingSend};
use crate::leader::queues::{Queues, Slot};

pub struct Postings<'a> {
    queues: &'a Queues,
    receiver: &'a Entity,
    queue: Option<&'a Queue>,
    senders: Set<u32>,
}

/// The postings that were at the two ends of a queue. Later ones never stop coming.
pub struct Backlog([Option<SendId>; 2]);

impl Postings<'_> {
    pub fn are_taken(&self) -> bool {
        self.queued().next().is_none() && !self.has_failed()
    }

    /// One of them is parked or paused, and so may wait for an operator.
    pub fn are_stuck(&self) -> bool {
        let is_paused = self.queue.is_some_and(|queue| queue.paused.is_some());
        self.has_failed() || is_paused && !self.are_taken()
    }

    /// One of them may have to follow a send that makes calls, and which wants the read's loans.
    pub fn await_loans(&self) -> bool {
        let sends = self.queue.iter().flat_map(|queue| &queue.sends);
        let callers: Set<_> = sends
            .filter(|(_, send)| self.invocation(*send).is_some_and(|it| it.need().is_some()))
            .map(|(sender, _)| sender.entity)
            .collect();
        !callers.is_empty() && self.queued().any(|(sender, _)| callers.contains(&sender.entity))
    }

    pub fn ends(&self) -> Backlog {
        Backlog([self.ids().next(), self.ids().next_back()])
    }

    pub fn overlap(&self, Backlog(ends): &Backlog) -> bool {
        self.ids().any(|id| ends.contains(&Some(id)))
    }

    fn has_failed(&self) -> bool {
        let mut failed = self.queues.loans.failed_postings.values();
        failed.any(|(to, sender)| to == self.receiver && self.counts(sender))
    }

    fn counts(&self, sender: &Sender) -> bool {
        sender.is_posting && self.senders.contains(&sender.entity)
    }

    fn ids(&self) -> impl DoubleEndedIterator<Item = SendId> {
        self.queued().filter_map(|(_, send)| match send {
            WaitingSend::Stored(id, _) => Some(id),
            _ => self.invocation(send)?.request.send_id(),
        })
    }

    /// Those that are in a run come first.
    fn queued(&self) -> impl DoubleEndedIterator<Item = (Sender, WaitingSend)> {
        let Queues { runs, open, .. } = self.queues;
        let sends = self.queue.into_iter().flat_map(|Queue { sends, paused, running, .. }| {
            let steps = running.iter().map(|id| &runs[*id]).flat_map(|it| &it.steps[it.logged..]);
            let waiting = sends.iter().chain(paused.iter().flat_map(|it| &it.sends));
            steps
                .filter_map(|slot| Some((open.get(*slot)?.sender?, WaitingSend::Open(*slot))))
                .chain(waiting.copied())
        });
        sends.filter(|(sender, _)| self.counts(sender))
    }

    fn invocation(&self, send: WaitingSend) -> Option<&Invocation> {
        match send {
            WaitingSend::Fresh(slot) | WaitingSend::Open(slot) => self.queues.open.get(slot),
            WaitingSend::Stored(..) => None,
        }
    }
}

impl Loans {
    /// This send may leave its entity's queue without having committed.
    pub fn note_failed_send(&mut self, id: SendId, to: &Entity, sender: Sender) {
        if sender.is_posting {
            self.failed_postings.insert(id, (to.clone(), sender));
        }
    }

    #[inline]
    pub fn note_ended_send(&mut self, id: SendId) {
        if !self.failed_postings.is_empty() {
            self.failed_postings.remove(&id);
        }
    }
}

impl Queues {
    pub(super) fn postings_for<'a>(&'a self, read: &'a Need<Task>) -> Postings<'a> {
        let senders = read.entities.iter().map(|it| Sender::hash_of(it.as_str())).collect();
        let queue = self.entities.find((&read.host).into()).map(|it| &self.entities[it]);
        Postings { queues: self, receiver: &read.host, queue, senders }
    }

    /// For a step that its run has not committed.
    pub fn note_uncommitted(&mut self, slot: Slot) {
        if let Some(Invocation { request, sender: Some(sender), .. }) = self.open.get(slot)
            && let Some(id) = request.send_id()
        {
            self.loans.note_failed_send(id, request.entity(), *sender);
        }
    }
}
