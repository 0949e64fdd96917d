//! Cases that need handlers of their own.
//!
//! The audit does not know these handlers, so no test ends with it.

mod builds;
mod calls;
mod deletions;
mod exports;
mod known_issues;
mod lookups;
pub mod puppets;
mod shared;
pub mod stage;
