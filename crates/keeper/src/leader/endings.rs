//! What a leader does when a run or a prelude comes back from the scheduler.

use std::time::Duration;

use twinrun_proto::client::Reply;
use twinrun_proto::disk::Damaged;
use twinrun_proto::fault::FaultKind;
use twinrun_proto::outcome::Ending;
use twinrun_proto::request::Origin;
use twinrun_proto::{InvocationId, limits};

use super::Leader;
use super::queues::Invocation;
use crate::lane::Context;
use crate::machine::entry::{Item, Turn, Witnesses};
use crate::machine::rows::SendKey;
use crate::peer::Peer;
use twinrun_scheduler::{Agreed, Crew, Ended, PreludeEnd, Retry, RunEnded, Stop, Ticket};

/// The pause before a suspended invocation that asked to be tried again is.
const RESUME_AFTER: Duration = Duration::from_millis(250);
/// How long it may keep asking, while it holds its entity, before its effects are orphaned.
const RESUME_FOR: Duration = Duration::from_secs(300);

impl Leader {
    pub fn handle_ended(&mut self, cx: &mut Context, ended: Ended) -> Result<(), Damaged> {
        match ended {
            Ended::Run(run) if run.ticket.term == self.proposal.term => self.run_ended(cx, run)?,
            Ended::Prelude(ticket, end) if ticket.term == self.proposal.term => {
                if let Some(id) = self.queues.take_prelude(ticket) {
                    self.prelude_ended(cx, id, end);
                }
            }
            Ended::Waited(retry) if retry.ticket.term == self.proposal.term => {
                self.requeue(cx, retry)
            }
            _ => {}
        }
        Ok(())
    }

    fn requeue(&mut self, cx: &mut Context, Retry { id, arrived, .. }: Retry) {
        if self.queues.open.get(&id).is_some_and(|open| open.arrived == arrived)
            && let Some(mut invocation) = self.queues.dismiss(id)
        {
            // Its wait says nothing of how loaded the shard is.
            invocation.queued = cx.now.moment;
            self.queues.admit(cx, id, *invocation);
        }
    }

    fn prelude_ended(&mut self, cx: &mut Context, id: InvocationId, end: PreludeEnd) {
        match end {
            PreludeEnd::Recorded { by, tape } => {
                self.queues.finish_prelude(cx.now.moment, id, by, tape)
            }
            PreludeEnd::Fatal(message) => self.fail(cx, id, message),
            PreludeEnd::Abandoned | PreludeEnd::Casualty => {
                self.count_abandoned(cx, &[id], matches!(end, PreludeEnd::Casualty));
                self.queues.start_prelude(cx, id);
            }
        }
    }

    fn run_ended(&mut self, cx: &mut Context, run: RunEnded) -> Result<(), Damaged> {
        let RunEnded { ticket, attempt, build, crew, agreed, stop } = run;
        let Some((entity, ids)) = self.queues.take_run(ticket) else { return Ok(()) };
        let witnesses = Witnesses { attempt, build, crew };
        let (done, mut untried) = ids.split_at(agreed.len());
        for (id, agreed) in done.iter().zip(agreed) {
            self.step_agreed(cx, *id, &witnesses, agreed)?;
        }
        let mut stopped_after =
            (stop == Stop::Together && !untried.is_empty()).then_some(done.len());
        match (stop, untried.split_first()) {
            (Stop::Diverged, Some((id, rest))) => {
                let goes_next =
                    self.charge_retry(cx, *id, witnesses.crew) && self.may_retry(cx, ticket, *id);
                untried = if goes_next { untried } else { rest };
                // The steps behind a divergence are run for nothing, so runs shrink where it recurs.
                stopped_after = (!goes_next).then_some(done.len());
            }
            (Stop::Shed(count), _) => {
                for id in untried.split_off(..count).unwrap_or_default() {
                    self.shed(cx, *id);
                }
            }
            (Stop::Fatal(message), Some((id, rest))) => {
                self.fail(cx, *id, message);
                untried = rest;
            }
            (stop @ (Stop::Abandoned | Stop::Casualty), _) => {
                self.count_abandoned(cx, untried, stop == Stop::Casualty);
            }
            _ => {}
        }
        self.queues.end_run(entity, untried, stopped_after);
        Ok(())
    }

