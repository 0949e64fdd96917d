//! What a leader does when a run or a prelude comes back from the scheduler.

mod quota;
mod shared;
#[cfg(test)]
mod tests;
mod waits;

use std::sync::Arc;

use twinrun_proto::atomic::Wanted;
use twinrun_proto::client::Reply;
use twinrun_proto::disk::Damaged;
use twinrun_proto::evidence::Disagreement;
use twinrun_proto::fault::FaultKind;
use twinrun_proto::incident::Incident;
use twinrun_proto::outcome::{AttemptId, Ending, Outcome};
use twinrun_proto::stream::SendId;
use twinrun_proto::time::WitnessedTime;
use twinrun_proto::version::Version;
use twinrun_proto::{Moment, Name, ShardId, codec, limits};
use twinrun_scheduler::{
    Agreed, Attestors, Crew, Ended, PreludeEnd, Retry, RunEnded, Scheduler, Stop, Ticket, TrialSide,
};
use twinrun_shard::Tables;
use twinrun_shard::entry::{EncodedTurn, Item, Turn};
use twinrun_shard::rows::PutOff;

use self::quota::OVER_QUOTA;
use self::shared::NO_SHARED_ROOM;
pub use self::waits::Waits;
use super::budget::{Amount, Budget, Class};
use super::fences::{FENCED, Fences};
use super::invocation::{Invocation, Stage};
use super::proposal::{Proposal, logged};
use super::queues::{Dependency, Queues, Remainder, RunId, Running, Slot};
use super::timing::{LOG_PUT_OFF_EVERY, RESUME_AFTER, REVIEW_FENCES_EVERY};
use crate::env::Env;
use crate::out::Out;

const CANNOT_RESUME: &str = "this build cannot resume the invocation";

pub struct Endings<'a, G> {
    pub env: &'a Env,
    pub scheduler: &'a mut Scheduler,
    pub tables: &'a mut Tables,
    pub queues: &'a mut Queues,
    pub budget: &'a mut Budget,
    pub guesses: &'a mut G,
    pub waits: &'a mut Waits,
    pub fences: &'a Fences,
    pub proposal: &'a mut Proposal,
    pub out: &'a mut Out,
}

/// Knows which sends are still guesses.
pub trait Guessed {
    /// When the proof of this send will be late. `None` if it is not a guess.
    fn deadline(&self, send: SendId) -> Option<Moment>;

    /// Withdraws all of a sender's guesses.
    fn withdraw(&mut self, now: Moment, from: ShardId, queues: &mut Queues);
}

