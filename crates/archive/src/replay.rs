//! Loads a base into scratch stores, and applies the archived log to them as a replica would.
//!
//! Entries hold the outcomes that workers agreed on, so no handler runs. Each cut's heads are proven,
//! so a replay that reaches them has the very rows that the cluster had.

mod findings;
mod shard;
mod tail;
mod workplace;

use std::collections::{BTreeMap, VecDeque};
use std::path::Path;

use anyhow::Context;
use futures_util::{StreamExt, TryStreamExt, stream};
use rayon::prelude::*;
use serde::de::DeserializeOwned;
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use twinrun_backup::{Backup, Scope, open_store, wait_while};
use twinrun_files::Scratch;
use twinrun_keeper::image::{EffectRow, Head};
use twinrun_proto::audit::AuditKey;
use twinrun_proto::disk::Disk;
use twinrun_proto::effect::EffectKey;
use twinrun_proto::proof::Proven;
use twinrun_proto::{ShardId, TimelineId};
use twinrun_storage::Storage;

pub use self::findings::{Deletions, Findings};
use self::shard::{Shard, load_rows};
pub use self::tail::effects_of_damaged_cut;
pub use self::workplace::Workplace;
use crate::layout::{Base, BaseId, BaseParts, Cut};
use crate::timeline::Timeline;

/// Shards are replayed side by side through this many cuts, and then wait for each other.
const CUTS_AT_A_TIME: u64 = 1024;
const CUTS_IN_FLIGHT: usize = 32;
/// For each shard.
const OBJECTS_IN_FLIGHT: usize = 4;

/// An archive as threads that block see it.
#[derive(Clone, Copy)]
pub struct Reader<'a> {
    pub timeline: &'a Timeline,
    pub runtime: &'a Handle,
}

impl Reader<'_> {
    fn read<T: DeserializeOwned>(self, name: &str) -> anyhow::Result<T> {
        self.runtime.block_on(self.timeline.read(name)).map_err(Unread::wrap)
    }

    /// Gives each object with its name. Other threads fetch and check the next few meanwhile.
    fn read_ahead<T: DeserializeOwned + Send + 'static>(
        self,
        names: impl Iterator<Item = String>,
    ) -> impl Iterator<Item = (String, anyhow::Result<T>)> {
        let mut unbegun = names.map(move |name| {
            let (timeline, wanted, mut task) =
                (self.timeline.clone(), name.clone(), JoinSet::new());
            task.spawn_on(async move { timeline.read(&wanted).await }, self.runtime);
            (name, task)
        });
        let mut begun = VecDeque::new();
        std::iter::from_fn(move || {
            begun.extend(unbegun.by_ref().take(OBJECTS_IN_FLIGHT - begun.len()));
            let (name, mut task) = begun.pop_front()?;
            let read = self.runtime.block_on(task.join_next())?;
            Some((name, read.expect("a read does not panic").map_err(Unread::wrap)))
        })
    }

    fn cut(self, number: u64) -> anyhow::Result<Cut> {
        self.runtime.block_on(self.timeline.cut(number)).map_err(Unread::wrap)
    }
}

/// The archive has not given an object. Unlike any other error, this leaves a replay fit to go on.
#[derive(Debug)]
pub struct Unread(anyhow::Error);

impl Unread {
    pub fn wrap(error: anyhow::Error) -> anyhow::Error {
        anyhow::Error::msg(Self(error))
    }
}

impl std::fmt::Display for Unread {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:#}", self.0)
    }
}

pub struct Replay {
    timeline: Timeline,
    runtime: Handle,
    shards: Vec<Shard>,
    /// The last cut that every shard has reached.
    cut: Cut,
    /// The shards whose claims are collected, each with the index after which they are.
    wanted: BTreeMap<ShardId, u64>,
    storage: Storage,
    /// Unless its stores are in a [`Workplace`].
    _scratch: Option<Scratch>,
}

