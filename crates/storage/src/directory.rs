//! The data directory: its lock, its format version and its layout.

use std::fs::{self, File, Permissions, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use twinrun_files::{AccessError, if_present};
use twinrun_proto::Name;
use walkdir::WalkDir;
use xxhash_rust::xxh3::xxh3_64;

use crate::damage;
use crate::volume::{self, sync_all};
use crate::{Error, Result};

/// The version of the newest files under the directory. Older ones are read as they are.
///
/// Format 3 adds the history table to the manifest. Format 6 adds the salts of linked runs. Every format also
/// keeps earlier releases from opening logs and rows that they cannot read.
pub const FORMAT: u32 = 8;
/// The first format that was released.
pub const OLDEST_FORMAT: u32 = 2;

/// Of the folders into which a keeper has moved shards whose owner it does not know.
pub const UNOWNED_PREFIX: &str = "unowned-";

pub struct Directory {
    path: PathBuf,
    lock: File,
    /// As it was found. `None` if its file was absent or damaged.
    format: Option<u32>,
    /// Such folders are made only before the directory is opened.
    unowned: Vec<Name>,
}

impl Directory {
    /// Changes nothing in a directory that exists.
    pub fn lock(path: &Path) -> Result<Self> {
        let failed = |cause| Error::Io { path: path.to_owned(), cause };
        volume::create_folder(path).map_err(failed)?;
        let lock = File::open(path).map_err(failed)?;
        match lock.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return Err(Error::Locked(path.to_owned())),
            Err(TryLockError::Error(cause)) => return Err(failed(cause)),
        }
        let entries = twinrun_files::list(path).map_err(|error| failed(error.into()))?;
        let names = entries.iter().filter_map(|entry| entry.file_name()?.to_str());
        let unowned =
            names.filter(|name| name.starts_with(UNOWNED_PREFIX)).map(Name::from).collect();
        let mut directory = Self { path: path.to_owned(), lock, format: None, unowned };
        directory.format = directory.read_format().map_err(failed)?;
        match directory.format {
            Some(found) if !(OLDEST_FORMAT..=FORMAT).contains(&found) => {
                Err(Error::UnknownFormat { path: path.to_owned(), found })
            }
            _ => Ok(directory),
        }
    }

    /// Gives the directory this build's format and layout. It must precede every other write.
    pub fn prepare(&self) -> io::Result<()> {
        if self.format != Some(FORMAT) {
            self.write_format(self.format)?;
        }
        self.lay_out()
    }

    pub fn log(&self) -> PathBuf {
        self.path.join("log")
    }

    pub fn stores(&self) -> PathBuf {
        self.path.join("stores")
    }

    /// Those that an operator has yet to delete.
    pub fn unowned(&self) -> Vec<Name> {
        let is_there =
            |name: &&Name| twinrun_files::exists(&self.path.join(&***name)).unwrap_or(true);
        self.unowned.iter().filter(is_there).cloned().collect()
    }

    fn format_file(&self) -> PathBuf {
        self.path.join("format")
    }

    fn read_format(&self) -> io::Result<Option<u32>> {
        let mut line = Vec::new();
        if_present(&self.format_file(), |it| volume::read_durable(&File::open(it)?, &mut line))?;
        let line = String::from_utf8_lossy(&line);
        let version = line.split(' ').nth(1).and_then(|word| word.parse().ok());
        Ok(version.filter(|version| line == format_line(*version)))
    }

    /// Overwrites in place, which needs no room on a full disk.
    fn write_format(&self, found: Option<u32>) -> io::Result<()> {
        if let Some(from) = found {
            tracing::info!(from, to = FORMAT, "raising the data directory's format");
        } else if twinrun_files::exists(&self.log())? {
            damage::report!(path = ?self.format_file(), "rewriting a damaged format file");
        } else if let Ok(parent) = File::open(self.path.join("..")) {
            // This makes the directory's own name durable. If the parent is closed to us, then
            // somebody else made the directory.
            sync_all(&parent);
        }
        let line = format_line(FORMAT);
        let path = self.format_file();
        let file = if_present(&path, volume::open)?.map_or_else(|| volume::create(&path), Ok)?;
        file.write_all_at(line.as_bytes(), 0)?;
        file.set_len(line.len() as u64)?;
        sync_all(&file);
        Ok(())
    }

    fn lay_out(&self) -> io::Result<()> {
        volume::create_folder(&self.log())?;
        volume::create_folder(&self.stores())?;
        sync_all(&self.lock);
        [self.format_file(), self.log(), self.stores()].iter().try_for_each(|it| make_private(it))
    }
}

/// Closes a file, or a folder and all in it, to other users. The data directory's own mode is left
/// to the operator, as it may be a mount point that somebody else owns.
fn make_private(path: &Path) -> io::Result<()> {
    // The keeper has read its own files by now. What cannot be listed is another's, such as `lost+found`.
    for entry in WalkDir::new(path).follow_links(true).into_iter().flatten() {
        if let Some(mode) = entry.metadata().ok().map(|it| it.mode()).filter(|it| it & 0o077 != 0) {
            fs::set_permissions(entry.path(), Permissions::from_mode(mode & 0o700)).map_err(
                |why| {
                    io::Error::other(format!(
                        "cannot close {:?} to other users: {why}",
                        entry.path()
                    ))
                },
            )?;
        }
    }
    Ok(())
}

impl Drop for Directory {
    /// Closing is not enough: a child process that is being spawned shares the descriptor.
    fn drop(&mut self) {
        let _ = self.lock.unlock();
    }
}

/// Whether release 0.1 was the last to open this directory.
pub fn has_first_format(path: &Path) -> Result<bool, AccessError> {
    Ok(twinrun_files::read(&path.join("format"))? == Some(format_line(OLDEST_FORMAT).into()))
}

/// The checksum tells a newer version from a flipped bit, which must not stop the keeper.
pub fn format_line(version: u32) -> String {
    format!("twinrun-storage {version} {:016x}\n", xxh3_64(&version.to_le_bytes()))
}

/// The files in `dir` that are named by a hexadecimal number and `extension`, in numeric order.
pub fn numbered_files(dir: &Path, extension: &str) -> io::Result<Vec<u64>> {
    let mut numbers = Vec::new();
    for path in twinrun_files::list(dir)? {
        let number = path.file_stem().and_then(|stem| u64::from_str_radix(stem.to_str()?, 16).ok());
        numbers.extend(number.filter(|&number| path == numbered_file(dir, number, extension)));
    }
    numbers.sort_unstable();
    Ok(numbers)
}

pub fn delete_numbered_files(dir: &Path, extension: &str) -> io::Result<()> {
    for number in numbered_files(dir, extension)? {
        volume::delete(&numbered_file(dir, number, extension));
    }
    Ok(())
}

pub fn numbered_file(dir: &Path, number: u64, extension: &str) -> PathBuf {
    dir.join(format!("{number:016x}.{extension}"))
}
