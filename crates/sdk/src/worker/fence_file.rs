//! Keeps a worker's [fences](twinrun_proto::fence) through its restarts.
//!
//! Replaced disks may start when every process that has seen their replacement has ended.

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use twinrun_proto::fence::Fence;
use twinrun_proto::{Sealed, codec};

pub struct FenceFile(PathBuf);

impl FenceFile {
    /// It is in the folder that systemd or the chart gives the worker, or else beside its credentials.
    pub fn of(worker: &str, credentials: &Path) -> Self {
        let folders = std::env::var_os("STATE_DIRECTORY").filter(|it| !it.is_empty());
        let folder = folders.and_then(|it| std::env::split_paths(&it).next());
        let name = format!("{worker}.fences");
        Self(folder.map_or_else(|| credentials.with_file_name(&name), |it| it.join(&name)))
    }

    /// Keepers that serve show their fences again, so a file that cannot be read stops no worker.
    pub fn load(&self) -> Vec<Sealed<Fence>> {
        let fences = match std::fs::read(&self.0) {
            Ok(bytes) => codec::decode(&bytes).map_err(|error| error.to_string()),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            Err(error) => Err(error.to_string()),
        };
        fences.unwrap_or_else(|error| {
            tracing::warn!(file = ?self.0, error, "cannot read which disks have been replaced");
            Vec::new()
        })
    }

    fn save(&self, fences: &[Sealed<Fence>]) {
        if let Err(error) = self.replace(&codec::encode(&fences)) {
            let remedy = "set STATE_DIRECTORY to a folder that this worker can write to";
            tracing::warn!(file = ?self.0, %error, remedy, "cannot save which disks have been replaced");
        }
    }

    fn replace(&self, bytes: &[u8]) -> io::Result<()> {
        let draft = std::path::absolute(self.0.with_extension("fences-draft"))?;
        let mut file = File::create(&draft)?;
        file.write_all(bytes)?;
        file.sync_all()?;
        std::fs::rename(&draft, &self.0)?;
        draft.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
    }

    /// Saves each list that is sent, in order, on a thread that a slow disk may hold up. It calls
    /// `then` after each, even if the file cannot be written, so that such a worker still serves.
    pub fn save_in_background(
        self,
        then: impl Fn() + Send + 'static,
    ) -> io::Result<std::sync::mpsc::Sender<Vec<Sealed<Fence>>>> {
        let (sender, lists) = std::sync::mpsc::channel::<Vec<_>>();
        std::thread::Builder::new().name("fences".into()).spawn(move || {
            while let Ok(list) = lists.recv() {
                self.save(&list);
                then();
            }
        })?;
        Ok(sender)
    }
}

#[cfg(test)]
mod tests {
    use twinrun_proto::disk::LogId;
    use twinrun_proto::{Seal, ShardId, TimelineId};

    use super::*;

    #[test]
    fn it_gives_back_what_was_saved_last_and_nothing_if_it_is_missing_or_damaged() {
        let folder = tempfile::tempdir().unwrap();
        let file = FenceFile(folder.path().join("worker-0.fences"));
        assert_eq!(file.load(), []);
        for term in [3, 4] {
            let (timeline, shard, election) = (TimelineId(1), ShardId(2), LogId { term, index: 5 });
            let fence = Fence { timeline, shard, charter: None, election, membership: Seal(6) };
            file.save(&[Sealed::new(fence)]);
            assert_eq!(file.load(), [Sealed::new(fence)]);
        }
        std::fs::write(&file.0, [9]).unwrap();
        assert_eq!(file.load(), []);
    }
}
