//! The options of `twinrun bench`.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use clap::value_parser;
use twinrun_bench::parts::Part;
use twinrun_bench::scenario::Scenario;
use twinrun_bench::traces::Sampling;
use twinrun_bench::workload::{Accounts, Keys, Mix, Workload};
use twinrun_bench::{Opening, Options, Site};

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    pub step: Option<Step>,
    #[command(flatten)]
    pub run: Run,
}

#[derive(clap::Subcommand)]
pub enum Step {
    /// Only fund the accounts of a running cluster
    Fund(Fund),
    /// Merge the files of a run in several parts, and audit the whole
    Merge(Merge),
    /// Time each handler and read alone, through the Rust client, HTTP and the command line
    Timings(Timings),
}

#[derive(clap::Args)]
pub struct Run {
    #[arg(long, default_value = "halvard")]
    pub mix: Mix,
    /// How the deposit and transfer mixes choose accounts
    #[arg(long, default_value = "zipf")]
    pub keys: Keys,
    #[command(flatten)]
    pub accounts: Population,
    /// Invocations a second. Several, with commas, run in turn [default: 5000]
    #[arg(long, value_name = "R", value_delimiter = ',', value_parser = value_parser!(u32).range(1..=10_000_000))]
    pub rate: Vec<u32>,
    /// How long each rate is measured [default: 10]
    #[arg(long, value_name = "S", value_parser = value_parser!(u32).range(1..=86_400))]
    pub seconds: Option<u32>,
    /// Picks the hot accounts and the order of requests [default: random]
    #[arg(long, value_name = "X")]
    pub seed: Option<u64>,
    /// The share of the halvard mix's credits that go to one account
    #[arg(long, value_name = "SHARE", default_value = "0.2", value_parser = share)]
    pub house_share: f64,
    /// Send the load over HTTP, in place of the Rust client
    #[arg(long)]
    pub http: bool,
    /// With --http, send the calls of each millisecond as one batch
    #[arg(long, requires = "http")]
    pub batches: bool,
    /// Send dated idempotency keys, which expire, in place of random UUIDs
    #[arg(long)]
    pub dated_keys: bool,
    /// Trace this share of the invocations, such as 0.01, to a collector that counts the spans
    #[arg(long, value_name = "SHARE", value_parser = share, conflicts_with_all = ["http", "cluster"])]
    pub sampled: Option<f64>,
    /// With --sampled, give every other invocation a traceparent that is not sampled
    #[arg(long, requires = "sampled")]
    pub all_traceparents: bool,
    /// Search from --rate for the highest rate with p99 within 20 ms
    #[arg(long, conflicts_with = "scenario")]
    pub sweep: bool,
    /// Inject a fault under --rate, or else under 70% of the rate that a sweep finds
    #[arg(long, value_name = "NAME", conflicts_with = "cluster")]
    pub scenario: Option<Scenario>,
    /// Seconds of load before a scenario begins, so that its fault meets full logs and caches
    #[arg(long, value_name = "S", default_value_t = 1, requires = "scenario")]
    pub warm_up: u32,
    /// Write an SVG plot here [default for a sweep or a scenario: its name, in this folder]
    #[arg(long, value_name = "FILE")]
    pub plot: Option<PathBuf>,
    /// End with one line of JSON
    #[arg(long)]
    pub json: bool,
    /// The generator's threads [default: as many as the rate needs]
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZeroUsize>,

    /// Use the running cluster of this cluster.json, in place of starting one
    #[arg(long, value_name = "FILE", conflicts_with = "own", help_heading = RUNNING)]
    pub cluster: Option<PathBuf>,
    /// Where the workers' `bank` is, if not in that file. Repeatable
    #[arg(long = "bank", value_name = "URL", requires = "cluster", help_heading = RUNNING)]
    pub banks: Vec<String>,
    /// How the audit learns the opening balances
    #[arg(long, value_name = "HOW", default_value = "fund", help_heading = RUNNING)]
    pub opening: Opening,
    /// Send only this part of the load, such as 0/4, and leave the audit to `bench merge`
    #[arg(long, value_name = "I/N", help_heading = RUNNING)]
    #[arg(requires_all = ["cluster", "seed", "start_at", "save"], conflicts_with = "sweep")]
    pub part: Option<Part>,
    /// When all parts start, in seconds since 1970
    #[arg(long, value_name = "TIME", requires = "part", help_heading = RUNNING)]
    pub start_at: Option<u32>,
    /// Where this part's figures and books go
    #[arg(long, value_name = "FILE", requires = "part", help_heading = RUNNING)]
    pub save: Option<PathBuf>,
    #[command(flatten)]
    pub own: OwnCluster,
}

const RUNNING: &str = "A running cluster";

#[derive(clap::Args)]
pub struct Population {
    #[arg(long, value_name = "N", default_value_t = 100_000, value_parser = value_parser!(u32).range(1..=1_000_000_000))]
    accounts: u32,
    /// Accounts are named by this and a number. Runs at the same time need different ones
    #[arg(long, value_name = "TEXT", default_value = "acct-")]
    prefix: String,
}

