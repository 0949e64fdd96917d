//! What is done about a copy that does not report.
//!
//! Once one copy has finished a run, the others are measured against it, and a laggard is made up
//! for by a spare. Until then nothing shows that the run is safe to give to another worker, so only
//! silence counts, and the run goes back to be probed.

use smallvec::SmallVec;
use twinrun_proto::limits::STAMP_LIFE;
use twinrun_proto::worker::{Events, ToWorker};

use super::crew::{CrewAttempt, LEAD};
use super::open_run::{FirstReport, OpenRun};
use super::{Assignment, Presence, Setback};
use crate::Context;
use crate::pool::{Demand, Shortage};
use crate::timing::MOST_FOR_CREWS;

/// Bounds the copies of one attempt, and so the workers that one bad dispatch can reach.
const MOST_COPIES: usize = 6;

/// What is known of one copy at a review.
#[derive(Clone, Copy)]
struct CopyStatus {
    presence: Presence,
    /// It ignores pings, or has fallen behind in other work.
    ailing: bool,
    /// It has ignored pings for longer than any healthy worker does.
    stopped: bool,
}

/// A run that some copy has finished, and too few others are about to.
struct Short {
    run: usize,
    missing: usize,
    /// The copies that it lacks are only late, and may yet report.
    could_end: bool,
    /// None of those has stopped, so a spare is a luxury that the budget may refuse.
    should_end: bool,
}

impl CrewAttempt {
    pub fn review(&mut self, cx: &mut Context) {
        if !self.probe && self.age.is_young(&mut cx.pool) {
            return;
        }
        let standings = self.standings(cx);
        let is_silent = self.is_silent(cx, &standings);
        for index in 0..self.runs.len() {
            if let Some(setback) = self.setback(cx, index, &standings, is_silent) {
                self.give_up(cx, index, setback);
            }
        }
        self.make_up_numbers(cx, &standings);
        if self.is_open() && self.age.is_roll_call_due(&mut cx.pool) {
            for copy in (0..self.copies.len()).filter(|copy| self.is_owed_by(*copy)) {
                cx.pool.send(self.copies[copy].node(), ToWorker::RollCall(self.id()));
            }
        }
    }

    fn standings(&self, cx: &mut Context) -> SmallVec<[CopyStatus; 4]> {
        let pool = &mut cx.pool;
        let standing = |(at, copy): (usize, &Assignment)| {
            let presence = copy.presence(pool);
            let ailing = presence == Presence::Present
                && self.is_owed_by(at)
                && (copy.is_silent(pool, pool.patience.for_answers())
                    || pool.get(copy.node()).is_some_and(|worker| worker.has_lapsed()));
            let stopped = ailing && copy.has_stopped(pool);
            CopyStatus { presence, ailing, stopped }
        };
        self.copies.iter().enumerate().map(standing).collect()
    }

    /// Whether to give up on the runs that no copy has finished, as every copy ignores pings.
    fn is_silent(&self, cx: &mut Context, standings: &[CopyStatus]) -> bool {
        let Context { pool, hazards, .. } = cx;
        if hazards.is_probing(self.id().number)
            || !self.open_runs().any(|(_, run)| run.is_unheard())
        {
            return false;
        }
        let patience = pool.patience.for_crews(self.age.doublings);
        let mut copies = self.copies.iter().zip(standings);
        let is_silent = copies.all(|(copy, standing)| {
            standing.presence != Presence::Present || copy.is_given_up(pool, patience)
        });
        if is_silent && standings.iter().any(|standing| standing.presence == Presence::Present) {
            tracing::debug!("a silent crew is given up");
            pool.patience.note_silent_crew(pool.now(), self.age.doublings);
        }
        is_silent
    }

    fn is_owed_by(&self, copy: usize) -> bool {
        self.open_runs().any(|(_, run)| run.report_of(copy).is_none())
    }

    /// Why a run cannot end in this attempt, if it cannot.
    fn setback(
        &self,
        cx: &mut Context,
        index: usize,
        standings: &[CopyStatus],
        is_silent: bool,
    ) -> Option<Setback> {
        let run = self.runs[index].as_ref()?;
        let copies = || (0..standings.len()).filter(|copy| run.report_of(*copy).is_none());
        let count = |presence| copies().filter(|c| standings[*c].presence == presence).count();

        if cx.hazards.is_probing(self.id().number) {
            if count(Presence::Excused) > 0 {
                return Some(Setback::Abandoned);
            }
            if let Some(setback) = cx.hazards.review(&mut cx.pool, self.id().number) {
                return Some(setback);
            }
        } else if count(Presence::Vanished) > 1 {
            let charged =
                self.probe.then(|| cx.hazards.charge_followers(&cx.pool, &self.suspects()));
            return charged.or(Some(Setback::Casualty));
        } else if run.report_of(LEAD).is_none() && copies().any(|copy| run.is_waiting(copy)) {
            let lead = &self.copies[LEAD];
            if standings[LEAD].presence == Presence::Excused {
                return Some(Setback::Abandoned);
            }
            if standings[LEAD].presence == Presence::Vanished || lead.has_stopped(&mut cx.pool) {
                cx.pool.lapse(lead.node(), lead.since);
                return Some(Setback::Casualty);
            }
        } else if run.reports.is_empty() {
            if count(Presence::Excused) == standings.len() {
                return Some(Setback::Abandoned);
            }
            if is_silent {
                return Some(Setback::Casualty);
            }
        }
        let overdue = if run.reports.is_empty() { Setback::Casualty } else { Setback::Abandoned };
        let follows_others = run.steps().len() > 1 || self.demand.crew.is_some();
        let last_start = STAMP_LIFE * follows_others.into();
        self.age.is_overdue(&mut cx.pool, last_start).then_some(overdue)
    }

