//! Hands the texts of a worker's files to the process that it restarts itself as.
//!
//! A running worker puts up with a file that has a mistake, and nobody expects a handler's crash to
//! change that. The texts hold secrets, and a restart may be unable to allocate. So they are written
//! ahead, to a file that is only in memory and that stays open through the restart. Each line is one
//! file's text, and a later line replaces an earlier one. Only Linux has such files.

#![allow(unsafe_code, reason = "the file comes down to this process as a bare descriptor")]

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::os::fd::{FromRawFd, RawFd};
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::{Resource, getrlimit};
use twinrun_net::FilesInForce;

const NAME: &str = "twinrun-files-in-force";

static BEQUEST: OnceLock<Bequest> = OnceLock::new();

struct Bequest {
    inherited: BTreeMap<String, String>,
    file: Option<File>,
    /// A text was not written, so the others may grant what has since been withdrawn.
    is_incomplete: AtomicBool,
}

/// One file may serve both the node and a service, which take it up at different times.
#[derive(Debug)]
pub enum FilesOf {
    Node,
    Services,
}

/// Call it just before the restart. It takes no lock and allocates nothing.
pub fn leave() {
    let bequest = BEQUEST.get().filter(|it| !it.is_incomplete.load(SeqCst));
    if let Some(file) = bequest.and_then(|it| it.file.as_ref()) {
        _ = fcntl_setfd(file, FdFlags::empty());
    }
}

impl FilesOf {
    fn key(&self, path: &Path) -> String {
        format!("{self:?} {path:?}")
    }
}

impl FilesInForce for FilesOf {
    fn inherited(&self, path: &Path) -> Option<String> {
        Bequest::get().inherited.get(&self.key(path)).cloned()
    }

    fn note(&self, path: &Path, text: &str) {
        let Bequest { file, is_incomplete, .. } = Bequest::get();
        let line = format!("{}\n", serde_json::json!([self.key(path), text]));
        let file = file.as_ref().filter(|file| has_room(file, line.len()));
        if file.is_none_or(|mut file| file.write_all(line.as_bytes()).is_err()) {
            is_incomplete.store(true, SeqCst);
        }
    }
}

impl Bequest {
    fn get() -> &'static Self {
        BEQUEST.get_or_init(|| {
            let lines = take_inherited().unwrap_or_default();
            // The restart may have cut the last line short.
            let inherited = lines.lines().filter_map(|it| serde_json::from_str(it).ok()).collect();
            Self { inherited, file: file_in_memory(), is_incomplete: AtomicBool::new(false) }
        })
    }
}

/// The limit on a file's size holds in memory too, and a write past it ends the process.
fn has_room(file: &File, bytes: usize) -> bool {
    let fits = |limit| file.metadata().is_ok_and(|it| it.len() + bytes as u64 <= limit);
    getrlimit(Resource::Fsize).current.is_none_or(fits)
}

/// The loader calls this before `main`, which may start other programs before it starts the worker.
#[cfg(target_os = "linux")]
#[used]
#[unsafe(link_section = ".init_array")]
static BEFORE_MAIN: extern "C" fn() = {
    extern "C" fn hide_from_children() {
        if std::env::var_os(super::program::CULPRIT).is_some()
            && let Some(descriptor) = find_inherited()
        {
            // SAFETY: it was open a moment ago, and nothing closes it before `main`.
            let file = unsafe { std::os::fd::BorrowedFd::borrow_raw(descriptor) };
            _ = fcntl_setfd(file, FdFlags::CLOEXEC);
        }
    }
    hide_from_children
};

fn find_inherited() -> Option<RawFd> {
    let name = format!("/memfd:{NAME} (deleted)");
    let mut open = fs::read_dir("/proc/self/fd").ok()?.flatten();
    let found = open.find(|it| it.path().read_link().is_ok_and(|it| it.as_os_str() == &*name))?;
    found.file_name().to_str()?.parse().ok()
}

fn take_inherited() -> Option<String> {
    let descriptor = find_inherited()?;
    // SAFETY: only `leave` lets a file of that name reach a new program, and this runs once in each.
    let _closed_on_return = unsafe { File::from_raw_fd(descriptor) };
    Some(String::from_utf8_lossy(&fs::read(format!("/proc/self/fd/{descriptor}")).ok()?).into())
}

#[cfg(target_os = "linux")]
fn file_in_memory() -> Option<File> {
    rustix::fs::memfd_create(NAME, rustix::fs::MemfdFlags::CLOEXEC).ok().map(File::from)
}

#[cfg(not(target_os = "linux"))]
fn file_in_memory() -> Option<File> {
    None
}
