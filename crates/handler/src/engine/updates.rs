//! What a worker's executors give its frontend.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use twinrun_proto::Seal;
use twinrun_proto::tape::Event;
use twinrun_proto::worker::ReportHead;

use super::{Output, RunId};
use crate::invocation::empty;

/// What one copy of a run gave.
#[derive(Default)]
pub(super) struct Ran {
    /// One for each step.
    pub attestations: Vec<Seal>,
    /// Starts with the steps' outcomes, as a report's column holds them.
    pub bytes: Vec<u8>,
    pub outcome_bytes: usize,
    /// Where `bytes` has the record that it left, which is empty if the entity was never written.
    /// `None` if it stopped early. It is the encoding of its last commit, and never an object that a
    /// handler which then declined may have changed.
    pub left: Option<Range<usize>>,
    /// These two are as in [`ReportHead`].
    pub added: u32,
    pub busy_us: u32,
}

/// What an executor tells the frontend.
pub(super) enum Update {
    /// The run stays with this executor until it ends.
    Waiting(RunId),
    Ran(RunId, Box<Ran>),
    Recorded(RunId, Vec<Event>),
    /// It has ended with nothing more to report.
    Ended(RunId),
    Output(Box<Output>),
}

impl Ran {
    /// Keeps the buffers.
    #[inline]
    pub fn clear(&mut self) {
        let Self { attestations, bytes, outcome_bytes, left, added, busy_us } = self;
        empty(attestations);
        empty(bytes);
        (*outcome_bytes, *left, *added, *busy_us) = (0, None, 0, 0);
    }

    pub fn head(&self, run: u32) -> ReportHead {
        let Self { added, busy_us, .. } = *self;
        ReportHead { run, steps: self.attestations.len() as u32, added, busy_us }
    }

    #[inline]
    pub fn add_busy(&mut self, busy: Duration) {
        self.busy_us = self.busy_us.saturating_add(busy.as_micros().try_into().unwrap_or(u32::MAX));
    }

    /// Room for the outcomes of one run, and of so many `more` of the usual size.
    pub fn room_for_outcomes(first: usize, more: usize) -> usize {
        const USUAL_BYTES: usize = 224;
        first + more * USUAL_BYTES
    }
}

/// Those that the frontend has yet to take from one executor.
#[derive(Default)]
pub(super) struct Updates {
    queue: VecDeque<Update>,
    spare_ran: Option<Box<Ran>>,
}

impl Updates {
    #[inline]
    pub fn push(&mut self, update: Update) {
        self.queue.push_back(update);
    }

    #[inline]
    pub fn pop(&mut self) -> Option<Update> {
        self.queue.pop_front()
    }

    #[inline]
    pub fn spare_ran(&mut self) -> Box<Ran> {
        self.spare_ran.take().unwrap_or_default()
    }

    #[inline]
    pub fn give_back(&mut self, mut ran: Box<Ran>) {
        ran.clear();
        self.spare_ran = Some(ran);
    }
}
