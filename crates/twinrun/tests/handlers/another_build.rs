//! A second build of the same handlers.

use std::path::{Path, PathBuf};
use std::process::Command;

/// A copy of the program that is one byte longer.
pub fn another_build(dir: &Path) -> PathBuf {
    let program = dir.join("next");
    // A file that this process wrote could be open in another test's fork, and refuse to run.
    let copy = ["-c", r#"cp "$0" "$1" && echo >> "$1""#, env!("CARGO_BIN_EXE_twinrun")];
    assert!(Command::new("sh").args(copy).arg(&program).status().unwrap().success());
    program
}
