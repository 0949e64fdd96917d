//! A shard's state machine: what every replica does with each log entry.
//!
//! Entries are applied as soon as they are in the log, to an overlay. Applying one gives a digest
//! that chains the whole log so far, the rows, and the entry's [statements](AnyStatement).
//! The overlay reaches the store only under an [`Agreement`] on that digest, so a store never holds
//! anything that is uncommitted, or that only its own machine computed.

mod address;
mod admitted;
mod apply;
mod arena;
mod atomic;
mod context;
pub mod directory;
mod effects;
pub mod entry;
mod faulty_store;
mod head;
pub mod history;
mod in_place;
mod keys;
mod memory_store;
pub mod migration;
mod output;
mod rejections;
mod replies;
#[cfg(test)]
mod rig;
pub mod rows;
pub mod sends;
pub mod split;
mod sum;
mod sweep;
mod tables;
#[cfg(test)]
mod tests;
mod turns;

use std::collections::VecDeque;

use apply::Cached;
use arena::with_arena;
use bumpalo::Bump;
use context::{Context, EntryInfo};
pub use effects::check_settlement;
pub use faulty_store::FaultyStore;
use head::Basis;
pub use head::Head;
use in_place::{EntryRef, ItemRef};
pub use memory_store::MemoryStore;
use output::Output;
pub use output::{Answer, AnyStatement, AttemptResult, Note};
pub use sum::Sum;
pub use tables::{Tables, WARM_KEYS, decode_state};
use twinrun_proto::disk::{Damaged, LogId, Store, StoreFork};
use twinrun_proto::effect::Salt;
use twinrun_proto::proof::Agreement;
use twinrun_proto::view::Shape;
use twinrun_proto::{Seal, ShardId};

/// An entry that is in the overlay.
pub struct Applied {
    pub index: u64,
    pub term: u64,
    chain: Seal,
    sum: Sum,
    /// It is an entry of release 0.1, and left the rows in that release's format.
    is_released: bool,
    store_work: split::StoreWork,
    /// Of each statement.
    pub seals: Vec<Seal>,
    pub statements: Vec<AnyStatement>,
    pub notes: Vec<Note>,
    /// How many items failed their checks. No healthy leader logs one that does.
    pub voided: u64,
}

impl Applied {
    pub fn digest(&self) -> Seal {
        self.chain.then(self.sum.seal())
    }
}

pub struct ShardState {
    shard: ShardId,
    shape: Shape,
    salt: Salt,
    pub tables: Tables,
    head: Head,
    /// The entries after the head, in order.
    pub pending: VecDeque<Applied>,
    cached: Cached,
    /// The latest, with the child that it is for, until it is taken.
    fork: Option<(ShardId, split::ForkId, StoreFork)>,
}

impl ShardState {
    pub fn new(shard: ShardId, shape: Shape, store: Box<dyn Store>, head: Head) -> Self {
        let mut tables = Tables::new(store, head.sum, split::Layout::unsplit(shard, shape.shards));
        tables.let_store_shed();
        let (salt, pending, cached, fork) = Default::default();
        Self { shard, shape, salt, tables, head, pending, cached, fork }
    }

    /// For a cluster whose effect keys have a salt.
    #[must_use]
    pub fn salted(self, salt: Salt) -> Self {
        Self { salt, ..self }
    }

    /// Describes the store as it is now.
    pub fn head(&self) -> &Head {
        &self.head
    }

    /// A fork of the store for a split's child, if one was made since the last call.
    pub fn take_fork(&mut self) -> Option<(ShardId, split::ForkId, StoreFork)> {
        self.fork.take()
    }

    /// The index of the last entry applied.
    pub fn applied(&self) -> u64 {
        self.head.index() + self.pending.len() as u64
    }

    /// Applies the next entry. Only a leader needs its statements; the others keep their seals.
    /// After an error, the whole state must be replaced.
    pub fn apply(
        &mut self,
        (id, seal): (LogId, Seal),
        data: &[u8],
        is_leader: bool,
    ) -> Result<&Applied, Damaged> {
        assert_eq!(id.index, self.applied() + 1, "entries are applied in order");
        let applied = match migration::is_released_entry(data) {
            true => self.replay(id, seal, data)?,
            false => with_arena(|arena| {
                let entry = EntryRef::decode(id.index, data, self.tables.hasher(), arena)?;
                self.apply_current(id, seal, entry, arena, is_leader)
            })?,
        };
        Ok(self.pending.push_back_mut(applied))
    }

