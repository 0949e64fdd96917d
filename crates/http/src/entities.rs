//! Invocations and reads.

use hyper::StatusCode;
use serde_json::value::RawValue;
use twinrun_client::{Client, Committed, Ended, Entity, Error, Invocation, Patience};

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
    let key = request.idempotency_key()?;
    let mut invocation = Invocation::from_json(entity, handler, key, request.body()?)?;
    if let Some(traceparent) = request.traceparent() {
        invocation = invocation.traced(traceparent);
    }
    // A handler that asks to be tried again is the caller's to retry, at the caller's pace.
    answer(client.with_patience(Patience::yielding(request.wait())).invoke(invocation).await)
}

pub(crate) async fn recall(
    client: &Client,
    entity: &Entity,
    key: &str,
    request: Request<'_>,
) -> Result<Response, Problem> {
    let ended = client.with_patience(Patience::yielding(request.wait())).recall(entity, key).await;
    match ended.transpose() {
        Some(ended) => answer(ended),
        None => Err(Problem::unless_mistyped(client, entity, Problem::unused_key).await),
    }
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
    match client.get::<Json>(entity).await? {
        Some(state) => Ok(response::json(StatusCode::OK, &state)),
        None => Err(Problem::unless_mistyped(&client, entity, Problem::never_written).await),
    }
}

impl Problem {
    /// Why a read found nothing: the entity's type does not exist, or else `absence`.
    pub async fn unless_mistyped(
        client: &Client,
        entity: &Entity,
        absence: fn(&Entity) -> Self,
    ) -> Self {
        // Boxed, so that it does not enlarge the future of every request.
        let checked = Box::pin(async { client.admin().check_type(entity).await }).await;
        checked.map_or_else(Self::from, |()| absence(entity))
    }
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
