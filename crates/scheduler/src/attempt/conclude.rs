//! Ends the runs of a crew's attempt, and says what a difference between copies costs.

use std::sync::Arc;

use bytes::Bytes;
use twinrun_proto::atomic::Rewritten;
use twinrun_proto::encoded_record;
use twinrun_proto::outcome::input_seal;
use twinrun_proto::worker::ToWorker;
use twinrun_proto::{Moment, codec, shared};

use super::compare::Comparison;
use super::crew::LEAD;
use super::open_run::{OpenRun, Reported};
use super::{CrewAttempt, Setback};
use crate::Attestors;
use crate::analysis::Dispute;
use crate::job::state_after;
use crate::{Agreed, Context, Ended, RunEnded, Stop};

/// What a run that has ended left to the one that follows it.
pub struct Handover {
    /// The number of that one's attempt, and its index.
    pub to: (u64, usize),
    /// An encoded record, or `None` if it stopped early.
    pub state: Option<Bytes>,
}

impl CrewAttempt {
    /// Ends a run if a full crew has reported it, or asks for the outcomes that it takes to tell how
    /// the copies differ.
    pub(super) fn conclude(&mut self, cx: &mut Context, index: usize) {
        let Some(run) = &self.runs[index] else { return };
        let is_full = run.reports.len() >= cx.pool.copies();
        let Some(input) = is_full.then(|| self.input_of(run)).flatten() else { return };
        let comparison = self.compare(run, input, &cx.faults);
        if !(comparison.diverged && run.reports.iter().any(|it| it.is_brief)) {
            cx.costs.learn(&self.steps[run.steps()][..comparison.agreed.len()], run.least_busy_us);
            return self.hand_back(cx, index, comparison, None);
        }
        let disclose = ToWorker::Disclose { attempt: self.id(), run: index as u32 };
        let Some(run) = &mut self.runs[index] else { return };
        for copy in run.reports.iter().filter(|it| it.is_brief).map(|it| usize::from(it.copy)) {
            self.reported[copy] -= 1;
            cx.pool.send(self.copies[copy].node(), disclose.clone());
        }
        run.reports.retain(|it| !it.is_brief);
        run.needs_outcomes = true;
        // The answers are not late for having been asked for only now.
        let due = cx.pool.now() + cx.pool.patience.for_answers();
        run.first_report.iter_mut().for_each(|first| first.at = due);
    }

    /// A run's predecessor has ended, and has left this state unless it stopped early.
    pub fn start_from(&mut self, cx: &mut Context, index: usize, state: Option<Bytes>) {
        let Some(run) = self.runs[index].as_mut() else { return };
        let Some(record) = state else { return self.give_up(cx, index, Setback::Abandoned) };
        run.rare().inherited = Some(record);
        self.conclude(cx, index);
    }

    /// Ends a run that no full crew will report.
    pub(super) fn give_up(&mut self, cx: &mut Context, index: usize, setback: Setback) {
        let Some(run) = &self.runs[index] else { return };
        if let Some(survived) = run.report_of(LEAD).filter(|_| self.probe)
            && setback == Setback::Abandoned
        {
            cx.hazards.clear(&self.suspects()[..survived.steps().min(self.steps.len())]);
        }
        let can_differ = run.reports.len() >= 2 && !run.reports.iter().any(|it| it.is_brief);
        let input = self.input_of(run).filter(|_| can_differ);
        let comparison = input.map(|input| self.compare(run, input, &cx.faults));
        self.hand_back(cx, index, comparison.unwrap_or_default(), Some(setback));
    }

    fn input_of<'a>(&'a self, run: &'a OpenRun) -> Option<&'a [u8]> {
        run.record(&self.dispatch.runs.encoded)
    }

    fn hand_back(
        &mut self,
        cx: &mut Context,
        index: usize,
        Comparison { mut agreed, diverged }: Comparison,
        setback: Option<Setback>,
    ) {
        let Some(run) = &self.runs[index] else { return };
        let attestors = self.attestors_of(run, cx.pool.copies());
        let dispute = diverged.then(|| Box::new(self.dispute(cx.pool.now(), index, run, &agreed)));
        let is_full = setback.is_none();
        // Without a full crew the steps before a divergence are not agreed, so only a first is charged.
        let is_charged = is_full || agreed.is_empty();
        if !is_full {
            agreed.clear();
        }
        let is_unchanged = agreed.iter().all(|step| step.uncommitted.is_some());
        let input = self.input_of(run).filter(|_| is_unchanged);
        if let Some(to) = run.rare.as_ref().and_then(|rare| rare.successor) {
            let is_whole = agreed.len() == run.steps().len()
                && !agreed.last().is_some_and(Agreed::is_suspension);
            let left = || Bytes::copy_from_slice(state_after(input.unwrap_or_default(), &agreed));
            cx.handovers.push(Handover { to, state: is_whole.then(left) });
        }
        let input = input.map(Bytes::copy_from_slice).unwrap_or_default();
        self.close(cx, index);
        let mut stop = setback.map_or(Stop::Together, Stop::from);
        if let Some(dispute) = dispute {
            if is_charged {
                let recorder = dispute.recorder.map(|recorder| recorder.machine);
                stop = Stop::Diverged { evidence: dispute.evidence().map(Box::new), recorder };
            }
            cx.analyses.add(&mut cx.pool, *dispute);
        }
        let ticket = self.tickets[index];
        cx.ended.push(Ended::Run(Box::new(RunEnded { ticket, attestors, input, agreed, stop })));
    }

    /// The first `count` of the copies that have reported a run, and then of those that have not.
    fn attestors_of(&self, run: &OpenRun, count: usize) -> Arc<Attestors> {
        if run.reports.len() == count
            && self.drawn.crew.len() == count
            && self.copies.len() == count
        {
            return self.drawn.clone();
        }
        let mut copies: Vec<_> = self.copies.iter().enumerate().collect();
        copies.sort_by_key(|(at, _)| run.report_of(*at).is_none());
        let crew = copies.iter().take(count).map(|(_, copy)| copy.member).collect();
        Arc::new(Attestors { attempt: self.id(), build: self.build, crew })
    }

    /// The step after `agreed`, as its copies saw it.
    fn dispute(&self, now: Moment, index: usize, run: &OpenRun, agreed: &[Agreed]) -> Dispute {
        let at = agreed.len();
        let disputed = &self.steps[run.steps()][at];
        let mut step = self.dispatch.stamp.complete(index as u32, at as u32, disputed.decode());
        let mut rewritten = Rewritten::default();
        agreed.iter().for_each(|earlier| rewritten.note(&earlier.outcome));
        rewritten.update(&mut step.tape);
        step.tape.events.extend(run.events_of(at).cloned());
        let record = state_after(self.input_of(run).unwrap_or_default(), agreed);
        let input = input_seal(encoded_record::seal_of(record), disputed.resumed_on());
        let mut reports = run.reports.clone();
        reports.sort_unstable_by_key(|reported| reported.copy);
        let report = |it: &Reported| {
            Some((self.member(it), self.messages[it.message as usize].steps_at(it.place).nth(at)?))
        };
        Dispute {
            attempt: self.id(),
            build: self.build,
            input: shared::input(input, self.dispatch.shared),
            shared: self.shared.clone(),
            record: codec::decode(record).ok(),
            step,
            copies: reports.iter().filter_map(report).collect(),
            relayed_from: (!run.events().is_empty()).then_some(self.dispatch.lead),
            recorder: disputed.recorder(),
            taped_by: disputed.taped_by(),
            took: now - self.age.began,
        }
    }
}
