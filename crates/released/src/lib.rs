//! The stored formats of release 0.1, and the logic that replays its logs. **This crate is frozen.**
//!
//! A keeper of that release leaves a checkpoint and a tail of log. The three replicas of a shard
//! have checkpoints at different entries, and the end of a tail may be uncommitted, so no keeper can
//! finish the replay alone. They replay it as members of the new cluster, with the logic in here,
//! and `twinrun_shard::migration` then converts the rows.
//!
//! This is the release's code without what only a leader needed, so it keeps that release's names.
//! Even its messages count, because they enter the digests that the release logged. Replay checks
//! those digests, so an accidental change here stops a replica and does not alter its data.
//!
//! From `twinrun-proto` it takes only names, seals and the codec, which stored rows pin anyway.

pub mod divergence;
pub mod effect;
mod entry;
mod evidence;
mod head;
mod names;
pub mod outcome;
pub mod positions;
pub mod proof;
mod replay;
pub mod request;
pub mod rows;
pub mod tape;
pub mod view;

pub use entry::{Agreement, Entry, FORMAT};
pub use head::Head;
pub use names::Incarnation;
pub use replay::{Rows, replay};
use twinrun_proto::{
    BuildId, Entity, InvocationId, MachineId, Name, NodeId, Seal, ShardId, Timestamp, codec, word,
};
