//! `twinrun found`

use serde_json::json;
use twinrun_client::FoundError;
use twinrun_client::proto::timeline::NotFounded;
use twinrun_http::{Code, Problem};

use super::{Output, Target};

#[derive(clap::Args)]
#[command(after_help = "\
Every founder must be running, with an empty data directory. Run this once in a cluster's life, and \
keep it out of scripts that run at boot. Keepers that are restored or upgraded do not need it.")]
pub struct Args {}

pub async fn run(target: &Target, output: Output) -> anyhow::Result<()> {
    let history = target.access()?.found(target.patience()).await.map_err(as_problem)?.to_string();
    output
        .show(&json!({"history": history}), || format!("founded a cluster with timeline {history}"))
}

/// Gives a keeper's refusal the form that decides the exit status.
pub fn as_problem(error: FoundError) -> anyhow::Error {
    let why = match error {
        FoundError::Connect(error) => return error.into(),
        FoundError::NotFounded(why) => why,
    };
    let code = match why {
        NotFounded::Already { .. } | NotFounded::Refused(_) => Code::Conflict,
        NotFounded::Unreachable(_) => Code::Unavailable,
        NotFounded::Forbidden | NotFounded::MayNotRead => Code::Forbidden,
    };
    Problem::new(code, why).into()
}
