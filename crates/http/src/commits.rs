//! An entity's history, and the change feed.

use hyper::StatusCode;
use serde::Serialize;
use twinrun_client::admin::{CommitReport, parse_rfc3339};
use twinrun_client::{Client, Error};
use twinrun_proto::Entity;

use crate::operator::DEFAULT_PAGE;
use crate::request::Request;
use crate::response::{self, Response};
use crate::{Code, Problem};

#[derive(Serialize)]
struct Page {
    commits: Vec<CommitReport>,
    next: Option<String>,
}

pub(crate) async fn history(
    client: &Client,
    entity: &Entity,
    request: Request<'_>,
) -> Result<Response, Problem> {
    let before = request.query::<String>("before")?.as_deref().map(parse_rfc3339).transpose()?;
    let (start, limit) = ((request.query("cursor")?, before), limit(&request)?);
    let page = client.admin().history(entity, start, limit).await.map_err(Problem::of_cursor)?;
    let next = page.next.map(|next| next.to_string());
    Ok(response::json(StatusCode::OK, &Page { commits: page.commits, next }))
}

pub(crate) async fn changes(client: &Client, request: Request<'_>) -> Result<Response, Problem> {
    let (cursor, limit) = (request.query("cursor")?.unwrap_or_default(), limit(&request)?);
    let wait = request.preferred_wait().unwrap_or_default();
    let page = client.admin().changes(cursor, limit, wait).await.map_err(Problem::of_cursor)?;
    let next = Some(page.next.to_string());
    Ok(response::json(StatusCode::OK, &Page { commits: page.commits, next }))
}

fn limit(request: &Request) -> Result<u32, Problem> {
    Ok(request.query("limit")?.unwrap_or(DEFAULT_PAGE))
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
