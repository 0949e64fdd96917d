//! Tells a file that is absent from one that the system will not show.
//!
//! Code that finds nothing at a path usually starts afresh, and overwrites or abandons what was
//! there. So a path is absent only if the system says that no such name exists. Any other failure is
//! an error, and so is a symbolic link that leads nowhere, as its volume may not be mounted.

mod scratch;

use std::fs::{self, Metadata};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

pub use crate::scratch::{Scratch, remove_abandoned_scratch};

/// The system refused or failed an operation. That says nothing about the file's content.
#[derive(Debug, thiserror::Error)]
#[error("cannot access {}: {cause}", path.display())]
pub struct AccessError {
    pub path: PathBuf,
    pub cause: io::Error,
}

pub type Result<T> = std::result::Result<T, AccessError>;

impl From<AccessError> for io::Error {
    fn from(error: AccessError) -> Self {
        Self::other(error)
    }
}

/// Runs an operation on a path, and names the path if it fails.
pub fn access<'a, T>(
    path: &'a Path,
    operation: impl FnOnce(&'a Path) -> io::Result<T>,
) -> Result<T> {
    operation(path).map_err(|error| {
        let cause = match error.kind() {
            ErrorKind::NotFound => check_links(path).err().unwrap_or(error),
            _ => error,
        };
        AccessError { path: path.to_owned(), cause }
    })
}

/// As [`access`], but gives `None` if the path is absent.
pub fn if_present<'a, T>(
    path: &'a Path,
    operation: impl FnOnce(&'a Path) -> io::Result<T>,
) -> Result<Option<T>> {
    match access(path, operation) {
        Err(error) if error.cause.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Fails if the path was not found only because a symbolic link in it leads nowhere.
fn check_links(path: &Path) -> io::Result<()> {
    // This drops a trailing slash, which would make the system follow the last link.
    for part in path.components().as_path().ancestors() {
        let found = match fs::symlink_metadata(part) {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            found => found?,
        };
        if found.is_symlink() && fs::metadata(part).is_err() {
            let (link, target) = (part.display(), fs::read_link(part)?);
            let why = format!("{link} is a link to {}, which is missing", target.display());
            return Err(io::Error::other(why));
        }
        break;
    }
    Ok(())
}

pub fn metadata(path: &Path) -> Result<Option<Metadata>> {
    if_present(path, fs::metadata)
}

pub fn exists(path: &Path) -> Result<bool> {
    Ok(metadata(path)?.is_some())
}

pub fn is_file(path: &Path) -> Result<bool> {
    Ok(metadata(path)?.is_some_and(|it| it.is_file()))
}

pub fn is_dir(path: &Path) -> Result<bool> {
    Ok(metadata(path)?.is_some_and(|it| it.is_dir()))
}

pub fn read(path: &Path) -> Result<Option<Vec<u8>>> {
    if_present(path, fs::read)
}

/// The path of every entry of a folder, in no special order. An absent folder has none.
pub fn list(folder: &Path) -> Result<Vec<PathBuf>> {
    let paths = |folder| fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect();
    Ok(if_present(folder, paths)?.unwrap_or_default())
}

#[test]
fn only_a_name_that_does_not_exist_is_absent() {
    use std::os::unix::fs::symlink;
    let dir = tempfile::tempdir().unwrap();
    let at = |name| dir.path().join(name);
    fs::write(at("file"), "text").unwrap();
    for (link, target) in [("sound", "."), ("dangling", "unmounted"), ("loop", "loop")] {
        symlink(target, at(link)).unwrap();
    }
    assert_eq!(read(&at("sound/file")).unwrap(), Some(b"text".into()));
    assert_eq!(list(&at("sound")).unwrap().len(), 4);
    for path in ["none", "none/deeper", "sound/none"].map(at) {
        assert!(!exists(&path).unwrap() && list(&path).unwrap().is_empty(), "{path:?}");
        assert_eq!(read(&path).unwrap(), None);
    }
    for path in ["dangling", "dangling/", "dangling/deeper", "loop", "file/deeper"].map(at) {
        for error in [exists(&path).err(), read(&path).err(), list(&path).err()] {
            assert_eq!(error.map(|it| it.path), Some(path.clone()));
        }
    }
}
