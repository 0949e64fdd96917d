//! The shells around the production cores: what a real process does with sockets, files and timers.

mod client;
mod keeper;
pub(crate) mod worker;

pub(crate) use client::{Client, Finished, Job, Purpose};
pub(crate) use keeper::{FrozenKeeper, Keeper};
use twinrun_handler::claims::Permit;
use twinrun_handler::engine::TaskId;
use twinrun_proto::NodeId;
use twinrun_proto::effect::{ClaimReport, Token};
use twinrun_proto::tape::Observed;
pub(crate) use worker::Worker;

/// What a process has set in motion, and hears of later.
pub(crate) enum Chore {
    /// A keeper checks whether this one has stayed silent.
    Listen(crate::Host),
    /// A keeper dials this one as a caller would.
    Dial(crate::Host),
    Stalled(std::time::Duration),
    /// A keeper's log is durable up to this ticket.
    Synced(u64),
    /// A keeper's oldest checkpoint is durable.
    Saved,
    TaskEnded(TaskId, Observed),
    /// A worker has a connection for this effect.
    Connected(Permit),
    Overdue(Token),
    EffectEnded(ClaimReport),
    /// A worker looks for reports that no leader has acknowledged.
    PushReports,
    StallEnded,
    Submit(Box<Job>),
    Redial(NodeId),
}
