//! `twinrun handler`

use twinrun_client::Client;
use twinrun_http::Problem;

use super::output::{Output, table};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List the paused handlers. This is the default
    List,
    /// Hold back a handler. Its callers get 503, and its sends wait in order
    Pause {
        #[arg(value_name = "TYPE/HANDLER")]
        name: String,
    },
    /// Let it run again
    Resume {
        #[arg(value_name = "TYPE/HANDLER")]
        name: String,
    },
}

pub async fn run(args: Args, client: Client, output: Output) -> anyhow::Result<()> {
    let admin = client.admin();
    match args.action.unwrap_or(Action::List) {
        Action::List => {}
        Action::Pause { name } => {
            admin.pause_handler(&name, true).await.map_err(Problem::of_policy)?
        }
        Action::Resume { name } => admin.pause_handler(&name, false).await?,
    }
    let paused = &admin.directory_view().await?.paused_handlers;
    output.show(&serde_json::json!({"paused": paused}), || {
        table(["PAUSED"], paused.iter().map(|name| [name.to_string()]), "no handler is paused")
    })
}
