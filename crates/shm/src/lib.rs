//! Memory that outlasts a keeper's process, but not a reboot: a System V shared memory segment.
//!
//! Unlike a file on a tmpfs, a segment has no path. So no backup, copy or snapshot of files takes it
//! along, and none puts an old one back.

#![allow(unsafe_code, reason = "neither std nor rustix offers these system calls")]

use std::ffi::c_int;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, io, mem, ptr, slice};

use twinrun_proto::{NodeId, Seal};

/// The top byte of every key. With the size, it tells keepers' segments from other programs'.
const TAG: libc::key_t = b't' as _;
const OWNER_ONLY: c_int = 0o600;

/// Names one keeper's segment.
#[derive(Clone, Copy, Debug)]
pub struct Key(libc::key_t);

impl Key {
    pub fn of(node: NodeId, data_dir: &Path) -> Self {
        let data_dir = fs::canonicalize(data_dir).unwrap_or_else(|_| data_dir.into());
        let Seal(hash) = Seal::of(&(node, data_dir.as_os_str().as_encoded_bytes()));
        Self(TAG << 24 | (hash >> 40) as libc::key_t)
    }

    /// Does to the segment what a reboot would.
    pub fn remove(self) {
        // SAFETY: the call takes no pointer.
        if let Ok(id) = checked(unsafe { libc::shmget(self.0, 0, 0) }) {
            remove(id);
        }
    }
}

/// A segment that no other process had attached when this one did.
pub struct Segment {
    words: &'static [AtomicU64],
}

impl Segment {
    /// A new segment holds zeros, and takes memory only for the pages that are used.
    pub fn attach(Key(key): Key, words: usize) -> io::Result<Self> {
        let flags = libc::IPC_CREAT | OWNER_ONLY;
        // SAFETY: the call takes no pointer.
        let id = checked(unsafe { libc::shmget(key, words * size_of::<u64>(), flags) })?;
        // SAFETY: the kernel chooses the address, so no mapping is replaced.
        let start = unsafe { libc::shmat(id, ptr::null(), 0) };
        if start as isize == -1 {
            return Err(io::Error::last_os_error());
        }
        // SAFETY: `shmget` refuses a segment that is too small. The mapping is aligned to a page, and
        // lasts until `drop`, which no borrow of the words outlives.
        let segment = Self { words: unsafe { slice::from_raw_parts(start.cast(), words) } };
        let libc::shmid_ds { shm_perm: access, shm_nattch, .. } = status(id)?;
        // SAFETY: the call takes no pointer.
        let user = unsafe { libc::geteuid() };
        if access.cuid != user || access.mode as c_int & 0o777 != OWNER_ONLY {
            return Err(io::Error::other(format!("segment {key:#x} is not this user's own")));
        }
        // Each process counts after it has attached, so of two that race at most one goes on.
        if shm_nattch != 1 {
            return Err(io::Error::other(format!("another process uses segment {key:#x}")));
        }
        Ok(segment)
    }

    pub fn words(&self) -> &[AtomicU64] {
        self.words
    }
}

impl Drop for Segment {
    fn drop(&mut self) {
        // SAFETY: `shmat` gave this address, and nothing borrows the words any more.
        unsafe { libc::shmdt(self.words.as_ptr().cast()) };
    }
}

/// Removes the keepers' segments of so many words that no process has had attached for this long. A
/// keeper cannot remove its own, which must outlast it.
pub fn remove_idle(words: usize, idle_for: Duration) {
    let is_idle = |it: libc::shmid_ds| {
        let used_at = UNIX_EPOCH + Duration::from_secs(it.shm_dtime.max(it.shm_ctime) as u64);
        it.shm_segsz == words * size_of::<u64>()
            && it.shm_nattch == 0
            && used_at.elapsed().is_ok_and(|idle| idle >= idle_for)
    };
    for line in fs::read_to_string("/proc/sysvipc/shm").unwrap_or_default().lines() {
        let mut fields = line.split_whitespace().map(str::parse::<c_int>);
        if let (Some(Ok(key)), Some(Ok(id))) = (fields.next(), fields.next())
            && key >> 24 == TAG
            && status(id).is_ok_and(is_idle)
        {
            remove(id);
        }
    }
}

fn status(id: c_int) -> io::Result<libc::shmid_ds> {
    // SAFETY: all zeros is a valid `shmid_ds`, and the kernel writes nothing beyond it.
    unsafe {
        let mut status = mem::zeroed();
        checked(libc::shmctl(id, libc::IPC_STAT, &mut status)).map(|_| status)
    }
}

/// A segment that is left does no harm, so a failure is ignored.
fn remove(id: c_int) {
    // SAFETY: this command does not use the pointer.
    unsafe { libc::shmctl(id, libc::IPC_RMID, ptr::null_mut()) };
}

fn checked(result: c_int) -> io::Result<c_int> {
    if result == -1 { Err(io::Error::last_os_error()) } else { Ok(result) }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::sync::atomic::Ordering::Relaxed;

    use super::*;

    /// Marks the segment, and says whether it was marked before.
    fn mark(key: Key, words: usize) -> bool {
        Segment::attach(key, words).unwrap().words()[words - 1].swap(1, Relaxed) == 1
    }

    #[test]
    fn a_segment_has_one_holder_at_a_time_and_lasts_until_it_is_removed() {
        let data_dir = tempfile::tempdir().unwrap();
        let key = Key::of(NodeId(1), data_dir.path());
        assert!(!mark(key, 10));
        let holder = Segment::attach(key, 10).unwrap();
        assert!(Segment::attach(key, 10).is_err());
        drop(holder);
        assert!(Segment::attach(key, 11).is_err());
        assert!(mark(key, 10));
        key.remove();
        assert!(!mark(key, 10));
        key.remove();
    }

    #[test]
    fn only_idle_segments_of_the_given_size_are_swept() {
        let data_dir = tempfile::tempdir().unwrap();
        // No other run of this test on the machine has the same size.
        let words = 100 + std::process::id() as usize * 2;
        let sizes = [(1, words), (2, words), (3, words + 1)];
        let all = sizes.map(|(node, size)| (Key::of(NodeId(node), data_dir.path()), size));
        let mark_all = || all.map(|(key, size)| mark(key, size));
        mark_all();
        remove_idle(words, Duration::from_secs(3600));
        assert_eq!(mark_all(), [true; 3]);
        let holder = Segment::attach(all[1].0, words).unwrap();
        remove_idle(words, Duration::ZERO);
        drop(holder);
        assert_eq!(mark_all(), [false, true, true]);
        all.iter().for_each(|(key, _)| key.remove());
    }
}
