//! The `twinrun` command. Each subcommand has a module of its own.

mod backup;
mod bench;
mod chaos;
mod completions;
mod demo;
mod dev;
mod disk;
mod init;
mod keeper;
mod mocks;
mod new;
mod remote;
mod replay;
mod restore;
mod script;
mod worker;

use std::io::Write;
use std::process::ExitCode;

use clap::{Parser, Subcommand};

#[global_allocator]
static ALLOCATOR: twinrun_sdk::Allocator = twinrun_sdk::Allocator;

#[derive(Parser)]
#[command(version, about)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Watch a cluster catch a flipped bit, ride out a frozen worker and balance its books
    Demo,
    /// Run a cluster on this machine, in the foreground
    Dev(dev::Args),
    /// Make a cluster's certificate authority, configuration, credentials and tokens
    Init(init::Args),
    /// Run a keeper, which stores shards, compares copies and serves clients
    Keeper(keeper::Args),
    /// Run one worker, which serves the example ledger
    Worker(worker::Args),
    /// Make a project with a handler and a test
    New(new::Args),
    /// Make a worker of a project's TypeScript handlers
    Pack(script::PackArgs),
    /// Write this version of the npm package @twinrun/sdk into a project
    Sdk(script::SdkArgs),
    #[command(hide = true)]
    TestKit(script::KitArgs),
    /// Run a saved divergence again on this machine, with no outside calls
    Replay(replay::Args),
    /// Measure a cluster under open-loop load, and audit its answers
    Bench(bench::Args),
    /// Break a local cluster under load, and check every answer against the promises
    Chaos(chaos::Args),
    /// Serve the example ledger's `risk` and `bank` services
    Mocks(mocks::Args),
    /// Print a new dated idempotency key
    Key,
    #[command(flatten)]
    Remote(remote::Command),
    /// Save one consistent cut of a running cluster in a new folder
    Backup(backup::BackupArgs),
    /// Fill a new cluster's data directories from a backup or an archive
    Restore(restore::Args),
    /// Say whether the disks on which keepers wait were moved or copied
    Disk(disk::Args),
    /// Write the state, sends, timers and effects of one cut as JSON Lines
    Export(backup::ExportArgs),
    /// Print a completion script for a shell
    Completions(completions::Args),
}

fn main() -> ExitCode {
    let ended = twinrun_script::Bundle::packed().and_then(|packed| match packed {
        Some(bundle) => worker::run_packed(script::app_of(&bundle)?),
        None => run(Cli::parse().command).map(|()| ExitCode::SUCCESS),
    });
    ended.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}

fn run(command: Command) -> anyhow::Result<()> {
    if matches!(command, Command::Keeper(_) | Command::Bench(_) | Command::Mocks(_)) {
        twinrun_sdk::Allocator::keep_headroom()?;
    }
    if let Err(error) = twinrun_files::remove_abandoned_scratch() {
        eprintln!("warning: a process that was killed has left users' data: {error}");
    }
    match command {
        Command::Demo => demo::run(),
        Command::Bench(args) => bench::run(args),
        Command::Chaos(args) => chaos::run(args),
        Command::Dev(args) => dev::run(args),
        Command::Init(args) => init::run(args),
        Command::Keeper(args) => keeper::run(args),
        Command::Worker(args) => worker::run(args),
        Command::New(args) => new::run(args),
        Command::Pack(args) => script::pack(args),
        Command::Sdk(args) => script::sdk(args),
        Command::TestKit(args) => script::serve_test_kit(args),
        Command::Replay(args) => replay::run(args),
        Command::Mocks(args) => mocks::run(args),
        Command::Key => Ok(writeln!(std::io::stdout(), "{}", twinrun_client::new_key())?),
        Command::Remote(command) => remote::run(command),
        Command::Backup(args) => backup::backup(args),
        Command::Restore(args) => restore::run(args),
        Command::Disk(args) => disk::run(args),
        Command::Export(args) => backup::export(args),
        Command::Completions(args) => completions::run(args),
    }
}
