//! Passes [fences](twinrun_proto::fence) between a lane's replicas and its workers.

use twinrun_proto::fence::Fence;
use twinrun_proto::worker::ToWorker;
use twinrun_proto::{NodeId, Sealed};

use super::Lane;

impl Lane {
    /// Whether some worker may be running that has yet to say whether this disk was replaced. A write waits
    /// for that anyway, but a read or a cancellation needs no worker.
    pub(super) fn awaits_fences(&self) -> bool {
        self.unheard_workers.iter().any(|worker| self.env.view.nodes.contains_key(worker))
    }

    /// Must follow the replicas' flush, so that a new fence leaves with the first answers behind it.
    pub(super) fn poll_fences(&mut self) {
        let mut has_news = false;
        for fence in self.replicas.values().filter_map(|replica| replica.fence(&self.env)) {
            has_news |= self.fences.insert(Sealed::new(fence));
        }
        if has_news {
            self.scheduler.health().into_iter().for_each(|(worker, _)| self.show_fences(worker));
        }
    }

    pub(super) fn show_fences(&mut self, worker: NodeId) {
        if let Some(fences) = self.fences.to_send() {
            self.out.send_to_worker(worker, ToWorker::Fences(fences));
        }
    }

    /// The lane passes them on, so they outlast a restart of the workers.
    pub(super) fn hear_fences(&mut self, fences: Vec<Sealed<Fence>>) {
        for sealed in fences {
            if let Some(fence) = sealed.clone().open()
                && let Some(replica) = self.replicas.get_mut(&fence.shard)
            {
                replica.note_fence(&self.env, &mut self.local, &mut self.out, fence);
                self.fences.insert(sealed);
            }
        }
    }
}
