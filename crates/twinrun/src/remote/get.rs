//! `twinrun get`

use serde_json::value::RawValue;
use twinrun_client::{Client, Entity, State};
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
        let Some(ended) = client.recall(entity, &key).await.transpose() else {
            return Err(Problem::unless_mistyped(&client, entity, Problem::unused_key)
                .await
                .into());
        };
        return invoke::show(ended, output);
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
    let Some(record) = client.get_raw(entity).await? else {
        return Err(Problem::unless_mistyped(&client, entity, Problem::never_written).await.into());
    };
    let read = State::<Box<RawValue>>::decode(&record)?;
    output.show(&read, || {
        fields([
            ("state", read.state.to_string()),
            ("version", read.version.to_string()),
            ("schema", read.schema.to_string()),
        ])
    })
}
