//! A project's handlers as one script, which the project's own esbuild makes.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};

use anyhow::{Context, bail, ensure};

/// Starts a script's last line.
const SOURCE_MAP: &str = "//# sourceMappingURL=data:application/json;base64,";
/// Ends a packed worker, after its script and that script's length. The number is the format's version.
const MAGIC: &[u8; 16] = b"twinrun-script-1";
const TRAILER_BYTES: u64 = 8 + MAGIC.len() as u64;

#[derive(Clone, PartialEq, Eq)]
pub struct Bundle(String);

/// Gives a new bundle after each save, until it is dropped. Errors go to standard error.
pub struct Watch {
    /// It ends when its input is closed.
    esbuild: Child,
    output: BufReader<ChildStdout>,
}

impl Bundle {
    /// Whether this names a script's first file, and not a program.
    pub fn is_entry(path: &Path) -> bool {
        path.extension()
            .is_some_and(|it| ["ts", "mts", "js", "mjs"].iter().any(|known| it == *known))
    }

    /// Bundles this file with all that it imports. It checks no types.
    pub fn build(entry: &Path) -> anyhow::Result<Self> {
        let output = esbuild(entry)?.stdin(Stdio::null()).output().context("cannot run esbuild")?;
        let errors = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "cannot bundle {}:\n{}", entry.display(), errors.trim());
        eprint!("{errors}");
        Ok(Self(String::from_utf8(output.stdout)?))
    }

    /// The one that is appended to the running program, if there is one.
    pub fn packed() -> anyhow::Result<Option<Self>> {
        Self::appended_to(&running_file()?).context("cannot read this program's file")
    }

    /// Writes a copy of a worker with this appended. `None` stands for the running program.
    pub fn pack(&self, worker: Option<&Path>, to: &Path) -> anyhow::Result<()> {
        let worker = worker.map_or_else(running_file, |it| Ok(it.into()))?;
        let cannot_read = || format!("cannot read {}", worker.display());
        if Self::appended_to(&worker).with_context(cannot_read)?.is_some() {
            bail!("{} is packed already", worker.display());
        }
        let write = || {
            // A program that is running cannot be written to, but it can be replaced.
            let folder = std::path::absolute(to)?.with_file_name("");
            std::fs::create_dir_all(&folder)?;
            let mut file = tempfile::NamedTempFile::new_in(folder)?;
            io::copy(&mut File::open(&worker)?, file.as_file_mut())?;
            let length = (self.0.len() as u64).to_le_bytes();
            file.write_all(&[self.0.as_bytes(), &length, MAGIC].concat())?;
            file.as_file().set_permissions(PermissionsExt::from_mode(0o755))?;
            file.persist(to).map(drop).map_err(|it| it.error)
        };
        write().with_context(|| format!("cannot write {}", to.display()))
    }

    pub(crate) fn source(&self) -> &str {
        self.parts().0
    }

    /// In base 64.
    pub(crate) fn source_map(&self) -> &str {
        self.parts().1.trim_end()
    }

    fn parts(&self) -> (&str, &str) {
        self.0.rsplit_once(SOURCE_MAP).unwrap_or((&self.0, ""))
    }

    fn appended_to(program: &Path) -> io::Result<Option<Self>> {
        let mut file = File::open(program)?;
        let Some(end) = file.metadata()?.len().checked_sub(TRAILER_BYTES) else { return Ok(None) };
        let (mut length, mut magic) = ([0; 8], [0; MAGIC.len()]);
        file.seek(SeekFrom::Start(end))?;
        file.read_exact(&mut length).and_then(|()| file.read_exact(&mut magic))?;
        if magic != *MAGIC {
            return Ok(None);
        }
        let length = u64::from_le_bytes(length);
        file.seek(SeekFrom::Start(end.checked_sub(length).ok_or(io::ErrorKind::InvalidData)?))?;
        io::read_to_string(file.take(length)).map(|text| Some(Self(text)))
    }
}

impl Watch {
    /// The first bundle comes at once, unless the project has an error.
    pub fn start(entry: &Path) -> anyhow::Result<Self> {
        let mut command = esbuild(entry)?;
        command.arg("--watch").stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut esbuild = command.spawn().context("cannot run esbuild")?;
        let output = BufReader::new(esbuild.stdout.take().expect("it is piped"));
        Ok(Self { esbuild, output })
    }
}

impl Iterator for Watch {
    type Item = Bundle;

    fn next(&mut self) -> Option<Bundle> {
        let mut text = String::new();
        loop {
            let start = text.len();
            self.output.read_line(&mut text).ok().filter(|bytes| *bytes > 0)?;
            if text[start..].starts_with(SOURCE_MAP) {
                return Some(Bundle(text));
            }
        }
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        _ = self.esbuild.wait();
    }
}

/// A deployment may put another file at the path that this process was started from.
fn running_file() -> io::Result<PathBuf> {
    if cfg!(target_os = "linux") { Ok("/proc/self/exe".into()) } else { std::env::current_exe() }
}

fn esbuild(entry: &Path) -> anyhow::Result<Command> {
    ensure!(twinrun_files::is_file(entry)?, "there is no file at {}", entry.display());
    let entry = entry.canonicalize()?;
    let folder_with = |file: &str| {
        let mut folders = entry.ancestors().skip(1);
        let found = folders.find(|it| twinrun_files::is_file(&it.join(file)).unwrap_or(false));
        found.with_context(|| {
            format!("no folder above {} has {file}; run `npm install`", entry.display())
        })
    };
    const ESBUILD: &str = "node_modules/.bin/esbuild";
    let mut command = Command::new(folder_with(ESBUILD)?.join(ESBUILD));
    // The script has paths from this folder, so a project gives one build wherever it lies.
    command.current_dir(folder_with("package.json")?).arg(&entry).args([
        "--bundle",
        "--format=iife",
        "--target=es2023",
        "--platform=browser",
        // The language's own clock and random numbers must be replaced before any library keeps them.
        "--inject:@twinrun/sdk/engine",
        "--sourcemap=inline",
        "--sources-content=false",
        "--log-level=warning",
    ]);
    Ok(command)
}
