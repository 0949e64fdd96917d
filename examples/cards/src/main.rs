//! The cards example's worker. It needs `--service acquirer=URL` and `ACQUIRER_SECRET`.

use std::process::ExitCode;

use anyhow::Context;
use twinrun_cards::Signed;
use twinrun_sdk::{Allocator, Worker};

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

fn main() -> ExitCode {
    let signed = |http| {
        // The variable's error would quote a secret that is not UTF-8, so it is left out.
        let secret = std::env::var("ACQUIRER_SECRET").ok().filter(|secret| !secret.is_empty());
        let secret = secret.context("set ACQUIRER_SECRET to the key that signs its requests")?;
        Ok(Signed::new(http, secret.as_bytes()))
    };
    Worker::new(twinrun_cards::app()).service_over_http("acquirer", signed).main()
}
