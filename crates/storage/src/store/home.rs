//! A shard's folder: its runs, and the manifest that says which of them are its checkpoint.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinrun_proto::ShardId;
use twinrun_proto::disk::{Damaged, Hasher, Table};

use super::bundle::{Bundle, Footprint};
use super::disk_locator::{DiskLocator, DiskLocatorInfo};
use super::index_cache::IndexCache;
use super::layers::{Layer, Layers, PerTable, has_locators};
use super::merge::Source;
use super::recycler::Recycler;
use super::run::{self, Run, RunFile, RunInfo};
use super::tables::Tables;
use crate::budget::Share;
use crate::damage;
use crate::directory::{FORMAT, OLDEST_FORMAT, numbered_file, numbered_files};
use crate::frame::{self, FramePosition};
use crate::volume::{self, Closed, Volume, sync_all};

pub const MANIFEST: &str = "manifest";
/// Joining holds its parts and its result at once, and all shards load together. So the rest is
/// left to the bundler, which takes one shard at a time.
const RUNS_JOINED_AT_THE_START: usize = if cfg!(test) { 3 } else { 16 };

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    format: u32,
    hasher: Hasher,
    head: Bytes,
    /// For each table, oldest first.
    runs: PerTable<Vec<RunInfo>>,
    /// The salt of each run that was linked from another shard's folder, by its ID in this one.
    salts: BTreeMap<u64, u64>,
    /// Of the oldest runs of [`Table::Ids`].
    pub disk_locator: Option<DiskLocatorInfo>,
}

impl Manifest {
    /// The shard is the salt, so a manifest is valid in its own folder only.
    fn place(shard: ShardId) -> FramePosition {
        FramePosition { salt: shard.0.into(), offset: 0 }
    }

    fn salt_of(&self, run: u64) -> u64 {
        self.salts.get(&run).copied().unwrap_or(run)
    }

    fn file_ids(&self) -> impl Iterator<Item = u64> {
        self.runs.iter().flatten().map(|run| run.id).chain(self.disk_locator.map(|it| it.id))
    }

    pub fn parse(bytes: &[u8], shard: ShardId) -> Option<Self> {
        // Format 2 ends before the list of history runs, and formats 3 to 5 before that of dated
        // IDs. A zero is an empty list, or no locator.
        let body = [frame::parse(bytes, Self::place(shard))?, &[0; 4]].concat();
        match postcard::from_bytes(&body).ok()? {
            FORMAT => postcard::from_bytes(&body).ok(),
            OLDEST_FORMAT..FORMAT => Self::parse_older(&body),
            _ => None,
        }
    }

    /// Formats up to 7 have no ordered tables.
    fn parse_older(body: &[u8]) -> Option<Self> {
        let (format, hasher, head, runs, salts, disk_locator) = postcard::from_bytes(body).ok()?;
        let runs: [Vec<RunInfo>; Table::Ordered as usize] = runs;
        let runs = Table::ALL.map(|table| runs.get(table as usize).cloned().unwrap_or_default());
        Some(Self { format, hasher, head, runs, salts, disk_locator })
    }
}

/// A store's content, ready for a lane.
pub struct Loaded {
    pub layers: Arc<Layers>,
    pub tables: Tables,
    pub head: Option<Bytes>,
    /// `None` if nothing was loaded.
    pub share: Option<Share>,
}

impl Loaded {
    pub fn empty(shard: ShardId) -> Self {
        let hasher = Hasher { seed: rand::random() };
        let layers = Arc::new(Layers::new(shard, hasher, Default::default()));
        Self { layers, tables: Tables::new(hasher), head: None, share: None }
    }

    fn of(layers: Layers, head: Option<Bytes>, cache: &IndexCache) -> Result<Self, Damaged> {
        let layers = Arc::new(layers);
        cache.track(&layers);
        let mut share = Share::of(&cache.budget);
        Ok(Self { tables: Tables::load(&layers, &mut share)?, layers, head, share: Some(share) })
    }
}

