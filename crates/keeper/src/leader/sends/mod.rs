//! A leader's part in the streams to and from its shard, and in the replies that wait for them.
//!
//! | Module | Job |
//! | --- | --- |
//! | `outbox` | Offers this shard's batches, and logs their receipts. |
//! | `inquiries` | Asks about the sends that a receipt left open. |
//! | `replies` | Gives callers their outcomes, and then the proof of their sends. |
//! | `inbox` | Takes other shards' batches, and retries parked sends. |
//! | `guesses` | Starts on a batch before it is proven. |
//! | `notes` | Follows what a proven entry has done to sends. |
//! | `postings` | Tells a read which postings are on their way. |

mod awaited;
mod guesses;
mod inbox;
mod inquiries;
mod notes;
mod outbox;
mod outgoing;
mod postings;
mod replies;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;

use twinrun_proto::disk::{Damaged, TERMS_PER_RECOVERY};
use twinrun_proto::proof::{Proven, Statement};
use twinrun_proto::stream::{Batch, Epoch, Receipt, Report};
use twinrun_proto::{Moment, NodeId, Seal, Sealed, ShardId};
use twinrun_shard::rows::OutstandingKey;
use twinrun_shard::sends::is_pending;
use twinrun_shard::{AnyStatement, Applied, Tables};

pub use self::inbox::Inbox;
use self::inquiries::Inquiries;
pub use self::outbox::Outbox;
use self::outgoing::Outgoing;
pub use self::replies::Owed;
use self::replies::{Known, Replies};
use super::budget::{Budget, Receiver};
use super::context::Context;
use super::proposal::Proposal;
use super::queues::Queues;
use super::timing::LOAD_WINDOW;
use super::until_proven::UntilProven;
use crate::Map;
use crate::env::Env;
use crate::out::Out;
use crate::peer::streams::{Envelope, StreamMessage};

pub struct Sends {
    shard: ShardId,
    pub outbox: Outbox,
    pub inquiries: Inquiries,
    pub replies: Replies,
    pub inbox: Inbox,
    /// What the parts have for other shards, until [`Sends::flush`] addresses it.
    outgoing: Vec<Outgoing>,
    /// Answers that say which sends are still queued here.
    queued: UntilProven<Outgoing>,
    /// The keeper that last spoke for each shard, and so gets the answers.
    speakers: Map<ShardId, NodeId>,
    /// The last entry whose batches are announced.
    announced: u64,
    check_backlogs_at: Moment,
}

impl Sends {
    pub fn load(
        env: &Env,
        epoch: Epoch,
        tables: &mut Tables,
        proposal: &mut Proposal,
    ) -> Result<Self, Damaged> {
        Ok(Self {
            shard: proposal.shard,
            outbox: Outbox::load(epoch, tables, proposal)?,
            inquiries: Inquiries::load(tables)?,
            replies: Replies::new(env.config.faults.clone()),
            inbox: Inbox::new(),
            outgoing: Vec::new(),
            queued: UntilProven::default(),
            speakers: Map::default(),
            announced: 0,
            check_backlogs_at: Moment::default(),
        })
    }

