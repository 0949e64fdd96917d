//! Reads that need an entity to be back, or several to be borrowed.

use std::collections::BTreeSet;

use twinrun_proto::atomic::loan::Priority;
use twinrun_proto::client::Reply;
use twinrun_proto::disk::Damaged;
use twinrun_proto::limits::{BORROWED_BYTES, READ_ENTITIES};
use twinrun_proto::outcome::Refusal;
use twinrun_proto::stream::SendId;
use twinrun_proto::{Entity, Seal};
use twinrun_shard::Tables;
use twinrun_shard::entry::{Atomic, Item};

use super::borrower::Need;
use super::lender::Question;
use super::{Loans, Task, too_many_waiting};
use crate::Set;
use crate::env::Env;
use crate::leader::invocation::{Invocation, Sender};
use crate::leader::proposal::Proposal;
use crate::leader::queues::queue::Queue;
use crate::leader::queues::{Queues, Slot};
use crate::out::{Asker, Out};

/// How far a read's first entity is with the postings from its others.
#[derive(PartialEq, Eq)]
enum Postings {
    Taken,
    Coming,
    Stuck,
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

    #[inline]
    pub fn is_lent(&self, entity: &Entity) -> bool {
        self.lender.is_lent(entity)
    }

    /// Logs a question about a lent entity once that is back, with all that its host has committed.
    pub fn ask_when_back(&mut self, env: &Env, entity: Entity, question: Question, out: &mut Out) {
        let (asker, _) = question.0;
        if !self.lender.add_question(entity, Priority::since(env.now.wall), question) {
            out.reply(asker, too_many_waiting());
        }
    }

    /// Starts a read of several entities, of which the first is this shard's.
    pub fn read_all(
        &mut self,
        env: &Env,
        asker: Asker,
        (entities, nonce): (Vec<Entity>, Seal),
        out: &mut Out,
    ) {
        // Clients check both, so this is damage.
        if entities.len() > READ_ENTITIES || entities.iter().any(|it| it.check().is_err()) {
            return out.reply(asker, Reply::Garbled);
        } else if self.borrower.needs.len() >= env.config.tuning.open_invocations {
            return out.reply(asker, too_many_waiting());
        }
        let host = entities[0].clone();
        let others: BTreeSet<_> = entities.iter().filter(|it| **it != host).cloned().collect();
        let priority = Priority { since: env.now.wall, tie_breaker: nonce };
        let mut need = Need::new(Task::Read { asker, entities, nonce }, host, priority);
        need.entities.extend(others);
        let id = self.borrower.needs.insert(need);
        self.borrower.gather(env.now.moment, id);
        self.is_active = true;
    }
}

impl Queues {
    pub(super) fn log_reads(
        &mut self,
        env: &Env,
        tables: &mut Tables,
        proposal: &mut Proposal,
        out: &mut Out,
    ) -> Result<(), Damaged> {
        self.loans.has_new_reads = false;
        for id in std::mem::take(&mut self.loans.reads) {
            let postings = self.postings_for(&self.loans.borrower.needs[id]);
            let Loans { lender, borrower, reads, .. } = &mut self.loans;
            let Need { host, entities, priority, .. } = &borrower.needs[id];
            if borrower.borrowed(id).count() < entities.len() {
                borrower.gather(env.now.moment, id);
            } else if postings == Postings::Stuck {
                // Waiting would keep all the other entities from their own work.
                let message = format!("a posting to {host} is parked or paused");
                if let Some(Task::Read { asker, .. }) = borrower.remove(id).map(|it| it.purpose) {
                    out.reply(asker, Reply::Unavailable { message });
                }
            } else if lender.is_lent(host) || postings == Postings::Coming {
                lender.note_own_work(host, *priority);
                reads.push(id);
            } else {
                let sizes: crate::Map<_, _> = borrower.borrowed(id).collect();
                let host_bytes = tables.state_size(host)?;
                let Some(Task::Read { asker, entities, nonce }) =
                    borrower.remove(id).map(|it| it.purpose)
                else {
                    unreachable!("only reads are listed");
                };
                let bytes = entities.iter().map(|it| *sizes.get(it).unwrap_or(&host_bytes)).sum();
                if bytes > BORROWED_BYTES {
                    let message = format!("the states pass the limit of {BORROWED_BYTES} bytes");
                    out.reply(asker, Reply::refused(Refusal::TooLarge, message));
                } else if proposal.questions.admit(env, asker, bytes, out) {
                    out.counters.reads += 1;
                    let names = entities.iter().map(|it| it.as_str().len()).sum();
                    proposal.push_sized(Item::Atomic(Atomic::Read { entities, nonce }), names);
                }
            }
        }
        Ok(())
    }

    /// Each loan has come behind its entity's postings, and no more are made until it is returned.
    fn postings_for(&self, read: &Need<Task>) -> Postings {
        let senders: Set<_> = read.entities.iter().map(|it| Sender::hash_of(it.as_str())).collect();
        let counts = |sender: &Sender| sender.is_posting && senders.contains(&sender.entity);
        if self.loans.failed_postings.values().any(|(to, from)| *to == read.host && counts(from)) {
            return Postings::Stuck;
        }
        let Some(queue) = self.entities.find((&read.host).into()) else { return Postings::Taken };
        let Queue { sends, paused, running, .. } = &self.entities[queue];
        let steps = running.iter().map(|id| &self.runs[*id]).flat_map(|it| &it.steps[it.logged..]);
        let is_queued = sends
            .iter()
            .chain(paused.iter().flat_map(|it| &it.sends))
            .any(|(from, _)| counts(from));
        if is_queued && paused.is_some() {
            Postings::Stuck
        } else if is_queued
            || steps.filter_map(|slot| self.open.get(*slot)?.sender.as_ref()).any(counts)
        {
            Postings::Coming
        } else {
            Postings::Taken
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