pub struct Home {
    shard: ShardId,
    dir: PathBuf,
    manifest: Option<Manifest>,
    /// Kept until the next checkpoint. If the manifest is damaged, these are all the runs.
    files: Vec<Arc<RunFile>>,
}

pub fn folder(stores: &Path, shard: ShardId) -> PathBuf {
    stores.join(shard.0.to_string())
}

impl Home {
    pub fn new(stores: &Path, shard: ShardId) -> Self {
        Self { shard, dir: folder(stores, shard), manifest: None, files: Vec::new() }
    }

    fn manifest_file(&self) -> PathBuf {
        self.dir.join(MANIFEST)
    }

    /// Reads the manifest and opens its runs. Also returns the runs that no checkpoint came to include.
    pub fn read(
        stores: &Path,
        shard: ShardId,
        recycler: &Arc<Recycler>,
    ) -> io::Result<(Self, Vec<PathBuf>)> {
        let (mut home, mut unused) = (Self::new(stores, shard), Vec::new());
        // A process that was killed may not have synced the rename of its last manifest.
        volume::sync_folder(&home.dir)?;
        let bytes = twinrun_files::read(&home.manifest_file())?;
        let is_missing = bytes.is_none();
        home.manifest = bytes.and_then(|bytes| Manifest::parse(&bytes, shard));
        let ids = numbered_files(&home.dir, run::EXTENSION)?;
        // A store has none until its first checkpoint, although it may already have spilled runs.
        if home.manifest.is_none() && !is_missing {
            let path = home.manifest_file();
            damage::report!(?path, "the manifest is damaged; the store starts empty");
        }
        for id in ids {
            let is_needed = match &home.manifest {
                Some(manifest) => manifest.file_ids().any(|it| it == id),
                None => !is_missing,
            };
            if is_needed {
                let salt = home.manifest.as_ref().map_or(id, |it| it.salt_of(id));
                home.files.push(Arc::new(RunFile::open_saved(&home.dir, id, salt, recycler)?));
            } else {
                unused.push(numbered_file(&home.dir, id, run::EXTENSION));
            }
        }
        Ok((home, unused))
    }

    /// A shard that has been removed leaves such a folder.
    pub fn is_empty(&self) -> bool {
        self.manifest.is_none() && self.files.is_empty()
    }

    /// Has the runs' own locators loaded in place of the one on the disk.
    pub fn forget_disk_locator(&mut self) {
        self.manifest.iter_mut().for_each(|manifest| manifest.disk_locator = None);
    }

    /// Those of the checkpoint's runs that the cache must find room for.
    pub fn footprints(&self) -> impl Iterator<Item = Footprint> {
        let tables = self.manifest.iter().flat_map(|it| Table::ALL.into_iter().zip(&it.runs));
        let searched = tables.filter(|(table, _)| has_locators(*table));
        let located = self.manifest.as_ref().and_then(|it| it.disk_locator).map_or(0, |it| it.runs);
        searched.flat_map(move |(table, runs)| {
            let of_run =
                move |(at, run)| Footprint::of_stored(run, table == Table::Ids && at < located);
            runs.iter().enumerate().map(of_run)
        })
    }

    /// The saved checkpoint, or an empty store if there is none or it is damaged.
    pub fn load(&self, cache: &IndexCache) -> Loaded {
        let Some(manifest) = &self.manifest else { return Loaded::empty(self.shard) };
        self.load_intact(manifest, cache).unwrap_or_else(|damage| {
            damage::report!(shard = self.shard.0, %damage, "the store starts empty");
            Loaded::empty(self.shard)
        })
    }

