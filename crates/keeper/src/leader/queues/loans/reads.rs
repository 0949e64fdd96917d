//! Reads that need an entity to be back, or several to be borrowed.

use std::collections::{BTreeMap, BTreeSet};

use twinrun_proto::atomic::loan::{Parties, Priority, Signal};
use twinrun_proto::client::Reply;
use twinrun_proto::disk::Damaged;
use twinrun_proto::limits::{BORROWED_BYTES, READ_ENTITIES};
use twinrun_proto::outcome::Refusal;
use twinrun_proto::{Entity, Moment, Seal};
use twinrun_shard::Tables;
use twinrun_shard::entry::{Atomic, Item};

use super::borrower::Need;
use super::lender::Question;
use super::postings::Backlog;
use super::{Arrival, Loans, Task, too_many_waiting};
use crate::env::Env;
use crate::leader::invocation::NeedId;
use crate::leader::proposal::Proposal;
use crate::leader::queues::Queues;
use crate::leader::timing::DEFER_READ_FOR;
use crate::out::{Asker, Out};

/// A read of several entities that has no loans, and waits for its first entity.
pub struct DeferredRead {
    id: NeedId,
    /// The postings that it found waiting there.
    backlog: Option<Backlog>,
}

impl Loans {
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
        let deadline = env.now.moment + DEFER_READ_FOR;
        let mut need = Need::new(Task::Read { asker, entities, nonce, deadline }, host, priority);
        need.is_read = true;
        need.entities.extend(others);
        let id = self.borrower.needs.insert(need);
        self.defer_read(id);
    }

    /// Lends nothing to a read whose requests pass the limit at this shard alone. Its host would find
    /// that out only after up to a gigabyte of states had gone through both shards' logs.
    pub(super) fn turn_down_large_reads<E>(
        &mut self,
        mut size_of: impl FnMut(&Entity) -> Result<usize, E>,
    ) -> Result<(), E> {
        let Self { arrivals, actions, .. } = self;
        let requests: BTreeSet<_> = arrivals.iter().filter_map(request_of_read).collect();
        let mut sizes = BTreeMap::<Priority, usize>::new();
        for (parties, read) in requests {
            let bytes = sizes.entry(read).or_default();
            if *bytes <= BORROWED_BYTES {
                *bytes += size_of(&parties.entity)?;
            }
        }
        arrivals.retain(|arrival| match request_of_read(arrival) {
            Some((parties, read)) if sizes[&read] > BORROWED_BYTES => {
                actions.signals.push((parties.clone(), Signal::TooLarge(read), 0));
                false
            }
            _ => true,
        });
        Ok(())
    }

    /// A lender has found that the read with this priority passes the limit.
    pub(super) fn refuse_large_read(
        &mut self,
        parties: Parties,
        priority: Priority,
        out: &mut Out,
    ) {
        if let Some(id) = self.borrower.find_waiting(&parties, priority) {
            self.refuse_read(id, too_large(), out);
        }
        self.borrower.ask_again(parties);
    }

    fn refuse_read(&mut self, id: NeedId, reply: Reply, out: &mut Out) {
        if let Task::Read { asker, .. } = self.borrower.needs[id].purpose {
            out.reply(asker, reply);
            self.borrower.remove(id);
        }
    }

    fn defer_read(&mut self, id: NeedId) {
        self.deferred_reads.push(DeferredRead { id, backlog: None });
        (self.is_active, self.has_new_reads) = (true, true);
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
        self.start_deferred_reads(env.now.moment, out);
        for id in std::mem::take(&mut self.loans.reads) {
            let postings = self.postings_for(&self.loans.borrower.needs[id]);
            let awaits_postings = !postings.are_taken();
            // Such a wait would keep all the other entities from their own work.
            let waits_in_vain = awaits_postings && (postings.are_stuck() || postings.await_loans());
            let Loans { lender, borrower, reads, .. } = &mut self.loans;
            let Need { host, entities, priority, .. } = &borrower.needs[id];
            if waits_in_vain || borrower.borrowed(id).count() < entities.len() {
                borrower.release(id);
                self.loans.defer_read(id);
            } else if lender.is_lent(host) || awaits_postings {
                lender.note_own_work(host, *priority);
                reads.push(id);
            } else {
                let sizes: crate::Map<_, _> = borrower.borrowed(id).collect();
                let host_bytes = tables.state_size(host)?;
                let Some(Task::Read { asker, entities, nonce, .. }) =
                    borrower.remove(id).map(|it| it.purpose)
                else {
                    unreachable!("only reads are listed");
                };
                let bytes = entities.iter().map(|it| *sizes.get(it).unwrap_or(&host_bytes)).sum();
                if bytes > BORROWED_BYTES {
                    out.reply(asker, too_large());
                } else if proposal.questions.admit(env, asker, bytes, out) {
                    out.counters.reads += 1;
                    let names = entities.iter().map(|it| it.as_str().len()).sum();
                    proposal.push_sized(Item::Atomic(Atomic::Read { entities, nonce }), names);
                }
            }
        }
        Ok(())
    }

    /// Borrows for the reads whose first entity is back and has worked off its postings. One that
    /// borrowed sooner would stop all its other entities for as long as that one is held or behind.
    fn start_deferred_reads(&mut self, now: Moment, out: &mut Out) {
        for mut read in std::mem::take(&mut self.loans.deferred_reads) {
            let need = &self.loans.borrower.needs[read.id];
            let (host, postings) = (&need.host, self.postings_for(need));
            let has_backlog = postings.overlap(read.backlog.get_or_insert_with(|| postings.ends()));
            if postings.are_stuck() {
                let message = format!("a posting to {host} is parked or paused");
                self.loans.refuse_read(read.id, Reply::Unavailable { message }, out);
            } else if !has_backlog && !self.loans.is_lent(host) {
                self.loans.borrower.gather(now, read.id);
            } else if matches!(need.purpose, Task::Read { deadline, .. } if now < deadline) {
                self.loans.lender.note_own_work(host, need.priority);
                self.loans.deferred_reads.push(read);
            } else {
                tracing::debug!("a read has waited too long for its first entity");
                let message = match has_backlog {
                    true => format!("{host} has postings to take, and is held or behind"),
                    false => format!("{host} is lent to an atomic call that has yet to end"),
                };
                self.loans.refuse_read(read.id, Reply::Unavailable { message }, out);
            }
        }
    }
}

fn request_of_read(arrival: &Arrival) -> Option<(&Parties, Priority)> {
    match arrival {
        Arrival::Signal(parties, Signal::Borrow { priority, is_read: true, .. }) => {
            Some((parties, *priority))
        }
        _ => None,
    }
}

fn too_large() -> Reply {
    let message = format!("the states pass the limit of {BORROWED_BYTES} bytes");
    Reply::refused(Refusal::TooLarge, message)
}
