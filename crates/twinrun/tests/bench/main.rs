//! The benchmark on real clusters, and what it shows about them.

mod audit;
mod cards;
mod commands;
mod crashes;
mod upgrade;

use twinrun_bench::workload::{Accounts, Mix, Workload};
use twinrun_bench::{Bench, Options, Site};

const PROGRAM: &str = env!("CARGO_BIN_EXE_twinrun");
/// Light enough for several clusters on two busy cores.
const RATE: u32 = 200;

async fn small_cluster() -> Site {
    small_cluster_with(|_| {}).await
}

async fn small_cluster_with(adjust: fn(&mut twinrun_local::Options)) -> Site {
    let mut options = twinrun_local::Options::new(PROGRAM, "");
    options.workers = 6;
    adjust(&mut options);
    Site::start_scratch(options).await.unwrap()
}

async fn funded(seed: u64) -> Bench {
    funded_on(seed, |_| {}).await
}

async fn funded_on(seed: u64, adjust: fn(&mut twinrun_local::Options)) -> Bench {
    let workload = Workload::new(Mix::Halvard, Accounts::new("acct-", 300).unwrap(), seed);
    Bench::open(small_cluster_with(adjust).await, Options::new(workload)).await.unwrap()
}