    /// A store with the rows of another's layers, whose runs it links into this folder.
    pub fn load_linked(
        &self,
        hasher: Hasher,
        theirs: &PerTable<Vec<Layer>>,
        volume: &Volume,
        recycler: &Arc<Recycler>,
        cache: &IndexCache,
    ) -> Result<Loaded, Damaged> {
        let mut tables: PerTable<Vec<Layer>> = Default::default();
        for ((table, ours), theirs) in Table::ALL.into_iter().zip(&mut tables).zip(theirs) {
            let (mut runs, mut frozen) = (Vec::new(), Vec::new());
            for source in Layer::sources(theirs) {
                match source {
                    Source::Run(run) => {
                        let file = Arc::new(run.file.link_into(&self.dir, volume, recycler)?);
                        runs.push((RunInfo { id: file.id, ..run.info.clone() }, file));
                    }
                    Source::Frozen(changes) => frozen.push(Layer::Frozen(changes)),
                }
            }
            let link = |it: &DiskLocator| {
                let file = it.file.link_into(&self.dir, volume, recycler).ok()?;
                Some(DiskLocator::open(Arc::new(file), it.info))
            };
            let locator = Layer::disk_locator(theirs).and_then(link);
            *ours = [open_runs(table, &runs, locator, cache)?, frozen].concat();
        }
        Loaded::of(Layers::new(self.shard, hasher, tables), None, cache)
    }

    fn load_intact(&self, manifest: &Manifest, cache: &IndexCache) -> Result<Loaded, Damaged> {
        let mut tables: PerTable<Vec<Layer>> = Default::default();
        for ((table, layers), runs) in Table::ALL.into_iter().zip(&mut tables).zip(&manifest.runs) {
            let runs = runs.iter().map(|info| Ok((info.clone(), self.file_of(info.id)?)));
            // A locator that is missing is written again from its runs.
            let locator = manifest.disk_locator.filter(|_| table == Table::Ids);
            let locator =
                locator.and_then(|it| Some(DiskLocator::open(self.file_of(it.id).ok()?, it)));
            *layers = open_runs(table, &runs.collect::<Result<Vec<_>, _>>()?, locator, cache)?;
        }
        let head = Some(manifest.head.clone());
        Loaded::of(Layers::new(self.shard, manifest.hasher, tables), head, cache)
    }

    fn file_of(&self, id: u64) -> Result<Arc<RunFile>, Damaged> {
        let file = self.files.iter().find(|file| file.id == id);
        let missing = || Damaged(format!("{:?} lacks run {id:016x}", self.dir));
        file.cloned().ok_or_else(missing)
    }

    /// The first of the checkpoint's files that a restart could not open. A scan reads only the runs'
    /// blocks, through files that are already open.
    pub fn damaged_file(&self) -> io::Result<Option<PathBuf>> {
        let Some(manifest) = &self.manifest else { return Ok(None) };
        let path = self.manifest_file();
        let bytes = volume::reread(&path, |length| 0..length)?;
        if bytes.and_then(|bytes| Manifest::parse(&bytes, self.shard)).is_none() {
            return Ok(Some(path));
        }
        for RunInfo { id, footer, .. } in manifest.runs.iter().flatten() {
            let path = numbered_file(&self.dir, *id, run::EXTENSION);
            let place = FramePosition { salt: manifest.salt_of(*id), offset: footer.start };
            if volume::reread(&path, |_| footer.clone())?
                .is_none_or(|it| frame::parse(&it, place).is_none())
            {
                return Ok(Some(path));
            }
        }
        Ok(None)
    }

    /// Creates the folder if this is the shard's first file.
    pub fn prepare(&self, volume: &Volume) -> Result<&Path, Closed> {
        volume.retry("create a shard's folder", || {
            if !twinrun_files::exists(&self.dir)? {
                let parent = File::open(self.dir.parent().expect("a folder is inside `stores`"))?;
                volume::create_folder(&self.dir)?;
                sync_all(&parent);
            }
            Ok(self.dir.as_path())
        })
    }

