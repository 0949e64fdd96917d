//! `twinrun query`

use serde_json::value::RawValue;
use twinrun_client::{Client, Entity, Queried, Query};
use twinrun_http::Problem;

use super::output::{Output, fields};

#[derive(clap::Args)]
pub struct Args {
    /// Such as account/alice
    pub entity: Entity,
    name: String,
    /// The query's input as JSON
    #[arg(default_value = "null", allow_negative_numbers = true)]
    input: String,
}

pub async fn run(args: Args, client: Client, output: Output) -> anyhow::Result<()> {
    let query = Query::from_json(args.entity, &args.name, args.input.as_bytes())?;
    let ended = client.query::<Box<RawValue>>(query).await?;
    let answer = Queried::from(Problem::unless_committed(ended)?);
    output.show(&answer, || {
        fields([("result", answer.result.to_string()), ("version", answer.version.to_string())])
    })
}
