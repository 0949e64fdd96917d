//! A second process under a keeper's name, for tests of fencing.

use std::net::TcpListener;
use std::path::Path;
use std::process::Child;

use anyhow::Context;

use crate::process::{self, Kind};
use crate::{Cluster, Member};

/// Dropping it kills the process.
pub struct Twin {
    child: Child,
    /// Its URL.
    pub http: String,
}

impl Cluster {
    /// Starts a keeper again beside itself, with the same credentials and advertised address, on
    /// another data directory. It dials the others, while calls to its address reach the original.
    pub fn start_twin(&self, keeper: &str, data_dir: &Path) -> anyhow::Result<Twin> {
        let Member { mut argv, log, .. } = self.manifest().node(keeper)?.clone();
        let http = TcpListener::bind("127.0.0.1:0")?.local_addr()?.to_string();
        let data_dir = data_dir.to_str().context("the path is not UTF-8")?;
        let mut replace = |flag: &str, value: &str| {
            let at = argv.iter().position(|it| it == flag).context("that is not a keeper")?;
            anyhow::Ok(std::mem::replace(&mut argv[at + 1], value.into()))
        };
        replace("--data-dir", data_dir)?;
        replace("--http", &http)?;
        let address = replace("--listen", "127.0.0.1:0")?;
        argv.extend(["--advertise".into(), address]);
        let child = process::spawn(&argv, &log.with_extension("twin.log"), Kind::Keeper, None)?;
        Ok(Twin { child, http: format!("http://{http}") })
    }
}

impl Drop for Twin {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
