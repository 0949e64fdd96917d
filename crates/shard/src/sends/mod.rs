//! Sends, from the commit that makes one to the turn that ends it.
//!
//! The sender's side is the `Outbox` and the receiver's is the `Inbox`. Between them, every send
//! is in exactly one place: the sender keeps its batch until it has logged a proven receipt, and the
//! receiver issues that receipt only for batches whose sends have all ended or been queued as rows.
//!
//! Both sides gather their work over a whole log entry. So a batch costs the sender one row and one
//! statement, and a send that runs in the entry that takes it costs the receiver no row at all.

mod by_shard;
pub(crate) mod catch_up;
mod control;
pub(crate) mod disowned;
pub(crate) mod distant;
mod fired;
mod firing_order;
pub(crate) mod forwarding;
mod held;
mod inbox;
mod intake;
mod order;
mod outbox;
mod progress;
mod queue;
pub(crate) mod reopening;
mod sequels;
pub(crate) mod timers;
pub(crate) mod torn;

pub(crate) use self::control::{ArchivedSpans, Control, SharedMessage};
pub use self::distant::due_of;
pub(crate) use self::fired::FiredTimers;
pub use self::firing_order::{FiringOrder, NextTimers};
pub(crate) use self::inbox::{Cursors, Inbox};
pub use self::intake::{Intake, intake, taken_of};
pub(crate) use self::order::link_early_sends;
pub(crate) use self::outbox::Outbox;
pub use self::outbox::first_position;
pub use self::progress::{RecallBytes, is_pending, recall_bytes, sends_of};
pub(crate) use self::progress::{progress, refusal};
pub(crate) use self::queue::Received;
pub(crate) use self::sequels::waiting_sequels;
pub(crate) use self::timers::{Timers, fire};
pub use crate::entry::{Receiving, Sending};
pub use crate::in_place::BatchRef;
pub use crate::output::SendNote;
