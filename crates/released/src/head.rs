//! The head of a checkpoint.

use serde::{Deserialize, Serialize};

use crate::Seal;
use crate::proof::Proof;

/// It is stored after a byte of [`FORMAT`](crate::FORMAT).
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Head {
    pub chain: Seal,
    pub sum: u64,
    /// `None` for the empty store.
    pub proof: Option<Proof>,
}
