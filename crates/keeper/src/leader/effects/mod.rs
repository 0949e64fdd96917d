//! What a leader does about effects. The parts decide, and this module connects them to the log,
//! the workers and the other keepers.

mod archive_gate;
mod claims;
mod coordinator;
mod lookups;
mod pacer;
mod queue;
mod ready;
mod senders;
#[cfg(test)]
mod tests;
mod timing;
mod unarchived;

use std::sync::Arc;

use bytes::Bytes;
use twinrun_proto::client::Reply;
use twinrun_proto::disk::Damaged;
use twinrun_proto::effect::{Claim, ClaimReport, EffectKey, Fate, Unsent};
use twinrun_proto::proof::Proven;
use twinrun_proto::view::View;
use twinrun_proto::worker::ToWorker;
use twinrun_proto::{Entity, Incarnation, Moment, Name, NodeId, Now, Sealed, ShardId};
use twinrun_scheduler::{Issuer, Scheduler, Shortage};
use twinrun_shard::entry::{EffectStep, Item};
use twinrun_shard::split::{Phase, SplittingKey};
use twinrun_shard::{AttemptResult, Portion, Tables};

pub use self::claims::Backlog;
use self::claims::{Action, Claims, Workers};
use self::coordinator::Coordinator;
use self::lookups::LookupSchedule;
use self::timing::{AVOID_SENDER, GATHER_FOR, GATHER_FROM_RATE, IN_FLIGHT_LAPSES};
use super::context::Context;
use super::proposal::Proposal;
use crate::asker::Asker;
use crate::env::Env;
use crate::out::Out;
use crate::peer::Peer;
use crate::peer::effects::EffectMessage;

/// Roughly the encoded size of a step that holds no answer.
const STEP_BYTES: usize = 64;
const STEPS_PER_ITEM: usize = 1024;
const LOADED_AT_A_TIME: usize = 4096;

impl Workers for Scheduler {
    fn pick_sender(
        &mut self,
        entity: &Entity,
        issuer: Option<Issuer>,
        avoid: Option<NodeId>,
    ) -> Result<(NodeId, Incarnation), Shortage> {
        Scheduler::pick_sender(self, entity, issuer, avoid)
    }

    fn check_sender(&mut self, worker: NodeId, incarnation: Incarnation) -> Result<(), Shortage> {
        Scheduler::check_sender(self, worker, incarnation)
    }

    fn is_gone(&mut self, worker: NodeId, incarnation: Incarnation) -> bool {
        Scheduler::is_gone(self, worker, incarnation)
    }

    fn is_down(&self, worker: NodeId) -> bool {
        Scheduler::is_down(self, worker)
    }
}

/// The time that effects go by: one that other machines bear out, if there is one.
fn now(env: &Env) -> Now {
    Now { moment: env.now.moment, wall: env.wall() }
}

/// The phase of the split that this shard is the parent of.
fn phase(tables: &mut Tables) -> Result<Option<Phase>, Damaged> {
    Ok(tables.get(&SplittingKey)?.map(|it| it.phase))
}

/// The item that logs a report, and roughly its size. It needs no time that other machines bear out,
/// or the last worker to stop could not pass its answers on.
fn report_item(env: &Env, report: ClaimReport) -> (Item, usize) {
    let bytes = if let Fate::Answered(answer) = &report.fate { answer.len() } else { 0 };
    match env.witnessed {
        Some(time) => (Item::Effects { time, steps: vec![EffectStep::Report(report)] }, bytes),
        None => (Item::UndatedReport(report), bytes),
    }
}

/// A worker brings a report that no leader has acknowledged. It is logged even if it is not news,
/// as the entry that made it old may itself not be committed.
pub fn handle_brought_report(
    env: &Env,
    asker: Asker,
    report: ClaimReport,
    proposal: &mut Proposal,
    out: &mut Out,
) {
    match Some(report).filter(ClaimReport::is_intact).map(|it| report_item(env, it)) {
        None => out.reply(asker, Reply::Garbled),
        Some((item, bytes)) => {
            if proposal.questions.admit(env, asker, 0, out) {
                proposal.push_sized(item, bytes);
                proposal.push(Item::Barrier);
            }
        }
    }
}

