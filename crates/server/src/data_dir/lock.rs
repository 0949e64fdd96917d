//! Keeps a process from writing to a data directory on the strength of an earlier look at it.
//!
//! Two things can change one behind a keeper's back: a restore, and a volume that is mounted late.

use std::fs::{self, File, TryLockError};
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use twinrun_net::provision::private_folder;

use super::DataDir;

const LOOK_EVERY: Duration = Duration::from_millis(20);

/// The folder that a data directory's path once led to. Storage opens new files by their paths, so
/// it would write over whatever has been mounted there since.
pub(crate) struct Folder {
    path: DataDir,
    inode: Option<(u64, u64)>,
}

impl Folder {
    pub fn check_in_place(&self) -> anyhow::Result<()> {
        match self.path.inode() {
            now @ Some(_) if now != self.inode => Err(self.path.changed()),
            _ => Ok(()),
        }
    }

    /// Ends once the path leads to another folder.
    pub async fn replaced(&self) -> anyhow::Error {
        loop {
            if let Err(error) = self.check_in_place() {
                return error;
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }
}

impl DataDir {
    /// Makes the folder if need be. It is locked until the file is dropped, by the lock that storage
    /// takes too.
    pub fn lock(&self) -> anyhow::Result<File> {
        private_folder(&self.0)?;
        let cannot = || format!("cannot lock {}", self.0.display());
        let folder = File::open(&self.0).with_context(cannot)?;
        match folder.try_lock() {
            Ok(()) => Ok(folder),
            Err(TryLockError::WouldBlock) => {
                bail!("{} is in use by a keeper or a restore", self.0.display())
            }
            Err(TryLockError::Error(cause)) => Err(cause).with_context(cannot),
        }
    }

    pub(crate) fn present_folder(&self) -> Folder {
        Folder { path: self.clone(), inode: self.inode() }
    }

    pub(crate) fn changed(&self) -> anyhow::Error {
        anyhow!(
            "{} has changed since this keeper started, as by a late mount or a restore; start the \
             keeper again, and it will use what is there now",
            self.0.display()
        )
    }

    fn inode(&self) -> Option<(u64, u64)> {
        fs::metadata(&self.0).ok().map(|it| (it.dev(), it.ino()))
    }
}
