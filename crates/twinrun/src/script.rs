//! The commands for handlers in TypeScript: `twinrun pack`, `twinrun sdk` and the server of `npm test`.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use twinrun_script::{Bundle, Script, package};
use twinrun_sdk::App;

#[derive(clap::Args)]
pub struct PackArgs {
    /// The file that imports all the handlers
    #[arg(default_value = "src/index.ts")]
    entry: PathBuf,
    /// The worker to write
    #[arg(short, long, value_name = "FILE")]
    output: PathBuf,
    /// Add them to your own Rust worker, in place of a copy of this program
    #[arg(long, value_name = "WORKER")]
    onto: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct SdkArgs {
    /// The folder with the project's package.json
    #[arg(default_value = ".")]
    project: PathBuf,
}

#[derive(clap::Args)]
pub struct KitArgs {
    entry: PathBuf,
    #[arg(long)]
    seed: u64,
}

pub fn pack(PackArgs { entry, output, onto }: PackArgs) -> anyhow::Result<()> {
    write_worker(&Bundle::build(&entry)?, onto.as_deref(), &output)?;
    println!("{} is build {}", output.display(), twinrun_sdk::build_of(&output)?);
    Ok(())
}

/// Writes nothing unless the handlers load.
pub fn write_worker(bundle: &Bundle, onto: Option<&Path>, to: &Path) -> anyhow::Result<()> {
    app_of(bundle)?;
    bundle.pack(onto, to)
}

pub fn app_of(bundle: &Bundle) -> anyhow::Result<App> {
    Script::load(bundle)?.add_to(App::new())
}

pub fn sdk(SdkArgs { project }: SdkArgs) -> anyhow::Result<()> {
    let is_project = twinrun_files::is_file(&project.join("package.json"))?;
    ensure!(is_project, "{} has no package.json", project.display());
    package::write(&project).with_context(|| format!("cannot write to {}", project.display()))?;
    let folder = package::FOLDER;
    println!("Wrote {folder}. If the project does not use it yet, run:\n");
    println!("    npm install ./{folder} zod esbuild");
    Ok(())
}

pub fn serve_test_kit(KitArgs { entry, seed }: KitArgs) -> anyhow::Result<()> {
    Script::load(&Bundle::build(&entry)?)?.serve_test_kit(seed)
}
