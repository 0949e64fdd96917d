//! The links between keepers that their shards would need if a third keeper stopped.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{Instant, sleep};
use twinrun_proto::NodeId;
use twinrun_proto::admin::{AdminAnswer, LaneAsk};
use twinrun_proto::view::View;

use super::Admin;

const PING_FOR: Duration = Duration::from_secs(3);
const PING_EVERY: Duration = Duration::from_millis(50);

impl Admin {
    /// The pairs of `peers` that share a shard with this keeper, and between which no ping gets there and back.
    pub(super) async fn broken_links_beside(
        &self,
        view: &View,
        keeper: NodeId,
        peers: BTreeSet<NodeId>,
    ) -> BTreeSet<[NodeId; 2]> {
        let mut unproven = BTreeSet::new();
        for place in view.placement.values().filter(|place| place.is_held_by(keeper)) {
            let others = || place.holders().filter(|other| peers.contains(other));
            let pairs = others().flat_map(|one| others().map(move |other| [one, other]));
            unproven.extend(pairs.filter(|[one, other]| one < other));
        }
        self.unreached(unproven).await
    }

    /// Both ends of a link are asked, as the view of one may be too old to list the other.
    async fn unreached(&self, mut unproven: BTreeSet<[NodeId; 2]>) -> BTreeSet<[NodeId; 2]> {
        let deadline = Instant::now() + PING_FOR;
        loop {
            let askers: BTreeSet<_> = unproven.iter().flatten().copied().collect();
            let asks: Vec<_> = askers.into_iter().map(|one| self.links_of(one)).collect();
            for link in join_all(asks).await.into_iter().flatten() {
                unproven.remove(&link);
            }
            if unproven.is_empty() || Instant::now() >= deadline {
                return unproven;
            }
            sleep(PING_EVERY).await;
        }
    }

    async fn links_of(&self, keeper: NodeId) -> Vec<[NodeId; 2]> {
        let lanes = self.ask_lanes(keeper, LaneAsk::Ping).await.unwrap_or_default();
        let reached = lanes.into_iter().flat_map(|answer| match answer {
            AdminAnswer::Reached(peers) => peers,
            _ => Vec::new(),
        });
        reached.map(|peer| [keeper.min(peer), keeper.max(peer)]).collect()
    }
}
