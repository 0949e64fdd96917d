//! One dispatch to one crew: relays the lead's events and gathers each copy's reports.
//!
//! A spare may join later. The first `copies` workers to report a run are that run's crew, so no
//! report that has arrived is ever passed over.

use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;
use twinrun_proto::limits::TAPE_BYTES;
use twinrun_proto::outcome::{AttemptId, Member};
use twinrun_proto::shared::SharedTable;
use twinrun_proto::tape::Event;
use twinrun_proto::worker::{Dispatch, Events, FromWorker, ReportHead, RunReports, Runs, ToWorker};
use twinrun_proto::{BuildId, Moment, NodeId, Seal, Sealed, ShardId, prefetch};

use super::open_run::{FirstReport, OpenRun, Reported};
use super::{Age, Assignment, Presence, Setback};
use crate::draft::Draft;
use crate::pool::{Cost, Demand, Pool};
use crate::queue::Batch;
use crate::timing::FULL_BACKLOG;
use crate::{Attestors, Context, JobStep, Ticket};

/// The lead's place among the copies.
pub(super) const LEAD: usize = 0;
/// An honest lead fails its handler at [`TAPE_BYTES`], and one answer may already be on its way.
const RELAYED_BYTES: usize = 4 * TAPE_BYTES;

pub struct CrewAttempt {
    pub(super) dispatch: Arc<Dispatch>,
    pub(super) build: BuildId,
    pub(super) demand: Demand,
    pub(super) shared: SharedTable,
    /// The crew as drawn, and then any spares.
    pub(super) copies: SmallVec<[Assignment; 4]>,
    /// In the order of the dispatch. `None` once ended.
    pub(super) runs: Vec<Option<OpenRun>>,
    /// Apart from the runs, as they are searched.
    pub(super) tickets: Vec<Ticket>,
    /// The steps of all the runs, in order.
    pub(super) steps: Vec<JobStep>,
    /// The messages that hold the runs' reports.
    pub(super) messages: SmallVec<[RunReports; 3]>,
    /// The crew as drawn.
    pub(super) drawn: Arc<Attestors>,
    /// It began on the lead alone.
    pub(super) probe: bool,
    pub(super) age: Age,
    cost: Cost,
    open: usize,
    /// How many runs each copy has reported.
    pub(super) reported: SmallVec<[usize; 4]>,
}

impl CrewAttempt {
    /// A crew of one starts a probe.
    pub fn start(cx: &mut Context, attempt: AttemptId, batch: Batch<Draft>) -> Self {
        let Batch { demand, build, crew, cost, work } = batch;
        let Draft { encoded, tickets, runs, steps, predecessors, shared } = work;
        let open = runs.len();
        let encoded = Runs { count: open as u32, encoded: encoded.into() };
        let mut dispatch = Dispatch::new(attempt, build, cx.stamp(), crew[LEAD].node, encoded)
            .with_shared(shared.digest());
        dispatch.predecessors = predecessors;
        // A retry is likely to diverge again, and then every outcome is needed.
        if demand.last_crew.is_empty() {
            dispatch.brief = crew[LEAD + 1..].iter().map(|member| member.node).collect();
        }
        let (probe, age) = (crew.len() == 1, Age::new(&mut cx.pool, cost));
        dispatch.ping = probe.then(|| cx.pool.number_ping(dispatch.lead)).flatten();
        let dispatch = Arc::new(dispatch);
        let (copies, reported, messages) = Default::default();
        let drawn = Arc::new(Attestors { attempt, build, crew: crew.clone() });
        let mut this = Self {
            dispatch,
            build,
            demand,
            shared,
            cost,
            copies,
            runs,
            tickets,
            steps,
            messages,
            drawn,
            probe,
            age,
            open,
            reported,
        };
        crew.into_iter().for_each(|member| this.enlist(cx, member));
        if probe {
            cx.hazards.start(&mut cx.pool, attempt.number, this.suspects(), this.copies[LEAD]);
        }
        this
    }

    pub fn id(&self) -> AttemptId {
        self.dispatch.attempt
    }

    pub fn is_open(&self) -> bool {
        self.open > 0
    }

    /// The index of an open run of a leader's.
    pub fn find(&self, ticket: Ticket) -> Option<u32> {
        let index = self.tickets.iter().position(|it| *it == ticket)?;
        self.runs[index].is_some().then_some(index as u32)
    }

    pub fn is_waiting(&self, ticket: Ticket) -> bool {
        let run = self.find(ticket).and_then(|index| self.runs[index as usize].as_ref());
        run.is_some_and(|run| run.waiting != 0)
    }

