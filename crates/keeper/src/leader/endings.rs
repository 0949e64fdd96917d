//! What a leader does when a run or a prelude comes back from the scheduler.

use std::collections::{BTreeMap, VecDeque};

use twinrun_proto::client::Reply;
use twinrun_proto::disk::Damaged;
use twinrun_proto::evidence::Disagreement;
use twinrun_proto::fault::FaultKind;
use twinrun_proto::incident::Incident;
use twinrun_proto::outcome::Ending;
use twinrun_proto::stream::SendId;
use twinrun_proto::time::WitnessedTime;
use twinrun_proto::{Entity, InvocationId, Moment, ShardId, limits};
use twinrun_scheduler::{
    Agreed, Crew, Ended, PreludeEnd, Retry, RunEnded, Scheduler, Stop, Ticket,
};
use twinrun_shard::entry::{Item, Turn, Witnesses};
use twinrun_shard::sends::Receiving;

use super::invocation::Invocation;
use super::proposal::Proposal;
use super::queue::Ids;
use super::queues::Queues;
use super::runs::Running;
use super::sends::Inbox;
use super::timing::RESUME_AFTER;
use crate::Map;
use crate::env::Env;
use crate::out::Out;

const CANNOT_RESUME: &str = "this build cannot resume the invocation";

/// Work that has come back and cannot go on yet.
#[derive(Default)]
pub struct Waits {
    /// Entities whose suspended invocation is to be tried again.
    resumptions: VecDeque<(Moment, Entity)>,
    /// By sender: runs that wait for the proof of a guess, by that send's position.
    for_proofs: BTreeMap<ShardId, BTreeMap<(u64, u64), Held>>,
    /// By ticket: runs that wait for an earlier run of their entity.
    behind: Map<u64, RunEnded>,
}

struct Held {
    guess: SendId,
    deadline: Moment,
    run: Box<RunEnded>,
}

impl Waits {
    pub fn next_wake(&self) -> Moment {
        let resumption = self.resumptions.front().map_or(Moment::NEVER, |(at, _)| *at);
        let first_held = self.for_proofs.values().filter_map(|held| held.values().next());
        first_held.fold(resumption, |wake, held| wake.min(held.deadline))
    }
}

pub struct Endings<'a> {
    pub env: &'a Env,
    pub scheduler: &'a mut Scheduler,
    pub queues: &'a mut Queues,
    pub inbox: &'a mut Inbox,
    pub waits: &'a mut Waits,
    pub proposal: &'a mut Proposal,
    pub out: &'a mut Out,
}

