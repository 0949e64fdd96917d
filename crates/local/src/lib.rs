//! A cluster of processes on this machine, each counted as a machine of its own.
//!
//! ```no_run
//! use twinrun_local::{Cluster, Options, Signal};
//!
//! let mut cluster = Cluster::start(Options::new("target/release/twinrun", "data"))?;
//! cluster.signal("worker-3", Signal::STOP)?;
//! cluster.kill("keeper-0")?;
//! cluster.restart("keeper-0")?;
//! cluster.wait_until_ready()?;
//! # anyhow::Ok(())
//! ```
//!
//! Every call blocks. No process outlives the [`Cluster`], nor, on Linux, the program that made it.

mod cluster;
mod cores;
mod disguise;
mod founding;
mod manifest;
mod plan;
mod ports;
mod process;
mod readiness;
mod twin;

pub use cluster::Cluster;
pub use disguise::disguise_as_original;
pub use manifest::{Manifest, Member};
pub use plan::Options;
pub use ports::Ports;
pub use rustix::process::Signal;
pub use twin::Twin;
