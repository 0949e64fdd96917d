//! The links between keepers that their shards would need if a third keeper stopped, or in a recovery.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{Instant, sleep};
use twinrun_proto::admin::{AdminAnswer, LaneAsk};
use twinrun_proto::view::{Role, View};
use twinrun_proto::{NodeId, ShardId};

use super::Admin;
use crate::Error;

/// A link may have only just come up. Each replica that has no leader speaks to its peers in this time,
/// and they then no longer take it for gone.
pub const HEARD_WITHIN: Duration = Duration::from_secs(2);
const PING_FOR: Duration = Duration::from_secs(3);
const PING_EVERY: Duration = Duration::from_millis(50);

/// The keepers that answered a check of their links, each with the shards in which its vote counts.
pub struct Answering(Vec<(NodeId, BTreeSet<ShardId>)>);

impl Answering {
    pub(super) fn keepers_of(&self, shard: ShardId) -> Vec<NodeId> {
        self.0.iter().filter(|(_, held)| held.contains(&shard)).map(|(keeper, _)| *keeper).collect()
    }
}

impl Admin {
    /// The pairs that share a shard with this keeper, and between which no ping gets there and back.
    pub(super) async fn broken_links_beside(
        &self,
        view: &View,
        keeper: NodeId,
    ) -> BTreeSet<[NodeId; 2]> {
        let mut unproven = BTreeSet::new();
        for place in view.placement.values().filter(|place| place.is_held_by(keeper)) {
            let others = || place.holders().filter(|other| *other != keeper);
            let pairs = others().flat_map(|one| others().map(move |other| [one, other]));
            unproven.extend(pairs.filter(|[one, other]| one < other));
        }
        self.unreached(unproven).await
    }

    /// Fails if two keepers both answer, have a replica of one of these shards, and cannot reach
    /// each other. A forced recovery would take one of the two for gone, and could drop its commits.
    pub async fn check_links_of(&self, shards: &BTreeSet<ShardId>) -> Result<Answering, Error> {
        let view = self.client.view();
        let shards_of = |(keeper, _)| async move {
            let replicas = self.lanes_of(keeper).await.into_iter().flat_map(|lane| lane.shards);
            let (mut held, mut counted) = (BTreeSet::new(), BTreeSet::new());
            for replica in replicas.filter(|it| shards.contains(&it.shard)) {
                held.insert(replica.shard);
                if !replica.counts_for_nothing {
                    counted.insert(replica.shard);
                }
            }
            ((keeper, held), (keeper, counted))
        };
        let answers = join_all(view.with_role(Role::Keeper).map(shards_of)).await;
        let (keepers, answering): (Vec<_>, Vec<_>) = answers.into_iter().unzip();
        let mut pairs = BTreeSet::new();
        for (one, held) in &keepers {
            let sharing = keepers.iter().filter(|it| *one < it.0 && !it.1.is_disjoint(held));
            pairs.extend(sharing.map(|(other, _)| [*one, *other]));
        }
        let broken = self.unreached(pairs).await;
        if broken.is_empty() {
            return Ok(Answering(answering));
        }
        let names = |link: [NodeId; 2]| link.map(|keeper| view.name_of(keeper)).join(" and ");
        let links: Vec<_> = broken.into_iter().map(names).collect();
        Err(Error::Unavailable(format!(
            "nothing was done: {} answer and cannot reach each other, so the better log could be \
             dropped. Mend the link, or give every keeper the same addresses",
            links.join(", as well as ")
        )))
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
