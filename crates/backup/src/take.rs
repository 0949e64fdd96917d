//! Copies a cut out of a running cluster.

use std::num::NonZeroU64;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, bail};
use futures_util::future::{join_all, try_join_all};
use tokio::sync::Semaphore;
use tokio::time::{sleep, sleep_until};
use twinrun_client::admin::wall_clock;
use twinrun_client::calls::Destination;
use twinrun_client::{Client, Error};
use twinrun_cut::cut::{Cut, Inconsistent};
use twinrun_cut::extent::{BREATHER, Extent, LANE_PATIENCE, catch_up, check_current, not_in_cut};
use twinrun_cut::manifest::Manifest;
use twinrun_cut::survey::Survey;
use twinrun_keeper::image::Head;
use twinrun_proto::admin::{AdminAnswer, AdminAsk, BackupAsk, CutId};
use twinrun_proto::disk::Row;
use twinrun_proto::{Name, NodeId, ShardId, Timestamp, codec};

use crate::copied_disks::{self, Torn};
use crate::pace::Pace;
use crate::shard_file::{RowSink, Writer};
use crate::window::Window;
use crate::{Backup, Rows, archived_history};

const ATTEMPTS: u32 = 8;
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// A keeper gives up a cut after 10 seconds without a question about it.
const KEEP_OPEN_EVERY: Duration = Duration::from_secs(2);
/// Each waits for its own uploads, so fewer would not fill a link.
const SHARDS_AT_A_TIME: usize = 4;
const AUDIT_TIME: Duration = Duration::from_secs(5);

/// The cluster to back up.
pub struct Source {
    pub client: Client,
    /// As its certificates name it.
    pub cluster: Name,
    /// How fast to copy, from all shards together.
    pub bytes_per_second: NonZeroU64,
    /// If its keepers run on copies of another cluster's disks, when the first of those was opened.
    pub copies_opened: Option<Timestamp>,
}

/// What a backup does about the history that has moved to the archive.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ArchivedHistory {
    Copy,
    /// Leaves out each span that the archive has lost, and those before it.
    CopyAfterLosses,
    LeaveOut,
}

/// Makes the folder `dir` and fills it, or fails and leaves none.
/// `on_retry` is told why each cut was given up for another.
pub async fn take(
    source: &Source,
    dir: &Path,
    history: ArchivedHistory,
    on_retry: impl Fn(&anyhow::Error),
) -> anyhow::Result<Backup> {
    let cannot = || format!("cannot make the folder {}", dir.display());
    fs::DirBuilder::new().mode(0o700).create(dir).with_context(cannot)?;
    fs::File::open(dir.join("..")).and_then(|parent| parent.sync_all()).with_context(cannot)?;
    await_audit_copies(&source.client).await;
    let mut attempts = 1;
    loop {
        match attempt(source, dir, history).await {
            Ok(backup) => return Ok(backup),
            Err(error) if attempts < ATTEMPTS && may_pass(&error) => on_retry(&error),
            Err(mut error) => {
                _ = fs::remove_dir_all(dir);
                // A shard that lacks a whole stream never compares it, so no cut fits.
                if source.copies_opened.is_some() && error.is::<Inconsistent>() {
                    error = error.context(copied_disks::CAUSE);
                }
                return Err(error.context("no backup was made"));
            }
        }
        attempts += 1;
        sleep(RETRY_AFTER).await;
    }
}

/// Keepers copy the directory's audit records into shard 0 just after each change. A backup must not
/// depend on the directory, so it goes ahead if that does not answer.
async fn await_audit_copies(client: &Client) {
    let copied = async {
        while client.admin().uncopied_audit_records().await.is_ok_and(|it| !it.is_empty()) {
            sleep(AUDIT_TIME / 100).await;
        }
    };
    _ = tokio::time::timeout(AUDIT_TIME, copied).await;
}

/// Another cut is no cure for this machine's disk, for torn copies, or for a token that lacks the right.
fn may_pass(error: &anyhow::Error) -> bool {
    !error.is::<io::Error>()
        && !error.is::<Torn>()
        && !matches!(error.downcast_ref(), Some(Error::Forbidden(_)))
}

async fn attempt(source: &Source, dir: &Path, history: ArchivedHistory) -> anyhow::Result<Backup> {
    let count = Arc::new(AtomicU64::new(0));
    let create = |shard, head: &Head| {
        Ok(CountingWriter {
            file: Writer::create(dir, shard, head)?,
            archived_spans: count.clone(),
        })
    };
    let (mut manifest, cut) = copy(source, create).await?;
    let backup = match count.load(Ordering::Relaxed) {
        1.. if history != ArchivedHistory::LeaveOut => {
            let pace = Pace::new(source.bytes_per_second);
            let may_be_lost = history == ArchivedHistory::CopyAfterLosses;
            let keepers = archived_history::Keepers::of(&source.client, &pace);
            archived_history::add(&keepers, Default::default(), dir, &mut manifest, may_be_lost)
                .await?;
            Backup::verify(dir, manifest)?
        }
        archived_spans => Backup::new(Rows::Files(dir.into()), manifest, cut, archived_spans),
    };
    if let Some(opened) = source.copies_opened {
        backup.check_copied_at_once(opened)?;
    }
    backup.manifest.write(dir)?;
    Ok(backup)
}

struct CountingWriter {
    file: Writer,
    archived_spans: Arc<AtomicU64>,
}

impl RowSink for CountingWriter {
    fn note(&mut self, rows: &[Row]) -> anyhow::Result<()> {
        archived_history::count_spans(rows, &self.archived_spans)
    }

    fn add(&mut self, rows: bytes::Bytes) -> anyhow::Result<()> {
        self.file.add(rows)
    }

