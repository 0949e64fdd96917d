//! Answers the questions that shards pass on to the archive.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use bytes::Bytes;
use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, Weighter};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use twinrun_client::admin::wall_clock;
use twinrun_net::Node;
use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::commits::{ColdAsk, FeedPosition, PastCommit, Scan, Span, SpansAsk};
use twinrun_proto::{Entity, Seal, Sealed, ShardId};
use twinrun_shard::history::PageId;
use twinrun_shard::history::cold::{Index, Lookup, SpanPages, StoredCommit};

use super::objects::Objects;
use crate::keeper::Keeper;
use crate::{Location, freshness};

/// For each of the four kinds of object. An answer uses only a small part of one.
const CACHE_BYTES: u64 = 32 << 20;
const MICROS: u64 = 1_000_000;
const OPEN_QUESTIONS: usize = 32;
/// Less than a client waits, so that it hears of the cause.
const ANSWER_TIME: Duration = Duration::from_secs(7);
/// An answer ends after this many spans, so that it takes a bounded number of requests.
const SPANS_PER_ANSWER: usize = 16;

/// Has this keeper's process answer from the archive, on the present runtime.
pub fn serve(node: &Node, keeper: Keeper) {
    let (name, runtime) = (node.name().clone(), Handle::current());
    let server = Arc::new(Server {
        reader: Reader::new(keeper.timeline.location.clone()),
        keeper,
        turns: Semaphore::new(OPEN_QUESTIONS),
    });
    _ = node.archive_reader().set(Box::new(move |ask| {
        let (server, name) = (server.clone(), name.clone());
        let answer = runtime.spawn(async move {
            let late =
                |_| Err(anyhow!("{} does not answer in time", server.reader.location.show("")));
            tokio::time::timeout(ANSWER_TIME, server.answer(ask)).await.unwrap_or_else(late)
        });
        Box::pin(async move {
            let answer = answer.await.unwrap_or_else(|stopped| Err(stopped.into()));
            answer.unwrap_or_else(|error| {
                tracing::warn!(error = format!("{error:#}"), "cannot read archived history");
                AdminAnswer::Refused(format!("{name}: {error:#}"))
            })
        })
    }));
}

struct Server {
    keeper: Keeper,
    reader: Reader,
    turns: Semaphore,
}

impl Server {
    async fn answer(&self, ask: ColdAsk) -> anyhow::Result<AdminAnswer> {
        let _turn = self.turns.acquire().await?;
        match ask {
            ColdAsk::History { asked, shard, version, origin, page } => {
                let entity = asked.entity.clone();
                let lookup = Lookup::new(asked, version, PageId { shard: origin, number: page });
                self.history(shard, entity.as_str().as_bytes(), lookup).await
            }
            ColdAsk::Scan { span, start, scan } => match self.reader.scan(span, start, scan).await?
            {
                AdminAnswer::Feed(sealed) => {
                    let mut part = sealed.open().context("the answer is damaged")?;
                    self.erase_deleted(span.origin, &mut part.commits).await?;
                    Ok(AdminAnswer::Feed(Sealed::new(part)))
                }
                other => Ok(other),
            },
            ColdAsk::Content { span, offset } => {
                let content = match self.reader.content(span).await {
                    Err(error) if self.has_lost(span).await => {
                        return Ok(AdminAnswer::LostSpan(format!("{error:#}")));
                    }
                    content => content?,
                };
                let start = content.len().min(offset as usize);
                let end = content.len().min(start + ColdAsk::PIECE_BYTES);
                Ok(AdminAnswer::Rows(Some(content.slice(start..end))))
            }
            ColdAsk::Check(span) => {
                Objects::of(&self.reader.location, span)?.check().await.map(|()| AdminAnswer::Done)
            }
        }
    }

    /// An unmounted volume and an outdated copy lack objects too, and those count as an archive that is down.
    async fn has_lost(&self, span: Span) -> bool {
        let Some(keeper) = self.keeper.bound_to_archive() else { return false };
        let Ok(objects) = Objects::of(&keeper.timeline.location, span) else { return false };
        objects.is_lost().await && freshness::check_last(&keeper).await.is_ok()
    }

    async fn history(
        &self,
        shard: ShardId,
        entity: &[u8],
        mut lookup: Lookup,
    ) -> anyhow::Result<AdminAnswer> {
        let (mut span, mut spans) = (None::<Span>, 0);
        while let Some((version, PageId { shard: origin, number: page })) = lookup.wanted() {
            let has_page = |it: &Span| it.origin == origin && (it.first..it.end).contains(&page);
            if !span.as_ref().is_some_and(has_page) {
                spans += usize::from(lookup.has_commits());
                if spans == SPANS_PER_ANSWER {
                    break;
                }
                let mut found = self
                    .keeper
                    .client
                    .admin()
                    .spans(shard, SpansAsk { origin, page, limit: 1 })
                    .await?;
                span = found.spans.pop().filter(has_page);
            }
            let commit = match span {
                Some(span) => self.reader.commit(span, page, (entity, version)).await?,
                None => None,
            };
            lookup.hear(commit.as_ref());
        }
        let mut part = lookup.into_part();
        self.erase_deleted(shard, &mut part.commits).await?;
        Ok(AdminAnswer::History(Sealed::new(part)))
    }

