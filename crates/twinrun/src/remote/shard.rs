//! `twinrun shard`

use std::time::Duration;

use serde_json::json;
use twinrun_client::Client;
use twinrun_client::proto::ShardId;

use super::output::{Output, remark, table};

/// A split that takes longer than this is said to be waiting.
const QUICK_SPLIT: Duration = Duration::from_secs(5);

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
    Split {
        #[arg(required_unless_present = "cancel")]
        shard: Option<u16>,
        /// Call off the split that is under way, unless its handover has begun
        #[arg(long, conflicts_with = "shard")]
        cancel: bool,
    },
}

pub async fn run(args: Args, client: Client, output: Output) -> anyhow::Result<()> {
    match args.action {
        None | Some(Action::List) => list(&client, output).await,
        Some(Action::Split { shard: Some(shard), .. }) => {
            split(&client, ShardId(shard), output).await
        }
        Some(Action::Split { shard: None, .. }) => cancel(&client, output).await,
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
    let child = match tokio::time::timeout(QUICK_SPLIT, admin.await_split(shard, first_slot)).await
    {
        Ok(child) => child?,
        Err(_) => {
            remark(
                "The split goes on. `twinrun status` shows if it waits for a keeper, and \
                 `twinrun shard split --cancel` calls it off.",
            );
            admin.await_split(shard, first_slot).await?
        }
    };
    output.show(&json!({"shard": shard, "new_shard": child}), || {
        format!("shard {shard} has given half of its slots to shard {child}")
    })
}

async fn cancel(client: &Client, output: Output) -> anyhow::Result<()> {
    let shard = client.admin().cancel_split().await?.parent;
    output.show(&json!({"shard": shard, "cancelled": true}), || {
        format!("the split of shard {shard} is cancelled, and it keeps all its slots")
    })
}
