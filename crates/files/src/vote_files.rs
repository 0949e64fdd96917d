//! The files in which keepers record their votes, on a file system that lies in memory.
//!
//! Such a file must outlast its keeper's process, so that process cannot remove it. It begins with the path
//! of its data directory instead, by which others can tell when it is of no more use.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::Path;

pub const NAME_PREFIX: &str = "twinrun-votes-";
/// The path, filled up with zeros. Linux allows none that is longer.
pub const HEADER_BYTES: usize = 4096;

pub fn write_header(file: &File, data_dir: &Path) -> io::Result<()> {
    let mut header = data_dir.as_os_str().as_bytes().to_vec();
    header.resize(HEADER_BYTES, 0);
    file.write_all_at(&header, 0)
}

/// Removes the files whose data directories are `unwanted`, but none that a keeper has locked. A file
/// that is removed or left by mistake does no harm, so failures are ignored.
pub fn remove(folder: &Path, is_unwanted: impl Fn(&Path) -> bool) {
    let remove_one = |entry: fs::DirEntry| -> io::Result<()> {
        if entry.file_name().as_bytes().starts_with(NAME_PREFIX.as_bytes())
            && entry.file_type()?.is_file()
        {
            let (file, mut header) = (File::open(entry.path())?, [0; HEADER_BYTES]);
            file.read_exact_at(&mut header, 0)?;
            let data_dir = header.split(|byte| *byte == 0).next().unwrap_or_default();
            if is_unwanted(Path::new(OsStr::from_bytes(data_dir))) {
                file.try_lock()?;
                fs::remove_file(entry.path())?;
            }
        }
        Ok(())
    };
    fs::read_dir(folder).into_iter().flatten().flatten().for_each(|entry| _ = remove_one(entry));
}
