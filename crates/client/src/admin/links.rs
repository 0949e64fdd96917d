//! The links between keepers that their shards would need if a third keeper stopped, or in a recovery.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::{join, join_all};
use tokio::time::{Instant, sleep};
use twinrun_proto::admin::{AdminAnswer, LaneAsk};
use twinrun_proto::view::{Role, View};
use twinrun_proto::{NodeId, ShardId};

use super::{Admin, Recovering};
use crate::{Error, Patience};

/// A link may have only just come up. Each replica that has no leader speaks to its peers in this time,
/// and they then no longer take it for gone.
pub const HEARD_WITHIN: Duration = Duration::from_secs(2);
const PING_FOR: Duration = Duration::from_secs(3);
const PING_EVERY: Duration = Duration::from_millis(50);
/// A keeper that misses this question may lose the only whole log, so it gets longer than in a listing.
const BEFORE_RECOVERY: Patience = Patience::yielding(Duration::from_secs(5));

/// The keepers that answered a check of their links.
pub struct Answering {
    /// For each keeper, whether its vote counts in each of the checked shards that it has a replica of.
    votes: BTreeMap<NodeId, BTreeMap<ShardId, bool>>,
    shards: BTreeSet<ShardId>,
}

impl Answering {
    pub(super) fn keepers_of(&self, shard: ShardId) -> Vec<NodeId> {
        let voters = self.votes.iter().filter(|(_, votes)| votes.get(&shard) == Some(&true));
        voters.map(|(keeper, _)| *keeper).collect()
    }

    /// A sentence for each keeper that the view gives one of the shards to, and that a recovery need
    /// not wait for.
    pub fn done_without(&self, view: &View) -> Vec<String> {
        let mut counts = BTreeMap::<_, usize>::new();
        for (shard, place) in view.placement.iter().filter(|it| self.shards.contains(it.0)) {
            for keeper in place.holders() {
                let why = match self.votes.get(&keeper).map(|votes| votes.get(shard)) {
                    Some(Some(true)) => continue,
                    Some(Some(false)) => "its disk has been replaced or outvoted",
                    Some(None) => "it reports no replica",
                    None => "it does not answer",
                };
                *counts.entry((view.name_of(keeper), why)).or_default() += 1;
            }
        }
        let sentence = |((keeper, why), count)| {
            let shards = if count == 1 { "shard" } else { "shards" };
            format!("The recovery will do without {keeper} in {count} {shards}: {why}.")
        };
        counts.into_iter().map(sentence).collect()
    }

    fn pairs_that_share_a_shard(&self) -> BTreeSet<[NodeId; 2]> {
        let mut pairs = BTreeSet::new();
        for (one, held) in &self.votes {
            let shares = |theirs: &BTreeMap<_, _>| held.keys().any(|it| theirs.contains_key(it));
            let sharing =
                self.votes.iter().filter(|(other, theirs)| one < *other && shares(theirs));
            pairs.extend(sharing.map(|(other, _)| [*one, *other]));
        }
        pairs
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

    /// Fails if a forced recovery of these replicas could take a keeper that has answered for gone, and
    /// drop its commits. It gives `Conflict` if a keeper that answered their listing now gives no status,
    /// or if a stale view leaves one out, and `Unavailable` if two that share one of their shards cannot reach each other.
    pub async fn check_links_of(&self, replicas: &[Recovering]) -> Result<Answering, Error> {
        let view = self.client.view();
        let answering = self.answering(&view, replicas.iter().map(|it| it.shard).collect());
        let (answering, views) = join(answering, self.check_views_of(&view, replicas)).await;
        views?;
        let heard = replicas.iter().flat_map(|replica| replica.heard.iter());
        let silent = heard.filter(|keeper| !answering.votes.contains_key(keeper));
        let silent: BTreeSet<_> = silent.map(|keeper| view.name_of(*keeper)).collect();
        if !silent.is_empty() {
            // `Unavailable` would ask for a repeat, whose listing would take the keeper for gone.
            return Err(Error::Conflict(format!(
                "nothing was done: {} answered at first and then gave no status, so the better log \
                 could be dropped. Recover again once each answers, or has been stopped for good",
                Vec::from_iter(silent).join(" and ")
            )));
        }
        let broken = self.unreached(answering.pairs_that_share_a_shard()).await;
        if broken.is_empty() {
            return Ok(answering);
        }
        let names = |link: [NodeId; 2]| link.map(|keeper| view.name_of(keeper)).join(" and ");
        let links: Vec<_> = broken.into_iter().map(names).collect();
        Err(Error::Unavailable(format!(
            "nothing was done: {} answer and cannot reach each other, so the better log could be \
             dropped. Mend the link, or give every keeper the same addresses",
            links.join(", as well as ")
        )))
    }

    async fn answering(&self, view: &View, shards: BTreeSet<ShardId>) -> Answering {
        let patient = &Self { hasty: self.client.with_patience(BEFORE_RECOVERY), ..self.clone() };
        let lanes_of = |(keeper, _)| async move { (keeper, patient.lanes_of(keeper).await) };
        let answers = join_all(view.with_role(Role::Keeper).map(lanes_of)).await;
        let mut votes = BTreeMap::new();
        for (keeper, lanes) in answers.into_iter().filter(|(_, lanes)| !lanes.is_empty()) {
            let replicas = lanes.into_iter().flat_map(|lane| lane.shards);
            let checked = replicas.filter(|replica| shards.contains(&replica.shard));
            votes.insert(keeper, checked.map(|it| (it.shard, !it.counts_for_nothing)).collect());
        }
        Answering { votes, shards }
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
