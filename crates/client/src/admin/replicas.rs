//! The number of replicas of each shard.

use serde::Serialize;
use twinrun_proto::admin::Health;
use twinrun_proto::view::{Candidate, Change, Replicas, Role, ShardEpoch, View};
use twinrun_proto::{NodeId, ShardId};

use super::{Admin, Cluster};
use crate::Error;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct ReplicaCount {
    /// How many each shard is to have.
    pub replicas: usize,
    /// The shards that have yet to come to rest with so many, the directory included.
    pub shards_left: usize,
}

impl Admin {
    pub async fn replica_count(&self) -> Result<ReplicaCount, Error> {
        let view = self.directory_view().await?;
        let replicas = view.replica_count();
        let started = view.placement.iter().filter(|(shard, _)| !view.is_unstarted_child(**shard));
        let left = started.filter(|(_, it)| it.replicas.len() != replicas || it.is_resizing());
        Ok(ReplicaCount { replicas, shards_left: left.count() })
    }

    /// Gives the directory so many replicas, and the other shards then follow it by themselves. Returns false
    /// if it must be asked again, as the directory is moving.
    pub async fn set_replica_count(&self, count: usize) -> Result<bool, Error> {
        Replicas::check_size(count).map_err(Error::Conflict)?;
        // The first view lists every keeper to ask.
        self.directory_view().await?;
        let (cluster, view) = (self.cluster().await?, self.directory_view().await?);
        let (shard, placement) = (ShardId::DIRECTORY, &view.placement[&ShardId::DIRECTORY]);
        if view.replica_count() == count {
            return Ok(true);
        } else if !placement.may_resize() {
            return Ok(false);
        }
        let at = ShardEpoch { shard, epoch: placement.epoch };
        let replicas = directorys_keepers(&view, &cluster, count)?;
        match self.change(Change::Resize { at, replicas }).await {
            // The balancer has just begun a move.
            Err(_) if self.directory_view().await?.placement[&shard].epoch != at.epoch => Ok(false),
            ordered => ordered.map(|()| true),
        }
    }
}

/// Each keeper that the change relies on must answer.
fn directorys_keepers(view: &View, cluster: &Cluster, count: usize) -> Result<Replicas, Error> {
    let present = view.placement[&ShardId::DIRECTORY].replicas;
    let state = |keeper| {
        let report = cluster.nodes.iter().find(|it| NodeId::of(&it.name) == keeper);
        report.map_or(Health::Down, |it| it.state)
    };
    let grows = count > present.len();
    let keepers = view.with_role(Role::Keeper).map(|(keeper, _)| keeper);
    let usable = keepers.filter(|it| state(*it) != Health::Down && !view.draining.contains(it));
    let candidate = |keeper| Candidate { keeper, is_well: state(keeper) == Health::Up, load: 0 };
    let among = Vec::from_iter(usable.filter(|it| grows || present.contains(it)).map(candidate));
    let kept = if grows { present.to_vec() } else { Vec::new() };
    view.deal(count, kept, &among).ok_or_else(|| {
        Error::Conflict(format!(
            "{count} replicas need {count} keepers that answer and are not drained, each on a \
             machine of its own: start or add more first"
        ))
    })
}
