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
pub struct Args {
    /// Found it even if no keeper has --archive. History then stays on the keepers' disks, and fills
    /// them unless `twinrun retention --keep-history` limits it
    #[arg(long, env = "TWINRUN_WITHOUT_ARCHIVE")]
    without_archive: bool,
}

pub async fn run(args: Args, target: &Target, output: Output) -> anyhow::Result<()> {
    let (access, patience) = (target.access()?, target.patience());
    let founded = match args.without_archive {
        true => access.found_without_archive(patience).await,
        false => access.found(patience).await,
    };
    let history = founded.map_err(as_problem)?.to_string();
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
