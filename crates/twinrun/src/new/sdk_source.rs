//! Where a new project gets the SDK: from the same place, and so at the same version, as this program.

use std::path::{Path, PathBuf};

use anyhow::ensure;
use toml::{Table, Value};

#[derive(Debug, PartialEq, Eq)]
pub enum SdkSource {
    Git { url: String, commit: String },
    Folder(PathBuf),
    Registry,
}

impl SdkSource {
    pub fn in_folder(folder: PathBuf) -> anyhow::Result<Self> {
        let is_crate = twinrun_files::is_file(&folder.join("Cargo.toml"))?;
        ensure!(is_crate, "{} has no Cargo.toml", folder.display());
        Ok(Self::Folder(folder.canonicalize()?))
    }

    /// A program from git was built in Cargo's cache, which is no place to point a project at.
    pub fn of_this_program() -> Self {
        let beside_source = Path::new(env!("CARGO_MANIFEST_DIR")).with_file_name("sdk");
        let from_git = install_record().and_then(|record| Self::installed_from_git(&record));
        from_git.or_else(|| Self::in_folder(beside_source).ok()).unwrap_or(Self::Registry)
    }

    /// The record's keys look like `twinrun 0.1.0 (git+URL?branch=main#COMMIT)`.
    fn installed_from_git(record: &str) -> Option<Self> {
        let record: Table = record.parse().ok()?;
        let ours = concat!(env!("CARGO_PKG_NAME"), " ", env!("CARGO_PKG_VERSION"), " (git+");
        let source = record.get("v1")?.as_table()?.keys().find_map(|key| key.strip_prefix(ours))?;
        let (url, commit) = source.strip_suffix(')')?.rsplit_once('#')?;
        let url = url.split_once('?').map_or(url, |(url, _)| url);
        Some(Self::Git { url: url.into(), commit: commit.into() })
    }

    /// The value for a manifest's `[dependencies]`.
    pub fn dependency(&self) -> String {
        let quote = |text: &str| Value::from(text);
        match self {
            Self::Git { url, commit } => {
                format!("{{ git = {}, rev = {} }}", quote(url), quote(commit))
            }
            Self::Folder(folder) => format!("{{ path = {} }}", quote(&folder.to_string_lossy())),
            Self::Registry => quote(env!("CARGO_PKG_VERSION")).to_string(),
        }
    }
}

/// `cargo install` lists what it has put in `ROOT/bin` in `ROOT/.crates.toml`.
fn install_record() -> Option<String> {
    let program = std::env::current_exe().ok()?;
    std::fs::read_to_string(program.parent()?.with_file_name(".crates.toml")).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_install_from_git_pins_the_sdk_to_its_commit() {
        let record = |source| {
            let version = env!("CARGO_PKG_VERSION");
            format!(
                "[v1]\n'other 1.0.0 (git+file:///x#0)' = []\n'twinrun {version} ({source})' = []"
            )
        };
        let git = SdkSource::installed_from_git(&record("git+file:///src/a%20b?branch=main#abc"));
        assert_eq!(git.unwrap().dependency(), r#"{ git = "file:///src/a%20b", rev = "abc" }"#);
        assert_eq!(SdkSource::installed_from_git(&record("path+file:///src")), None);
    }
}
