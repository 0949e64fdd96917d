//! The executable that this process runs.

#![allow(unsafe_code, reason = "the standard library cannot execute a program without allocating")]

use std::ffi::{CString, OsStr, c_char};
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::ptr;

use anyhow::Context;
use twinrun_proto::BuildId;
use twinrun_proto::incident::{Harm, Suspect};

use super::bequest::{self, PIPES};

/// Carries a request's name across a restart, which may come too soon for any keeper to hear it.
const CULPRIT: &str = "TWINRUN_RESTARTED_BY";
/// Room for that variable, with its name.
const CULPRIT_BYTES: usize = 128;

/// The build that a worker's executable joins a cluster as.
pub fn build_of(executable: &Path) -> anyhow::Result<BuildId> {
    let mut hash = blake3::Hasher::new();
    File::open(executable)
        .and_then(|file| hash.update_reader(file).map(drop))
        .with_context(|| format!("cannot read {}", executable.display()))?;
    let short = *hash.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes");
    Ok(BuildId(u64::from_be_bytes(short)))
}

/// A deployment may put another file at the path that this process was started from.
fn running_file() -> io::Result<PathBuf> {
    if cfg!(target_os = "linux") { Ok("/proc/self/exe".into()) } else { std::env::current_exe() }
}

pub struct Program {
    pub build: BuildId,
}

impl Program {
    pub fn current() -> anyhow::Result<Self> {
        // Linux names a restarted process after the path that it executed, which is "exe".
        let command = std::env::var_os(CULPRIT).and(std::env::args_os().next()).unwrap_or_default();
        if let Some(name) = Path::new(&command).file_name() {
            drop(std::fs::write("/proc/self/comm", name.as_bytes()));
        }
        let path = running_file().context("cannot find this program's file")?;
        Ok(Self { build: build_of(&path)? })
    }

    /// The request that made this process restart, if one did.
    pub fn culprit() -> Option<(Suspect, Harm)> {
        let culprit: Option<_> = serde_json::from_str(&std::env::var(CULPRIT).ok()?).ok()?;
        culprit.map(|(words, harm)| (Suspect::from_words(words), harm))
    }

    /// Returns only if it fails.
    pub fn restart(&self, culprit: Option<(Suspect, Harm)>) -> anyhow::Error {
        let error = Restart::prepare().map_or_else(|error| error, |mut it| it.execute(culprit));
        anyhow::Error::new(error).context(format!("cannot restart build {}", self.build))
    }
}

/// All that it takes to start afresh under the same process ID, which is the one way to end a thread
/// that hangs.
pub struct Restart {
    path: CString,
    arguments: Vec<CString>,
    variables: Vec<CString>,
    /// Has room for the two lists that `execve` takes.
    pointers: Vec<*const c_char>,
}

// SAFETY: the pointers are read only by the call that has just written them.
unsafe impl Send for Restart {}

impl Restart {
    pub fn prepare() -> io::Result<Self> {
        let text = |text: &OsStr| CString::new(text.as_bytes());
        let variables = std::env::vars_os().filter(|(name, _)| name != CULPRIT && name != PIPES);
        let variables = variables.map(|(name, value)| text(&[name, value].join("=".as_ref())));
        let variables: Vec<_> = variables.collect::<Result<_, _>>()?;
        let arguments: Vec<_> =
            std::env::args_os().map(|it| text(&it)).collect::<Result<_, _>>()?;
        let pointers = Vec::with_capacity(arguments.len() + variables.len() + 4);
        Ok(Self { path: text(running_file()?.as_os_str())?, arguments, variables, pointers })
    }

    /// Takes no lock that a stuck thread could hold, and allocates nothing. Returns only if it fails.
    pub fn execute(&mut self, culprit: Option<(Suspect, Harm)>) -> io::Error {
        let mut variable = [0; CULPRIT_BYTES];
        let mut room = &mut variable[..CULPRIT_BYTES - 1];
        write!(room, "{CULPRIT}=").expect("there is room for a name");
        let culprit = culprit.map(|(suspect, harm)| (suspect.to_words(), harm));
        serde_json::to_writer(room, &culprit).expect("there is room for two seals and a word");

        let Self { path, arguments, variables, pointers } = self;
        pointers.clear();
        pointers.extend(arguments.iter().map(|it| it.as_ptr()).chain([ptr::null()]));
        pointers.extend(variables.iter().map(|it| it.as_ptr()));
        pointers.push(variable.as_ptr().cast());
        twinrun_net::log_relay::stop();
        bequest::leave(|pipes| {
            pointers.extend(pipes.map(|it| it.as_ptr()).into_iter().chain([ptr::null()]));
            let (arguments, variables) = pointers.split_at(arguments.len() + 1);
            // SAFETY: both lists end with a null pointer, and each of their texts with a zero.
            unsafe { libc::execve(path.as_ptr(), arguments.as_ptr(), variables.as_ptr()) };
            io::Error::last_os_error()
        })
    }
}
