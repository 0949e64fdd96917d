//! Builds and writes answers. Each carries its `Content-Digest` (RFC 9530).

use std::cell::Cell;
use std::io::{self, Write};
use std::time::SystemTime;

use http::StatusCode;
use httpdate::HttpDate;
use serde::Serialize;
use tokio::io::AsyncWriteExt;
use twinrun_net::budget::Lease;
use twinrun_proto::digest::Sha256Field;

use crate::Caller;
use crate::budget::NoRoom;
use crate::stream::Stream;

const USUAL_HEAD_BYTES: usize = 320;
/// So much of a body is copied beside its head, which saves a write.
const JOINED_BYTES: usize = 4 << 10;

pub(crate) struct Response {
    pub status: StatusCode,
    kind: &'static str,
    body: Vec<u8>,
    /// Of what is sent, which is nothing in an answer to `HEAD`.
    pub digest: Sha256Field,
    /// The lines of the headers that only some answers have.
    pub rare_headers: String,
    lease: Option<Lease>,
}

/// How an answer must be written, whatever it says.
pub(crate) struct Manner {
    /// The request came as HTTP/1.0.
    pub is_old: bool,
    pub is_to_head: bool,
    /// The connection ends after it.
    pub is_last: bool,
}

impl Response {
    /// # Panics
    /// If the value has anything but printable ASCII, so that no text can become another header.
    pub fn add_header(&mut self, name: &'static str, value: &str) {
        assert!(value.bytes().all(|byte| matches!(byte, b' '..=b'~')), "{value:?} is no header");
        self.rare_headers.extend([name, ": ", value, "\r\n"]);
    }

    /// Counts the body against the port's budget until it has been sent.
    pub fn reserve(&mut self, caller: &Caller) -> Result<(), NoRoom> {
        caller.reserve(self.body.len()).map(|lease| self.lease = lease)
    }

    /// For an answer to `HEAD`. `Content-Digest` covers the content that is sent, and `Repr-Digest`
    /// what a `GET` would have sent.
    pub fn digest_without_body(&mut self) {
        let of_body = std::mem::replace(&mut self.digest, Sha256Field::of(&[]));
        self.add_header("repr-digest", of_body.text().as_str());
    }

    pub async fn write(mut self, stream: &mut impl Stream, manner: Manner) -> io::Result<()> {
        let mut bytes = Vec::with_capacity(USUAL_HEAD_BYTES + self.body.len().min(JOINED_BYTES));
        put_start(&mut bytes, self.status, self.body.len(), &manner);
        put(&mut bytes, ["content-type: ", self.kind, "\r\ncontent-digest: "]);
        put(&mut bytes, [self.digest.text().as_str(), "\r\n", &self.rare_headers]);
        // A cached read would not be linearizable.
        put(&mut bytes, ["cache-control: no-store\r\nx-content-type-options: nosniff\r\n\r\n"]);
        if manner.is_to_head {
            self.body = Vec::new();
        }
        let (joined, rest) = self.body.split_at(self.body.len().min(JOINED_BYTES));
        bytes.extend_from_slice(joined);
        stream.write_all(&bytes).await?;
        stream.write_all(rest).await?;
        stream.flush().await
    }
}

/// The last answer on a connection whose request could not be read.
pub(crate) async fn refuse(stream: &mut impl Stream, status: StatusCode) -> io::Result<()> {
    let mut bytes = Vec::new();
    put_start(&mut bytes, status, 0, &Manner { is_old: false, is_to_head: false, is_last: true });
    put(&mut bytes, ["\r\n"]);
    stream.write_all(&bytes).await?;
    stream.flush().await
}

/// The status line, and the headers that frame an answer.
fn put_start(bytes: &mut Vec<u8>, status: StatusCode, length: usize, manner: &Manner) {
    let version = if manner.is_old { "HTTP/1.0 " } else { "HTTP/1.1 " };
    put(bytes, [version, status.as_str(), " ", status.canonical_reason().unwrap_or_default()]);
    put(bytes, ["\r\ncontent-length: ", itoa::Buffer::new().format(length), "\r\ndate: "]);
    bytes.extend_from_slice(&date());
    match manner {
        Manner { is_last: true, .. } => put(bytes, ["\r\nconnection: close\r\n"]),
        Manner { is_old: true, .. } => put(bytes, ["\r\nconnection: keep-alive\r\n"]),
        _ => put(bytes, ["\r\n"]),
    }
}

#[inline(always)]
fn put<const N: usize>(bytes: &mut Vec<u8>, parts: [&str; N]) {
    for part in parts {
        bytes.extend_from_slice(part.as_bytes());
    }
}

/// Each thread writes it out once in a second.
fn date() -> [u8; 29] {
    thread_local!(static LATEST: Cell<(u64, [u8; 29])> = const { Cell::new((u64::MAX, [0; 29])) });
    let (now, (written, mut text)) = (SystemTime::now(), LATEST.get());
    let second = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
    if second != written {
        write!(&mut text[..], "{}", HttpDate::from(now)).expect("a date has 29 bytes");
        LATEST.set((second, text));
    }
    text
}

pub(crate) fn json(status: StatusCode, value: &impl Serialize) -> Response {
    json_as(status, "application/json", value)
}

pub(crate) fn json_as(status: StatusCode, kind: &'static str, value: &impl Serialize) -> Response {
    let mut body = Vec::with_capacity(192);
    serde_json::to_writer(&mut body, value).expect("our answers have only string keys");
    body.push(b'\n');
    bytes(status, kind, body)
}

pub(crate) fn bytes(status: StatusCode, kind: &'static str, body: Vec<u8>) -> Response {
    let digest = Sha256Field::of(&body);
    Response { status, kind, body, digest, rare_headers: String::new(), lease: None }
}
