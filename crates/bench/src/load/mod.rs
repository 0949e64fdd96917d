//! Sends requests: on a schedule for the measured load, and as fast as they are taken for the rest.

mod batch;
mod beat;
mod http;
mod lanes;
mod pacer;

pub(crate) use beat::Beat;
pub use http::{Http, Post};
pub use lanes::{Lane, Lanes, insist};
pub use pacer::{Kept, Pacer};

/// How long a measured request may take before it counts as an error.
pub const WAIT: std::time::Duration = std::time::Duration::from_secs(10);
/// Past this many open requests, more are counted as errors unsent, so that memory has a bound.
pub(crate) const MAX_OPEN: u32 = 500_000;
/// A thread that has fallen behind reads its replies after sending this many.
pub(crate) const BURST: usize = 256;
