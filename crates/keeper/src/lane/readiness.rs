//! Whether this keeper can do its work. `/healthz`, the status and `safe-to-stop` all go by this.

use std::time::Duration;

use twinrun_proto::admin::Impediment;
use twinrun_proto::{Moment, ShardId};

use super::Lane;
use crate::peer::Peer;
use crate::replica::Replica;

const ASK_EVERY: Duration = Duration::from_millis(500);
/// An idle lane wakes only once a second, and an answer may be lost.
const ANSWER_LASTS: Duration = Duration::from_secs(3);

/// A keeper that reaches no crew is to blame only if a peer does reach one. If the workers are
/// down, every keeper must stay ready, or a load balancer would shut out reads and operators too.
#[derive(Default)]
pub struct PeerCrews {
    ask_at: Moment,
    reached_until: Moment,
}

impl Lane {
    pub fn is_ready(&self) -> bool {
        self.impediment().is_none()
    }

    /// A split's child counts only once it has started, or if it could not yet bear the loss of another keeper
    /// because this one has no vote in it.
    pub(super) fn impediment(&self) -> Option<Impediment> {
        let Self { env, local, views, replicas, peer_crews, .. } = self;
        let now = env.now.moment;
        let is_ready = |(shard, replica): (&ShardId, &Replica)| {
            env.view.is_unstarted_child(*shard) && !replica.is_left_out()
                || replica.is_ready(now, env.config.node)
        };
        Some(match () {
            _ if local.fitness.is_draining => Impediment::Stopping,
            _ if env.is_disk_full => Impediment::FullDisk,
            _ if !views.is_confirmed => Impediment::UnconfirmedView,
            _ if !replicas.iter().all(is_ready) => Impediment::IdleReplica,
            _ if env.reaches_no_crew && now < peer_crews.reached_until => Impediment::NoCrew,
            _ => return None,
        })
    }

    pub(super) fn ask_peers_about_crews(&mut self) {
        let now = self.env.now.moment;
        if self.env.reaches_no_crew && now >= self.peer_crews.ask_at {
            self.peer_crews.ask_at = now + ASK_EVERY;
            self.out.broadcast(&Peer::ReachesNoCrew);
        }
    }

    pub(super) fn note_peer_reaches_crew(&mut self) {
        self.peer_crews.reached_until = self.env.now.moment + ANSWER_LASTS;
    }
}
