//! What a worker's latest runs gave, in case a keeper comes back to them.

use std::collections::VecDeque;

use foldhash::HashMap;
use twinrun_proto::outcome::AttemptId;
use twinrun_proto::worker::RunReport;

use super::work::Left;
use super::{LinkId, RunId};

/// At a busy worker's pace this is a few hundred milliseconds of runs, and many round trips.
const KEPT_BYTES: usize = 8 << 20;

type Key = (LinkId, AttemptId);

#[derive(Default)]
pub(super) struct Recent {
    attempts: HashMap<Key, Vec<Finished>>,
    /// Oldest first.
    order: VecDeque<Key>,
    bytes: usize,
}

pub(super) struct Finished {
    pub index: u32,
    /// For the entity's next run.
    pub left: Left,
    /// Its report with the outcomes, if they were not sent.
    pub undisclosed: Option<RunReport>,
}

impl Recent {
    pub fn insert(&mut self, run: RunId, finished: Finished) {
        let key = (run.link, run.attempt);
        while self.bytes > KEPT_BYTES
            && let Some(oldest) = self.order.pop_front()
        {
            let forgotten = self.attempts.remove(&oldest).unwrap_or_default();
            self.bytes -= forgotten.iter().map(Finished::bytes).sum::<usize>();
        }
        self.bytes += finished.bytes();
        let runs = self.attempts.entry(key).or_insert_with(|| {
            self.order.push_back(key);
            Vec::new()
        });
        runs.push(finished);
    }

    pub fn get(&self, RunId { link, attempt, index }: RunId) -> Option<&Finished> {
        let runs = self.attempts.get(&(link, attempt))?;
        // Runs nearly always end in order.
        let is_it = |it: &&Finished| it.index == index;
        runs.get(index as usize).filter(is_it).or_else(|| runs.iter().find(is_it))
    }
}

impl Finished {
    fn bytes(&self) -> usize {
        let steps = self.undisclosed.iter().flat_map(|report| &report.steps);
        let outcomes: usize = steps.map(|step| size_of_val(step) + step.outcome.len()).sum();
        let state = self.left.iter().flatten().map(|record| record.value.len()).sum::<usize>();
        size_of::<Self>() + outcomes + state
    }
}
