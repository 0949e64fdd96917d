//! Backups: one consistent cut across all shards of a cluster, in a folder.
//!
//! | Module | Job |
//! | --- | --- |
//! | `take`, `pace`, `window` | Asks a running cluster for a cut, and copies it as fast as the link allows. |
//! | `archived_history` | Adds the history that has moved to the archive. |
//! | `copied_disks` | Finds out whether the disks that a cut was taken from were copied at one instant. |
//! | `shard_file` | The folder's format. |
//! | `stores` | Holds a replay's rows without writing them out. |
//! | `restore`, `rehearsal` | Fills a keeper's data directory, and finds out whether it would start. |
//! | `export` | Writes JSON Lines. |
//!
//! A [`Backup`] exists only once all those checks have passed, whether it was just taken or opened.

mod archived_history;
mod copied_disks;
mod export;
mod pace;
mod rehearsal;
mod restore;
mod shard_file;
mod stores;
mod take;
mod window;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;

use anyhow::{bail, ensure};
use rayon::prelude::*;
use serde::Serialize;
use twinrun_client::admin::rfc3339;
use twinrun_cut::damage;
use twinrun_keeper::image::{Content, EffectRow, Head};
use twinrun_proto::disk::Store;
use twinrun_proto::fault::Faults;
use twinrun_proto::view::Shape;
use twinrun_proto::{Entity, Name, ShardId};
use twinrun_shard::ShardState;

pub use self::archived_history::{LostSpan, SpanSource};
pub use self::export::export_types;
pub use self::restore::{Keeper, wait_while};
use self::shard_file::Reader;
pub use self::shard_file::{RowSink, Writer};
use self::stores::Stores;
pub use self::stores::{Scope, open_store};
pub use self::take::{ArchivedHistory, Source, copy, copy_shards, take};
pub use twinrun_cut::cut::{Cut, Inconsistent};
pub use twinrun_cut::extent::Extent;
pub use twinrun_cut::manifest::Manifest;
pub use twinrun_cut::survey::Survey;

/// A backup that has been verified.
pub struct Backup {
    rows: Rows,
    scope: Scope,
    manifest: Manifest,
    cut: Cut,
    archived_spans: u64,
    /// The effects after the cut that may have been sent, if an archive shows them.
    later: Option<Vec<EffectRow>>,
    /// Whether that archive is known to go on until the old cluster ended.
    pub knows_all_later_effects: bool,
    /// The entities that were deleted after the cut, if an archive shows that. Each has its deletion's
    /// cause, if that is known.
    pub deleted_later: BTreeMap<Entity, Option<Name>>,
}

enum Rows {
    Files(PathBuf),
    Stores(Stores),
}

/// What a backup holds.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Summary {
    pub cluster: Name,
    pub history: Option<String>,
    pub taken: String,
    pub shards: u16,
    pub entities: u64,
    /// A standby's promotion does not count them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ids: Option<u64>,
    pub sends_in_flight: u64,
    pub timers: u64,
    pub effects: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bytes: Option<u64>,
    /// How many spans of history it names and does not hold.
    pub spans_only_in_archive: u64,
}

impl Backup {
    /// Reads all of it, and fails unless it is complete, intact and consistent.
    pub fn open(dir: &Path) -> anyhow::Result<Self> {
        Self::verify(dir, Manifest::read(dir)?)
    }

    fn verify(dir: &Path, manifest: Manifest) -> anyhow::Result<Self> {
        let archived_spans = AtomicU64::new(0);
        let survey = |shard| {
            let reader = read_shard(dir, &manifest, shard)?;
            let mut survey = Survey::new(shard, &manifest.slots, manifest.split, reader.head());
            reader.for_each_current(|rows| {
                archived_history::count_spans(rows, &archived_spans)?;
                survey.note(rows)
            })?;
            anyhow::Ok(survey)
        };
        let surveys = manifest.shards().collect::<Vec<_>>().into_par_iter().map(|shard| {
            let damaged = || format!("shard {shard} of the backup is damaged");
            survey(shard).map_err(|error| damage::as_damage(error, damaged))
        });
        let cut = Cut::check(surveys.collect::<Result<_, _>>()?)?;
        Ok(Self::new(Rows::Files(dir.into()), manifest, cut, archived_spans.into_inner()))
    }

