//! Binds an answer to the request that it answers.
//!
//! `Content-Digest` covers only a body. A caller that also sends [`REQUEST_DIGEST`] has its entity,
//! handler and idempotency key checked before anything runs, and gets an [`ANSWER_DIGEST`] that fits
//! no other request. Both find accidents in a proxy or a keeper. Neither is a signature.
//!
//! Two reads of one entity are equal requests, so the older one's answer would pass for the newer
//! one's. A [`NONCE`] that the caller never repeats tells them apart.

use percent_encoding::percent_decode_str;
use twinrun_proto::digest::{CONTENT_DIGEST, content_digest};

use crate::Problem;
use crate::head::Head;
use crate::request::IDEMPOTENCY_KEY;
use crate::response::Response;

const REQUEST_DIGEST: &str = "twinrun-request-digest";
const ANSWER_DIGEST: &str = "twinrun-answer-digest";
const NONCE: &str = "twinrun-nonce";

pub(crate) fn check_request(head: &Head) -> Result<(), Problem> {
    match head.field(REQUEST_DIGEST) {
        Some(stated) if stated != request_digest(head).as_bytes() => {
            Err(Problem::bad_request("the request does not match its Twinrun-Request-Digest"))
        }
        _ => Ok(()),
    }
}

pub(crate) fn bind_answer(head: &Head, response: &mut Response) {
    if head.field(REQUEST_DIGEST).is_none() {
        return;
    }
    let (request, status, body) = (request_digest(head), response.status, response.digest.text());
    let digest = digest_lines(&[&request, status.as_str(), body.as_str()].map(str::as_bytes));
    response.add_header(ANSWER_DIGEST, &digest);
}

/// The target is decoded, because a proxy may spell its escapes differently.
fn request_digest(head: &Head) -> String {
    let target = head.uri.path_and_query().map_or("", |target| target.as_str());
    let lines = [
        head.method.as_str().as_bytes(),
        &percent_decode_str(target).collect::<Vec<_>>(),
        head.field(IDEMPOTENCY_KEY).unwrap_or_default(),
        head.field(CONTENT_DIGEST).unwrap_or_default(),
        head.field(NONCE).unwrap_or_default(),
    ];
    let has_nonce = head.field(NONCE).is_some();
    digest_lines(if has_nonce { &lines } else { &lines[..lines.len() - 1] })
}

fn digest_lines(lines: &[&[u8]]) -> String {
    content_digest(&lines.join(&b'\n'))
}
