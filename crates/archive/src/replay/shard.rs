//! One shard of a replay, which applies the log and keeps its store as a replica would.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use twinrun_backup::wait_while;
use twinrun_keeper::image::{Head, Purge, Sum, apply, parse};
use twinrun_proto::disk::{Disk, LogEntry, LogId, Row, Store, StoreFork};
use twinrun_proto::effect::EffectKey;
use twinrun_proto::fault::Faults;
use twinrun_proto::view::Shape;
use twinrun_proto::{Moment, ShardId, codec};
use twinrun_replication::entry;
use twinrun_shard::split::{Charter, SplittingKey};
use twinrun_shard::{AnyStatement, Note, ShardState};

use super::{Findings, Reader};
use crate::layout::{BasePart, BaseParts, Cut};

/// Only a checkpoint frees the files that a store has merged.
const CHECKPOINT_BYTES: usize = 128 << 20;

pub struct Shard {
    pub id: ShardId,
    pub state: ShardState,
    disk: Box<dyn Disk>,
    unsaved_bytes: usize,
    /// By child. It is the last fork before a charter that the child starts from.
    pub forks: BTreeMap<ShardId, StoreFork>,
    pub charters: BTreeMap<ShardId, Charter>,
    /// `None` until they are wanted.
    pub findings: Option<Findings>,
    /// Only entries after this index count for those.
    wanted_after: u64,
    purge: Purge,
    /// A backup has its last checkpoint, so it takes no other.
    pub is_handed_over: bool,
}

/// Fails unless they are the rows of this head.
pub fn load_rows(
    reader: Reader,
    parts: BaseParts,
    head: &Head,
    disk: &mut dyn Disk,
) -> anyhow::Result<Box<dyn Store>> {
    let (mut store, mut sum) = (disk.stage(parts.shard), Sum::default());
    for (_, part) in reader.read_ahead((0..).map(|number| parts.name(number))) {
        let BasePart { chunks, is_last } = part?;
        for chunk in &chunks {
            let rows: Vec<Row> = codec::decode(chunk)?;
            sum.add_rows(&rows);
            rows.iter().for_each(|row| store.put(row.table, &row.key, Some(&row.value)));
            wait_while(disk, || store.is_congested())?;
        }
        if is_last {
            break;
        }
    }
    let shown = reader.timeline.show(&parts.name(0));
    ensure!(sum == head.sum, "the rows from {shown} on are not those that two replicas agreed on");
    Ok(store)
}

impl Shard {
    pub fn new(
        id: ShardId,
        cut: &Cut,
        disk: Box<dyn Disk>,
        store: Box<dyn Store>,
        head: Head,
    ) -> anyhow::Result<Self> {
        let shape = Shape { copies: cut.manifest.copies, shards: cut.manifest.slots.roots() };
        let state =
            ShardState::new(id, shape, store, head, Faults::new(0)).begun_from(cut.beginning);
        let (unsaved_bytes, forks, charters, findings, wanted_after, purge) = Default::default();
        let mut shard = Self {
            id,
            state,
            disk,
            unsaved_bytes,
            forks,
            charters,
            findings,
            wanted_after,
            purge,
            is_handed_over: false,
        };
        shard.checkpoint().map(|()| shard)
    }

    pub fn collect_claims(&mut self, wanted: &BTreeMap<ShardId, u64>) -> anyhow::Result<()> {
        let Some(&after) = wanted.get(&self.id) else { return Ok(()) };
        let mut findings = Findings::default();
        // A claim from before the replay began may have been held, and used since.
        if after.max(LogId::FIRST.index) < self.state.applied() {
            findings.add_open(self.state.tables.all::<EffectKey>()?);
        }
        (self.findings, self.wanted_after) = (Some(findings), after);
        Ok(())
    }

    pub fn replay(&mut self, reader: Reader, cuts: &[Cut]) -> anyhow::Result<()> {
        let (id, applied) = (self.id, self.state.applied());
        let parts = || cuts.iter().filter_map(|cut| cut.part(id));
        let segments = parts().flat_map(|it| &it.segments).filter(|it| it.last.index > applied);
        for (name, entries) in reader.read_ahead::<Vec<LogEntry>>(segments.map(|it| it.name(id))) {
            let applied = entries?.iter().try_for_each(|entry| self.apply(entry));
            applied.with_context(|| format!("cannot replay {}", reader.timeline.show(&name)))?;
            self.make_room()?;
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

    pub fn apply(&mut self, logged: &LogEntry) -> anyhow::Result<()> {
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
        let is_due = self.unsaved_bytes >= CHECKPOINT_BYTES && !self.is_handed_over;
        if is_due { self.checkpoint() } else { Ok(()) }
    }

    fn make_room(&mut self) -> anyhow::Result<()> {
        let store = &mut self.state.tables.store;
        while store.evict() {}
        wait_while(&*self.disk, || store.is_congested() && store.check().is_ok())
    }

    /// Takes the next step in purging the files of what the log has erased. Returns whether a checkpoint
    /// must follow.
    pub fn tend(&mut self, now: Moment) -> anyhow::Result<bool> {
        self.state.tables.store.check()?;
        // The fork of a split that was cancelled would keep its files for ever.
        if self.state.tables.get(&SplittingKey)?.is_none() {
            self.forks.clear();
        }
        // It keeps no log, so there is no entry to wait for.
        self.purge.poll(now, &mut self.state, &mut *self.disk, u64::MAX)?;
        Ok(self.purge.wants_checkpoint())
    }

    pub fn checkpoint(&mut self) -> anyhow::Result<()> {
        self.unsaved_bytes = 0;
        self.state.tables.let_store_expire();
        let (head, store) = (self.state.head().encode(), &mut self.state.tables.store);
        store.checkpoint(head);
        self.purge.note_checkpoint();
        wait_while(&*self.disk, || store.is_saving() && store.check().is_ok())?;
        Ok(store.check()?)
    }
}
