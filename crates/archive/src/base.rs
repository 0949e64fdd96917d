//! Copies all rows of a running cluster into the archive, as a backup would into a folder.

use std::rc::Rc;
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::ensure;
use bytes::Bytes;
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::sleep;
use twinrun_backup::{RowSink, Source};
use twinrun_proto::ShardId;

use crate::layout::{Base, BaseId, BasePart, OBJECT_BYTES};
use crate::patience::patiently;
use crate::timeline::Timeline;

const RETRY_AFTER: Duration = Duration::from_secs(1);

/// A base that this keeper has begun, and that no cut names yet. Dropping it ends the copy.
pub struct NewBase {
    pub id: BaseId,
    /// Once it is complete.
    pub manifest: Option<Base>,
    task: JoinSet<Option<Base>>,
}

impl NewBase {
    pub fn begin(source: Rc<Source>, timeline: Timeline, id: BaseId) -> Self {
        let mut task = JoinSet::new();
        task.spawn_local(async move {
            match take(&source, &timeline, id).await {
                Ok(base) => return Some(base),
                Err(error) => tracing::warn!(error = format!("{error:#}"), "a base is begun again"),
            }
            sleep(RETRY_AFTER).await;
            None
        });
        Self { id, manifest: None, task }
    }

    /// Takes the manifest if the copy has ended. Returns false if that has failed.
    pub fn poll(&mut self) -> bool {
        let Some(ended) = self.task.try_join_next() else { return true };
        self.manifest = ended.ok().flatten();
        self.manifest.is_some()
    }
}

async fn take(source: &Source, timeline: &Timeline, id: BaseId) -> anyhow::Result<Base> {
    const FORKING: &str = "a split is forking a shard";
    // No cut may be restorable while a shard can still send effects that the archive lacks.
    source.client.admin().require_archive().await?;
    let view = source.client.view();
    ensure!(!view.shards().any(|shard| view.is_forking(shard)), FORKING);
    let job = Arc::new(());
    let (_, cut) = twinrun_backup::copy(source, |shard, _| {
        let (timeline, runtime, job) = (timeline.clone(), Handle::current(), Arc::downgrade(&job));
        Ok(Upload { timeline, runtime, job, id, shard, number: 0, chunks: Vec::new(), bytes: 0 })
    })
    .await?;
    // A replay could not start that child, whose rows are the parent's from before the base.
    ensure!(cut.surveys().iter().all(|survey| survey.fork.is_none()), FORKING);
    let base = Base { heads: cut.surveys().iter().map(|survey| survey.head).collect() };
    patiently(|| true, async || timeline.store(&id.manifest_name(), &base).await).await?;
    Ok(base)
}

/// One shard's rows, on their way.
struct Upload {
    timeline: Timeline,
    runtime: Handle,
    /// It ends with the copy. A thread that blocks cannot be called off in any other way.
    job: Weak<()>,
    id: BaseId,
    shard: ShardId,
    number: u64,
    chunks: Vec<Bytes>,
    bytes: usize,
}

impl Upload {
    fn end_part(&mut self, is_last: bool) -> anyhow::Result<()> {
        let name = self.id.part_name(self.shard, self.number);
        let part = BasePart { chunks: std::mem::take(&mut self.chunks), is_last };
        (self.number, self.bytes) = (self.number + 1, 0);
        let store = async || self.timeline.store(&name, &part).await;
        self.runtime.block_on(patiently(|| self.job.strong_count() > 0, store))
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
