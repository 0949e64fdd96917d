//! `twinrun upgrade`

use serde_json::json;
use twinrun_client::Client;
use twinrun_proto::view::{Change, Node};

use super::output::{Output, table};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show the cluster's version, and the versions that each node speaks. This is the default
    Status,
    /// Raise the cluster's version to the newest that any node speaks. There is no way back
    Finish,
}

pub async fn run(args: Args, client: Client, output: Output) -> anyhow::Result<()> {
    let admin = client.admin();
    let view = admin.directory_view().await?;
    let mut nodes: Vec<&Node> = view.nodes.values().collect();
    nodes.sort_by_key(|node| &node.name);
    let mut version = view.protocol;
    if let Some(Action::Finish) = args.action {
        version = nodes.iter().map(|node| node.versions.newest).fold(version, Ord::max);
        admin.change(Change::FinishUpgrade(version)).await?;
    }
    let listed = nodes.iter().map(|node| json!({"name": node.name, "versions": node.versions}));
    output.show(&json!({"version": version, "nodes": listed.collect::<Vec<_>>()}), || {
        let row = |node: &&Node| [node.name.to_string(), node.versions.to_string()];
        let nodes = table(["NODE", "SPEAKS"], nodes.iter().map(row), "");
        format!("The cluster is at version {version}.\n\n{nodes}")
    })
}
