//! What a shard's leader does beyond Raft: it turns requests into log items, and acts on proofs.
//!
//! Nothing here is durable. A leader is built from the store when it takes office and dropped when
//! it resigns, and whoever waited on it asks the next one.

mod action;
mod admission;
mod awaited;
mod effects;
mod endings;
mod guesses;
mod hot_slots;
mod inbox;
mod inquiries;
mod invocation;
mod listing;
mod load;
mod operator;
mod outbox;
mod proposal;
mod questions;
mod queue;
mod queues;
mod replies;
mod runs;
mod splitter;
mod timers;
mod timing;

use std::collections::VecDeque;

use rand::Rng;
use twinrun_proto::activity::Meter;
use twinrun_proto::client::{Leadership, Reply};
use twinrun_proto::disk::Damaged;
use twinrun_proto::effect::EffectKey;
use twinrun_proto::proof::{Proof, Proven};
use twinrun_proto::request::Request;
use twinrun_proto::stream::Epoch;
use twinrun_proto::time::WitnessedTime;
use twinrun_proto::worker::ToWorker;
use twinrun_proto::{Entity, InvocationId, Moment, NodeId, Seal, ShardId};

use twinrun_scheduler::RunEnded;

use self::action::Action;
pub use self::action::StreamMessage;
pub use self::effects::Message as EffectMessage;
use self::effects::{Claims, Coordinator};
use self::inbox::Inbox;
use self::inquiries::Inquiries;
use self::load::Load;
use self::outbox::Outbox;
use self::proposal::Proposal;
use self::queues::Queues;
use self::replies::{Known, Owed, Replies, Sinks};
use self::splitter::{Splitter, Surroundings};
use self::timers::Timers;
use crate::Map;
use crate::lane::{Asker, Context};
use crate::machine::entry::{Entry, Item};
use crate::machine::rows::OutstandingKey;
use crate::machine::sends::{SendNote, is_pending};
use crate::machine::{Answer, Applied, Note, Said, Tables};
use crate::peer::Peer;
use crate::replica::Proofs;

pub struct Leader {
    proposal: Proposal,
    took_office: Moment,
    /// For the directory: the version of the newest view that its log is known to hold.
    published: u64,
    /// Clients' requests that are yet to be admitted or refused.
    arrivals: Vec<(Asker, InvocationId, Request)>,
    load: Load,
    queues: Queues,
    replies: Replies,
    outbox: Outbox,
    inquiries: Inquiries,
    inbox: Inbox,
    /// What the parts have asked to be sent.
    actions: Vec<Action>,
    timers: Timers,
    splitter: Splitter,
    claims: Claims,
    /// Only the directory's leader is sent work for it.
    coordinator: Coordinator,
    /// The keeper that last spoke for each shard, and so gets the answers.
    senders: Map<ShardId, NodeId>,
    /// Entities whose suspended invocation is to be tried again, and when.
    resumptions: VecDeque<(Moment, Entity)>,
    /// Runs that wait for the proofs of their guesses, in the order of their deadlines.
    held_runs: Vec<(Moment, RunEnded)>,
    /// The last entry whose batches are announced.
    announced: u64,
}

impl Leader {
    pub fn take_office(
        cx: &mut Context,
        tables: &mut Tables,
        shard: ShardId,
        term: u64,
    ) -> Result<Self, Damaged> {
        let mut proposal = Proposal::new(shard, term);
        if shard == ShardId::DIRECTORY {
            proposal.push(Item::Publish(Box::new((*cx.view).clone()), cx.view_seal));
        }
        let (epoch, limit) =
            (Epoch(cx.rng.random_range(1..=u64::MAX)), cx.config.tuning.open_invocations);
        let leader = Self {
            queues: Queues::load(cx.now.moment, tables, (shard, term), limit)?,
            outbox: Outbox::load(epoch, tables, &mut proposal)?,
            inquiries: Inquiries::load(tables)?,
            inbox: Inbox::new(),
            actions: Vec::new(),
            claims: Claims::new(effects::now(cx), shard, term, tables.all::<EffectKey>()?),
            coordinator: Coordinator::new(cx.now.moment),
            took_office: cx.now.moment,
            published: cx.view.version,
            arrivals: Vec::new(),
            load: Load::new(limit),
            replies: Replies::new(cx.config.faults.clone()),
            timers: Timers::new(),
            splitter: Splitter::load(cx.now.moment, shard, tables)?,
            senders: Map::default(),
            resumptions: VecDeque::new(),
            held_runs: Vec::new(),
            announced: 0,
            proposal,
        };
        tracing::info!(%shard, term, "a leader takes office");
        cx.counters.elections += 1;
        cx.announce(Leadership { shard, term, leader: cx.config.node });
        Ok(leader)
    }

