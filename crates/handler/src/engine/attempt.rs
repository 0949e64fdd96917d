//! One dispatch, batch of preludes or replay, as the frontend follows it.

use std::mem::take;

use twinrun_proto::outcome::AttemptId;
use twinrun_proto::tape::Event;
use twinrun_proto::worker::{Events, FromWorker, ReportHead, RunReports};
use twinrun_proto::{Moment, Seal};

use super::ExecutorId;
use super::recent::Finished;
use super::updates::Ran;
use crate::invocation::Role;

pub(super) struct Attempt {
    pub role: Role,
    /// Its reports leave out their outcomes.
    is_brief: bool,
    pub arrived: Moment,
    /// It has had an update since it was last flushed.
    pub is_updated: bool,
    pub finished: Finished,
    runs: Vec<RunState>,
    /// How many runs are queued, and how many have not ended.
    queued: usize,
    open: usize,
    unsent: Unsent,
}

pub(super) enum RunState {
    /// It has neither ended nor begun to wait. With the lead's events that have come meanwhile.
    Queued(Vec<Events>),
    Waiting(ExecutorId),
    Ended,
}

/// News that is held back, so that it shares a message.
#[derive(Default)]
struct Unsent {
    /// These three are the columns of [`RunReports`].
    heads: Vec<ReportHead>,
    attestations: Vec<Seal>,
    outcomes: Vec<u8>,
    recordings: Vec<(u32, Vec<Event>)>,
    waiting: Vec<u32>,
    recorded_bytes: usize,
}

impl Attempt {
    pub fn new(role: Role, is_brief: bool, arrived: Moment, count: usize) -> Self {
        let runs = std::iter::repeat_with(|| RunState::Queued(Vec::new())).take(count).collect();
        Self {
            role,
            is_brief,
            arrived,
            is_updated: false,
            finished: Finished::default(),
            runs,
            queued: count,
            open: count,
            unsent: Unsent::default(),
        }
    }

    pub fn run_mut(&mut self, index: u32) -> Option<&mut RunState> {
        self.runs.get_mut(index as usize)
    }

    /// The runs that have not ended.
    pub fn open_runs(&self) -> impl Iterator<Item = (u32, &RunState)> {
        (0..).zip(&self.runs).filter(|(_, state)| !matches!(state, RunState::Ended))
    }

    pub fn is_open_run(&self, index: u32) -> bool {
        !matches!(self.runs.get(index as usize), None | Some(RunState::Ended))
    }

    pub fn has_queued(&self) -> bool {
        self.queued > 0
    }

    pub fn is_open(&self) -> bool {
        self.open > 0
    }

    /// Returns the events that have been kept for it, or `None` if it is not wanted.
    pub fn note_waiting(&mut self, index: u32, on: ExecutorId) -> Option<Vec<Events>> {
        let state = self.run_mut(index)?;
        let RunState::Queued(events) = state else { return None };
        let events = take(events);
        *state = RunState::Waiting(on);
        self.queued -= 1;
        self.unsent
            .waiting
            .extend(matches!(self.role, Role::Lead | Role::Follower).then_some(index));
        Some(events)
    }

    /// Returns false if it had ended before.
    pub fn note_ended(&mut self, index: u32) -> bool {
        let was = self.run_mut(index).map(|state| std::mem::replace(state, RunState::Ended));
        let is_news = !matches!(was, None | Some(RunState::Ended));
        self.queued -= usize::from(matches!(was, Some(RunState::Queued(_))));
        self.open -= usize::from(is_news);
        is_news
    }

    pub fn note_report(&mut self, index: u32, ran: &Ran) {
        if !self.note_ended(index) {
            return;
        }
        let Unsent { heads, attestations, outcomes, .. } = &mut self.unsent;
        let sent = if self.is_brief { &[] } else { &ran.bytes[..ran.outcome_bytes] };
        if heads.is_empty() {
            heads.reserve(1 + self.queued);
            attestations.reserve(ran.attestations.len() + 2 * self.queued);
            if !self.is_brief {
                outcomes.reserve(Ran::room_for_outcomes(sent.len(), self.queued));
            }
        }
        heads.push(ran.head(index));
        attestations.extend(ran.attestations.iter());
        outcomes.extend_from_slice(sent);
        self.finished.push(ran.head(index), ran, !self.is_brief, self.open);
    }

    pub fn note_recording(&mut self, index: u32, events: Vec<Event>) {
        if self.note_ended(index) {
            self.unsent.recorded_bytes += events.iter().map(Event::size).sum::<usize>();
            self.unsent.recordings.push((index, events));
        }
    }

    pub fn unsent_bytes(&self) -> usize {
        self.unsent.outcomes.len() + self.unsent.recorded_bytes
    }

    pub fn take_messages(
        &mut self,
        attempt: AttemptId,
        backlog_us: u32,
    ) -> impl Iterator<Item = FromWorker> + use<> {
        let Unsent { heads, attestations, outcomes, recordings, waiting, .. } =
            take(&mut self.unsent);
        let runs = RunReports { heads, attestations, outcomes: outcomes.into() };
        let messages = [
            (!runs.heads.is_empty(), FromWorker::Reports { attempt, runs, backlog_us }),
            (!recordings.is_empty(), FromWorker::Preludes { attempt, ended: recordings }),
            (!waiting.is_empty(), FromWorker::Waiting { attempt, runs: waiting }),
        ];
        messages.into_iter().filter_map(|(has_news, message)| has_news.then_some(message))
    }
}
