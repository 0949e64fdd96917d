//! Between the requests and answers on a tape and those on a connection.

use bytes::Bytes;
use http_body_util::{Collected, Full};
use hyper::header::{self, HeaderMap, HeaderName, HeaderValue};
use hyper::http::response::Parts;
use hyper::{Method, Request};
use twinrun_handler::http::{HttpRequest, HttpResponse};

use crate::service::Call;

pub type Outgoing = Request<Full<Bytes>>;

const USER_AGENT: &str = concat!("twinrun/", env!("CARGO_PKG_VERSION"));

/// These decide where a message ends and what becomes of its connection, so they are hyper's.
const FRAMING: [&str; 6] =
    ["connection", "content-length", "expect", "keep-alive", "transfer-encoding", "upgrade"];

pub fn outgoing(
    request: HttpRequest,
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

    let mut outgoing = Request::new(Full::new(request.body));
    *outgoing.method_mut() = method;
    *outgoing.uri_mut() = [prefix, &request.path].concat().try_into()?;
    let headers = outgoing.headers_mut();
    for (name, value) in request.headers {
        let name = HeaderName::from_bytes(name.as_bytes())?;
        anyhow::ensure!(!FRAMING.contains(&name.as_str()), "a handler may not set {name}");
        headers.try_append(name, value.try_into()?)?;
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
pub fn answer(head: &Parts, body: Collected<Bytes>) -> HttpResponse {
    let trailers = body.trailers().into_iter().flatten();
    let headers = (head.headers.iter())
        .chain(trailers.filter(|(name, _)| *name == "content-digest"))
        .filter(|(name, _)| *name != header::SET_COOKIE && !FRAMING.contains(&name.as_str()))
        .map(|(name, value)| (name.as_str().into(), String::from_utf8_lossy(value.as_ref()).into()))
        .collect();
    HttpResponse { status: head.status.as_u16(), headers, body: body.to_bytes() }
}
