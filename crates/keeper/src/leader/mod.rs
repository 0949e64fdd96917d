//! What a shard's leader does beyond Raft: it turns requests into log items, and acts on proofs.
//!
//! Nothing here is durable. A leader is built from the store when it takes office and dropped when
//! it resigns, and whoever waited on it asks the next one.

mod admission;
mod claims;
mod courier;
mod endings;
mod gate;
mod load;
mod operator;
mod proposal;
mod questions;
mod queues;
mod replies;
mod timers;

use std::collections::VecDeque;

use twinrun_proto::client::{Leadership, Reply};
use twinrun_proto::disk::Damaged;
use twinrun_proto::effect::Account;
use twinrun_proto::proof::{Concluded, Proof, Proven, Receipt};
use twinrun_proto::request::Request;
use twinrun_proto::time::WitnessedTime;
use twinrun_proto::worker::ToWorker;
use twinrun_proto::{Entity, InvocationId, Moment, NodeId, Seal, ShardId};

use self::claims::Claims;
use self::courier::Courier;
use self::load::Load;
pub use self::operator::describe_effect;
use self::proposal::Proposal;
use self::queues::Queues;
use self::replies::{Askers, Replies, answer_read};
use self::timers::Timers;
use crate::Map;
use crate::lane::{Asker, Context};
use crate::machine::entry::{Entry, Item};
use crate::machine::rows::SendKey;
use crate::machine::{Answer, Note, Said, Tables};
use crate::peer::Peer;
use crate::replica::Proofs;

