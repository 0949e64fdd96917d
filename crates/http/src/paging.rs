//! Which page of a list a request asks for.

use serde::Deserialize;

use crate::Problem;
use crate::request::Request;

const DEFAULT_PAGE: u32 = 100;

/// A cursor grows with the number of shards, and may not fit in a URL.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct PostedCursor {
    pub cursor: Option<String>,
}

pub(crate) fn limit(request: &Request) -> Result<u32, Problem> {
    Ok(request.query("limit")?.unwrap_or(DEFAULT_PAGE))
}

pub(crate) fn export_cursor(request: &Request) -> Result<Option<String>, Problem> {
    Ok(request.json::<PostedCursor>()?.cursor.filter(|it| !it.is_empty()))
}
