//! `twinrun chaos`: faults on a cluster of its own, under load, with every answer checked.

use std::time::Duration;

use anyhow::ensure;
use clap::{ValueEnum, value_parser};
use twinrun_bench::chaos::{self, FaultSet, Options};

use crate::bench::args::OwnCluster;
use crate::bench::until_interrupted;

/// Two crews of 3. With fewer, nothing can be rejected as diverged.
const FEWEST_WORKERS: usize = 6;

#[derive(clap::Args)]
pub struct Args {
    /// New invocations a second. Reads, recalls and repeats come on top
    #[arg(long, default_value_t = 2000, value_parser = value_parser!(u32).range(1..=200_000))]
    rate: u32,
    /// How long the load and the faults last. The record takes about 500 bytes an invocation
    #[arg(long, default_value_t = 60, value_parser = value_parser!(u64).range(1..=86_400))]
    seconds: u64,
    /// Accounts, beside the 200 that are busy
    #[arg(long, default_value_t = 20_000, value_parser = value_parser!(u32).range(1..=100_000_000))]
    accounts: u32,
    /// Fixes the requests and the faults, though not their timing [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// Which faults, separated by commas [default: all]
    #[arg(long, value_name = "SETS", value_delimiter = ',')]
    faults: Vec<FaultSet>,
    /// Add deposits whose dated keys expire during the run, and repeat each until it is refused
    #[arg(long)]
    dated_keys: bool,
    /// Also make atomic payments, and check that the whole record is strictly serializable
    #[arg(long)]
    atomic: bool,
    /// End with one line of JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: OwnCluster,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let Args { rate, seconds, accounts, seed, mut faults, dated_keys, atomic, json, cluster } =
        args;
    ensure!(
        cluster.workers.is_none_or(|workers| workers >= FEWEST_WORKERS),
        "--workers must be at least {FEWEST_WORKERS}"
    );
    let has_cluster = cluster.dir.as_ref().map(|dir| twinrun_files::exists(&dir.join("config")));
    ensure!(
        has_cluster.transpose()? != Some(true),
        "--dir already holds a cluster, and this command destroys disks; name a new folder"
    );
    if faults.is_empty() {
        faults = FaultSet::value_variants().into();
    }
    let seed = seed.unwrap_or_else(|| rand::random::<u32>().into());
    let options = Options {
        rate,
        duration: Duration::from_secs(seconds),
        accounts,
        seed,
        faults,
        dated_keys,
        atomic,
    };
    until_interrupted(async {
        eprintln!("seed {seed}");
        let prepare = |options: &mut twinrun_local::Options| {
            twinrun_bench::serve_specimens(options);
            options.sharing_workers = if options.workers > FEWEST_WORKERS { 2 } else { 1 };
        };
        let site = cluster.start(prepare).await?;
        let report = chaos::run(&site, &std::env::current_exe()?, options).await?;
        println!("{report}");
        if json {
            println!("{}", serde_json::to_string(&report)?);
        }
        ensure!(report.violations == 0, "a promise was broken; --dir keeps the logs of a run");
        Ok(())
    })
}
