//! Adds the history that has moved to the archive to the files of a backup.
//!
//! For one that is being taken, the keepers fetch it, so the command needs no access to the archive.

use std::cell::Cell;
use std::collections::{BTreeMap, HashSet};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep_until;
use twinrun_client::{Client, Patience};
use twinrun_cut::manifest::Manifest;
use twinrun_keeper::image::{Content, Head};
use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::commits::{ColdAsk, Span};
use twinrun_proto::disk::{Row, Table};
use twinrun_proto::view::Role;
use twinrun_proto::{Entity, NodeId, Sealed, ShardId, codec};
use twinrun_shard::history::Commit;
use twinrun_shard::history::cold::SpanContent;
use twinrun_shard::history::rejoining::{Rejoining, archived_span};
use twinrun_shard::rows::{BookKey, DeletionKey};

use crate::pace::Pace;
use crate::shard_file::{Reader, RowSink, Writer};

const SPANS_IN_FLIGHT: usize = 4;
/// A keeper whose archive is silent says so within this time.
const PATIENCE: Patience = Patience::yielding(Duration::from_secs(10));

/// Gives the content of archived spans, checked against their seals.
pub trait SpanSource {
    /// Fails with [`LostSpan`] only if another try would be of no use.
    fn fetch(&self, span: Span) -> impl Future<Output = anyhow::Result<SpanContent>>;
}

/// The archive has answered, and does not have a span intact.
#[derive(Debug)]
pub struct LostSpan(pub String);

impl std::fmt::Display for LostSpan {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::error::Error for LostSpan {}

/// What one shard's file says about its history.
#[derive(Default)]
struct Holdings {
    /// The rows that say where it is.
    places: Vec<Row>,
    /// The shard will erase these entities' commits by itself.
    awaiting_erasure: HashSet<Entity>,
}

pub fn count_spans(rows: &[Row], count: &AtomicU64) -> anyhow::Result<()> {
    for row in rows {
        if archived_span(row)?.is_some() {
            count.fetch_add(1, Ordering::Relaxed);
        }
    }
    Ok(())
}

/// Writes the files in `dir` again, and gives the manifest their new heads. `deleted` has the entities
/// that were deleted after the cut.
pub async fn add(
    source: &impl SpanSource,
    mut deleted: HashSet<Entity>,
    dir: &Path,
    manifest: &mut Manifest,
    may_be_lost: bool,
) -> anyhow::Result<()> {
    let read = |shard| anyhow::Ok((shard, Holdings::read(dir, shard, &mut deleted)?));
    let all = manifest.shards().map(read).collect::<Result<Vec<_>, _>>()?;
    let erasable = manifest.retention.erasable_at(manifest.taken);
    for (shard, holdings) in all {
        // The archive is never rewritten, and no new backup may have a deleted entity's past.
        let is_erased = |commit: &Commit| {
            let entity = Entity::decoded(commit.entity);
            deleted.contains(&entity)
                && (commit.at <= erasable || !holdings.awaiting_erasure.contains(&entity))
        };
        let lost = match may_be_lost {
            true => last_lost(source, &holdings.places).await?,
            false => BTreeMap::new(),
        };
        let proven = Reader::open(dir, shard)?.head();
        let (mut rejoining, mut leaves) = (Rejoining::new(proven, lost), Vec::new());
        for row in &holdings.places {
            if let Some(span) = rejoining.wanted_span(row)? {
                leaves.extend(leaves_of(source, span).await?);
            }
        }
        if leaves.is_empty() {
            continue;
        }
        // A file begins with its head, which is known only once all of these have come.
        let fetched = tempfile::tempdir_in(dir)?;
        let mut writer = Writer::create(fetched.path(), shard, &proven)?;
        let fetch = async |leaf| (leaf, source.fetch(leaf).await);
        let mut arriving = stream::iter(leaves).map(fetch).buffered(SPANS_IN_FLIGHT);
        while let Some((leaf, content)) = arriving.next().await {
            let SpanContent::Rows(rows) = content? else { bail!("an index names another index") };
            writer.add(codec::encode(&rejoining.add(leaf, rows, is_erased)?))?;
        }
        writer.finish()?;
        let head = rejoining.head(&holdings.places)?;
        join_files((dir, fetched.path()), shard, &head, &rejoining)?;
        manifest.heads[usize::from(shard.0)] = head.seal();
    }
    Ok(())
}

impl Holdings {
    fn read(dir: &Path, shard: ShardId, deleted: &mut HashSet<Entity>) -> anyhow::Result<Self> {
        let mut holdings = Self::default();
        Reader::open(dir, shard)?.for_each(|rows| {
            for row in rows {
                if row.table == Table::State
                    && let Content::Entity(entity, record) = Content::of(row)?
                {
                    deleted.extend(record.is_deleted().then_some(entity));
                } else if let Some(deletion) = DeletionKey::read(row)?.filter(|it| it.erases_rows())
                {
                    holdings.awaiting_erasure.insert(deletion.entity);
                } else if Rejoining::concerns(row)? {
                    holdings.places.push(row.clone());
                }
            }
            Ok(())
        })?;
        Ok(holdings)
    }
}

fn join_files(
    (dir, fetched): (&Path, &Path),
    shard: ShardId,
    head: &Head,
    rejoining: &Rejoining,
) -> anyhow::Result<()> {
    // The writer makes a new file, so this goes on reading the old one.
    let own = Reader::open(dir, shard)?;
    let mut writer = Writer::create(dir, shard, head)?;
    own.for_each(|rows| writer.add(codec::encode(&rejoining.revise(rows)?)))?;
    Reader::open(fetched, shard)?.for_each(|rows| writer.add(codec::encode(&rows)))?;
    writer.finish()
}

/// The spans of level 0 that make up this one.
async fn leaves_of(source: &impl SpanSource, span: Span) -> anyhow::Result<Vec<Span>> {
    if span.level > 0
        && let SpanContent::Index(index) = source.fetch(span).await?
    {
        return Ok(index.leaves);
    }
    Ok(vec![span])
}

/// For each origin, the last archived span among these rows that is not whole any more. The pages on
/// a shard's disks have no holes, so only the spans after it can come back.
async fn last_lost(
    source: &impl SpanSource,
    rows: &[Row],
) -> anyhow::Result<BTreeMap<ShardId, Span>> {
    let spans = rows.iter().filter_map(|row| archived_span(row).transpose());
    let (mut spans, mut lost) = (spans.collect::<Result<Vec<_>, _>>()?, BTreeMap::new());
    spans.sort_by_key(|span| span.first);
    for span in spans.into_iter().rev() {
        if !lost.contains_key(&span.origin)
            && let Err(error) = read_through(source, span).await
        {
            error.downcast::<LostSpan>()?;
            lost.insert(span.origin, span);
        }
    }
    Ok(lost)
}

async fn read_through(source: &impl SpanSource, span: Span) -> anyhow::Result<()> {
    let fetches = stream::iter(leaves_of(source, span).await?).map(|leaf| source.fetch(leaf));
    fetches.buffered(SPANS_IN_FLIGHT).map_ok(drop).try_collect().await
}

/// One keeper's word is enough, as all that it gives is checked against a seal that a shard has.
pub struct Keepers<'a> {
    client: Client,
    pace: &'a Pace,
    all: Vec<NodeId>,
    /// The place of the one that last answered well.
    preferred: Cell<usize>,
}

