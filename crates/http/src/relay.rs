//! Carries a question about an entity to its shard, and the answer back, so that damage in this
//! keeper's memory shows. At every moment a digest, a seal or a proof covers each of them.

use futures_util::FutureExt;
use twinrun_client::{Answer, Client, Entity, Invocation, Query, Question, Topic, Vouched};
use twinrun_proto::deletion::DEFAULT_KEY;
use twinrun_proto::names::check_key;
use twinrun_proto::view::View;

use crate::request::Request;
use crate::response::Response;
use crate::route::Route;
use crate::{Code, Problem};

pub(crate) fn invocation(
    entity: Entity,
    handler: &str,
    request: &Request,
) -> Result<Question, Problem> {
    let sealed =
        Invocation::from_json(entity, handler, &request.idempotency_key()?, request.body()?)?;
    Ok(traced(sealed, request))
}

/// A keeper never makes up a key, as a proxy may give the same request to another.
pub(crate) fn deletion(entity: Entity, request: &Request) -> Result<Question, Problem> {
    let key = request.has_idempotency_key().then(|| request.idempotency_key()).transpose()?;
    let key = key.as_deref().unwrap_or(DEFAULT_KEY);
    check_key("idempotency key", key).map_err(Problem::bad_request)?;
    Ok(traced(Invocation::of_deletion(entity, key), request))
}

#[inline]
fn traced(sealed: Invocation, request: &Request) -> Question {
    match request.traceparent() {
        Some(traceparent) => sealed.traced(traceparent).into(),
        None => sealed.into(),
    }
}

pub(crate) fn query(entity: Entity, name: &str, request: &Request) -> Result<Question, Problem> {
    let input = request.query::<String>("input")?;
    Ok(Query::from_json(entity, name, input.as_deref().unwrap_or("null").as_bytes())?.into())
}

/// `None` if it names no entity.
pub(crate) fn read_all(request: &Request) -> Result<Option<Question>, Problem> {
    #[derive(serde::Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Asked {
        entities: Vec<String>,
    }
    let parse = |(at, name): (usize, &String)| {
        name.parse().map_err(|error| Problem::bad_request(format_args!("entities[{at}]: {error}")))
    };
    let names = request.json::<Asked>()?.entities;
    let entities: Vec<_> = names.iter().enumerate().map(parse).collect::<Result<_, _>>()?;
    Ok((!entities.is_empty()).then(|| Question::read_all(&entities)).transpose()?)
}

/// A proven answer that is yet to be written.
pub(crate) struct Relayed<'a> {
    client: &'a Client,
    request: &'a Request<'a>,
    pub vouched: Box<Vouched>,
}

impl<'a> Relayed<'a> {
    /// It is no `async fn`, whose future would have room for the question.
    pub fn ask(
        client: &'a Client,
        question: Question,
        request: &'a Request<'a>,
    ) -> impl Future<Output = Result<Self, Problem>> {
        let asked =
            confirm(&question, request).and_then(|topic| Ok(client.vouch(topic, question)?));
        match asked {
            Ok(answer) => {
                answer.map(move |it| Ok(Self { client, request, vouched: it? })).left_future()
            }
            Err(problem) => std::future::ready(Err(problem)).right_future(),
        }
    }

    /// What to write if the answer is that there is nothing.
    pub async fn absence(
        &self,
        client: &Client,
        entity: &Entity,
        absence: fn(&Entity) -> Problem,
    ) -> Problem {
        match self.vouched.answer() {
            Ok(Answer::State(None) | Answer::Unused) => {
                Problem::unless_mistyped(client, entity, absence).await
            }
            _ => damaged(),
        }
    }

    pub fn write(
        &self,
        write: impl Fn(&Vouched, &View) -> Result<Response, Problem>,
    ) -> Result<Response, Problem> {
        let view = self.client.view();
        write_twice(self.request, || write(&self.vouched, &view), || self.vouched.is_intact(&view))
    }
}

/// Gives a question's topic, if the question is the one that the caller sent.
///
/// Damage to what was parsed makes a second reading differ. Damage to the request's own bytes, before
/// either reading, fails the digests when they are checked afterwards.
fn confirm(question: &Question, request: &Request) -> Result<Topic, Problem> {
    let topic = Topic::of(question);
    if !request.has_digest() {
        return Ok(topic);
    }
    let again = request.route().ok().and_then(|route| match route {
        Route::Invoke(entity, handler) => invocation(entity, &handler, request).ok(),
        Route::Query(entity, name) => query(entity, &name, request).ok(),
        Route::Read(entity) => Some(Question::Read(entity)),
        Route::Delete(entity) => deletion(entity, request).ok(),
        Route::ReadAll => read_all(request).ok().flatten(),
        Route::Recall(entity, key) => Some(Question::Recall { entity, key, reach: None }),
        Route::Cancel(entity, key) => Some(Question::Cancel { entity, key, reach: None }),
        _ => None,
    });
    let is_same = again.is_some_and(|again| match (question, &again) {
        (Question::Invoke(sealed), Question::Invoke(resealed)) if sealed != resealed => false,
        _ => Topic::of(&again) == topic,
    });
    if is_same && request.check_digests().is_ok() {
        return Ok(topic);
    }
    Err(damaged_request())
}