impl<G: Guessed> Endings<'_, G> {
    pub fn handle(&mut self, ended: Ended) -> Result<(), Damaged> {
        match ended {
            _ if ended.ticket().term != self.proposal.term => {}
            Ended::Run(run) => self.run_returned(run)?,
            Ended::Prelude(ticket, end) => {
                if let Some(slot) = self.queues.take_prelude(ticket, self.budget) {
                    self.prelude_ended(slot, end);
                }
            }
            Ended::Waited(retry) => self.requeue(retry),
        }
        Ok(())
    }

    pub fn poll(&mut self) -> Result<(), Damaged> {
        let now = self.env.now.moment;
        while let Some((_, entity)) = self.waits.resumptions.pop_front_if(|(at, _)| *at <= now) {
            self.queues.wake(entity);
        }
        if let Some((_, sends)) = self.waits.for_fences.take_if(|(at, _)| *at <= now) {
            if self.fences.await_change(&self.queues.view, self.env.now.wall) {
                self.waits.for_fences = Some((now + REVIEW_FENCES_EVERY, sends));
            } else {
                sends.into_iter().for_each(|send| self.requeue(send));
            }
        }
        let (quota, shard) = (&self.budget.quota, self.proposal.shard);
        for send in self.waits.for_quota.release(now, quota, shard, self.queues) {
            self.requeue(send);
        }
        let released = self.waits.release(now, self.guesses);
        self.queues.prefetch_runs(released.iter().copied());
        released.into_iter().try_for_each(|run| self.settle(run))?;
        while let Some((_, id)) =
            self.waits.for_log.pop(|account, _| self.budget.has_room(account, Amount::NONE))
        {
            self.settle_with_room(id, Some(id))?;
        }
        for permit in self.waits.logging.drain(..) {
            self.waits.logged.hold(self.proposal.next_entry(), permit);
        }
        Ok(())
    }

    fn requeue(&mut self, retry: Retry) {
        self.queues.retry(self.env.now.moment, retry);
    }

    fn prelude_ended(&mut self, slot: Slot, end: PreludeEnd) {
        match end {
            PreludeEnd::Recorded(recording) => {
                self.queues.finish_prelude(self.env.now.moment, slot, recording)
            }
            PreludeEnd::Fatal(incidents) => self.fail(slot, incidents),
            PreludeEnd::Withheld(why) => self.put_off(slot, why.into()),
            PreludeEnd::Abandoned | PreludeEnd::Casualty => {
                self.count_abandoned(&[slot], matches!(end, PreludeEnd::Casualty));
                self.queues.start_prelude(self.scheduler, slot);
            }
        }
    }

    fn run_returned(&mut self, ended: Box<RunEnded>) -> Result<(), Damaged> {
        let id = RunId::of(ended.ticket);
        // It is unknown if it became void while it was at its crew.
        let Some(run) = self.queues.runs.get_mut(id) else { return Ok(()) };
        if !self.queues.shared.was_current(run.shared, ended.attestors.attempt.number) {
            run.void_from = Some(run.logged);
        }
        run.back = Some(ended);
        self.settle(id)?;
        self.queues.note_held(id);
        Ok(())
    }

    /// Ends a run that is back if it depends on nothing, and then any that this confirms.
    fn settle(&mut self, id: RunId) -> Result<(), Damaged> {
        self.settle_with_room(id, None)
    }

    /// The run `has_room` is logged however large it is.
    fn settle_with_room(&mut self, id: RunId, has_room: Option<RunId>) -> Result<(), Damaged> {
        let (now, mut next) = (self.env.now.moment, Some(id));
        while let Some(id) = next
            && self.queues.runs.get(id).is_some_and(|run| run.back.is_some())
        {
            self.proposal.shared = self.queues.runs[id].shared;
            if self.budget.quota.is_tight() {
                self.weigh_ended_effects(id)?;
            }
            match self.queues.dependency_of(id, |send| self.guesses.deadline(send)) {
                Some(Dependency::EarlierRun) => break,
                _ if !self.may_log(id, has_room == Some(id)) => break,
                None => next = self.end_run(id)?,
                Some(Dependency::Proof { send, deadline, .. }) if now >= deadline => {
                    self.out.counters.late_proofs += 1;
                    self.guesses.withdraw(now, send.stream.from, self.queues);
                }
                Some(Dependency::Proof { step, send, deadline }) => {
                    self.waits.hold(id, send, deadline);
                    return self.log_commits_before(id, step);
                }
            }
        }
        Ok(())
    }

    /// Takes a permit for a run's outcomes if they are large, or else puts the run in line for one.
    #[inline]
    fn may_log(&mut self, id: RunId, is_its_turn: bool) -> bool {
        let run = &self.queues.runs[id];
        let Some(bytes) = run.large_outcomes() else { return true };
        let first = run.steps.get(run.logged).map(|step| self.queues.open[*step].request.kind());
        let account = Class::Outcome.of(first.unwrap_or_default());
        let may_log = is_its_turn
            || !self.waits.for_log.has_line(account) && self.budget.has_room(account, Amount::NONE);
        if may_log {
            let permit = self.budget.issue(account, None, bytes);
            self.waits.logging.push(permit);
        } else {
            self.waits.for_log.push(account, id);
        }
        may_log
    }

    /// The first steps of a held run need not wait for a guess that comes after them.
    fn log_commits_before(&mut self, id: RunId, guess: usize) -> Result<(), Damaged> {
        let Some(ended) = self.queues.runs[id].back.take() else { return Ok(()) };
        let Running { ref steps, logged, .. } = self.queues.runs[id];
        let fenced = self.first_fenced(&steps[logged..], &ended.agreed[logged..], &ended.attestors);
        let over_quota = self.first_over_quota(&steps[logged..], &ended.agreed[logged..]);
        let end = fenced.into_iter().chain(over_quota).fold(guess, |end, at| end.min(logged + at));
        let steps = ended.agreed.iter().enumerate().take(end).skip(logged);
        for (at, step) in steps.take_while(|(_, step)| step.uncommitted.is_none()) {
            if !self.takes_shared_room(self.queues.runs[id].steps[at], step) {
                break;
            }
            self.queues.runs[id].logged += 1;
            self.step_agreed(self.queues.runs[id].steps[at], &ended.attestors, step)?;
        }
        self.queues.runs[id].back = Some(ended);
        Ok(())
    }

    /// Logs what is left of a run, and returns its entity's next run unless that is now void.
    fn end_run(&mut self, id: RunId) -> Result<Option<RunId>, Damaged> {
        let Some(Running { queue, steps, logged, void_from, back: Some(mut ended), .. }) =
            self.queues.take_run(id, self.budget)
        else {
            return Ok(None);
        };
        let mut stop = std::mem::replace(&mut ended.stop, Stop::Together);
        let RunEnded { ticket, ref attestors, ref agreed, .. } = *ended;
        let (slots, mut agreed) = (&steps[logged..], &agreed[logged..]);
        if let Some(step) = void_from {
            (agreed, stop) = (&agreed[..agreed.len().min(step - logged)], Stop::Together);
        }
        if let Some(at) = self.first_fenced(slots, agreed, attestors) {
            (agreed, stop) = (&agreed[..at], Stop::Withheld(FENCED));
        }
        let refused = self.debits_to_refuse(slots, agreed);
        if let Some(at) = refused.first().and_then(|first| slots.iter().position(|it| it == first))
        {
            (agreed, stop) = (&agreed[..at], Stop::Together);
        }
        let first_for_trial = self.leave_to_trial(slots, agreed, attestors);
        if let Some(at) = first_for_trial {
            (agreed, stop) = (&agreed[..at], Stop::Together);
        }
        if let Some(at) = self.first_over_quota(slots, agreed) {
            (agreed, stop) = (&agreed[..at], Stop::Withheld(OVER_QUOTA));
        }
        if let Some(at) = self.first_without_shared_room(slots, agreed) {
            (agreed, stop) = (&agreed[..at], Stop::Withheld(NO_SHARED_ROOM));
        }
        // The steps after a send that turns out to need a prelude or a loan may have passed it, so they run again.
        let is_passed = |(slot, step): (&Slot, &Agreed)| {
            matches!(
                step.uncommitted.as_deref(),
                Some(Ending::NeedsPrelude | Ending::Borrow(_) | Ending::AwaitsShared { .. })
            ) && self.queues.open[*slot].sender.is_some()
        };
        let passed = slots.iter().zip(agreed).position(is_passed);
        let is_whole = agreed.len() == slots.len()
            && void_from.or(passed).is_none()
            && !agreed.last().is_some_and(Agreed::is_suspension);
        if let Some(at) = passed {
            (agreed, stop) = (&agreed[..=at], Stop::Together);
        }
        let (done, mut untried) = slots.split_at(agreed.len());
        for (slot, agreed) in done.iter().zip(agreed) {
            self.step_agreed(*slot, attestors, agreed)?;
        }
        // A run gets rid of all its refused calls at once, so a shorter one would only get rid of fewer.
        let mut stopped_after = (stop == Stop::Together
            && !untried.is_empty()
            && refused.is_empty()
            && void_from.or(first_for_trial).is_none())
        .then_some(logged + done.len());
        match (stop, untried.split_first()) {
            (Stop::Diverged { evidence, recorder }, Some((slot, rest))) => {
                // The prelude's recorder may be the machine at fault.
                let invocation = &mut self.queues.open[*slot];
                (invocation.prelude, invocation.rare().past.recorder) = (None, recorder);
                let has_retry =
                    evidence.is_none_or(|it| self.charge_retry(*slot, attestors.crew.clone(), it));
                let goes_next = has_retry && self.may_retry(ticket, *slot);
                untried = if goes_next { untried } else { rest };
                // The steps behind a divergence are run for nothing, so runs shrink where it recurs.
                stopped_after = (!goes_next).then_some(done.len());
            }
            (Stop::Shed(count), _) => {
                for slot in untried.split_off(..count).unwrap_or_default() {
                    self.shed(*slot);
                }
            }
            (Stop::Fatal(incidents), Some((slot, rest))) => {
                self.fail(*slot, incidents);
                untried = rest;
            }
            (Stop::Withheld(FENCED), Some((slot, rest))) => {
                self.stop_at_fence(ticket, *slot);
                // The steps behind it were run for nothing, and will be again while the fence is up.
                (untried, stopped_after) = (rest, Some(done.len()));
            }
            (Stop::Withheld(OVER_QUOTA), Some((slot, rest))) => {
                self.stop_at_quota(ticket, *slot, &ended.agreed[logged + done.len()]);
                (untried, stopped_after) = (rest, Some(done.len()));
            }
            (Stop::Withheld(NO_SHARED_ROOM), Some((slot, rest))) => {
                self.await_shared_room(*slot, attestors);
                (untried, stopped_after) = (rest, Some(done.len()));
            }
            (Stop::Withheld(why), Some((slot, rest))) => {
                self.put_off(*slot, why.into());
                untried = rest;
            }
            (stop @ (Stop::Abandoned | Stop::Casualty | Stop::Together), _) => {
                if stop != Stop::Together {
                    self.count_abandoned(untried, stop == Stop::Casualty);
                }
                // The machines that condemn a request must all have run it on one state.
                let is_named = |it: &&Slot| {
                    self.scheduler.is_named(self.queues.open[**it].request.suspect_seal())
                };
                if let Some(suspect) = untried.first().filter(is_named) {
                    self.queues.let_go_first(queue, *suspect);
                }
            }
            _ => {}
        }
        // A hosted call stays open until its refusal is proven, and must not run again meanwhile.
        let rest: Vec<Slot>;
        if !refused.is_empty() {
            rest = untried.iter().copied().filter(|slot| !refused.contains(slot)).collect();
            untried = &rest;
        }
        refused.into_iter().for_each(|call| self.shed(call));
        Ok(self.queues.end_run(queue, Remainder { untried, stopped_after, is_whole }, self.budget))
    }

    /// An atomic call runs on one build, so a trial of a later schema must take those that cross the
    /// edge of its share, and then the entities that they have written. Only a crew knows which schemas
    /// its build reads. This moves the steps for which it was too old, and gives the first of them.
    #[inline]
    fn leave_to_trial(
        &mut self,
        slots: &[Slot],
        agreed: &[Agreed],
        by: &Attestors,
    ) -> Option<usize> {
        self.queues.view.builds.trial.filter(|trial| trial.build != by.build)?;
        let mut first = None;
        for (at, (slot, step)) in slots.iter().zip(agreed).enumerate() {
            let invocation = &mut self.queues.open[*slot];
            // One that was meant for the trial has come here because the trial's workers are down.
            if matches!(step.uncommitted.as_deref(), Some(Ending::LaterSchema { .. }))
                && invocation.past().side != TrialSide::Inside
                && !invocation.is_suspended()
            {
                invocation.change_side(TrialSide::Inside);
                first.get_or_insert(at);
            }
        }
        first
    }

    #[inline]
    fn first_fenced(&self, slots: &[Slot], agreed: &[Agreed], by: &Attestors) -> Option<usize> {
        if !self.fences.name(by.build) {
            return None;
        }
        let (Queues { open, view, .. }, now) = (&*self.queues, self.env.now.wall);
        let is_fenced =
            |(slot, step): (&Slot, _)| self.fences.stop((by.build, &open[*slot], step), view, now);
        slots.iter().zip(agreed).position(is_fenced)
    }

    /// A send keeps its place, since its sender's later sends would pass it if it were parked.
    fn stop_at_fence(&mut self, ticket: Ticket, slot: Slot) {
        let invocation = &mut self.queues.open[slot];
        if invocation.sender.is_none() {
            return self.put_off(slot, FENCED.into());
        }
        // That would take it back to the fenced build.
        invocation.prelude = None;
        let send = Retry { ticket, id: invocation.request.id(), arrived: invocation.arrived };
        let review_at = self.env.now.moment + REVIEW_FENCES_EVERY;
        self.waits.for_fences.get_or_insert((review_at, Vec::new())).1.push(send);
        self.queues.release_loans(slot);
        self.queues.keep_place(slot);
    }

    /// The calls that would send to a receiver which is far behind. Only their outcomes show that.
    #[inline]
    fn debits_to_refuse(&self, slots: &[Slot], agreed: &[Agreed]) -> Vec<Slot> {
        let far_behind = &self.budget.far_behind;
        if far_behind.is_empty() {
            return Vec::new();
        }
        let is_refused = |(slot, step): &(&Slot, &Agreed)| {
            let invocation = &self.queues.open[**slot];
            invocation.sender.is_none()
                && !invocation.is_suspended()
                && far_behind.gets_send_from(&step.outcome, &self.env.view)
        };
        slots.iter().zip(agreed).filter(is_refused).map(|(slot, _)| *slot).collect()
    }

    fn step_agreed(
        &mut self,
        slot: Slot,
        attestors: &Arc<Attestors>,
        agreed: &Agreed,
    ) -> Result<(), Damaged> {
        let invocation = &mut self.queues.open[slot];
        invocation.agreed = self.env.now.moment;
        self.out.counters.early_sends += u64::from(invocation.stage == Stage::Guessed);
        self.scheduler.note_agreed(&invocation.request);
        if let Some(Ending::Borrow(wanted)) = agreed.uncommitted.as_deref() {
            self.borrow(slot, Wanted::clone(wanted));
            return Ok(());
        }
        self.queues.release_loans(slot);
        if agreed.uncommitted.is_some() {
            self.queues.note_uncommitted(slot);
        }
        let (invocation, mut suspended) = (&mut self.queues.open[slot], None);
        match agreed.uncommitted.as_deref() {
            None | Some(Ending::Decline { .. }) => {}
            Some(Ending::Fail { message }) => {
                self.out.meter.record_error(self.env.now.wall, &invocation.request, message);
            }
            Some(Ending::Joint(joint)) => {
                if let Ok(Outcome { ending: Ending::Fail { message }, .. }) =
                    codec::decode(&joint.own.outcome)
                {
                    self.out.meter.record_error(self.env.now.wall, &invocation.request, &message);
                }
            }
            Some(Ending::Rule(_) | Ending::LookedUp(_)) => {}
            Some(Ending::Answer { .. }) => self.out.counters.reads += 1,
            // Only the log can show that this leader is not deposed, and that its tables are right.
            Some(Ending::Refuse { message, .. })
                if invocation.request.send_id().is_none() && !invocation.is_suspended() =>
            {
                self.out.meter.record_error(self.env.now.wall, &invocation.request, message);
                invocation.rare().refused_askers = Some(invocation.askers.len());
            }
            Some(Ending::Suspend { .. }) => {
                (invocation.stage, invocation.prelude) = (Stage::Suspended, None);
                suspended = Some(Box::new(invocation.request.decode()));
            }
            Some(Ending::BadInput { what }) => {
                return Err(Damaged(format!("every copy was given a bad {what}")));
            }
            Some(Ending::AwaitsShared { kind }) => {
                self.await_shared(slot, kind.clone(), attestors);
                return Ok(());
            }
            Some(unlogged) => {
                match self.expiry(slot, unlogged) {
                    Some(time) => self.expire(slot, attestors, agreed, time),
                    None => self.end_without_outcome(slot, unlogged.clone()),
                }
                return Ok(());
            }
        }
        invocation.has_ended = suspended.is_none();
        let request = &invocation.request;
        let hit = self.env.config.faults.chance(FaultKind::FlipEntry, Some(request.entity()));
        let corrupted = hit.map(|hit| hit.corrupt(&agreed.outcome));
        let turn = EncodedTurn {
            subject: request.subject(),
            retried: invocation.has_diverged(),
            outcome: corrupted.as_ref().unwrap_or(&agreed.outcome),
            attestations: agreed.attestations,
            request: suspended.as_deref(),
        };
        self.proposal.push_turn(attestors, request, turn);
        if suspended.is_some() {
            self.queues.open[slot].set_aside(self.budget);
        }
        Ok(())
    }

    /// The wait uses up none of a suspended invocation's time, as it is no fault of its handler.
    fn await_shared(&mut self, slot: Slot, kind: Name, by: &Attestors) {
        let Invocation { request, arrived, stage, .. } = &self.queues.open[slot];
        let waiting = self.waits.for_shared.entry(kind).or_default();
        if *stage == Stage::Suspended {
            return self.put_off(slot, String::new());
        }
        let AttemptId { shard, term, number } = by.attempt;
        waiting.push(Retry {
            ticket: Ticket { shard, term, number },
            id: request.id(),
            arrived: *arrived,
        });
        self.queues.keep_place(slot);
    }

    fn borrow(&mut self, slot: Slot, wanted: Wanted) {
        match self.queues.borrow_for(self.env, slot, wanted) {
            Ok(()) => self.queues.keep_place(slot),
            Err(why) => self.put_off(slot, why.into()),
        }
    }

    fn expire(&mut self, slot: Slot, by: &Attestors, agreed: &Agreed, time: WitnessedTime) {
        let turn = Box::new(Turn {
            candidate: self.queues.open[slot].candidate(),
            outcome: agreed.outcome.clone(),
            attestations: agreed.attestations,
            request: None,
        });
        self.proposal.push_rejection(
            &self.queues.open[slot].request,
            Item::Expired { attestors: logged(by), turn, time },
        );
    }

    fn end_without_outcome(&mut self, slot: Slot, ending: Ending) {
        let invocation = &self.queues.open[slot];
        let reason = match ending {
            Ending::NeedsPrelude if !invocation.is_suspended() => {
                self.queues.learn_of_prelude(slot);
                self.queues.keep_place(slot);
                return self.queues.start_prelude(self.scheduler, slot);
            }
            Ending::LaterSchema { message } if invocation.is_suspended() => {
                self.queues.open[slot].change_side(TrialSide::Inside);
                message
            }
            Ending::Refuse { message, .. }
            | Ending::Retry { message }
            | Ending::LaterSchema { message } => message,
            _ => CANNOT_RESUME.into(),
        };
        self.put_off(slot, reason);
    }

    /// Gives an answer that is not final or, if the invocation is suspended, runs it again later.
    fn put_off(&mut self, slot: Slot, reason: String) {
        let invocation = &self.queues.open[slot];
        if invocation.is_suspended() {
            let entity = invocation.request.entity().clone();
            let at = self.env.now.moment + RESUME_AFTER;
            self.queues.open[slot].rare().resumes_at = at;
            self.waits.resumptions.push_back((at, entity));
        } else {
            let request = &invocation.request;
            if request.send_id().is_none() {
                self.out.counters.unavailable += 1;
                self.out.meter.record_error(self.env.now.wall, request, &reason);
            }
            let reply = Reply::Unavailable { message: reason.clone() };
            let id = request.id();
            self.queues.turn_away(id, &reply, reason, self.budget, self.proposal, self.out);
        }
    }

    /// The time, if a suspended invocation has now been unable to go on for too long, or never will.
    fn expiry(&mut self, slot: Slot, ending: &Ending) -> Option<WitnessedTime> {
        let put_off = self.count_try(slot)?;
        let is_over =
            put_off.time > limits::RESUME_TIME || matches!(ending, Ending::OffTape { .. });
        if !is_over {
            self.log_time_put_off(slot, put_off);
        }
        self.env.witnessed.filter(|_| is_over)
    }

    /// Adds a try that has ended to the time of those before it. No try takes longer than an attempt
    /// may, so the rest was an outage, and an outage alone must fail no call that has paid.
    fn count_try(&mut self, slot: Slot) -> Option<PutOff> {
        let Invocation { rare, arrived, .. } = &mut self.queues.open[slot];
        let (rare, now) = (rare.as_mut()?, self.env.now.moment);
        let (since, witnessed) = (rare.resumable_since?, self.env.witnessed?);
        let earlier = rare.put_off.filter(|it| it.since == since).map(|it| it.time);
        let began = rare.put_off_counted_at.replace(now).unwrap_or(*arrived);
        let tried = (now - began).min(RESUME_AFTER + limits::ATTEMPT_TIME);
        let time = earlier.unwrap_or_default().saturating_add(tried).min(witnessed.at - since);
        rare.put_off = Some(PutOff { since, time });
        rare.put_off
    }

    fn log_time_put_off(&mut self, slot: Slot, put_off: PutOff) {
        let (now, invocation) = (self.env.now.moment, &mut self.queues.open[slot]);
        if now - invocation.rare().put_off_logged_at.unwrap_or(invocation.arrived)
            >= LOG_PUT_OFF_EVERY
            && self.env.view.protocol >= Version::LOGGED_PUT_OFFS
        {
            invocation.rare().put_off_logged_at = Some(now);
            self.proposal.push(Item::PutOff(invocation.request.entity().clone(), put_off));
        }
    }

    /// Returns whether it has a retry left.
    fn charge_retry(&mut self, slot: Slot, crew: Crew, evidence: Box<Disagreement>) -> bool {
        self.queues.note_uncommitted(slot);
        let invocation = &mut self.queues.open[slot];
        let candidate = invocation.candidate();
        invocation.rare().past.diverged.push(crew.clone());
        let has_retry = invocation.past().diverged.len() <= limits::RETRIES;
        self.out.counters.divergences += 1;
        self.out.counters.retries += u64::from(has_retry);
        self.proposal.push_rejection(
            &self.queues.open[slot].request,
            Item::Diverged { candidate, crew, evidence },
        );
        has_retry
    }

    /// One that is suspended holds its entity, so making it wait would hold up others.
    fn may_retry(&mut self, ticket: Ticket, slot: Slot) -> bool {
        let Invocation { request, arrived, stage, .. } = &self.queues.open[slot];
        let retry = Retry { ticket, id: request.id(), arrived: *arrived };
        let may_retry = *stage == Stage::Suspended || self.scheduler.may_retry(request, retry);
        if !may_retry {
            self.queues.keep_place(slot);
        }
        may_retry
    }

    fn shed(&mut self, slot: Slot) {
        self.out.counters.overloaded += 1;
        let id = self.queues.open[slot].request.id();
        let reason = "its handler's retries are over budget".into();
        self.queues.turn_away(id, &Reply::Shed, reason, self.budget, self.proposal, self.out);
    }

    fn fail(&mut self, slot: Slot, incidents: Vec<Incident>) {
        self.queues.note_uncommitted(slot);
        let candidate = self.queues.open[slot].candidate();
        self.proposal
            .push_rejection(&self.queues.open[slot].request, Item::Fatal { candidate, incidents });
    }

    fn count_abandoned(&mut self, slots: &[Slot], is_casualty: bool) {
        self.out.counters.abandoned += slots.len() as u64;
        for slot in slots.iter().filter(|_| is_casualty) {
            let past = &mut self.queues.open[*slot].rare().past;
            past.casualties = past.casualties.saturating_add(1);
        }
    }
}
