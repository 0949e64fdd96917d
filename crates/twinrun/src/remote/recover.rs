//! `twinrun recover`

use serde_json::json;
use twinrun_client::admin::{HEARD_WITHIN, Recovering};
use twinrun_client::{Client, Error};
use twinrun_http::{Code, Problem};

use super::output::{Output, remark, table};

const RISK: &str = "\
Each of these replicas will stop waiting, and carry on with the peers that answer.
  - A commit that only the missing replicas hold is lost, although it was acknowledged.
  - Its idempotency key is forgotten, so a repeat of it runs again.
  - An effect whose claim is lost may be performed a second time.
Do this only if the missing keepers, or two of a shard's disks, are gone for good. If one
keeper is missing and can be started, even with an empty disk, start it instead.";

#[derive(clap::Args)]
#[command(after_help = RISK)]
pub struct Args {
    /// Only this keeper's replicas
    #[arg(long)]
    keeper: Option<String>,
    /// Only this shard: a number, or `directory`
    #[arg(long)]
    shard: Option<String>,
    /// Go ahead. Without this, the command shows what it would do and what that risks
    #[arg(long)]
    accept_data_loss: bool,
}

pub async fn run(args: Args, client: Client, output: Output) -> anyhow::Result<()> {
    let admin = client.admin();
    let mut replicas = admin.cluster().await?.recovering;
    replicas.retain(|replica| {
        args.keeper.as_ref().is_none_or(|keeper| *keeper == replica.keeper)
            && args.shard.as_ref().is_none_or(|shard| *shard == replica.shard.to_string())
    });
    if replicas.is_empty() {
        return Err(Problem::new(Code::NotFound, "no such replica is waiting to recover").into());
    }
    remark(&format!("{}\n\n{RISK}\n", describe(&replicas)));
    let shards = replicas.iter().map(|replica| replica.shard).collect();
    let answering = admin.check_links_of(&shards).await?;
    if !args.accept_data_loss {
        let why = "nothing was done: add --accept-data-loss to go ahead";
        return Err(Problem::bad_request(why).into());
    }
    tokio::time::sleep(HEARD_WITHIN).await;
    // One keeper that cannot act is no reason to leave the other shards waiting.
    let mut failures = Vec::new();
    for replica in &replicas {
        let forced = admin.force_recovery_unchecked(replica, &answering).await;
        failures.extend(forced.err().map(|error| (replica, error)));
    }
    if !failures.is_empty() {
        // A replica refuses the order once a peer's has brought it back.
        let waiting = admin.cluster().await?.recovering;
        failures.retain(|(replica, error)| {
            !matches!(error, Error::Conflict(_))
                || waiting
                    .iter()
                    .any(|it| (&it.keeper, it.shard) == (&replica.keeper, replica.shard))
        });
    }
    for (Recovering { keeper, shard, .. }, error) in &failures {
        remark(&format!("{keeper} was not forced in shard {shard}: {error}"));
    }
    if let Some((_, error)) = failures.pop() {
        return Err(error.into());
    }
    output.show(&json!({"forced": replicas}), || {
        format!(
            "{} replicas have stopped waiting. Follow them with `twinrun status`",
            replicas.len()
        )
    })
}

pub fn describe(replicas: &[Recovering]) -> String {
    let row = |it: &Recovering| [it.keeper.clone(), it.shard.to_string(), it.waits_for.clone()];
    table(["RECOVERING", "SHARD", "WAITS FOR"], replicas.iter().map(row), "")
}