    /// The archive is never rewritten, so a deleted entity's commits are erased as they are served. Recent
    /// ones are still given whole, as they are from the disks.
    async fn erase_deleted(
        &self,
        shard: ShardId,
        commits: &mut [PastCommit],
    ) -> anyhow::Result<()> {
        let erasable = self.keeper.client.admin().erasable(shard).await?;
        // Two keepers must give the same answer, and their clocks mostly agree on the second.
        let through = erasable.through(wall_clock()).0 / MICROS * MICROS;
        let old = Vec::from_iter(commits.iter_mut().filter(|it| it.at.0 <= through));
        let entities = BTreeSet::from_iter(old.iter().map(|it| Entity::decoded(&it.entity)));
        let deleted = self.keeper.client.admin().deleted_among(&Vec::from_iter(entities)).await?;
        let deleted = BTreeSet::from_iter(deleted.iter().map(Entity::as_str));
        old.into_iter().filter(|it| deleted.contains(&*it.entity)).for_each(PastCommit::erase);
        Ok(())
    }
}

/// Reads objects through caches, whose keys are the seals of their contents.
pub(super) struct Reader {
    location: Location,
    pages: Cached<SpanPages>,
    indexes: Cached<Index>,
    contents: Cached<Bytes>,
    sorted: Cached<Option<Vec<StoredCommit>>>,
}

impl Reader {
    pub(super) fn new(location: Location) -> Self {
        Self {
            location,
            pages: Cached::new(),
            indexes: Cached::new(),
            contents: Cached::new(),
            sorted: Cached::new(),
        }
    }

    async fn scan(
        &self,
        mut span: Span,
        mut start: FeedPosition,
        scan: Scan,
    ) -> anyhow::Result<AdminAnswer> {
        if span.level > 0 {
            let index = self.index(span).await?;
            let leaf =
                index.leaves_from(start.page).iter().find(|it| it.newest >= scan.wants_since());
            span = *leaf.context("the span lacks that page")?;
            if start.page < span.first {
                start = FeedPosition { page: span.first, read: 0 };
            }
        }
        let read = async {
            let pages = Objects::of(&self.location, span)?.pages().await?;
            Ok((pages.pages().map(|page| page.len()).sum(), pages))
        };
        Ok(self.pages.get(Seal::of(&span), read).await?.scan(start, scan)?)
    }

    /// The commit with this entity and version, which is on this page of the span.
    pub(super) async fn commit(
        &self,
        mut span: Span,
        page: u64,
        key: (&[u8], u64),
    ) -> anyhow::Result<Option<StoredCommit>> {
        let find = |sorted: &[StoredCommit]| {
            sorted.binary_search_by_key(&key, StoredCommit::key).ok().map(|at| sorted[at].clone())
        };
        if span.level > 0 {
            let index = self.index(span).await?;
            let Some(nth) = index.block_of(key) else { return Ok(None) };
            let read =
                async { Ok(weighed(Objects::of(&self.location, span)?.block(&index, nth).await?)) };
            match &*self.sorted.get(index.blocks[nth].seal, read).await? {
                Some(block) => return Ok(find(block)),
                None => {
                    span = *index.leaves_from(page).first().context("the span lacks that page")?
                }
            }
        }
        let read =
            async { Ok(weighed(Some(Objects::of(&self.location, span)?.sorted_pages().await?))) };
        Ok(self.sorted.get(span.seal, read).await?.as_deref().and_then(find))
    }

    async fn content(&self, span: Span) -> anyhow::Result<Arc<Bytes>> {
        let read = async {
            let content = Objects::of(&self.location, span)?.content().await?;
            Ok((content.len(), content))
        };
        self.contents.get(span.seal, read).await
    }

    async fn index(&self, span: Span) -> anyhow::Result<Arc<Index>> {
        let read = async {
            let index = Objects::of(&self.location, span)?.index().await?;
            Ok((size_of_val(&index.leaves[..]) + size_of_val(&index.blocks[..]) * 2, index))
        };
        self.indexes.get(span.seal, read).await
    }
}

fn weighed(commits: Option<Vec<StoredCommit>>) -> (usize, Option<Vec<StoredCommit>>) {
    (commits.iter().flatten().map(|it| size_of_val(it) + it.bytes().len()).sum(), commits)
}

struct Cached<T>(Cache<Seal, (usize, Arc<T>), BySize>);

#[derive(Clone)]
struct BySize;

impl<T> Weighter<Seal, (usize, T)> for BySize {
    fn weight(&self, _: &Seal, (bytes, _): &(usize, T)) -> u64 {
        *bytes as u64 + 256
    }
}

impl<T> Cached<T> {
    fn new() -> Self {
        // With more shards than one, none would have room for a large object.
        let mut options = OptionsBuilder::new();
        options.shards(1).estimated_items_capacity(64).weight_capacity(CACHE_BYTES);
        let options = options.build().expect("both capacities are given");
        Self(Cache::with_options(options, BySize, Default::default(), Default::default()))
    }

    /// Questions that want the same object wait for one reading, which gives its size too.
    async fn get(
        &self,
        key: Seal,
        read: impl Future<Output = anyhow::Result<(usize, T)>>,
    ) -> anyhow::Result<Arc<T>> {
        let read = async { read.await.map(|(bytes, content)| (bytes, Arc::new(content))) };
        Ok(self.0.get_or_insert_async(&key, read).await?.1)
    }
}
