//! Loads a base into scratch stores, and applies the archived log to them as a replica would.
//!
//! Entries hold the outcomes that workers agreed on, so no handler runs. Each cut's heads are proven,
//! so a replay that reaches them has the very rows that the cluster had.

mod findings;
mod tail;

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use rayon::prelude::*;
use tokio::runtime::Runtime;
use twinrun_backup::{Backup, RowSink, Writer, wait_while};
use twinrun_files::Scratch;
use twinrun_keeper::image::{EffectRow, Head, apply, parse};
use twinrun_proto::audit::AuditKey;
use twinrun_proto::disk::{Disk, LogEntry, LogId, Row, Store, StoreFork};
use twinrun_proto::effect::EffectKey;
use twinrun_proto::fault::Faults;
use twinrun_proto::proof::Proven;
use twinrun_proto::view::Shape;
use twinrun_proto::{ShardId, codec};
use twinrun_replication::entry;
use twinrun_shard::split::Charter;
use twinrun_shard::{AnyStatement, Note, ShardState};
use twinrun_storage::Storage;

pub use self::findings::{Deletions, Findings};
pub use self::tail::effects_of_damaged_cut;
use crate::layout::{Base, BaseId, BasePart, Cut};
use crate::timeline::Timeline;

/// Shards are replayed side by side through this many cuts, and then wait for each other.
const CUTS_AT_A_TIME: u64 = 1024;
const CUTS_IN_FLIGHT: usize = 32;
const SEGMENTS_IN_FLIGHT: usize = 4;
/// A store keeps its changes in memory until a checkpoint.
const CHECKPOINT_BYTES: usize = 128 << 20;
const CHUNK_BYTES: usize = 128 << 10;

/// An archive as threads that block see it.
#[derive(Clone, Copy)]
pub struct Reader<'a> {
    pub timeline: &'a Timeline,
    pub runtime: &'a Runtime,
}

pub struct Replay<'a> {
    reader: Reader<'a>,
    shards: Vec<Shard>,
    /// The last cut that has been replayed.
    cut: Cut,
    /// The shards whose claims are collected, each with the index after which they are.
    wanted: BTreeMap<ShardId, u64>,
    storage: Storage,
    _scratch: Scratch,
}

struct Shard {
    id: ShardId,
    state: ShardState,
    disk: Box<dyn Disk>,
    unsaved_bytes: usize,
    /// By child. It is the last fork before a charter that the child starts from.
    forks: BTreeMap<ShardId, StoreFork>,
    charters: BTreeMap<ShardId, Charter>,
    /// `None` until they are wanted.
    findings: Option<Findings>,
    /// Only entries after this index count for those.
    wanted_after: u64,
}

impl<'a> Replay<'a> {
    fn load_only(reader: Reader<'a>, base: BaseId) -> anyhow::Result<Self> {
        let Reader { timeline, runtime } = reader;
        let Base { heads } = runtime.block_on(timeline.read(&base.manifest_name()))?;
        let cut = runtime.block_on(timeline.cut(base.after_cut))?;
        let scratch = Scratch::new()?;
        let storage = Storage::open(scratch.path(), Default::default())?;
        let load = |(shard, head): (usize, Head)| {
            let (shard, mut disk) = (ShardId(shard as u16), Box::new(storage.lane(|| {})));
            let store = load_rows(reader, base, shard, &mut *disk)?;
            Shard::new(shard, &cut, disk, store, head)
        };
        let shards = heads.into_par_iter().enumerate().map(load).collect::<Result<_, _>>()?;
        Ok(Self { reader, shards, cut, wanted: BTreeMap::new(), storage, _scratch: scratch })
    }

