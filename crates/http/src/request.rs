//! What a request says in its body, headers and query.

use std::borrow::Cow;
use std::fmt::Display;
use std::str::FromStr;
use std::time::Duration;

use bytes::Bytes;
use hyper::header::{AUTHORIZATION, HOST, HeaderName};
use hyper::http::request::Parts;
use hyper::http::uri::Authority;
use hyper::{HeaderMap, Version};
use serde::de::DeserializeOwned;
use twinrun_net::TokenDigest;
use twinrun_proto::digest::check_content_digest;

use crate::binding::REQUEST_DIGEST;
use crate::line::{Line, Shared};
use crate::response::{DIGEST, Response};
use crate::route::Route;
use crate::{Code, Problem};

const DEFAULT_WAIT: Duration = Duration::from_secs(10);
const LONGEST_WAIT: Duration = Duration::from_secs(300);

// A name that is given as text is parsed again at each lookup.
const IDEMPOTENCY_KEY: HeaderName = HeaderName::from_static("idempotency-key");
const KEY_PADDING: HeaderName = HeaderName::from_static("twinrun-key-padding");
const PREFER: HeaderName = HeaderName::from_static("prefer");
const TRACEPARENT: HeaderName = HeaderName::from_static("traceparent");

/// The longest request line and headers, and about the most that a connection buffers each way.
pub(crate) const HEAD_BYTES: usize = 16 << 10;

/// A request, however it came.
pub(crate) enum Request<'a> {
    Whole(&'a Parts, &'a Content),
    Line(&'a Line, &'a Shared),
}

/// What follows a request's head. A caller that streams its body sends the digest as a trailer.
#[derive(Default)]
pub(crate) struct Content {
    pub body: Bytes,
    pub trailers: HeaderMap,
}

/// RFC 9112, section 3.2, requires this, so that a proxy and a server cannot disagree about the host.
pub(crate) fn check_host(head: &Parts) -> Result<(), Problem> {
    let mut hosts = head.headers.get_all(HOST).iter().map(|host| host.as_bytes());
    let is_valid = match (hosts.next(), hosts.next()) {
        (None, _) => head.version == Version::HTTP_10,
        (Some(host), None) => {
            host.is_empty() || (!host.contains(&b'@') && Authority::try_from(host).is_ok())
        }
        (Some(_), Some(_)) => false,
    };
    is_valid.then_some(()).ok_or_else(|| Problem::bad_request("send exactly one valid Host header"))
}

pub(crate) fn bearer_token(head: &Parts) -> Option<TokenDigest> {
    let field = head.headers.get(AUTHORIZATION)?.to_str().ok()?;
    let (scheme, token) = field.split_at_checked("bearer ".len())?;
    scheme.eq_ignore_ascii_case("bearer ").then(|| TokenDigest::of(token.trim()))
}

impl<'a> Request<'a> {
    pub fn new(head: &'a Parts, content: &'a Content) -> Result<Self, Problem> {
        let request = Self::Whole(head, content);
        request.check_digests().map(|()| request)
    }

    #[cfg(test)]
    pub fn unchecked(head: &'a Parts, body: &'static str) -> Self {
        let content = Content { body: body.into(), trailers: HeaderMap::new() };
        Self::Whole(head, Box::leak(Box::new(content)))
    }

    pub fn has_digest(&self) -> bool {
        let Self::Whole(head, Content { trailers, .. }) = self else { return true };
        head.headers.contains_key(DIGEST)
            || trailers.contains_key(DIGEST)
            || head.headers.contains_key(REQUEST_DIGEST)
    }

    pub fn check_digests(&self) -> Result<(), Problem> {
        let (head, Content { body, trailers }) = match self {
            Self::Whole(head, content) => (head, content),
            Self::Line(line, _) if line.is_intact() => return Ok(()),
            Self::Line(..) => return Err(Problem::new(Code::Unavailable, "the line is damaged")),
        };
        for field in head.headers.get_all(DIGEST).iter().chain(trailers.get_all(DIGEST)) {
            // Any other field is malformed, and so is the stand-in.
            let field = str::from_utf8(field.as_bytes()).unwrap_or("\u{fffd}");
            check_content_digest(field, body).map_err(Problem::bad_request)?;
        }
        crate::binding::check_request(head, trailers)
    }

    pub fn bind_answer(&self, response: &mut Response) {
        match self {
            Self::Whole(head, _) => crate::binding::bind_answer(head, response),
            Self::Line(line, shared) => _ = line.bind_answer(shared, response),
        }
    }

    pub fn route(&self) -> Result<Route, Problem> {
        match self {
            Self::Whole(head, _) => Route::parse(&head.method, head.uri.path()),
            Self::Line(line, _) => Route::parse(&line.method(), line.path_and_query().0),
        }
    }

