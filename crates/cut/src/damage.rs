//! Tells a damaged backup from one that cannot be read. An operator may discard the first.

use std::io;

use twinrun_files::AccessError;

/// Calls a failure damage, in the words of `verdict`, unless it is an error from the system.
pub fn as_damage(error: anyhow::Error, verdict: impl FnOnce() -> String) -> anyhow::Error {
    let is_from_system = error.chain().any(|it| it.is::<io::Error>() || it.is::<AccessError>());
    if is_from_system { error } else { error.context(verdict()) }
}
