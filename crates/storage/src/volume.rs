//! The file system under the data directory: its free room, and what a failed read, write or sync means.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Read};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use rustix::fs::{Advice, fadvise};
use rustix::io::Errno;
use twinrun_files::{AccessError, access, if_present};
use twinrun_proto::disk::Usage;

/// Room that is kept for the work in flight and for the checkpoints that let the log shrink.
const RESERVE_BYTES_MAX: u64 = 1 << 30;
const RESERVE_SHARE: u64 = 16;
const RECHECK: Duration = Duration::from_millis(50);
const DELETE_STEP_BYTES: u64 = 8 << 20;
/// Between those steps a busy log is left alone for this long, unless room is short.
const DELETE_PATIENCE: Duration = Duration::from_secs(5);
/// That shrinks to nothing as a file waits this long, so unwanted files cannot pile up.
const DELETE_WITHIN: Duration = Duration::from_secs(600);
const BUSY_SYNCS_PER_RECHECK: usize = 10;
const AMPLE_BYTES: u64 = 4 << 30;
/// A sync of the log waits for whatever the device has been given. So other files reach it in pieces
/// of this size, and the log never queues behind more than one. Smaller ones cost more than they gain.
pub const PIECE_BYTES: usize = 256 << 10;
const LONGEST_REST: Duration = Duration::from_millis(5);

/// The storage was closed while a write was waiting for the disk.
#[derive(Debug)]
pub struct Closed;

pub struct Volume {
    dir: File,
    last_check: Mutex<Option<(Instant, Option<Usage>)>>,
    turn: Mutex<()>,
    log_syncs: AtomicUsize,
    waiting_writers: AtomicUsize,
    closed: AtomicBool,
    #[cfg(test)]
    pub refuses_writes: AtomicBool,
}

fn free(usage: Usage) -> u64 {
    usage.size - usage.used
}

fn reserve(usage: Usage) -> u64 {
    (usage.size / RESERVE_SHARE).min(RESERVE_BYTES_MAX)
}

impl Volume {
    pub fn new(dir: &Path) -> io::Result<Self> {
        Ok(Self {
            dir: File::open(dir)?,
            last_check: Mutex::default(),
            turn: Mutex::default(),
            log_syncs: AtomicUsize::new(0),
            waiting_writers: AtomicUsize::new(0),
            closed: AtomicBool::new(false),
            #[cfg(test)]
            refuses_writes: AtomicBool::new(false),
        })
    }

    /// True while only the reserve is left, or a write is waiting.
    pub fn is_full(&self) -> bool {
        !self.takes_writes(|usage| free(usage) >= reserve(usage))
    }

    /// The log's files are used again and again, so entries that write no rows need little of the
    /// reserve. The other half is for the checkpoints that let those files go.
    pub fn has_room_for_log(&self) -> bool {
        self.takes_writes(|usage| free(usage) >= reserve(usage) / 2)
    }

    fn takes_writes(&self, has_room: impl FnOnce(Usage) -> bool) -> bool {
        if self.waiting_writers.load(Relaxed) > 0 {
            return false;
        }
        let mut last_check = self.last_check.lock();
        let usage = match *last_check {
            Some((at, usage)) if at.elapsed() < RECHECK => usage,
            _ => last_check.insert((Instant::now(), self.usage().ok())).1,
        };
        usage.is_some_and(has_room)
    }

    /// Whether `bytes` fit without touching the reserve.
    fn has_room_for(&self, bytes: u64) -> bool {
        self.usage().is_ok_and(|usage| free(usage) >= reserve(usage) + bytes)
    }

    pub fn usage(&self) -> io::Result<Usage> {
        let stats = rustix::fs::fstatvfs(&self.dir)?;
        let size = stats.f_blocks * stats.f_frsize;
        Ok(Usage { used: size.saturating_sub(stats.f_bavail * stats.f_frsize), size })
    }

    /// Whether a file that is only an optimisation may take `bytes`.
    pub fn can_spare(&self, bytes: u64) -> bool {
        !self.is_full() && self.has_room_for(bytes)
    }

