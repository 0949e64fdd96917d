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

    /// Ends once the path leads to another folder than it does now. Storage opens new files by
    /// their paths, so it would write over whatever has been mounted there.
    pub(crate) fn replaced(&self) -> impl Future<Output = anyhow::Error> + use<> {
        let (dir, first) = (self.clone(), self.inode());
        async move {
            while dir.inode().is_none_or(|now| Some(now) == first) {
                tokio::time::sleep(LOOK_EVERY).await;
            }
            dir.changed()
        }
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
