//! `twinrun mocks`: the example ledger's `risk` and `bank` services.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::time::Duration;

use twinrun_mocks::{bank, risk};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("services").required(true).multiple(true))]
pub struct Args {
    /// Serve `risk` here, such as 127.0.0.1:7501
    #[arg(long, value_name = "ADDRESS", group = "services")]
    risk: Option<SocketAddr>,
    /// Serve `bank` here, such as 127.0.0.1:7502
    #[arg(long, value_name = "ADDRESS", group = "services")]
    bank: Option<SocketAddr>,
    /// Threads for `risk`
    #[arg(long, default_value = "4")]
    threads: NonZeroUsize,
    /// How long `bank` takes to answer
    #[arg(long, value_name = "MS", default_value_t = bank::DELAY.as_millis() as u64)]
    bank_delay_ms: u64,
}

/// Serves until the process is ended. The mocks keep nothing, so there is nothing to shut down.
pub fn run(args: Args) -> anyhow::Result<()> {
    // Each payout in flight holds a connection.
    twinrun_net::allow_many_sockets()?;
    let delay = Duration::from_millis(args.bank_delay_ms);
    let risk = args.risk.map(|address| risk::start(address, args.threads)).transpose()?;
    let bank = args.bank.map(|address| bank::start(address, delay)).transpose()?;
    for (name, server) in [("risk", &risk), ("bank", &bank)] {
        if let Some(server) = server {
            println!("{name} listens on {}", server.url());
        }
    }
    loop {
        std::thread::park();
    }
}
