//! The executable that this process runs.

use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Context;
use twinrun_proto::incident::Harm;
use twinrun_proto::{BuildId, Seal};

/// Carries a request's name across a restart, which may come too soon for any keeper to hear it.
const CULPRIT: &str = "TWINRUN_RESTARTED_BY";

/// The build that a worker's executable joins a cluster as.
pub fn build_of(executable: &Path) -> anyhow::Result<BuildId> {
    let mut hash = blake3::Hasher::new();
    File::open(executable)
        .and_then(|file| hash.update_reader(file).map(drop))
        .with_context(|| format!("cannot read {}", executable.display()))?;
    let short = *hash.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes");
    Ok(BuildId(u64::from_be_bytes(short)))
}

pub struct Program {
    path: PathBuf,
    pub build: BuildId,
}

impl Program {
    pub fn current() -> anyhow::Result<Self> {
        let path = std::env::current_exe().context("cannot find this program's file")?;
        // A deployment may just have put another file at that path.
        let running = if cfg!(target_os = "linux") { Path::new("/proc/self/exe") } else { &path };
        Ok(Self { build: build_of(running)?, path })
    }

    /// The request that made this process restart, if one did.
    pub fn culprit() -> Option<(Seal, Harm)> {
        serde_json::from_str(&std::env::var(CULPRIT).ok()?).ok()?
    }

    /// Starts afresh under the same process ID, which is the one way to end a thread that hangs.
    /// Returns only if that fails.
    pub fn restart(&self, culprit: Option<(Seal, Harm)>) -> anyhow::Error {
        let culprit = serde_json::to_string(&culprit).expect("a seal and a word are JSON");
        let mut argv = std::env::args_os();
        let name = argv.next().unwrap_or_default();
        let error = Command::new(&self.path).arg0(name).args(argv).env(CULPRIT, culprit).exec();
        anyhow::Error::new(error).context(format!("cannot restart {}", self.path.display()))
    }
}
