//! The npm package `@twinrun/sdk`. The program carries it, so that the two always match.

use std::path::Path;
use std::{fs, io};

/// Where a project keeps it.
pub const FOLDER: &str = "twinrun-sdk";

/// Raise this with `INTERFACE` in `sdk/src/engine/index.ts`, when a call or the manifest changes.
pub(crate) const INTERFACE: u32 = 1;

macro_rules! files {
    ($($name:literal),+ $(,)?) => { [$(($name, include_str!(concat!("../sdk/", $name)))),+] };
}

const FILES: &[(&str, &str)] = &files![
    "package.json",
    "globals.d.ts",
    "src/context.ts",
    "src/declarations.ts",
    "src/endings.ts",
    "src/engine/describe.ts",
    "src/engine/globals.ts",
    "src/engine/index.ts",
    "src/engine/schemas.ts",
    "src/engine/web.ts",
    "src/entity.ts",
    "src/host.ts",
    "src/index.ts",
    "src/services.ts",
    "src/testing/index.ts",
    "src/testing/process.ts",
];

/// Writes it into a project's folder, over any earlier version.
pub fn write(project: &Path) -> io::Result<()> {
    FILES.iter().try_for_each(|(name, text)| {
        let file = project.join(FOLDER).join(name);
        fs::create_dir_all(file.with_file_name("")).and_then(|()| fs::write(file, text))
    })
}

/// Whether a path in a source map is one of its files.
pub(crate) fn has(path: &str) -> bool {
    FILES.iter().any(|(name, _)| path.strip_suffix(name).is_some_and(|it| it.ends_with("sdk/")))
}

pub(crate) fn mismatch(call: &str) -> String {
    format!("@twinrun/sdk has the call {call}, which this program lacks; run `twinrun sdk`")
}