#[derive(clap::Args)]
#[group(id = "own")]
#[command(next_help_heading = "A cluster of its own")]
pub struct OwnCluster {
    /// How many workers run each handler [default: 3]
    #[arg(long, value_name = "2|3", value_parser = value_parser!(u8).range(2..=3))]
    copies: Option<u8>,
    /// How many keepers hold each shard [default: 3]
    #[arg(long, value_name = "3|5", value_parser = crate::init::replica_count)]
    replicas: Option<usize>,
    /// [default: one for each replica]
    #[arg(long, value_name = "N")]
    keepers: Option<usize>,
    /// [default: 15]
    #[arg(long, value_name = "N")]
    pub workers: Option<usize>,
    /// As for `twinrun dev`
    #[arg(long, value_name = "N")]
    shards: Option<u16>,
    /// The first of a consecutive range of ports [default: a free range]
    #[arg(long, value_name = "P")]
    port: Option<u16>,
    /// Keep its data and logs here, or resume them [default: a temporary folder]
    #[arg(long, value_name = "D")]
    pub dir: Option<PathBuf>,
    /// A worker that `twinrun pack` has made of the example ledger in TypeScript
    #[arg(long, value_name = "PATH", conflicts_with = "handler_us")]
    app: Option<PathBuf>,
    /// Give the keepers an archive, in a folder beside their data
    #[arg(long)]
    archive: bool,
    /// As for `twinrun keeper`
    #[arg(long, value_name = "MB")]
    memory_mb: Option<u64>,
    /// No thread is ever pinned, so this changes nothing
    #[arg(long = "no-pinning", hide = true)]
    _no_pinning: bool,
    /// As for `twinrun dev`
    #[arg(long, value_name = "N", value_parser = crate::worker::microseconds())]
    handler_us: Option<u32>,
    /// Only one such invocation in K spends that time
    #[arg(long, value_name = "K", requires = "handler_us", value_parser = clap::value_parser!(u64).range(1..))]
    handler_one_in: Option<u64>,
}

#[derive(clap::Args)]
pub struct Fund {
    #[arg(long, value_name = "FILE")]
    pub cluster: PathBuf,
    #[command(flatten)]
    pub accounts: Population,
    /// Fund only this part of them, such as 0/4
    #[arg(long, value_name = "I/N", default_value = "0/1")]
    pub part: Part,
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZeroUsize>,
}

#[derive(clap::Args)]
pub struct Merge {
    #[arg(long, value_name = "FILE")]
    pub cluster: PathBuf,
    /// What each part saved
    #[arg(value_name = "PART", required = true)]
    pub parts: Vec<PathBuf>,
    /// Write the timeline here as SVG
    #[arg(long, value_name = "FILE")]
    pub plot: Option<PathBuf>,
    /// End with one line of JSON
    #[arg(long)]
    pub json: bool,
}

#[derive(clap::Args)]
pub struct Timings {
    /// Calls for each figure. The command line gets a fifth as many
    #[arg(long, value_name = "N", default_value_t = 200, value_parser = value_parser!(u32).range(5..))]
    pub samples: u32,
    /// End with one line of JSON
    #[arg(long)]
    pub json: bool,
    #[command(flatten)]
    pub own: OwnCluster,
}

fn share(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|it| (0.0..=1.0).contains(it)).ok_or("expected a number from 0 to 1")
}

impl Population {
    pub fn accounts(&self) -> anyhow::Result<Accounts> {
        Accounts::new(&self.prefix, self.accounts)
    }
}

impl Run {
    pub fn options(&self) -> anyhow::Result<Options> {
        let Self { mix, keys, house_share, opening, http, batches, threads, .. } = *self;
        let seed = self.seed.unwrap_or_else(|| rand::random::<u32>().into());
        let workload = Workload {
            mix,
            keys,
            house_share,
            seed,
            has_dated_keys: self.dated_keys || self.scenario == Some(Scenario::SteadyState),
            accounts: self.accounts.accounts()?,
        };
        Ok(Options {
            workload,
            opening,
            http,
            batches,
            sampling: self
                .sampled
                .map(|share| Sampling { share, marks_all: self.all_traceparents }),
            threads,
            part: self.part.unwrap_or(Part::WHOLE),
            warm_up: self.warm_up,
            capture_within: twinrun_bench::cards::CAPTURE_WITHIN,
        })
    }
}

impl OwnCluster {
    pub async fn start(
        &self,
        adjust: impl FnOnce(&mut twinrun_local::Options),
    ) -> anyhow::Result<Site> {
        let Self { copies, replicas, keepers, workers, shards, port, .. } = *self;
        let dir = self.dir.clone().unwrap_or_default();
        let usual = twinrun_local::Options::new(std::env::current_exe()?, dir);
        let (keepers, workers) =
            (keepers.or(replicas).unwrap_or(usual.keepers), workers.unwrap_or(usual.workers));
        let mut options = twinrun_local::Options {
            copies,
            replicas,
            keepers,
            workers,
            shards,
            port,
            app: self.app.clone(),
            takes_cores: true,
            archives: self.archive,
            keeper_args: self.memory_mb.iter().map(|mb| format!("--memory-mb={mb}")).collect(),
            worker_args: crate::worker::cost_flag(self.handler_us)
                .into_iter()
                .chain(self.handler_one_in.map(|count| format!("--handler-one-in={count}")))
                .collect(),
            ..usual
        };
        adjust(&mut options);
        if self.dir.is_some() {
            Site::start(options).await
        } else {
            Site::start_scratch(options).await
        }
    }
}
