//! An entity's history, and the change feed.

use std::ops::RangeInclusive;
use std::time::Duration;

use hyper::StatusCode;
use serde::Serialize;
use twinrun_client::admin::{
    CommitPage, CommitReport, FeedCursor, HistoryCursor, Selection, parse_rfc3339,
};
use twinrun_client::{Client, Error, Patience};
use twinrun_proto::{Entity, Timestamp};

use crate::gathering::Charge;
use crate::paging::{PostedCursor, limit};
use crate::relay::write_twice;
use crate::request::Request;
use crate::response::{self, Response};
use crate::route::Route;
use crate::{Code, Problem};

/// How long the feed waits for a shard's answer. A reader who wants no wait for news must still be
/// given time for a page, and one who would wait minutes should soon hear that a shard is down.
const FEED_PATIENCE: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(10);

#[derive(Serialize)]
struct Page<'a> {
    commits: &'a [CommitReport],
    next: Option<String>,
    more: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    missing_through: Option<u64>,
}

pub(crate) async fn history(
    client: &Client,
    entity: &Entity,
    request: Request<'_>,
) -> Result<Response, Problem> {
    let (start, limit) = (history_start(&request)?, limit(&request)?);
    let admin = client.with_patience(Patience::insisting(request.wait())).admin();
    let page = admin.history(entity, start, limit).await.map_err(Problem::of_cursor)?;
    let is_answer = || match (request.route(), history_start(&request)) {
        (Ok(Route::History(entity)), Ok(start)) => {
            page.is_answer_to(client.view().history, &entity, start, limit)
        }
        _ => false,
    };
    show(&request, &page, |next| next.as_ref().map(ToString::to_string), is_answer)
}

fn history_start(request: &Request) -> Result<(Option<HistoryCursor>, Selection), Problem> {
    let (after, before) = (time(request, "after")?, time(request, "before")?);
    let selection = Selection { after, before, order: request.query("order")? };
    Ok((request.query("cursor")?, selection))
}

pub(crate) async fn changes(
    client: &Client,
    is_posted: bool,
    request: Request<'_>,
    charge: &Charge,
    hung_up: impl Future<Output = ()>,
) -> Result<Response, Problem> {
    let cursor = feed_start(&request, is_posted)?;
    let wait = request.preferred_wait().unwrap_or_default();
    let give_up = async { _ = tokio::time::timeout(wait, hung_up).await };
    let patience = request.wait().clamp(*FEED_PATIENCE.start(), *FEED_PATIENCE.end());
    let admin = client.with_patience(Patience::insisting(patience)).admin();
    let page = admin.changes_resting(cursor, limit(&request)?, give_up, || charge.suspend()).await;
    let page = page.map_err(Problem::of_cursor)?;
    let is_answer = || match (feed_start(&request, is_posted), limit(&request)) {
        (Ok(start), Ok(limit)) => page.is_answer_to(&start, limit),
        _ => false,
    };
    show(&request, &page, |next| Some(next.to_string()), is_answer)
}

fn feed_start(request: &Request, is_posted: bool) -> Result<FeedCursor, Problem> {
    let cursor = match is_posted {
        true => request.json::<PostedCursor>()?.cursor.as_deref().map(str::parse).transpose()?,
        false => request.query("cursor")?,
    };
    let (since, kind) = (request.query::<String>("since")?, request.query::<String>("type")?);
    let cursor = FeedCursor::chosen(cursor, since.as_deref(), kind.as_deref())?;
    Ok(request.query("part")?.into_iter().try_fold(cursor, FeedCursor::of_part)?)
}

/// `is_answer` reads the request again. Damage to the request's own bytes then fails its digests.
fn show<C>(
    request: &Request,
    page: &CommitPage<C>,
    show_next: impl Fn(&C) -> Option<String>,
    is_answer: impl FnOnce() -> bool,
) -> Result<Response, Problem> {
    let write = || {
        let CommitPage { ref commits, ref next, more, missing_through, .. } = *page;
        Ok(response::json(
            StatusCode::OK,
            &Page { commits, next: show_next(next), more, missing_through },
        ))
    };
    write_twice(request, write, || {
        page.is_intact() && is_answer() && request.check_digests().is_ok()
    })
}

fn time(request: &Request, name: &str) -> Result<Option<Timestamp>, Problem> {
    Ok(request.query::<String>(name)?.as_deref().map(parse_rfc3339).transpose()?)
}

impl Problem {
    /// For an error of a request that reads past commits.
    pub fn of_cursor(error: Error) -> Self {
        match error {
            Error::NotFound(why) => Self::new(Code::CursorExpired, why),
            other => other.into(),
        }
    }
}
