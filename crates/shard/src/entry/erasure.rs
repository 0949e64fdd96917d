//! The log items about deleted entities.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinrun_proto::disk::Table;

use crate::rows::Deletion;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Erasure {
    /// Erases what these rows have of these deletions.
    Rows { deletions: Vec<Deletion>, rows: Vec<(Table, Bytes)> },
    /// No row has any more of these deletions.
    End(Vec<Deletion>),
}