    /// What a run asks that is to follow one of these. `None` if this crew should be given no more.
    pub fn demand_of_successor(&self, pool: &Pool) -> Option<Demand> {
        let is_well = |copy: &Assignment| {
            copy.presence(pool) == Presence::Present && pool.is_favoured(copy.node())
        };
        let is_plain =
            !self.probe && self.copies.len() == pool.copies() && self.demand.last_crew.is_empty();
        (is_plain
            && pool.is_same_shift(self.dispatch.stamp.clock)
            && self.copies.iter().all(is_well))
        .then(|| {
            let crew = self.copies.iter().map(|copy| copy.member).collect();
            Demand { crew: Some((self.build, crew)), ..Demand::default() }
        })
    }

    /// Returns false if the run has ended.
    pub fn set_successor(&mut self, run: u32, successor: (u64, usize)) -> bool {
        self.runs[run as usize].as_mut().map(|run| run.rare().successor = Some(successor)).is_some()
    }

    /// The requests that a probe tries. It has only one run.
    pub(super) fn suspects(&self) -> Vec<Seal> {
        self.steps.iter().map(|step| step.request.suspect_seal()).collect()
    }

    /// The clock, the seeds and the events are all a copy needs, so one may join at any time.
    pub(super) fn enlist(&mut self, cx: &mut Context, member: Member) {
        let steps = self.steps.len();
        cx.executions += steps as u64;
        let (copy, is_cleared) = (
            Assignment::new(&mut cx.pool, member, steps, self.cost),
            self.demand.was_casualty && !self.probe,
        );
        self.copies.push(Assignment { is_cleared, ..copy });
        self.reported.push(0);
        if self.copies.len() > 1 && self.dispatch.ping.is_some() {
            Arc::make_mut(&mut self.dispatch).ping = None;
        }
        cx.pool.supply(member.node, &self.shared);
        cx.pool.send(member.node, ToWorker::Dispatch(self.dispatch.clone()));
        for events in self.runs.iter().flatten().flat_map(OpenRun::events) {
            cx.pool.send(member.node, ToWorker::Events(Sealed::new(events.clone())));
        }
    }

    pub fn handle(&mut self, cx: &mut Context, from: NodeId, message: FromWorker) {
        let Some(copy) = self.copies.iter().position(|copy| copy.node() == from) else { return };
        match message {
            FromWorker::Reports { runs, backlog_us, .. } => {
                let (now, backlog) =
                    (cx.pool.clock.monotonic(), Duration::from_micros(backlog_us.into()));
                cx.pool.update(from, |worker| worker.booked.handlers.raise(now, backlog));
                // One worker that was paused must not make all look full.
                let sample = backlog.min(2 * FULL_BACKLOG).as_micros() as u64;
                cx.workers_backlog_us = (cx.workers_backlog_us * 15 + sample) / 16;
                self.handle_reports(cx, copy, runs);
            }
            FromWorker::Waiting { runs, .. } => {
                for index in runs {
                    if let Some(Some(run)) = self.runs.get_mut(index as usize) {
                        run.waiting |= 1 << copy;
                    }
                }
            }
            FromWorker::Events(events) if copy == LEAD => self.handle_events(cx, events),
            FromWorker::Holding { mut runs, .. } => {
                runs.sort_unstable();
                let is_lost = |(index, run): (usize, &OpenRun)| {
                    run.report_of(copy).is_none() && runs.binary_search(&(index as u32)).is_err()
                };
                if self.open_runs().any(is_lost) {
                    self.copies[copy].excuse(&mut cx.pool);
                }
            }
            FromWorker::Skewed(_) => self.copies[copy].excuse(&mut cx.pool),
            _ => {}
        }
    }

    pub fn cancel(&mut self, cx: &mut Context, shard: ShardId) {
        for index in 0..self.runs.len() {
            if self.tickets[index].shard == shard {
                self.close(cx, index);
            }
        }
    }

    pub(super) fn open_runs(&self) -> impl Iterator<Item = (usize, &OpenRun)> {
        self.runs.iter().enumerate().filter_map(|(index, run)| Some((index, run.as_ref()?)))
    }

