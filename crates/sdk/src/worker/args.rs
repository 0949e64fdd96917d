//! A worker's flags.

use std::net::SocketAddr;
use std::path::PathBuf;

use clap::value_parser;
use twinrun_net::NodeArgs;
use twinrun_proto::limits;
use twinrun_telemetry::TraceArgs;

pub(super) const MOST_THREADS: u16 = 256;

#[derive(Clone, Debug, clap::Args)]
pub struct WorkerArgs {
    #[command(flatten)]
    pub(super) node: NodeArgs,
    /// An HTTP service that handlers call. Repeat it for each.
    // Split later, because clap would quote a bad value, with any password in it.
    #[arg(long = "service", value_name = "NAME=URL")]
    pub(super) services: Vec<String>,
    /// A file of HTTP services, with their credentials.
    #[arg(long = "services", value_name = "FILE", env = "TWINRUN_SERVICES")]
    pub(super) services_file: Option<PathBuf>,
    /// How many handlers compute at once. The default is one for each core.
    #[arg(long, value_name = "N", env = "TWINRUN_THREADS")]
    #[arg(value_parser = value_parser!(u16).range(1..=i64::from(MOST_THREADS)))]
    pub(super) threads: Option<u16>,
    /// Restart if a handler holds its thread for this long without awaiting.
    #[arg(long, value_name = "MS", env = "TWINRUN_HANG_LIMIT_MS")]
    #[arg(default_value_t = limits::BUSY_TIME.as_millis() as u32)]
    #[arg(value_parser = value_parser!(u32).range(100..))]
    pub(super) hang_limit_ms: u32,
    /// Restart if the process holds more memory than this.
    #[arg(long, value_name = "MIB", env = "TWINRUN_MEMORY_LIMIT_MIB", default_value_t = 1024)]
    #[arg(value_parser = value_parser!(u32).range(128..))]
    pub(super) memory_limit_mib: u32,
    /// Join with a new program even if it cannot read all of a sample of stored data.
    #[arg(long, env = "TWINRUN_FORCE_BUILD")]
    pub(super) force_build: bool,
    /// Serve /healthz, /livez and /metrics here, in plain HTTP and to anyone.
    #[arg(long, value_name = "IP:PORT", env = "TWINRUN_WORKER_HTTP")]
    pub(super) http: Option<SocketAddr>,
    #[command(flatten)]
    pub(super) traces: TraceArgs,
}
