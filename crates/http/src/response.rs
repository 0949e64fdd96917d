//! Builds answers. Each carries its `Content-Digest` (RFC 9530).

use std::convert::Infallible;
use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::Bytes;
use hyper::StatusCode;
use hyper::body::{Frame, SizeHint};
use hyper::header::{CACHE_CONTROL, CONTENT_TYPE, HeaderName, HeaderValue, X_CONTENT_TYPE_OPTIONS};
use serde::Serialize;
use twinrun_net::budget::Lease;
use twinrun_proto::digest::{CONTENT_DIGEST, content_digest};

use crate::Caller;
use crate::budget::NoRoom;

/// Hyper copies what it is given into a buffer that never shrinks, so it gets a piece at a time.
const PIECE_BYTES: usize = 16 << 10;
pub(crate) const DIGEST: HeaderName = HeaderName::from_static(CONTENT_DIGEST);

pub(crate) type Response = hyper::Response<Body>;

pub(crate) struct Body {
    unsent: Bytes,
    lease: Option<Lease>,
}

impl Body {
    /// Counts this against the port's budget until it has been sent.
    pub fn reserve(&mut self, caller: &Caller) -> Result<(), NoRoom> {
        caller.reserve(self.unsent.len()).map(|lease| self.lease = lease)
    }
}

impl hyper::body::Body for Body {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let length = self.unsent.len().min(PIECE_BYTES);
        Poll::Ready((length > 0).then(|| Ok(Frame::data(self.unsent.split_to(length)))))
    }

    fn is_end_stream(&self) -> bool {
        self.unsent.is_empty()
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.unsent.len() as u64)
    }
}

/// For an answer to `HEAD`, whose body hyper will drop. `Content-Digest` covers the content that is
/// sent, and `Repr-Digest` what a `GET` would have sent.
pub(crate) fn leave_out_body(response: &mut Response) {
    let headers = response.headers_mut();
    if let Some(of_body) = headers.insert(DIGEST, digest(&[])) {
        headers.insert("repr-digest", of_body);
    }
}

fn digest(body: &[u8]) -> HeaderValue {
    HeaderValue::try_from(content_digest(body)).expect("a digest is ASCII")
}

pub(crate) fn json(status: StatusCode, value: &impl Serialize) -> Response {
    json_as(status, "application/json", value)
}

pub(crate) fn json_as(status: StatusCode, kind: &'static str, value: &impl Serialize) -> Response {
    let mut body = Vec::with_capacity(192);
    serde_json::to_writer(&mut body, value).expect("our answers have only string keys");
    body.push(b'\n');
    bytes(status, kind, body.into())
}

pub(crate) fn bytes(status: StatusCode, kind: &'static str, body: Bytes) -> Response {
    let digest = digest(&body);
    let mut response = Response::new(Body { unsent: body, lease: None });
    *response.status_mut() = status;
    let headers = response.headers_mut();
    headers.insert(CONTENT_TYPE, HeaderValue::from_static(kind));
    headers.insert(DIGEST, digest);
    // A cached read would not be linearizable.
    headers.insert(CACHE_CONTROL, const { HeaderValue::from_static("no-store") });
    headers.insert(X_CONTENT_TYPE_OPTIONS, const { HeaderValue::from_static("nosniff") });
    response
}
