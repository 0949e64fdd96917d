//! Conditional requests (RFC 9110, section 13).
//!
//! No resource has an entity tag, so only `*` can match. None has a modification date or ranges
//! either, and the RFC then has a server ignore the three conditional headers that use those.

use bytes::Bytes;
use hyper::header::{HeaderName, IF_MATCH, IF_NONE_MATCH};
use hyper::http::request::Parts;
use hyper::{Method, StatusCode};

use crate::problem::{Code, Problem};
use crate::response::{self, Response};
use crate::route::Route;

/// Refuses a request other than a `GET` or a `HEAD` before it runs, if its condition is false.
pub(crate) fn check_before_running(head: &Parts) -> Result<(), Problem> {
    if head.method.is_safe() {
        return Ok(());
    }
    let has_representation = || Route::parse(&Method::GET, head.uri.path()).is_ok();
    false_condition(head, has_representation).map_or(Ok(()), |name| Err(failed(&name)))
}

/// Only the answer to a read shows whether its resource exists. An error takes precedence.
pub(crate) fn apply_to_read(head: &Parts, answer: Response) -> Result<Response, Problem> {
    if !head.method.is_safe() || !answer.status.is_success() {
        return Ok(answer);
    }
    match false_condition(head, || true) {
        None => Ok(answer),
        Some(IF_MATCH) => Err(failed(&IF_MATCH)),
        Some(_) => Ok(response::bytes(StatusCode::NOT_MODIFIED, "", Bytes::new())),
    }
}

fn false_condition(head: &Parts, has_representation: impl Fn() -> bool) -> Option<HeaderName> {
    let matches =
        |name| head.headers.get_all(name).iter().any(|tag| tag == "*") && has_representation();
    if head.headers.contains_key(IF_MATCH) && !matches(IF_MATCH) {
        return Some(IF_MATCH);
    }
    matches(IF_NONE_MATCH).then_some(IF_NONE_MATCH)
}

fn failed(name: &HeaderName) -> Problem {
    let why = format!("the `{name}` condition is false, so nothing ran; no resource has an ETag");
    Problem::new(Code::PreconditionFailed, why)
}
