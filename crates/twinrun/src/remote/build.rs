//! `twinrun build`

use twinrun_client::admin::{Admin, BuildReport, Deployment};
use twinrun_client::{Client, Error};

use super::output::{Output, table};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List the builds that workers have joined with. This is the default
    List,
    /// Make a build run every entity
    Activate {
        /// A build's ID, or the start of it
        build: String,
        /// Go ahead even if it cannot read what is stored
        #[arg(long)]
        force: bool,
    },
    /// Make a build run a share of the entities
    Try {
        /// A build's ID, or the start of it
        build: String,
        /// Raising it keeps the entities that are already in
        #[arg(long, value_parser = clap::value_parser!(u8).range(1..=100))]
        percent: u8,
        /// Go ahead even if it cannot read what is stored
        #[arg(long)]
        force: bool,
    },
    /// End a trial, or return from the active build to the one before
    Rollback {
        /// The build to withdraw [default: the one on trial, or else the active one. Straight after a
        /// rollback it is the same one again, so a repeat changes nothing]
        build: Option<String>,
        /// Go ahead even if that strands entities which the earlier build cannot read
        #[arg(long)]
        force: bool,
    },
}

pub async fn run(args: Args, client: Client, output: Output) -> anyhow::Result<()> {
    let admin = client.admin();
    let list = match args.action.unwrap_or(Action::List) {
        Action::List => admin.builds().await?,
        Action::Activate { build, force } => {
            admin.deploy_or_force(&build, Deployment::Activate, force).await?
        }
        Action::Try { build, percent, force } => {
            admin.deploy_or_force(&build, Deployment::Try(percent), force).await?
        }
        Action::Rollback { build, force } => {
            let build = match build {
                Some(build) => build,
                None => to_withdraw(&admin).await?,
            };
            admin.deploy_or_force(&build, Deployment::RollBack, force).await?
        }
    };
    let row = |build: &BuildReport| {
        let BuildReport { id, state, percent, workers, registered } = build.clone();
        [id, state.into(), format!("{percent}%"), workers.to_string(), registered]
    };
    let headings = ["BUILD", "STATE", "ENTITIES", "WORKERS", "REGISTERED"];
    output.show(&list, || table(headings, list.builds.iter().map(row), "no worker has joined"))
}

/// A repeat means the same build, or it would bring that one back.
async fn to_withdraw(admin: &Admin) -> Result<String, Error> {
    let view = admin.directory_view().await?;
    let on_trial = view.builds.trial.map(|trial| trial.build);
    let build = view.added.withdrawn_build.or(on_trial).or(view.builds.active);
    build.map(|build| build.to_string()).ok_or(Error::NotFound("no build is active".into()))
}
