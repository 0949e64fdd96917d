//! What a leader does about effects. The parts decide, and this module connects them to the log,
//! the workers and the other keepers.

mod claims;
mod coordinator;
mod pacer;
mod queue;
mod senders;
#[cfg(test)]
mod tests;
mod timing;

use twinrun_proto::admin::ServiceQueue;
use twinrun_proto::client::Reply;
use twinrun_proto::disk::Damaged;
use twinrun_proto::effect::{ClaimReport, EffectKey, Fate, Unsent};
use twinrun_proto::{Incarnation, NodeId, Now, Sealed, ShardId};
use twinrun_scheduler::Scheduler;
use twinrun_shard::Tables;
use twinrun_shard::entry::{EffectStep, Item};

pub use self::claims::Claims;
use self::claims::{Action, Workers};
pub use self::coordinator::{Coordinator, Message};
use self::timing::AVOID_SENDER;
use super::Leader;
use crate::lane::{Asker, Context};
use crate::peer::Peer;

/// Roughly the encoded size of a step that holds no answer.
const STEP_BYTES: usize = 64;
const STEPS_PER_ITEM: usize = 1024;

impl Workers for Scheduler {
    fn pick_sender(&mut self, avoid: Option<NodeId>) -> Option<(NodeId, Incarnation)> {
        Scheduler::pick_sender(self, avoid)
    }

    fn is_gone(&mut self, worker: NodeId, incarnation: Incarnation) -> bool {
        Scheduler::is_gone(self, worker, incarnation)
    }
}

/// The time that effects go by: one that other machines bear out, if there is one.
pub fn now(cx: &Context) -> Now {
    Now { moment: cx.now.moment, wall: cx.wall() }
}

/// The item that logs a report, and roughly its size. There is none while no time is borne out.
fn report_item(cx: &Context, report: ClaimReport) -> Option<(Item, usize)> {
    let time = cx.scheduler.witnessed_time(cx.now)?;
    let bytes = if let Fate::Answered(answer) = &report.fate { answer.len() } else { 0 };
    Some((Item::Effects { time, steps: vec![EffectStep::Report(report)] }, bytes))
}

impl Leader {
    pub fn handle_claim_report(
        &mut self,
        cx: &mut Context,
        tables: &mut Tables,
        (worker, report): (NodeId, ClaimReport),
    ) -> Result<(), Damaged> {
        let is_sound = report.is_intact() && report.token.worker == worker;
        if !is_sound || report.fate == Fate::Unsent(Unsent::Corrupted) {
            tracing::warn!(is_sound, "a worker damaged an effect or its answer");
            cx.scheduler.distrust_sender(cx.now, worker, AVOID_SENDER.first);
        }
        // A report that is dropped here is asked for again, or brought by its worker.
        if is_sound
            && tables.get(&report.key)?.is_some_and(|row| row.is_news(&report))
            && let Some((item, bytes)) = report_item(cx, report)
        {
            self.proposal.push_sized(item, bytes);
        }
        Ok(())
    }

    /// A worker brings a report that no leader has acknowledged. It is logged even if it is not news,
    /// as the entry that made it old may itself not be committed.
    pub(super) fn handle_brought_report(
        &mut self,
        cx: &mut Context,
        asker: Asker,
        report: ClaimReport,
    ) {
        match Some(report).filter(ClaimReport::is_intact).and_then(|it| report_item(cx, it)) {
            None => cx.reply(asker, Reply::Garbled),
            Some((item, bytes)) => {
                if self.has_room_for_question(cx, asker) {
                    self.proposal.push_sized(item, bytes);
                    self.proposal.ask(asker, Item::Barrier);
                }
            }
        }
    }

    pub fn handle_effect_message(&mut self, cx: &mut Context, from: NodeId, message: Message) {
        match message {
            Message::Grant(grant) => {
                grant.open().iter().for_each(|it| self.claims.handle_grant(it))
            }
            Message::Demand(demand) => {
                let Some(demand) = demand.open() else { return };
                let (shard, policy) = (demand.shard, cx.view.policy(&demand.service));
                if let Some(grant) = self.coordinator.grant(cx.now.moment, policy, demand) {
                    cx.send(from, Peer::Effects(shard, Message::Grant(Sealed::new(grant))));
                }
            }
            Message::Results(service, results) => {
                let bad =
                    self.coordinator.compare_senders(cx.now.moment, service.clone(), &results);
                for (sender, pause) in bad {
                    let worker = cx.view.name_of(sender);
                    tracing::warn!(worker, %service, ?pause, "a sender fares far worse than its peers");
                    cx.broadcast(&Peer::AvoidSender(Sealed::new((sender, pause))));
                }
            }
        }
    }

    pub fn service_queues(&self, cx: &Context) -> Vec<ServiceQueue> {
        self.claims.status(cx.now.moment, &cx.view)
    }

    pub(super) fn review_effect(
        &mut self,
        cx: &Context,
        tables: &mut Tables,
        key: EffectKey,
    ) -> Result<(), Damaged> {
        self.claims.review(now(cx), key, tables.get(&key)?);
        Ok(())
    }

    pub(super) fn poll_effects(&mut self, cx: &mut Context) {
        let Some(time) = cx.scheduler.witnessed_time(cx.now) else { return };
        let (now, mut steps) = (Now { wall: time.at, ..cx.now }, Vec::new());
        for action in self.claims.poll(now, &cx.view, &mut cx.scheduler) {
            match action {
                Action::Log(step) => steps.push(step),
                Action::Worker(worker, message) => cx.send_to_worker(worker, message),
                Action::Coordinator(message, unanswered) => {
                    let directory = ShardId::DIRECTORY;
                    cx.send_to_leader(directory, unanswered, Peer::Effects(directory, message));
                }
            }
        }
        while !steps.is_empty() {
            let steps: Vec<_> = steps.drain(..steps.len().min(STEPS_PER_ITEM)).collect();
            let bytes = steps.len() * STEP_BYTES;
            self.proposal.push_sized(Item::Effects { time, steps }, bytes);
        }
    }
}
