//! Ends the runs of a crew's attempt, and says what a difference between copies costs.

use twinrun_proto::outcome::input_seal;
use twinrun_proto::request::Record;
use twinrun_proto::worker::ToWorker;

use super::compare::{Comparison, Reported, take_outcomes};
use super::open_run::{Input, OpenRun};
use super::{CrewAttempt, Setback};
use crate::analysis::Dispute;
use crate::job::state_after;
use crate::{Agreed, Context, Crew, Ended, RunEnded, Stop};

/// What a run that has ended left to the one that follows it.
pub struct Handover {
    /// The number of that one's attempt, and its index.
    pub to: (u64, usize),
    /// `None` if it stopped early.
    pub state: Option<Option<Record>>,
}

impl CrewAttempt {
    /// Ends a run if a full crew has reported it, or asks for the outcomes that it takes to tell how
    /// the copies differ.
    pub(super) fn conclude(&mut self, cx: &mut Context, index: usize) {
        let Some(run) = self.runs[index].as_mut() else { return };
        let (attempt, work) = (self.dispatch.attempt, &self.dispatch.runs[index]);
        let is_full = run.reports.len() >= cx.pool.copies();
        let Some(input) = run.input.get(work).filter(|_| is_full) else { return };
        let comparison =
            Comparison::new(attempt, self.build, (input, &work.steps), &run.reports, &cx.faults);
        if !(comparison.diverged && run.reports.iter().any(Reported::is_brief)) {
            cx.costs.learn(&work.steps[..comparison.agreed.len()], run.least_busy);
            return self.hand_back(cx, index, comparison, None);
        }
        for Reported { copy, member, .. } in run.reports.iter().filter(|it| it.is_brief()) {
            self.reported[*copy] -= 1;
            cx.pool.send(member.node, ToWorker::Disclose { attempt, run: index as u32 });
        }
        run.reports.retain(|it| !it.is_brief());
        run.needs_outcomes = true;
        // The answers are not late for having been asked for only now.
        let due = cx.pool.now() + cx.pool.patience.for_answers();
        run.first_report.iter_mut().for_each(|first| first.at = due);
    }

    /// A run's predecessor has ended, and has left this state unless it stopped early.
    pub fn start_from(&mut self, cx: &mut Context, index: usize, state: Option<Option<Record>>) {
        let Some(run) = self.runs[index].as_mut() else { return };
        let Some(record) = state else { return self.give_up(cx, index, Setback::Abandoned) };
        run.input = Input::Inherited(record.map(Box::new));
        self.conclude(cx, index);
    }

    /// Ends a run that no full crew will report.
    pub(super) fn give_up(&mut self, cx: &mut Context, index: usize, setback: Setback) {
        let Some(run) = self.runs[index].as_mut() else { return };
        let (attempt, work) = (self.dispatch.attempt, &self.dispatch.runs[index]);
        let can_differ = run.reports.len() >= 2 && !run.reports.iter().any(Reported::is_brief);
        let comparison = run.input.get(work).filter(|_| can_differ).map(|input| {
            Comparison::new(attempt, self.build, (input, &work.steps), &run.reports, &cx.faults)
        });
        self.hand_back(cx, index, comparison.unwrap_or_default(), Some(setback));
    }

    fn hand_back(
        &mut self,
        cx: &mut Context,
        index: usize,
        Comparison { mut agreed, diverged }: Comparison,
        setback: Option<Setback>,
    ) {
        let Some(mut run) = self.close(cx, index) else { return };
        let (attempt, build) = (self.id(), self.build);
        take_outcomes(&mut agreed, &mut run.reports);
        run.reports.sort_unstable_by_key(|reported| reported.copy);
        let silent = self.copies.iter().enumerate().filter(|(at, _)| run.report_of(*at).is_none());
        let members = run.reports.iter().map(|r| r.member).chain(silent.map(|(_, c)| c.member));
        let crew: Crew = members.take(cx.pool.copies()).collect();
        let is_full = setback.is_none();
        let mut stop = setback.map_or(Stop::Together, Stop::from);
        if diverged {
            let dispute = self.dispute(index, &run, &agreed);
            // Without a full crew the steps before it are not agreed, so only a first is charged.
            if is_full || agreed.is_empty() {
                stop = self.charge(cx, &dispute, &crew);
            }
            cx.analyses.add(&mut cx.pool, dispute);
        }
        if !is_full {
            agreed.clear();
        }
        let is_unchanged = agreed.iter().all(|step| step.uncommitted.is_some());
        let input =
            run.input.get(&self.dispatch.runs[index]).flatten().filter(|_| is_unchanged).cloned();
        let ticket = self.tickets[index];
        let ended = RunEnded { ticket, attempt, build, crew, input, agreed, stop };
        if let Some(successor) = run.successor {
            let is_whole = ended.agreed.len() == self.dispatch.runs[index].steps.len()
                && !ended.agreed.last().is_some_and(Agreed::is_suspension);
            cx.handovers.push(Handover { to: successor, state: is_whole.then(|| ended.output()) });
        }
        cx.ended.push(Ended::Run(ended));
    }

    /// The step after `agreed`, as its copies saw it.
    fn dispute(&self, index: usize, run: &OpenRun, agreed: &[Agreed]) -> Dispute {
        let (work, at) = (&self.dispatch.runs[index], agreed.len());
        let mut step =
            self.dispatch.stamp.complete(index as u32, at as u32, work.steps[at].clone());
        step.tape.events.extend(run.events_of(at).cloned());
        let record = state_after(run.input.get(work).flatten(), agreed);
        Dispute {
            attempt: self.id(),
            build: self.build,
            input: input_seal(Record::seal_of(record.as_ref()), work.steps[at].resumed_on()),
            record,
            step,
            copies: run.reports.iter().map(|r| (r.member, r.steps[at].clone())).collect(),
            relayed_from: (!run.events.is_empty()).then_some(self.dispatch.lead),
            recorder: run.recorders.iter().find(|(i, _)| *i as usize == at).map(|(_, by)| *by),
        }
    }

    /// A divergence costs a retry only if no machine that had a part in the last one can explain it.
    fn charge(&self, cx: &Context, dispute: &Dispute, crew: &Crew) -> Stop {
        let recorder = dispute.recorder.map(|recorder| recorder.machine);
        let mut machines = crew.iter().map(|member| member.machine).chain(recorder);
        if !machines.any(|machine| self.demand.last_crew.contains(&machine)) {
            Stop::Diverged { evidence: dispute.evidence().map(Box::new), recorder }
        } else if cx.pool.can_field_fresh_crew(self.build, &self.demand) {
            Stop::Diverged { evidence: None, recorder }
        } else {
            Stop::Withheld("its copies diverged, and too few workers are up for a fresh crew")
        }
    }
}
