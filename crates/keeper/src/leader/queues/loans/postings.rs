//! The postings that this shard has accepted, and that their receivers have yet to commit.

use twinrun_proto::Entity;
use twinrun_proto::stream::SendId;

use super::Loans;
use crate::Set;
use crate::leader::arriving::Sender;
use crate::leader::invocation::Invocation;
use crate::leader::queues::queue::{Paused, Queue, WaitingSend};
use crate::leader::queues::{Queues, Slot};
use crate::peer::postings::Delay;

impl Loans {
    /// This send may leave its entity's queue without having committed.
    pub fn note_failed_send(&mut self, id: SendId, to: &Entity, sender: Sender) {
        if sender.is_posting {
            self.failed_postings.insert(id, (to.clone(), sender));
        }
    }

    #[inline]
    pub fn note_ended_send(&mut self, id: SendId) {
        self.search.note_ended_send(id);
        if !self.failed_postings.is_empty() {
            self.failed_postings.remove(&id);
        }
    }
}

impl Queues {
    /// Each with its receiver. Those of one receiver are in the order in which they will run.
    pub fn postings_between(
        &self,
        senders: &[Entity],
        receivers: &[Entity],
    ) -> Vec<(Entity, SendId, Delay)> {
        let senders: Set<_> = senders.iter().map(|it| Sender::hash_of(it.as_str())).collect();
        let counts = |sender: &Sender| sender.is_posting && senders.contains(&sender.entity);
        let mut postings = Vec::new();
        for receiver in receivers {
            let Some(queue) = self.entities.find(receiver.into()) else { continue };
            let Queue { sends, paused, running, .. } = &self.entities[queue];
            let callers: Set<_> = sends
                .iter()
                .filter(|(_, send)| self.invocation_of(*send).is_some_and(|it| it.need().is_some()))
                .map(|(sender, _)| sender.entity)
                .collect();
            let runs = running.iter().map(|id| &self.runs[*id]);
            let steps = runs
                .flat_map(|run| &run.steps[run.logged..])
                .filter_map(|slot| Some((self.open.get(*slot)?.sender?, WaitingSend::Open(*slot))));
            let (mut is_paused, aside) =
                (self.pause_finder(paused.as_deref()), paused.iter().flat_map(|it| &it.sends));
            let all = (steps.map(|it| (it, false)))
                .chain(sends.iter().map(|it| (*it, is_paused(it))))
                .chain(aside.map(|it| (*it, true)));
            for ((sender, send), is_paused) in all.filter(|((sender, _), _)| counts(sender)) {
                let id = match send {
                    WaitingSend::Stored(id, _) => Some(id),
                    _ => self.invocation_of(send).and_then(|it| it.request.send_id()),
                };
                let delay = match is_paused {
                    true => Delay::ParkedOrPaused,
                    false if callers.contains(&sender.entity) => Delay::BehindCalls,
                    false => Delay::OnItsWay,
                };
                postings.extend(id.map(|id| (receiver.clone(), id, delay)));
            }
        }
        for (id, (to, sender)) in &self.loans.failed_postings {
            if counts(sender) && receivers.contains(to) {
                postings.push((to.clone(), *id, Delay::ParkedOrPaused));
            }
        }
        postings
    }

    /// Given the sends of a line in their order, it tells which wait for a pause: that of their own
    /// handler, or of an earlier send from their sender.
    fn pause_finder(&self, paused: Option<&Paused>) -> impl FnMut(&(Sender, WaitingSend)) -> bool {
        let mut stopped = Set::default();
        move |(sender, send)| {
            if self.invocation_of(*send).is_some_and(|it| it.is_paused(&self.view)) {
                stopped.insert(sender.entity);
            }
            // An open send is older than any that is set aside.
            let is_behind_aside = !matches!(send, WaitingSend::Open(_))
                && paused.is_some_and(|it| it.senders.contains(&sender.entity));
            is_behind_aside || stopped.contains(&sender.entity)
        }
    }

    fn invocation_of(&self, send: WaitingSend) -> Option<&Invocation> {
        match send {
            WaitingSend::Fresh(slot) | WaitingSend::Open(slot) => self.open.get(slot),
            WaitingSend::Stored(..) => None,
        }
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
