//! Writes a handler's request as HTTP/1.1.

use std::io::Write;

use anyhow::ensure;
use http::Method;
use http::header::{self, HeaderMap, HeaderName, HeaderValue};
use http::uri::PathAndQuery;
use twinrun_handler::http::HttpRequest;

use crate::service::Call;

/// These decide where a message ends and what becomes of its connection, so no handler sets or sees them.
pub const FRAMING: [&str; 6] =
    ["connection", "content-length", "expect", "keep-alive", "transfer-encoding", "upgrade"];
const IDEMPOTENCY_KEY: &str = "idempotency-key";
const TRACEPARENT: &str = "traceparent";
const USUAL_HEAD_BYTES: usize = 384;

pub struct Outgoing {
    pub bytes: Vec<u8>,
    /// The answer to `HEAD` has no body, whatever length it states.
    pub is_head: bool,
}

/// Every part is checked by the `http` crate's type for it, so no text of a handler's becomes protocol.
pub fn encode(
    HttpRequest { method, path, headers, body }: HttpRequest,
    call: &Call,
    prefix: &str,
    service_headers: &HeaderMap,
) -> anyhow::Result<Outgoing> {
    ensure!(path.starts_with('/'), "the path must start with '/'");
    let (method, path) = (Method::from_bytes(method.as_bytes())?, PathAndQuery::try_from(path)?);
    ensure!(method != Method::CONNECT, "CONNECT is not supported");
    let mut bytes = Vec::with_capacity(USUAL_HEAD_BYTES + body.len());
    for part in [method.as_str(), " ", prefix, path.as_str(), " HTTP/1.1\r\n"] {
        bytes.extend_from_slice(part.as_bytes());
    }

    // A caller's bad trace is no reason to hold up a payment.
    let trace = call.traceparent.as_deref().and_then(|trace| HeaderValue::try_from(trace).ok());
    if let Some(trace) = &trace {
        put_header(&mut bytes, TRACEPARENT, trace.as_bytes());
    }
    if let Some(effect) = call.effect {
        write!(bytes, "{IDEMPOTENCY_KEY}: {}\r\n", effect.key)?;
    }
    // The call's headers replace the service's, and both replace the handler's.
    let is_the_calls = |name: &HeaderName| match name.as_str() {
        TRACEPARENT => trace.is_some(),
        IDEMPOTENCY_KEY => call.effect.is_some(),
        _ => false,
    };
    let mut names_an_encoding = false;
    let mut put = |name: &HeaderName, value: &HeaderValue| {
        names_an_encoding |= name == header::ACCEPT_ENCODING;
        if !is_the_calls(name) {
            put_header(&mut bytes, name.as_str(), value.as_bytes());
        }
    };
    service_headers.iter().for_each(|(name, value)| put(name, value));
    for (name, value) in headers {
        let (name, value) = (HeaderName::from_bytes(name.as_bytes())?, value.try_into()?);
        ensure!(!FRAMING.contains(&name.as_str()), "a handler may not set {name}");
        if !service_headers.contains_key(&name) {
            put(&name, &value);
        }
    }
    // Without this a server may compress its answer, which the copies could not read.
    if !names_an_encoding {
        put_header(&mut bytes, "accept-encoding", b"identity");
    }
    // Some servers refuse a request of these methods that states no length.
    if !body.is_empty() || matches!(method, Method::POST | Method::PUT | Method::PATCH) {
        write!(bytes, "content-length: {}\r\n", body.len())?;
    }
    bytes.extend_from_slice(b"\r\n");
    bytes.extend_from_slice(&body);
    Ok(Outgoing { bytes, is_head: method == Method::HEAD })
}

fn put_header(bytes: &mut Vec<u8>, name: &str, value: &[u8]) {
    for part in [name.as_bytes(), b": ", value, b"\r\n"] {
        bytes.extend_from_slice(part);
    }
}
