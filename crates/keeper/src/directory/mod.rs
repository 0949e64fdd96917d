//! What the directory's leader decides. The directory's state machine is in `twinrun_shard`.

mod steward;

pub use steward::{Census, Steward};
