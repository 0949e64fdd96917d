//! Errors as RFC 9457 problem documents.

use hyper::header::{ACCEPT_ENCODING, ALLOW, HeaderValue, RETRY_AFTER, WWW_AUTHENTICATE};
use hyper::{Method, StatusCode};
use serde::Serialize;
use serde_json::value::RawValue;
use serde_json::{Map, Value, json};
use twinrun_client::{Committed, Ended, Error};
use twinrun_proto::effect::EffectKey;
use twinrun_proto::outcome::Refusal;

use crate::response::{self, Json, Response};

const INVALID_TOKEN: &str = "the bearer token is not valid, or has expired";

/// What went wrong, for programs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    Bounced,
    Cancelled,
    Declined,
    Diverged,
    HandlerFailed,
    KeyReused,
    KeyExpired,
    EntityDeleted,
    ReplyErased,
    BadRequest,
    Unauthorized,
    Forbidden,
    NotFound,
    UnknownType,
    UnknownHandler,
    UnknownName,
    MethodNotAllowed,
    Conflict,
    CursorExpired,
    TooLarge,
    PreconditionFailed,
    RequestTimeout,
    UnsupportedEncoding,
    Overloaded,
    Unavailable,
}

impl Code {
    fn status(self) -> StatusCode {
        match self {
            Self::BadRequest => StatusCode::BAD_REQUEST,
            Self::Unauthorized => StatusCode::UNAUTHORIZED,
            Self::Forbidden => StatusCode::FORBIDDEN,
            Self::NotFound | Self::UnknownType | Self::UnknownHandler => StatusCode::NOT_FOUND,
            Self::MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            Self::Declined | Self::Conflict | Self::UnknownName => StatusCode::CONFLICT,
            Self::Cancelled | Self::CursorExpired | Self::KeyExpired => StatusCode::GONE,
            Self::EntityDeleted | Self::ReplyErased => StatusCode::GONE,
            Self::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Self::PreconditionFailed => StatusCode::PRECONDITION_FAILED,
            Self::RequestTimeout => StatusCode::REQUEST_TIMEOUT,
            Self::UnsupportedEncoding => StatusCode::UNSUPPORTED_MEDIA_TYPE,
            Self::KeyReused => StatusCode::UNPROCESSABLE_ENTITY,
            Self::Bounced => StatusCode::FAILED_DEPENDENCY,
            Self::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            Self::Diverged | Self::HandlerFailed => StatusCode::INTERNAL_SERVER_ERROR,
            Self::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        }
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Problem {
    /// Always `about:blank`, whose title is the status's own phrase. `code` says more.
    r#type: &'static str,
    title: &'static str,
    pub(crate) status: u16,
    pub code: Code,
    /// The cause, for people.
    pub detail: String,
    /// With [`Code::Bounced`]. It is no extension, which would rewrite the numbers in its result.
    #[serde(flatten)]
    commit: Option<Box<Committed<Box<RawValue>>>>,
    #[serde(flatten)]
    extensions: Map<String, Value>,
}

impl Problem {
    pub fn new(code: Code, detail: impl ToString) -> Self {
        Self {
            r#type: "about:blank",
            title: code.status().canonical_reason().unwrap_or_default(),
            status: code.status().as_u16(),
            code,
            detail: detail.to_string(),
            commit: None,
            extensions: Map::new(),
        }
    }

    pub fn bad_request(detail: impl ToString) -> Self {
        Self::new(Code::BadRequest, detail)
    }

    pub fn never_written(entity: &twinrun_proto::Entity) -> Self {
        Self::new(Code::NotFound, format!("{entity} was never written"))
    }

    pub fn unused_key(entity: &twinrun_proto::Entity) -> Self {
        let advice = "one may still arrive, unless the key is cancelled";
        Self::new(
            Code::NotFound,
            format!("{entity} has no invocation with this idempotency key; {advice}"),
        )
    }

    pub(crate) fn no_token() -> Self {
        Self::new(Code::Unauthorized, "send the header `Authorization: Bearer TOKEN`")
    }

    pub(crate) fn invalid_token() -> Self {
        Self::new(Code::Unauthorized, INVALID_TOKEN)
    }

    pub(crate) fn no_room_for_body() -> Self {
        Self::new(Code::Overloaded, "this keeper has no room for another large body just now")
    }

    /// A 429 promises that nothing was started, which holds only for a `GET`.
    pub(crate) fn no_room_for_answer(method: &Method) -> Self {
        let code = if method == Method::GET { Code::Overloaded } else { Code::Unavailable };
        Self::new(code, "this keeper has no room for another large answer just now; ask again")
    }

    pub(crate) fn wrong_method(allowed: String) -> Self {
        Self::new(Code::MethodNotAllowed, format!("this path takes {allowed}"))
            .with("allow", allowed)
    }

    /// Every ending but a commit is a problem.
    pub fn unless_committed<R>(ended: Ended<R>) -> Result<Committed<R>, Self> {
        let keys =
            |effects: Vec<EffectKey>| effects.iter().map(EffectKey::to_string).collect::<Value>();
        Err(match ended {
            Ended::Committed(committed) => return Ok(committed),
            Ended::Declined { reason, effects } => {
                let declined = Self::new(Code::Declined, format!("the handler declined: {reason}"))
                    .with("reason", reason);
                if effects.is_empty() { declined } else { declined.with("effects", keys(effects)) }
            }
            Ended::Diverged { attempts, crews, effects } => {
                let why =
                    format!("the copies disagreed in {attempts} attempts, and nothing was written");
                Self::new(Code::Diverged, why)
                    .with("attempts", attempts)
                    .with("crews", json!(crews))
                    .with("effects", keys(effects))
            }
            Ended::Cancelled => {
                Self::new(Code::Cancelled, "this idempotency key was cancelled, and never runs")
            }
            Ended::Failed { message, effects } => {
                Self::new(Code::HandlerFailed, message).with("effects", keys(effects))
            }
        })
    }

    fn with(mut self, name: &str, value: impl Into<Value>) -> Self {
        self.extensions.insert(name.into(), value.into());
        self
    }
}

impl std::fmt::Display for Problem {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.detail)
    }
}