    /// Falls back on the bases before this one in its chain. Each leads to the same proven heads.
    pub fn load(reader: Reader<'a>, mut base: BaseId) -> anyhow::Result<Self> {
        let mut first_refusal = None;
        loop {
            let refusal = match Self::load_only(reader, base) {
                Ok(replay) => return Ok(replay),
                Err(refusal) => refusal,
            };
            let before = reader.runtime.block_on(reader.timeline.cut(base.after_cut));
            let Some(earlier) = before.ok().and_then(|cut| cut.chain.latest_base) else {
                return Err(first_refusal.unwrap_or(refusal));
            };
            tracing::warn!("{refusal:#}; trying the base before it");
            first_refusal.get_or_insert(refusal);
            base = earlier;
        }
    }

    pub fn advance_to(&mut self, number: u64) -> anyhow::Result<()> {
        let reader @ Reader { timeline, runtime } = self.reader;
        while self.cut.number < number {
            let numbers = self.cut.number + 1..=number.min(self.cut.number + CUTS_AT_A_TIME);
            let reads = stream::iter(numbers).map(|it| timeline.cut(it)).buffered(CUTS_IN_FLIGHT);
            let cuts: Vec<Cut> = runtime.block_on(reads.try_collect())?;
            self.cut = cuts.last().expect("the range is not empty").clone();
            self.shards.par_iter_mut().try_for_each(|shard| shard.replay(reader, &cuts))?;
            // A child has a higher number than its parent.
            while self.shards.len() < self.cut.parts.len() {
                let mut child = self.start_child(ShardId(self.shards.len() as u16))?;
                child.replay(reader, &cuts)?;
                self.shards.push(child);
            }
        }
        Ok(())
    }

    /// Goes on to a cut, and gives every effect that may have been sent on the way or since.
    pub fn effects_through(self, number: u64) -> anyhow::Result<Findings> {
        self.effects_between(|_| Some(0), number)
    }

    /// The same for the shards to which `after` gives an index, and for what they sent after it.
    pub fn effects_between(
        mut self,
        after: impl Fn(ShardId) -> Option<u64>,
        number: u64,
    ) -> anyhow::Result<Findings> {
        let end = self.reader.runtime.block_on(self.reader.timeline.cut(number))?;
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

    /// Writes the present cut into an empty folder, and puts it through all the checks of a backup.
    pub fn save(&mut self, dir: &Path) -> anyhow::Result<Backup> {
        self.shards.par_iter_mut().try_for_each(|shard| shard.save(dir))?;
        self.cut.manifest.write(dir)?;
        Backup::open(dir)
    }

    fn start_child(&mut self, child: ShardId) -> anyhow::Result<Shard> {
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
        Ok(shard)
    }
}

fn load_rows(
    Reader { timeline, runtime }: Reader,
    base: BaseId,
    shard: ShardId,
    disk: &mut dyn Disk,
) -> anyhow::Result<Box<dyn Store>> {
    let mut store = disk.stage(shard);
    for number in 0.. {
        let part: BasePart = runtime.block_on(timeline.read(&base.part_name(shard, number)))?;
        for chunk in &part.chunks {
            let rows: Vec<Row> = codec::decode(chunk)?;
            rows.iter().for_each(|row| store.put(row.table, &row.key, Some(&row.value)));
            wait_while(disk, || store.is_congested())?;
        }
        if part.is_last {
            break;
        }
    }
    Ok(store)
}

impl Shard {
    fn new(
        id: ShardId,
        cut: &Cut,
        disk: Box<dyn Disk>,
        store: Box<dyn Store>,
        head: Head,
    ) -> anyhow::Result<Self> {
        let shape = Shape { copies: cut.manifest.copies, shards: cut.manifest.slots.roots() };
        let state =
            ShardState::new(id, shape, store, head, Faults::new(0)).begun_from(cut.beginning);
        let (unsaved_bytes, forks, charters, findings, wanted_after) = Default::default();
        let mut shard =
            Self { id, state, disk, unsaved_bytes, forks, charters, findings, wanted_after };
        shard.checkpoint().map(|()| shard)
    }