    pub fn handle(
        &mut self,
        cx: &mut Context,
        keeper: NodeId,
        Envelope { from, message, .. }: Envelope,
    ) -> Result<(), Damaged> {
        use StreamMessage::*;

        let Self { outbox, inbox, outgoing, .. } = self;
        let now = cx.now();
        let Context { env, tables, out, queues, budget, proposal } = cx;
        self.speakers.insert(from, keeper);
        match message {
            Announcement(..) | Offer(..) | Confirmation(..) | Inquiry(..) if env.is_disk_full => {}
            Announcement(batch, seal) => inbox.handle_announcement(now, batch, seal, queues),
            Offer(batch, waiters) => {
                // A recovered parent restates batches that are older than those of its children. Replicas
                // let such sends run late only if they are logged behind those that this leader has begun.
                if batch.proof.place.term >= TERMS_PER_RECOVERY {
                    let roots = env.view.shape.shards;
                    for child in env.view.shards().filter(|it| *it > from && it.0 >= roots) {
                        inbox.withdraw_guesses(now, child, queues);
                        proposal.accept_all_from(child);
                    }
                }
                let seal = batch.statement.seal();
                inbox.handle_offer(cx, *batch, seal, waiters, outgoing)?
            }
            Confirmation(seal, proof, waiters) => match inbox.take_announced(from, seal) {
                Some(statement) => {
                    inbox.handle_offer(cx, Proven { statement, proof }, seal, waiters, outgoing)?
                }
                None => outgoing.push(Outgoing::Answer { to: from, message: Gap }),
            },
            Inquiry(sends, asked) => {
                let queued = inbox.handle_inquiry(sends, tables, proposal)?;
                if let Some(asked) = asked.filter(|_| !queued.is_empty()) {
                    let answer = Outgoing::Answer { to: from, message: Queued(queued, asked) };
                    self.queued.hold(proposal.next_entry(), answer);
                }
            }
            Queued(sends, asked) => {
                for send in sends {
                    self.replies.note_queued(send.into(), Moment(asked), out);
                }
            }
            Receipt(receipt, told)
                if receipt.statement.stream.from == self.shard
                    && receipt.is_valid(receipt.statement.stream.to) =>
            {
                let committed = (receipt.statement.stream.to, &receipt.statement.committed);
                outbox.handle_receipt(now, &receipt, proposal);
                self.inquiries.note_committed(committed.0, committed.1);
                if outbox.is_current(&receipt.statement) {
                    self.replies.note_ended(now, committed, Some((&receipt, &told)), budget, out);
                }
            }
            Report(report) if report.is_valid(report.proof.place.shard) => {
                outbox.handle_report(report, proposal)
            }
            Loans(signals) => queues.loans.add_signals(signals),
            // Its asker repeats it.
            PostingsQuery(_) if inbox.is_loading() => {}
            PostingsQuery(query) => {
                if let Some(query) = query.open() {
                    let answer = postings::answer(&query, outbox, queues, tables)?;
                    let message = PostingsAnswer(Sealed::new(answer));
                    self.queued.hold(proposal.next_entry(), Outgoing::Answer { to: from, message });
                }
            }
            PostingsAnswer(answer) => queues.loans.note_postings(now, answer),
            Fills(_) if from == self.shard => {}
            Fills(fills) => budget.quota.note_fills(now, from, fills),
            Pressed(pressure) => budget.load.note_pressed_receiver(now, pressure),
            FarBehind(entities) => {
                budget.far_behind.note(now, entities.into_iter().map(Receiver::Entity))
            }
            Ping(asked) => outgoing.push(Outgoing::Answer { to: from, message: Pong(asked) }),
            Pong(asked) => outbox.handle_pong(now, from, Moment(asked)),
            Gap => outbox.handle_gap(from, outgoing),
            Receipt(..) | Report(_) => {
                tracing::warn!(shard = %self.shard, "a receipt fails its proof")
            }
        }
        self.flush(cx.out);
        Ok(())
    }

    pub fn release_answers(&mut self, proposal: &Proposal) {
        self.queued.release(proposal.proven(), |answer| self.outgoing.push(answer));
    }

    pub fn handle_new_leader(&mut self, shard: ShardId, proposal: &mut Proposal, out: &mut Out) {
        self.speakers.remove(&shard);
        self.outbox.handle_new_leader(shard, proposal, &mut self.outgoing);
        self.flush(out);
    }

    /// Announces the batches of the entries that have been applied since the last call, or passes them over.
    pub fn announce(&mut self, unproven: &VecDeque<Applied>, is_wanted: bool, out: &mut Out) {
        for applied in unproven.range(unproven.partition_point(|it| it.index <= self.announced)..) {
            self.announced = applied.index;
            for (statement, seal) in applied.statements.iter().zip(&applied.seals) {
                if is_wanted && let AnyStatement::Batch(batch) = statement {
                    self.outbox.announce(batch, *seal, &mut self.outgoing);
                }
            }
        }
        self.flush(out);
    }

    pub fn offer(&mut self, cx: &mut Context, batch: Proven<Batch>, seal: Seal) {
        self.outbox.offer(cx.now(), batch, seal, cx.proposal, &mut self.outgoing);
    }

    pub fn give_receipt(&mut self, receipt: Proven<Receipt>, seal: Seal, out: &Out) {
        self.inbox.give_receipt(receipt, seal, &mut self.replies, &mut self.outgoing, out);
    }

