//! Consistent cuts across all shards of a cluster, which backups, the archive and exports are made of.
//!
//! | Module | Job |
//! | --- | --- |
//! | `extent` | Says which shards a cut must hold. |
//! | `survey` | Checks one shard's rows against their proof. |
//! | `cut` | Checks that the shards fit together: no send is lost, and none is made up. |
//! | `parts`, `in_flight` | The parts of atomic calls and the sends that were on their way. |
//! | `loose_ends` | What a restore must tell a shard about those. |
//! | `manifest` | Describes a cut. |
//! | `states` | Exports the states of some types from a running cluster, in pages. |

pub mod cut;
pub mod damage;
pub mod extent;
mod in_flight;
#[cfg(test)]
mod known_issues;
mod loose_ends;
pub mod manifest;
pub mod parts;
mod states;
pub mod survey;
#[cfg(test)]
mod tests;

pub use self::in_flight::{Json, SendInFlight, token_in};
pub use self::states::{ExportCursor, ExportPage, ExportedState, export};