/// Damage before the answer's digests are taken makes the two writings differ, or fails
/// `is_source_intact`. The caller sees any later damage.
pub(crate) fn write_twice(
    request: &Request,
    write: impl Fn() -> Result<Response, Problem>,
    is_source_intact: impl FnOnce() -> bool,
) -> Result<Response, Problem> {
    let mut first = write().unwrap_or_else(Response::from);
    request.bind_answer(&mut first);
    let second = write().unwrap_or_else(Response::from);
    let is_same = (first.status, &first.body) == (second.status, &second.body);
    if is_same && is_source_intact() { Ok(first) } else { Err(damaged()) }
}

pub(crate) fn damaged_request() -> Problem {
    Problem::new(Code::Unavailable, "this keeper damaged the request, and did not run it")
}

pub(crate) fn damaged() -> Problem {
    Problem::new(Code::Unavailable, "this keeper damaged the answer; ask again with the same key")
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use hyper::StatusCode;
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
            assert_eq!(confirm(&sealed.clone().into(), &request).is_ok(), runs, "{sealed:?}");
        }
    }

    #[test]
    fn a_query_that_is_damaged_before_it_is_sealed_is_not_asked() {
        let head = hyper::Request::get("/v1/entities/account/ann/queries/covers?input=10")
            .header("content-digest", content_digest(b""));
        let (head, ()) = head.body(()).unwrap().into_parts();
        for (entity, name, input, is_asked) in [
            ("account/ann", "covers", 10, true),
            ("account/aon", "covers", 10, false),
            ("account/ann", "coverr", 10, false),
            ("account/ann", "covers", 90, false),
        ] {
            let query = Query::new(entity.parse().unwrap(), name, &input).unwrap().into();
            assert_eq!(
                confirm(&query, &Request::unchecked(&head, "")).is_ok(),
                is_asked,
                "{query:?}"
            );
        }
    }

    #[test]
    fn a_read_a_recall_or_a_cancellation_that_is_damaged_before_it_is_sealed_is_not_asked() {
        type Ask = fn(Entity, &str) -> Question;
        let asks: [(_, _, Ask); 3] = [
            ("GET", "", |entity, _| Question::Read(entity)),
            ("GET", "/invocations/k", |entity, key| Question::Recall {
                entity,
                key: key.into(),
                reach: None,
            }),
            ("POST", "/invocations/k/cancel", |entity, key| Question::Cancel {
                entity,
                key: key.into(),
                reach: None,
            }),
        ];
        for (method, rest, ask) in asks {
            let target = |key| format!("/v1/entities/account/{key}{rest}");
            let digest = content_digest(format!("{method}\n{}\n\n", target("ann")).as_bytes());
            // The last has had its path damaged where it lies.
            for (path, entity, key, is_asked) in [
                ("ann", "account/ann", "k", true),
                ("ann", "account/aon", "k", false),
                ("ann", "account/ann", "j", rest.is_empty()),
                ("aon", "account/aon", "k", false),
            ] {
                let head = hyper::Request::builder().method(method).uri(target(path));
                let (head, ()) =
                    head.header("twinrun-request-digest", &digest).body(()).unwrap().into_parts();
                let question = ask(entity.parse().unwrap(), key);
                let confirmed = confirm(&question, &Request::unchecked(&head, ""));
                assert_eq!(confirmed.is_ok(), is_asked, "{question:?}");
            }
        }
    }

    #[test]
    fn an_answer_that_is_damaged_before_its_digest_is_taken_is_not_given() {
        let (head, ()) = hyper::Request::new(()).into_parts();
        let sound = (StatusCode::OK, 70);
        for (first, is_source_intact, is_given) in [
            (sound, true, true),
            (sound, false, false),
            ((StatusCode::OK, 78), true, false),
            ((StatusCode::ACCEPTED, 70), true, false),
        ] {
            let next = Cell::new(first);
            let write = || {
                let (status, balance) = next.replace(sound);
                Ok(crate::response::json(status, &balance))
            };
            let written = write_twice(&Request::unchecked(&head, ""), write, || is_source_intact);
            assert_eq!(written.is_ok(), is_given, "{first:?}");
        }
    }
}
