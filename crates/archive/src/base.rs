//! Copies all rows of a running cluster into the archive, a few shards at a time.
//!
//! Each shard that is complete is noted there. So after a failure, or on another keeper, a base goes on with
//! the shards that it lacks.

use std::rc::Rc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::ensure;
use bytes::Bytes;
use futures_util::future::{join_all, try_join_all};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::sleep;
use twinrun_backup::{Extent, RowSink, Source, Survey, copy_shards};
use twinrun_proto::ShardId;

use crate::layout::{Base, BaseId, BasePart, BaseParts, CopiedShard, Copying, Cut, OBJECT_BYTES};
use crate::patience::patiently;
use crate::timeline::{Flaw, Timeline};

const FORKING: &str = "a split is forking a shard";
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// A base that this keeper is copying, and that no cut names yet. Dropping it ends the copy.
pub struct NewBase {
    pub id: BaseId,
    pub copying: Copying,
    /// Once it is complete.
    pub manifest: Option<Base>,
    task: JoinSet<Option<Base>>,
}

impl NewBase {
    pub fn begin(source: &Rc<Source>, timeline: &Timeline, after: &Cut) -> Self {
        let id =
            BaseId { after_cut: after.number, begun: after.time(), random: source.client.draw() };
        let copying = Copying { since: after.number, logged_before: after.sizes().logged };
        Self::copy(source.clone(), timeline.clone(), id, copying)
    }

    /// Goes on with the base that the last cut's archiver was copying, if that is still of use.
    pub fn take_over(source: &Rc<Source>, timeline: &Timeline, last: &Cut) -> Option<Self> {
        let (id, copying) = (last.new_base()?, Copying { since: last.number, ..last.copying()? });
        (id.after_cut >= last.chain.first_cut && last.chain.latest_base != Some(id))
            .then(|| Self::copy(source.clone(), timeline.clone(), id, copying))
    }

    fn copy(source: Rc<Source>, timeline: Timeline, id: BaseId, copying: Copying) -> Self {
        let mut task = JoinSet::new();
        task.spawn_local(async move {
            match take(&source, &timeline, id).await {
                Ok(base) => return Some(base),
                Err(error) => tracing::warn!(error = format!("{error:#}"), "a base is interrupted"),
            }
            sleep(RETRY_AFTER).await;
            None
        });
        Self { id, copying, manifest: None, task }
    }

    /// Takes the manifest if the copy has ended. Returns false if that has failed.
    pub fn poll(&mut self) -> bool {
        let Some(ended) = self.task.try_join_next() else { return true };
        self.manifest = ended.ok().flatten();
        self.manifest.is_some()
    }
}

async fn take(source: &Source, timeline: &Timeline, id: BaseId) -> anyhow::Result<Base> {
    // No cut may be restorable while a shard can still send effects that the archive lacks.
    source.client.admin().require_archive().await?;
    let extent = Extent::find(&source.client).await?;
    ensure!(!extent.view.shards().any(|shard| extent.view.is_forking(shard)), FORKING);
    let notes = || extent.shards().map(|shard| find_copied(timeline, id, shard));
    // To copy a shard once more does no harm.
    let noted = extent.shards().zip(join_all(notes()).await);
    let missing = noted.filter(|(_, note)| !matches!(note, Ok(Some(_))));
    copy_missing(source, timeline, id, &extent, missing.map(|(shard, _)| shard).collect()).await?;

    let shards: Vec<_> = try_join_all(notes()).await?.into_iter().map_while(|it| it).collect();
    ensure!(
        shards.len() == extent.shards().count()
            && shards.iter().all(|it| usize::from(it.shards) <= shards.len()),
        "it lacks a shard"
    );
    let (name, base) = (id.manifest_name(), Base::of(&shards));
    // Another keeper may have been first with its own.
    let finish = || async {
        timeline.store(&name, &base).await?;
        timeline.read(&name).await
    };
    patiently(|| true, finish).await
}

async fn find_copied(
    timeline: &Timeline,
    id: BaseId,
    shard: ShardId,
) -> anyhow::Result<Option<CopiedShard>> {
    Ok(match timeline.clone().patient().examine(&id.copied_name(shard)).await? {
        Ok((copied, _)) => Some(copied),
        Err(Flaw::Missing | Flaw::Damaged) => None,
    })
}

async fn copy_missing(
    source: &Source,
    timeline: &Timeline,
    id: BaseId,
    extent: &Extent,
    missing: Vec<ShardId>,
) -> anyhow::Result<()> {
    let (attempt, shards) = (source.client.draw(), extent.shards().count() as u16);
    let uploaded = Vec::from_iter((0..shards).map(|_| Arc::new(AtomicU64::new(0))));
    let open = |shard: ShardId| Upload {
        timeline: timeline.clone(),
        runtime: Handle::current(),
        uploaded: Arc::downgrade(&uploaded[usize::from(shard.0)]),
        parts: id.parts_of(shard, Some(attempt)),
        number: 0,
        chunks: Vec::new(),
        bytes: 0,
    };
    let note = async |survey: Survey| {
        // A replay could not start that child, whose rows are the parent's from before the base.
        let has_no_other_child = survey.fork.is_none()
            && survey.child.is_none_or(|child| child.0 < shards)
            && survey.sides.iter().any(|side| side.slots == survey.owned);
        ensure!(has_no_other_child, FORKING);
        let bytes = uploaded[usize::from(survey.shard.0)].load(Ordering::Relaxed);
        let copied = CopiedShard { head: survey.head, attempt, bytes, shards };
        let name = id.copied_name(survey.shard);
        patiently(|| true, || timeline.replace(&name, &copied)).await
    };
    copy_shards(source, extent, &missing, open, note).await
}

/// One shard's rows, on their way.
struct Upload {
    timeline: Timeline,
    runtime: Handle,
    /// It counts the bytes, and ends with the copy. A thread that blocks cannot be called off in any other way.
    uploaded: Weak<AtomicU64>,
    parts: BaseParts,
    number: u64,
    chunks: Vec<Bytes>,
    bytes: usize,
}

impl Upload {
    fn end_part(&mut self, is_last: bool) -> anyhow::Result<()> {
        let name = self.parts.name(self.number);
        let part = BasePart { chunks: std::mem::take(&mut self.chunks), is_last };
        self.uploaded
            .upgrade()
            .inspect(|it| _ = it.fetch_add(self.bytes as u64, Ordering::Relaxed));
        (self.number, self.bytes) = (self.number + 1, 0);
        let store = || self.timeline.store(&name, &part);
        self.runtime.block_on(patiently(|| self.uploaded.strong_count() > 0, store))
    }
}

impl RowSink for Upload {
    fn add(&mut self, rows: Bytes) -> anyhow::Result<()> {
        self.bytes += rows.len();
        self.chunks.push(rows);
        if self.bytes >= OBJECT_BYTES { self.end_part(false) } else { Ok(()) }
    }

    fn finish(mut self) -> anyhow::Result<()> {
        self.end_part(true)
    }
}