    fn finish(self) -> anyhow::Result<()> {
        self.file.finish()
    }
}

/// Tries once to take a cut, and gives each shard's rows to the sink that `open` makes for it.
pub async fn copy<S: RowSink>(
    source: &Source,
    open: impl Fn(ShardId, &Head) -> anyhow::Result<S>,
) -> anyhow::Result<(Manifest, Cut)> {
    let extent = Extent::find(&source.client).await?;
    let (parts, taken) = Part::find_all(&source.client, &Vec::from_iter(extent.shards())).await?;
    let (pace, window) = (Pace::new(source.bytes_per_second), Window::default());
    let copy = async |part: &Part| {
        part.copy(open(part.shard, &part.head)?, &extent, (&pace, &window)).await
    };
    extent.check(&source.cluster, try_join_all(parts.iter().map(copy)).await?, taken)
}

/// As [`copy`], for shards that need not fit together. It copies a few at a time, and gives each to
/// `on_copied` as it ends, so a failure costs only those that are under way.
pub async fn copy_shards<S: RowSink>(
    source: &Source,
    extent: &Extent,
    shards: &[ShardId],
    open: impl Fn(ShardId) -> S,
    on_copied: impl AsyncFn(Survey) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let (parts, _) = Part::find_all(&source.client, shards).await?;
    let (pace, window) = (Pace::new(source.bytes_per_second), Window::default());
    let turns = Semaphore::new(SHARDS_AT_A_TIME);
    let copy = async |part: &Part| {
        let _turn = part.keep_open_during(turns.acquire()).await??;
        on_copied(part.copy(open(part.shard), extent, (&pace, &window)).await?).await
    };
    join_all(parts.iter().map(copy)).await.into_iter().collect()
}

/// One shard's part of a cut, and the keeper that holds it.
struct Part<'a> {
    client: &'a Client,
    cut: CutId,
    shard: ShardId,
    keeper: NodeId,
    head: Head,
}

impl<'a> Part<'a> {
    /// Takes a cut, and gives its time too.
    async fn find_all(
        client: &'a Client,
        shards: &[ShardId],
    ) -> anyhow::Result<(Vec<Self>, Timestamp)> {
        let terms = try_join_all(shards.iter().map(|shard| catch_up(client, *shard))).await?;
        let (cut, taken) = (CutId(client.draw()), wall_clock());
        let find = |(&shard, term)| async move {
            Self::find(client, cut, shard, term).await.map_err(|error| not_in_cut(shard, error))
        };
        Ok((try_join_all(shards.iter().zip(terms).map(find)).await?, taken))
    }

    async fn find(
        client: &'a Client,
        cut: CutId,
        shard: ShardId,
        term: u64,
    ) -> anyhow::Result<Self> {
        let ask = AdminAsk::Backup(cut, shard, BackupAsk::Cut);
        let answer = client.admin().ask(Destination::Leader(shard), ask).await?;
        let AdminAnswer::Cut { keeper, head } = answer else { bail!("an unexpected answer") };
        let head = Head::decode(shard, &head)?;
        check_current(client, shard, &head, term).await?;
        Ok(Self { client, cut, shard, keeper, head })
    }

    async fn copy(
        &self,
        writer: impl RowSink,
        extent: &Extent,
        limits: (&Pace, &Window),
    ) -> anyhow::Result<Survey> {
        let (shard, keeper) = (self.shard, extent.view.name_of(self.keeper));
        let copied = self.copy_rows(writer, extent, limits).await;
        copied.with_context(|| format!("cannot copy shard {shard} from {keeper}"))
    }

    async fn copy_rows(
        &self,
        mut writer: impl RowSink,
        extent: &Extent,
        (pace, window): (&Pace, &Window),
    ) -> anyhow::Result<Survey> {
        let mut survey = Survey::new(self.shard, &extent.view.slots, extent.split, self.head);
        for chunk in 1.. {
            let place = self.keep_open_during(window.enter()).await?;
            let ask = AdminAsk::Backup(self.cut, self.shard, BackupAsk::Rows { chunk });
            let AdminAnswer::Rows(rows) = self.ask(self.keeper, ask).await? else {
                bail!("an unexpected answer")
            };
            place.leave(rows.as_ref().map_or(0, |it| it.len()));
            let Some(encoded) = rows else { break };
            let turn = pace.turn_after(encoded.len());
            let save = move || {
                let rows: Vec<Row> = codec::decode(&encoded)?;
                survey.add(&rows)?;
                writer.note(&rows)?;
                writer.add(encoded)?;
                anyhow::Ok((writer, survey, rows.is_empty()))
            };
            let had_none;
            (writer, survey, had_none) =
                self.keep_open_during(self.client.spawn_blocking(save)).await???;
            self.keep_open_during(sleep_until(if had_none { turn + BREATHER } else { turn }))
                .await?;
        }
        self.client.spawn_blocking(|| writer.finish()).await??;
        survey.finish()
    }

    /// With many shards and a low rate, a turn can be further off than a keeper keeps an unused cut.
    async fn keep_open_during<T>(&self, wait: impl Future<Output = T>) -> Result<T, Error> {
        let keep_open = async {
            loop {
                sleep(KEEP_OPEN_EVERY).await;
                let ask = AdminAsk::Backup(self.cut, self.shard, BackupAsk::KeepOpen);
                if let Err(error) = self.ask(self.keeper, ask).await {
                    return error;
                }
            }
        };
        tokio::select! {
            biased;
            turn = wait => Ok(turn),
            error = keep_open => Err(error),
        }
    }

    async fn ask(&self, keeper: NodeId, ask: AdminAsk) -> Result<AdminAnswer, Error> {
        self.client.with_patience(LANE_PATIENCE).admin().ask(Destination::Keeper(keeper), ask).await
    }
}