    fn handle_reports(&mut self, cx: &mut Context, copy: usize, reports: RunReports) {
        let (now, Assignment { member, since, .. }) = (cx.pool.now(), self.copies[copy]);
        let (mut finished, mut due) = (0, now);
        if self.reported.iter().all(|count| *count == 0)
            && self.open_runs().all(|(_, it)| it.waiting == 0)
        {
            let busy = reports.heads.iter().map(|head| u64::from(head.busy_us)).sum();
            cx.pool
                .patience
                .note_round_trip((now - since).saturating_sub(Duration::from_micros(busy)));
        }
        let (message, is_brief) = (self.messages.len() as u32, reports.is_brief());
        let (mut is_needed, mut lost) = (false, Vec::new());
        let mut complete = SmallVec::<[u32; 32]>::new();
        for (ReportHead { run: index, steps, added, busy_us }, place) in reports.places() {
            let index = index as usize;
            let Some(run) = self.runs.get_mut(index) else { continue };
            finished += run.as_ref().map_or(steps as usize, |run| run.steps().len());
            let Some(run) = run.as_mut().filter(|run| steps > 0 && run.report_of(copy).is_none())
            else {
                continue;
            };
            if copy == LEAD
                && added > 0
                && run.events_of(steps as usize - 1).count() < added as usize
            {
                // Some of its events were lost, so no follower can finish.
                lost.push(index);
                continue;
            }
            if run.needs_outcomes && is_brief {
                let attempt = self.dispatch.attempt;
                cx.pool.send(member.node, ToWorker::Disclose { attempt, run: index as u32 });
                continue;
            }
            // These are in microseconds, as arithmetic on durations would be a third of this loop.
            let fed = run.rare.as_ref().map_or(since, |rare| rare.fed.max(since));
            let busy_us = u64::from(busy_us).min(now.0.saturating_sub(since.0));
            let took_us = now.0.saturating_sub(fed.0);
            let first = run.first_report.get_or_insert_with(|| FirstReport {
                at: now,
                took_us: took_us.min(u32::MAX.into()) as u32,
                busy_us: busy_us as u32,
            });
            due = due.min(Moment(first.at.0.saturating_add(first.busy_us.into())).max(since));
            run.least_busy_us = run.least_busy_us.min(busy_us as u32);
            run.reports.push(Reported { message, place, copy: copy as u8, is_brief });
            self.reported[copy] += 1;
            is_needed = true;
            if run.reports.len() >= cx.pool.copies() {
                complete.push(index as u32);
                self.steps[run.steps()].iter().for_each(|step| step.request.prefetch());
                run.record(&self.dispatch.runs.encoded).into_iter().for_each(prefetch);
            }
        }
        if is_needed {
            self.messages.push(reports);
        }
        lost.into_iter().for_each(|index| self.give_up(cx, index, Setback::Abandoned));
        complete.into_iter().for_each(|index| self.conclude(cx, index as usize));
        self.copies[copy].unload(&mut cx.pool, finished);
        cx.pool.update(member.node, |worker| worker.record_lag(now, now - due));
        if self.probe && self.reported[LEAD] > 0 {
            cx.hazards.finish(&mut cx.pool, self.id().number);
            cx.pool.clock.wake_now();
        } else if self.is_open() {
            cx.pool.clock.wake_by(now + cx.pool.patience.for_copies());
        }
    }

    fn handle_events(&mut self, cx: &mut Context, mut new: Events) {
        let (index, step) = (new.run as usize, new.step as usize);
        let Some(Some(run)) = self.runs.get_mut(index) else { return };
        let Some(work) = self.steps[run.steps()].get(step) else { return };
        let expected = work.events().len() + run.events_of(step).count();
        let Some(repeated) = expected.checked_sub(new.first as usize) else {
            return self.give_up(cx, index, Setback::Abandoned);
        };
        if repeated >= new.events.len() || run.report_of(LEAD).is_some() {
            return;
        }
        new.events.drain(..repeated);
        new.first = expected as u32;
        let rare = run.rare();
        rare.event_bytes += new.events.iter().map(Event::size).sum::<usize>();
        rare.fed = cx.pool.now();
        let lead = self.copies[LEAD].node();
        if rare.event_bytes > RELAYED_BYTES || !self.age.accepts(&mut cx.pool, lead, &new.events) {
            return self.give_up(cx, index, Setback::Abandoned);
        }
        self.relay(cx, new);
    }

    pub(super) fn relay(&mut self, cx: &mut Context, events: Events) {
        for follower in &self.copies[LEAD + 1..] {
            cx.pool.send(follower.node(), ToWorker::Events(Sealed::new(events.clone())));
        }
        if let Some(run) = &mut self.runs[events.run as usize] {
            run.rare().events.push(events);
        }
    }

    pub(super) fn close(&mut self, cx: &mut Context, index: usize) {
        if self.runs[index].is_none() {
            return;
        }
        self.runs[index] = None;
        self.open -= 1;
        if self.open == 0 {
            let id = self.id();
            for (copy, reported) in self.copies.iter_mut().zip(&self.reported) {
                copy.dismiss(&mut cx.pool, id, *reported < self.runs.len());
            }
            cx.hazards.finish(&mut cx.pool, id.number);
        }
    }
}
