//! Runs the rows of a file, many at once, and reports how each has ended.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, HashMap, HashSet};
use std::io::{IsTerminal, Write};
use std::pin::pin;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use serde::Serialize;
use serde_json::value::RawValue;
use twinrun_client::{Client, Committed, Ended, Entity, Error};
use twinrun_http::{Code, Problem};

use super::ending::effect_warnings;
use super::rows::Row;
use crate::remote::output::{Output, remark};

/// Enough to fill the keepers' batches.
const ROWS_AT_ONCE: usize = 1024;
/// A client that has too much open refuses a call at once.
const OVERLOAD_PAUSE: Duration = Duration::from_millis(50);
const TERMINAL_PROGRESS: Duration = Duration::from_millis(200);
const LOGGED_PROGRESS: Duration = Duration::from_secs(5);

type Json = Box<RawValue>;

/// What `--json` prints for each row.
#[derive(Serialize)]
struct Report<'a> {
    line: u64,
    entity: String,
    key: &'a str,
    outcome: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    commit: Option<&'a Committed<Json>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    problem: Option<&'a Problem>,
}

struct Run {
    client: Client,
    output: Output,
    in_order: bool,
    /// When the cluster last answered a row, or else when the round began.
    answered_at: Cell<Instant>,
    /// This ends only a round, as its last rows may be those of entities that are held up.
    is_silent: Cell<bool>,
    is_stopped: Cell<bool>,
    /// Those with a row that a later run may yet commit. A row that needs it would be declined for good.
    unsettled: RefCell<HashSet<Entity>>,
    outcomes: RefCell<BTreeMap<&'static str, usize>>,
    /// The line and the code of the first row that has not succeeded.
    first_failure: Cell<Option<(u64, Code)>>,
}

pub async fn run(
    rows: &[Row],
    in_order: bool,
    client: Client,
    output: Output,
) -> anyhow::Result<()> {
    let answered_at = Instant::now().into();
    let (is_silent, is_stopped, unsettled, outcomes, first_failure) = Default::default();
    let run = Run {
        client,
        output,
        in_order,
        answered_at,
        is_silent,
        is_stopped,
        unsettled,
        outcomes,
        first_failure,
    };
    let is_terminal = std::io::stderr().is_terminal();
    let period = if is_terminal { TERMINAL_PROGRESS } else { LOGGED_PROGRESS };
    let mut all = pin!(run.all(rows));
    while tokio::time::timeout(period, &mut all).await.is_err() {
        let progress = format!("{} of {} rows: {}", run.ended(), rows.len(), run.tally());
        if is_terminal { show_status(&progress) } else { remark(&progress) }
    }
    show_status("");
    run.conclude(rows.len())
}

/// Replaces the last line of a terminal.
fn show_status(text: &str) {
    if std::io::stderr().is_terminal() {
        _ = write!(std::io::stderr(), "\r\x1b[K{text}");
    }
}

/// An entity's rows share a round until their handler changes, so a withdrawal follows its deposit.
fn rounds(rows: &[Row]) -> Vec<Vec<&Row>> {
    let (mut rounds, mut latest) = (Vec::<Vec<_>>::new(), HashMap::new());
    for row in rows {
        let request = row.invocation.request();
        let (round, handler) = latest.entry(request.entity()).or_insert((0, request.handler()));
        *round += usize::from(std::mem::replace(handler, request.handler()) != request.handler());
        rounds.resize_with(rounds.len().max(*round + 1), Vec::new);
        rounds[*round].push(row);
    }
    rounds
}

impl Run {
    async fn all(&self, rows: &[Row]) {
        let (rounds, at_once) = if self.in_order {
            (vec![rows.iter().collect()], 1)
        } else {
            (rounds(rows), ROWS_AT_ONCE)
        };
        for mut round in rounds {
            round
                .retain(|row| !self.unsettled.borrow().contains(row.invocation.request().entity()));
            self.answered_at.set(Instant::now());
            self.is_silent.set(false);
            let rows = stream::iter(round.into_iter().filter(|row| {
                let is_sent = !self.is_stopped.get() && !self.is_silent.get();
                if !is_sent {
                    self.unsettled.borrow_mut().insert(row.invocation.request().entity().clone());
                }
                is_sent
            }));
            let all = rows
                .for_each_concurrent(at_once, async |row| self.note(row, self.invoke(row).await));
            // Tokio's own budget would make the rows that have ended look unready, again and again.
            tokio::task::unconstrained(all).await;
        }
    }