impl std::error::Error for Problem {}

impl Problem {
    /// For an error of a change to a service or a handler. A 404 would say that it was not made.
    pub fn of_policy(error: Error) -> Self {
        match error {
            Error::NotFound(why) => Self::new(Code::UnknownName, why),
            other => other.into(),
        }
    }
}

impl From<Error> for Problem {
    fn from(error: Error) -> Self {
        let code = match &error {
            Error::Bounced(commit) => {
                return match commit.clone().decode() {
                    Ok(it) => Self { commit: Some(it.into()), ..Self::new(Code::Bounced, error) },
                    Err(shape) => shape.into(),
                };
            }
            Error::Unavailable(_) | Error::Pending(_) | Error::Shape { .. } => Code::Unavailable,
            Error::Overloaded => Code::Overloaded,
            Error::KeyExpired => Code::KeyExpired,
            &Error::ReplyErased { has_committed } => {
                return Self::new(Code::ReplyErased, error).with("committed", has_committed);
            }
            Error::KeyReused => Code::KeyReused,
            Error::Refused { why: Refusal::UnknownType, .. } => Code::UnknownType,
            Error::Refused { why: Refusal::UnknownHandler, .. } => Code::UnknownHandler,
            Error::Refused { why: Refusal::BadRequest, .. } => Code::BadRequest,
            Error::Refused { why: Refusal::TooLarge, .. } => Code::TooLarge,
            Error::Refused { why: Refusal::Deleted, .. } => Code::EntityDeleted,
            Error::Forbidden(_) => Code::Forbidden,
            Error::NotFound(_) => Code::NotFound,
            Error::Conflict(_) => Code::Conflict,
        };
        Self::new(code, error)
    }
}

impl From<Problem> for Response {
    fn from(problem: Problem) -> Self {
        let status = problem.code.status();
        let mut response = response::json_as(status, "application/problem+json", &problem);
        let header = match problem.code {
            Code::Overloaded | Code::Unavailable => Some((RETRY_AFTER, "1")),
            // RFC 6750 names no error for a request that had no token at all.
            Code::Unauthorized if problem.detail == INVALID_TOKEN => {
                Some((WWW_AUTHENTICATE, "Bearer realm=\"twinrun\", error=\"invalid_token\""))
            }
            Code::Unauthorized => Some((WWW_AUTHENTICATE, "Bearer realm=\"twinrun\"")),
            Code::UnsupportedEncoding => Some((ACCEPT_ENCODING, "identity")),
            Code::MethodNotAllowed => problem.extensions["allow"].as_str().map(|it| (ALLOW, it)),
            _ => None,
        };
        if let Some((name, value)) = header {
            response.headers.push((name, HeaderValue::from_str(value).expect("it is ASCII")));
        }
        response
    }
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
    use twinrun_client::Outcome;
    use twinrun_proto::client::Sends;
    use twinrun_proto::proof::{Conclusion, End};
    use twinrun_proto::view::{Node, Role, Shape, View};
    use twinrun_proto::{InvocationId, Seal, ShardId};

    use super::*;

    #[test]
    fn a_decline_names_the_inline_effects_that_may_have_happened() {
        let keeper = |name| Node::named(name, Role::Keeper);
        let shape = Shape { copies: 3, shards: 1 };
        let view = View::founding(shape, ["k0", "k1", "k2"].map(keeper).into());
        let orphan = EffectKey::new(ShardId(0), InvocationId([7; 16]), 0);
        let (request, end) = (Seal::default(), End::Declined { reason: "no".into() });
        let conclusion = Conclusion { request, attempts: 1, end, orphans: vec![orphan] };
        let ended = Outcome { conclusion, sends: Sends::Committed }.decode::<()>(&view).unwrap();
        let problem = Problem::unless_committed(ended).unwrap_err();
        assert_eq!(json!(problem)["effects"], json!([orphan.to_string()]));
    }

    #[test]
    fn overload_says_when_to_come_back() {
        let response = Response::from(Problem::from(Error::Overloaded));
        assert_eq!(response.status, StatusCode::TOO_MANY_REQUESTS);
        assert_eq!(response.headers, [(RETRY_AFTER, 1.into())]);
    }
}
