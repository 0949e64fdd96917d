//! Sends requests: on a schedule for the measured load, and as fast as they are taken for the rest.

mod batch;
mod http;
mod lanes;
mod pacer;

pub use http::{Http, Post};
pub use lanes::{Lane, Lanes, insist};
pub use pacer::{Kept, Pacer};

/// How long a measured request may take before it counts as an error.
pub const WAIT: std::time::Duration = std::time::Duration::from_secs(10);
