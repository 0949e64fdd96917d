//! `twinrun read`

use twinrun_client::{Client, Entity};
use twinrun_http::{Reading, Readings};

use super::output::{Output, or_blank, table};

#[derive(clap::Args)]
pub struct Args {
    /// Such as account/alice account/bob
    #[arg(required = true)]
    entities: Vec<Entity>,
}

pub async fn run(args: Args, client: Client, output: Output) -> anyhow::Result<()> {
    let readings = Readings::take(&client, args.entities).await?;
    let row = |it: &Reading| [it.entity.to_string(), it.version.to_string(), or_blank(&it.state)];
    output.show(&readings, || {
        table(["ENTITY", "VERSION", "STATE"], readings.entities.iter().map(row), "")
    })
}
