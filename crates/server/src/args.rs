//! A keeper's flags.

use std::net::SocketAddr;
use std::path::PathBuf;

use twinrun_net::NodeArgs;
use twinrun_telemetry::TraceArgs;

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// Where this keeper's shards are stored. If it is lost or old, they are copied from the peers.
    #[arg(long, value_name = "DIR", env = "TWINRUN_DATA_DIR")]
    pub data_dir: PathBuf,
    /// A file that differs between machines, and that no copy of a disk takes along. It tells the
    /// data directory from its copies where the volume has no serial number of its own
    #[arg(long, value_name = "FILE", env = "TWINRUN_MACHINE_ID_FILE")]
    pub machine_id_file: Option<PathBuf>,
    #[command(flatten)]
    pub node: NodeArgs,
    /// Where to serve the HTTP API. Any address but a loopback one serves HTTPS only.
    #[arg(long, value_name = "IP:PORT", env = "TWINRUN_HTTP", default_value = "127.0.0.1:7480")]
    pub http: SocketAddr,
    /// Serve HTTPS with the key and certificate chain in this PEM file [default: the node's own]
    #[arg(long, value_name = "FILE", env = "TWINRUN_HTTPS_CERTIFICATE")]
    pub https_certificate: Option<PathBuf>,
    /// MiB of memory for this keeper. States that do not fit are read from the disk
    /// [default: half of the machine's or the container's memory]
    #[arg(long, value_name = "MIB", env = "TWINRUN_MEMORY_MB", value_parser = clap::value_parser!(u32).range(64..))]
    pub memory_mb: Option<u32>,
    #[command(flatten)]
    pub traces: TraceArgs,
}

impl Args {
    pub(crate) fn serves_https(&self) -> bool {
        !self.http.ip().is_loopback() || self.https_certificate.is_some()
    }
}
