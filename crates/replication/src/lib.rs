//! A replicated log of opaque entries, with no sockets, disks, clocks or threads.
//!
//! It is Raft, changed in three ways for machines that cannot be trusted. A vote belongs to one
//! replica that forgets nothing, so a clone or an old disk never inherits it. Every follower checks the votes
//! that elected its leader. And an entry counts as committed only with a
//! [`Proof`](twinrun_proto::proof::Proof) that a majority of voters have synced it and computed the same
//! result from it. `docs/internals/replication.md` gives the rules, and the argument that they are safe.
//!
//! | Module | Job |
//! | --- | --- |
//! | [`membership`] | Who votes, and whose votes elect a leader. |
//! | [`entry`], [`log`] | The format of an entry, and one replica's log. |
//! | [`lineage`] | Where a log comes from, which tells it from a copy that has run on by itself. |
//! | [`forks`] | Keeps such a copy from harming the group. It is model-checked too. |
//! | [`message`] | What replicas say to each other. |
//! | [`consensus`] | Every rule that safety rests on. It has no timers, and is model-checked. |
//! | [`replicator`] | Drives the consensus: timers, verdicts, pacing, and which change to make next. |
//! | [`timing`] | Every timeout, with its reason. |

pub mod consensus;
pub mod entry;
pub mod forks;
mod landmarks;
pub mod lineage;
pub mod log;
pub mod membership;
pub mod message;
pub mod replicator;
pub mod timing;

pub use forks::Fork;
pub use lineage::Lineage;
pub use log::{Checkpoint, Log, Reader};
pub use membership::Membership;
pub use message::{Fitness, Health, Packet};
pub use replicator::{Action, Host, Machines, Replicator, VotingStatus};
