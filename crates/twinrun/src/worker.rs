//! `twinrun worker`: the example ledger, as one node.

use std::time::Duration;

use twinrun_sdk::{Worker, WorkerArgs};
use twinrun_specimens::evolving;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    worker: WorkerArgs,
    #[command(flatten)]
    cost: HandlerCost,
    /// Also serve the handlers that test the runtime. Some of them take the worker down.
    #[arg(long, hide = true, requires = "allow_faults")]
    specimens: bool,
    /// Serve the specimens as a later build would, with the next schema.
    #[arg(long, hide = true, requires = "specimens")]
    next_schema: bool,
}

/// A flag of the example's worker, which `twinrun dev` and `twinrun bench` pass on.
#[derive(clap::Args)]
pub struct HandlerCost {
    /// Microseconds of processor time that each copy of a transfer, authorize, withdraw or payout
    /// spends while it holds the payer
    #[arg(long, value_name = "N", default_value_t = 0)]
    #[arg(value_parser = clap::value_parser!(u32).range(..=1_000_000))]
    handler_us: u32,
}

impl HandlerCost {
    pub fn worker_args(&self) -> Vec<String> {
        let flag = (self.handler_us > 0).then(|| format!("--handler-us={}", self.handler_us));
        flag.into_iter().collect()
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let ledger = twinrun_ledger::app_with_cost(Duration::from_micros(args.cost.handler_us.into()));
    let app = match (args.specimens, args.next_schema) {
        (false, _) => ledger,
        (true, false) => evolving::add_to::<1>(twinrun_specimens::add_to(ledger)),
        (true, true) => evolving::add_to::<2>(twinrun_specimens::add_to(ledger)),
    };
    Worker::new(app).run(args.worker)
}
