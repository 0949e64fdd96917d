//! Requests to the built-in HTTP service and its raw answers, as they go on a tape.
//!
//! The copies compute a request's `Content-Digest` (RFC 9530) and check an answer's, so the one
//! worker that holds the socket cannot change either body unnoticed.

mod packed;

use std::fmt::{self, Display, Write};
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use httpdate::parse_http_date;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
pub use twinrun_proto::digest::{CONTENT_DIGEST, check_content_digest, content_digest};
use twinrun_proto::effect::Setback;
use twinrun_proto::limits::BODY_BYTES;
use twinrun_proto::{Name, Timestamp, codec, json};

use crate::error::BadWire;
use crate::wire::{Wire, needs_no_checks};

/// The limit on an answer's status line and headers.
pub const HEAD_BYTES: usize = 64 << 10;

const USUAL_QUERY_BYTES: usize = 128;

/// A request to an HTTP service. The service adds its address and its credentials.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HttpRequest {
    pub method: Name,
    /// The path and the query, which are appended to the service's URL.
    pub path: String,
    pub headers: Vec<(Name, String)>,
    pub body: Bytes,
}

impl HttpRequest {
    pub fn new(method: &str, path: impl Into<String>) -> Self {
        Self { method: method.into(), path: path.into(), headers: Vec::new(), body: Bytes::new() }
    }

    pub fn get(path: impl Into<String>) -> Self {
        Self::new("GET", path)
    }

    pub fn post(path: impl Into<String>) -> Self {
        Self::new("POST", path)
    }

    /// Appends one escaped path segment.
    ///
    /// # Panics
    /// If the segment is empty, `.` or `..`, which a server would read as another path.
    #[must_use]
    pub fn segment(mut self, segment: impl Display) -> Self {
        let segment = segment.to_string();
        assert!(!matches!(&*segment, "" | "." | ".."), "{segment:?} cannot be a path segment");
        self.path.push('/');
        let escaped = form_urlencoded::byte_serialize(segment.as_bytes());
        self.path.extend(escaped.map(|piece| if piece == "+" { "%20" } else { piece }));
        self
    }

    /// Appends one escaped query parameter.
    #[must_use]
    pub fn query(mut self, name: &str, value: impl Display) -> Self {
        let first = !self.path.bytes().any(|byte| byte == b'?');
        if first {
            self.path.reserve(USUAL_QUERY_BYTES);
        }
        self.path.push(if first { '?' } else { '&' });
        Escaped(&mut self.path).push(name);
        self.path.push('=');
        write!(Escaped(&mut self.path), "{value}")
            .expect("a Display fails only if its writer does");
        self
    }

    /// Headers are recorded, so credentials belong in the service instead.
    #[must_use]
    pub fn header(mut self, name: &str, value: impl Into<String>) -> Self {
        let mut name = Name::from(name);
        name.make_ascii_lowercase();
        self.headers.push((name, value.into()));
        self
    }

    /// Sets the body, with its `Content-Type` and `Content-Digest`.
    #[must_use]
    pub fn body(mut self, content_type: &str, body: impl Into<Bytes>) -> Self {
        self.body = body.into();
        self.headers.retain(|(name, _)| name != "content-type" && name != CONTENT_DIGEST);
        let digest = content_digest(&self.body);
        self.header("content-type", content_type).header(CONTENT_DIGEST, digest)
    }

    /// # Panics
    /// If the value has no JSON form, which fails the invocation.
    #[must_use]
    pub fn json(self, value: &impl Serialize) -> Self {
        let body = json::encode(value).unwrap_or_else(|error| panic!("bad request body: {error}"));
        self.body("application/json", body)
    }
}

static IS_PLAIN: [bool; 256] = {
    let (mut table, mut byte) = ([false; 256], 0_u8);
    while byte.is_ascii() {
        table[byte as usize] = byte.is_ascii_alphanumeric() || byte == b'-';
        byte += 1;
    }
    table
};

/// Appends to a query.
struct Escaped<'a>(&'a mut String);

impl Escaped<'_> {
    fn push(&mut self, text: &str) {
        // Most text needs no escape, which this finds out far sooner than the library does.
        if text.bytes().all(|byte| IS_PLAIN[usize::from(byte)]) {
            return self.0.push_str(text);
        }
        self.0.extend(form_urlencoded::byte_serialize(text.as_bytes()));
    }
}

impl Write for Escaped<'_> {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        self.push(text);
        Ok(())
    }
}

