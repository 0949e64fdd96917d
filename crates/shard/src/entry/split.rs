//! Log items about a split of this shard.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinrun_proto::disk::{Row, Table};
use twinrun_proto::slots::{Cancellation, SlotMap, Split};
use twinrun_proto::{Seal, Sealed};

use crate::rows::Attempt;
use crate::sum::Sum;

/// What a parent's leader logs. A child's leader logs a list too, of the rows to delete.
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
    Prune(Vec<(Table, Bytes)>),
    EndPruning,
    /// For any shard: the directory's map, which is ahead of the shard's only if it has lost commits.
    Routes(Sealed<SlotMap>),
    /// Begins the split, or begins it again. The seal is the directory's.
    Claim(Sealed<Split>, Attempt),
    /// Does nothing if the handover has begun.
    Cancel(Sealed<Cancellation>),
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
