//! `twinrun recover`

use std::collections::BTreeSet;
use std::time::Duration;

use serde_json::json;
use tokio::time::{Instant, sleep};
use twinrun_client::admin::{Admin, HEARD_WITHIN, Recovering};
use twinrun_client::{Client, Error};
use twinrun_http::{Code, Problem};
use twinrun_proto::ShardId;

use super::output::{Output, remark, table};

const RISK: &str = "\
Each of these replicas will stop waiting, and carry on with the peers that answer.
  - A commit that only the missing replicas hold is lost, although it was acknowledged.
  - Its idempotency key is forgotten, so a repeat of it runs again.
  - An effect whose claim is lost may be performed a second time.
Do this only if the missing keepers, or two of a shard's disks, are gone for good. If one
keeper is missing and can be started, even with an empty disk, start it instead.";

/// An order that has given no leader lapses after 15 s.
const LEADER_WITHIN: Duration = Duration::from_secs(20);
const LOOK_EVERY: Duration = Duration::from_millis(250);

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
    let disputed = replicas.iter().filter(|replica| replica.is_disputed());
    let mut disputed: BTreeSet<_> = disputed.map(|replica| replica.shard).collect();
    replicas.retain(|replica| {
        args.keeper.as_ref().is_none_or(|keeper| *keeper == replica.keeper)
            && args.shard.as_ref().is_none_or(|shard| *shard == replica.shard.to_string())
    });
    if replicas.is_empty() {
        return Err(Problem::new(Code::NotFound, "no such replica is waiting to recover").into());
    }
    remark(&format!("{}\n\n{RISK}\n", describe(&replicas)));
    let answering = admin.check_links_of(&replicas).await?;
    answering.done_without(&client.view()).iter().for_each(|sentence| remark(sentence));
    if !args.accept_data_loss {
        let why = "nothing was done: add --accept-data-loss to go ahead";
        return Err(Problem::bad_request(why).into());
    }
    sleep(HEARD_WITHIN).await;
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
    disputed.retain(|shard| replicas.iter().any(|replica| replica.shard == *shard));
    await_leaders(&admin, disputed).await?;
    output.show(&json!({"forced": replicas}), || {
        format!(
            "{} replicas have stopped waiting. Follow them with `twinrun status`",
            replicas.len()
        )
    })
}

/// A keeper whose disk is in dispute takes the order, and may then refuse its peer's log. The election
/// must wait for that keeper, as its disk may be the right one, so the order can come to nothing.
async fn await_leaders(admin: &Admin, mut disputed: BTreeSet<ShardId>) -> Result<(), Error> {
    let deadline = Instant::now() + LEADER_WITHIN;
    while !disputed.is_empty() {
        if Instant::now() >= deadline {
            let shards: Vec<_> = disputed.iter().map(ShardId::to_string).collect();
            return Err(Error::Conflict(format!(
                "these shards still have no leader, and two of their disks conflict: {}. Find out \
                 which is from another run of the cluster, stop its keeper, and recover again",
                shards.join(", ")
            )));
        }
        sleep(LOOK_EVERY).await;
        // The orders have been given, so one listing that fails is no reason to stop looking.
        let Ok(cluster) = admin.cluster().await else { continue };
        let leaderless = cluster.shards.iter().filter(|it| it.leader.is_none());
        disputed = leaderless.map(|it| it.shard).filter(|it| disputed.contains(it)).collect();
    }
    Ok(())
}

pub fn describe(replicas: &[Recovering]) -> String {
    let row = |it: &Recovering| [it.keeper.clone(), it.shard.to_string(), it.waits_for.clone()];
    table(["RECOVERING", "SHARD", "WAITS FOR"], replicas.iter().map(row), "")
}
