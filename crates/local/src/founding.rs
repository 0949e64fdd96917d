//! Founds a local cluster at its first start.

use std::path::Path;
use std::time::Duration;
use std::{io, thread};

use twinrun_client::{Access, ConnectError, FoundError};
use twinrun_files::{is_dir, list};
use twinrun_proto::timeline::NotFounded;

use crate::Manifest;

/// Whether any keeper has ever stored anything in `dir`, also one that this start leaves out.
pub(crate) fn has_keeper_data(dir: &Path) -> io::Result<bool> {
    for path in list(dir)? {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        if name.starts_with("keeper-") && is_dir(&path)? && !list(&path)?.is_empty() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns false while a founder has yet to start.
pub(crate) fn try_to_found(manifest: &Manifest) -> anyhow::Result<bool> {
    let Manifest { seeds, ca, token, .. } = manifest.clone();
    // The caller's thread may already be running a runtime.
    let founding = thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        io::Result::Ok(
            runtime.block_on(Access { seeds, ca, token }.found_without_archive(Duration::ZERO)),
        )
    });
    match founding.join().expect("founding does not panic")? {
        Ok(_) | Err(FoundError::NotFounded(NotFounded::Already { .. })) => Ok(true),
        Err(
            FoundError::Connect(ConnectError::Unreachable(_))
            | FoundError::NotFounded(NotFounded::Unreachable(_)),
        ) => Ok(false),
        Err(error) => Err(error.into()),
    }
}