    pub fn resign(self, cx: &mut Context) {
        cx.scheduler.cancel(self.proposal.shard);
    }

    /// The work in hand. A call counts until it is answered, so a slow receiver slows its senders.
    pub fn open(&self) -> usize {
        self.queues.open.calls() + self.replies.counted()
    }

    pub fn load(&self) -> u32 {
        self.load.per_second()
    }

    pub fn is_busy(&self) -> bool {
        self.queues.open.len() > 0 || !self.replies.is_empty()
    }

    pub fn handle_stream(
        &mut self,
        cx: &mut Context,
        tables: &mut Tables,
        (from, keeper): (ShardId, NodeId),
        message: StreamMessage,
    ) -> Result<(), Damaged> {
        let Self { proposal, load, actions, outbox, inbox, queues, .. } = self;
        let now = cx.now.moment;
        self.senders.insert(from, keeper);
        match message {
            StreamMessage::Announcement(_)
            | StreamMessage::Offer(..)
            | StreamMessage::Inquiry(_)
                if cx.is_disk_full => {}
            StreamMessage::Announcement(batch) => batch
                .open()
                .into_iter()
                .for_each(|batch| inbox.handle_announcement(now, batch, queues)),
            StreamMessage::Offer(batch, waiters) => {
                inbox.handle_offer(now, (batch, waiters), (tables, queues), proposal, actions)?
            }
            StreamMessage::Inquiry(sends) => inbox.handle_inquiry(sends, tables, proposal)?,
            StreamMessage::Receipt(receipt, told)
                if receipt.statement.stream.from == proposal.shard
                    && receipt.is_valid(receipt.statement.stream.to) =>
            {
                let committed = (receipt.statement.stream.to, &receipt.statement.committed);
                outbox.handle_receipt(now, &receipt, proposal);
                self.inquiries.note_committed(committed.0, committed.1);
                if outbox.is_current(&receipt.statement) {
                    let sinks = Sinks { proposal, load, actions };
                    self.replies.note_ended(now, committed, Some((&receipt, &told)), sinks);
                }
            }
            StreamMessage::Report(report) if report.is_valid(report.proof.place.shard) => {
                outbox.handle_report(report, proposal)
            }
            StreamMessage::Gap(stream) => outbox.handle_gap(stream, actions),
            StreamMessage::Receipt(..) | StreamMessage::Report(_) => {
                tracing::warn!(shard = %proposal.shard, "a receipt fails its proof");
            }
        }
        self.perform(cx);
        Ok(())
    }

    pub fn handle_new_leader(&mut self, cx: &mut Context, shard: ShardId) {
        self.senders.remove(&shard);
        self.outbox.handle_new_leader(shard, &mut self.proposal, &mut self.actions);
        self.perform(cx);
    }

    /// Acts on timers. The slow ones rely on the heartbeat to wake the lane.
    pub fn poll(&mut self, cx: &mut Context, tables: &mut Tables) -> Result<(), Damaged> {
        while let Some((_, entity)) = self.resumptions.pop_front_if(|(at, _)| *at <= cx.now.moment)
        {
            self.queues.wake(entity);
        }
        // Only after lost commits can another keeper have a newer view than the directory.
        if self.proposal.shard == ShardId::DIRECTORY && cx.view.version > self.published {
            self.published = cx.view.version;
            self.proposal.push(Item::Publish(Box::new((*cx.view).clone()), cx.view_seal));
        }
        self.load.poll(cx.now.moment, self.open());
        self.admit_arrivals(cx, tables)?;
        self.poll_held_runs(cx)?;
        let now = cx.now.moment;
        self.replies.poll(now);
        self.outbox.poll(now, &mut self.proposal);
        self.inquiries.poll(now, &cx.view.slots, tables, &mut self.actions)?;
        self.inbox.poll(now, tables, &mut self.queues)?;
        let (view, tuning, outbox) = (&cx.view, &cx.config.tuning, &self.outbox);
        let it =
            Surroundings { now, view, tuning, threads: cx.config.router.lanes().len(), outbox };
        self.splitter.poll(&it, tables, (&mut self.proposal, &mut self.actions))?;
        self.proposal.accept_overdue(now);
        self.perform(cx);
        self.poll_effects(cx);
        if let Some(time) = self.time_for_timers(cx) {
            self.timers.poll(time, tables, &mut self.proposal)?;
        }
        Ok(())
    }

    /// What is to be logged, each entry with roughly its size.
    pub fn take_entries(&mut self) -> Vec<(Entry, usize)> {
        if self.splitter.has_released() {
            return Vec::new();
        }
        self.splitter.close(&mut self.proposal);
        self.proposal.take()
    }