    fn collect_claims(&mut self, wanted: &BTreeMap<ShardId, u64>) -> anyhow::Result<()> {
        let Some(&after) = wanted.get(&self.id) else { return Ok(()) };
        let mut findings = Findings::default();
        // A claim from before the replay began may have been held, and used since.
        if after.max(LogId::FIRST.index) < self.state.applied() {
            findings.add_open(self.state.tables.all::<EffectKey>()?);
        }
        (self.findings, self.wanted_after) = (Some(findings), after);
        Ok(())
    }

    fn replay(&mut self, Reader { timeline, runtime }: Reader, cuts: &[Cut]) -> anyhow::Result<()> {
        let (id, applied) = (self.id, self.state.applied());
        let parts = || cuts.iter().filter_map(|cut| cut.part(id));
        let segments = parts().flat_map(|it| &it.segments).filter(|it| it.last.index > applied);
        let read = async |name: String| (timeline.read::<Vec<LogEntry>>(&name).await, name);
        let mut reads =
            stream::iter(segments).map(|it| read(it.name(id))).buffered(SEGMENTS_IN_FLIGHT);
        while let Some((entries, name)) = runtime.block_on(reads.next()) {
            let applied = entries?.iter().try_for_each(|entry| self.apply(entry));
            applied.with_context(|| format!("cannot replay {}", timeline.show(&name)))?;
        }
        // The base may be ahead of these cuts.
        let head = parts().next_back().map(|it| it.head).filter(|it| it.index() > applied);
        if let Some(agreement) = head.and_then(|it| it.agreement()) {
            self.state.agree(agreement).with_context(|| format!("cannot replay shard {id}"))?;
            let reached = self.state.head().agreement().map(|it| it.digest);
            ensure!(reached == Some(agreement.digest), "the log of shard {id} ends before its cut");
        }
        Ok(())
    }

    fn apply(&mut self, logged: &LogEntry) -> anyhow::Result<()> {
        if logged.index <= self.state.applied() {
            return Ok(());
        }
        ensure!(logged.index == self.state.applied() + 1, "the entries before it are missing");
        let mut claims = Vec::new();
        let applied = apply(&mut self.state, entry::id(logged), parse(logged)?, true)?;
        for statement in &applied.statements {
            match statement {
                AnyStatement::Charter(it) => {
                    drop(self.charters.insert(it.child, Charter::clone(it)))
                }
                AnyStatement::Claim(claim) => claims.push(claim.key),
                _ => {}
            }
        }
        if let Some(findings) = &mut self.findings
            && logged.index > self.wanted_after
        {
            for note in &applied.notes {
                if let Note::Deleted(entity, cause) = note {
                    findings.add_deletion(entity.clone(), cause.clone());
                }
            }
            for key in claims {
                // The same entry may hand the effect's slot to a child, which hides its row from `get`.
                let tables = &mut self.state.tables;
                let row = tables.get(&key)?.or(tables.get_agreed(&key)?);
                findings.add_claimed(row.with_context(|| format!("the effect {key} has no row"))?);
            }
        }
        self.forks.extend(self.state.take_fork().map(|(child, _, fork)| (child, fork)));
        self.unsaved_bytes += logged.data.len();
        if self.unsaved_bytes >= CHECKPOINT_BYTES { self.checkpoint() } else { Ok(()) }
    }

    fn checkpoint(&mut self) -> anyhow::Result<()> {
        self.unsaved_bytes = 0;
        self.state.tables.let_store_expire();
        let (head, store) = (self.state.head().encode(), &mut self.state.tables.store);
        store.checkpoint(head);
        wait_while(&*self.disk, || store.is_saving() && store.check().is_ok())?;
        Ok(store.check()?)
    }

    fn save(&mut self, dir: &Path) -> anyhow::Result<()> {
        let mut writer = Writer::create(dir, self.id, self.state.head())?;
        let mut scan = self.state.tables.unchecked_scan();
        while let Some(rows) = scan.next(CHUNK_BYTES)? {
            match rows.is_empty() {
                true => std::thread::yield_now(),
                false => writer.add(codec::encode(&rows))?,
            }
        }
        writer.finish()
    }
}
