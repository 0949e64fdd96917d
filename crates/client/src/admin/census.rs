//! Counts the entities that a change of builds would strand, and fences off the builds that could add to them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};
use twinrun_proto::admin::{AdminAnswer, ShardAsk};
use twinrun_proto::catalog::Catalog;
use twinrun_proto::deployment::{Census, Fence, StateSchemas, Unreadable};
use twinrun_proto::lists::List;
use twinrun_proto::{BuildId, Sealed};

use super::paging::Place;
use super::{Admin, Listing, PAGE_ITEMS};
use crate::Error;
use crate::error::unexpected;

/// How long a fenced build's inline effects get to end.
pub(super) const DRAIN_TIME: Duration = Duration::from_secs(5);
const DRAIN_POLL: Duration = Duration::from_millis(100);
const READS_AT_ONCE: usize = 64;

impl Admin {
    /// Looks at every entity, and gives those of a later schema than the census lists, or of a type
    /// that it lacks.
    pub async fn census(&self, census: &Census) -> Result<Vec<Unreadable>, Error> {
        let ask = |after, _| ShardAsk::Census { census: Sealed::new(census.clone()), after };
        let open = |answer| match answer {
            AdminAnswer::Census(page) => Ok(page),
            other => Err(Box::new(other)),
        };
        let mut groups = BTreeMap::<_, Unreadable>::new();
        let page = |cursor| self.walk_shards((cursor, Place::Local), PAGE_ITEMS, ask, open);
        for found in Listing::gather(page).await? {
            let group = groups.entry((found.example.kind().to_owned(), found.schema));
            group.and_modify(|it| it.count += found.count).or_insert(found);
        }
        Ok(groups.into_values().collect())
    }

    /// Has every shard log the fence. Gives how many invocations its builds are yet to resume.
    pub async fn put_up(&self, fence: &Fence, lasts: Duration) -> Result<u64, Error> {
        self.count_resumptions(&ShardAsk::Fence(Sealed::new((fence.clone(), lasts)))).await
    }

    /// Why `build` cannot take over yet, if a build with a later schema is to resume invocations. This
    /// is for a worker, which may put up no fence. Ask it before the census, which then sees whatever
    /// has ended in between.
    pub async fn later_schema_underway(
        &self,
        build: BuildId,
        readable: &StateSchemas,
    ) -> Result<Option<String>, Error> {
        let builds =
            BTreeSet::from_iter(self.client.view().nodes.values().filter_map(|it| it.build));
        for other in builds.into_iter().filter(|it| *it != build) {
            let suspended = self.count_resumptions(&ShardAsk::Resumptions(other)).await?;
            // If none of its workers answers, the active build resumes them.
            if suspended > 0
                && let Ok(Catalog { state_schemas, .. }) = self.catalog_of(other).await
                && state_schemas
                    .iter()
                    .any(|(kind, it)| readable.get(kind).is_some_and(|own| it > own))
            {
                return Ok(Some(format!(
                    "the later schema that build {other} may yet store, as it is to resume \
                     invocations that wait on inline effects ({suspended} of them)"
                )));
            }
        }
        Ok(None)
    }

    async fn count_resumptions(&self, ask: &ShardAsk) -> Result<u64, Error> {
        let log = |shard| async move {
            if !self.client.view().placement.contains_key(&shard) {
                self.directory_view().await?;
            }
            match self.ask_shard(shard, ask.clone()).await? {
                AdminAnswer::Fenced { suspended, shards } => Ok((suspended, shards)),
                other => Err(unexpected(&other)),
            }
        };
        Ok(self.in_every_shard(log).await?.into_iter().sum())
    }

    /// Puts up the fence, and waits until all that its builds have written is in the entities' rows.
    /// Gives how many invocations they are still to resume, if that is what it has given up on.
    pub(super) async fn quiesce(&self, fence: &Fence, lasts: Duration) -> Result<u64, Error> {
        let began = Instant::now();
        loop {
            match self.put_up(fence, lasts).await? {
                0 => return self.recall_loans().await.map(|()| 0),
                suspended if began.elapsed() > DRAIN_TIME => return Ok(suspended),
                _ => sleep(DRAIN_POLL).await,
            }
        }
    }

    /// An atomic call commits in its host's shard, and reaches a called entity's row as the loan returns.
    /// A read waits for that.
    async fn recall_loans(&self) -> Result<(), Error> {
        let open = |answer| match answer {
            AdminAnswer::Loans(page) => Ok(page),
            other => Err(Box::new(other)),
        };
        let lent =
            Listing::gather(|cursor| self.list(List::Loans, cursor, PAGE_ITEMS, open)).await?;
        let read = |entity| async move { self.client.get_raw(&entity).await.map(drop) };
        stream::iter(lent).map(read).buffer_unordered(READS_AT_ONCE).try_collect().await
    }
}

/// Such as `3 entities (2 of schema 2, such as account/ann; …)`, unless there are none.
pub fn describe_unreadable(groups: &[Unreadable]) -> Option<String> {
    let describe = |Unreadable { example, schema, count }: &Unreadable| {
        format!("{count} of schema {schema}, such as {example}")
    };
    let details = Vec::from_iter(groups.iter().map(describe)).join("; ");
    match groups.iter().map(|it| it.count).sum::<u64>() {
        0 => None,
        1 => Some(format!("1 entity ({}, of schema {})", groups[0].example, groups[0].schema)),
        count => Some(format!("{count} entities ({details})")),
    }
}
