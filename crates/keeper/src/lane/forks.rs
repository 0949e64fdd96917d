//! What a keeper does about a disk, its own or a peer's, that is from another run of the cluster.
//!
//! Each replica finds out for its own shard. A disk that has forked in one has in all, and so has
//! the view on it, so the lanes pool what they find.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use twinrun_proto::{Moment, NodeId, ShardId};
use twinrun_replication::Fork;
use twinrun_replication::membership::{DiskId, ReplicaId};

use super::Lane;
use crate::peer::Peer;
use crate::peer::replica::ReplicaMessage;

const CHECK_EVERY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct ForkWatch {
    check_at: Moment,
    /// What was last logged.
    reported: BTreeMap<ShardId, Fork>,
    /// While the keeper is outvoted: the empty disk that it votes as.
    stand_in: Option<DiskId>,
}

impl Lane {
    /// Must follow the replicas' flush, which rules out the other causes of a conflict.
    pub(super) fn poll_forks(&mut self) {
        let Self { env, local, replicas, fork_watch: watch, .. } = self;
        let (now, forked) = (env.now.moment, &env.config.forked);
        if now < watch.check_at {
            return;
        }
        watch.check_at = now + CHECK_EVERY;
        let found = replicas.iter().filter_map(|(shard, it)| Some((*shard, it.fork(now)?)));
        let reported = std::mem::replace(&mut watch.reported, found.collect());
        for (&shard, &fork) in &watch.reported {
            forked.note(now, fork);
            if reported.get(&shard) != Some(&fork) {
                report(shard, fork, |node| env.view.name_of(node));
            }
        }
        let is_outvoted = forked.is_outvoted(now);
        let stand_in = || watch.stand_in.unwrap_or_else(|| DiskId(local.rng.random()));
        watch.stand_in = is_outvoted.then(stand_in);
        replicas.values_mut().for_each(|replica| replica.set_abstains(is_outvoted));
    }

    /// Answers for an outvoted keeper, also in a shard that its forked view does not give it.
    pub(super) fn abstain(&mut self, from: NodeId, shard: ShardId, message: &ReplicaMessage) {
        let (Some(disk), Some(packet)) = (self.fork_watch.stand_in, message.packet()) else {
            return;
        };
        let (node, incarnation) = (self.env.config.node, self.env.config.incarnation);
        if let Some(vote) = packet.abstention(shard, from, ReplicaId { node, disk, incarnation }) {
            self.out.send(from, Peer::Replica(shard, ReplicaMessage::Log(vote)));
        }
    }
}

fn report(shard: ShardId, fork: Fork, name_of: impl Fn(NodeId) -> String) {
    match fork {
        Fork::Outvoted => tracing::error!(
            %shard,
            remedy = "stop this keeper, keep this disk, and start it on its own disk or a new one",
            cause = "it is a copy that has run on its own, or has commits that a recovery gave up",
            "this keeper's disk is from another run of the cluster, and counts for nothing"
        ),
        Fork::With(peer) => tracing::error!(
            %shard,
            peer = name_of(peer),
            cause = "one of the two disks is from another run of the cluster, such as a rehearsal",
            "a peer's log has forked from this one, and is refused"
        ),
        Fork::Unwitnessed(peer) => tracing::error!(
            %shard,
            peer = name_of(peer),
            cause = "this disk is from another run of the cluster, or the peer's is old",
            "no peer knows of an election that this replica has logged"
        ),
    }
}
