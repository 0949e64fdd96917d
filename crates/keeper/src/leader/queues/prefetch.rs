//! [Prefetches](twinrun_proto::prefetch) what a stage is about to need of its whole batch.
//!
//! A run leads to its queue and its invocations, and each of those to its request. Every loop here
//! follows one such link for the whole batch, so that its cache misses overlap.

use smallvec::SmallVec;
use twinrun_proto::{InvocationId, prefetch};

use super::entities::QueueId;
use super::queue::{Queue, WaitingSend};
use super::{Queues, RunId, Slot};

/// In a larger batch, the last would push the first out of the cache again.
const MOST_PREFETCHED: usize = 256;

impl Queues {
    /// For entities that are about to start a run.
    pub(super) fn prefetch_queues(&self, ids: &[QueueId]) {
        ids.iter().for_each(|id| prefetch(&self.entities[*id]));
        let mut slots = Batch::default();
        for Queue { calls, sends, .. } in ids.iter().map(|id| &self.entities[*id]) {
            slots.add(calls.iter().copied());
            slots.add(sends.iter().map_while(|(_, send)| match *send {
                WaitingSend::Fresh(slot) => Some(slot),
                WaitingSend::Open(_) | WaitingSend::Stored(..) => None,
            }));
        }
        self.prefetch_invocations(&slots);
    }

    /// For runs that are about to end.
    pub fn prefetch_runs(&self, ids: impl Iterator<Item = RunId> + Clone) {
        let runs = ids.take(MOST_PREFETCHED).filter_map(|id| self.runs.get(id));
        runs.clone().for_each(prefetch);
        let mut slots = Batch::default();
        for run in runs.clone() {
            prefetch(&self.entities[run.queue]);
            run.back.as_deref().into_iter().for_each(prefetch);
            slots.add(run.steps.iter().skip(run.logged).copied());
        }
        self.prefetch_invocations(&slots);
        for run in runs {
            let agreed = run.back.iter().flat_map(|back| &back.agreed).skip(run.logged);
            agreed.take(MOST_PREFETCHED).for_each(|step| prefetch(&step.outcome[..]));
        }
    }

    /// For invocations that are about to be closed.
    pub fn prefetch_open(&self, ids: impl Iterator<Item = InvocationId>) {
        let mut slots = Batch::default();
        slots.add(ids.filter_map(|id| self.open.find(id)));
        self.prefetch_invocations(&slots);
    }

    fn prefetch_invocations(&self, Batch(slots): &Batch) {
        let invocations = slots.iter().filter_map(|slot| self.open.get(*slot));
        invocations.clone().for_each(prefetch);
        for invocation in invocations {
            invocation.request.prefetch();
            invocation.prelude.as_deref().into_iter().for_each(prefetch);
        }
    }
}

#[derive(Default)]
struct Batch(SmallVec<[Slot; MOST_PREFETCHED]>);

impl Batch {
    #[inline]
    fn add(&mut self, slots: impl Iterator<Item = Slot>) {
        slots.take(MOST_PREFETCHED - self.0.len()).for_each(|slot| self.0.push(slot));
    }
}
