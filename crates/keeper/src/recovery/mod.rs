//! Plans an operator's forced recovery from a roll call of the keepers.
//!
//! Silence does not show that a keeper is gone, so only the operator can say that. `twinrun recover`
//! and the simulator's operator both take the roll call, make the plan here, and send its orders.

mod calls;
mod plan;
mod refusal;
mod roll;
mod tally;

pub use calls::{CallSearch, Findings, Leaders};
pub use plan::{Plan, ShardPlan};
pub use refusal::Refusal;
pub use roll::{Presence, ReplicaReport, RollCall};
pub use twinrun_replication::timing::ORDER_LASTS;
