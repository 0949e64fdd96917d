//! A backup whose rows are still in the stores of a replay, which a keeper can take as they are.
//!
//! Writing them out and loading them again would take as long as all keys and history are large.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use anyhow::{Context, ensure};
use rayon::prelude::*;
use twinrun_cut::damage;
use twinrun_keeper::image::Head;
use twinrun_proto::disk::{Disk, Opened, Row, Scan, Store, Table};
use twinrun_proto::{ShardId, codec};
use twinrun_shard::ShardState;
use twinrun_storage::{Storage, Transplant, transplant};

use crate::{Backup, Cut, Manifest, RowSink, Rows, Survey, Writer, archived_history};

const CHUNK_BYTES: usize = 128 << 10;
/// They hold all that a restore decides anything by. The others only grow with the past.
const PRESENT: [Table; 3] = [Table::State, Table::Metadata, Table::Ordered];

/// Which rows are checked.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Scope {
    All,
    /// All but keys and history. Those were added up when their base was loaded, and each keeper's scrub
    /// compares them with the proven head.
    Present,
}

pub struct Stores {
    dir: PathBuf,
    /// Two keepers must not have the same files.
    are_shared: AtomicBool,
}

impl Backup {
    /// `states` are in the order of the shards, and have been saved in the storage at `dir`. That must be
    /// closed, with no later checkpoint, before the rows are used.
    pub fn of_stores(
        dir: &Path,
        manifest: Manifest,
        states: Vec<&mut ShardState>,
        scope: Scope,
    ) -> anyhow::Result<Self> {
        ensure!(
            states.iter().map(|it| it.head().seal()).eq(manifest.heads.iter().copied()),
            "the replayed shards are not at the cut"
        );
        let archived_spans = AtomicU64::new(0);
        let survey = |shard, state: &mut ShardState| {
            let mut survey = Survey::new(shard, &manifest.slots, manifest.split, *state.head());
            let scan = match scope {
                Scope::All => state.tables.unchecked_scan(),
                Scope::Present => state.tables.unchecked_scan_of(&PRESENT),
            };
            visit_all(scan, |rows| {
                archived_history::count_spans(rows, &archived_spans)?;
                survey.add(rows)
            })?;
            if scope == Scope::All { survey.finish() } else { Ok(survey) }
        };
        let surveys = states.into_par_iter().enumerate().map(|(shard, state)| {
            let damaged = || format!("the replayed shard {shard} is damaged");
            survey(ShardId(shard as u16), state).map_err(|error| damage::as_damage(error, damaged))
        });
        let cut = Cut::check(surveys.collect::<Result<_, _>>()?)?;
        let rows = Rows::Stores(Stores { dir: dir.into(), are_shared: AtomicBool::new(false) });
        Ok(Self { scope, ..Self::new(rows, manifest, cut, archived_spans.into_inner()) })
    }

    /// Writes the rows of its stores into an empty folder, and puts them through all the checks there.
    pub fn into_files(self, dir: &Path) -> anyhow::Result<Self> {
        let Rows::Stores(stores) = &self.rows else { return Ok(self) };
        let storage = stores.open()?;
        Vec::from_iter(self.shards()).into_par_iter().try_for_each(|shard| {
            let (store, head) = open_store(&mut storage.lane(|| {}), shard)?;
            let mut writer = Writer::create(dir, shard, &head)?;
            let mut state = self.state_of(shard, store, head);
            visit_all(state.tables.unchecked_scan(), |rows| writer.add(codec::encode(&rows)))?;
            writer.finish()
        })?;
        self.manifest.write(dir)?;
        self.verified_again(dir)
    }
}

impl Stores {
    pub fn open(&self) -> anyhow::Result<Storage> {
        Ok(Storage::open(&self.dir, Default::default())?)
    }

    pub fn give(&self, data_dir: &Path, shards: &[ShardId]) -> anyhow::Result<()> {
        let is_first = !self.are_shared.swap(true, Ordering::Relaxed);
        let how = if is_first { Transplant::Share } else { Transplant::Copy };
        Ok(transplant(&self.dir, data_dir, shards, how)?)
    }
}

/// One that a replay has saved.
pub fn open_store(disk: &mut impl Disk, shard: ShardId) -> anyhow::Result<(Box<dyn Store>, Head)> {
    let Opened { store, head, .. } = disk.open(shard);
    let head = head.with_context(|| format!("the replayed rows of shard {shard} are damaged"))?;
    Ok((store, Head::decode(shard, &head)?))
}

fn visit_all(
    mut scan: Box<dyn Scan>,
    mut visit: impl FnMut(&[Row]) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    while let Some(rows) = scan.next(CHUNK_BYTES)? {
        match rows.is_empty() {
            true => std::thread::yield_now(),
            false => visit(&rows)?,
        }
    }
    Ok(())
}
