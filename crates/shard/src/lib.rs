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
mod audit;
mod census;
mod context;
pub mod deletion;
mod denials;
pub mod directory;
mod effects;
pub mod entry;
pub mod fences;
mod forced_elections;
mod head;
pub mod history;
mod in_place;
pub mod indexes;
mod interventions;
mod keys;
mod last_cut;
mod lists;
mod lookahead;
mod lost_keys;
mod lost_time;
pub mod migration;
mod names;
mod output;
mod policies;
mod rejections;
mod reruns;
#[cfg(test)]
mod rig;
pub mod rows;
pub mod sample;
mod selection;
pub mod sends;
pub mod shared;
pub mod split;
mod sum;
mod tables;
mod tally;
#[cfg(test)]
mod tests;
mod turns;

use std::collections::VecDeque;

use apply::Cached;
use arena::with_arena;
pub use atomic::search as call_search;
use bumpalo::Bump;
use context::{Context, EntryInfo};
pub use effects::{check_closing, check_settlement};
use head::Basis;
pub use head::Head;
use in_place::{Decoded, EntryRef, ItemRef};
pub use keys::{floor_after_restore, paddings_of};
pub use lookahead::Lookahead;
pub use names::NamesCheck;
use output::Output;
pub use output::{Answer, AnyStatement, AttemptResult, Denial, Lost, Note};
pub use sum::Sum;
pub use tables::{
    Addressee, AwaitingStates, FoundBase, Portion, RangeFetch, Tables, WARM_KEYS, decode_state,
    due_buckets, stored_bytes,
};
pub use tally::{Tally, TermEnds};
use twinrun_proto::disk::{Damaged, LogId, Store, StoreFork};
use twinrun_proto::effect::Salt;
use twinrun_proto::fault::Faults;
use twinrun_proto::proof::Agreement;
use twinrun_proto::timeline::Beginning;
use twinrun_proto::version::Versions;
use twinrun_proto::view::Shape;
use twinrun_proto::{Seal, ShardId};
use twinrun_released as released;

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
    pub denied: Vec<Denial>,
    /// How many items failed their checks. No healthy leader logs one that does.
    pub voided: u64,
    tally: Tally,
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
    is_restored: bool,
    pub tables: Tables,
    pub lookahead: Lookahead,
    head: Head,
    /// The entries after the head, in order.
    pub pending: VecDeque<Applied>,
    /// Of the entries that this replica has just logged as the leader, in order.
    pub proposed: VecDeque<entry::Unpacked>,
    cached: Cached,
    counting: tally::Counting,
    /// The latest, with the child that it is for, until it is taken.
    fork: Option<(ShardId, split::ForkId, StoreFork)>,
}

impl ShardState {
    pub fn new(
        shard: ShardId,
        shape: Shape,
        store: Box<dyn Store>,
        head: Head,
        faults: Faults,
    ) -> Self {
        let mut tables =
            Tables::new(store, head.sum, split::Layout::unsplit(shard, shape.shards), faults);
        tables.let_store_shed();
        tables.let_store_expire();
        let (salt, is_restored, pending, cached, counting, fork) = Default::default();
        Self {
            shard,
            shape,
            salt,
            is_restored,
            tables,
            lookahead: Lookahead::default(),
            head,
            pending,
            proposed: VecDeque::new(),
            cached,
            counting,
            fork,
        }
    }

    /// How the cluster began decides its effects' keys, and whether another cluster has used them.
    #[must_use]
    pub fn begun_from(self, beginning: Beginning) -> Self {
        let salt = beginning.salt().unwrap_or_default();
        Self { salt, is_restored: beginning.is_backup(), ..self }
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
        let (own, hasher) = (self.proposed.pop_front(), self.tables.hasher());
        let applied = with_arena(|arena| {
            let decoded = match Decoded::read_with(own.as_ref(), id.index, data, hasher, arena) {
                Ok(decoded) => decoded,
                Err(damage) => return self.apply_unreadable((id, seal), data, damage, arena),
            };
            match decoded {
                Decoded::Current(entry) => self.apply_current(id, seal, entry, arena, is_leader),
                Decoded::Released(entry) if !self.is_converted() => self.replay(id, seal, entry),
                Decoded::Released(_) => {
                    Err(Damaged(format!("log entry {} is older than the one before it", id.index)))
                }
            }
        })?;
        Ok(self.pending.push_back_mut(applied))
    }

