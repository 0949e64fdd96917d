//! `twinrun new`: a project with a handler, its tests and lints that keep it deterministic.

mod sdk_source;

use std::fs;
use std::path::{PathBuf, absolute};

use anyhow::{Context, ensure};

use self::sdk_source::SdkSource;

const RUST: &[(&str, &str)] = &[
    ("Cargo.toml", include_str!("template/Cargo.toml.in")),
    ("clippy.toml", include_str!("template/clippy.toml.in")),
    (".gitignore", "/target\n/cluster\n"),
    ("README.md", include_str!("template/README.md.in")),
    ("src/main.rs", include_str!("template/main.rs.in")),
    ("src/wallet.rs", include_str!("template/wallet.rs.in")),
];

const TYPESCRIPT: &[(&str, &str)] = &[
    ("package.json", include_str!("typescript/package.json.in")),
    ("tsconfig.json", include_str!("typescript/tsconfig.json.in")),
    (".gitignore", "/node_modules\n/dist\n/cluster\n"),
    ("README.md", include_str!("typescript/README.md.in")),
    ("src/index.ts", include_str!("typescript/index.ts.in")),
    ("src/wallet.ts", include_str!("typescript/wallet.ts.in")),
    ("test/tsconfig.json", include_str!("typescript/test-tsconfig.json.in")),
    ("test/wallet.test.ts", include_str!("typescript/wallet.test.ts.in")),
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
    /// The handlers' language
    #[arg(long, default_value = "rust")]
    lang: Language,
    /// Depend on the Rust SDK in this folder [default: from where this program was installed]
    #[arg(long, value_name = "DIR")]
    sdk_path: Option<PathBuf>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Language {
    Rust,
    #[value(alias = "typescript")]
    Ts,
}

pub fn run(Args { path, name, lang, sdk_path }: Args) -> anyhow::Result<()> {
    ensure!(lang == Language::Rust || sdk_path.is_none(), "--sdk-path is only for Rust");
    let folder = absolute(&path)?;
    let name = name.or_else(|| Some(folder.file_name()?.to_str()?.into())).unwrap_or_default();
    check_name(&name)?;
    let sdk = sdk_path.map_or_else(|| Ok(SdkSource::of_this_program()), SdkSource::in_folder)?;
    let is_empty = !twinrun_files::is_file(&folder)? && twinrun_files::list(&folder)?.is_empty();
    ensure!(is_empty, "{} exists and is not an empty folder", path.display());

    let (template, first_commands, app) = match lang {
        Language::Rust => (RUST, ["cargo test", "cargo build"], format!("target/debug/{name}")),
        Language::Ts => (TYPESCRIPT, ["npm install", "npm test"], "src/index.ts".into()),
    };
    let write = || {
        for (file, text) in template {
            let text = text.replace("{{name}}", &name).replace("{{sdk}}", &sdk.dependency());
            fs::create_dir_all(folder.join(file).with_file_name(""))?;
            fs::write(folder.join(file), text)?;
        }
        if lang == Language::Ts { twinrun_script::package::write(&folder) } else { Ok(()) }
    };
    write().with_context(|| format!("cannot write to {}", path.display()))?;
    println!("Made {name} in {}. In that folder:\n", path.display());
    first_commands.iter().for_each(|command| println!("    {command}"));
    println!("    twinrun dev --dir cluster --app {app}");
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