    /// Whether a split has changed the shard's slots. This leader's queues are then of no use, and it
    /// must make way for a new term.
    pub fn is_outdated(&self, tables: &mut Tables) -> Result<bool, Damaged> {
        self.splitter.is_outdated(tables)
    }

    /// Announces the batches of the entries that have been applied since the last call.
    pub fn announce(&mut self, cx: &mut Context, unproven: &VecDeque<Applied>) {
        for applied in unproven.range(unproven.partition_point(|it| it.index <= self.announced)..) {
            self.announced = applied.index;
            for said in &applied.said {
                if let Said::Batch(batch) = said {
                    self.outbox.announce(batch, &mut self.actions);
                }
            }
        }
        self.perform(cx);
    }

    /// Every turn that was taken for the log must have been applied to `tables`.
    pub fn dispatch(&mut self, cx: &mut Context, tables: &mut Tables) -> Result<(), Damaged> {
        self.queues.dispatch(&mut cx.scheduler, cx.now.moment, tables)
    }

    pub fn next_wake(&self, cx: &Context) -> Moment {
        if self.queues.has_ready() || !self.arrivals.is_empty() {
            return cx.now.moment;
        }
        let timers = self.time_for_timers(cx).and_then(|time| self.timers.wait(time));
        let timers = timers.map_or(Moment::NEVER, |wait| cx.now.moment + wait);
        let claims =
            if cx.is_wall_confirmed() { self.claims.next_wake(&cx.view) } else { Moment::NEVER };
        let now = cx.now.moment;
        let receiving = self.inbox.next_wake(now).min(self.proposal.next_wake(now));
        let sending = self.outbox.next_wake().min(self.inquiries.next_wake(now));
        let held =
            self.held_runs.iter().fold(Moment::NEVER, |wake, (deadline, _)| wake.min(*deadline));
        timers.min(claims).min(held).min(receiving).min(sending).min(self.splitter.next_wake())
    }

    /// Lets out what a proven entry gave rise to.
    pub fn act_on(
        &mut self,
        cx: &mut Context,
        tables: &mut Tables,
        proofs: Proofs,
    ) -> Result<(), Damaged> {
        for proven in proofs.said {
            self.say(cx, tables, proven)?;
        }
        proofs.notes.into_iter().try_for_each(|note| self.note(cx, tables, note))?;
        self.perform(cx);
        Ok(())
    }

    fn say(
        &mut self,
        cx: &mut Context,
        tables: &mut Tables,
        (said, seal, proof): (Said, Seal, Proof),
    ) -> Result<(), Damaged> {
        match said {
            Said::Concluded(statement) => {
                let Some(invocation) = self.queues.close(statement.id) else {
                    return Ok(());
                };
                if !invocation.is_suspended {
                    self.load.note_finished(cx.now.moment - invocation.queued);
                }
                let caller =
                    invocation.askers.first().and_then(|(asker, _)| cx.callers.name(*asker));
                invocation.record_stages(&mut cx.meter, cx.now.moment);
                let askers = invocation.askers.iter().map(|(asker, _)| *asker).collect();
                let entity = invocation.request.subject.entity;
                self.splitter.note_invocation(&entity);
                cx.meter.record(cx.now.moment, &entity, cx.now.moment - invocation.arrived);
                let owed = Owed { outcome: Proven { statement, proof }, entity, askers };
                self.replies.conclude(cx.now.moment, owed, caller, &mut self.actions);
            }
            Said::Batch(statement) => {
                let batch = Proven { statement, proof };
                self.outbox.offer(cx.now.moment, batch, &mut self.proposal, &mut self.actions);
            }
            Said::Receipt(statement) => {
                self.inbox.give_receipt(Proven { statement, proof }, &cx.callers, &mut self.actions)
            }
            Said::Report(report) => {
                let to = cx.view.shard_of(&report.send.from);
                let message = StreamMessage::Report(Box::new(Proven { statement: *report, proof }));
                self.actions.push(Action::Answer { to, message });
            }
            Said::Claim(statement) => {
                cx.send_to_worker(
                    statement.token.worker,
                    ToWorker::Claim(Proven { statement, proof }),
                );
            }
            Said::View(view) => {
                self.published = self.published.max(view.version);
                cx.publish_view((*view).into(), seal)
            }
            Said::Answer(answer) => {
                let Some(asker) = self.proposal.questions.pop() else { return Ok(()) };
                match answer {
                    Answer::Reading(statement) => self
                        .actions
                        .push(self.replies.answer_read(asker, Proven { statement, proof })),
                    Answer::Unused(statement) => {
                        cx.reply(asker, Reply::Unused(Proven { statement, proof }))
                    }
                    Answer::Admin(answer) => cx.reply_admin(asker, *answer),
                    Answer::Concluded(entity, statement) => {
                        let outcome = Proven { statement, proof };
                        let owed = Owed { outcome, entity, askers: [asker].into() };
                        self.repeat(cx.now.moment, tables, owed)?;
                    }
                }
            }
        }
        Ok(())
    }