    fn make_up_numbers(&mut self, cx: &mut Context, standings: &[CopyStatus]) {
        let short: Vec<_> =
            (0..self.runs.len()).filter_map(|run| self.shortfall(cx, run, standings)).collect();
        let Some(spares) = short.iter().map(|short| short.missing).max() else { return };
        short.iter().for_each(|short| self.close_tape(cx, short.run));

        let now = cx.pool.now();
        cx.pool.clock.wake_by(now + cx.pool.patience.for_copies());
        // Only this crew has the states that these runs start from, so no spare could run them.
        let is_chained = self.demand.crew.is_some();
        let is_full = self.copies.len() + spares > MOST_COPIES;
        let are_only_late = short.iter().all(|it| it.should_end);
        // Giving up voids all that follows them, which costs far more than a spare does.
        if is_chained && are_only_late && !self.is_unusually_late(cx, &short) {
            return;
        }
        if !is_full && are_only_late && !cx.pool.patience.allows_spare(now) {
            return;
        }
        if is_chained {
            short.iter().for_each(|short| self.give_up(cx, short.run, Setback::Abandoned));
        } else if is_full || self.enlist_spares(cx, spares) == Err(Shortage::Lasting) {
            // On a pool with nobody better, waiting a while for a laggard beats starting again.
            let wait = if is_full { cx.pool.patience.for_lookups() } else { MOST_FOR_CREWS };
            let has_waited = cx.pool.clock.reached(self.copies[self.copies.len() - 1].since + wait);
            for short in short.iter().filter(|short| has_waited || !short.could_end) {
                if !(short.should_end && self.is_worth_waiting_for(cx, short.run)) {
                    self.give_up(cx, short.run, Setback::Abandoned);
                }
            }
        }
    }

    /// Starting again would take as long as the first copy did, and the next crew could lag as much.
    fn is_worth_waiting_for(&self, cx: &mut Context, index: usize) -> bool {
        let first = self.runs[index].as_ref().and_then(|run| run.first_report);
        first.is_some_and(|first @ FirstReport { at, .. }| {
            !cx.pool.clock.reached(at + (at - self.copies[LEAD].since) + 2 * first.busy())
        })
    }

    fn is_unusually_late(&self, cx: &mut Context, short: &[Short]) -> bool {
        let firsts = short.iter().filter_map(|it| self.runs[it.run].as_ref()?.first_report);
        let first = firsts.map(|first| first.at).min();
        first.is_none_or(|first| cx.pool.clock.reached(first + cx.pool.patience.for_chains()))
    }

    fn shortfall(&self, cx: &mut Context, index: usize, standings: &[CopyStatus]) -> Option<Short> {
        let run = self.runs[index].as_ref().filter(|run| !run.reports.is_empty())?;
        let (mut prompt, mut possible) = (run.reports.len(), run.reports.len());
        let mut stopped = 0;
        for (copy, standing) in standings.iter().enumerate() {
            if run.report_of(copy).is_none() && standing.presence == Presence::Present {
                possible += 1;
                stopped += usize::from(standing.stopped);
                prompt += usize::from(!self.is_late(cx, run, copy, *standing));
            }
        }
        let needed = cx.pool.copies();
        let (could_end, should_end) = (possible >= needed, possible - stopped >= needed);
        (prompt < needed).then(|| Short {
            run: index,
            missing: needed - prompt,
            could_end,
            should_end,
        })
    }

    /// Whether a copy is further behind the first to report than its own work can explain.
    fn is_late(&self, cx: &mut Context, run: &OpenRun, copy: usize, standing: CopyStatus) -> bool {
        let Some(report) = run.first_report else { return false };
        let (first, took, busy) = (report.at, report.took(), report.busy());
        // A lead's event leaves only when it next waits, so the others may have its computing ahead.
        let (first, took) = (first + busy.saturating_sub(took), took.max(busy));
        let assignment = &self.copies[copy];
        if standing.ailing {
            return cx.pool.clock.reached(assignment.since + took + took / 2);
        }
        if run.is_waiting(copy) && run.report_of(LEAD).is_none() {
            return false;
        }
        let due = first.max(assignment.since + took);
        let late =
            cx.pool.clock.reached(due + cx.pool.patience.for_copies() + (took / 2).max(busy));
        if late {
            cx.pool.lapse(assignment.node(), due);
        }
        late
    }

    fn enlist_spares(&mut self, cx: &mut Context, count: usize) -> Result<(), Shortage> {
        let taken: Vec<_> = self.copies.iter().map(|copy| copy.member.machine).collect();
        let demand = Demand { probe_since: None, ..self.demand.clone() };
        let spares = cx.pool.draw_from(self.build, &demand, &taken, count)?;
        spares.into_iter().for_each(|spare| self.enlist(cx, spare));
        Ok(())
    }

    /// Tells followers that the lead has finished, so that one which waits for more has diverged.
    fn close_tape(&mut self, cx: &mut Context, index: usize) {
        let Some(run) = &self.runs[index] else { return };
        let Some(report) = run.report_of(LEAD) else { return };
        if run.is_tape_closed() || !(0..self.copies.len()).any(|copy| run.is_waiting(copy)) {
            return;
        }
        let steps = &self.steps[run.steps()];
        let step = report.steps().min(steps.len()) - 1;
        let first = (steps[step].events().len() + run.events_of(step).count()) as u32;
        let (attempt, run, step) = (self.id(), index as u32, step as u32);
        self.relay(cx, Events { attempt, run, step, first, events: Vec::new() });
    }
}
