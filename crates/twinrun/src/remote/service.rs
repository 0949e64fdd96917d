//! `twinrun service`

use std::collections::BTreeMap;

use twinrun_client::Client;
use twinrun_client::admin::{PolicyReport, QueueReport, ServiceEdit, policies, word};
use twinrun_http::Problem;
use twinrun_proto::Name;

use super::output::{Output, or_blank, table};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List the services that an operator has said anything about. This is the default
    List,
    /// Hold back a service's effects. They stay pending, and those that workers have still go out
    Pause { name: Name },
    /// Let its effects go out again
    Resume { name: Name },
    /// Declare that a service performs each key once, so that unknown effects may be sent again
    ///
    /// If the service does not, it will perform some effects twice.
    Deduplicates {
        name: Name,
        /// How long it remembers a key. 0 withdraws the declaration
        #[arg(long = "for", value_name = "SECONDS")]
        seconds: u64,
    },
    /// Limit the effects that the whole cluster sends to a service. The others wait, as pending
    #[command(group = clap::ArgGroup::new("limits").required(true).multiple(true))]
    Limit {
        name: Name,
        /// The most requests in a second. 0 lifts the limit
        #[arg(long, value_name = "N", group = "limits")]
        per_second: Option<u32>,
        /// The most requests that await an answer at once. 0 lifts the limit
        #[arg(long, value_name = "N", group = "limits")]
        in_flight: Option<u32>,
    },
}

pub async fn run(args: Args, client: Client, output: Output) -> anyhow::Result<()> {
    let admin = client.admin();
    let edit = match args.action.unwrap_or(Action::List) {
        Action::List => None,
        Action::Pause { name } => Some((name, ServiceEdit::pause(true))),
        Action::Resume { name } => Some((name, ServiceEdit::pause(false))),
        Action::Deduplicates { name, seconds } => {
            Some((name, ServiceEdit::deduplication((seconds > 0).then_some(seconds))))
        }
        Action::Limit { name, per_second, in_flight } => {
            let limit = |new: Option<u32>| new.map(|most| (most > 0).then_some(most));
            let (max_per_s, max_in_flight) = (limit(per_second), limit(in_flight));
            Some((name, ServiceEdit { max_per_s, max_in_flight, ..ServiceEdit::default() }))
        }
    };
    if let Some((name, edit)) = edit {
        admin.set_service(&name, edit).await.map_err(Problem::of_policy)?;
    }
    let services = policies(&*admin.directory_view().await?);
    let row = |(name, policy): (&Name, &PolicyReport)| {
        let state = if policy.paused { "paused" } else { "running" };
        let window = policy.deduplicates_for_s.map_or("no".into(), |it| format!("for {it} s"));
        let (rate, in_flight) = (or_blank(&policy.max_per_s), or_blank(&policy.max_in_flight));
        [name.to_string(), state.into(), window, rate, in_flight]
    };
    output.show(&serde_json::json!({"services": services}), || {
        let headings = ["SERVICE", "STATE", "DEDUPLICATES", "MAX PER SECOND", "MAX IN FLIGHT"];
        let empty = "no service is paused, limited or declared to deduplicate";
        table(headings, services.iter().map(row), empty)
    })
}

/// For `twinrun status`. There is nothing to say while no effect is open.
pub fn describe_queues(queues: &BTreeMap<Name, QueueReport>) -> Option<String> {
    let row = |(name, queue): (&Name, &QueueReport)| {
        let reasons = queue.waiting.iter().map(|(why, count)| format!("{count} {}", word(why)));
        [name.to_string(), queue.in_flight.to_string(), reasons.collect::<Vec<_>>().join(", ")]
    };
    let is_busy = queues.values().any(|queue| queue.in_flight > 0 || !queue.waiting.is_empty());
    is_busy.then(|| table(["SERVICE", "IN FLIGHT", "WAITING"], queues.iter().map(row), ""))
}
