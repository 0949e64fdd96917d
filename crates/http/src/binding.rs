//! Binds an answer to the request that it answers.
//!
//! `Content-Digest` covers only a body. A caller that also sends [`REQUEST_DIGEST`] has its entity,
//! handler and idempotency key checked before anything runs, and gets an [`ANSWER_DIGEST`] that fits
//! no other request. Both find accidents in a proxy or a keeper. Neither is a signature.
//!
//! Two reads of one entity are equal requests, so the older one's answer would pass for the newer
//! one's. A [`NONCE`] that the caller never repeats tells them apart.

use hyper::HeaderMap;
use hyper::header::{AsHeaderName, HeaderName, HeaderValue};
use hyper::http::request::Parts;
use percent_encoding::percent_decode_str;
use twinrun_proto::digest::{CONTENT_DIGEST, content_digest};

use crate::Problem;
use crate::response::Response;

const REQUEST_DIGEST: HeaderName = HeaderName::from_static("twinrun-request-digest");
const ANSWER_DIGEST: HeaderName = HeaderName::from_static("twinrun-answer-digest");
const NONCE: HeaderName = HeaderName::from_static("twinrun-nonce");

pub(crate) fn check_request(head: &Parts) -> Result<(), Problem> {
    match head.headers.get(REQUEST_DIGEST) {
        Some(stated) if *stated != request_digest(head) => {
            Err(Problem::bad_request("the request does not match its Twinrun-Request-Digest"))
        }
        _ => Ok(()),
    }
}

pub(crate) fn bind_answer(head: &Parts, response: &mut Response) {
    if !head.headers.contains_key(REQUEST_DIGEST) {
        return;
    }
    let (request, status) = (request_digest(head), response.status());
    let body = field(response.headers(), CONTENT_DIGEST);
    let digest = digest_lines(&[request.as_bytes(), status.as_str().as_bytes(), body]);
    response.headers_mut().insert(ANSWER_DIGEST, digest);
}

/// The target is decoded, because a proxy may spell its escapes differently.
fn request_digest(head: &Parts) -> HeaderValue {
    let target = head.uri.path_and_query().map_or("", |target| target.as_str());
    let lines = [
        head.method.as_str().as_bytes(),
        &percent_decode_str(target).collect::<Vec<_>>(),
        field(&head.headers, "idempotency-key"),
        field(&head.headers, CONTENT_DIGEST),
        field(&head.headers, NONCE),
    ];
    let has_nonce = head.headers.contains_key(NONCE);
    digest_lines(if has_nonce { &lines } else { &lines[..lines.len() - 1] })
}

fn field(headers: &HeaderMap, name: impl AsHeaderName) -> &[u8] {
    headers.get(name).map_or(&[], HeaderValue::as_bytes)
}

fn digest_lines(lines: &[&[u8]]) -> HeaderValue {
    HeaderValue::try_from(content_digest(&lines.join(&b'\n'))).expect("a digest is ASCII")
}
