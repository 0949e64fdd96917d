//! Invocations and reads.

use hyper::StatusCode;
use serde_json::value::RawValue;
use twinrun_client::{Client, Committed, Ended, Entity, Error, Invocation, Patience};

use crate::request::Request;
use crate::response::{self, Response};
use crate::route::Route;
use crate::{CancelAnswer, Code, Problem};

/// Results and states go out as the very bytes that the copies agreed on.
pub(crate) type Json = Box<RawValue>;

pub(crate) async fn invoke(
    client: &Client,
    entity: Entity,
    handler: &str,
    request: Request<'_>,
) -> Result<Response, Problem> {
    let mut invocation = seal(entity, handler, &request)?;
    confirm(&invocation, &request)?;
    if let Some(traceparent) = request.traceparent() {
        invocation = invocation.traced(traceparent);
    }
    // A handler that asks to be tried again is the caller's to retry, at the caller's pace.
    answer(client.with_patience(Patience::yielding(request.wait())).invoke(invocation).await)
}

fn seal(entity: Entity, handler: &str, request: &Request) -> Result<Invocation, Problem> {
    Ok(Invocation::from_json(entity, handler, &request.idempotency_key()?, request.body()?)?)
}

/// Leaves no moment at which neither the caller's digests nor the seal cover an invocation.
///
/// Damage to what was parsed makes a second reading differ. Damage to the request's own bytes, before
/// either reading, fails the digests when they are checked afterwards.
fn confirm(sealed: &Invocation, request: &Request) -> Result<(), Problem> {
    if !request.has_digest() {
        return Ok(());
    }
    let is_same = match request.route() {
        Ok(Route::Invoke(entity, handler)) => {
            seal(entity, &handler, request).is_ok_and(|again| again == *sealed)
        }
        _ => false,
    };
    if is_same && request.check_digests().is_ok() {
        return Ok(());
    }
    Err(Problem::new(Code::Unavailable, "this keeper damaged the request, and did not run it"))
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

#[cfg(test)]
mod tests {
    use twinrun_proto::digest::content_digest;

    use super::*;

    #[test]
    fn an_invocation_that_is_damaged_before_it_is_sealed_does_not_run() {
        let head = hyper::Request::post("/v1/entities/account/ann/deposit")
            .header("idempotency-key", "k")
            .header("content-digest", content_digest(b"10"));
        let (head, ()) = head.body(()).unwrap().into_parts();
        // The last has had its body damaged where it lies.
        for (entity, handler, key, sealed, body, runs) in [
            ("account/ann", "deposit", "k", "10", "10", true),
            ("account/aon", "deposit", "k", "10", "10", false),
            ("account/ann", "deposiu", "k", "10", "10", false),
            ("account/ann", "deposit", "j", "10", "10", false),
            ("account/ann", "deposit", "k", "90", "10", false),
            ("account/ann", "deposit", "k", "90", "90", false),
        ] {
            let entity = entity.parse().unwrap();
            let sealed = Invocation::from_json(entity, handler, key, sealed.as_bytes()).unwrap();
            let request = Request::unchecked(&head, body);
            assert_eq!(confirm(&sealed, &request).is_ok(), runs, "{sealed:?}");
        }
    }
}
