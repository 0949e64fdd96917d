//! `twinrun delete`

use twinrun_client::{Client, Entity};
use twinrun_http::Problem;

use super::output::Output;

#[derive(clap::Args)]
pub struct Args {
    /// Such as account/alice
    pub entity: Entity,
}

pub async fn run(args: Args, client: Client, output: Output) -> anyhow::Result<()> {
    Problem::unless_deleted(client.delete(&args.entity).await?)?;
    output.show_or_warn(&serde_json::json!({"deleted": true}), || "deleted".into());
    Ok(())
}
