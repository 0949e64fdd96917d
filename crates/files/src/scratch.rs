//! Temporary folders for users' data, which no erasure reaches.
//!
//! Each is locked while it is in use. So the next process can tell those of one that was killed.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use crate::{Result, access, if_present, list};

const PREFIX: &str = "twinrun-scratch-";
const LOCK: &str = "lock";
const DATA: &str = "data";

/// A private folder in `$TMPDIR`. It is deleted when this is dropped, or else by [`remove_abandoned_scratch`].
pub struct Scratch {
    folder: PathBuf,
    data: PathBuf,
    _lock: File,
}

impl Scratch {
    pub fn new() -> Result<Self> {
        Self::new_in(&std::env::temp_dir())
    }

    fn new_in(parent: &Path) -> Result<Self> {
        let mut builder = tempfile::Builder::new();
        builder.prefix(PREFIX).permissions(Permissions::from_mode(0o700));
        // Until a folder is locked, another process may take it for abandoned.
        loop {
            let folder = access(parent, |parent| builder.tempdir_in(parent))?.keep();
            let (lock_path, data) = (folder.join(LOCK), folder.join(DATA));
            let Some(lock) = if_present(&lock_path, File::create_new)? else { continue };
            access(&lock_path, |_| lock.lock())?;
            if crate::exists(&lock_path)? {
                access(&data, fs::create_dir)?;
                return Ok(Self { folder, data, _lock: lock });
            }
        }
    }

    pub fn path(&self) -> &Path {
        &self.data
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        // Whatever is left is tried again, and reported, by the next process.
        _ = remove(&self.folder);
    }
}

/// Deletes this user's scratch folders that no process holds. It tries all, and gives the first error.
pub fn remove_abandoned_scratch() -> Result<()> {
    remove_abandoned_in(&std::env::temp_dir())
}

fn remove_abandoned_in(parent: &Path) -> Result<()> {
    let has_prefix = |path: &PathBuf| {
        path.file_name().is_some_and(|it| it.to_string_lossy().starts_with(PREFIX))
    };
    // No scratch folder was made where nothing can be listed, or none could be found again.
    let folders = list(parent).unwrap_or_default().into_iter().filter(has_prefix);
    folders.map(|folder| remove_if_abandoned(&folder)).fold(Ok(()), Result::and)
}

fn remove_if_abandoned(folder: &Path) -> Result<()> {
    let is_own = |it: fs::Metadata| it.is_dir() && it.uid() == rustix::process::geteuid().as_raw();
    if !if_present(folder, fs::symlink_metadata)?.is_some_and(is_own) {
        return Ok(());
    }
    match if_present(&folder.join(LOCK), |path| File::options().write(true).open(path))? {
        Some(lock) if lock.try_lock().is_ok() => remove(folder)?,
        Some(_) => {}
        // It has no data yet, or none any more. This fails if it has just got its lock.
        None => _ = fs::remove_dir(folder),
    }
    Ok(())
}

/// The lock goes after the data, so that an interrupted removal is finished later.
fn remove(folder: &Path) -> Result<()> {
    if_present(&folder.join(DATA), fs::remove_dir_all)?;
    if_present(&folder.join(LOCK), fs::remove_file)?;
    _ = fs::remove_dir(folder);
    Ok(())
}

#[test]
fn only_a_scratch_folder_that_nobody_holds_is_removed() {
    let parent = tempfile::tempdir().unwrap();
    let [held, abandoned] = [(); 2].map(|()| Scratch::new_in(parent.path()).unwrap());
    let [other, link] = ["other", "twinrun-scratch-link"].map(|name| parent.path().join(name));
    fs::create_dir_all(other.join(DATA)).unwrap();
    fs::write(other.join(LOCK), "").unwrap();
    std::os::unix::fs::symlink(&other, &link).unwrap();
    for scratch in [&held, &abandoned] {
        fs::write(scratch.path().join("rows"), "ann").unwrap();
    }
    // As the system does for a process that is killed.
    abandoned._lock.unlock().unwrap();

    remove_abandoned_in(parent.path()).unwrap();
    let paths = [&abandoned.folder, &held.data.join("rows"), &other.join(DATA)];
    assert_eq!(paths.map(|it| crate::exists(it).unwrap()), [false, true, true]);
    drop(held);
    assert_eq!(list(parent.path()).unwrap().len(), 2);
}
