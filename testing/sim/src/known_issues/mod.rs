//! Open bugs that need handlers of their own. Each test asserts the right behaviour, and is expected to fail.
//!
//! The audit does not know these handlers, so no test ends with it.

mod builds;
mod calls;
mod deletions;
mod lookups;
mod puppets;
mod stage;
