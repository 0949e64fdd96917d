//! `twinrun shard`

use std::time::Duration;

use serde_json::json;
use twinrun_client::Client;
use twinrun_client::proto::ShardId;

use super::output::{Output, table};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List the shards, with their slots and keepers
    List,
    /// Give half of a shard's slots to a new shard, and wait until that is done
    Split { shard: u16 },
}

pub async fn run(args: Args, client: Client, output: Output) -> anyhow::Result<()> {
    match args.action {
        None | Some(Action::List) => list(&client, output).await,
        Some(Action::Split { shard }) => split(&client, ShardId(shard), output).await,
    }
}

async fn list(client: &Client, output: Output) -> anyhow::Result<()> {
    let shards = client.admin().shards().await?;
    output.show(&json!({"shards": shards}), || {
        let rows = shards.iter().map(|it| {
            let into = it.splitting_into.map_or(String::new(), |child| child.to_string());
            [it.shard.to_string(), it.slots.clone(), it.keepers.join(" "), into]
        });
        table(["SHARD", "SLOTS", "KEEPERS", "SPLITTING INTO"], rows, "")
    })
}

async fn split(client: &Client, shard: ShardId, output: Output) -> anyhow::Result<()> {
    let admin = client.admin();
    let first_slot = admin.split(shard).await?;
    let child = loop {
        match admin.directory_view().await?.slots.owner(first_slot) {
            owner if owner == shard => tokio::time::sleep(Duration::from_millis(50)).await,
            child => break child,
        }
    };
    output.show(&json!({"shard": shard, "new_shard": child}), || {
        format!("shard {shard} has given half of its slots to shard {child}")
    })
}
