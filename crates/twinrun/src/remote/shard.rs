//! `twinrun shard`

use std::time::Duration;

use serde_json::json;
use twinrun_client::Client;
use twinrun_client::proto::ShardId;
use twinrun_http::{Code, Problem};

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
    /// Give the upper part of a shard's slots to a new shard, and wait until that is done
    Split {
        #[arg(required_unless_present = "cancel")]
        shard: Option<u16>,
        /// The first slot that moves. A repeat with the same slot does nothing
        #[arg(long, value_name = "SLOT", conflicts_with = "cancel")]
        at: Option<u16>,
        /// Call off the split that is under way, unless its new shard has started
        #[arg(long, conflicts_with = "shard")]
        cancel: bool,
    },
}

pub async fn run(args: Args, client: Client, output: Output) -> anyhow::Result<()> {
    match args.action {
        None | Some(Action::List) => list(&client, output).await,
        Some(Action::Split { shard: Some(shard), at, .. }) => {
            split(&client, ShardId(shard), at, output).await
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

async fn split(
    client: &Client,
    shard: ShardId,
    at: Option<u16>,
    output: Output,
) -> anyhow::Result<()> {
    let admin = client.admin();
    let Some(offset) = at else {
        let slots = admin.slots_of(shard).await?;
        let advice = format!(
            "name the first slot that moves, so that a repeat cannot split again. Shard {shard} has \
             {slots}, and `twinrun shard split {shard} --at {}` halves it",
            slots.middle()
        );
        return Err(Problem::new(Code::BadRequest, advice).into());
    };
    let first_slot = admin.split(shard, offset).await?;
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
        format!("shard {shard} has given its slots from {offset} on to shard {child}")
    })
}

async fn cancel(client: &Client, output: Output) -> anyhow::Result<()> {
    let shard = client.admin().cancel_split().await?.parent;
    output.show(&json!({"shard": shard, "cancelled": true}), || {
        format!("the split of shard {shard} is cancelled, and it keeps all its slots")
    })
}
