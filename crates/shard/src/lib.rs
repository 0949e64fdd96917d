//! A shard's state machine: what every replica does with each log entry.
//!
//! Entries are applied as soon as they are in the log, to an overlay. Applying one gives a digest
//! that chains the whole log so far, the rows, and all that the entry [`Said`]. The overlay reaches
//! the store only under an [`Agreement`] on that digest, so a store never holds anything that is
//! uncommitted, or that only its own machine computed.

mod apply;
pub mod directory;
mod effects;
pub mod entry;
mod holds;
mod inbox;
mod overlay;
pub mod rows;
mod said;
mod sends;
mod tables;
mod turns;

use std::collections::VecDeque;

use apply::Applying;
use bytes::Bytes;
pub use effects::check_settlement;
use entry::{Agreement, Entry};
pub use inbox::{Block, Inbox, Unused};
pub use said::{Answer, Note, Said};
use serde::{Deserialize, Serialize};
pub use tables::{Sum, Tables, WARM_KEYS};
use twinrun_proto::disk::{Damaged, LogEntry, LogId, Store};
use twinrun_proto::fault::Faults;
use twinrun_proto::proof::Proof;
use twinrun_proto::view::Shape;
use twinrun_proto::{Seal, ShardId, codec};

/// The version of the head and of every row beneath it.
const STORE_FORMAT: u8 = 1;

/// Describes a store's content, and proves it: rows with this sum are what two replicas agreed on.
/// So a snapshot can be taken from any one peer without trusting that peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    chain: Seal,
    pub sum: Sum,
    /// `None` for the empty store.
    proof: Option<Proof>,
}

impl Head {
    pub fn index(&self) -> u64 {
        self.proof.map_or(0, |proof| proof.place.index)
    }

    pub fn mark(&self) -> LogId {
        LogId { term: self.proof.map_or(0, |proof| proof.place.term), index: self.index() }
    }

    pub fn agreement(&self) -> Option<Agreement> {
        self.proof.map(|proof| Agreement { digest: self.digest(), proof })
    }

    pub fn is_valid(&self, shard: ShardId) -> bool {
        self.proof.map_or(*self == Self::default(), |proof| proof.proves(shard, self.digest()))
    }

    pub fn encode(&self) -> Bytes {
        codec::encode(&(STORE_FORMAT, self))
    }

    pub fn decode(shard: ShardId, bytes: &[u8]) -> Result<Self, Damaged> {
        match codec::decode::<(u8, Self)>(bytes) {
            Ok((STORE_FORMAT, head)) if head.is_valid(shard) => Ok(head),
            _ => Err(Damaged("a checkpoint's head is invalid, or of a newer format".into())),
        }
    }

    fn digest(&self) -> Seal {
        self.chain.then(self.sum.seal())
    }
}

/// An entry that is in the overlay.
pub struct Applied {
    pub index: u64,
    pub term: u64,
    chain: Seal,
    sum: Sum,
    /// The seal of each thing said.
    pub seals: Vec<Seal>,
    pub said: Vec<Said>,
    pub notes: Vec<Note>,
    /// How many items failed their checks. No healthy leader logs one that does.
    pub voided: u64,
}

impl Applied {
    pub fn digest(&self) -> Seal {
        self.chain.then(self.sum.seal())
    }
}

pub struct Machine {
    shard: ShardId,
    shape: Shape,
    pub tables: Tables,
    head: Head,
    /// The index of the last checkpoint begun.
    checkpointed: u64,
    /// The entries after the head, in order.
    pub pending: VecDeque<Applied>,
}

impl Machine {
    pub fn new(
        shard: ShardId,
        shape: Shape,
        store: Box<dyn Store>,
        head: Head,
        faults: Faults,
    ) -> Self {
        let tables = Tables::new(store, head.sum, faults);
        Self { shard, shape, tables, head, checkpointed: head.index(), pending: VecDeque::new() }
    }

    /// Describes the store as it is now.
    pub fn head(&self) -> &Head {
        &self.head
    }

    pub fn checkpoint(&mut self) {
        self.tables.store.checkpoint(self.head.encode());
        self.checkpointed = self.head.index();
    }

    pub fn checkpointed(&self) -> u64 {
        self.checkpointed
    }

    /// The index of the last entry applied.
    pub fn applied(&self) -> u64 {
        self.head.index() + self.pending.len() as u64
    }

    /// Applies the next entry. Only a leader has a use for what is said; the others keep its seals.
    /// After an error, the machine must be replaced.
    pub fn apply(&mut self, logged: &LogEntry, is_leader: bool) -> Result<&Applied, Damaged> {
        let LogEntry { index, term, ref data } = *logged;
        assert_eq!(index, self.applied() + 1, "entries are applied in order");
        let (entry, seal) = Entry::decode(self.shard, logged)?;
        if let Some(agreement) = entry.agreement {
            self.agree(agreement)?;
        }
        self.tables.overlay.begin_entry(index);
        let mut applying =
            Applying::new(self.shard, self.shape, (index, entry.at), &mut self.tables);
        applying.said = is_leader.then(|| Vec::with_capacity(data.len() / 128));
        applying.items(entry.items)?;
        let Applying { seals, said, notes, voided, .. } = applying;

        let before = self.pending.back().map_or(self.head.digest(), Applied::digest);
        let chain = before.then(seal).then(Seal::of(&(&seals, voided)));
        let (said, sum) = (said.unwrap_or_default(), self.tables.sum);
        Ok(self.pending.push_back_mut(Applied {
            index,
            term,
            chain,
            sum,
            seals,
            said,
            notes,
            voided,
        }))
    }

    /// Stores every entry up to the agreed one, and returns that one. Fails if this replica reached
    /// another digest there, for then it stands alone against the other two.
    pub fn agree(&mut self, agreement: Agreement) -> Result<Option<Applied>, Damaged> {
        let Agreement { digest, proof } = agreement;
        let index = proof.place.index;
        if index <= self.head.index() || index > self.applied() || !proof.proves(self.shard, digest)
        {
            return Ok(None);
        }
        let count = (index - self.head.index()) as usize;
        if self.pending[count - 1].digest() != digest {
            return Err(Damaged(format!(
                "both other replicas disagree with this one at entry {index}"
            )));
        }
        let agreed = self.pending.drain(..count).next_back().expect("at least one is pending");
        self.tables.overlay.store_through(index, &mut *self.tables.store);
        self.head = Head { chain: agreed.chain, sum: agreed.sum, proof: Some(proof) };
        Ok(Some(agreed))
    }

    /// Undoes the entries after `index`, but none that is agreed.
    pub fn roll_back(&mut self, index: u64) {
        if index < self.applied() {
            self.pending.truncate(index.saturating_sub(self.head.index()) as usize);
            let sum = self.pending.back().map_or(self.head.sum, |applied| applied.sum);
            self.tables.overlay.roll_back(self.applied());
            self.tables.sum = sum;
        }
    }
}
