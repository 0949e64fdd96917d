//! Copies of a data directory that its keeper cannot tell from the original, for tests of faults.

use std::path::Path;
use std::{fs, io};

use twinrun_client::proto::{Seal, codec};

/// Gives the directory the file `home` of a system that reports nothing about where a folder lies. It
/// then passes for being at home anywhere, as on a hypervisor whose clones keep their serial numbers.
pub fn disguise_as_original(data_dir: &Path) -> io::Result<()> {
    // The encoding is fixed: the file's format, the first kind of record, and four absent facts.
    let (format, record) = (2_u32, &[0_u8; 5][..]);
    fs::write(data_dir.join("home"), codec::encode(&(format, Seal::of(&record), record)))
}
