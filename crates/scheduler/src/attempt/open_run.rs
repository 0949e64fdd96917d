//! What has been heard of one run of an attempt.

use std::time::Duration;

use smallvec::SmallVec;
use twinrun_proto::Moment;
use twinrun_proto::outcome::Member;
use twinrun_proto::request::Record;
use twinrun_proto::tape::Event;
use twinrun_proto::worker::{Events, Report, Run};

use super::compare::Reported;
use crate::Job;

pub(super) struct OpenRun {
    pub recorders: SmallVec<[(u32, Member); 1]>,
    pub input: Input,
    /// The run that starts from the state which this one leaves: its attempt's number and its index.
    pub successor: Option<(u64, usize)>,
    pub reports: SmallVec<[Reported; 3]>,
    /// The copies that have said that they wait, as bits.
    pub waiting: u16,
    /// As relayed, for spares and replays.
    pub events: Vec<Events>,
    pub event_bytes: usize,
    /// When the copies were last given something to work on.
    pub fed: Moment,
    pub first_report: Option<FirstReport>,
    /// The other copies may have been interrupted, so the quickest says most about the handlers.
    pub least_busy: Duration,
    /// The copies differed, so from now on only reports with outcomes count.
    pub needs_outcomes: bool,
}

/// Where the state is that a run starts from.
pub(super) enum Input {
    Dispatched,
    /// Its predecessor has not ended.
    Awaited,
    Inherited(Option<Box<Record>>),
}

impl Input {
    /// `None` while it is awaited.
    pub fn get<'a>(&'a self, run: &'a Run) -> Option<Option<&'a Record>> {
        match self {
            Self::Dispatched => Some(run.record.as_ref()),
            Self::Awaited => None,
            Self::Inherited(record) => Some(record.as_deref()),
        }
    }
}

/// What the other copies of a run are measured against.
#[derive(Clone, Copy)]
pub(super) struct FirstReport {
    pub at: Moment,
    /// Since that copy was last given something to work on.
    pub took: Duration,
    /// How much of that it computed. Another copy may share its core, and take twice as long.
    pub busy: Duration,
}

impl OpenRun {
    pub fn new(job: &Job, fed: Moment) -> Self {
        let (reports, waiting, events, event_bytes, first_report, needs_outcomes) =
            Default::default();
        Self {
            recorders: job.recorders.clone(),
            input: if job.after.is_none() { Input::Dispatched } else { Input::Awaited },
            successor: None,
            reports,
            waiting,
            events,
            event_bytes,
            fed,
            first_report,
            least_busy: Duration::MAX,
            needs_outcomes,
        }
    }

    pub fn is_waiting(&self, copy: usize) -> bool {
        self.waiting & 1 << copy != 0 && self.report_of(copy).is_none()
    }

    pub fn report_of(&self, copy: usize) -> Option<&[Report]> {
        self.reports.iter().find(|reported| reported.copy == copy).map(|r| r.steps.as_slice())
    }

    /// No copy has finished it, or has said that it waits.
    pub fn is_unheard(&self) -> bool {
        self.reports.is_empty() && self.waiting == 0
    }

    pub fn is_tape_closed(&self) -> bool {
        self.events.last().is_some_and(|last| last.events.is_empty())
    }

    pub fn events_of(&self, step: usize) -> impl Iterator<Item = &Event> {
        self.events.iter().filter(move |e| e.step as usize == step).flat_map(|e| &e.events)
    }
}
