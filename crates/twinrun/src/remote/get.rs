//! `twinrun get`

use serde_json::value::RawValue;
use twinrun_client::admin::{OutcomeReport, word};
use twinrun_client::{Client, Entity};
use twinrun_http::Problem;

use super::invoke;
use super::output::{Output, fields, table};

#[derive(clap::Args)]
pub struct Args {
    /// Such as account/alice
    pub entity: Entity,
    /// Show how the invocation with this idempotency key ended, without starting anything
    #[arg(long, short)]
    key: Option<String>,
    /// With --key, show what came of each effect that the invocation issued
    #[arg(long, requires = "key")]
    effects: bool,
    /// Show the entity's shard and keepers
    #[arg(long, conflicts_with = "key")]
    placement: bool,
}

pub async fn run(args: Args, client: Client, output: Output) -> anyhow::Result<()> {
    let entity = &args.entity;
    if let Some(key) = args.key.as_ref().filter(|_| args.effects) {
        let effects = client.admin().effects_of(entity, key).await?;
        let row = |it: &OutcomeReport| {
            let settler = it.settlement.as_ref().map(|it| format!("settled by {}", it.by));
            let (outcome, detail) = (word(&it.outcome), settler.unwrap_or(it.detail.clone()));
            [it.key.clone(), it.service.to_string(), outcome, it.attempts.to_string(), detail]
        };
        let headings = ["KEY", "SERVICE", "OUTCOME", "ATTEMPTS", "DETAIL"];
        return output.show(&serde_json::json!({"effects": effects}), || {
            table(headings, effects.iter().map(row), "this key has no effects")
        });
    }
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
    let read = read.ok_or_else(|| Problem::has_no_state(entity))?;
    output.show(&read, || {
        fields([("state", read.state.to_string()), ("version", read.version.to_string())])
    })
}
