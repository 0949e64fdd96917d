//! What has been heard of one run of an attempt.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use smallvec::SmallVec;
use twinrun_proto::Moment;
use twinrun_proto::tape::Event;
use twinrun_proto::worker::{Events, ReportPlace};

/// It holds only places in its attempt's columns. What few runs need is behind one pointer.
pub struct OpenRun {
    steps: Range<u32>,
    /// Where its record lies among the dispatch's runs. `None` if it starts from its predecessor's.
    record: Option<Range<u32>>,
    pub(super) reports: SmallVec<[Reported; 3]>,
    /// The copies that have said that they wait, as bits.
    pub(super) waiting: u16,
    /// The copies differed, so from now on only reports with outcomes count.
    pub(super) needs_outcomes: bool,
    /// The other copies may have been interrupted, so the quickest says most about the handlers.
    pub(super) least_busy_us: u32,
    pub(super) first_report: Option<FirstReport>,
    pub(super) rare: Option<Box<Rare>>,
}

/// For a run that looks something up, or that is one of a chain.
#[derive(Default)]
pub(super) struct Rare {
    /// The encoded record that its predecessor left.
    pub inherited: Option<Bytes>,
    /// The run that starts from the state which this one leaves: its attempt's number and its index.
    pub successor: Option<(u64, usize)>,
    /// As relayed, for spares and replays.
    pub events: Vec<Events>,
    pub event_bytes: usize,
    /// When the lead last gave the other copies something to work on.
    pub fed: Moment,
}

/// One copy's reports on the first steps of a run.
#[derive(Clone, Copy)]
pub(super) struct Reported {
    /// The index of the message that holds them, among those that the attempt has kept.
    pub message: u32,
    pub place: ReportPlace,
    pub copy: u8,
    /// It has only attestations.
    pub is_brief: bool,
}

impl Reported {
    pub fn steps(&self) -> usize {
        self.place.steps as usize
    }
}

/// What the other copies of a run are measured against.
#[derive(Clone, Copy)]
pub(super) struct FirstReport {
    pub at: Moment,
    /// Since that copy was last given something to work on.
    pub took_us: u32,
    /// How long it computed in all. Another copy may share its core, and take twice as long.
    pub busy_us: u32,
}

impl FirstReport {
    pub fn took(self) -> Duration {
        Duration::from_micros(self.took_us.into())
    }

    pub fn busy(self) -> Duration {
        Duration::from_micros(self.busy_us.into())
    }
}

impl OpenRun {
    pub fn new(steps: Range<usize>, record: Option<Range<usize>>) -> Self {
        let narrow = |range: Range<usize>| range.start as u32..range.end as u32;
        Self {
            steps: narrow(steps),
            record: record.map(narrow),
            reports: SmallVec::new(),
            waiting: 0,
            needs_outcomes: false,
            least_busy_us: u32::MAX,
            first_report: None,
            rare: None,
        }
    }

    /// Its place among the attempt's steps.
    #[inline]
    pub fn steps(&self) -> Range<usize> {
        self.steps.start as usize..self.steps.end as usize
    }

    /// The encoded record that it starts from, given the dispatch's encoded runs. `None` while its
    /// predecessor has not ended.
    pub fn record<'a>(&'a self, runs: &'a [u8]) -> Option<&'a [u8]> {
        match &self.record {
            Some(place) => Some(&runs[place.start as usize..place.end as usize]),
            None => self.rare.as_ref()?.inherited.as_deref(),
        }
    }

    pub(super) fn rare(&mut self) -> &mut Rare {
        self.rare.get_or_insert_default()
    }

    pub(super) fn is_waiting(&self, copy: usize) -> bool {
        self.waiting & 1 << copy != 0 && self.report_of(copy).is_none()
    }

    #[inline]
    pub(super) fn report_of(&self, copy: usize) -> Option<&Reported> {
        self.reports.iter().find(|reported| usize::from(reported.copy) == copy)
    }

    /// No copy has finished it, or has said that it waits.
    pub(super) fn is_unheard(&self) -> bool {
        self.reports.is_empty() && self.waiting == 0
    }

    pub(super) fn events(&self) -> &[Events] {
        self.rare.as_ref().map_or(&[], |rare| &rare.events)
    }

    pub(super) fn is_tape_closed(&self) -> bool {
        self.events().last().is_some_and(|last| last.events.is_empty())
    }

    pub(super) fn events_of(&self, step: usize) -> impl Iterator<Item = &Event> {
        self.events().iter().filter(move |e| e.step as usize == step).flat_map(|e| &e.events)
    }
}
