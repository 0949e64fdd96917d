//! What a stage measures. Everything here can be merged across threads and machines.

mod latencies;
mod tally;
mod usage;
mod watch;

pub use latencies::{Latencies, Millis};
pub use tally::{Second, Tally};
pub use usage::{Meter, Sample, Usage, disk_bytes};
pub use watch::Watch;
