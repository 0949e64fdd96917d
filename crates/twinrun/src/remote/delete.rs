//! `twinrun delete`

use twinrun_client::{Client, Deletion, Entity};
use twinrun_http::Problem;

use super::invoke::{effect_warnings, show};
use super::output::{Output, remark};

#[derive(clap::Args)]
pub struct Args {
    /// Such as account/alice
    pub entity: Entity,
    /// The idempotency key. Deletions without one share a key, so a further try needs its own
    #[arg(long, short)]
    key: Option<String>,
}

pub async fn run(args: Args, client: Client, output: Output) -> anyhow::Result<()> {
    let deletion = match &args.key {
        Some(key) => client.delete_with_key(&args.entity, key).await,
        None => client.delete(&args.entity).await,
    };
    if let Ok(Deletion::Prevented(ended)) = &deletion {
        effect_warnings(ended).for_each(|warning| remark(&warning));
    }
    match deletion {
        Ok(deletion) => Problem::unless_deleted(deletion)?,
        Err(error) => return show(Err(error), output),
    }
    output.show_or_warn(&serde_json::json!({"deleted": true}), || "deleted".into());
    Ok(())
}