    /// Waits at least a moment, and then until [`Volume::can_spare`] or the storage closes.
    pub fn await_room_for(&self, bytes: u64) {
        thread::sleep(RECHECK);
        while !self.is_closed() && !self.can_spare(bytes) {
            thread::sleep(RECHECK);
        }
    }

    pub fn write(&self, file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
        #[cfg(test)]
        if self.refuses_writes.load(Relaxed) {
            file.write_all_at(&bytes[..bytes.len() / 2], offset)?;
            return Err(io::ErrorKind::StorageFull.into());
        }
        file.write_all_at(bytes, offset)
    }

    /// Repeats `attempt` until the disk takes it. The volume counts as full meanwhile.
    ///
    /// Unlike a failed sync, a failed write leaves no doubt about what is durable.
    pub fn retry<T>(
        &self,
        what: &str,
        mut attempt: impl FnMut() -> io::Result<T>,
    ) -> Result<T, Closed> {
        match attempt() {
            Ok(value) => return Ok(value),
            Err(error) => tracing::error!(%error, "cannot {what}; waiting for the disk"),
        }
        self.waiting_writers.fetch_add(1, Relaxed);
        let outcome = loop {
            if self.is_closed() {
                break Err(Closed);
            }
            thread::sleep(RECHECK);
            if let Ok(value) = attempt() {
                tracing::info!("able to {what} again");
                break Ok(value);
            }
        };
        self.waiting_writers.fetch_sub(1, Relaxed);
        outcome
    }

    /// Writes one piece of a file to the device. Unless the caller is behind with its work, it takes
    /// turns with the other threads that do so, and then leaves the disk to the log for as long.
    ///
    /// Nothing is durable before the caller syncs the file, which then has only its metadata left to write.
    pub fn write_gently<E>(
        &self,
        file: &File,
        is_behind: bool,
        write: impl FnOnce() -> Result<(), E>,
    ) -> Result<(), E> {
        // Filling the page cache can take longer than emptying it, and does not occupy the disk.
        write()?;

        let turn = (!is_behind).then(|| self.turn.lock());
        let started = Instant::now();
        write_back(file);
        if let Some(turn) = turn {
            thread::sleep(started.elapsed().min(LONGEST_REST));
            MutexGuard::unlock_fair(turn);
        }
        Ok(())
    }

    /// Deletes a file a piece at a time, as freeing blocks holds up everyone's syncs.
    pub fn delete_gently(&self, path: &Path, file: &File, unwanted_since: Instant) {
        delete(path);
        let mut length = file.metadata().map_or(0, |metadata| metadata.len());
        while length > DELETE_STEP_BYTES / 8 && self.await_lull(patience(unwanted_since.elapsed()))
        {
            length = length.saturating_sub(DELETE_STEP_BYTES);
            if file.set_len(length).is_err() {
                return;
            }
            sync_all(file);
        }
    }

    pub fn note_log_sync(&self) {
        self.log_syncs.fetch_add(1, Relaxed);
    }

    /// Returns false if there is no time to be gentle.
    fn await_lull(&self, patience: Duration) -> bool {
        let started = Instant::now();
        while !self.is_closed() && !self.is_full() {
            let before = self.log_syncs.load(Relaxed);
            thread::sleep(RECHECK);
            let is_busy =
                self.log_syncs.load(Relaxed).wrapping_sub(before) >= BUSY_SYNCS_PER_RECHECK;
            if !is_busy || started.elapsed() > patience || !self.has_room_for(AMPLE_BYTES) {
                return true;
            }
        }
        false
    }

    /// Makes background work give up instead of waiting.
    pub fn close(&self) {
        self.closed.store(true, Relaxed);
    }

    pub fn is_closed(&self) -> bool {
        self.closed.load(Relaxed)
    }
}

fn patience(waited: Duration) -> Duration {
    DELETE_PATIENCE.mul_f64(DELETE_WITHIN.saturating_sub(waited).div_duration_f64(DELETE_WITHIN))
}

pub fn sync_data(file: &File) {
    abort_on_failure(file.sync_data());
}