    /// The same, but it never waits for a state to be read from the disk. An entry that meets a cold one is
    /// undone and gives `None`, and the [`Lookahead`] holds it back until that state has come.
    pub fn try_apply(
        &mut self,
        (id, seal): (LogId, Seal),
        data: &[u8],
        is_leader: bool,
    ) -> Result<Option<&Applied>, Damaged> {
        self.tables.missed = Some(Default::default());
        let result = self.apply((id, seal), data, is_leader).map(drop);
        let Some(missed) = self.tables.missed.take().filter(|it| !it.is_empty()) else {
            return result.map(|()| self.pending.back());
        };
        self.undo_after(id.index - 1);
        self.lookahead.fetch_missed(&mut self.tables, (id.index, data), &missed)?;
        Ok(None)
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

    /// Has the endings in this term's entries counted once they are stored, even if that is under a later
    /// leader. A term has one leader, so no ending is counted on two keepers.
    pub fn note_leading(&mut self, term: u64) {
        self.counting.note_leading(term);
    }

    pub fn take_tally(&mut self) -> Tally {
        std::mem::take(&mut self.counting.untaken)
    }

    pub fn term_ends(&self) -> &TermEnds {
        &self.counting.term_ends
    }

    /// Before this state is given up: counts those of its pending entries that a peer has stored.
    pub fn count_as_stored_by(&mut self, peer: TermEnds) {
        self.counting.note_stored_elsewhere(self.pending.iter(), peer);
    }

    /// Gives way to a peer's snapshot, and goes on counting.
    pub fn replace(&mut self, snapshot: Self, peer: TermEnds) {
        self.count_as_stored_by(peer);
        *self = Self { counting: std::mem::take(&mut self.counting), ..snapshot };
    }

    /// Undoes the entries after `index`, but none that is agreed.
    pub fn roll_back(&mut self, index: u64) {
        if index < self.applied() {
            self.undo_after(index);
        }
    }

    fn undo_after(&mut self, index: u64) {
        self.pending.truncate(index.saturating_sub(self.head.index()) as usize);
        let sum = self.pending.back().map_or(self.head.sum, |applied| applied.sum);
        self.tables.roll_back(self.applied(), sum);
        self.cached = Cached::default();
    }

    fn apply_current<'e>(
        &'e mut self,
        LogId { index, term }: LogId,
        seal: Seal,
        EntryRef { version, at, items }: EntryRef<'e>,
        arena: &'e Bump,
        is_leader: bool,
    ) -> Result<Applied, Damaged> {
        let Self { shard, shape, salt, is_restored, .. } = *self;
        let before = self.digest();
        let last_term = self.pending.back().map_or(self.head.last_entry().term, |it| it.term);
        self.tables.begin_entry(index);
        if matches!(self.head.basis, Basis::Forked(_)) && self.pending.is_empty() {
            split::leave_parent(&mut self.tables)?;
        } else if !self.is_converted() {
            migration::convert_in_place(shard, &mut self.tables)?;
        }
        let entry = EntryInfo { shard, shape, salt, is_restored, term, index, version, at };
        let output = Output::new(is_leader, items.iter().map(ItemRef::likely_statements).sum());
        let mut cx = Context::new(entry, &mut self.tables, output)?;
        forced_elections::note_entry(&mut cx, last_term)?;
        let voided = apply::apply(&mut cx, &mut self.cached, arena, items)?;

        let (tally, denied) = (cx.output.tally, std::mem::take(&mut cx.output.denied));
        let (sum, (seals, statements, notes)) = (cx.tables.sum, cx.output.into_parts());
        let (chain, is_released) = (before.then(seal).then(Seal::of(&(&seals, voided))), false);
        Ok(Applied {
            store_work: std::mem::take(&mut self.cached.split.store_work),
            index,
            term,
            chain,
            sum,
            is_released,
            seals,
            statements,
            notes,
            denied,
            voided,
            tally,
        })
    }

    /// A bit can flip in an entry before its leader seals it. Every replica then has the same bytes, and none
    /// could ever get past them. So the entry is void, and its leader makes way as for any void item.
    ///
    /// An earlier release's entry may have been confirmed, so this build's failure to read one stops the shard.
    #[cold]
    fn apply_unreadable<'e>(
        &'e mut self,
        (id, seal): (LogId, Seal),
        data: &[u8],
        damage: Damaged,
        arena: &'e Bump,
    ) -> Result<Applied, Damaged> {
        if entry::Entry::version_of(data) != Some(Versions::OF_THIS_BUILD.newest) {
            return Err(damage);
        }
        tracing::warn!(shard = %self.shard, why = %damage, "a log item is void");
        let (version, at) = Default::default();
        let blank = EntryRef { version, at, items: bumpalo::collections::Vec::new_in(arena) };
        Ok(Applied { voided: 1, ..self.apply_current(id, seal, blank, arena, false)? })
    }

    /// Applies an entry of release 0.1. Nobody acts on what it gives rise to: its term is over.
    fn replay(
        &mut self,
        LogId { index, term }: LogId,
        seal: Seal,
        entry: released::Entry,
    ) -> Result<Applied, Damaged> {
        if let Some(released::Agreement { digest, proof }) = entry.agreement
            && proof.proves(self.shard, digest)
        {
            self.store_through(proof.place.index, digest, Basis::Released(proof))?;
        }
        self.tables.begin_entry(index);
        let founding = (self.shape.copies, self.shape.shards);
        let results = released::replay((self.shard, index), founding, entry, &mut self.tables)?;
        let (chain, sum) = (self.digest().then(seal).then(results), self.tables.sum);
        let (is_released, (seals, statements, notes, voided, tally)) = (true, Default::default());
        Ok(Applied {
            store_work: Default::default(),
            index,
            term,
            chain,
            sum,
            is_released,
            seals,
            statements,
            notes,
            denied: Vec::new(),
            voided,
            tally,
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
        self.pending.range(..count).for_each(|entry| self.counting.note_stored(entry));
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
        let is_stored = !matches!(self.head.basis, Basis::Empty | Basis::Released(_));
        self.pending.back().map_or(is_stored, |last| !last.is_released)
    }
}
