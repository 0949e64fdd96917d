//! `twinrun changes`

use std::io::Write;
use std::time::Duration;

use serde::Serialize;
use twinrun_client::admin::{CommitPage, CommitReport, FeedCursor, PAGE_ITEMS};
use twinrun_client::{Client, Error};
use twinrun_http::Problem;

use super::output::{Output, remark};

const FOLLOW_WAIT: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Args {
    /// Go on after the line that had this cursor [default: from the oldest commit]
    #[arg(long)]
    cursor: Option<FeedCursor>,
    /// Wait for more, and do not end
    #[arg(long)]
    follow: bool,
}

#[derive(Serialize)]
struct Line<'a> {
    #[serde(flatten)]
    commit: &'a CommitReport,
    /// On the last line of each page.
    #[serde(skip_serializing_if = "Option::is_none")]
    cursor: Option<String>,
}

pub async fn run(args: Args, client: Client, _: Output) -> anyhow::Result<()> {
    let mut cursor = args.cursor.unwrap_or_default();
    let wait = if args.follow { FOLLOW_WAIT } else { Duration::ZERO };
    loop {
        let page = match client.admin().changes(cursor.clone(), PAGE_ITEMS, wait).await {
            Err(error @ (Error::Unavailable(_) | Error::Overloaded)) if args.follow => {
                remark(&format!("warning: {error}; still trying"));
                tokio::time::sleep(RETRY_PAUSE).await;
                continue;
            }
            page => page.map_err(Problem::of_cursor)?,
        };
        match std::io::stdout().write_all(&lines(&page)?) {
            Err(error) if error.kind() == std::io::ErrorKind::BrokenPipe => return Ok(()),
            written => written?,
        }
        if page.commits.is_empty() && !args.follow {
            return Ok(());
        }
        cursor = page.next;
    }
}

fn lines(CommitPage { commits, next }: &CommitPage<FeedCursor>) -> serde_json::Result<Vec<u8>> {
    let mut text = Vec::new();
    for (count, commit) in (1..).zip(commits) {
        let cursor = (count == commits.len()).then(|| next.to_string());
        serde_json::to_writer(&mut text, &Line { commit, cursor })?;
        text.push(b'\n');
    }
    Ok(text)
}
