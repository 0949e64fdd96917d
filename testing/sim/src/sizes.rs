//! Takes a cluster from three replicas to five, and back.

use std::time::Duration;

use tracing::info;
use twinrun_proto::ShardId;
use twinrun_proto::view::{Change, REPLICAS, Replicas, Role, ShardEpoch};

use crate::{Cluster, Image};

impl Cluster {
    /// Asks once that the directory have so many replicas. The balancer then gives them to every shard.
    pub fn order_size(&mut self, size: usize) {
        let (view, shard) = (self.newest_view(), ShardId::DIRECTORY);
        let (mut replicas, epoch) =
            (view.placement[&shard].replicas.to_vec(), view.placement[&shard].epoch);
        for (keeper, node) in
            view.with_role(Role::Keeper).filter(|(it, _)| !view.draining.contains(it))
        {
            if replicas.iter().all(|it| view.nodes[it].machine != node.machine) {
                replicas.push(keeper);
            }
        }
        if replicas.len() >= size {
            info!(size, "fault: another number of replicas");
            let replicas: Replicas = replicas.into_iter().take(size).collect();
            self.order(Change::Resize { at: ShardEpoch { shard, epoch }, replicas });
        }
    }

    /// What takes the place of each disk, when a shard loses all but one. Four that had the founding view could
    /// include all of a shard's first holders, which would found it again. Real empty keepers have no view.
    pub(crate) fn disk_after_loss(&self, holders: usize) -> Image {
        if holders > REPLICAS { self.rejoined_disk() } else { Image::default() }
    }

    /// Returns whether every shard has come to rest with so many replicas.
    pub fn resize(&mut self, size: usize) -> bool {
        let has_size = |cluster: &Self| {
            let has_all =
                |it: &twinrun_proto::view::Placement| it.replicas.len() == size && !it.is_moving();
            let view = cluster.newest_view();
            view.placement.iter().all(|(shard, it)| has_all(it) || view.is_unstarted_child(*shard))
        };
        (0..60).any(|_| {
            if self.newest_view().replica_count() != size {
                self.order_size(size);
            }
            self.run_until(Duration::from_secs(1), has_size)
        })
    }
}
