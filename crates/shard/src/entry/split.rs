//! Log items about a split of this shard.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinrun_proto::disk::{Row, Table};
use twinrun_proto::slots::{Cancellation, ForkOrder, SlotMap, SlotRange, Split};
use twinrun_proto::{NodeId, Seal, Sealed, ShardId};

use crate::rows::{Attempt, ChildReplica, ForkId};
use crate::sum::Sum;

/// What a leader logs. `Claim` and the list are only for a child that was founded empty.
#[derive(Debug, Serialize, Deserialize)]
pub enum Step {
    /// What release 0.2 logged in place of `Claim`. It copies at once.
    Begin(Sealed<Split>),
    /// Starts the list afresh.
    StartList,
    List(Vec<Listed>),
    /// The sum of the store that was listed.
    EndList(Sum),
    /// It is the last item of its term.
    Release,
    /// Only in entries from before protocol 7.
    Prune(Vec<(Table, Bytes)>),
    End,
    /// For any shard: the directory's map, which is ahead of the shard's only if it has lost commits.
    Routes(Sealed<SlotMap>),
    /// Begins the split, or begins it again. The seal is the directory's.
    Claim(Sealed<Split>, Attempt),
    /// Does nothing if the child has its charter, or the handover has begun.
    Cancel(Sealed<Cancellation>),
    /// Begins the split, or begins it again. The seal is the directory's.
    Fork(Sealed<ForkOrder>),
    /// Its entry shows the followers the proof of the entries before it.
    Nothing,
    /// Makes these the child's first voters, if two of them have saved the latest fork.
    Charter(Vec<Sealed<ChildReport>>),
    /// For a new leader, which has no proof of it.
    RestateCharter,
    Reroute,
    /// For either half: takes the other's rows out of the sum, if two replicas report the same.
    Shed([Sealed<ShedReport>; 2]),
    Salvage(SalvageStep),
}

/// Ends the splits that have lost commits in a forced recovery.
#[derive(Debug, Serialize, Deserialize)]
pub enum SalvageStep {
    /// The leader has acted on so many forced recoveries of this shard.
    Recovered(u64),
    /// For a child with no slots: asks this parent to begin.
    Ask(Sealed<ShardId>),
    /// Releases at once the slots that this map gives to others.
    Begin(Sealed<SlotMap>),
    List(Vec<(Table, Bytes)>),
    End,
    /// Before the list: has each child delete the states, keys and history that it has inherited.
    Clear(Attempt),
    /// Beside that: asks a later descendant that this shard's routes lack whether it has kept its rows.
    Enquire(Sealed<ShardId>, Attempt),
}

/// What a replica of a child that has no log yet tells the parent's leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChildReport {
    pub child: ShardId,
    pub replica: ChildReplica,
    pub fork: Option<ForkId>,
    /// Whether that fork is on its disk.
    pub is_saved: bool,
}

/// One replica's sum of the rows that its shard keeps and no longer owns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShedReport {
    pub node: NodeId,
    pub surplus: Surplus,
    pub sum: Sum,
}

/// The slots in `kept` that are not in `owned`. No two shards ever have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Surplus {
    pub kept: SlotRange,
    pub owned: SlotRange,
}

impl ShedReport {
    pub fn bears_out(&self, other: &Self) -> bool {
        self.node != other.node && (self.surplus, self.sum) == (other.surplus, other.sum)
    }
}

/// A row, as it was when the leader's list began.
#[derive(Debug, Serialize, Deserialize)]
pub struct Listed {
    pub(crate) table: Table,
    pub(crate) key: Bytes,
    pub(crate) value: Seal,
}

impl From<Row> for Listed {
    fn from(Row { table, key, value }: Row) -> Self {
        Self { table, key, value: Seal::of_bytes(&value) }
    }
}
