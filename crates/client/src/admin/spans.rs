//! History that has left the keepers' disks.

use futures_util::StreamExt;
use futures_util::future::try_join_all;
use futures_util::stream::FuturesUnordered;
use std::collections::BTreeMap;
use std::time::Duration;
use twinrun_proto::admin::{AdminAnswer, AdminAsk, NodeAsk, ShardAsk};
use twinrun_proto::commits::{ColdAsk, Erasable, Extent, PastAsk, SpanList, SpansAsk};
use twinrun_proto::view::Role;
use twinrun_proto::{Entity, NodeId, Seal, Sealed, ShardId};

use super::Admin;
use super::parts::{damaged, opened};
use crate::Error;
use crate::calls::Destination;
use crate::error::unexpected;

/// How long a keeper may take over the archive before another is asked as well.
const HEDGE_AFTER: Duration = Duration::from_millis(500);
/// Honest keepers differ if spans are merged or expire, or an entity is deleted, between their readings.
const TRIES: usize = 3;

impl Admin {
    pub async fn spans(&self, shard: ShardId, ask: SpansAsk) -> Result<SpanList, Error> {
        match self.ask_shard(shard, ShardAsk::Past(PastAsk::Spans(ask))).await? {
            AdminAnswer::Spans(sealed) => opened(sealed, |list| list.asked == ask),
            other => Err(unexpected(&other)),
        }
    }

    /// What a shard has of each origin's pages. It is empty while the shard splits.
    pub async fn extents(&self, shard: ShardId) -> Result<Vec<Extent>, Error> {
        Ok(self.spans(shard, SpansAsk { origin: shard, page: 0, limit: 0 }).await?.extents)
    }

    /// The same of every shard.
    pub async fn all_extents(&self) -> Result<Vec<Vec<Extent>>, Error> {
        try_join_all(self.client.view().slots.shards().map(|shard| self.extents(shard))).await
    }

    /// Those of these entities that are deleted.
    pub async fn deleted_among(&self, entities: &[Entity]) -> Result<Vec<Entity>, Error> {
        let ask_owners = || {
            let (view, mut by_shard) = (self.client.view(), BTreeMap::<_, Vec<_>>::new());
            for entity in entities {
                by_shard.entry(view.shard_of(entity)).or_default().push(entity.clone());
            }
            try_join_all(by_shard.iter().flat_map(|(shard, owned)| {
                owned.chunks(PastAsk::MOST_ENTITIES).map(|it| self.deleted_in(*shard, it.into()))
            }))
        };
        Ok(self.following_moves(ask_owners).await?.concat())
    }

    async fn deleted_in(&self, shard: ShardId, asked: Vec<Entity>) -> Result<Vec<Entity>, Error> {
        match self.ask_shard(shard, ShardAsk::Past(PastAsk::Deleted(asked.clone()))).await? {
            AdminAnswer::Deleted(sealed) => Ok(opened(sealed, |it| it.asked == asked)?.deleted),
            other => Err(unexpected(&other)),
        }
    }

    pub async fn erasable(&self, shard: ShardId) -> Result<Erasable, Error> {
        match self.ask_shard(shard, ShardAsk::Past(PastAsk::Erasable)).await? {
            AdminAnswer::Erasable(sealed) => opened(sealed, |_| true),
            other => Err(unexpected(&other)),
        }
    }

    pub async fn ask_archive(
        &self,
        keeper: NodeId,
        ask: Sealed<ColdAsk>,
    ) -> Result<AdminAnswer, Error> {
        let ask = AdminAsk::Node(keeper, NodeAsk::ColdHistory(Box::new(ask)));
        self.ask(Destination::Keeper(keeper), ask).await.map_err(|error| match error {
            Error::Conflict(why) => Error::Unavailable(why),
            other => other,
        })
    }

    /// The shard's answer, or the archive's if the shard refers to that.
    pub async fn ask_past(&self, shard: ShardId, ask: ShardAsk) -> Result<AdminAnswer, Error> {
        for _ in 0..TRIES {
            match self.ask_shard(shard, ask.clone()).await? {
                AdminAnswer::Cold(cold) => {
                    if let Some(agreed) = self.ask_two_keepers(shard, &cold).await? {
                        return Ok(agreed);
                    }
                }
                answer => return Ok(answer),
            }
        }
        Err(damaged())
    }

    /// No answer rests on one machine's word. A shard's questions go to the same keepers first, whose
    /// caches then have its objects. `None` if all keepers have answered, and no two alike.
    async fn ask_two_keepers(
        &self,
        shard: ShardId,
        ask: &Sealed<ColdAsk>,
    ) -> Result<Option<AdminAnswer>, Error> {
        let mut keepers = Vec::from_iter(self.client.view().with_role(Role::Keeper).map(|it| it.0));
        let (first, needed) = (usize::from(shard.0) % keepers.len().max(1), keepers.len().min(2));
        keepers.rotate_left(first);
        // Otherwise every question would wait for the hedge while a keeper is down.
        keepers.sort_by_cached_key(|keeper| self.client.is_cut_off_from(*keeper));
        let mut unasked = keepers.into_iter();
        let mut open = FuturesUnordered::new();
        let (mut seals, mut failure, mut more) = (Vec::new(), None, needed);
        loop {
            for keeper in unasked.by_ref().take(more) {
                open.push(self.ask_archive(keeper, ask.clone()));
            }
            more = match tokio::time::timeout(HEDGE_AFTER, open.next()).await {
                Ok(Some(Ok(answer))) => {
                    let seal = Seal::of(&answer);
                    seals.push(seal);
                    if seals.iter().filter(|it| **it == seal).count() >= needed {
                        return Ok(Some(answer));
                    }
                    usize::from(open.is_empty())
                }
                // This comes from the archive's content, as at a gap, so no keeper would say otherwise.
                Ok(Some(Err(error @ Error::NotFound(_)))) if failure.as_ref() == Some(&error) => {
                    return Err(error);
                }
                Ok(Some(Err(error))) => {
                    failure = Some(match (failure, error) {
                        (Some(Error::Unavailable(one)), Error::Unavailable(other)) => {
                            let is_new = !one.contains(&other);
                            Error::Unavailable(if is_new { format!("{one}; {other}") } else { one })
                        }
                        (Some(kept @ Error::NotFound(_)), _) | (_, kept) => kept,
                    });
                    1
                }
                Ok(None) if seals.len() >= needed => return Ok(None),
                Ok(None) => {
                    return Err(match failure.unwrap_or_else(damaged) {
                        Error::NotFound(unconfirmed) => Error::Unavailable(unconfirmed),
                        other => other,
                    });
                }
                Err(_) => 1,
            };
        }
    }
}
