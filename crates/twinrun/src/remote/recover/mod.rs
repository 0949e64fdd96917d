//! `twinrun recover`

mod calls;
mod keepers;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

use serde::Serialize;
use serde_json::json;
use tokio::time::{Instant, sleep};
use twinrun_client::Error;
use twinrun_client::admin::rfc3339;
use twinrun_http::{Code, Problem};
use twinrun_keeper::recovery::{ORDER_LASTS, Plan, Refusal, RollCall, ShardPlan};
use twinrun_net::register;
use twinrun_proto::{Name, NodeId, ShardId};

use self::keepers::Keepers;
use super::output::{Output, remark, table};
use super::target::Target;

const RISK: &str = "\
Each shard will go on from the log of its source.
  - A commit that only the lost or gone disks hold is lost, although it was acknowledged.
  - Its idempotency key is forgotten. A dated one gets 410, as new ones do for 16 s, and every new
    undated one gets 503 until you accept those again.
  - A send or a timer that is back in its queue runs again, and makes its own sends a second time.
  - A send or an atomic call may keep only some of its commits. `twinrun sends` lists those,
    and the lost calls whose sends remain, which never run again.
  - Effects that were open become unknown, and so do those that such sends and timers lead to.
    `twinrun effects` lists them. Every service is paused, and no longer declared to deduplicate.
Do this only if the missing keepers, or two of a shard's disks, are gone for good. If one
keeper is missing and can be started on its own disk, start it instead. If that disk is lost, start
it on an empty one first, and recover only the shards that still wait.
The old processes of those keepers must have ended. Power off a machine that is only cut off
or frozen, or it can go on serving its own data.";

const PAUSED: &str = "\
Every service is paused, as the books may lack payouts that the lost commits made. Compare them with the
services' records, correct them, and `twinrun cancel` the keys of the lost calls that have paid. Then run
`twinrun retention --undated-keys accept`, declare again which services deduplicate, and
`twinrun service resume` each service.";
const MAY_BE_PAUSED: &str = "Every service is paused, or will be once the directory has a leader.";

/// For an election that began just before its order lapsed.
const LAST_ELECTION: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
#[command(after_help = RISK)]
pub struct Args {
    /// A keeper whose disk is gone for good. Every other keeper must answer. Repeatable
    #[arg(long, value_delimiter = ',', value_name = "KEEPER")]
    gone: Vec<String>,
    /// Only this shard: a number, or `directory`. Repeatable
    #[arg(long = "shard", value_delimiter = ',', value_name = "SHARD", value_parser = shard)]
    shards: Vec<ShardId>,
    /// The twinrun.toml that `twinrun init` keeps, which lists every keeper [default: the one beside
    /// --ca, or that of --cluster]
    #[arg(long, value_name = "FILE", env = "TWINRUN_CONFIG")]
    config: Option<PathBuf>,
    /// Go ahead. Without this, the command shows its plan and what that risks
    #[arg(long)]
    accept_data_loss: bool,
}

/// One shard of the plan, as it is shown.
#[derive(Serialize)]
struct Step {
    shard: ShardId,
    keepers: Vec<Name>,
    source: Name,
    term: u64,
    index: u64,
    without: Vec<Name>,
}

pub async fn run(args: Args, target: &Target, output: Output) -> anyhow::Result<()> {
    let access = target.access()?;
    let registered = registered_keepers(args.config.or_else(|| target.config_file()))?;
    let keepers = Keepers::find(&access).await?;
    let gone = args.gone.iter().map(|name| name.as_str().into()).collect();
    let roll = RollCall { registered, gone, present: keepers.call_roll().await? };
    let is_wanted = |shard| args.shards.is_empty() || args.shards.contains(&shard);
    let plan = Plan::new(&roll, is_wanted).map_err(refuse)?;
    let is_search_due =
        while_all_have_leaders(&keepers, &plan, calls::is_search_due(target, &plan));
    if plan.shards.is_empty() && is_search_due.await? != Some(true) {
        return Err(Problem::new(Code::NotFound, "no such shard is waiting for a leader").into());
    }
    let steps: Vec<_> = plan.shards.iter().map(|shard| step(&roll, &plan, shard)).collect();
    remark(&format!("{}\n\n{RISK}\n", describe(&steps)));
    if !args.accept_data_loss {
        let why = "nothing was done: add --accept-data-loss to go ahead";
        return Err(Problem::bad_request(why).into());
    }
    // One keeper that cannot act is no reason to leave the other shards waiting.
    let mut silent = BTreeSet::new();
    for (keeper, ask) in plan.asks() {
        if !silent.contains(&keeper)
            && let Err(error) = keepers.ask(keeper, ask).await
        {
            remark(&format!("{} has not taken an order: {error}", roll.name_of(keeper)));
            silent.extend(matches!(error, Error::Unavailable(_)).then_some(keeper));
        }
    }
    remark(
        "Each shard serves once its keepers have copied it, and two machines agree on the time.",
    );
    let why = "the wait has ended, and the recovery may go on: see `twinrun status`";
    let served = await_service(&keepers, &plan, roll);
    let served = tokio::time::timeout(target.wait.unwrap_or(Duration::MAX), served).await;
    served.map_err(|_| Error::Unavailable(why.into()))??;
    let findings = while_all_have_leaders(&keepers, &plan, calls::search(target, &plan)).await?;
    let report = json!({
        "recovered": steps,
        "half_done_calls": findings.map(|it| it.half_done),
        "calls_unchecked_through": findings.and_then(|it| it.unchecked_through).map(rfc3339),
        "services_paused": findings.map(|_| true),
    });
    output.show(&report, || {
        let calls = calls::describe(findings);
        let paused = if findings.is_some() { PAUSED } else { MAY_BE_PAUSED };
        format!("Every shard of the plan serves again.\n{calls}\n{paused}")
    })
}

