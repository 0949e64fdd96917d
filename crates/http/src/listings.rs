//! Listings of entities, and exports of their states.

use hyper::StatusCode;
use serde::Serialize;
use twinrun_client::{Client, Patience};

use crate::Problem;
use crate::paging::{export_cursor, limit};
use crate::relay;
use crate::request::Request;
use crate::response::{self, Response};

pub(crate) async fn list(
    client: &Client,
    kind: &str,
    request: Request<'_>,
) -> Result<Response, Problem> {
    let (prefix, cursor) = (request.query::<String>("prefix")?, request.query::<String>("cursor")?);
    let client = client.with_patience(Patience::insisting(request.wait()));
    let page =
        client.list(kind, &prefix.unwrap_or_default(), cursor.as_deref(), limit(&request)?).await?;
    respond(page).await
}

pub(crate) async fn export(client: &Client, request: Request<'_>) -> Result<Response, Problem> {
    let types = request.query::<String>("types")?;
    let types = types.ok_or_else(|| Problem::bad_request("name the `types` to export"))?;
    let cursor = export_cursor(&request)?.as_deref().map(str::parse).transpose()?;
    let client = client.with_patience(Patience::insisting(request.wait()));
    let page = twinrun_cut::export(&client, &Vec::from_iter(types.split(',')), cursor).await;
    respond(page.map_err(Problem::of_cursor)?).await
}

/// A page takes milliseconds to write and to hash, and this thread serves payments too.
async fn respond(page: impl Serialize + Send + 'static) -> Result<Response, Problem> {
    let write = move || {
        let mut response = response::json(StatusCode::OK, &page);
        response.content_digest();
        response
    };
    tokio::task::spawn_blocking(write).await.map_err(|_| relay::damaged())
}