    /// For rows that have been written anew.
    fn verified_again(self, dir: &Path) -> anyhow::Result<Self> {
        let Self { rows, scope, manifest, cut, archived_spans, .. } =
            Self::verify(dir, self.manifest)?;
        Ok(Self { rows, scope, manifest, cut, archived_spans, ..self })
    }

    fn new(rows: Rows, manifest: Manifest, cut: Cut, archived_spans: u64) -> Self {
        let (later, knows_all_later_effects, deleted_later) = Default::default();
        Self {
            rows,
            scope: Scope::All,
            manifest,
            cut,
            archived_spans,
            later,
            knows_all_later_effects,
            deleted_later,
        }
    }

    /// Adds the effects that the old cluster issued after the cut. Its replacement will not send them again.
    #[must_use]
    pub fn followed_by(self, later: Vec<EffectRow>) -> Self {
        Self { later: Some(later), ..self }
    }

    /// Adds the archived history that it only names, from after the last span that is lost.
    /// For that, a replay's rows are written into the empty folder `dir`.
    pub async fn with_history_from(
        self,
        source: &impl SpanSource,
        dir: &Path,
    ) -> anyhow::Result<Self> {
        if self.archived_spans == 0 {
            return Ok(self);
        }
        let mut backup = self.into_files(dir)?;
        let deleted = backup.deleted_later.keys().cloned().collect();
        archived_history::add(source, deleted, dir, &mut backup.manifest, true).await?;
        backup.verified_again(dir)
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.manifest.shards()
    }

    pub fn copies(&self) -> u8 {
        self.manifest.copies
    }

    pub fn summary(&self) -> Summary {
        let Manifest { cluster, history, taken, slots, .. } = &self.manifest;
        let total = |count: fn(&Survey) -> u64| self.cut.surveys().iter().map(count).sum();
        let is_counted = self.scope == Scope::All;
        let mut summary = Summary {
            cluster: cluster.clone(),
            history: history.map(|it| it.to_string()),
            taken: rfc3339(*taken),
            shards: slots.count(),
            entities: self.cut.entities(),
            ids: is_counted.then(|| total(|survey| survey.held().ids)),
            sends_in_flight: self.cut.sends_in_flight(),
            timers: self.cut.stored_timers(),
            effects: total(|survey| survey.held().effects.len() as u64),
            bytes: is_counted.then(|| total(|survey| survey.bytes)),
            spans_only_in_archive: self.archived_spans,
        };
        for issued in self.issued_by_parts() {
            match issued {
                Content::Timer(it) => summary.timers += u64::from(self.cut.has_timer(&it)),
                Content::Effect(_) => summary.effects += 1,
                _ => summary.sends_in_flight += 1,
            }
        }
        summary
    }

    /// The effects that it has and that have no row, as their parts of atomic calls were on their way.
    pub fn decided_effects(&self) -> impl Iterator<Item = EffectRow> {
        self.issued_by_parts().filter_map(|issued| match issued {
            Content::Effect(row) => Some(*row),
            _ => None,
        })
    }

    fn issued_by_parts(&self) -> impl Iterator<Item = Content> {
        let (salt, roots) = (self.manifest.salt.unwrap_or_default(), self.manifest.slots.roots());
        self.cut.decided().flat_map(move |part| part.issues(salt, roots))
    }

    fn read_shard(&self, shard: ShardId) -> anyhow::Result<Reader> {
        let Rows::Files(dir) = &self.rows else { bail!("its rows have not been written out") };
        read_shard(dir, &self.manifest, shard)
    }

    fn state_of(&self, shard: ShardId, store: Box<dyn Store>, head: Head) -> ShardState {
        let shape = Shape { copies: self.manifest.copies, shards: self.manifest.slots.roots() };
        ShardState::new(shard, shape, store, head, Faults::new(0))
    }
}

fn read_shard(dir: &Path, manifest: &Manifest, shard: ShardId) -> anyhow::Result<Reader> {
    let reader = Reader::open(dir, shard)?;
    let expected = manifest.heads.get(usize::from(shard.0));
    ensure!(expected == Some(&reader.head().seal()), "its file is from another backup");
    Ok(reader)
}