impl Replay {
    fn new(reader: Reader, storage: Storage, shards: Vec<Shard>, cut: Cut) -> Self {
        let (timeline, runtime) = (reader.timeline.clone(), reader.runtime.clone());
        Self { timeline, runtime, shards, cut, wanted: BTreeMap::new(), storage, _scratch: None }
    }

    pub fn load(reader: Reader, base: BaseId) -> anyhow::Result<Self> {
        let scratch = Scratch::new()?;
        let replay = Self::load_into(scratch.path(), reader, base)?;
        Ok(Self { _scratch: Some(scratch), ..replay })
    }

    /// Falls back on the bases before this one in its chain. Each leads to the same proven heads.
    fn load_into(dir: &Path, reader: Reader, mut base: BaseId) -> anyhow::Result<Self> {
        let mut first_refusal = None;
        loop {
            let refusal = match Self::load_only(dir, reader, base) {
                Ok(replay) => return Ok(replay),
                Err(refusal) => refusal,
            };
            let before = reader.cut(base.after_cut);
            let Some(earlier) = before.ok().and_then(|cut| cut.chain.latest_base) else {
                return Err(first_refusal.unwrap_or(refusal));
            };
            tracing::warn!("{refusal:#}; trying the base before it");
            first_refusal.get_or_insert(refusal);
            base = earlier;
        }
    }

    /// It deletes what `dir` has.
    fn load_only(dir: &Path, reader: Reader, base: BaseId) -> anyhow::Result<Self> {
        let manifest: Base = reader.read(&base.manifest_name())?;
        let cut = reader.cut(base.after_cut)?;
        twinrun_files::if_present(dir, std::fs::remove_dir_all)?;
        let storage = Storage::open(dir, Default::default())?;
        let load = |(parts, head): (BaseParts, Head)| {
            let mut disk = Box::new(storage.lane(|| {}));
            let store = load_rows(reader, parts, &head, &mut *disk)?;
            Shard::new(parts.shard, &cut, disk, store, head)
        };
        let shards = manifest.parts(base).into_par_iter().zip(manifest.heads);
        let shards = shards.map(load).collect::<Result<_, _>>()?;
        Ok(Self::new(reader, storage, shards, cut))
    }

    /// Opens the checkpoints in `dir`, none of which is older than this cut.
    fn reopen(dir: &Path, reader: Reader, cut: Cut) -> anyhow::Result<Self> {
        let storage = Storage::open(dir, Default::default())?;
        let open = |shard| {
            let mut disk = Box::new(storage.lane(|| {}));
            let (store, head) = open_store(&mut *disk, shard)?;
            Shard::new(shard, &cut, disk, store, head)
        };
        let shards = cut.manifest.shards().map(open).collect::<Result<_, _>>()?;
        Ok(Self::new(reader, storage, shards, cut))
    }

    pub fn is_on_the_way_to(&self, timeline: TimelineId, target: &Cut) -> bool {
        self.timeline.id == timeline && target.is_reached_from(self.cut.mark())
    }

    /// Whether some shard has applied an entry that this cut lacks.
    fn has_passed(&self, cut: &Cut) -> bool {
        let has_passed =
            |it: &Shard| cut.part(it.id).is_none_or(|part| it.state.applied() > part.head.index());
        self.shards.iter().any(has_passed)
    }

    pub fn advance_to(&mut self, number: u64) -> anyhow::Result<()> {
        let (timeline, runtime) = (&self.timeline.clone(), &self.runtime.clone());
        let reader = Reader { timeline, runtime };
        while self.cut.number < number {
            let numbers = self.cut.number + 1..=number.min(self.cut.number + CUTS_AT_A_TIME);
            let reads = stream::iter(numbers).map(|it| timeline.cut(it)).buffered(CUTS_IN_FLIGHT);
            let cuts: Vec<Cut> = runtime.block_on(reads.try_collect()).map_err(Unread::wrap)?;
            let last = cuts.last().expect("the range is not empty");
            self.shards.par_iter_mut().try_for_each(|shard| shard.replay(reader, &cuts))?;
            // A child has a higher number than its parent.
            while self.shards.len() < last.parts.len() {
                self.start_child(ShardId(self.shards.len() as u16))?.replay(reader, &cuts)?;
            }
            self.cut = last.clone();
        }
        Ok(())
    }