impl Endings<'_> {
    pub fn handle(&mut self, ended: Ended) -> Result<(), Damaged> {
        match ended {
            _ if ended.ticket().term != self.proposal.term => {}
            Ended::Run(run) => self.run_returned(run)?,
            Ended::Prelude(ticket, end) => {
                if let Some(id) = self.queues.open.take_prelude(ticket) {
                    self.prelude_ended(id, end);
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
        // A sender's proofs come in order, so only its first runs can have stopped waiting.
        let mut due = Vec::new();
        for held in self.waits.for_proofs.values_mut() {
            while let Some(first) = held.first_entry()
                && (first.get().deadline <= now
                    || self.inbox.deadline_of_guess(first.get().guess).is_none())
            {
                due.push(first.remove().run);
            }
        }
        due.into_iter().try_for_each(|run| self.run_returned(*run))
    }

    fn requeue(&mut self, Retry { id, arrived, .. }: Retry) {
        if self.queues.open.get_mut(id).is_some_and(|open| open.arrived == arrived) {
            self.queues.requeue(self.scheduler, self.env.now.moment, id);
        }
    }

    fn prelude_ended(&mut self, id: InvocationId, end: PreludeEnd) {
        match end {
            PreludeEnd::Recorded { by, tape } => {
                self.queues.finish_prelude(self.env.now.moment, id, by, tape)
            }
            PreludeEnd::Fatal(incidents) => self.fail(id, incidents),
            PreludeEnd::Withheld(why) => self.put_off(id, &unavailable(why), why.into()),
            PreludeEnd::Abandoned | PreludeEnd::Casualty => {
                self.count_abandoned(&[id], matches!(end, PreludeEnd::Casualty));
                self.queues.open.start_prelude(self.scheduler, id);
            }
        }
    }

    /// Ends a run once it is its entity's first and none of its steps is a guess, and then any that
    /// waited behind it.
    fn run_returned(&mut self, run: RunEnded) -> Result<(), Damaged> {
        let Some(mut chain) = self.queues.chain_of(run.ticket) else { return Ok(()) };
        if chain.first() != Some(&run.ticket.number) {
            self.queues.note_back(&run);
            self.waits.behind.insert(run.ticket.number, run);
            return Ok(());
        }
        let mut next = Some(run);
        while let Some(run) = next.take() {
            let Some(run) = self.await_proofs(run)? else { return Ok(()) };
            self.run_ended(run)?;
            chain.remove(0);
            next = chain.first().and_then(|number| self.waits.behind.remove(number));
            if chain.first().is_some_and(|number| !self.queues.has_run(*number)) {
                chain.iter().for_each(|void| _ = self.waits.behind.remove(void));
                break;
            }
        }
        Ok(())
    }

    /// While one of a run's steps is a guess, logs the commits before that step and holds the rest.
    fn await_proofs(&mut self, mut run: RunEnded) -> Result<Option<RunEnded>, Damaged> {
        let (now, ticket) = (self.env.now.moment, run.ticket);
        while let Some((step, guess, deadline)) = self
            .queues
            .run(ticket)
            .and_then(|it| it.first_guess(|send| self.inbox.deadline_of_guess(send)))
        {
            if now >= deadline {
                self.out.counters.late_proofs += 1;
                self.inbox.withdraw_guesses(now, guess.stream.from, self.queues);
                continue;
            }
            self.queues.note_back(&run);
            let Some(running) = self.queues.run(ticket) else { break };
            let steps = running.ids[running.logged..step].iter().zip(&run.agreed);
            let ids: Ids = steps
                .take_while(|(_, step)| step.uncommitted.is_none())
                .map(|(id, _)| *id)
                .collect();
            running.logged += ids.len();
            if !ids.is_empty() {
                let witnesses =
                    Witnesses { attempt: run.attempt, build: run.build, crew: run.crew.clone() };
                for (agreed, id) in run.agreed.drain(..ids.len()).zip(ids) {
                    self.step_agreed(id, &witnesses, agreed)?;
                }
            }
            let held = self.waits.for_proofs.entry(guess.stream.from).or_default();
            held.insert(
                (guess.position, ticket.number),
                Held { guess, deadline, run: Box::new(run) },
            );
            return Ok(None);
        }
        Ok(Some(run))
    }

    fn run_ended(&mut self, run: RunEnded) -> Result<(), Damaged> {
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
                && self.queues.open.running(*id).sender.is_some()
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
            self.step_agreed(*id, &witnesses, agreed)?;
        }
        let mut stopped_after =
            (stop == Stop::Together && !untried.is_empty() && void_from.is_none())
                .then_some(logged + done.len());
        match (stop, untried.split_first()) {
            (Stop::Diverged { evidence, recorder }, Some((id, rest))) => {
                // The prelude's recorder may be the machine at fault.
                let invocation = self.queues.open.running(*id);
                (invocation.prelude, invocation.past.recorder) = (None, recorder);
                let has_retry =
                    evidence.is_none_or(|it| self.charge_retry(*id, witnesses.crew, it));
                let goes_next = has_retry && self.may_retry(ticket, *id);
                untried = if goes_next { untried } else { rest };
                // The steps behind a divergence are run for nothing, so runs shrink where it recurs.
                stopped_after = (!goes_next).then_some(done.len());
            }
            (Stop::Shed(count), _) => {
                for id in untried.split_off(..count).unwrap_or_default() {
                    self.shed(*id);
                }
            }
            (Stop::Fatal(incidents), Some((id, rest))) => {
                self.fail(*id, incidents);
                untried = rest;
            }
            (Stop::Withheld(why), Some((id, rest))) => {
                self.put_off(*id, &unavailable(why), why.into());
                untried = rest;
            }
            (stop @ (Stop::Abandoned | Stop::Casualty), _) => {
                self.count_abandoned(untried, stop == Stop::Casualty);
            }
            _ => {}
        }
        self.queues.end_run(entity, untried, stopped_after, is_whole);
        Ok(())
    }

    fn step_agreed(
        &mut self,
        id: InvocationId,
        witnesses: &Witnesses,
        Agreed { mut outcome, uncommitted, attestations }: Agreed,
    ) -> Result<(), Damaged> {
        let invocation = self.queues.open.running(id);
        invocation.agreed = self.env.now.moment;
        self.out.counters.early_sends += u64::from(invocation.is_guess);
        self.scheduler.note_agreed(&invocation.request);
        let mut request = None;
        match uncommitted.map(|ending| *ending) {
            None => self.out.counters.committed += 1,
            Some(Ending::Decline { .. }) => self.out.counters.declined += 1,
            Some(Ending::Fail { message }) => {
                self.out.counters.failed += 1;
                self.out.meter.record_error(self.env.now.wall, &invocation.request, &message);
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
                match self.expiry(id) {
                    Some(time) => {
                        self.out.counters.failed += 1;
                        let (witnesses, turn) = (witnesses.clone(), Box::new(turn));
                        self.proposal.push(Item::Expired { witnesses, turn, time });
                    }
                    None => self.end_without_outcome(id, unlogged),
                }
                return Ok(());
            }
        }
        let candidate = invocation.candidate();
        if let Some(hit) =
            self.env.config.faults.chance(FaultKind::FlipEntry, Some(&candidate.subject.entity))
        {
            outcome = hit.corrupt(&outcome);
        }
        self.proposal.push_turn(witnesses, Turn { candidate, outcome, attestations, request });
        Ok(())
    }

    fn end_without_outcome(&mut self, id: InvocationId, ending: Ending) {
        let invocation = self.queues.open.running(id);
        let (reply, reason) = match ending {
            Ending::NeedsPrelude if !invocation.is_suspended => {
                self.queues.open.learn_of_prelude(id);
                self.queues.keep_place(id);
                return self.queues.open.start_prelude(self.scheduler, id);
            }
            Ending::Refuse { why, message } => (Reply::refused(why, message.clone()), message),
            Ending::Retry { message } => (unavailable(&message), message),
            _ => (unavailable(CANNOT_RESUME), CANNOT_RESUME.into()),
        };
        self.put_off(id, &reply, reason);
    }

    /// Gives an answer that is not final or, if the invocation is suspended, runs it again later.
    fn put_off(&mut self, id: InvocationId, reply: &Reply, reason: String) {
        let invocation = self.queues.open.running(id);
        if invocation.is_suspended {
            let entity = invocation.request.subject.entity.clone();
            self.waits.resumptions.push_back((self.env.now.moment + RESUME_AFTER, entity));
        } else {
            let request = &invocation.request;
            if request.subject.send_id().is_none() {
                self.out.counters.unavailable +=
                    u64::from(matches!(reply, Reply::Unavailable { .. }));
                self.out.counters.refused += u64::from(matches!(reply, Reply::Refused { .. }));
                self.out.meter.record_error(self.env.now.wall, request, &reason);
            }
            turn_away(id, (reply, reason), self.queues, self.proposal, self.out);
        }
    }

    /// The time, if a suspended invocation has now been unable to go on for too long.
    fn expiry(&mut self, id: InvocationId) -> Option<WitnessedTime> {
        let Invocation { resumable_since, arrived, .. } = *self.queues.open.running(id);
        let (since, time) = (resumable_since?, self.env.witnessed?);
        ((time.at - since).min(self.env.now.moment - arrived) > limits::RESUME_TIME).then_some(time)
    }

    /// Returns whether it has a retry left.
    fn charge_retry(&mut self, id: InvocationId, crew: Crew, evidence: Box<Disagreement>) -> bool {
        let invocation = self.queues.open.running(id);
        let candidate = invocation.candidate();
        invocation.past.diverged.push(crew.clone());
        let has_retry = invocation.past.diverged.len() <= limits::RETRIES;
        self.out.counters.divergences += 1;
        self.out.counters.retries += u64::from(has_retry);
        self.out.counters.rejected += u64::from(!has_retry);
        self.proposal.push(Item::Diverged { candidate, crew, evidence });
        has_retry
    }

    /// One that is suspended holds its entity, so making it wait would hold up others.
    fn may_retry(&mut self, ticket: Ticket, id: InvocationId) -> bool {
        let Invocation { request, arrived, is_suspended, .. } = self.queues.open.running(id);
        let retry = Retry { ticket, id, arrived: *arrived };
        let may_retry = *is_suspended || self.scheduler.may_retry(request, retry);
        if !may_retry {
            self.queues.keep_place(id);
        }
        may_retry
    }

    fn shed(&mut self, id: InvocationId) {
        self.out.counters.overloaded += 1;
        turn_away(
            id,
            (&Reply::Overloaded, "its handler's retries are over budget".into()),
            self.queues,
            self.proposal,
            self.out,
        );
    }

    fn fail(&mut self, id: InvocationId, incidents: Vec<Incident>) {
        self.out.counters.failed += 1;
        let candidate = self.queues.open.running(id).candidate();
        self.proposal.push(Item::Fatal { candidate, incidents });
    }

    fn count_abandoned(&mut self, ids: &[InvocationId], is_casualty: bool) {
        self.out.counters.abandoned += ids.len() as u64;
        for id in ids.iter().filter(|_| is_casualty) {
            let past = &mut self.queues.open.running(*id).past;
            past.casualties = past.casualties.saturating_add(1);
        }
    }
}

/// Ends an invocation with no outcome. A send is parked for this reason, and a client gets the reply.
pub fn turn_away(
    id: InvocationId,
    (reply, mut reason): (&Reply, String),
    queues: &mut Queues,
    proposal: &mut Proposal,
    out: &mut Out,
) {
    if let Some(send) = queues.open.get_mut(id).and_then(|it| it.request.subject.send_id()) {
        reason.truncate(reason.floor_char_boundary(limits::MESSAGE_BYTES));
        let park = Item::Receiving(Receiving::Park { send, reason });
        return proposal.push_sized(park, limits::MESSAGE_BYTES);
    }
    let Some(invocation) = queues.dismiss(id) else { return };
    for (asker, seal) in &invocation.askers {
        // Another request under the same ID has not been tried yet, and should come again.
        let is_same = *seal == invocation.request.subject.seal;
        out.refuse(*asker, *seal, if is_same { reply.clone() } else { Reply::Garbled });
    }
}

fn unavailable(why: &str) -> Reply {
    Reply::Unavailable { message: why.into() }
}
