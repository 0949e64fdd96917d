//! Small files that must never be seen half written.

use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::Context;

/// Every release has named its drafts so.
const DRAFT_PREFIX: &str = ".tmp";

/// Drops the byte order mark with which some editors begin a file, and reads UTF-16 if that names it.
pub fn read(path: &Path) -> anyhow::Result<String> {
    read_with(path, |bytes| Ok(String::from_utf8(bytes)?))
}

/// As [`read`], but replaces bytes that are not UTF-8, so that one in a comment hides no other line.
pub(crate) fn read_lossy(path: &Path) -> anyhow::Result<String> {
    read_with(path, |bytes| Ok(String::from_utf8_lossy(&bytes).into()))
}

fn read_with(
    path: &Path,
    from_utf8: fn(Vec<u8>) -> anyhow::Result<String>,
) -> anyhow::Result<String> {
    let read = || {
        let bytes = std::fs::read(path)?;
        let unit = match bytes[..] {
            [0xff, 0xfe, ..] => u16::from_le_bytes,
            [0xfe, 0xff, ..] => u16::from_be_bytes,
            _ => return from_utf8(bytes),
        };
        let units: Vec<_> = bytes.as_chunks().0.iter().copied().map(unit).collect();
        Ok(String::from_utf16_lossy(&units))
    };
    let text = read().with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').into())
}

/// Replaces a file atomically and durably. Only its owner can read the new one.
pub fn replace(path: &Path, content: impl AsRef<[u8]>) -> anyhow::Result<()> {
    let write = || {
        let path = std::path::absolute(path)?;
        let folder = path.parent().unwrap_or(&path);
        let mut draft = tempfile::NamedTempFile::with_prefix_in(DRAFT_PREFIX, folder)?;
        draft.write_all(content.as_ref())?;
        draft.as_file().sync_all()?;
        draft.persist(&path)?;
        File::open(folder)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Removes what a crash in [`replace`] has left. No other process may be writing to the folder.
pub fn remove_drafts(folder: &Path) -> anyhow::Result<()> {
    let remove = || {
        for entry in std::fs::read_dir(folder)? {
            let entry = entry?;
            let is_draft = entry.file_name().to_string_lossy().starts_with(DRAFT_PREFIX);
            if is_draft && entry.file_type()?.is_file() {
                std::fs::remove_file(entry.path())?;
            }
        }
        std::io::Result::Ok(())
    };
    remove().with_context(|| format!("cannot remove the drafts in {}", folder.display()))
}
