//! Between the requests and answers on a tape and those on a connection.

use std::time::{SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use hyper::header::{self, HeaderMap, HeaderName, HeaderValue, InvalidHeaderValue};
use hyper::http::response::Parts;
use hyper::{Method, Request};
use twinrun_handler::Wire;
use twinrun_handler::http::{HttpRequest, HttpResponse};
use twinrun_proto::cursor::as_text;
use twinrun_proto::effect::Setback;
use twinrun_proto::{Timestamp, limits};

use crate::service::{Call, Failure};

pub type Outgoing = Request<Bytes>;

const USER_AGENT: &str = concat!("twinrun/", env!("CARGO_PKG_VERSION"));

/// These decide where a message ends and what becomes of its connection, so they are hyper's.
const FRAMING: [&str; 6] =
    ["connection", "content-length", "expect", "keep-alive", "transfer-encoding", "upgrade"];

/// White space round a value is no part of it (RFC 9110, section 5.5). An HTTP/1.1 server strips it,
/// but an HTTP/2 server may keep it, or drop the whole header.
pub fn header_value(text: &str) -> Result<HeaderValue, InvalidHeaderValue> {
    text.trim_matches([' ', '\t']).try_into()
}

pub fn outgoing(
    request: &HttpRequest,
    call: &Call,
    prefix: &str,
    service_headers: &HeaderMap,
) -> anyhow::Result<Outgoing> {
    anyhow::ensure!(request.path.starts_with('/'), "the path must start with '/'");
    // hyper would drop the rest as a fragment, and so ask for something else.
    anyhow::ensure!(
        !request.path.contains('#'),
        "the path may hold no '#': use `segment` or `query`"
    );
    let method = Method::from_bytes(request.method.as_bytes())?;
    anyhow::ensure!(method != Method::CONNECT, "CONNECT is not supported");
    // Some servers refuse a request of these methods that states no length.
    let needs_length = matches!(method, Method::POST | Method::PUT | Method::PATCH);
    let length = request.body.len();

    let mut outgoing = Request::new(request.body.clone());
    *outgoing.method_mut() = method;
    *outgoing.uri_mut() = [prefix, &request.path].concat().try_into()?;
    let headers = outgoing.headers_mut();
    for (name, value) in &request.headers {
        let name = HeaderName::from_bytes(name.as_bytes())?;
        anyhow::ensure!(!FRAMING.contains(&name.as_str()), "a handler may not set {name}");
        headers.try_append(name, header_value(value)?)?;
    }
    for (name, value) in service_headers {
        headers.try_insert(name, value.clone())?;
    }
    // Without this a server may compress its answer, which the copies could not read.
    headers.try_entry(header::ACCEPT_ENCODING)?.or_insert(HeaderValue::from_static("identity"));
    // Common firewall rules refuse a request that has none.
    headers.try_entry(header::USER_AGENT)?.or_insert(HeaderValue::from_static(USER_AGENT));
    if needs_length {
        headers.try_insert(header::CONTENT_LENGTH, length.into())?;
    }
    if let Some(effect) = call.effect {
        headers.try_insert("idempotency-key", effect.key.to_string().try_into()?)?;
    }
    // A caller's bad trace is no reason to hold up a payment.
    if let Some(Ok(trace)) = call.traceparent.as_deref().map(HeaderValue::try_from) {
        headers.try_insert("traceparent", trace)?;
    }
    Ok(outgoing)
}

/// Cookies are left out because they are credentials, and this goes on a tape.
///
/// A service that streams its answer sends the digest as a trailer (RFC 9530). It joins the headers,
/// where every copy checks it. No other trailer may pass for a header.
pub fn answer(head: &Parts, body: Bytes, trailers: Option<&HeaderMap>) -> HttpResponse {
    let trailers = trailers.into_iter().flatten();
    let headers = (head.headers.iter())
        .chain(trailers.filter(|(name, _)| *name == "content-digest"))
        .filter(|(name, _)| *name != header::SET_COOKIE && !FRAMING.contains(&name.as_str()))
        .map(|(name, value)| (name.as_str().into(), lossy_text(value.as_bytes())))
        .collect();
    HttpResponse { status: head.status.as_u16(), headers, body }
}

/// The standard library's lossy conversion reads a byte at a time, even if nothing is lost.
fn lossy_text(bytes: &[u8]) -> String {
    as_text(bytes).map_or_else(|| String::from_utf8_lossy(bytes).into(), String::from)
}

/// A server may name the protocols that it supports in any answer (RFC 9110, section 7.8). A proxy
/// may pass that header on, so it is only a reason to try.
pub fn offers_http2(head: &Parts) -> bool {
    let lists = head.headers.get_all(header::UPGRADE).iter().flat_map(HeaderValue::to_str);
    lists.flat_map(|list| list.split(',')).any(|protocol| protocol.trim() == "h2c")
}

pub fn broken(error: Box<dyn std::error::Error + Send + Sync>) -> Failure {
    Failure::Unknown(format!("{:#}", anyhow::Error::from_boxed(error)))
}

/// Without its body an answer proves nothing, but its head still says whether and when to try again.
/// With no `error`, the body was too large.
pub fn incomplete(
    head: &Parts,
    error: Option<Box<dyn std::error::Error + Send + Sync>>,
) -> Failure {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    let setback = match answer(head, Bytes::new(), None).setback(Timestamp(0) + now) {
        Setback::Persistent | Setback::PersistentWithPause(_) if error.is_none() => {
            Setback::Unreadable
        }
        Setback::Persistent => Setback::Transient,
        Setback::PersistentWithPause(pause) => Setback::Busy(pause),
        setback => setback,
    };
    let cause = match error {
        None => format!("it is over {} bytes", limits::BODY_BYTES),
        Some(error) => format!("its body was cut: {}", broken(error)),
    };
    Failure::advised(setback, format_args!("status {}: {cause}", head.status.as_u16()))
}
