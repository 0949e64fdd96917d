//! What a leader does when a run or a prelude comes back from the scheduler.

use std::time::Duration;

use twinrun_proto::client::Reply;
use twinrun_proto::disk::Damaged;
use twinrun_proto::evidence::Disagreement;
use twinrun_proto::fault::FaultKind;
use twinrun_proto::incident::Incident;
use twinrun_proto::outcome::Ending;
use twinrun_proto::time::WitnessedTime;
use twinrun_proto::{InvocationId, Moment, limits};

use super::Leader;
use super::invocation::Invocation;
use super::queue::Ids;
use super::runs::Running;
use super::timing::AWAIT_PROOF_FOR;
use crate::lane::Context;
use crate::machine::entry::{Item, Turn, Witnesses};
use crate::machine::sends::Receiving;
use twinrun_scheduler::{Agreed, Crew, Ended, PreludeEnd, Retry, RunEnded, Stop, Ticket};

/// The pause before a suspended invocation that asked to be tried again is.
const RESUME_AFTER: Duration = Duration::from_millis(250);
const CANNOT_RESUME: &str = "this build cannot resume the invocation";

impl Leader {
    pub fn handle_ended(&mut self, cx: &mut Context, ended: Ended) -> Result<(), Damaged> {
        match ended {
            Ended::Run(run) if run.ticket.term == self.proposal.term => {
                self.run_returned(cx, run, cx.now.moment + AWAIT_PROOF_FOR)?
            }
            Ended::Prelude(ticket, end) if ticket.term == self.proposal.term => {
                if let Some(id) = self.queues.open.take_prelude(ticket) {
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
        if self.queues.open.get_mut(id).is_some_and(|open| open.arrived == arrived) {
            self.queues.requeue(&mut cx.scheduler, cx.now.moment, id);
        }
    }

    fn prelude_ended(&mut self, cx: &mut Context, id: InvocationId, end: PreludeEnd) {
        match end {
            PreludeEnd::Recorded { by, tape } => {
                self.queues.finish_prelude(cx.now.moment, id, by, tape)
            }
            PreludeEnd::Fatal(incidents) => self.fail(cx, id, incidents),
            PreludeEnd::Withheld(why) => self.put_off(cx, id, &unavailable(why), why.into()),
            PreludeEnd::Abandoned | PreludeEnd::Casualty => {
                self.count_abandoned(cx, &[id], matches!(end, PreludeEnd::Casualty));
                self.queues.open.start_prelude(&mut cx.scheduler, id);
            }
        }
    }

    /// Looks again at the runs that wait for the proofs of their guesses, or for earlier runs.
    pub(super) fn poll_held_runs(&mut self, cx: &mut Context) -> Result<(), Damaged> {
        let held = std::mem::take(&mut self.held_runs);
        held.into_iter().try_for_each(|(deadline, run)| self.run_returned(cx, run, deadline))
    }

    /// Ends a run or, while one of its steps is still a guess, logs the commits before that step and
    /// holds the rest until the deadline.
    fn run_returned(
        &mut self,
        cx: &mut Context,
        mut run: RunEnded,
        deadline: Moment,
    ) -> Result<(), Damaged> {
        loop {
            let is_next = self.queues.is_next(run.ticket);
            let Some(running) = self.queues.run(run.ticket) else { return Ok(()) };
            if !is_next {
                self.queues.note_back(&run);
                self.held_runs.push((cx.now.moment + AWAIT_PROOF_FOR, run));
                return Ok(());
            }
            let Some((guess, send)) = running.first_guess(|send| self.inbox.is_proven(send)) else {
                return self.run_ended(cx, run);
            };
            if cx.now.moment >= deadline {
                self.inbox.withdraw_guesses(cx.now.moment, send.stream.from, &mut self.queues);
                continue;
            }
            self.queues.note_back(&run);
            let Some(running) = self.queues.run(run.ticket) else { return Ok(()) };
            let steps = running.ids[running.logged..guess].iter().zip(&run.agreed);
            let ids: Ids = steps
                .take_while(|(_, step)| step.uncommitted.is_none())
                .map(|(id, _)| *id)
                .collect();
            running.logged += ids.len();
            let witnesses =
                Witnesses { attempt: run.attempt, build: run.build, crew: run.crew.clone() };
            for (agreed, id) in run.agreed.drain(..ids.len()).zip(ids) {
                self.step_agreed(cx, id, &witnesses, agreed)?;
            }
            self.held_runs.push((deadline, run));
            return Ok(());
        }
    }

    fn run_ended(&mut self, cx: &mut Context, run: RunEnded) -> Result<(), Damaged> {
        let RunEnded { ticket, attempt, build, crew, mut agreed, mut stop, .. } = run;
        let Some(Running { entity, ids, logged, void_from, .. }) =
            self.queues.take_run(ticket.number)
        else {
            return Ok(());
        };
        let ids = &ids[logged..];
        if let Some(step) = void_from {
            agreed.truncate(step - logged);
            stop = Stop::Together;
        }
        // The steps after a send that turns out to need a prelude may have passed it, so they run again.
        let is_passed = |(id, step): (&InvocationId, &Agreed)| {
            matches!(step.uncommitted.as_deref(), Some(Ending::NeedsPrelude))
                && self.invocation(*id).sender.is_some()
        };
        let passed = ids.iter().zip(&agreed).position(is_passed);
        let is_whole = agreed.len() == ids.len()
            && void_from.or(passed).is_none()
            && !agreed.last().is_some_and(Agreed::is_suspension);
        if let Some(at) = passed {
            agreed.truncate(at + 1);
            stop = Stop::Together;
        }
        let witnesses = Witnesses { attempt, build, crew };
        let (done, mut untried) = ids.split_at(agreed.len());
        for (id, agreed) in done.iter().zip(agreed) {
            self.step_agreed(cx, *id, &witnesses, agreed)?;
        }
        let mut stopped_after =
            (stop == Stop::Together && !untried.is_empty() && void_from.is_none())
                .then_some(logged + done.len());
        match (stop, untried.split_first()) {
            (Stop::Diverged { evidence, recorder }, Some((id, rest))) => {
                // The prelude's recorder may be the machine at fault.
                let invocation = self.invocation(*id);
                (invocation.prelude, invocation.past.recorder) = (None, recorder);
                let has_retry =
                    evidence.is_none_or(|it| self.charge_retry(cx, *id, witnesses.crew, it));
                let goes_next = has_retry && self.may_retry(cx, ticket, *id);
                untried = if goes_next { untried } else { rest };
                // The steps behind a divergence are run for nothing, so runs shrink where it recurs.
                stopped_after = (!goes_next).then_some(done.len());
            }
            (Stop::Shed(count), _) => {
                for id in untried.split_off(..count).unwrap_or_default() {
                    self.shed(cx, *id);
                }
            }
            (Stop::Fatal(incidents), Some((id, rest))) => {
                self.fail(cx, *id, incidents);
                untried = rest;
            }
            (Stop::Withheld(why), Some((id, rest))) => {
                self.put_off(cx, *id, &unavailable(why), why.into());
                untried = rest;
            }
            (stop @ (Stop::Abandoned | Stop::Casualty), _) => {
                self.count_abandoned(cx, untried, stop == Stop::Casualty);
            }
            _ => {}
        }
        self.queues.end_run(entity, untried, stopped_after, is_whole);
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
        invocation.agreed = cx.now.moment;
        cx.scheduler.note_agreed(&invocation.request);
        let mut request = None;
        match uncommitted.map(|ending| *ending) {
            None => cx.counters.committed += 1,
            Some(Ending::Decline { .. }) => cx.counters.declined += 1,
            Some(Ending::Fail { message }) => {
                cx.counters.failed += 1;
                cx.meter.record_error(cx.now.wall, &invocation.request, &message);
            }
            Some(Ending::Rule(_)) => {}
            Some(Ending::Suspend { .. }) => {
                (invocation.is_suspended, invocation.prelude) = (true, None);
                request = Some(Box::new(invocation.request.clone()));
            }
            Some(Ending::BadInput { what }) => {
                return Err(Damaged(format!("every copy was given a bad {what}")));
            }
            Some(unlogged) => {
                let turn =
                    Turn { candidate: invocation.candidate(), outcome, attestations, request };
                match self.expiry(cx, id) {
                    Some(time) => {
                        cx.counters.failed += 1;
                        let (witnesses, turn) = (witnesses.clone(), Box::new(turn));
                        self.proposal.push(Item::Expired { witnesses, turn, time });
                    }
                    None => self.end_without_outcome(cx, id, unlogged),
                }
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
                self.queues.open.learn_of_prelude(id);
                self.queues.keep_place(id);
                return self.queues.open.start_prelude(&mut cx.scheduler, id);
            }
            Ending::Refuse { why, message } => (Reply::refused(why, message.clone()), message),
            Ending::Retry { message } => (unavailable(&message), message),
            _ => (unavailable(CANNOT_RESUME), CANNOT_RESUME.into()),
        };
        self.put_off(cx, id, &reply, reason);
    }

    /// Gives an answer that is not final or, if the invocation is suspended, runs it again later.
    fn put_off(&mut self, cx: &mut Context, id: InvocationId, reply: &Reply, reason: String) {
        let invocation = self.invocation(id);
        if invocation.is_suspended {
            let entity = invocation.request.subject.entity.clone();
            self.resumptions.push_back((cx.now.moment + RESUME_AFTER, entity));
        } else {
            self.turn_away(cx, id, reply, reason);
        }
    }

    /// The time, if a suspended invocation has now been unable to go on for too long.
    fn expiry(&mut self, cx: &Context, id: InvocationId) -> Option<WitnessedTime> {
        let Invocation { resumable_since, arrived, .. } = *self.invocation(id);
        let (since, time) = (resumable_since?, cx.scheduler.witnessed_time(cx.now)?);
        ((time.at - since).min(cx.now.moment - arrived) > limits::RESUME_TIME).then_some(time)
    }

    /// Ends an invocation with no outcome. A send is parked, and a client is told so.
    pub(super) fn turn_away(
        &mut self,
        cx: &mut Context,
        id: InvocationId,
        reply: &Reply,
        mut reason: String,
    ) {
        if let Some(send) = self.invocation(id).request.subject.send_id() {
            reason.truncate(reason.floor_char_boundary(limits::MESSAGE_BYTES));
            let park = Item::Receiving(Receiving::Park { send, reason });
            return self.proposal.push_sized(park, limits::MESSAGE_BYTES);
        }
        let Some(invocation) = self.queues.dismiss(id) else { return };
        cx.counters.unavailable += u64::from(matches!(reply, Reply::Unavailable { .. }));
        cx.counters.refused += u64::from(matches!(reply, Reply::Refused(_)));
        cx.meter.record_error(cx.now.wall, &invocation.request, &reason);
        for (asker, seal) in &invocation.askers {
            // Another request under the same ID has not been tried yet, and should come again.
            let is_same = *seal == invocation.request.subject.seal;
            cx.reply(*asker, if is_same { reply.clone() } else { Reply::Garbled });
        }
    }

    /// Returns whether it has a retry left.
    fn charge_retry(
        &mut self,
        cx: &mut Context,
        id: InvocationId,
        crew: Crew,
        evidence: Box<Disagreement>,
    ) -> bool {
        let invocation = self.invocation(id);
        let candidate = invocation.candidate();
        invocation.past.diverged.push(crew.clone());
        let has_retry = invocation.past.diverged.len() <= limits::RETRIES;
        cx.counters.divergences += 1;
        cx.counters.retries += u64::from(has_retry);
        cx.counters.rejected += u64::from(!has_retry);
        self.proposal.push(Item::Diverged { candidate, crew, evidence });
        has_retry
    }

    /// One that is suspended holds its entity, so making it wait would hold up others.
    fn may_retry(&mut self, cx: &mut Context, ticket: Ticket, id: InvocationId) -> bool {
        let Invocation { request, arrived, is_suspended, .. } = self.invocation(id);
        let retry = Retry { ticket, id, arrived: *arrived };
        let may_retry = *is_suspended || cx.scheduler.may_retry(request, retry);
        if !may_retry {
            self.queues.keep_place(id);
        }
        may_retry
    }

    fn shed(&mut self, cx: &mut Context, id: InvocationId) {
        cx.counters.overloaded += 1;
        self.turn_away(cx, id, &Reply::Overloaded, "its handler's retries are over budget".into());
    }

    fn fail(&mut self, cx: &mut Context, id: InvocationId, incidents: Vec<Incident>) {
        cx.counters.failed += 1;
        let candidate = self.invocation(id).candidate();
        self.proposal.push(Item::Fatal { candidate, incidents });
    }

    fn count_abandoned(&mut self, cx: &mut Context, ids: &[InvocationId], is_casualty: bool) {
        cx.counters.abandoned += ids.len() as u64;
        for id in ids.iter().filter(|_| is_casualty) {
            let past = &mut self.invocation(*id).past;
            past.casualties = past.casualties.saturating_add(1);
        }
    }

    fn invocation(&mut self, id: InvocationId) -> &mut Invocation {
        self.queues.open.get_mut(id).expect("an invocation stays open while it runs")
    }
}

fn unavailable(why: &str) -> Reply {
    Reply::Unavailable { message: why.into() }
}
