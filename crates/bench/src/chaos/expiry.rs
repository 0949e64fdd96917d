//! Deposits whose dated keys expire during the run.
//!
//! Each goes to an account of its own, and is repeated until it is refused. So the account's version
//! counts how often its key has run, even if no caller ever learned the outcome.

use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use compact_str::format_compact;
use futures_util::future::join_all;
use tokio::time::sleep;
use twinrun_check::{Answer, Operation};
use twinrun_client::admin::{Retention, RetentionEdit, wall_clock};
use twinrun_client::proto::Timestamp;
use twinrun_client::proto::dated::dated_key;
use twinrun_client::proto::limits::CLOCK_SKEW;

use super::TIME_TO_FINISH;
use super::exchange::{Exchange, Verb};
use super::findings::Findings;
use super::workload::Request;

const KEEP_S: u32 = *Retention::KEEP_KEYS_S.start();
const KEEP: Duration = Duration::from_secs(KEEP_S as u64);
const DEPOSIT_EVERY: Duration = Duration::from_millis(100);

pub async fn shorten_retention(exchange: &Exchange) -> anyhow::Result<()> {
    let edit = RetentionEdit { keep_keys_s: Some(KEEP_S), ..RetentionEdit::default() };
    Ok(exchange.client.admin().set_retention(edit).await.map(drop)?)
}

/// Returns how many keys were seen to commit, and then to expire.
pub async fn run(exchange: &Exchange, duration: Duration, findings: &Findings) -> usize {
    let deposits = (0..duration.div_duration_f64(DEPOSIT_EVERY) as u32).map(async |number| {
        sleep(DEPOSIT_EVERY * number).await;
        // The last keys are made old, so that they expire as the run ends.
        let age = KEEP.saturating_sub(duration - DEPOSIT_EVERY * number);
        let date = Timestamp(wall_clock().0 - age.as_micros() as u64);
        let (account, key) = (format_compact!("dated{number}"), dated_key(date, rand::random()));
        let request = Request { account, key, operation: Operation::Deposit { amount: 1 } };
        let followed = follow(exchange, &request, date).await;
        followed.inspect_err(|why| findings.note(format!("{request:?}: {why}"))).unwrap_or(false)
    });
    join_all(deposits).await.into_iter().filter(|has_committed| *has_committed).count()
}

/// Returns whether the deposit was seen to commit.
async fn follow(exchange: &Exchange, request: &Request, date: Timestamp) -> anyhow::Result<bool> {
    let (deadline, mut has_committed) = (Instant::now() + TIME_TO_FINISH, false);
    let pause = async || {
        sleep(Duration::from_millis(rand::random_range(50..1500))).await;
        ensure!(Instant::now() < deadline, "its key does not expire");
        Ok(())
    };
    loop {
        match exchange.ask(Verb::Invoke, request).await {
            Answer::Committed { commit, .. } if commit.state.version == 1 => has_committed = true,
            Answer::NotRun | Answer::Unknown | Answer::Diverged { .. } => {}
            Answer::Expired => break,
            other => bail!("it got {other:?}"),
        }
        pause().await?;
    }
    ensure!(wall_clock() + CLOCK_SKEW >= date + KEEP, "its key expired early");
    for verb in [Verb::Invoke, Verb::Recall, Verb::Cancel] {
        let answer = exchange.ask(verb, request).await;
        let is_sound = matches!(answer, Answer::Expired | Answer::NotRun | Answer::Unknown);
        ensure!(is_sound, "once its key had expired, {verb:?} got {answer:?}");
    }
    loop {
        if let Some(state) = exchange.read(&request.account).await {
            let runs = state.version;
            ensure!((has_committed.into()..=1).contains(&runs), "it has run {runs} times");
            return Ok(has_committed);
        }
        pause().await?;
    }
}
