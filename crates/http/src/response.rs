//! Builds answers. One becomes an HTTP message, or a line of a batch's answer, only as it leaves.

use std::convert::Infallible;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use hyper::StatusCode;
use hyper::body::{Frame, SizeHint};
use hyper::header::{CACHE_CONTROL, CONTENT_TYPE, HeaderName, HeaderValue, X_CONTENT_TYPE_OPTIONS};
use serde::Serialize;
use serde_json::value::RawValue;
use tokio::sync::mpsc::UnboundedReceiver;
use twinrun_net::budget::Lease;
use twinrun_proto::digest::{CONTENT_DIGEST, Sha256Field};

/// Results and states go out as the very bytes that the copies agreed on.
pub(crate) type Json = Box<RawValue>;

/// Hyper copies what it is given into a buffer that never shrinks, so it gets a frame at a time.
const FRAME_BYTES: usize = 16 << 10;
pub(crate) const DIGEST: HeaderName = HeaderName::from_static(CONTENT_DIGEST);
const ANSWER_DIGEST: HeaderName = HeaderName::from_static("twinrun-answer-digest");

pub(crate) type Message = hyper::Response<Body>;

pub(crate) struct Response {
    pub status: StatusCode,
    /// The media type, which is empty for a status that has no content.
    kind: &'static str,
    pub body: Bytes,
    /// Those that not every answer has.
    pub headers: Vec<(HeaderName, HeaderValue)>,
    /// Neither digest is replaced once it is set, as a new one would cover any damage done since.
    pub content_digest: Option<Sha256Field>,
    pub answer_digest: Option<Sha256Field>,
}

impl Response {
    pub fn content_digest(&mut self) -> Sha256Field {
        *self.content_digest.get_or_insert_with(|| Sha256Field::of(&self.body))
    }

    /// For an answer to `HEAD`, whose body hyper will drop. `Content-Digest` covers the content that
    /// is sent, and `Repr-Digest` what a `GET` would have sent.
    pub fn leave_out_body(&mut self) {
        let of_body = digest_value(self.content_digest());
        self.headers.push((HeaderName::from_static("repr-digest"), of_body));
        (self.content_digest, self.answer_digest) = (Some(Sha256Field::of(&[])), None);
    }

    /// The lease is held until the body has been sent.
    pub fn into_message(mut self, lease: Option<Lease>) -> Message {
        let digest = digest_value(self.content_digest());
        let piece = Piece { unsent: self.body, _leases: lease.into_iter().collect() };
        let mut message = message(self.status, self.kind, Body { piece, later: None });
        let headers = message.headers_mut();
        headers.insert(DIGEST, digest);
        if let Some(digest) = self.answer_digest {
            headers.insert(ANSWER_DIGEST, digest_value(digest));
        }
        for (name, value) in self.headers {
            headers.insert(name, value);
        }
        message
    }
}

/// A part of a body, with what it holds of the port's budgets until it has been sent.
#[derive(Default)]
pub(crate) struct Piece {
    pub unsent: Bytes,
    pub _leases: Vec<Lease>,
}

pub(crate) struct Body {
    piece: Piece,
    later: Option<UnboundedReceiver<Piece>>,
}

impl hyper::body::Body for Body {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let Self { piece, later } = self.get_mut();
        while piece.unsent.is_empty() {
            *piece = Piece::default();
            let Some(later) = later else { return Poll::Ready(None) };
            let Some(next) = ready!(later.poll_recv(context)) else { return Poll::Ready(None) };
            *piece = next;
        }
        let length = piece.unsent.len().min(FRAME_BYTES);
        Poll::Ready(Some(Ok(Frame::data(piece.unsent.split_to(length)))))
    }

    fn is_end_stream(&self) -> bool {
        self.piece.unsent.is_empty() && self.later.is_none()
    }

    fn size_hint(&self) -> SizeHint {
        match self.later {
            Some(_) => SizeHint::new(),
            None => SizeHint::with_exact(self.piece.unsent.len() as u64),
        }
    }
}

/// A 200 whose body is these pieces, each sent as it comes.
pub(crate) fn stream(kind: &'static str, pieces: UnboundedReceiver<Piece>) -> Message {
    let body = Body { piece: Piece::default(), later: Some(pieces) };
    let mut message = message(StatusCode::OK, kind, body);
    // Otherwise nginx holds the pieces back until its buffer is full.
    message.headers_mut().insert("x-accel-buffering", HeaderValue::from_static("no"));
    message
}

fn message(status: StatusCode, kind: &'static str, body: Body) -> Message {
    let mut message = Message::new(body);
    *message.status_mut() = status;
    let headers = message.headers_mut();
    if !kind.is_empty() {
        headers.insert(CONTENT_TYPE, HeaderValue::from_static(kind));
    }
    // A cached read would not be linearizable.
    headers.insert(CACHE_CONTROL, const { HeaderValue::from_static("no-store") });
    headers.insert(X_CONTENT_TYPE_OPTIONS, const { HeaderValue::from_static("nosniff") });
    message
}

fn digest_value(digest: Sha256Field) -> HeaderValue {
    HeaderValue::from_str(digest.text().as_str()).expect("a digest is ASCII")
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
    Response { status, kind, body, headers: Vec::new(), content_digest: None, answer_digest: None }
}
