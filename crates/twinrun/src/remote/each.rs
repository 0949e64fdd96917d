//! `twinrun each`
//!
//! A key belongs to its entity, so one key serves a whole run. The command keeps nothing: a repeat
//! sends that key to every entity again, and those that have run it only answer.

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep_until};
use twinrun_client::admin::PAGE_NAMES;
use twinrun_client::{Client, Ended, Entity, Error, Invocation};
use twinrun_http::{Code, Problem};
use twinrun_proto::dated::date_of;
use twinrun_proto::outcome::Refusal;

use super::bulk::{AT_ONCE, Bulk, Ending, showing};
use super::output::{Output, remark};

/// After a stall, the run makes up for no more than this much of its pace.
const CATCHING_UP: Duration = Duration::from_millis(10);
const BAR_WIDTH: usize = 20;
const REPEAT: &str = "Repeat the command with the same key: no entity runs twice";

#[derive(clap::Args)]
pub struct Args {
    /// Such as account
    #[arg(value_name = "TYPE")]
    kind: String,
    #[arg(required_unless_present = "rewrite")]
    handler: Option<String>,
    /// The handler's input as JSON, which every entity gets
    #[arg(default_value = "null", allow_negative_numbers = true)]
    body: String,
    /// In place of a handler, store each state again as the active build writes it. That finishes a
    /// migration, and fills a new index
    #[arg(long, conflicts_with = "handler")]
    rewrite: bool,
    /// The run's idempotency key. Without it, a new dated one is made and printed on standard error
    #[arg(long, short, visible_alias = "run")]
    key: Option<String>,
    /// Only the entities whose keys begin with this
    #[arg(long, default_value = "")]
    prefix: String,
    /// The most entities to start in a second
    #[arg(long, value_name = "N", default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    per_second: u32,
    /// Start no more once so many have neither committed nor declined
    #[arg(long, value_name = "N", default_value_t = 100, value_parser = clap::value_parser!(u64).range(1..))]
    max_failures: u64,
}

struct Run {
    args: Args,
    key: String,
    bulk: Bulk,
    /// Once the entities have been counted.
    total: Cell<Option<usize>>,
    failures: Cell<u64>,
    has_expired: Cell<bool>,
    has_open_outcomes: Cell<bool>,
}

pub async fn run(args: Args, client: Client, output: Output) -> anyhow::Result<()> {
    let key = args.key.clone().unwrap_or_else(|| {
        let key = twinrun_client::new_key();
        remark(&format!("to repeat or finish this run, add --key {key}"));
        key
    });
    if date_of(&key).is_none() && client.admin().retention_report().await?.undated_keys_in_doubt {
        let why = "a restore or a recovery may have lost commits under this key, and no operator has \
                   accepted undated keys since: see `twinrun status`";
        return Err(Error::Unavailable(why.into()).into());
    }
    let (total, failures, has_expired, has_open_outcomes) = Default::default();
    let bulk = Bulk::new(client, output);
    let run = Run { args, key, bulk, total, failures, has_expired, has_open_outcomes };
    let work = async {
        tokio::select! {
            listed = run.all() => listed,
            never = run.count() => never,
        }
    };
    let listed = showing(|| run.progress(), work).await;
    run.conclude(listed)
}

impl Run {
    /// Says whether it has come to the last entity.
    async fn all(&self) -> Result<bool, Error> {
        let Args { handler, body, .. } = &self.args;
        let invocation = |entity: Result<Entity, Error>| match handler {
            Some(handler) => Invocation::from_json(entity?, handler, &self.key, body.as_bytes()),
            None => Invocation::of_rewrite(entity?, &self.key),
        };
        let mut invocations = pin!(self.entities().map(invocation));
        // The first goes alone. If it is refused, the mistake is most likely in the command.
        if let Some(first) = invocations.try_next().await? {
            match self.bulk.invoke(&first).await {
                Err(error @ Error::Refused { why, .. }) if why != Refusal::Deleted => {
                    return Err(error);
                }
                ended => self.note(&first, ended),
            }
        }
        let (gap, due) = (Duration::from_secs(1) / self.args.per_second, Cell::new(Instant::now()));
        let (is_whole, unlisted) = (Cell::new(true), Cell::new(None));
        let paced = invocations.then(async |invocation| {
            let now = Instant::now();
            due.update(|last| (last + gap).max(now - CATCHING_UP));
            if due.get() > now {
                sleep_until(due.get()).await;
            }
            let invocation = invocation.map_err(|error| unlisted.set(Some(error))).ok();
            is_whole.set(invocation.is_some() && !self.must_stop());
            invocation.filter(|_| is_whole.get())
        });
        let all = paced
            .scan((), |(), it| std::future::ready(it))
            .for_each_concurrent(AT_ONCE, async |invocation| {
                self.note(&invocation, self.bulk.invoke(&invocation).await)
            });
        // Tokio's own budget would make those that have ended look unready, again and again.
        tokio::task::unconstrained(all).await;
        unlisted.take().map_or(Ok(is_whole.get()), Err)
    }