impl<'a> Keepers<'a> {
    pub fn of(client: &Client, pace: &'a Pace) -> Self {
        let all = client.view().with_role(Role::Keeper).map(|(id, _)| id).collect();
        Self { client: client.with_patience(PATIENCE), pace, all, preferred: Cell::new(0) }
    }

    async fn fetch_from(&self, keeper: NodeId, span: Span) -> anyhow::Result<SpanContent> {
        let mut content = Vec::new();
        loop {
            let ask = Sealed::new(ColdAsk::Content { span, offset: content.len() as u64 });
            let piece = match self.client.admin().ask_archive(keeper, ask).await? {
                AdminAnswer::Rows(Some(piece)) => piece,
                AdminAnswer::LostSpan(why) => bail!(LostSpan(why)),
                _ => bail!("an unexpected answer"),
            };
            content.extend_from_slice(&piece);
            sleep_until(self.pace.turn_after(piece.len())).await;
            if piece.len() < ColdAsk::PIECE_BYTES {
                let checked = SpanContent::checked(span, &content);
                return checked.context("a keeper gave what fails the seal that its shard has");
            }
        }
    }
}

impl SpanSource for Keepers<'_> {
    async fn fetch(&self, span: Span) -> anyhow::Result<SpanContent> {
        let mut refusals = Vec::new();
        for place in (0..self.all.len()).cycle().skip(self.preferred.get()).take(self.all.len()) {
            match self.fetch_from(self.all[place], span).await {
                Ok(content) => {
                    self.preferred.set(place);
                    return Ok(content);
                }
                Err(refusal) => refusals.push(refusal),
            }
        }
        let cannot = "cannot copy the history that has moved to the archive, which \
                      `--without-archived-history` leaves out";
        let reasons = Vec::from_iter(refusals.iter().map(|it| format!("{it:#}"))).join("; ");
        if refusals.iter().any(|it| it.is::<LostSpan>()) {
            bail!(LostSpan(format!(
                "{cannot}, while `--without-lost-history` copies all that is newer than what is \
                 lost: {reasons}"
            )));
        }
        bail!("{cannot}: {reasons}")
    }
}