/// An HTTP service's answer, as it was received.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HttpResponse {
    pub status: u16,
    pub headers: Vec<(Name, String)>,
    pub body: Bytes,
}

impl HttpResponse {
    /// An answer with no headers, as a fake service gives.
    pub fn new(status: u16, body: impl Into<Bytes>) -> Self {
        Self { status, headers: Vec::new(), body: body.into() }
    }

    pub fn header(&self, name: &str) -> Option<&str> {
        values(&self.headers, name).next()
    }

    pub fn json<T: DeserializeOwned>(&self) -> Result<T, BadWire> {
        json::decode(&self.body).map_err(BadWire::new)
    }

    /// `Retry-After` is a number of seconds or a date (RFC 9110, section 10.2.3). A date is counted
    /// from the answer's own `Date` if it has one, as the service's clock may differ from ours.
    fn retry_after(&self, received: Timestamp) -> Option<Duration> {
        let value = self.header("retry-after")?.trim();
        if let Ok(seconds) = value.parse() {
            return Some(Duration::from_secs(seconds));
        }
        let sent = self.header("date").and_then(|date| parse_http_date(date).ok());
        let sent = sent.unwrap_or(UNIX_EPOCH + Duration::from_micros(received.0));
        Some(parse_http_date(value).ok()?.duration_since(sent).unwrap_or_default())
    }
}

impl Display for HttpRequest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.method, self.path)?;
        write_body(f, &self.body)
    }
}

impl Display for HttpResponse {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.status.fmt(f)?;
        write_body(f, &self.body)
    }
}

fn write_body(f: &mut fmt::Formatter<'_>, body: &[u8]) -> fmt::Result {
    if body.is_empty() { Ok(()) } else { write!(f, " {}", String::from_utf8_lossy(body)) }
}

impl Wire for HttpRequest {
    needs_no_checks!();

    fn to_bytes(&self) -> Result<Bytes, BadWire> {
        Ok(codec::encode(self))
    }

    /// Fails if the body does not match its `Content-Digest`.
    fn from_bytes(bytes: &Bytes) -> Result<Self, BadWire> {
        let request: Self = codec::decode(bytes).map_err(BadWire::new)?;
        check_digests(&request.headers, &request.body).map(|()| request)
    }

    fn describe(bytes: &Bytes) -> String {
        describe(bytes, codec::decode::<Self>(bytes))
    }
}

impl Wire for HttpResponse {
    /// The limit on an answer is one on its body, so the status and the headers come on top.
    const MAX_BYTES: usize = BODY_BYTES + HEAD_BYTES;

    needs_no_checks!();

    fn to_bytes(&self) -> Result<Bytes, BadWire> {
        Ok(packed::encode(self))
    }

    /// Fails if the body does not match its `Content-Digest`.
    fn from_bytes(bytes: &Bytes) -> Result<Self, BadWire> {
        let (answer, is_matched) = packed::decode_matching(bytes).map_err(BadWire::new)?;
        if !is_matched {
            check_digests(&answer.headers, &answer.body)?;
        }
        Ok(answer)
    }

    fn describe(bytes: &Bytes) -> String {
        describe(bytes, packed::decode(bytes))
    }

    fn setback(&self, received: Timestamp) -> Setback {
        match (self.status, self.retry_after(received)) {
            (202, _) => Setback::Accepted,
            (429 | 503, None) => Setback::Busy(Duration::ZERO),
            // 409 is how a deduplicating service says that it still works on an earlier attempt.
            (408 | 409 | 425 | 500.., None) => Setback::Transient,
            (408 | 409 | 425 | 429 | 500.., Some(pause)) => Setback::Busy(pause),
            (_, Some(pause)) => Setback::PersistentWithPause(pause),
            (_, None) => Setback::Persistent,
        }
    }
}

fn describe(bytes: &Bytes, decoded: Result<impl Display, codec::Malformed>) -> String {
    decoded.map_or_else(|_| format!("{bytes:?}"), |message| message.to_string())
}

fn check_digests(headers: &[(Name, String)], body: &[u8]) -> Result<(), BadWire> {
    let check = |field| check_content_digest(field, body);
    values(headers, CONTENT_DIGEST).try_for_each(check).map_err(BadWire::new)
}

fn values<'a>(headers: &'a [(Name, String)], name: &str) -> impl Iterator<Item = &'a str> {
    headers.iter().filter(move |(n, _)| n.eq_ignore_ascii_case(name)).map(|(_, value)| &**value)
}
