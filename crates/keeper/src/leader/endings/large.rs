//! Lets runs with large outcomes into the log only as fast as the replicas take them.
//!
//! Nothing tells beforehand that a handler will write much. A burst of such runs, logged as it came
//! back, would put every other item of the shard behind it.

use std::collections::VecDeque;

use twinrun_proto::limits::BATCH_BYTES;

use crate::leader::invocation::LARGE_BYTES;
use crate::leader::proposal::Proposal;
use crate::leader::queues::{RunId, Running};

#[derive(Default)]
pub struct LargeRuns {
    /// Those that wait for room, longest first.
    held: VecDeque<RunId>,
    /// The entry and the size of those that were let in, and may not be proven yet.
    logged: VecDeque<(u64, usize)>,
}

/// The size of a run's outcomes, if that is well beyond what the shard made room for when it started.
pub fn unforeseen_bytes(run: &Running) -> Option<usize> {
    let steps = run.back.as_ref()?.agreed.get(run.logged..)?;
    let bytes = steps.iter().map(|step| step.outcome.len()).sum();
    (bytes > 2 * run.bytes + LARGE_BYTES * steps.len()).then_some(bytes)
}

impl LargeRuns {
    pub fn hold(&mut self, run: RunId) {
        self.held.push_back(run);
    }

    pub fn can_release(&self, proposal: &Proposal) -> bool {
        let unproven = self.logged.iter().filter(|(entry, _)| *entry >= proposal.proven());
        !self.held.is_empty() && unproven.map(|(_, bytes)| bytes).sum::<usize>() < BATCH_BYTES
    }

    pub fn release(&mut self, proposal: &Proposal) -> Option<RunId> {
        self.can_release(proposal).then(|| self.held.pop_front())?
    }

    pub fn note_logged(&mut self, bytes: usize, proposal: &mut Proposal) {
        while self.logged.pop_front_if(|(entry, _)| *entry < proposal.proven()).is_some() {}
        self.logged.push_back((proposal.next_entry(), bytes));
    }
}
