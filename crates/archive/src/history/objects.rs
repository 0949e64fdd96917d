//! The objects of archived history, under `history/ORIGIN/GROUP/`.
//!
//! | Name | Content |
//! | --- | --- |
//! | `END-SEAL.pages` | The rows of a span of level 0. The feed reads these, and they stay until they expire. |
//! | `END-SEAL.index` | The [`Index`] of a merged span. |
//! | `END-ID.NUMBER` | A block of that span's commits, sorted by entity and version. It is only a copy. |

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use tokio::task::spawn_blocking;
use twinrun_backup::LostSpan;
use twinrun_proto::commits::Span;
use twinrun_proto::disk::Row;
use twinrun_proto::{Seal, ShardId, codec};
use twinrun_shard::history::cold::{Index, SpanContent, SpanPages, StoredCommit};

use crate::Location;
use crate::timeline::Timeline;

/// Spans that end within 2 to this power of pages share a folder, so that an expiry lists few others.
const GROUP_BITS: u32 = 20;
const ZSTD_LEVEL: i32 = 1;

/// The objects of one archived span.
#[derive(Clone)]
pub struct Objects {
    timeline: Timeline,
    span: Span,
}

impl Objects {
    pub fn of(location: &Location, span: Span) -> anyhow::Result<Self> {
        let id = span.archived_by.context("that history is not in the archive")?;
        Ok(Self { timeline: Timeline { location: location.clone(), id }, span })
    }

    /// `rows` is an encoded list.
    pub async fn write_pages(&self, rows: Bytes) -> anyhow::Result<()> {
        self.check_pages(&rows).context("a replica gave pages that were never agreed on")?;
        self.write(&self.own_name(), rows).await
    }

    pub async fn pages(&self) -> anyhow::Result<SpanPages> {
        let name = self.own_name();
        let rows = self.unpack(&name, self.timeline.read(&name).await?).await?;
        self.check_pages(&rows).with_context(|| self.foreign(&name))
    }

    /// The commits of a span of level 0, in the order of a block's.
    pub async fn sorted_pages(&self) -> anyhow::Result<Vec<StoredCommit>> {
        let pages = self.pages().await?;
        let sort = move || {
            let mut commits = Vec::new();
            for page in pages.pages() {
                commits.append(&mut StoredCommit::all_in(page)?);
            }
            commits.sort_by(|a, b| a.key().cmp(&b.key()));
            Ok(commits)
        };
        spawn_blocking(sort).await?
    }

    pub async fn write_index(&self, encoded: Bytes) -> anyhow::Result<()> {
        self.write(&self.own_name(), encoded).await
    }

    pub async fn index(&self) -> anyhow::Result<Index> {
        Ok(codec::decode(&self.content().await?)?)
    }

    pub async fn write_block(&self, index: &Index, commits: Bytes) -> anyhow::Result<()> {
        self.write(&self.name(index.id, index.blocks.len()), commits).await
    }

    /// `None` if it is missing. A cluster that was restored from a backup may name blocks that its
    /// original has since merged and deleted.
    pub async fn block(
        &self,
        index: &Index,
        nth: usize,
    ) -> anyhow::Result<Option<Vec<StoredCommit>>> {
        let name = self.name(index.id, nth);
        let Some(packed) = self.timeline.find(&name).await? else {
            tracing::warn!(
                object = self.timeline.show(&name),
                "a sorted copy of history is missing"
            );
            return Ok(None);
        };
        let commits = self.unpack(&name, packed).await?;
        ensure!(Seal::of_bytes(&commits) == index.blocks[nth].seal, self.foreign(&name));
        Ok(Some(StoredCommit::all_in(&commits)?))
    }

    /// The index stays, as the way to the pages for any backup that names this span.
    pub async fn delete_blocks(&self) -> anyhow::Result<()> {
        let index = self.index().await?;
        self.timeline.delete((0..index.blocks.len()).map(|nth| self.name(index.id, nth))).await
    }

    /// The [`SpanContent`], encoded.
    pub async fn content(&self) -> anyhow::Result<Bytes> {
        Ok(self.checked_content().await?.0)
    }

    pub async fn checked_content(&self) -> anyhow::Result<(Bytes, SpanContent)> {
        let name = self.own_name();
        let content = self.unpack(&name, self.timeline.read(&name).await?).await?;
        let decoded =
            SpanContent::checked(self.span, &content).with_context(|| self.foreign(&name))?;
        Ok((content, decoded))
    }

