//! What the commands that run many invocations share: trying until each has ended, and counting how.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io::{IsTerminal, Write};
use std::pin::pin;
use std::time::{Duration, Instant};

use serde::Serialize;
use serde_json::value::RawValue;
use twinrun_client::{Client, Committed, Ended, Error, Invocation};
use twinrun_http::{Code, Problem};

use super::invoke::effect_warnings;
use super::output::{Output, remark};

/// Enough to fill the keepers' batches.
pub const AT_ONCE: usize = 1024;
/// A client that has too much open refuses a call at once.
const OVERLOAD_PAUSE: Duration = Duration::from_millis(50);
const TERMINAL_PROGRESS: Duration = Duration::from_millis(200);
const LOGGED_PROGRESS: Duration = Duration::from_secs(5);

type Json = Box<RawValue>;
pub type Ending = Result<Ended<Json>, Error>;

/// What `--json` prints for each invocation.
#[derive(Serialize)]
struct Report<'a> {
    #[serde(skip_serializing_if = "Option::is_none")]
    line: Option<u64>,
    entity: &'a str,
    key: &'a str,
    outcome: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    commit: Option<&'a Committed<Json>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    problem: Option<&'a Problem>,
}

pub struct Bulk {
    pub client: Client,
    output: Output,
    /// When the cluster last answered, or else when the round began.
    answered_at: Cell<Instant>,
    is_silent: Cell<bool>,
    is_forbidden: Cell<bool>,
    outcomes: RefCell<BTreeMap<&'static str, usize>>,
    /// The line and the code of the first that has not succeeded.
    first_failure: Cell<Option<(Option<u64>, Code)>>,
}

impl Bulk {
    pub fn new(client: Client, output: Output) -> Self {
        let (is_silent, is_forbidden, outcomes, first_failure) = Default::default();
        let answered_at = Instant::now().into();
        Self { client, output, answered_at, is_silent, is_forbidden, outcomes, first_failure }
    }

    pub fn begin_round(&self) {
        self.answered_at.set(Instant::now());
        self.is_silent.set(false);
    }

    /// Whether the token has been refused, or the cluster has answered nothing for a whole wait in this round.
    pub fn is_shut_out(&self) -> bool {
        self.is_silent.get() || self.is_forbidden.get()
    }

    /// It may only be waiting behind the others, so it is tried for as long as any are answered.
    pub async fn invoke(&self, invocation: &Invocation) -> Ending {
        let mut doubt = None;
        loop {
            let mut ended = self.client.invoke(invocation.clone()).await;
            let is_open =
                matches!(ended, Err(Error::Unavailable(_) | Error::Overloaded | Error::Pending(_)));
            let is_silent = self.answered_at.get().elapsed() >= self.client.patience().wait;
            match &ended {
                Err(Error::Forbidden(_)) => self.is_forbidden.set(true),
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

    /// Counts an ending, and shows it if it is no commit. `line` is the invocation's, if it is from a file.
    pub fn note(&self, line: Option<u64>, invocation: &Invocation, ended: Ending) {
        let (request, outcome) = (invocation.request(), outcome_of(&ended));
        self.count(outcome);
        let effects: String =
            ended.iter().flat_map(effect_warnings).flat_map(|it| ["; ".into(), it]).collect();
        let result = ended.map_err(Problem::from).and_then(Problem::unless_committed);
        let (commit, problem) = (result.as_ref().ok(), result.as_ref().err());
        if let Some(problem) = problem {
            // A script must learn first that there is reason to run the command again. A decline is
            // the least news, unless a line gives it its place.
            let rank = |(line, code): &(Option<u64>, Code)| {
                let is_final = !matches!(code, Code::Unavailable | Code::Overloaded);
                (is_final, *line, *code == Code::Declined)
            };
            self.first_failure
                .update(|first| first.into_iter().chain([(line, problem.code)]).min_by_key(rank));
        }
        if self.output.json || problem.is_some() {
            let (entity, key) =
                (request.entity().as_str(), request.idempotency_key().unwrap_or_default());
            let detail = problem.map_or("", |it| &it.detail);
            show_status("");
            self.output.show_or_warn(
                &Report { line, entity, key, outcome, commit, problem },
                || {
                    let label = line.map_or_else(|| entity.into(), |line| format!("line {line}"));
                    format!("{label}: {outcome}: {detail}{effects}")
                },
            );
        }
    }

    pub fn count(&self, outcome: &'static str) {
        *self.outcomes.borrow_mut().entry(outcome).or_default() += 1;
    }

    pub fn ended(&self) -> usize {
        self.outcomes.borrow().values().sum()
    }

    pub fn tally(&self) -> String {
        let outcomes = self.outcomes.borrow();
        let counts =
            Vec::from_iter(outcomes.iter().map(|(outcome, count)| format!("{count} {outcome}")));
        if counts.is_empty() { "none committed".into() } else { counts.join(", ") }
    }

    /// The code that the exit status follows, unless all have committed.
    pub fn failure(&self) -> Option<Code> {
        self.first_failure.get().map(|(_, code)| code)
    }
}

fn outcome_of(ended: &Ending) -> &'static str {
    match ended {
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
    }
}

/// Shows the progress of some work: in place on a terminal, and as rare lines in a log.
pub async fn showing<T>(progress: impl Fn() -> String, work: impl Future<Output = T>) -> T {
    let is_terminal = std::io::stderr().is_terminal();
    let period = if is_terminal { TERMINAL_PROGRESS } else { LOGGED_PROGRESS };
    let mut work = pin!(work);
    loop {
        match tokio::time::timeout(period, &mut work).await {
            Ok(done) => {
                show_status("");
                return done;
            }
            Err(_) if is_terminal => show_status(&progress()),
            Err(_) => remark(&progress()),
        }
    }
}

/// Replaces the last line of a terminal.
fn show_status(text: &str) {
    if std::io::stderr().is_terminal() {
        _ = write!(std::io::stderr(), "\r\x1b[K{text}");
    }
}