    fn note(&mut self, cx: &mut Context, tables: &mut Tables, note: Note) -> Result<(), Damaged> {
        match note {
            Note::Send(note) => self.note_send(cx.now.moment, &mut cx.meter, tables, note)?,
            Note::TimerSet(due) => self.timers.note_set(due),
            Note::TimerFired => self.timers.note_fired(),
            Note::Wake(entity) => self.queues.wake(entity),
            Note::Effect(key) => self.review_effect(cx, tables, key)?,
            Note::Notable(effect, what) => tracing::warn!(%effect, "{what}"),
            Note::Reported(token) => self.claims.note_reported(token),
            Note::Attempted { service, sender, result } => {
                self.claims.note_attempt(cx.now.moment, &service, sender, result);
            }
            Note::Withdrawn { id, reason } => {
                if self.queues.open.contains(id) {
                    self.turn_away(cx, id, &Reply::Unavailable { message: reason.clone() }, reason);
                }
            }
        }
        Ok(())
    }

    fn note_send(
        &mut self,
        now: Moment,
        meter: &mut Meter,
        tables: &mut Tables,
        note: SendNote,
    ) -> Result<(), Damaged> {
        let Self { proposal, load, actions, .. } = self;
        match note {
            SendNote::Settled { to, positions } => {
                self.inquiries.note_settled(to, &positions);
                let sinks = Sinks { proposal, load, actions };
                self.replies.note_ended(now, (to, &positions), None, sinks);
            }
            SendNote::Outstanding(send) => self.inquiries.note_outstanding(send),
            SendNote::Restated(to) => self.outbox.note_restated(to, proposal),
            SendNote::Ended(send) => {
                if let Some(ended) = self.queues.close(send.invocation()) {
                    self.splitter.note_invocation(&ended.request.subject.entity);
                    ended.record_stages(meter, now);
                }
                self.inbox.note_ended(send);
            }
            SendNote::Parked(send) => {
                self.queues.close(send.invocation());
                self.inbox.note_parked(now, send, tables)?;
            }
            SendNote::Retry(entity) => self.inbox.retry_now(now, &entity),
        }
        Ok(())
    }

    fn repeat(&mut self, now: Moment, tables: &mut Tables, owed: Owed) -> Result<(), Damaged> {
        let Self { proposal, load, actions, outbox, inquiries, replies, .. } = self;
        let known = |send: OutstandingKey| {
            let receipt = outbox.latest_receipt(send.to);
            Ok(match receipt.filter(|it| it.statement.committed.contains(send.position)) {
                Some(receipt) => Known::Committed(receipt),
                None if is_pending(tables, send)? => {
                    inquiries.hurry(send);
                    Known::Pending
                }
                None => Known::Settled,
            })
        };
        replies.repeat(now, owed, known, Sinks { proposal, load, actions })
    }

    fn perform(&mut self, cx: &mut Context) {
        let from = self.proposal.shard;
        for action in self.actions.drain(..) {
            match action {
                Action::Reply(asker, reply) => cx.reply(asker, reply),
                Action::Receipt(askers, receipt) => cx.give_receipt(askers, &receipt),
                Action::Offer { silences, batch } => {
                    let (to, waiters) =
                        (batch.statement.stream.to, self.replies.waiters(&batch.statement));
                    let message = StreamMessage::Offer(batch, waiters);
                    cx.send_to_leader(to, silences, Peer::Stream { from, to, message })
                }
                Action::Change(silences, change) => {
                    let message = Peer::Change { number: u64::MAX, change };
                    cx.send_to_leader(ShardId::DIRECTORY, silences, message)
                }
                Action::Ask { to, silences, message } => {
                    cx.send_to_leader(to, silences, Peer::Stream { from, to, message })
                }
                Action::Answer { to, message } => match self.senders.get(&to) {
                    Some(keeper) => cx.send(*keeper, Peer::Stream { from, to, message }),
                    None => cx.send_to_leader(to, 0, Peer::Stream { from, to, message }),
                },
            }
        }
    }

    /// `None` while the shard is busy, so that a backlog of timers does not swamp it.
    fn time_for_timers(&self, cx: &Context) -> Option<WitnessedTime> {
        let has_room = self.open() < cx.config.tuning.open_invocations / 2;
        cx.scheduler.witnessed_time(cx.now).filter(|_| has_room)
    }
}
