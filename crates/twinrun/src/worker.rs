//! `twinrun worker`: the example ledger, as one node.

use std::process::ExitCode;
use std::time::Duration;

use clap::Parser;
use twinrun_sdk::{App, Worker, WorkerArgs};
use twinrun_specimens::evolving;

#[derive(Parser)]
pub struct Args {
    #[command(flatten)]
    worker: WorkerArgs,
    /// Microseconds of processor time that each copy of a transfer, authorize, withdraw or payout
    /// spends while it holds the payer
    #[arg(long, value_name = "N", value_parser = microseconds())]
    handler_us: Option<u32>,
    /// Only one such invocation in K spends that time
    #[arg(long, value_name = "K", default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    handler_one_in: u64,
    /// Serve the cards example in place of the ledger, as `twinrun bench --mix cards` needs
    #[arg(long, conflicts_with_all = ["handler_us", "specimens"])]
    cards: bool,
    /// Also serve the handlers that test the runtime. Some of them take the worker down.
    #[arg(long, hide = true, requires = "allow_faults")]
    specimens: bool,
    /// Serve the specimens as a later build would, with the next schema.
    #[arg(long, hide = true, requires = "specimens")]
    next_schema: bool,
}

/// Parses `--handler-us`, which stays well below the time at which a handler counts as hung.
pub fn microseconds() -> clap::builder::RangedI64ValueParser<u32> {
    clap::value_parser!(u32).range(..=1_000_000)
}

/// How `twinrun dev` and `twinrun bench` pass `--handler-us` on to their workers.
pub fn cost_flag(handler_us: Option<u32>) -> Vec<String> {
    handler_us.map(|us| format!("--handler-us={us}")).into_iter().collect()
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let cost = Duration::from_micros(args.handler_us.unwrap_or(0).into());
    let ledger = twinrun_ledger::app_with_cost(cost, args.handler_one_in);
    let app = match (args.specimens, args.next_schema) {
        _ if args.cards => twinrun_cards::app(),
        (false, _) => ledger,
        (true, false) => evolving::add_to::<1>(twinrun_specimens::add_to(ledger)),
        (true, true) => evolving::add_to::<2>(twinrun_specimens::add_to(ledger)),
    };
    Worker::new(app).run(args.worker)
}

/// For a copy of this program that `twinrun pack` has made. It has the command line of any user's worker,
/// except under `twinrun chaos`.
pub fn run_packed(app: App) -> anyhow::Result<ExitCode> {
    if !std::env::args_os().any(|it| it == "--specimens") {
        return Ok(Worker::new(app).main());
    }
    let worker = Worker::new(twinrun_specimens::add_own_types_to(app));
    worker.run(Args::parse().worker).map(|()| ExitCode::SUCCESS)
}
