//! Gives one data directory the saved stores of another, without reading their rows.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use twinrun_proto::ShardId;

use crate::directory::Directory;
use crate::store::store_folder;
use crate::{Error, Result, volume};

/// How a file gets there.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Transplant {
    Copy,
    /// By a hard link, unless the directories are on two file systems. A store never changes a file that has
    /// another name, but damage to it would reach both.
    Share,
}

/// Neither directory may be open, both must be of this build, and `to` must have none of these stores.
pub fn transplant(from: &Path, to: &Path, shards: &[ShardId], how: Transplant) -> Result<()> {
    let (source, target) = (Directory::lock(from)?, Directory::lock(to)?);
    let of_shard = |shard: &ShardId| {
        let folder = store_folder(&target.stores(), *shard);
        volume::create_folder(&folder)?;
        for file in twinrun_files::list(&store_folder(&source.stores(), *shard))? {
            place(&file, &folder.join(file.file_name().expect("it was listed")), how)?;
        }
        Ok(volume::sync_folder(&folder)?)
    };
    let placed = shards.iter().try_for_each(of_shard);
    let placed = placed.and_then(|()| Ok(volume::sync_folder(&target.stores())?));
    placed.map_err(|cause| Error::Io { path: to.to_owned(), cause })
}

fn place(from: &Path, to: &Path, how: Transplant) -> io::Result<()> {
    if how == Transplant::Share {
        match fs::hard_link(from, to) {
            Err(error) if error.kind() == io::ErrorKind::CrossesDevices => {}
            linked => return linked,
        }
    }
    fs::copy(from, to)?;
    File::open(to)?.sync_all()
}
