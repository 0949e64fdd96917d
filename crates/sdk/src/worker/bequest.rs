//! Hands the texts of a worker's files to the process that it restarts itself as.
//!
//! A running worker puts up with a file that has a mistake, and nobody expects a handler's crash to
//! change that. The texts hold secrets, and a restart may be unable to allocate. So they are written
//! ahead, into pipes that stay open through the restart. A file in memory would be subject to the
//! limit on file size.

#![allow(unsafe_code, reason = "the pipes come down to this process as bare descriptors")]

use std::collections::BTreeMap;
use std::ffi::{CStr, CString};
use std::io::{self, ErrorKind, PipeReader, Read, Write};
use std::os::fd::{AsRawFd, FromRawFd, RawFd};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::Path;
use std::sync::{LazyLock, Mutex, PoisonError};

use rustix::io::{FdFlags, fcntl_setfd, ioctl_fionbio};
use twinrun_net::FilesInForce;

/// Lists the pipes in order, each as its descriptor and inode. A child process inherits the variable
/// without the pipes, and the inode keeps it from reading something else under the same number.
pub(super) const PIPES: &str = "TWINRUN_FILES_IN_FORCE";

type Texts = BTreeMap<String, String>;

static INHERITED: LazyLock<Texts> = LazyLock::new(take_inherited);
static IN_FORCE: Mutex<Texts> = Mutex::new(Texts::new());
/// Nothing allocates or waits while holding this, so a restart can always take it.
static READY: Mutex<Option<Bequest>> = Mutex::new(None);

struct Bequest {
    pipes: Vec<PipeReader>,
    /// [`PIPES`] and its value.
    variable: CString,
}

/// One file may serve both the node and a service, which take it up at different times.
#[derive(Debug)]
pub enum FilesOf {
    Node,
    Services,
}

/// Runs `restart` with the environment variable that the next process needs. No new text comes into
/// force meanwhile. It allocates nothing.
pub fn leave<T>(restart: impl FnOnce(Option<&CStr>) -> T) -> T {
    let ready = READY.lock().unwrap_or_else(PoisonError::into_inner);
    // Only on Linux can the next process find the pipes, and hide them from its children.
    let ready = ready.as_ref().filter(|_| cfg!(target_os = "linux"));
    for pipe in ready.iter().flat_map(|it| &it.pipes) {
        _ = fcntl_setfd(pipe, FdFlags::empty());
    }
    restart(ready.map(|it| &*it.variable))
}

impl FilesOf {
    fn key(&self, path: &Path) -> String {
        format!("{self:?} {path:?}")
    }
}

impl FilesInForce for FilesOf {
    fn inherited(&self, path: &Path) -> Option<String> {
        INHERITED.get(&self.key(path)).cloned()
    }

    fn note(&self, path: &Path, text: &str) {
        let mut texts = IN_FORCE.lock().unwrap_or_else(PoisonError::into_inner);
        texts.insert(self.key(path), text.into());
        // The earlier texts go even if this fails, as they may grant what has since been withdrawn.
        let mut bequest = Bequest::of(&texts)
            .inspect_err(|error| tracing::warn!(%error, "a restart will read the files anew"))
            .ok();
        std::mem::swap(&mut bequest, &mut READY.lock().unwrap_or_else(PoisonError::into_inner));
    }
}

impl Bequest {
    fn of(texts: &Texts) -> io::Result<Self> {
        let json = serde_json::to_vec(texts)?;
        let (mut rest, mut pipes, mut variable) = (&json[..], Vec::new(), format!("{PIPES}="));
        while !rest.is_empty() {
            let (reader, mut writer) = io::pipe()?;
            // The write then takes as much as the pipe holds, usually 64 KiB.
            ioctl_fionbio(&writer, true)?;
            rest = &rest[writer.write(rest)?..];
            // A process that is forked at this moment keeps the writing end open.
            ioctl_fionbio(&reader, true)?;
            variable += &format!("{}:{} ", reader.as_raw_fd(), rustix::fs::fstat(&reader)?.st_ino);
            pipes.push(reader);
        }
        Ok(Self { pipes, variable: CString::new(variable)? })
    }
}

/// The loader calls this before `main`, which may start other programs before it starts the worker.
#[cfg(target_os = "linux")]
#[used]
#[unsafe(link_section = ".init_array")]
static BEFORE_MAIN: extern "C" fn() = {
    extern "C" fn hide_from_children() {
        for descriptor in find_inherited() {
            // SAFETY: it was open a moment ago, and nothing closes it before `main`.
            let pipe = unsafe { std::os::fd::BorrowedFd::borrow_raw(descriptor) };
            _ = fcntl_setfd(pipe, FdFlags::CLOEXEC);
        }
    }
    hide_from_children
};

fn find_inherited() -> Vec<RawFd> {
    let find = |listed: &str| {
        let (descriptor, inode) = listed.split_once(':')?;
        let open = std::fs::metadata(format!("/proc/self/fd/{descriptor}")).ok()?;
        let is_ours = open.file_type().is_fifo() && inode.parse() == Ok(open.ino());
        descriptor.parse().ok().filter(|_| is_ours)
    };
    std::env::var(PIPES).unwrap_or_default().split(' ').filter_map(find).collect()
}

fn take_inherited() -> Texts {
    let mut json = Vec::new();
    for descriptor in find_inherited() {
        // SAFETY: only `leave` lets these pipes reach a new program, and this runs once in each.
        let read = unsafe { PipeReader::from_raw_fd(descriptor) }.read_to_end(&mut json);
        if let Some(error) = read.err().filter(|it| it.kind() != ErrorKind::WouldBlock) {
            tracing::warn!(%error, "cannot read the files that were in force before the restart");
        }
    }
    serde_json::from_slice(&json).unwrap_or_default()
}
