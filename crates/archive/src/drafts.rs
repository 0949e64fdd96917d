//! Deletes the drafts that killed writers have left in a folder.
//!
//! The library writes an object as `NAME#NUMBER`, and then links or renames that. Its listings hide
//! such files, and it refuses to delete them. Nothing shows whether the writer of a draft still runs,
//! so a draft stays for as long as its object would.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

/// Deletes the drafts of the objects that `picks`, by `prefix` and the rest of their names under
/// `folder`. Returns whether there were any.
pub fn delete_under(folder: &Path, prefix: &str, picks: &dyn Fn(&str) -> bool) -> io::Result<bool> {
    let mut has_deleted = false;
    for entry in unless_gone(fs::read_dir(folder))?.into_iter().flatten() {
        let Some(entry) = unless_gone(entry)? else { continue };
        let Some(kind) = unless_gone(entry.file_type())? else { continue };
        let (path, name) = (entry.path(), format!("{prefix}{}", entry.file_name().display()));
        if kind.is_dir() || kind.is_symlink() && twinrun_files::is_dir(&path)? {
            has_deleted |= delete_under(&path, &format!("{name}/"), picks)?;
        } else if object_of(&name).is_some_and(picks) {
            unless_gone(fs::remove_file(path))?;
            has_deleted = true;
        }
    }
    if has_deleted {
        // An empty folder would pass for a base that has yet to expire. This fails for any other.
        _ = fs::remove_dir(folder);
    }
    Ok(has_deleted)
}

fn object_of(draft: &str) -> Option<&str> {
    let (object, number) = draft.rsplit_once('#')?;
    number.parse::<u64>().is_ok().then_some(object)
}

/// Two keepers may delete the same files at once.
fn unless_gone<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}