    fn query_string(&self) -> Option<&'a str> {
        match self {
            Self::Whole(head, _) => head.uri.query(),
            Self::Line(line, _) => line.path_and_query().1,
        }
    }

    pub fn body(&self) -> Result<&[u8], Problem> {
        let body = match self {
            Self::Whole(_, content) => &content.body,
            Self::Line(line, _) => line.body()?,
        };
        if body.is_empty() {
            return Err(Problem::bad_request("the body is empty, and must be JSON"));
        }
        Ok(body)
    }

    pub fn json<T: DeserializeOwned>(&self) -> Result<T, Problem> {
        serde_json::from_slice(self.body()?)
            .map_err(|error| Problem::bad_request(format!("the body is not acceptable: {error}")))
    }

    pub fn has_idempotency_key(&self) -> bool {
        match self {
            Self::Whole(head, _) => head.headers.contains_key(IDEMPOTENCY_KEY),
            Self::Line(line, _) => line.fields.key.is_some(),
        }
    }

    /// With the spaces that [`KEY_PADDING`] says it had, as release 0.1 may have stored it with them.
    pub fn idempotency_key(&self) -> Result<Cow<'a, str>, Problem> {
        let head = match self {
            Self::Whole(head, _) => head,
            Self::Line(line, _) => {
                let key = line.fields.key.as_deref().map(Cow::from);
                return key.ok_or_else(|| Problem::bad_request("the idempotency `key` is missing"));
            }
        };
        let key = bare_idempotency_key(head)?;
        let Some(padding) = head.headers.get(KEY_PADDING) else { return Ok(key.into()) };
        let count = |text: &str| text.parse::<u8>().ok().map(usize::from);
        let counts = padding.to_str().ok().and_then(|it| it.split_once(' '));
        match counts.and_then(|(before, after)| count(before).zip(count(after))) {
            Some((before, after)) => Ok(format!("{:before$}{key}{:after$}", "", "").into()),
            None => Err(Problem::bad_request("Twinrun-Key-Padding is two numbers, as in `0 26`")),
        }
    }

    pub fn wait(&self) -> Duration {
        self.preferred_wait().unwrap_or(DEFAULT_WAIT)
    }

    pub fn preferred_wait(&self) -> Option<Duration> {
        match self {
            Self::Whole(head, _) => {
                let fields = head.headers.get_all(PREFER).iter();
                fields.filter_map(|field| field.to_str().ok()).find_map(wait)
            }
            Self::Line(line, shared) => line.fields.wait.and_then(bounded_wait).or(shared.wait),
        }
    }

    /// W3C Trace Context takes more than one for none.
    pub fn traceparent(&self) -> Option<&'a str> {
        match self {
            Self::Whole(head, _) => {
                let mut fields = head.headers.get_all(TRACEPARENT).iter();
                fields.next().filter(|_| fields.next().is_none())?.to_str().ok()
            }
            Self::Line(line, shared) => {
                line.fields.traceparent.as_deref().or(shared.traceparent.as_deref())
            }
        }
    }

    /// Ignoring a misspelt, repeated or empty parameter would answer another question than the caller's.
    pub fn check_parameters(&self, known: &[&str]) -> Result<(), Problem> {
        let Some(query) = self.query_string() else { return Ok(()) };
        if percent_encoding::percent_decode_str(query).decode_utf8().is_err() {
            return Err(Problem::bad_request("the parameters are not percent-encoded UTF-8"));
        }
        let mut seen = Vec::new();
        for (name, value) in form_urlencoded::parse(query.as_bytes()) {
            if !known.contains(&&*name) {
                let known = if known.is_empty() { "none".into() } else { known.join(", ") };
                let why = format!("there is no parameter `{name}`; this request takes {known}");
                return Err(Problem::bad_request(why));
            } else if seen.contains(&name) {
                return Err(Problem::bad_request(format!("`{name}` is given twice")));
            } else if value.is_empty() && !matches!(&*name, "cursor" | "prefix") {
                // A script's loop over pages starts with an empty cursor, which does mean none.
                // And every key begins with the empty prefix.
                return Err(Problem::bad_request(format!("`{name}` has no value")));
            }
            seen.push(name);
        }
        Ok(())
    }

    pub fn query<T: FromStr<Err: Display>>(&self, name: &str) -> Result<Option<T>, Problem> {
        let query = self.query_string().unwrap_or_default();
        let value = form_urlencoded::parse(query.as_bytes()).find(|(key, _)| key == name);
        let parsed = value.filter(|(_, value)| !value.is_empty()).map(|(_, value)| value.parse());
        parsed.transpose().map_err(|why| Problem::bad_request(format!("`{name}`: {why}")))
    }
}

fn bare_idempotency_key(head: &Parts) -> Result<&str, Problem> {
    let mut fields = head.headers.get_all(IDEMPOTENCY_KEY).iter();
    match (fields.next(), fields.next()) {
        (Some(field), None) => std::str::from_utf8(field.as_bytes())
            .map_err(|_| Problem::bad_request("the Idempotency-Key header is not UTF-8")),
        (None, _) => Err(Problem::bad_request("the Idempotency-Key header is missing")),
        _ => Err(Problem::bad_request("there is more than one Idempotency-Key header")),
    }
}

/// The `wait` in a `Prefer` field. RFC 7240 has a server ignore what it cannot follow.
fn wait(field: &str) -> Option<Duration> {
    field.split(',').find_map(|preference| {
        let preference = preference.split(';').next()?;
        if preference.trim().eq_ignore_ascii_case("wait") {
            return Some(DEFAULT_WAIT);
        }
        let (name, value) = preference.split_once('=')?;
        let seconds: f64 = value.trim().trim_matches('"').parse().ok()?;
        bounded_wait(seconds).filter(|_| name.trim().eq_ignore_ascii_case("wait"))
    })
}

fn bounded_wait(seconds: f64) -> Option<Duration> {
    (seconds >= 0.0).then(|| Duration::from_secs_f64(seconds.min(LONGEST_WAIT.as_secs_f64())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wait_is_found_among_other_preferences_and_capped() {
        assert_eq!(wait("respond-async, WAIT = \"3\"; x=1"), Some(Duration::from_secs(3)));
        assert_eq!(wait("wait=0.25"), Some(Duration::from_millis(250)));
        assert_eq!(wait("wait=1e99"), Some(LONGEST_WAIT));
        assert_eq!(wait("wait"), Some(DEFAULT_WAIT));
        for ignored in ["wait=-1", "wait=NaN", "wait=soon", "await=3", "x; wait=3"] {
            assert_eq!(wait(ignored), None, "{ignored}");
        }
    }
}