    fn step_agreed(
        &mut self,
        cx: &mut Context,
        id: InvocationId,
        witnesses: &Witnesses,
        Agreed { mut outcome, uncommitted, attestations }: Agreed,
    ) -> Result<(), Damaged> {
        let invocation = self.invocation(id);
        cx.scheduler.note_agreed(&invocation.request);
        let mut request = None;
        match uncommitted.map(|ending| *ending) {
            None => cx.counters.committed += 1,
            Some(Ending::Decline { .. }) => cx.counters.declined += 1,
            Some(Ending::Fail { .. }) => cx.counters.failed += 1,
            Some(Ending::Rule(_)) => {}
            Some(Ending::Suspend { .. }) => {
                (invocation.is_suspended, invocation.prelude) = (true, None);
                request = Some(Box::new(invocation.request.clone()));
            }
            Some(Ending::BadInput { what }) => {
                return Err(Damaged(format!("every copy was given a bad {what}")));
            }
            Some(unlogged) => {
                self.end_without_outcome(cx, id, unlogged);
                return Ok(());
            }
        }
        let candidate = invocation.candidate();
        if let Some(hit) =
            cx.config.faults.chance(FaultKind::FlipEntry, Some(&candidate.subject.entity))
        {
            outcome = hit.corrupt(&outcome);
        }
        self.proposal.push_turn(witnesses, Turn { candidate, outcome, attestations, request });
        Ok(())
    }

    fn end_without_outcome(&mut self, cx: &mut Context, id: InvocationId, ending: Ending) {
        let invocation = self.invocation(id);
        let (reply, reason) = match ending {
            Ending::NeedsPrelude if !invocation.is_suspended => {
                self.queues.learn_of_prelude(id);
                return self.queues.start_prelude(cx, id);
            }
            Ending::Refuse { why, message } => (Reply::refused(why, message.clone()), message),
            Ending::Retry { message } => (Reply::Unavailable { message: message.clone() }, message),
            other => return self.fail(cx, id, format!("the copies ended with {other:?}")),
        };
        if !invocation.is_suspended {
            if let Some(invocation) = self.queues.dismiss(id) {
                self.turn_away(cx, &invocation, &reply, reason);
            }
        } else if cx.now.moment - invocation.arrived > RESUME_FOR {
            self.fail(cx, id, reason);
        } else {
            let entity = invocation.request.subject.entity.clone();
            self.resumptions.push_back((cx.now.moment + RESUME_AFTER, entity));
        }
    }

    /// Tells whoever waits for an invocation that it has ended with no outcome.
    pub(super) fn turn_away(
        &self,
        cx: &mut Context,
        invocation: &Invocation,
        reply: &Reply,
        reason: String,
    ) {
        let subject = &invocation.request.subject;
        for (asker, seal) in &invocation.askers {
            // Another request under the same ID has not been tried yet, and should come again.
            cx.reply(*asker, if *seal == subject.seal { reply.clone() } else { Reply::Garbled });
        }
        if let Origin::Send { from, to, position, .. } = subject.origin {
            self.tell_sender(
                cx,
                from,
                Peer::Refused { from, send: SendKey { to, position }, reason },
            );
        }
    }

    /// Returns whether it has a retry left.
    fn charge_retry(&mut self, cx: &mut Context, id: InvocationId, crew: Crew) -> bool {
        let invocation = self.invocation(id);
        let candidate = invocation.candidate();
        invocation.past.diverged.push(crew.clone());
        // The prelude's recorder may be the machine at fault.
        invocation.prelude = None;
        let has_retry = invocation.past.diverged.len() <= limits::RETRIES;
        cx.counters.divergences += 1;
        cx.counters.retries += u64::from(has_retry);
        cx.counters.rejected += u64::from(!has_retry);
        self.proposal.push(Item::Diverged { candidate, crew });
        has_retry
    }

    /// One that is suspended holds its entity, so making it wait would hold up others.
    fn may_retry(&mut self, cx: &mut Context, ticket: Ticket, id: InvocationId) -> bool {
        let Invocation { request, arrived, is_suspended, .. } = self.invocation(id);
        *is_suspended || cx.scheduler.may_retry(request, Retry { ticket, id, arrived: *arrived })
    }

    fn shed(&mut self, cx: &mut Context, id: InvocationId) {
        if let Some(invocation) = self.queues.dismiss(id) {
            cx.counters.overloaded += 1;
            self.turn_away(cx, &invocation, &Reply::Overloaded, String::new());
        }
    }

    fn fail(&mut self, cx: &mut Context, id: InvocationId, message: String) {
        cx.counters.failed += 1;
        let candidate = self.invocation(id).candidate();
        self.proposal.push(Item::Fatal { candidate, message });
    }

    fn count_abandoned(&mut self, cx: &mut Context, ids: &[InvocationId], is_casualty: bool) {
        cx.counters.abandoned += ids.len() as u64;
        for id in ids.iter().filter(|_| is_casualty) {
            let past = &mut self.invocation(*id).past;
            past.casualties = past.casualties.saturating_add(1);
        }
    }

    fn invocation(&mut self, id: InvocationId) -> &mut Invocation {
        self.queues.open.get_mut(&id).expect("an invocation stays open while it runs")
    }
}
