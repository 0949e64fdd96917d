//! Passes [fences](twinrun_proto::fence) between a lane's replicas and its workers.

use twinrun_proto::admin::{AdminAsk, BackupAsk, ShardAsk};
use twinrun_proto::archive::ArchiveAsk;
use twinrun_proto::client::Ask;
use twinrun_proto::commits::PastAsk;
use twinrun_proto::fence::Fence;
use twinrun_proto::lists::{self, ListAsk};
use twinrun_proto::view::View;
use twinrun_proto::worker::ToWorker;
use twinrun_proto::{NodeId, Sealed, ShardId};

use super::Lane;
use crate::replica::Replica;

impl Lane {
    /// Whether some worker may be running that has yet to say whether this disk was replaced. A handler
    /// waits for that anyway, but no other answer needs a worker.
    pub(super) fn awaits_fences(&self) -> bool {
        self.unheard_workers.iter().any(|worker| self.env.view.nodes.contains_key(worker))
    }

    /// Whether this lane would answer from data that may have been replaced.
    pub(super) fn must_await_fences(&self, ask: &Ask) -> bool {
        let leads = |shard| self.replicas.get(&shard).is_some_and(Replica::is_leader);
        self.awaits_fences() && shard_with_data_for(ask, &self.env.view).is_some_and(leads)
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

/// `None` if the question is not about a shard's data, or must be answered with no worker.
fn shard_with_data_for(ask: &Ask, view: &View) -> Option<ShardId> {
    Some(match ask {
        Ask::Invoke(request) => view.shard_of(request.entity()),
        Ask::Cancel(it, ..) => view.shard_of(&it.entity),
        Ask::Read { entity, .. }
        | Ask::ReadAll { first: entity, .. }
        | Ask::Recall { entity, .. } => view.shard_of(entity),
        Ask::Admin(ask, ..) => match &**ask {
            AdminAsk::Shard(shard, ask) if is_about_data(ask) => *shard,
            AdminAsk::Export(_, shard, BackupAsk::Cut, _) => *shard,
            // A cut of replaced disks would tell the archive that the cluster has forgotten its later commits.
            AdminAsk::Archive(shard, ArchiveAsk::Outline(_)) => *shard,
            _ => return None,
        },
        Ask::Subscribe | Ask::Introduce(_) | Ask::Distrust(_) | Ask::Doubt(_) => return None,
    })
}

fn is_about_data(ask: &ShardAsk) -> bool {
    use ShardAsk::*;
    match ask {
        // A worker with a new build asks these before it joins, and it may be the only one.
        Sample { .. } | Census { .. } | Resumptions(_) | Fence(_) | Slots => false,
        List(ListAsk::Page { list: lists::List::Loans, .. }) => false,
        // A worker that is about to end hands in its reports.
        Report(_) | Claims(..) => false,
        // A backup, a forced recovery, a pause and the metrics must work when all workers are lost.
        CatchUp | Past(PastAsk::Spans(_) | PastAsk::Deleted(_) | PastAsk::Erasable) => false,
        CallSearch(_) | LogPolicies(_) | Estimate(_) => false,
        // A backup has only the audit records that keepers have copied into shard 0.
        List(ListAsk::Page { list: lists::List::Audit(_), .. }) => false,
        // Only keepers ask these.
        Relocate(_) | KeepAudit(_) | LastCut(_) => false,
        List(_) | Past(PastAsk::History(_) | PastAsk::Feed(_)) | WatchFeed(_) => true,
        Settle { .. } | Intervene(_) | Withhold(_) => true,
    }
}