    fn entities(&self) -> impl Stream<Item = Result<Entity, Error>> {
        let Args { kind, prefix, .. } = &self.args;
        let pages = stream::try_unfold(Some(None), async |cursor: Option<Option<String>>| {
            let Some(cursor) = cursor else { return Ok(None) };
            let page = self.bulk.client.list(kind, prefix, cursor.as_deref(), PAGE_NAMES).await?;
            Ok::<_, Error>(Some((stream::iter(page.entities).map(Ok), page.next.map(Some))))
        });
        pages.try_flatten()
    }

    /// Only the progress bar needs the count, so the run neither waits for it nor fails without it.
    async fn count<Never>(&self) -> Never {
        self.total.set(self.entities().try_fold(0, async |count, _| Ok(count + 1)).await.ok());
        std::future::pending().await
    }

    fn note(&self, invocation: &Invocation, ended: Ending) {
        match &ended {
            // It was deleted after it had been listed.
            Err(Error::Refused { why: Refusal::Deleted, .. }) => return self.bulk.count("deleted"),
            Ok(Ended::Committed(_) | Ended::Declined { .. }) => {}
            _ => self.failures.update(|count| count + 1),
        }
        if let Err(error) = &ended {
            self.has_expired.update(|had| had || *error == Error::KeyExpired);
            self.has_open_outcomes.update(|had| had || !error.is_final());
        }
        self.bulk.note(None, invocation, ended);
    }

    fn must_stop(&self) -> bool {
        self.bulk.is_shut_out() || self.failures.get() >= self.args.max_failures
    }

    fn progress(&self) -> String {
        let (ended, tally) = (self.bulk.ended(), self.bulk.tally());
        let Some(total) = self.total.get().map(|total| total.max(ended).max(1)) else {
            return format!("{ended} so far: {tally}");
        };
        let bar = "#".repeat(BAR_WIDTH * ended / total);
        format!("[{bar:.<BAR_WIDTH$}] {ended} of {total}: {tally}")
    }

    fn conclude(&self, listed: Result<bool, Error>) -> anyhow::Result<()> {
        let (ended, tally) = (self.bulk.ended(), self.bulk.tally());
        let (summary, code) = match listed {
            Err(error) if ended == 0 => return Err(error.into()),
            Err(error) => {
                let problem = Problem::from(error);
                let summary =
                    format!("stopped after {ended} entities: {tally}: {problem}. {REPEAT}");
                return Err(Problem::new(problem.code, summary).into());
            }
            Ok(true) => (format!("{ended} entities: {tally}"), self.bulk.failure()),
            Ok(false) => (
                format!("stopped after {ended} entities: {tally}"),
                self.bulk.failure().or(Some(Code::Unavailable)),
            ),
        };
        let Some(code) = code else {
            remark(&summary);
            return Ok(());
        };
        let advice = if self.has_expired.get() {
            ". The key has expired, or is from before a restore, so it runs on no more entities. \
             Each history shows whether it has run there, and a new key would run there again"
                .into()
        } else if self.failures.get() >= self.args.max_failures {
            ". To go further, repeat the command with the same key and a higher --max-failures"
                .into()
        } else if self.has_open_outcomes.get() || self.bulk.is_shut_out() {
            format!(". {REPEAT}")
        } else {
            String::new()
        };
        Err(Problem::new(code, summary + &advice).into())
    }
}
