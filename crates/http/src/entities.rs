//! Invocations and reads.

use hyper::StatusCode;
use twinrun_client::{Client, Deletion, Ended, Entity, Error, Patience, Queried, Question};
use twinrun_proto::TokenId;
use twinrun_proto::reach::Reach;

use crate::problem::commit_of;
use crate::relay::{self, Relayed};
use crate::request::Request;
use crate::response::{self, Json, Response};
use crate::{CancelAnswer, Code, Problem};

pub(crate) async fn invoke(
    client: &Client,
    (entity, handler): (Entity, &str),
    token: Option<TokenId>,
    request: Request<'_>,
) -> Result<Response, Problem> {
    let question = on_behalf_of(token, relay::invocation(entity, handler, &request)?);
    // A handler that asks to be tried again is the caller's to retry, at the caller's pace.
    let client = client.with_patience(Patience::yielding(request.wait()));
    let relayed = Relayed::ask(&client, question, &request).await?;
    relayed
        .write(|vouched, view| answer(vouched.ended(view).transpose().ok_or_else(relay::damaged)?))
}

#[inline]
fn on_behalf_of(token: Option<TokenId>, mut question: Question) -> Question {
    match &mut question {
        Question::Invoke(sealed) => sealed.set_token(token),
        Question::Query(query) => query.set_token(token),
        _ => {}
    }
    question
}

pub(crate) async fn query(
    client: &Client,
    (entity, name): (Entity, &str),
    token: Option<TokenId>,
    request: Request<'_>,
) -> Result<Response, Problem> {
    let question = on_behalf_of(token, relay::query(entity, name, &request)?);
    let client = client.with_patience(Patience::yielding(request.wait()));
    Relayed::ask(&client, question, &request).await?.write(|vouched, view| {
        let ended = vouched.ended::<Json>(view)?.ok_or_else(relay::damaged)?;
        Ok(response::json(StatusCode::OK, &Queried::from(Problem::unless_committed(ended)?)))
    })
}

pub(crate) async fn recall(
    client: &Client,
    (entity, key): (&Entity, &str),
    reach: Option<Box<Reach>>,
    request: Request<'_>,
) -> Result<Response, Problem> {
    let question = Question::Recall { entity: entity.clone(), key: key.into(), reach };
    let asker = client.with_patience(Patience::yielding(request.wait()));
    let relayed = Relayed::ask(&asker, question, &request).await?;
    let absence = relayed.absence(client, entity, Problem::unused_key).await;
    relayed.write(|vouched, view| {
        answer(vouched.ended(view).transpose().ok_or_else(|| absence.clone())?)
    })
}

pub(crate) async fn cancel(
    client: &Client,
    (entity, key): (&Entity, &str),
    reach: Option<Box<Reach>>,
    request: Request<'_>,
) -> Result<Response, Problem> {
    let question = Question::Cancel { entity: entity.clone(), key: key.into(), reach };
    let client = client.with_patience(Patience::insisting(request.wait()));
    Relayed::ask(&client, question, &request).await?.write(|vouched, view| {
        Ok(response::json(StatusCode::OK, &CancelAnswer::from(vouched.cancel(view)?)))
    })
}

pub(crate) async fn read(
    client: &Client,
    entity: &Entity,
    request: Request<'_>,
) -> Result<Response, Problem> {
    let client = client.with_patience(Patience::insisting(request.wait()));
    let relayed = Relayed::ask(&client, Question::Read(entity.clone()), &request).await?;
    let absence = relayed.absence(&client, entity, Problem::never_written).await;
    relayed.write(|vouched, _| {
        let state = vouched.state::<Json>()?.ok_or_else(|| absence.clone())?;
        Ok(response::json(StatusCode::OK, &state))
    })
}

pub(crate) async fn delete(
    client: &Client,
    entity: Entity,
    token: Option<TokenId>,
    request: Request<'_>,
) -> Result<Response, Problem> {
    let done = || response::json(StatusCode::OK, &serde_json::json!({"deleted": true}));
    let relayed = async {
        let question = on_behalf_of(token, relay::deletion(entity.clone(), &request)?);
        let mut client = client.with_patience(Patience::yielding(request.wait()));
        if !request.has_idempotency_key() {
            client = client.check_keyless_deletion(&entity).await?;
        }
        Relayed::ask(&client, question, &request).await?.write(|vouched, view| {
            match Deletion::of(vouched.ended(view).transpose().ok_or_else(relay::damaged)?) {
                Ok(deletion) => Problem::unless_deleted(deletion).map(|()| done()),
                Err(error) => answer(Err(error)),
            }
        })
    };
    relayed.await.or_else(|it| if it.code == Code::EntityDeleted { Ok(done()) } else { Err(it) })
}

impl Problem {
    pub fn unless_deleted(deletion: Deletion) -> Result<(), Self> {
        match deletion {
            Deletion::Done => Ok(()),
            Deletion::Prevented(ended) => Self::unless_committed(ended).map(drop),
        }
    }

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