pub struct Effects {
    pub claims: Claims,
    lookups: LookupSchedule,
    /// With the policies that this leader follows.
    pub view: Arc<View>,
    /// Only the directory's leader is sent work for it.
    coordinator: Coordinator,
    /// The raw key after which rows are yet to be read.
    loading: Option<Bytes>,
    /// Set while this leader answers for claims that a split has moved, to when it will stop.
    counts_moved_until: Option<Moment>,
    /// The keeper that passed on the latest grant, and so has a link to the coordinator.
    via: Option<NodeId>,
    /// Only an inline effect, which holds its entity, is claimed before this.
    gathers_until: Moment,
}

impl Effects {
    pub fn load(
        env: &Env,
        shard: ShardId,
        term: u64,
        tables: &mut Tables,
    ) -> Result<Self, Damaged> {
        let has_released = matches!(
            phase(tables)?,
            Some(Phase::Draining { .. } | Phase::Adopting { .. } | Phase::Adopted)
        );
        let mut effects = Self {
            claims: Claims::new(shard, term),
            lookups: LookupSchedule::default(),
            view: env.view.clone(),
            coordinator: Coordinator::new(env.now.moment),
            loading: Some(Bytes::new()),
            counts_moved_until: has_released.then_some(Moment::NEVER),
            via: None,
            gathers_until: Moment::default(),
        };
        effects.claims.archive.archiving = env.config.archiving;
        effects.follow_rows(env, tables).map(|()| effects)
    }

    /// Reads the next portion of the rows, and lets go of those that a split has moved.
    pub fn follow_rows(&mut self, env: &Env, tables: &mut Tables) -> Result<(), Damaged> {
        let now = now(env);
        if let Some(after) = self.loading.take() {
            let Portion { rows, foreign, next } =
                tables.portion::<EffectKey>(&after, LOADED_AT_A_TIME)?;
            for row in foreign.iter().filter(|_| self.counts_moved_until.is_some()) {
                self.claims.note_moved(now.moment, row);
            }
            rows.iter().for_each(|(_, row)| self.lookups.review(now, row.key, Some(row)));
            self.claims.load(now, rows.into_iter().map(|(_, row)| row), next.is_none());
            self.loading = next;
        }
        match self.counts_moved_until {
            Some(Moment::NEVER) if matches!(phase(tables)?, None | Some(Phase::Adopted)) => {
                self.counts_moved_until = Some(now.moment + IN_FLIGHT_LAPSES);
            }
            Some(until) if until <= now.moment => {
                self.counts_moved_until = None;
                self.claims.forget_moved();
            }
            _ => {}
        }
        Ok(())
    }

    /// `is_passed_on` says that `from` is not the keeper that made the message.
    pub fn handle_message(
        &mut self,
        env: &Env,
        (from, is_passed_on): (NodeId, bool),
        message: EffectMessage,
        out: &mut Out,
    ) {
        match message {
            EffectMessage::Grant(grant) => {
                self.via = is_passed_on.then_some(from);
                grant.open().iter().for_each(|it| self.claims.handle_grant(it))
            }
            EffectMessage::Demand(demand) => {
                let Some(demand) = demand.open() else { return };
                let (shard, policy) = (demand.shard, env.view.policy(&demand.service));
                if policy.max_in_flight.is_some() {
                    let slots = &env.view.slots;
                    let shards = slots.shards().filter(|it| slots.range_of(*it).is_some());
                    for (silent, polls) in
                        self.coordinator.poll(env.now.moment, &demand.service, shards)
                    {
                        let poll = EffectMessage::Poll(demand.service.clone());
                        out.send_to_leader(silent, polls, Peer::Effects(silent, poll));
                    }
                }
                if let Some(grant) = self.coordinator.grant(env.now.moment, policy, demand) {
                    out.send(from, Peer::Effects(shard, EffectMessage::Grant(Sealed::new(grant))));
                }
            }
            EffectMessage::Poll(service) => self.claims.handle_poll(env.now.moment, &service),
            EffectMessage::Results(service, results) => {
                let bad =
                    self.coordinator.compare_senders(env.now.moment, service.clone(), &results);
                for (sender, pause) in bad {
                    let worker = env.view.name_of(sender);
                    tracing::warn!(worker, %service, ?pause, "a sender fares far worse than its peers");
                    out.broadcast(&Peer::AvoidSender(Sealed::new((sender, pause))));
                }
            }
        }
    }

