//! Shards that have outlived every file which says whose they are, as after `rm DIR/*`.

use std::fs;
use std::time::UNIX_EPOCH;

use anyhow::Context;
use twinrun_files::exists;
use twinrun_storage::UNOWNED_PREFIX;

use super::{DataDir, OWNER, RESTORING, VIEW};

impl DataDir {
    /// Moves them into a folder of their own, so that the keeper starts as on an empty disk. They may
    /// be of any timeline, and so must not vote. They may also be the last copy, and so are kept.
    pub(crate) fn set_unowned_shards_aside(&self) -> anyhow::Result<()> {
        if !self.has_unowned_shards()? {
            return Ok(());
        }
        let lock = self.lock()?;
        if !self.has_unowned_shards()? {
            return Ok(());
        }
        let aside = self.0.join(format!("{UNOWNED_PREFIX}{}", UNIX_EPOCH.elapsed()?.as_millis()));
        fs::create_dir(&aside).with_context(|| format!("cannot make {}", aside.display()))?;
        // The stores go last, so that the next start finishes what a crash has interrupted.
        for name in ["log", "stores"] {
            if !exists(&self.0.join(name))? {
                continue;
            }
            fs::rename(self.0.join(name), aside.join(name))
                .with_context(|| format!("cannot move {name} to {}", aside.display()))?;
            fs::File::open(&aside)?.sync_all()?;
            lock.sync_all()?;
        }
        twinrun_storage::note_damage();
        tracing::error!(?aside, "shards whose owner's files are gone have been set aside");
        Ok(())
    }

    fn has_unowned_shards(&self) -> anyhow::Result<bool> {
        for name in [OWNER, VIEW, RESTORING] {
            if exists(&self.0.join(name))? {
                return Ok(false);
            }
        }
        Ok(exists(&self.0.join("stores"))?
            && self.marked_histories()?.is_empty()
            && !twinrun_storage::has_first_format(&self.0)?)
    }
}
