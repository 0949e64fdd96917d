//! Binds an answer to the request that it answers.
//!
//! `Content-Digest` covers only a body. A caller that also sends [`REQUEST_DIGEST`] has its entity,
//! handler and idempotency key checked before anything runs, and gets an [`ANSWER_DIGEST`] that fits
//! no other request. Both find accidents in a proxy or a keeper. Neither is a signature.
//!
//! Two reads of one entity are equal requests, so the older one's answer would pass for the newer
//! one's. A [`NONCE`] that the caller never repeats tells them apart.
//!
//! The request's digest is over the decoded target, so it does not notice a proxy that turns a key's
//! `%2F` into a slash, although the path then names something else. A [`PATH_DIGEST`] does. A
//! [`QUERY_DIGEST`] does the same for `%2B`, `%26` and `%3D` in a parameter.

use std::borrow::Cow;

use hyper::header::{AsHeaderName, HeaderName, HeaderValue};
use hyper::http::request::Parts;
use hyper::{HeaderMap, StatusCode};
use percent_encoding::percent_decode_str;
use twinrun_proto::digest::Sha256Field;

use crate::Problem;
use crate::response::{DIGEST, Response};
use crate::route::Route;

pub(crate) const REQUEST_DIGEST: HeaderName = HeaderName::from_static("twinrun-request-digest");
const PATH_DIGEST: HeaderName = HeaderName::from_static("twinrun-path-digest");
const QUERY_DIGEST: HeaderName = HeaderName::from_static("twinrun-query-digest");
const NONCE: HeaderName = HeaderName::from_static("twinrun-nonce");

pub(crate) fn check_request(head: &Parts, trailers: &HeaderMap) -> Result<(), Problem> {
    let digests = [REQUEST_DIGEST, PATH_DIGEST, QUERY_DIGEST];
    if let Some(late) = digests.iter().find(|it| trailers.contains_key(*it)) {
        return Err(Problem::bad_request(format!("{late} must be a header, and not a trailer")));
    }
    check_target(head).map_err(Problem::bad_request)?;
    match head.headers.get(REQUEST_DIGEST) {
        Some(stated) if stated != request_digest(head).text().as_str() => {
            Err(Problem::bad_request("the request does not match its Twinrun-Request-Digest"))
        }
        _ => Ok(()),
    }
}

/// Empty if the caller sent none.
pub(crate) fn stated_digest(head: &Parts) -> &[u8] {
    field(&head.headers, REQUEST_DIGEST)
}

/// Takes those of the answer's digests that it does not have yet.
pub(crate) fn bind_answer(head: &Parts, response: &mut Response) {
    let (status, body) = (response.status, response.content_digest());
    let is_bound = response.answer_digest.is_some();
    if is_bound || !head.headers.contains_key(REQUEST_DIGEST) || check_target(head).is_err() {
        return;
    }
    // A caller that sent no path digest would take this 404 for "the key has not run".
    if status == StatusCode::NOT_FOUND && may_be_split_key(head) {
        return;
    }
    let (request, body) = (request_digest(head).text(), body.text());
    let lines = [request.as_str(), status.as_str(), body.as_str()].map(str::as_bytes);
    response.answer_digest = Some(digest_lines(&lines));
}

/// Fails if the target has other parts than those that the caller meant.
fn check_target(Parts { headers, uri, .. }: &Parts) -> Result<(), &'static str> {
    let segments = uri.path().split('/').skip(1).map(|it| percent_decode_str(it).collect());
    if differs(headers.get(PATH_DIGEST), segments) {
        return Err("the path does not match its Twinrun-Path-Digest; a proxy must not decode %2F");
    }
    let parameters = form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes());
    let parts = parameters.flat_map(<[_; 2]>::from).map(|it| it.into_owned().into_bytes());
    if differs(headers.get(QUERY_DIGEST), parts) {
        return Err(
            "the query does not match its Twinrun-Query-Digest; a proxy must not decode it",
        );
    }
    Ok(())
}

fn differs(stated: Option<&HeaderValue>, parts: impl Iterator<Item = Vec<u8>>) -> bool {
    stated.is_some_and(|stated| {
        let parts = Vec::from_iter(parts);
        stated != digest_lines(&Vec::from_iter(parts.iter().map(Vec::as_slice))).text().as_str()
    })
}

fn may_be_split_key(head: &Parts) -> bool {
    let path = head.uri.path();
    path.starts_with("/v1/entities/") && Route::parse(&head.method, path).is_err()
}

/// The target is decoded, because a proxy may spell its escapes differently.
fn request_digest(head: &Parts) -> Sha256Field {
    let target = head.uri.path_and_query().map_or("", |target| target.as_str());
    let lines = [
        head.method.as_str().as_bytes(),
        &Cow::from(percent_decode_str(target)),
        field(&head.headers, "idempotency-key"),
        field(&head.headers, DIGEST),
        field(&head.headers, NONCE),
    ];
    let has_nonce = head.headers.contains_key(NONCE);
    digest_lines(if has_nonce { &lines } else { &lines[..lines.len() - 1] })
}

fn field(headers: &HeaderMap, name: impl AsHeaderName) -> &[u8] {
    headers.get(name).map_or(&[], HeaderValue::as_bytes)
}

fn digest_lines(lines: &[&[u8]]) -> Sha256Field {
    Sha256Field::of(&lines.join(&b'\n'))
}
