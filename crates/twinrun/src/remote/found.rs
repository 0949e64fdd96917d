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
    let history = match target.access()?.found(target.patience()).await {
        Ok(history) => history.to_string(),
        Err(FoundError::Connect(error)) => return Err(error.into()),
        Err(FoundError::NotFounded(why)) => {
            let code = match why {
                NotFounded::Already { .. } | NotFounded::Refused(_) => Code::Conflict,
                NotFounded::Unreachable(_) => Code::Unavailable,
                NotFounded::Forbidden | NotFounded::MayNotRead => Code::Forbidden,
            };
            return Err(Problem::new(code, why).into());
        }
    };
    output
        .show(&json!({"history": history}), || format!("founded a cluster with timeline {history}"))
}