    /// Makes the runs that `layers` has now the shard's checkpoint.
    pub fn save(&mut self, volume: &Volume, layers: &Layers, head: Bytes) -> Result<(), Closed> {
        let runs = Table::ALL.map(|table| layers.runs(table));
        let infos = runs.each_ref().map(|runs| runs.iter().map(|run| run.info.clone()).collect());
        let ids = layers.of(Table::Ids);
        let locator = Layer::disk_locator(&ids);
        let files = runs.iter().flatten().map(|run| &run.file).chain(locator.map(|it| &it.file));
        let files = Vec::from_iter(files.cloned());
        let linked = files.iter().filter(|file| file.id != file.salt);
        let salts = linked.map(|file| (file.id, file.salt)).collect();
        let (hasher, disk_locator) = (layers.hasher, locator.map(|it| it.info));
        let manifest = Manifest { format: FORMAT, hasher, head, runs: infos, salts, disk_locator };
        let mut bytes = Vec::new();
        frame::append(&mut bytes, Manifest::place(self.shard), &manifest, &[]);

        let draft = self.prepare(volume)?.join("manifest.new");
        volume.retry("write a checkpoint", || {
            let dir = twinrun_files::access(&self.dir, File::open)?;
            let file = volume::create(&draft)?;
            volume.write(&file, &bytes, 0)?;
            sync_all(&file);
            // The runs' names must be durable before a manifest that lists them is.
            sync_all(&dir);
            fs::rename(&draft, self.manifest_file())?;
            sync_all(&dir);
            Ok(())
        })?;
        self.manifest = Some(manifest);
        self.keep_only(files);
        Ok(())
    }

    /// Deletes the checkpoint. The empty folder stays, for a store that may still be writing.
    pub fn clear(&mut self, volume: &Volume) -> Result<(), Closed> {
        volume.retry("delete a checkpoint", || {
            if twinrun_files::exists(&self.manifest_file())? {
                let dir = twinrun_files::access(&self.dir, File::open)?;
                fs::remove_file(self.manifest_file())?;
                sync_all(&dir);
            }
            Ok(())
        })?;
        self.manifest = None;
        self.keep_only(Vec::new());
        Ok(())
    }

    fn keep_only(&mut self, files: Vec<Arc<RunFile>>) {
        self.files.iter().for_each(|file| file.set_saved(false));
        files.iter().for_each(|file| file.set_saved(true));
        self.files = files;
    }
}

/// The layers of a table that has these runs, oldest first.
fn open_runs(
    table: Table,
    runs: &[(RunInfo, Arc<RunFile>)],
    locator: Option<DiskLocator>,
    cache: &IndexCache,
) -> Result<Vec<Layer>, Damaged> {
    let open = |(info, file): &(RunInfo, Arc<RunFile>)| {
        let _turn = cache.loading_turn(info.footer.end - info.footer.start);
        Ok(Arc::new(cache.admit(table, Run::open(file.clone(), info.clone())?)))
    };
    let mut layers = Vec::new();
    let (located, others) = runs.split_at(locator.as_ref().map_or(0, |it| it.info.runs));
    if let Some(locator) = locator {
        let runs = located.iter().map(|run| Ok(open(run)?.runs[0].clone()));
        let bundle = Bundle::located_on_disk(runs.collect::<Result<_, Damaged>>()?, locator);
        layers.push(Layer::Saved(Arc::new(cache.admit(table, bundle))));
    }
    for some in others.chunks(RUNS_JOINED_AT_THE_START) {
        let bundles = some.iter().map(open).collect::<Result<Vec<_>, Damaged>>()?;
        // Only the bundler knows which runs with dates belong together.
        for alike in bundles.chunk_by(|a, b| a.is_spilled() && b.is_spilled() && b.dates.is_none())
        {
            layers.push(Layer::Saved(match alike {
                [alone] => alone.clone(),
                several => Arc::new(Bundle::join(several)),
            }));
        }
    }
    Ok(layers)
}