    /// Goes on to a cut, and gives every effect that may have been sent on the way or since.
    pub fn effects_through(&mut self, number: u64) -> anyhow::Result<Findings> {
        self.effects_between(|_| Some(0), number)
    }

    /// The same for the shards to which `after` gives an index, and for what they sent after it.
    pub fn effects_between(
        &mut self,
        after: impl Fn(ShardId) -> Option<u64>,
        number: u64,
    ) -> anyhow::Result<Findings> {
        let end = self.runtime.block_on(self.timeline.cut(number))?;
        self.wanted = end.manifest.shards().filter_map(|id| Some((id, after(id)?))).collect();
        self.shards.iter_mut().try_for_each(|shard| shard.collect_claims(&self.wanted))?;
        self.advance_to(number)?;
        let mut findings = Findings::default();
        for shard in &mut self.shards {
            if let Some(of_shard) = shard.findings.take() {
                findings.merge(of_shard);
                let rows = shard.state.tables.all::<EffectKey>()?;
                findings.add_open(rows.filter(EffectRow::may_have_happened));
            }
        }
        Ok(findings)
    }

    /// The effects that the present cut has rows for.
    pub fn effects(&mut self) -> anyhow::Result<Vec<EffectRow>> {
        let mut effects = Vec::new();
        for shard in &mut self.shards {
            effects.extend(shard.state.tables.all::<EffectKey>()?);
        }
        Ok(effects)
    }

    /// Those of the present cut.
    pub fn deletions(&mut self) -> anyhow::Result<Deletions> {
        let of_shards =
            self.shards.par_iter_mut().map(|shard| shard.state.tables.deleted_entities());
        let records = of_shards.collect::<Result<Vec<_>, _>>()?.into_iter().flatten();
        let mut deletions = Deletions::default();
        for (entity, version, seal) in records {
            // A split leaves stale records in its other half.
            let latest = deletions.records.entry(entity).or_default();
            *latest = (version, seal).max(*latest);
        }
        for shard in &mut self.shards {
            let audited = shard.state.tables.all::<AuditKey>()?;
            deletions.operations.extend(audited.map(|it| it.operation.id));
        }
        Ok(deletions)
    }

    /// The present cut, which must have been saved in `dir`.
    fn backup(&mut self, dir: &Path, scope: Scope) -> anyhow::Result<Backup> {
        self.shards.iter_mut().for_each(|shard| shard.is_handed_over = true);
        let states = self.shards.iter_mut().map(|shard| &mut shard.state).collect();
        Backup::of_stores(dir, self.cut.manifest.clone(), states, scope)
    }

    fn start_child(&mut self, child: ShardId) -> anyhow::Result<&mut Shard> {
        let origin = self.shards.iter_mut().find_map(|parent| {
            let statement = parent.charters.remove(&child)?;
            // The child's digests do not depend on which of its parent's proofs it is given.
            let charter = Proven { statement, proof: parent.state.head().agreement()?.proof };
            Some((parent.forks.remove(&child)?, charter))
        });
        let (fork, charter) = origin
            .with_context(|| format!("the archived log does not show how shard {child} began"))?;
        let mut disk = Box::new(self.storage.lane(|| {}));
        let (mut staging, mut staged) = (disk.stage_fork(child, &fork), Ok(None));
        wait_while(&*disk, || {
            staged = staging.poll();
            matches!(staged, Ok(None))
        })?;
        let store = staged?.expect("the wait has ended");
        let mut shard = Shard::new(child, &self.cut, disk, store, Head::of_charter(&charter))?;
        shard.collect_claims(&self.wanted)?;
        self.shards.push(shard);
        Ok(self.shards.last_mut().expect("it was just added"))
    }
}
