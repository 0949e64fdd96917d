//! Invocations and reads.

use http::StatusCode;
use serde_json::value::RawValue;
use twinrun_client::{
    Client, Committed, Ended, Entity, Error, Invocation, Patience, Queried, Query,
};

use crate::request::Request;
use crate::response::{self, Response};
use crate::{CancelAnswer, Problem};

/// Results and states go out as the very bytes that the copies agreed on.
pub(crate) type Json = Box<RawValue>;

pub(crate) async fn invoke(
    client: &Client,
    entity: Entity,
    handler: &str,
    request: Request<'_>,
) -> Result<Response, Problem> {
    // Release 0.1 stored keys with their spaces, and a repeat must find such an invocation. The client
    // drops the spaces unless it does.
    let may_be_stored = |_: &&str| client.view().beginning.may_be_from_release_0_1();
    let key = request
        .padded_idempotency_key()
        .filter(may_be_stored)
        .unwrap_or(request.idempotency_key()?);
    let mut invocation = Invocation::from_json(entity, handler, key, request.body()?)?;
    if let Some(traceparent) = request.traceparent() {
        invocation = invocation.traced(traceparent);
    }
    // A handler that asks to be tried again is the caller's to retry, at the caller's pace.
    answer(client.with_patience(Patience::yielding(request.wait())).invoke(invocation).await)
}

pub(crate) async fn query(
    client: &Client,
    entity: Entity,
    name: &str,
    request: Request<'_>,
) -> Result<Response, Problem> {
    let input = request.query::<String>("input")?;
    let query = Query::from_json(entity, name, input.as_deref().unwrap_or("null").as_bytes())?;
    let ended = client.with_patience(Patience::yielding(request.wait())).query(query).await?;
    Ok(response::json(StatusCode::OK, &Queried::<Json>::from(Problem::unless_committed(ended)?)))
}

pub(crate) async fn recall(
    client: &Client,
    entity: &Entity,
    key: &str,
    request: Request<'_>,
) -> Result<Response, Problem> {
    let ended = client.with_patience(Patience::yielding(request.wait())).recall(entity, key).await;
    answer(ended.transpose().ok_or_else(|| Problem::unused_key(entity))?)
}

pub(crate) async fn effects(
    client: &Client,
    entity: &Entity,
    key: &str,
    request: Request<'_>,
) -> Result<Response, Problem> {
    let admin = client.with_patience(Patience::insisting(request.wait())).admin();
    let effects = admin.effects_of(entity, key).await?;
    Ok(response::json(StatusCode::OK, &serde_json::json!({"effects": effects})))
}

pub(crate) async fn cancel(
    client: &Client,
    entity: &Entity,
    key: &str,
    request: Request<'_>,
) -> Result<Response, Problem> {
    let cancel =
        client.with_patience(Patience::insisting(request.wait())).cancel(entity, key).await?;
    Ok(response::json(StatusCode::OK, &CancelAnswer::from(cancel)))
}

pub(crate) async fn read(
    client: &Client,
    entity: &Entity,
    request: Request<'_>,
) -> Result<Response, Problem> {
    let client = client.with_patience(Patience::insisting(request.wait()));
    let state = client.get::<Json>(entity).await?.ok_or_else(|| Problem::has_no_state(entity))?;
    Ok(response::json(StatusCode::OK, &state))
}

fn answer(ended: Result<Ended<Json>, Error>) -> Result<Response, Problem> {
    commit_of(ended).map(|(status, committed)| response::json(status, &committed))
}

pub(crate) fn commit_of(
    ended: Result<Ended<Json>, Error>,
) -> Result<(StatusCode, Committed<Json>), Problem> {
    Ok(match ended {
        Err(Error::Pending(commit)) => (StatusCode::ACCEPTED, commit.decode()?),
        ended => (StatusCode::OK, Problem::unless_committed(ended?)?),
    })
}
