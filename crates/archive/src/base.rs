//! Copies all rows of a running cluster into the archive, as a backup would into a folder.

use anyhow::ensure;
use bytes::Bytes;
use tokio::runtime::Handle;
use twinrun_backup::{RowSink, Source};
use twinrun_proto::ShardId;

use crate::layout::{Base, BaseId, BasePart, OBJECT_BYTES};
use crate::timeline::Timeline;

pub async fn take(source: &Source, timeline: &Timeline, id: BaseId) -> anyhow::Result<Base> {
    const FORKING: &str = "a split is forking a shard";
    // No cut may be restorable while a shard can still send effects that the archive lacks.
    source.client.admin().require_archive().await?;
    let view = source.client.view();
    ensure!(!view.shards().any(|shard| view.is_forking(shard)), FORKING);
    let (_, cut) = twinrun_backup::copy(source, |shard, _| {
        let (timeline, runtime) = (timeline.clone(), Handle::current());
        Ok(Upload { timeline, runtime, id, shard, number: 0, chunks: Vec::new(), bytes: 0 })
    })
    .await?;
    // A replay could not start that child, whose rows are the parent's from before the base.
    ensure!(cut.surveys().iter().all(|survey| survey.fork.is_none()), FORKING);
    let base = Base { heads: cut.surveys().iter().map(|survey| survey.head).collect() };
    timeline.store(&id.manifest_name(), &base).await?;
    Ok(base)
}

/// One shard's rows, on their way.
struct Upload {
    timeline: Timeline,
    runtime: Handle,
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
        self.runtime.block_on(self.timeline.store(&name, &part))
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