    pub fn report(&mut self, env: &Env, report: Proven<Report>) {
        let to = env.view.shard_of(&report.statement.send.from);
        self.outgoing
            .push(Outgoing::Answer { to, message: StreamMessage::Report(Box::new(report)) });
    }

    /// Answers a caller whose invocation had ended before.
    pub fn repeat(
        &mut self,
        now: Moment,
        owed: Owed,
        tables: &mut Tables,
        out: &mut Out,
    ) -> Result<(), Damaged> {
        let known = |send: OutstandingKey| {
            let receipt = self.outbox.latest_receipt(send.to);
            Ok(match receipt.filter(|it| it.statement.committed.contains(send.position)) {
                Some(receipt) => Known::Committed(receipt),
                None if is_pending(tables, send)? => {
                    self.inquiries.hurry(now, send);
                    Known::Pending
                }
                None => Known::Settled,
            })
        };
        self.replies.repeat(now, owed, known, out)
    }

    pub fn poll(&mut self, cx: &mut Context) -> Result<(), Damaged> {
        let Context { env, tables, out, queues, budget, proposal } = cx;
        let now = env.now.moment;
        self.replies.poll(now, budget);
        self.replies.recall(env, tables, proposal)?;
        self.outbox.probe_forgotten_streams(&env.view, proposal);
        self.outbox.poll(now, proposal, &mut self.outgoing);
        if now >= self.check_backlogs_at {
            self.check_backlogs(env, queues, budget);
        }
        self.inquiries.poll(now, &env.view.slots, tables, &mut self.outgoing)?;
        self.inbox.poll(now, tables, queues)?;
        proposal.accept_overdue(now);
        self.flush(out);
        Ok(())
    }

    /// Finds the receivers that are far behind, and tells those who send to them.
    fn check_backlogs(&mut self, env: &Env, queues: &mut Queues, budget: &mut Budget) {
        let now = env.now.moment;
        self.check_backlogs_at = now + LOAD_WINDOW;
        let shards = self.outbox.far_behind(now, env.config.tuning.open_invocations);
        budget.far_behind.note(now, shards.into_iter().map(Receiver::Shard));
        let entities = queues.far_behind(now);
        if !entities.is_empty() {
            self.tell_senders(&StreamMessage::FarBehind(entities));
        }
        if let Some(fills) = budget.quota.news_for_others(self.shard) {
            // A shard that decides an atomic call may never be in touch with its callees' receivers.
            let is_told = |to: &ShardId| {
                ![self.shard, ShardId::DIRECTORY].contains(to) && !env.view.is_unstarted_child(*to)
            };
            let tell = |to| Outgoing::Answer { to, message: StreamMessage::Fills(fills.clone()) };
            self.outgoing.extend(env.view.shards().filter(is_told).map(tell));
        }
        if let Some(pressure) = budget.load.news_for_senders() {
            self.tell_senders(&StreamMessage::Pressed(pressure));
        }
    }

    fn tell_senders(&mut self, message: &StreamMessage) {
        let tell = |&to| Outgoing::Answer { to, message: message.clone() };
        self.outgoing.extend(self.speakers.keys().map(tell));
    }

    pub fn next_wake(&self, now: Moment) -> Moment {
        self.inbox.next_wake(now).min(self.outbox.next_wake()).min(self.inquiries.next_wake(now))
    }

    #[inline]
    pub fn flush(&mut self, out: &mut Out) {
        if !self.outgoing.is_empty() {
            self.address(out);
        }
    }

    fn address(&mut self, out: &mut Out) {
        for outgoing in self.outgoing.drain(..) {
            let (to, keeper, silences, message) = match outgoing {
                Outgoing::Offer { silences, batch } => {
                    let to = batch.statement.stream.to;
                    let waiters = self.replies.waiters(to, batch.statement.positions());
                    (to, None, silences, StreamMessage::Offer(batch, waiters))
                }
                Outgoing::Confirmation { to, positions, seal, proof } => {
                    let waiters = self.replies.waiters(to, positions);
                    (to, None, 0, StreamMessage::Confirmation(seal, proof, waiters))
                }
                Outgoing::Ask { to, silences, message } => (to, None, silences, message),
                Outgoing::Answer { to, message } => (to, self.speakers.get(&to), 0, message),
            };
            let envelope = Envelope { from: self.shard, to, run: out.run(), message };
            out.send_stream(keeper.copied(), silences, envelope);
        }
    }
}