pub struct Leader {
    proposal: Proposal,
    took_office: Moment,
    /// Clients' requests that are yet to be admitted or refused.
    arrivals: Vec<(Asker, InvocationId, Request)>,
    load: Load,
    queues: Queues,
    replies: Replies,
    courier: Courier,
    timers: Timers,
    claims: Claims,
    /// The keeper that last offered a send of each shard, and so gets the receipts.
    senders: Map<ShardId, NodeId>,
    /// Entities whose suspended invocation is to be tried again, and when.
    resumptions: VecDeque<(Moment, Entity)>,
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
            proposal.push(Item::Publish(Box::new((*cx.view).clone())));
        }
        let leader = Self {
            queues: Queues::load(cx, tables, shard, term)?,
            courier: Courier::load(cx, tables, &mut proposal)?,
            claims: Claims::load(cx, tables)?,
            took_office: cx.now.moment,
            arrivals: Vec::new(),
            load: Load::new(cx.config.tuning.open_invocations),
            replies: Replies::default(),
            timers: Timers::new(),
            senders: Map::default(),
            resumptions: VecDeque::new(),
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

    /// The work in hand. A send counts until it is received, so a slow receiver slows its senders.
    pub fn open(&self) -> usize {
        self.queues.open.len() + self.courier.moving()
    }

    pub fn load(&self) -> u32 {
        self.load.per_second()
    }

    pub fn is_busy(&self) -> bool {
        self.open() > 0 || !self.replies.is_empty()
    }

    pub fn handle_receipt(&mut self, cx: &mut Context, receipt: Proven<Receipt>) {
        if let Some(id) =
            self.courier.handle_receipt(cx, &mut self.proposal, &mut self.load, receipt)
        {
            self.replies.note_send_ended(cx, id, false);
        }
    }

    pub fn handle_refusal(&mut self, cx: &Context, send: SendKey, reason: String) {
        self.courier.handle_refusal(cx, &mut self.proposal, send, reason);
    }

    pub fn handle_new_leader(&mut self, cx: &mut Context, shard: ShardId) {
        self.courier.handle_new_leader(cx, shard);
    }

    pub fn handle_account(
        &mut self,
        cx: &mut Context,
        tables: &mut Tables,
        account: (NodeId, Account),
    ) -> Result<(), Damaged> {
        // An account dates the event on a tape. One that is dropped is asked for again.
        if !cx.is_wall_confirmed() {
            return Ok(());
        }
        self.claims.handle_account(cx, tables, &mut self.proposal, account)
    }

    /// Acts on timers. The slow ones rely on the heartbeat to wake the lane.
    pub fn poll(&mut self, cx: &mut Context, tables: &mut Tables) -> Result<(), Damaged> {
        while let Some((_, entity)) = self.resumptions.pop_front_if(|(at, _)| *at <= cx.now.moment)
        {
            self.queues.wake(entity);
        }
        self.load.poll(cx.now.moment, self.open());
        self.admit_arrivals(cx, tables)?;
        self.replies.poll(cx);
        self.courier.poll(cx, &mut self.proposal);
        if cx.is_wall_confirmed() {
            self.claims.poll(cx, tables, &mut self.proposal)?;
        }
        if let Some(time) = self.time_for_timers(cx) {
            self.timers.poll(time, tables, &mut self.proposal)?;
        }
        Ok(())
    }

    /// What is to be logged, each entry with roughly its size.
    pub fn take_entries(&mut self) -> Vec<(Entry, usize)> {
        self.proposal.take()
    }

    /// Every turn that was taken for the log must have been applied to `tables`.
    pub fn dispatch(&mut self, cx: &mut Context, tables: &mut Tables) -> Result<(), Damaged> {
        self.queues.dispatch(cx, tables)
    }

    pub fn next_wake(&self, cx: &Context) -> Moment {
        if !self.proposal.is_empty() || self.queues.has_ready() || !self.arrivals.is_empty() {
            return cx.now.moment;
        }
        let timers = self.time_for_timers(cx).and_then(|time| self.timers.wait(time));
        let timers = timers.map_or(Moment::NEVER, |wait| cx.now.moment + wait);
        let claims = if cx.is_wall_confirmed() { self.claims.next_wake() } else { Moment::NEVER };
        timers.min(claims)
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
        proofs.notes.into_iter().try_for_each(|note| self.note(cx, tables, note))
    }

    fn say(
        &mut self,
        cx: &mut Context,
        tables: &mut Tables,
        (said, seal, proof): (Said, Seal, Proof),
    ) -> Result<(), Damaged> {
        match said {
            Said::Concluded(statement) => {
                let Some(invocation) = self.queues.open.remove(&statement.id) else {
                    return Ok(());
                };
                if !invocation.is_suspended {
                    self.load.note_finished(cx.now.moment - invocation.queued);
                }
                let askers = invocation.askers.iter().map(|(asker, _)| *asker).collect();
                let entity = invocation.request.subject.entity;
                cx.meter.record(cx.now.moment, &entity, cx.now.moment - invocation.arrived);
                self.conclude(cx, tables, Proven { statement, proof }, (askers, Some(entity)))?;
            }
            Said::Send(request) => self.courier.carry(cx, request, proof),
            Said::Receipt(statement) => {
                let Receipt { from, position, .. } = statement;
                let id = InvocationId::of_send(from, self.proposal.shard, position);
                self.queues.open.remove(&id);
                self.tell_sender(cx, from, Peer::Receipt(Proven { statement, proof }));
            }
            Said::Claim(statement) => {
                cx.send_to_worker(
                    statement.token.worker,
                    ToWorker::Claim(Proven { statement, proof }),
                );
            }
            Said::View(view) => cx.publish_view((*view).into(), seal),
            Said::Answer(answer) => {
                let Some(asker) = self.proposal.questions.pop() else { return Ok(()) };
                match answer {
                    Answer::Reading(statement) => {
                        answer_read(cx, asker, Proven { statement, proof })
                    }
                    Answer::Unused(statement) => {
                        cx.reply(asker, Reply::Unused(Proven { statement, proof }))
                    }
                    Answer::Admin(answer) => cx.reply_admin(asker, *answer),
                    Answer::Concluded(statement) => {
                        self.conclude(
                            cx,
                            tables,
                            Proven { statement, proof },
                            ([asker].into(), None),
                        )?;
                    }
                }
            }
        }
        Ok(())
    }

    fn note(&mut self, cx: &mut Context, tables: &mut Tables, note: Note) -> Result<(), Damaged> {
        match note {
            Note::Refused { id, reason } => {
                if let Some(invocation) = self.queues.open.remove(&id) {
                    self.turn_away(cx, &invocation, &Reply::Garbled, reason);
                }
            }
            Note::Bounced(send) => {
                if let Some(id) = self.courier.drop_send(send) {
                    self.replies.note_send_ended(cx, id, true);
                }
            }
            Note::TimerSet(due) => self.timers.note_set(due),
            Note::TimerFired => self.timers.note_fired(),
            Note::Wake(entity) => self.queues.wake(entity),
            Note::Effect(key) => self.claims.review(cx, tables, key)?,
            Note::Notable(effect, what) => tracing::warn!(%effect, "{what}"),
            Note::Accounted(token) => self.claims.note_accounted(token),
            Note::Service { name, well } => self.claims.note_service(name, well),
        }
        Ok(())
    }

    fn conclude(
        &mut self,
        cx: &mut Context,
        tables: &mut Tables,
        outcome: Proven<Concluded>,
        to: (Askers, Option<Entity>),
    ) -> Result<(), Damaged> {
        self.replies.conclude(cx, tables, &mut self.courier, outcome, to)
    }

    /// A sender that is not known has not asked this leader, and will.
    fn tell_sender(&self, cx: &mut Context, shard: ShardId, message: Peer) {
        if let Some(keeper) = self.senders.get(&shard) {
            cx.send(*keeper, message);
        }
    }

    /// `None` while the shard is busy, so that a backlog of timers does not swamp it.
    fn time_for_timers(&self, cx: &Context) -> Option<WitnessedTime> {
        let has_room = self.open() < cx.config.tuning.open_invocations / 2;
        cx.scheduler.witnessed_time(cx.now).filter(|_| has_room)
    }
}