    /// A row may only be waiting behind the others, so it is tried for as long as any are answered.
    async fn invoke(&self, row: &Row) -> Result<Ended<Json>, Error> {
        let mut doubt = None;
        loop {
            let mut ended = self.client.invoke(row.invocation.clone()).await;
            let is_open =
                matches!(ended, Err(Error::Unavailable(_) | Error::Overloaded | Error::Pending(_)));
            let is_silent = self.answered_at.get().elapsed() >= self.client.patience().wait;
            match &ended {
                Err(Error::Forbidden(_)) => self.is_stopped.set(true),
                _ if !is_open => self.answered_at.set(Instant::now()),
                _ if is_silent => self.is_silent.set(true),
                _ => {}
            }
            if let Some(earlier) = doubt {
                ended = ended.map_err(|error| error.after(earlier));
            }
            if !is_open || is_silent {
                return ended;
            }
            doubt = ended.err();
            tokio::time::sleep(OVERLOAD_PAUSE).await;
        }
    }

    fn note(&self, Row { line, invocation }: &Row, ended: Result<Ended<Json>, Error>) {
        let (line, request) = (*line, invocation.request());
        let outcome = match &ended {
            Ok(Ended::Committed(_)) => "committed",
            Ok(Ended::Declined { .. }) => "declined",
            Ok(Ended::Cancelled) => "cancelled",
            Ok(_) => "rejected",
            Err(Error::Bounced(_)) => "bounced",
            Err(Error::KeyExpired) => "expired",
            Err(Error::ReplyErased { .. }) => "erased",
            Err(Error::Pending(_)) => "pending",
            Err(Error::Unavailable(_) | Error::Shape { .. }) => "unknown",
            Err(_) => "refused",
        };
        *self.outcomes.borrow_mut().entry(outcome).or_default() += 1;
        if ended.as_ref().is_err_and(|error| !error.is_final()) {
            self.unsettled.borrow_mut().insert(request.entity().clone());
            self.is_stopped.update(|is_stopped| is_stopped || self.in_order);
        }
        let effects: String =
            ended.iter().flat_map(effect_warnings).flat_map(|it| ["; ".into(), it]).collect();
        let result = ended.map_err(Problem::from).and_then(Problem::unless_committed);
        let (commit, problem) = (result.as_ref().ok(), result.as_ref().err());
        if let Some(problem) = problem {
            // A script must learn first that there is reason to run the file again.
            let rank = |(line, code): &(u64, Code)| {
                (!matches!(code, Code::Unavailable | Code::Overloaded), *line)
            };
            self.first_failure
                .update(|first| first.into_iter().chain([(line, problem.code)]).min_by_key(rank));
        }
        if self.output.json || problem.is_some() {
            let (entity, key) =
                (request.entity().to_string(), request.idempotency_key().unwrap_or_default());
            let detail = problem.map_or("", |it| &it.detail);
            show_status("");
            self.output
                .show_or_warn(&Report { line, entity, key, outcome, commit, problem }, || {
                    format!("line {line}: {outcome}: {detail}{effects}")
                });
        }
    }

    fn ended(&self) -> usize {
        self.outcomes.borrow().values().sum()
    }

    fn tally(&self) -> String {
        let outcomes = self.outcomes.borrow();
        let counts =
            Vec::from_iter(outcomes.iter().map(|(outcome, count)| format!("{count} {outcome}")));
        if counts.is_empty() { "none committed".into() } else { counts.join(", ") }
    }

    fn conclude(&self, rows: usize) -> anyhow::Result<()> {
        let mut summary = format!("{rows} rows: {}", self.tally());
        if let unsent @ 1.. = rows - self.ended() {
            summary += &format!(", {unsent} not sent");
        }
        let Some((_, code)) = self.first_failure.get() else {
            remark(&summary);
            return Ok(());
        };
        if !self.unsettled.borrow().is_empty() {
            summary += ". Run the file again with the same keys: no row commits twice";
        }
        Err(Problem::new(code, summary).into())
    }
}
