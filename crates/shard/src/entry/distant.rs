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
    /// Deletes the rows of these timers, if they are cancelled.
    Sweep(Vec<(Entity, TimerId)>),
}
