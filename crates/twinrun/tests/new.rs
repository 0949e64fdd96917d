//! `twinrun new`. Building the project that it makes takes minutes, and is left to `.ci/new-user`.

/// The project's handlers, with their own test.
#[path = "../src/new/template/wallet.rs.in"]
#[rustfmt::skip]
mod wallet;

use std::path::Path;
use std::process::Command;

/// The error, if it failed.
fn new(folder: &Path) -> Option<String> {
    let output =
        Command::new(env!("CARGO_BIN_EXE_twinrun")).arg("new").arg(folder).output().unwrap();
    (!output.status.success()).then(|| String::from_utf8(output.stderr).unwrap())
}

#[test]
fn it_writes_a_project_and_overwrites_nothing() {
    let parent = tempfile::tempdir().unwrap();
    let folder = parent.path().join("my-app");
    assert_eq!(new(&folder), None);
    let manifest = std::fs::read_to_string(folder.join("Cargo.toml")).unwrap();
    let manifest: toml::Table = manifest.parse().unwrap();
    assert_eq!(manifest["package"]["name"].as_str(), Some("my-app"));
    let sdk = manifest["dependencies"]["twinrun-sdk"]["path"].as_str().unwrap();
    assert!(twinrun_files::is_file(&Path::new(sdk).join("src/lib.rs")).unwrap());

    std::fs::write(folder.join("src/main.rs"), "mine").unwrap();
    assert!(new(&folder).unwrap().contains("not an empty folder"));
    assert_eq!(std::fs::read_to_string(folder.join("src/main.rs")).unwrap(), "mine");
}

#[test]
fn a_name_that_cargo_would_refuse_is_refused_first() {
    let parent = tempfile::tempdir().unwrap();
    for name in ["9lives", "my app", "a\"b", "build"] {
        assert!(new(&parent.path().join(name)).unwrap().contains("--name"), "{name}");
    }
    assert_eq!(std::fs::read_dir(parent.path()).unwrap().count(), 0);
}
