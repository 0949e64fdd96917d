//! The file `home`, and the facts that it records. [`twinrun_keeper::arrival`] says what they are for.

mod serials;

use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, ensure};
use rustix::fs::{FsWord, statfs};
use serde::{Deserialize, Serialize};
use twinrun_keeper::arrival::Home;
use twinrun_net::files;
use twinrun_proto::{Name, Seal};

use super::{DataDir, FORMAT, OWNER, Owner};

const HOME: &str = "home";
/// Overlays and FUSE may number their inodes afresh at each mount. These are from `linux/magic.h`.
const UNSTABLE_INODES: [FsWord; 2] = [0x794c_7630, 0x6573_5546];

/// What the file holds. Only append variants.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum HomeRecord {
    At(Home),
    /// An operator has said that the directory is a copy. It may since have logged elections of
    /// its own, so it never joins its cluster.
    Copy,
}

impl DataDir {
    pub(crate) fn recorded_home(&self) -> anyhow::Result<Option<HomeRecord>> {
        Ok(self.load(HOME, FORMAT)?)
    }

    /// Tells a record that cannot be read from one that was never made.
    pub(crate) fn has_home_file(&self) -> anyhow::Result<bool> {
        Ok(twinrun_files::exists(&self.0.join(HOME))?)
    }

    pub(crate) fn record_home(&self, record: &HomeRecord) -> anyhow::Result<()> {
        self.save(HOME, record)
    }

    /// Where the folder lies now.
    pub(crate) fn present_home(&self, machine: Option<Seal>) -> anyhow::Result<Home> {
        let cannot = || format!("cannot examine {}", self.0.display());
        let folder = fs::metadata(&self.0).with_context(cannot)?;
        let file_system = statfs(&self.0).with_context(cannot)?.f_type;
        let inode = (!UNSTABLE_INODES.contains(&file_system)).then(|| folder.ino());
        Ok(Home { inode, born: birth_time(&folder), serials: serials::under(&folder)?, machine })
    }

    /// The cluster whose credentials the folder was written under.
    pub(crate) fn owning_cluster(&self) -> anyhow::Result<Option<Name>> {
        Ok(self.load::<Owner>(OWNER, FORMAT)?.map(|owner| owner.cluster))
    }
}

/// Reads the file of `--machine-id-file`.
pub(crate) fn machine_seal(file: &Path) -> anyhow::Result<Seal> {
    let text = files::read(file).context("--machine-id-file cannot be used")?;
    ensure!(!text.trim().is_empty(), "--machine-id-file {} is empty", file.display());
    Ok(Seal::of(&text.trim()))
}

fn birth_time(file: &Metadata) -> Option<Duration> {
    file.created().ok()?.duration_since(UNIX_EPOCH).ok()
}
