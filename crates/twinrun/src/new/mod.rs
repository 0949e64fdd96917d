//! `twinrun new`: a project with a handler, its tests and lints that keep it deterministic.

mod sdk_source;

use std::fs;
use std::path::{PathBuf, absolute};

use anyhow::{Context, ensure};

use self::sdk_source::SdkSource;

const TEMPLATE: [(&str, &str); 6] = [
    ("Cargo.toml", include_str!("template/Cargo.toml.in")),
    ("clippy.toml", include_str!("template/clippy.toml.in")),
    (".gitignore", "/target\n/cluster\n"),
    ("README.md", include_str!("template/README.md.in")),
    ("src/main.rs", include_str!("template/main.rs.in")),
    ("src/wallet.rs", include_str!("template/wallet.rs.in")),
];

/// Names that Cargo refuses for a program, or that the project depends on.
const TAKEN: [&str; 7] =
    ["build", "deps", "examples", "incremental", "serde", "twinrun", "twinrun-sdk"];

#[derive(clap::Args)]
pub struct Args {
    /// A new or empty folder
    path: PathBuf,
    /// The package's name [default: the folder's]
    #[arg(long)]
    name: Option<String>,
    /// Depend on the SDK in this folder [default: from where this program was installed]
    #[arg(long, value_name = "DIR")]
    sdk_path: Option<PathBuf>,
}

pub fn run(Args { path, name, sdk_path }: Args) -> anyhow::Result<()> {
    let folder = absolute(&path)?;
    let name = name.or_else(|| Some(folder.file_name()?.to_str()?.into())).unwrap_or_default();
    check_name(&name)?;
    let sdk = sdk_path.map_or_else(|| Ok(SdkSource::of_this_program()), SdkSource::in_folder)?;
    let is_empty = !twinrun_files::is_file(&folder)? && twinrun_files::list(&folder)?.is_empty();
    ensure!(is_empty, "{} exists and is not an empty folder", path.display());

    let write = || {
        fs::create_dir_all(folder.join("src"))?;
        TEMPLATE.iter().try_for_each(|(file, text)| {
            let text = text.replace("{{name}}", &name).replace("{{sdk}}", &sdk.dependency());
            fs::write(folder.join(file), text)
        })
    };
    write().with_context(|| format!("cannot write to {}", path.display()))?;
    println!("Made {name} in {}. In that folder:\n", path.display());
    println!("    cargo test");
    println!("    cargo build");
    println!("    twinrun dev --dir cluster --app target/debug/{name}");
    Ok(())
}

fn check_name(name: &str) -> anyhow::Result<()> {
    let allowed = |c: char| c.is_ascii_alphanumeric() || "-_".contains(c);
    ensure!(
        name.starts_with(|c: char| c.is_ascii_alphabetic()) && name.chars().all(allowed),
        "{name:?} cannot name a package; pass --name with a letter, then letters, digits, - and _"
    );
    ensure!(!TAKEN.contains(&name), "the name {name:?} is taken; pass --name with another");
    Ok(())
}
