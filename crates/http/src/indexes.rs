//! Lookups in indexes, and the list of those.

use hyper::StatusCode;
use serde_json::json;
use serde_json::value::RawValue;
use twinrun_client::{Client, IndexLookup, Patience};

use crate::Problem;
use crate::paging::limit;
use crate::request::Request;
use crate::response::{self, Response};

pub(crate) async fn list(client: &Client, request: Request<'_>) -> Result<Response, Problem> {
    let catalog =
        client.with_patience(Patience::insisting(request.wait())).admin().catalog().await?;
    let mut indexes = Vec::new();
    for (kind, of_type) in catalog.into_iter().flat_map(|it| it.indexes) {
        indexes.extend(
            of_type.iter().map(|it| json!({"type": kind, "name": it.name, "fields": it.fields})),
        );
    }
    Ok(response::json(StatusCode::OK, &json!({"indexes": indexes})))
}

pub(crate) async fn look_up(
    client: &Client,
    kind: &str,
    index: &str,
    request: Request<'_>,
) -> Result<Response, Problem> {
    let mut lookup = IndexLookup::new(kind, index).limit(limit(&request)?);
    if let Some(values) = json_parameter(&request, "prefix")? {
        lookup = lookup.prefix(values);
    }
    if let Some(value) = json_parameter(&request, "from")? {
        lookup = lookup.from(value);
    }
    if let Some(value) = json_parameter(&request, "before")? {
        lookup = lookup.before(value);
    }
    match request.query::<String>("order")?.as_deref() {
        None | Some("asc") => {}
        Some("desc") => lookup = lookup.descending(),
        Some(_) => return Err(Problem::bad_request("`order` must be asc or desc")),
    }
    let cursor = request.query::<String>("cursor")?;
    let client = client.with_patience(Patience::insisting(request.wait()));
    Ok(response::json(StatusCode::OK, &client.lookup(&lookup, cursor.as_deref()).await?))
}

/// It stays text, so that a number keeps all its digits.
fn json_parameter(request: &Request, name: &str) -> Result<Option<Box<RawValue>>, Problem> {
    let value = request.query::<String>(name)?.map(RawValue::from_string).transpose();
    value.map_err(|why| {
        Problem::bad_request(format!("`{name}` must be JSON, in which a text has quotes: {why}"))
    })
}