    /// Whether the object that the span's seal stands for is intact.
    pub async fn check(&self) -> anyhow::Result<()> {
        self.content().await.map(drop)
    }

    /// Whether the archive answers, and has that object missing or damaged.
    pub async fn is_lost(&self) -> bool {
        matches!(self.timeline.examine::<()>(&self.own_name()).await, Ok(Err(_)))
    }

    fn check_pages(&self, rows: &[u8]) -> Option<SpanPages> {
        SpanPages::checked(self.span, &codec::decode::<Vec<Row>>(rows).ok()?)
    }

    /// A name always has the same content, so writing it again only repairs an attempt that failed.
    async fn write(&self, name: &str, content: Bytes) -> anyhow::Result<()> {
        let pack = move || {
            let packed = zstd::bulk::compress(&content, ZSTD_LEVEL)?;
            let is_intact = zstd::bulk::decompress(&packed, content.len())? == content;
            ensure!(is_intact, "history was damaged as it was compressed");
            Ok(Bytes::from(packed))
        };
        self.timeline.replace(name, &spawn_blocking(pack).await??).await
    }

    async fn unpack(&self, name: &str, packed: Bytes) -> anyhow::Result<Bytes> {
        let content = spawn_blocking(move || zstd::decode_all(&packed[..])).await?;
        content.map(Bytes::from).with_context(|| format!("{} is damaged", self.timeline.show(name)))
    }

    fn foreign(&self, name: &str) -> String {
        format!("{} is foreign: it fails the seal that its shard has", self.timeline.show(name))
    }

    fn own_name(&self) -> String {
        self.name(self.span.seal, if self.span.level == 0 { "pages" } else { "index" })
    }

    fn name(&self, Seal(id): Seal, extension: impl std::fmt::Display) -> String {
        let Span { origin, end, .. } = self.span;
        format!("{}/{}/{end:014}-{id:016x}.{extension}", folder(origin), end >> GROUP_BITS)
    }
}

impl twinrun_backup::SpanSource for Location {
    async fn fetch(&self, span: Span) -> anyhow::Result<SpanContent> {
        let objects = Objects::of(self, span)?;
        match objects.checked_content().await {
            Err(error) if objects.is_lost().await => bail!(LostSpan(format!("{error:#}"))),
            read => Ok(read?.1),
        }
    }
}

fn folder(origin: ShardId) -> String {
    format!("history/{}", origin.0)
}

/// Deletes the objects that have only earlier pages than this one.
pub async fn delete_before(timeline: &Timeline, origin: ShardId, page: u64) -> anyhow::Result<()> {
    let ends_before = move |name: &str| {
        name.split('-').next().and_then(|end| end.parse::<u64>().ok()).is_some_and(|it| it <= page)
    };
    for group in timeline.list(&folder(origin)).await? {
        if group.parse::<u64>().is_ok_and(|it| it <= page >> GROUP_BITS) {
            timeline.delete_under(&format!("{}/{group}", folder(origin)), ends_before).await?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_span_whose_read_fails_is_not_lost() {
    use twinrun_backup::SpanSource;

    let dir = tempfile::tempdir().unwrap();
    let location = Location::parse(dir.path().to_str().unwrap()).unwrap();
    let (first, newest, oldest, seal, page_before) = Default::default();
    let (origin, archived_by) = (ShardId(0), Some(twinrun_proto::TimelineId(7)));
    let span =
        Span { origin, first, end: 1, newest, oldest, level: 0, seal, page_before, archived_by };
    let is_lost = async || location.fetch(span).await.err().unwrap().is::<LostSpan>();
    assert!(is_lost().await, "it is missing");

    let objects = Objects::of(&location, span).unwrap();
    let file = std::path::PathBuf::from(objects.timeline.show(&objects.own_name()));
    std::fs::create_dir_all(file.parent().unwrap()).unwrap();
    std::os::unix::fs::symlink(&file, &file).unwrap();
    assert!(!is_lost().await, "it cannot be opened");
    std::fs::remove_file(&file).unwrap();
    std::fs::write(&file, "damaged").unwrap();
    assert!(is_lost().await, "it is damaged");
    dir.close().unwrap();
    assert!(!is_lost().await, "the archive is away");
}