/// Gives the device a file's changed pages, and waits for it to take them. Unlike a sync, this commits
/// no journal and empties no cache. It uses up the report of a failed write as a sync does.
#[allow(unsafe_code, reason = "no safe library offers this call")]
fn write_back(file: &File) {
    let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE
        | libc::SYNC_FILE_RANGE_WRITE
        | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: the call takes no memory, and the descriptor is open.
    if unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, flags) } != 0 {
        match io::Error::last_os_error() {
            error if error.kind() == io::ErrorKind::Unsupported => sync_data(file),
            error => abort_on_failure(Err(error)),
        }
    }
}

pub fn sync_all(file: &File) {
    abort_on_failure(file.sync_all());
}

/// Makes the names in a folder durable, if there is such a folder.
pub fn sync_folder(path: &Path) -> Result<(), AccessError> {
    if_present(path, File::open).map(|folder| folder.iter().for_each(sync_all))
}

/// After a failed sync the kernel never writes that data, and reports success the next time. The
/// next process must not trust it either: see [`read_durable`].
pub fn abort_on_failure(sync: io::Result<()>) {
    if let Err(error) = sync {
        tracing::error!(%error, "a sync failed; stopping");
        eprintln!("twinrun: a sync failed, so this keeper stops: {error}");
        std::process::abort();
    }
}

/// Reads a whole file as it would be found after a power cut.
///
/// The page cache can differ from the disk in two ways. A process that was killed leaves dirty
/// pages, which the sync writes. A sync that failed leaves pages that are marked clean and were
/// never written. Only dropping them shows what the disk holds, and it also keeps a later write to
/// this file from building on them.
pub fn read_durable(mut file: &File, buffer: &mut Vec<u8>) -> io::Result<()> {
    sync_data(file);
    fadvise(file, 0, None, Advice::DontNeed)?;
    buffer.clear();
    file.read_to_end(buffer).map(drop)
}

/// Reads a part of an open file. `None` means that the file is too short.
///
/// A failed read ends the process, so that no caller can take it for damage and discard the data. A
/// volume that is detached for a moment fails every read, and may do so on all keepers at once.
pub fn read_part(file: &File, path: &Path, part: Range<u64>) -> Option<Vec<u8>> {
    let mut bytes = vec![0; (part.end - part.start) as usize];
    match file.read_exact_at(&mut bytes, part.start) {
        Ok(()) => Some(bytes),
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => None,
        Err(cause) => exit_on(&AccessError { path: path.to_owned(), cause }),
    }
}

fn exit_on(error: &AccessError) -> ! {
    tracing::error!(%error, "a read failed; stopping");
    eprintln!("twinrun: a read failed, so this keeper stops: {error}");
    std::process::exit(1);
}

/// Reads a synced file from the device and by its path, as a restart would. `part` is given the
/// file's length, and chooses what to read. `None` means that the file is absent or too short.
///
/// It fails if there is no descriptor or memory to spare, which callers can bring about by opening
/// connections. Any other error would stop a restart too, and ends the process now.
pub fn reread(
    path: &Path,
    part: impl FnOnce(u64) -> Range<u64>,
) -> Result<Option<Vec<u8>>, AccessError> {
    let read = if_present(path, |path| {
        let file = File::open(path)?;
        let part = part(file.metadata()?.len());
        fadvise(&file, part.start, (part.end - part.start).try_into().ok(), Advice::DontNeed)?;
        Ok(read_part(&file, path, part))
    });
    read.map(Option::flatten).map_err(|error| match Errno::from_io_error(&error.cause) {
        Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM) => error,
        _ => exit_on(&error),
    })
}

/// Deletes a file that nothing refers to. One that stays is found again at the next start.
pub fn delete(path: &Path) {
    if let Err(error) = fs::remove_file(path)
        && error.kind() != io::ErrorKind::NotFound
    {
        tracing::warn!(?path, %error, "cannot delete a file that is no longer needed");
    }
}

pub fn create(path: &Path) -> io::Result<File> {
    let mut options = File::options();
    options.read(true).write(true).create(true).truncate(true).mode(0o600);
    Ok(access(path, |path| options.open(path))?)
}

/// Creates a folder, and its parents, unless they exist.
pub fn create_folder(path: &Path) -> io::Result<()> {
    Ok(access(path, |path| DirBuilder::new().recursive(true).mode(0o700).create(path))?)
}

pub fn open(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).open(path)
}