    /// Stores every entry up to the agreed one, and returns that one. Fails if this replica reached
    /// another digest there, for then it stands alone against the other two.
    pub fn agree(&mut self, agreement: Agreement) -> Result<Option<Applied>, Damaged> {
        let Agreement { digest, proof } = agreement;
        match proof.proves(self.shard, digest) {
            true => self.store_through(proof.place.index, digest, Basis::Proven(proof)),
            false => Ok(None),
        }
    }

    /// Undoes the entries after `index`, but none that is agreed.
    pub fn roll_back(&mut self, index: u64) {
        if index < self.applied() {
            self.pending.truncate(index.saturating_sub(self.head.index()) as usize);
            let sum = self.pending.back().map_or(self.head.sum, |applied| applied.sum);
            self.tables.roll_back(self.applied(), sum);
            self.cached = Cached::default();
        }
    }

    fn apply_current<'e>(
        &'e mut self,
        LogId { index, term }: LogId,
        seal: Seal,
        EntryRef { version, at, items }: EntryRef<'e>,
        arena: &'e Bump,
        is_leader: bool,
    ) -> Result<Applied, Damaged> {
        let Self { shard, shape, salt, .. } = *self;
        let before = self.digest();
        self.tables.begin_entry(index);
        if matches!(self.head.basis, Basis::Forked(_)) && self.pending.is_empty() {
            split::leave_parent(&mut self.tables)?;
        } else if !self.is_converted() {
            migration::convert_in_place(shard, &mut self.tables)?;
        }
        let entry = EntryInfo { shard, shape, salt, index, version, at };
        let output = Output::new(is_leader, items.iter().map(ItemRef::likely_statements).sum());
        let mut cx = Context::new(entry, &mut self.tables, output)?;
        let voided = apply::apply(&mut cx, &mut self.cached, arena, items)?;

        let (sum, (seals, statements, notes)) = (cx.tables.sum, cx.output.into_parts());
        let (chain, is_released) = (before.then(seal).then(Seal::of(&(&seals, voided))), false);
        let store_work = std::mem::take(&mut self.cached.split.store_work);
        Ok(Applied {
            index,
            term,
            chain,
            sum,
            is_released,
            store_work,
            seals,
            statements,
            notes,
            voided,
        })
    }

    fn store_through(
        &mut self,
        index: u64,
        digest: Seal,
        basis: Basis,
    ) -> Result<Option<Applied>, Damaged> {
        if index <= self.head.index() || index > self.applied() {
            return Ok(None);
        }
        let count = (index - self.head.index()) as usize;
        let ours = &self.pending[count - 1];
        if ours.digest() != digest {
            return Err(Damaged(format!(
                "both other replicas disagree with this one at entry {index}"
            )));
        }
        // The head's basis tells the format of the rows, so the two must match.
        if ours.is_released != matches!(basis, Basis::Released(_)) {
            return Ok(None);
        }
        for Applied { index, sum, store_work, .. } in self.pending.range(..count) {
            if let Some((child, id)) = store_work.fork {
                self.tables.store_through(index - 1, id.sum);
                self.fork = Some((child, id, self.tables.store.fork()));
            }
            if store_work.sheds {
                self.tables.store_through(*index, *sum);
                self.tables.let_store_shed();
                tracing::info!(shard = %self.shard, "a replica sheds the other half of a split");
            }
        }
        let agreed = self.pending.drain(..count).next_back().expect("at least one is pending");
        self.tables.store_through(index, agreed.sum);
        self.head = Head { chain: agreed.chain, sum: agreed.sum, basis };
        Ok(Some(agreed))
    }

    /// Of the last entry applied.
    fn digest(&self) -> Seal {
        self.pending.back().map_or(self.head.digest(), Applied::digest)
    }

    /// Whether any entry of the current format has been applied.
    fn is_converted(&self) -> bool {
        let is_stored = matches!(self.head.basis, Basis::Proven(_) | Basis::Forked(_));
        self.pending.back().map_or(is_stored, |last| !last.is_released)
    }
}
