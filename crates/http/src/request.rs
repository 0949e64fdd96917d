//! Reads a request's body, headers and query.

use std::fmt::Display;
use std::str::FromStr;
use std::time::Duration;

use serde::de::DeserializeOwned;
use twinrun_proto::digest::{CONTENT_DIGEST, check_content_digest};
use twinrun_proto::limits::KEY_BYTES;

use crate::head::Head;
use crate::{Code, Problem};

const DEFAULT_WAIT: Duration = Duration::from_secs(10);
const LONGEST_WAIT: Duration = Duration::from_secs(300);

pub(crate) const IDEMPOTENCY_KEY: &str = "idempotency-key";

pub(crate) struct Request<'a> {
    head: &'a Head<'a>,
    body: &'a [u8],
}

pub(crate) fn bearer_token<'a>(head: &Head<'a>) -> Result<&'a str, Problem> {
    let field = head.field("authorization").and_then(ascii);
    match field.and_then(|field| field.split_at_checked("bearer ".len())) {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer ") => Ok(token.trim()),
        _ => Err(Problem::new(Code::Unauthorized, "send the header `Authorization: Bearer TOKEN`")),
    }
}

fn ascii(field: &[u8]) -> Option<&str> {
    str::from_utf8(field).ok().filter(|text| text.is_ascii())
}

impl<'a> Request<'a> {
    pub fn new(head: &'a Head<'a>, body: &'a [u8]) -> Result<Self, Problem> {
        for field in head.fields(CONTENT_DIGEST) {
            // Any other field is malformed, and so is the stand-in.
            let field = str::from_utf8(field).unwrap_or("\u{fffd}");
            check_content_digest(field, body).map_err(Problem::bad_request)?;
        }
        crate::binding::check_request(head)?;
        Ok(Self { head, body })
    }

    pub fn body(&self) -> Result<&[u8], Problem> {
        if self.body.is_empty() {
            return Err(Problem::bad_request("the body is empty, and must be JSON"));
        }
        Ok(self.body)
    }

    pub fn json<T: DeserializeOwned>(&self) -> Result<T, Problem> {
        serde_json::from_slice(self.body()?)
            .map_err(|error| Problem::bad_request(format!("the body is not acceptable: {error}")))
    }

    pub fn idempotency_key(&self) -> Result<&'a str, Problem> {
        let mut fields = self.head.fields(IDEMPOTENCY_KEY);
        match (fields.next(), fields.next()) {
            (Some(field), None) => std::str::from_utf8(field)
                .map_err(|_| Problem::bad_request("the Idempotency-Key header is not UTF-8")),
            (None, _) => Err(Problem::bad_request("the Idempotency-Key header is missing")),
            _ => Err(Problem::bad_request("there is more than one Idempotency-Key header")),
        }
    }

    /// The key with the spaces round it that HTTP drops, if it has some and could be stored with them.
    pub fn padded_idempotency_key(&self) -> Option<&'a str> {
        let padded = self.head.untrimmed_field(IDEMPOTENCY_KEY)?;
        let is_padded = padded.starts_with(b" ") || padded.ends_with(b" ");
        let padded =
            str::from_utf8((is_padded && padded.len() <= KEY_BYTES).then_some(padded)?).ok()?;
        (padded.trim_matches(' ') == self.idempotency_key().ok()?).then_some(padded)
    }

    pub fn wait(&self) -> Duration {
        self.preferred_wait().unwrap_or(DEFAULT_WAIT)
    }

    pub fn preferred_wait(&self) -> Option<Duration> {
        self.head.fields("prefer").filter_map(ascii).find_map(wait)
    }

    /// W3C Trace Context takes more than one for none.
    pub fn traceparent(&self) -> Option<&'a str> {
        let mut fields = self.head.fields("traceparent");
        fields.next().filter(|_| fields.next().is_none()).and_then(ascii)
    }

    /// Ignoring a misspelt, repeated or empty parameter would answer another question than the caller's.
    pub fn check_parameters(&self, known: &[&str]) -> Result<(), Problem> {
        let Some(query) = self.head.uri.query() else { return Ok(()) };
        let mut seen = Vec::new();
        for (name, value) in form_urlencoded::parse(query.as_bytes()) {
            if !known.contains(&&*name) {
                let known = if known.is_empty() { "none".into() } else { known.join(", ") };
                let why = format!("there is no parameter `{name}`; this request takes {known}");
                return Err(Problem::bad_request(why));
            } else if seen.contains(&name) {
                return Err(Problem::bad_request(format!("`{name}` is given twice")));
            } else if value.is_empty() && name != "cursor" {
                // A script's loop over pages starts with an empty cursor, which does mean none.
                return Err(Problem::bad_request(format!("`{name}` has no value")));
            }
            seen.push(name);
        }
        Ok(())
    }

    pub fn query<T: FromStr<Err: Display>>(&self, name: &str) -> Result<Option<T>, Problem> {
        let query = self.head.uri.query().unwrap_or_default();
        let value = form_urlencoded::parse(query.as_bytes()).find(|(key, _)| key == name);
        let parsed = value.filter(|(_, value)| !value.is_empty()).map(|(_, value)| value.parse());
        parsed.transpose().map_err(|why| Problem::bad_request(format!("`{name}`: {why}")))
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
        let is_wait = name.trim().eq_ignore_ascii_case("wait") && seconds >= 0.0;
        is_wait.then(|| Duration::from_secs_f64(seconds.min(LONGEST_WAIT.as_secs_f64())))
    })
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
