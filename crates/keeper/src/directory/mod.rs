//! What the directory's leader decides. The directory's state machine is in `twinrun_shard`.

mod attendance;
mod balancer;
mod leaders;
mod replicas;
mod sizes;
mod splits;
mod survey;

pub use attendance::Attendance;
pub use balancer::Balancer;
