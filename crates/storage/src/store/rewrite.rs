//! What a store keeps track of in order to get old versions of rows out of its files.

use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use twinrun_proto::Timestamp;
use twinrun_proto::disk::{Hasher, RowFn, Table};

use crate::volume::{self, Volume};

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Stage {
    #[default]
    Done,
    /// The changes from before it was asked for have yet to be saved.
    Asked,
    Due,
    /// The disk had no room for it.
    Failed,
}

/// How far the rewrite of each table has come.
#[derive(Default)]
pub struct Rewrites {
    stages: Mutex<[Stage; Table::ALL.len()]>,
    /// Picks rows that would otherwise stay until their whole file goes.
    pub is_dropped: Mutex<Option<RowFn<bool>>>,
}

impl Rewrites {
    pub fn of(&self, table: Table) -> Stage {
        self.stages.lock()[table as usize]
    }

    pub fn set(&self, table: Table, stage: Stage) {
        self.stages.lock()[table as usize] = stage;
    }
}

/// A file that names the last erasure which a store's files were purged of. Without it they are purged
/// again, so it needs no sync and no checksum.
pub struct PurgeNote {
    path: PathBuf,
    text: String,
}

impl PurgeNote {
    /// The seed tells this store from one that takes its place.
    pub fn new(folder: &Path, Hasher { seed }: Hasher, Timestamp(erased_at): Timestamp) -> Self {
        Self { path: folder.join("purged"), text: format!("{seed:x} {erased_at}\n") }
    }

    pub fn exists(&self) -> bool {
        twinrun_files::read(&self.path).is_ok_and(|it| it.as_deref() == Some(self.text.as_bytes()))
    }

    pub fn write(&self, volume: &Volume) {
        let Self { path, text } = self;
        match volume::create(path).and_then(|file| volume.write(&file, text.as_bytes(), 0)) {
            Ok(()) => tracing::info!(?path, "a replica's files are purged of deleted entities"),
            Err(error) => tracing::warn!(?path, %error, "cannot record a purge"),
        }
    }
}
