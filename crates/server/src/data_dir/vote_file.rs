//! A keeper's [`MachineMemory`]: a locked file on a tmpfs, with a record for each shard.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use memmap2::{MmapMut, MmapOptions};
use rustix::fs::{FsWord, Mode, OFlags, statfs};
use rustix::time::{ClockId, clock_gettime};
use twinrun_files::vote_files::{self, HEADER_BYTES, NAME_PREFIX};
use twinrun_keeper::{MachineMemory, RecordSlot, RecordWords};
use twinrun_proto::{Moment, NodeId, Seal, ShardId};

use super::DataDir;

/// From `linux/magic.h`. A file on any other file system could be rolled back together with the disk.
const TMPFS: FsWord = 0x0102_1994;
const RECORD_BYTES: usize = size_of::<RecordWords>();

pub(crate) struct VoteFile {
    file: File,
    /// Each word is stored XORed with the file's inode number, so a copy of the file holds no record.
    mask: u64,
    uptime_at_start: Duration,
}

struct MappedRecord {
    bytes: MmapMut,
    mask: u64,
}

impl DataDir {
    /// `now` is by the clock of this process. It also removes the files of data directories that are gone.
    pub(crate) fn open_vote_file(
        &self,
        folder: &Path,
        node: NodeId,
        now: impl FnOnce() -> Moment,
    ) -> anyhow::Result<VoteFile> {
        ensure!(statfs(folder)?.f_type == TMPFS, "it is not on a tmpfs");
        vote_files::remove(folder, |it| matches!(twinrun_files::exists(it), Ok(false)));
        let data_dir = fs::canonicalize(&self.0)?;
        let name = Seal::of(&(node, data_dir.as_os_str().as_encoded_bytes()));
        let path = folder.join(format!("{NAME_PREFIX}{:016x}", name.0));
        // Any user may make files in the default folder.
        let flags = OFlags::RDWR | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let file = File::from(rustix::fs::open(&path, flags, Mode::RUSR | Mode::WUSR)?);
        let metadata = file.metadata()?;
        let is_own = metadata.uid() == rustix::process::geteuid().as_raw() && metadata.nlink() == 1;
        ensure!(is_own, "{} is not this user's own", path.display());
        file.try_lock().with_context(|| format!("cannot lock {}", path.display()))?;
        vote_files::write_header(&file, &data_dir)?;
        // Unlike `CLOCK_BOOTTIME`, this clock leaves out the time for which the machine was suspended.
        let uptime = Duration::try_from(clock_gettime(ClockId::Monotonic))?;
        let uptime_at_start = uptime.saturating_sub(now() - Moment(0));
        Ok(VoteFile { file, mask: metadata.ino(), uptime_at_start })
    }
}

impl VoteFile {
    fn map(&self, shard: ShardId) -> std::io::Result<MappedRecord> {
        let offset = (HEADER_BYTES + usize::from(shard.0) * RECORD_BYTES) as u64;
        // This write gives the record its page. On a full tmpfs, a store to a hole would raise SIGBUS.
        let mut present = [0; RECORD_BYTES];
        self.file.read_at(&mut present, offset)?;
        self.file.write_all_at(&present, offset)?;
        // SAFETY: the lock keeps other keepers from the file, and a shard has one replica at a time.
        #[allow(unsafe_code, reason = "a file cannot be mapped without it")]
        let bytes =
            unsafe { MmapOptions::new().offset(offset).len(RECORD_BYTES).map_mut(&self.file) }?;
        Ok(MappedRecord { bytes, mask: self.mask })
    }
}

impl MachineMemory for VoteFile {
    fn uptime_at_start(&self) -> Duration {
        self.uptime_at_start
    }

    fn open(&self, shard: ShardId) -> Option<(Box<dyn RecordSlot>, RecordWords)> {
        let warn = |error: &_| tracing::warn!(%shard, %error, "cannot record a replica's votes");
        let record = self.map(shard).inspect_err(warn).ok()?;
        let (stored, _) = record.bytes.as_chunks();
        let words = std::array::from_fn(|at| u64::from_le_bytes(stored[at]) ^ self.mask);
        Some((Box::new(record), words))
    }
}

impl RecordSlot for MappedRecord {
    fn store(&mut self, words: RecordWords) {
        self.bytes.copy_from_slice(words.map(|it| (it ^ self.mask).to_le_bytes()).as_flattened());
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tempfile::{TempDir, tempdir, tempdir_in};

    use super::*;

    const WORDS: RecordWords = [7; _];

    fn open(data_dir: &TempDir, folder: &Path) -> anyhow::Result<VoteFile> {
        DataDir::at(data_dir.path()).open_vote_file(folder, NodeId(1), || Moment(0))
    }

    #[test]
    fn a_record_passes_only_to_the_next_holder_of_the_very_file() {
        let (data_dir, memory) = (tempdir().unwrap(), tempdir_in("/dev/shm").unwrap());
        let open = || open(&data_dir, memory.path());
        let read = |shard| open().unwrap().open(shard).unwrap().1;
        let first = open().unwrap();
        first.open(ShardId::DIRECTORY).unwrap().0.store(WORDS);
        assert!(open().is_err());
        drop(first);
        assert!(read(ShardId::DIRECTORY) == WORDS && read(ShardId(0)) != WORDS);

        let path = twinrun_files::list(memory.path()).unwrap().remove(0);
        fs::copy(&path, path.with_extension("copy")).unwrap();
        fs::rename(path.with_extension("copy"), &path).unwrap();
        assert_ne!(read(ShardId::DIRECTORY), WORDS);
    }

    #[test]
    fn a_start_removes_the_files_of_stopped_keepers_whose_data_is_gone() {
        let memory = tempdir_in("/dev/shm").unwrap();
        let [gone, stopped, running, starting] = [(); 4].map(|()| tempdir().unwrap());
        let [_, _, _lock] = [&gone, &stopped, &running].map(|it| open(it, memory.path()).unwrap());
        drop((gone, running));
        open(&starting, memory.path()).unwrap();
        assert_eq!(twinrun_files::list(memory.path()).unwrap().len(), 3);
    }

    #[test]
    fn only_a_tmpfs_will_do() {
        let error = open(&tempdir().unwrap(), Path::new("/proc")).err().unwrap();
        assert_eq!(error.to_string(), "it is not on a tmpfs");
    }
}
