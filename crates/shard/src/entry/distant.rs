//! The log items by which timers wait on the disk.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinrun_proto::Entity;
use twinrun_proto::timer::TimerId;

#[derive(Debug, Serialize, Deserialize)]
pub enum DistantStep {
    /// From now on, a timer with at least this delay is distant.
    Begin(Duration),
    /// Moves the distant timers whose raw keys come before this one into the book. `None` moves all.
    Load(Option<Bytes>),
    Sweep {
        /// Their rows are deleted, if they are cancelled.
        timers: Vec<(Entity, TimerId)>,
        /// Those of the next sweep, for which each replica begins to read its disk.
        next: Vec<TimerId>,
    },
}