/// Gives up work that needs every shard once one has no leader. That shard may have seemed to have one at
/// the roll call, and now needs a recovery too.
async fn while_all_have_leaders<T>(
    keepers: &Keepers,
    plan: &Plan,
    work: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<Option<T>> {
    let watch = async {
        let mut led_at = Instant::now();
        while led_at.elapsed() < LAST_ELECTION {
            sleep(LOOK_EVERY).await;
            let roll = RollCall { present: keepers.call_roll().await?, ..RollCall::default() };
            let has_leader = |shard| roll.replicas(shard).any(|(_, replica)| replica.has_leader);
            if plan.view.slots.shards().all(has_leader) {
                led_at = Instant::now();
            }
        }
        Ok(None)
    };
    tokio::select! {
        done = work => done.map(Some),
        stopped = watch => stopped,
    }
}

fn registered_keepers(file: Option<PathBuf>) -> Result<BTreeSet<Name>, Problem> {
    let needed = "give the twinrun.toml that `twinrun init` keeps as --config, for the roll call";
    let file = file.ok_or_else(|| Problem::bad_request(needed))?;
    let config = register::read(&file);
    let config = config.map_err(|error| Problem::bad_request(format!("{needed}: {error:#}")))?;
    if config.certificates.is_empty() {
        remark(&format!(
            "warning: {} lists no certificates, so a keeper that no view lists is not missed. Run \
             `twinrun init register`, or give every keeper as a --seed",
            file.display()
        ));
    }
    Ok(config.registered_keepers())
}

/// A script repeats a command that is `Unavailable`, which helps only if the cause passes by itself.
fn refuse(refusal: Refusal) -> Error {
    let why = format!("nothing was done: {refusal}");
    match refusal {
        Refusal::Replaying { .. } | Refusal::NobodyAnswers => Error::Unavailable(why),
        Refusal::UnknownKeeper(_) => Error::bad_request(why),
        _ => Error::Conflict(why),
    }
}

/// A shard that has a leader is awaited for as long as its other keepers take to copy it.
async fn await_service(keepers: &Keepers, plan: &Plan, mut roll: RollCall) -> Result<(), Error> {
    let planned = plan.shards.iter().map(|it| (it.order.shard, Instant::now()));
    let mut led_at: BTreeMap<_, _> = planned.collect();
    let mut stopped = Vec::new();
    while !led_at.is_empty() {
        sleep(LOOK_EVERY).await;
        roll.present = keepers.call_roll().await?;
        led_at.retain(|shard, led_at| {
            let replicas = || roll.replicas(*shard).map(|(_, replica)| replica);
            if replicas().any(|replica| replica.has_leader) {
                *led_at = Instant::now();
            }
            let has_lapsed = led_at.elapsed() > ORDER_LASTS + LAST_ELECTION;
            stopped.extend(has_lapsed.then(|| shard.to_string()));
            !has_lapsed && !replicas().any(|replica| replica.is_serving)
        });
    }
    if stopped.is_empty() {
        return Ok(());
    }
    Err(Error::Conflict(format!(
        "the order has lapsed, and these shards still have no leader: {}. Each of their keepers \
         that answered must reach the source, and be able to write to its disk. See what \
         `twinrun status` says that they wait for, mend that, and recover again",
        stopped.join(", ")
    )))
}

fn step(roll: &RollCall, plan: &Plan, ShardPlan { source, order, .. }: &ShardPlan) -> Step {
    let (holders, name) = (plan.view.replicas(order.shard), |keeper| roll.name_of(keeper));
    let is_left_out = |keeper: &NodeId| keeper != source && !order.voters.contains(keeper);
    Step {
        shard: order.shard,
        keepers: holders.clone().map(name).collect(),
        source: name(*source),
        term: order.source.term,
        index: order.source.index,
        without: holders.filter(is_left_out).map(name).collect(),
    }
}

fn describe(steps: &[Step]) -> String {
    let row = |it: &Step| {
        let end = format!("entry {} of term {}", it.index, it.term);
        let [keepers, without] = [&it.keepers, &it.without].map(|names| names.join(", "));
        [it.shard.to_string(), keepers, it.source.to_string(), end, without]
    };
    table(
        ["SHARD", "KEEPERS", "SOURCE", "ITS LOG ENDS AT", "WITHOUT"],
        steps.iter().map(row),
        "Every shard has a leader, but calls wait for an earlier recovery to end.",
    )
}

fn shard(text: &str) -> Result<ShardId, &'static str> {
    match text {
        "directory" => Ok(ShardId::DIRECTORY),
        _ => text.parse().map(ShardId).or(Err("expected a number, or `directory`")),
    }
}
