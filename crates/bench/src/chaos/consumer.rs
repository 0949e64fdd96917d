//! A consumer of the change feed that is killed again and again, and resumes from its last cursor.

use std::path::PathBuf;
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::Deserialize;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;
use tokio::time::{Instant, sleep, timeout_at};
use twinrun_check::{FeedCommit, Posting};
use twinrun_client::proto::Name;

use super::TIME_TO_FINISH;

const LIFE_MS: std::ops::Range<u64> = 50..4000;
const RESTART_PAUSE: Duration = Duration::from_millis(200);
/// The exit status with which `twinrun` says that the cluster is away or busy.
const TRY_AGAIN: i32 = 75;

/// Runs `twinrun changes`, and keeps each page together with the cursor on its last line.
pub struct Consumer {
    program: PathBuf,
    cluster_file: PathBuf,
    cursor: Option<String>,
    pub commits: Vec<FeedCommit>,
    pub kills: u64,
}

#[derive(Deserialize)]
struct Line {
    entity: Name,
    version: u64,
    origin: Option<Name>,
    idempotency_key: Option<Name>,
    events: Vec<Posting>,
    cursor: Option<String>,
}

/// The feed has moved on with no commit to show.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct BareCursor {
    cursor: String,
}

impl Consumer {
    pub fn new(program: PathBuf, cluster_file: PathBuf) -> Self {
        Self { program, cluster_file, cursor: None, commits: Vec::new(), kills: 0 }
    }

    pub async fn follow_until(mut self, end: Instant) -> anyhow::Result<Self> {
        while Instant::now() < end {
            let death = Instant::now() + Duration::from_millis(rand::random_range(LIFE_MS));
            match timeout_at(death, self.run(&["--follow"])).await {
                Ok(ended) => _ = ended?,
                Err(_) => self.kills += 1,
            }
        }
        Ok(self)
    }

    pub async fn catch_up(mut self) -> anyhow::Result<Self> {
        let deadline = Instant::now() + TIME_TO_FINISH;
        while !timeout_at(deadline, self.run(&[])).await.context("it cannot catch up")??.success() {
        }
        Ok(self)
    }

    /// Dropping the future kills the process, and forgets the lines of an unfinished page.
    async fn run(&mut self, flags: &[&str]) -> anyhow::Result<ExitStatus> {
        let mut command = Command::new(&self.program);
        command
            .args(["changes", "--type=account"])
            .args(flags)
            .arg("--cluster")
            .arg(&self.cluster_file);
        command.args(self.cursor.iter().map(|cursor| format!("--cursor={cursor}")));
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true);
        let mut process = command.spawn().context("cannot start it")?;
        let mut lines = BufReader::new(process.stdout.take().expect("it is piped")).lines();
        let mut page = Vec::new();
        while let Some(line) = lines.next_line().await? {
            if let Ok(BareCursor { cursor }) = serde_json::from_str(&line) {
                ensure!(page.is_empty(), "a page has ended with no cursor");
                self.cursor = Some(cursor);
                continue;
            }
            let Line { entity, version, origin, idempotency_key, events, cursor } =
                serde_json::from_str(&line).context(line)?;
            let account = key_of_account(&entity).with_context(|| format!("it got {entity}"))?;
            let (origin, events) = (origin.as_deref().and_then(key_of_account), events.into());
            page.push(FeedCommit { account, version, origin, idempotency_key, events });
            if cursor.is_some() {
                self.commits.append(&mut page);
                self.cursor = cursor;
            }
        }
        let ended = process.wait_with_output().await?;
        if !ended.status.success() {
            let said = String::from_utf8_lossy(&ended.stderr);
            ensure!(ended.status.code() == Some(TRY_AGAIN), "{}: {said}", ended.status);
            sleep(RESTART_PAUSE).await;
        }
        Ok(ended.status)
    }
}

fn key_of_account(entity: &str) -> Option<Name> {
    entity.strip_prefix("account/").map(Name::from)
}