    pub fn handle_claim_report(
        &mut self,
        cx: &mut Context,
        scheduler: &mut Scheduler,
        worker: NodeId,
        report: ClaimReport,
    ) -> Result<(), Damaged> {
        let is_sound = report.is_intact() && report.token.worker == worker;
        if !is_sound || report.fate == Fate::Unsent(Unsent::Corrupted) {
            tracing::warn!(is_sound, "a worker damaged an effect or its answer");
            scheduler.distrust_sender(cx.env.now, worker, AVOID_SENDER.first);
        }
        // A report that is dropped here is asked for again, or brought by its worker.
        if is_sound
            && let Some(row) = cx.tables.get(&report.key)?.filter(|row| row.is_news(&report))
        {
            if let Fate::Answered(answer) = &report.fate {
                self.claims.note_answer(cx.now(), &self.view, &row, answer);
            }
            let (item, bytes) = report_item(cx.env, report);
            cx.proposal.push_sized(item, bytes);
        }
        Ok(())
    }

    /// Gives a claim to its worker, unless it must wait for the archive.
    pub fn let_out(&mut self, cx: &mut Context, claim: Proven<Claim>) {
        if let Some(claim) = self.claims.hold(cx.now(), &self.view, claim) {
            cx.out.send_to_worker(claim.statement.token.worker, ToWorker::Claim(claim));
        }
    }

    pub fn note_attempt(
        &mut self,
        cx: &mut Context,
        service: Name,
        sender: NodeId,
        result: AttemptResult,
    ) {
        cx.out.counters.effects_taken += u64::from(result == AttemptResult::Succeeded);
        cx.out.counters.effects_refused += u64::from(result == AttemptResult::Refused);
        self.claims.note_attempt(cx.now(), &service, sender, result);
        match result {
            AttemptResult::Busy(_) | AttemptResult::Failed { .. } => {
                cx.out.meter.record_failed_effect(service)
            }
            _ => cx.out.meter.record_answered_effect(service),
        }
    }

    pub fn review(
        &mut self,
        env: &Env,
        key: EffectKey,
        tables: &mut Tables,
    ) -> Result<(), Damaged> {
        let row = tables.get(&key)?;
        self.lookups.review(now(env), key, row.as_ref());
        self.claims.review(now(env), key, row);
        Ok(())
    }

    pub fn next_wake(&self, env: &Env) -> Moment {
        if self.loading.is_some() {
            return env.now.moment;
        }
        let steps = env.witnessed.map_or(Moment::NEVER, |_| {
            let due = self.claims.next_wake(&self.view).min(self.lookups.next_wake(&self.view));
            due.max(self.rests_until())
        });
        steps.min(self.counts_moved_until.unwrap_or(Moment::NEVER))
    }

    /// Call this after each poll.
    pub fn rest_if_busy(&mut self, now: Moment, per_second: u32) {
        if per_second >= GATHER_FROM_RATE && now >= self.gathers_until {
            self.gathers_until = now + GATHER_FOR;
        }
    }

    fn rests_until(&self) -> Moment {
        if self.claims.has_inline_ready() { Moment::default() } else { self.gathers_until }
    }

    pub fn poll(
        &mut self,
        env: &Env,
        scheduler: &mut Scheduler,
        proposal: &mut Proposal,
        out: &mut Out,
    ) {
        let is_due = env.now.moment >= self.rests_until();
        let Some(time) = env.witnessed.filter(|_| is_due) else { return };
        let (now, mut steps) = (Now { wall: time.at, ..env.now }, Vec::new());
        scheduler.advance_clock(env.now);
        for action in self.claims.poll(now, &self.view, scheduler) {
            match action {
                Action::Log(step) => steps.push(step),
                Action::Worker(worker, message) => out.send_to_worker(worker, message),
                Action::Coordinator(message, unanswered) => {
                    let directory = ShardId::DIRECTORY;
                    let message = Peer::Effects(directory, message);
                    self.via.take_if(|_| unanswered > 0);
                    match self.via {
                        Some(via) => out.send(via, message),
                        None => out.send_to_leader(directory, unanswered, message),
                    }
                }
            }
        }
        steps.extend(self.lookups.take_due(now.moment, &self.view).map(EffectStep::LookUp));
        while !steps.is_empty() {
            let steps: Vec<_> = steps.drain(..steps.len().min(STEPS_PER_ITEM)).collect();
            let bytes = steps.len() * STEP_BYTES;
            proposal.push_sized(Item::Effects { time, steps }, bytes);
        }
    }
}
