//! Open bugs that need handlers of their own. Each test asserts the right behaviour, and is expected to fail.
//!
//! The audit does not know these handlers, so no test ends with it.

mod deletions;

use crate::staged::{puppets, stage};
