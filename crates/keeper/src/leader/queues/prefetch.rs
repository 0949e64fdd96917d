//! [Prefetches](twinrun_proto::prefetch) what a stage is about to need of its whole batch.
//!
//! A run leads to its queue and its invocations, and each of those to its request. Every loop here
//! follows one such link for the whole batch, so that its cache misses overlap.

use smallvec::SmallVec;
use twinrun_proto::{InvocationId, prefetch, prefetch_shared};
use twinrun_scheduler::Ticket;

use super::entities::QueueId;
use super::queue::{Queue, WaitingSend};
use super::{Queues, RunId, Slot};
use crate::leader::invocation::Invocation;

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
        self.fetch(&slots).for_each(|invocation| invocation.request.prefetch());
    }

    /// For runs that are about to end.
    pub fn prefetch_runs(&self, ids: impl Iterator<Item = RunId>) {
        let ids: SmallVec<[_; MOST_PREFETCHED]> = ids.take(MOST_PREFETCHED).collect();
        ids.iter().for_each(|id| self.runs.prefetch(*id));
        let runs = ids.iter().filter_map(|id| self.runs.get(*id));
        let mut slots = Batch::default();
        for run in runs.clone() {
            prefetch(&self.entities[run.queue]);
            run.back.as_deref().into_iter().for_each(prefetch);
            slots.add(run.steps[run.logged..].iter().copied());
        }
        self.fetch(&slots).for_each(|invocation| invocation.request.prefetch());
        for run in runs {
            let Some(back) = &run.back else { continue };
            let agreed = back.agreed.iter().skip(run.logged).take(MOST_PREFETCHED);
            agreed.for_each(|step| prefetch(&step.outcome[..]));
        }
    }

    /// For invocations whose preludes have ended.
    pub fn prefetch_preludes(&self, tickets: impl Iterator<Item = Ticket>) {
        let mut slots = Batch::default();
        slots.add(tickets.filter_map(|it| self.preludes.running.get(&it.number)).map(|it| it.0));
        self.fetch(&slots).for_each(|invocation| invocation.request.prefetch());
    }

    /// For invocations that are about to be closed, and so freed.
    pub fn prefetch_open(&self, ids: impl Iterator<Item = InvocationId>) {
        let mut slots = Batch::default();
        slots.add(ids.filter_map(|id| self.open.find(id)));
        let invocations = self.fetch(&slots);
        for invocation in invocations.clone() {
            invocation.request.prefetch_head();
            invocation.prelude.iter().for_each(|it| prefetch_shared(it, size_of_val(&**it)));
        }
        for prelude in invocations.filter_map(|it| it.prelude.as_deref()) {
            prefetch(&prelude.tape().events[..]);
        }
    }

    fn fetch(&self, Batch(slots): &Batch) -> impl Iterator<Item = &Invocation> + Clone {
        slots.iter().for_each(|slot| self.open.prefetch(*slot));
        slots.iter().filter_map(|slot| self.open.get(*slot))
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
