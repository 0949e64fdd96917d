//! `twinrun sends` and `twinrun timers`

use anyhow::Context;
use twinrun_client::admin::{
    Listing, PAGE_ITEMS, SendReport, Signature, TimerReport, parse_rfc3339,
};
use twinrun_client::{Client, Error};
use twinrun_proto::admin::SendAction;
use twinrun_proto::quota::SendQuota;
use twinrun_proto::stream::SendId;

use super::output::{Output, or_blank, table};

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List the sends that are parked, paused, lost or have waited long. This is the default
    List,
    /// List the sends that operators have bounced, discarded or retried
    Handled,
    /// End a send, and invoke its sender's bounce handler
    Bounce(Order),
    /// End a send for good, and tell its sender nothing. Whatever it carried is gone
    Discard(Order),
    /// Run a parked send again now
    Retry(Order),
    /// Show or change how much one shard may store for one handler, service or other shard
    Quota {
        /// The new quota, in MiB
        #[arg(long, value_parser = clap::value_parser!(u64).range(1..=1 << 20))]
        mb: Option<u64>,
    },
}

#[derive(clap::Args)]
struct Order {
    #[arg(required = true, value_name = "ID")]
    ids: Vec<SendId>,
    /// Who decided. It is kept with each send
    #[arg(
        long,
        env = "USER",
        default_value = "an admin token on the command line",
        hide_default_value = true
    )]
    by: String,
    /// Why. To bounce a send that has a mark, include that mark
    #[arg(long, default_value = "", hide_default_value = true)]
    note: String,
}

#[derive(clap::Args)]
#[group(skip)]
pub struct TimerArgs {}

pub async fn run(args: Args, client: Client, output: Output) -> anyhow::Result<()> {
    let admin = client.admin();
    let (action, Order { ids, by, note }) = match args.action.unwrap_or(Action::List) {
        Action::List => {
            return show(
                Listing::gather(|from| admin.parked_sends(from, PAGE_ITEMS)).await?,
                output,
            );
        }
        Action::Handled => {
            return show(
                Listing::gather(|from| admin.handled_sends(from, PAGE_ITEMS)).await?,
                output,
            );
        }
        Action::Quota { mb } => {
            if let Some(mb) = mb {
                admin.set_send_quota(SendQuota { bytes: mb << 20 }).await?;
            }
            let quota = admin.send_quota().await?;
            let mib = quota.bytes as f64 / f64::from(1 << 20);
            return output.show(&quota, || format!("the quota of stored sends is {mib} MiB"));
        }
        Action::Bounce(order) => (SendAction::Bounce, order),
        Action::Discard(order) => (SendAction::Discard, order),
        Action::Retry(order) => (SendAction::Retry, order),
    };
    // A repeat of the command no longer finds the sends that have run, and must reach the others.
    let mut all_found = Ok(());
    for id in &ids {
        let signature = Signature { by: by.clone(), note: note.clone() };
        let ordered = admin.intervene(*id, action, signature).await;
        let is_missing = matches!(ordered, Err(Error::NotFound(_)));
        let ordered = ordered.with_context(|| format!("send {id}"));
        if is_missing { all_found = all_found.and(ordered) } else { ordered? }
    }
    all_found?;
    let ids: Vec<_> = ids.iter().map(SendId::to_string).collect();
    output.show(&serde_json::json!({"action": action, "ids": ids}), || {
        format!("done: {}", ids.join(" "))
    })
}

pub async fn list_timers(_: TimerArgs, client: Client, output: Output) -> anyhow::Result<()> {
    let admin = client.admin();
    let mut items = Listing::gather(|from| admin.timers(from, PAGE_ITEMS)).await?;
    items.sort_by_cached_key(|timer| parse_rfc3339(&timer.due).ok());
    let all = Listing { items, next: None };
    let row = |TimerReport { due, from, to, handler, input }: &TimerReport| {
        [due.clone(), from.to_string(), to.to_string(), handler.to_string(), input.to_string()]
    };
    let headings = ["DUE", "FROM", "TO", "HANDLER", "INPUT"];
    output.show(&all.to_json("timers"), || table(headings, all.items.iter().map(row), "none"))
}

fn show(items: Vec<SendReport>, output: Output) -> anyhow::Result<()> {
    let all = Listing { items, next: None };
    let row = |send: &SendReport| {
        let SendReport { id, from, to, handler, input, state, since, mark, reason, signature } =
            send;
        let state =
            signature.as_ref().map_or(state.to_string(), |it| format!("{state} by {}", it.by));
        [
            id.clone(),
            or_blank(from),
            or_blank(to),
            or_blank(handler),
            input.to_string(),
            state,
            since.clone(),
            or_blank(mark),
            reason.clone(),
        ]
    };
    let headings = ["ID", "FROM", "TO", "HANDLER", "INPUT", "STATE", "SINCE", "MARK", "REASON"];
    output.show(&all.to_json("sends"), || table(headings, all.items.iter().map(row), "none"))
}
