//! `twinrun get`

use serde_json::value::RawValue;
use twinrun_client::{Client, Entity};
use twinrun_http::Problem;

use super::invoke;
use super::output::{Output, fields};

#[derive(clap::Args)]
pub struct Args {
    /// Such as account/alice
    pub entity: Entity,
    /// Show how the invocation with this idempotency key ended, without starting anything
    #[arg(long, short)]
    key: Option<String>,
    /// Show the entity's shard and keepers
    #[arg(long, conflicts_with = "key")]
    placement: bool,
}

pub async fn run(args: Args, client: Client, output: Output) -> anyhow::Result<()> {
    let entity = &args.entity;
    if let Some(key) = args.key {
        let ended = client.recall(entity, &key).await.transpose();
        return invoke::show(ended.ok_or_else(|| Problem::unused_key(entity))?, output);
    }
    if args.placement {
        let placement = client.admin().placement(entity).await;
        return output.show(&placement, || {
            fields([
                ("shard", placement.shard.to_string()),
                ("leader", placement.leader.clone().unwrap_or("none".into())),
                ("replicas", placement.replicas.join(", ")),
            ])
        });
    }
    let read = client.get::<Box<RawValue>>(entity).await?;
    let read = read.ok_or_else(|| Problem::never_written(entity))?;
    output.show(&read, || {
        fields([("state", read.state.to_string()), ("version", read.version.to_string())])
    })
}
