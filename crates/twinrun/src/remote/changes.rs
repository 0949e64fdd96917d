//! `twinrun changes`

use std::io::Write;
use std::ops::ControlFlow;
use std::time::Duration;

use serde::Serialize;
use serde_json::json;
use twinrun_client::Error;
use twinrun_client::admin::{CommitReport, FeedCursor, PAGE_ITEMS, Partition};
use twinrun_http::Problem;

use super::output::remark;
use super::target::Target;

const FOLLOW_WAIT: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Args {
    /// Go on after the line that had this cursor [default: from the oldest commit]
    #[arg(long)]
    cursor: Option<FeedCursor>,
    /// Without a cursor, start at this RFC 3339 time, or `now`. If there is no commit yet, the first
    /// line has only a cursor
    #[arg(long, value_name = "TIME")]
    since: Option<String>,
    /// Only the entities of this type
    #[arg(long = "type", value_name = "TYPE")]
    entity_type: Option<String>,
    /// Only this part of the entities, such as 3/16, so that 16 readers can share the feed
    #[arg(long, value_name = "I/N")]
    part: Option<Partition>,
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
    cursor: Option<&'a str>,
}

pub async fn run(args: Args, target: &Target) -> anyhow::Result<()> {
    let mut client = target.connect(None).await?;
    // A follower may outlive the authority that it began with.
    let read_authority = || target.access().and_then(|access| access.authority()).ok();
    let mut authority = args.follow.then(read_authority).flatten();
    let mut known_cursor = args.cursor.as_ref().map(ToString::to_string);
    let start =
        FeedCursor::chosen(args.cursor, args.since.as_deref(), args.entity_type.as_deref())?;
    let mut cursor = args.part.into_iter().try_fold(start, FeedCursor::of_part)?;
    // The first page does not wait, so that a failure cannot move a start of `now`.
    let mut wait = Duration::ZERO;
    loop {
        let page = match client.admin().changes(cursor.clone(), PAGE_ITEMS, wait).await {
            Err(error @ (Error::Unavailable(_) | Error::Overloaded)) if args.follow => {
                remark(&format!("warning: {error}; still trying"));
                tokio::time::sleep(RETRY_PAUSE).await;
                let latest = read_authority();
                if latest != authority
                    && let Ok(renewed) = target.connect(None).await
                {
                    (client, authority) = (renewed, latest);
                }
                continue;
            }
            page => page.map_err(Problem::of_cursor)?,
        };
        let is_last = !page.more && !args.follow;
        let next = page.next.to_string();
        // A consumer that restarted with no cursor would start at a later `now`, and skip commits.
        // One whose cursor stood still while other commits passed could find it expired.
        let has_moved = known_cursor.as_ref().map_or(args.since.is_some(), |known| *known != next);
        if has_moved || !page.commits.is_empty() {
            known_cursor = Some(next.clone());
        }
        let written = match has_moved && page.commits.is_empty() {
            true => write(format!("{}\n", json!({"cursor": next})).as_bytes())?,
            false => write_lines(&page.commits, Some(&next))?,
        };
        if written.is_break() || is_last {
            return Ok(());
        }
        (cursor, wait) = (page.next, if args.follow { FOLLOW_WAIT } else { Duration::ZERO });
    }
}

/// Puts the cursor on the last line. Breaks if nobody reads the output any more.
pub fn write_lines(
    commits: &[CommitReport],
    cursor: Option<&str>,
) -> anyhow::Result<ControlFlow<()>> {
    let mut text = Vec::new();
    for (count, commit) in (1..).zip(commits) {
        let cursor = cursor.filter(|_| count == commits.len());
        serde_json::to_writer(&mut text, &Line { commit, cursor })?;
        text.push(b'\n');
    }
    write(&text)
}

fn write(text: &[u8]) -> anyhow::Result<ControlFlow<()>> {
    match std::io::stdout().write_all(text) {
        Err(error) if error.kind() == std::io::ErrorKind::BrokenPipe => Ok(ControlFlow::Break(())),
        written => Ok(ControlFlow::Continue(written?)),
    }
}
