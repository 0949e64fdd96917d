//! One line of a batch, which stands for a request, and the line that answers it.

use std::time::Duration;

use bytes::Bytes;
use hyper::Method;
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use twinrun_proto::Seal;
use twinrun_proto::digest::Sha256Field;

use crate::Problem;
use crate::response::Response;

/// What the headers of a batch say for all its lines.
pub(crate) struct Shared {
    /// Empty if the caller sent none.
    pub request_digest: Vec<u8>,
    pub wait: Option<Duration>,
    pub traceparent: Option<String>,
}

pub(crate) struct Line {
    /// From 1, counting blank lines too.
    number: usize,
    text: Bytes,
    /// Takes over from the batch's digests, which are too costly to check again for each line.
    seal: Seal,
    pub fields: Fields,
}

#[derive(Deserialize, PartialEq)]
#[serde(deny_unknown_fields, expecting = "an object with `method` and `path`")]
pub(crate) struct Fields {
    method: Verb,
    /// With the query string, and percent-encoded as in a request line.
    pub path: String,
    pub key: Option<String>,
    #[serde(default, deserialize_with = "json_text")]
    body: Option<Box<str>>,
    /// For a caller that has not checked its JSON, which could otherwise spoil the whole batch.
    body_text: Option<String>,
    pub wait: Option<f64>,
    pub traceparent: Option<String>,
}

#[derive(Deserialize, PartialEq)]
#[serde(rename_all = "UPPERCASE")]
enum Verb {
    Get,
    Post,
}

/// Keeps every digit of a number, and tells `null` from no body.
fn json_text<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Box<str>>, D::Error> {
    <&RawValue>::deserialize(from).map(|json| Some(json.get().into()))
}

/// The lines that are not blank, each with its number.
pub(crate) fn split(body: &[u8]) -> impl Iterator<Item = (usize, &[u8])> {
    let mut start = 0;
    let ends = memchr::memchr_iter(b'\n', body).chain([body.len()]);
    let lines = ends.map(move |end| body[std::mem::replace(&mut start, end + 1)..end].trim_ascii());
    (1..).zip(lines).filter(|(_, text)| !text.is_empty())
}

fn seal(number: usize, text: &Bytes) -> Seal {
    Seal::of(&(number, text))
}

fn put(out: &mut Vec<u8>, texts: &[&str]) {
    texts.iter().for_each(|text| out.extend_from_slice(text.as_bytes()));
}

impl Line {
    /// It copies the text, so that a slow call does not keep the whole batch in memory.
    pub fn parse(number: usize, text: &[u8]) -> Result<Self, Problem> {
        let text = Bytes::copy_from_slice(text);
        let fields = serde_json::from_slice(&text).map_err(|error| {
            let why = error.to_string().replace(" at line 1 column ", " at column ");
            Problem::bad_request(format!("line {number} is not a call, so none was run: {why}"))
        })?;
        Ok(Self { number, seal: seal(number, &text), text, fields })
    }

    pub fn is(&self, number: usize, text: &[u8]) -> bool {
        (self.number, &*self.text) == (number, text)
    }

    /// Whether the fields are still what the sealed text says.
    pub fn is_intact(&self) -> bool {
        serde_json::from_slice(&self.text).is_ok_and(|again: Fields| again == self.fields)
            && seal(self.number, &self.text) == self.seal
    }

    pub fn size(&self) -> usize {
        self.text.len()
    }

    pub fn method(&self) -> Method {
        match self.fields.method {
            Verb::Get => Method::GET,
            Verb::Post => Method::POST,
        }
    }

    pub fn path_and_query(&self) -> (&str, Option<&str>) {
        let target = &self.fields.path;
        target.split_once('?').map_or((target, None), |(path, query)| (path, Some(query)))
    }

    pub fn body(&self) -> Result<&[u8], Problem> {
        match (self.fields.body.as_deref(), self.fields.body_text.as_deref()) {
            (Some(_), Some(_)) => Err(Problem::bad_request("give `body` or `body_text`, not both")),
            (json, text) => Ok(json.or(text).unwrap_or_default().as_bytes()),
        }
    }

    /// The digest covers the batch's own, a newline, and the answer's line up to `,"digest"`.
    pub fn bind_answer(&self, shared: &Shared, response: &mut Response) -> Sha256Field {
        if let Some(digest) = response.answer_digest {
            return digest;
        }
        let mut covered = Vec::with_capacity(128 + response.body.len());
        covered.extend(&shared.request_digest);
        covered.push(b'\n');
        self.write_covered(response, &mut covered);
        *response.answer_digest.insert(Sha256Field::of(&covered))
    }

    /// Writes nothing if this line's number has been damaged, as the answer would pass for another
    /// call's. The caller then takes the outcome to be unknown.
    pub fn write_answer(&self, shared: &Shared, mut response: Response, out: &mut Vec<u8>) {
        let digest = self.bind_answer(shared, &mut response).text();
        if seal(self.number, &self.text) == self.seal {
            self.write_covered(&response, out);
            put(out, &[r#","digest":""#, digest.as_str(), "\"}\n"]);
        }
    }

    fn write_covered(&self, response: &Response, out: &mut Vec<u8>) {
        let (mut digits, status) = (itoa::Buffer::new(), response.status.as_str());
        let number = digits.format(self.number);
        put(out, &[r#"{"line":"#, number, r#","status":"#, status, r#","answer":"#]);
        let start = out.len();
        out.extend(response.body.trim_ascii_end());
        // JSON has a line break only between its tokens, where a space means the same.
        out[start..].iter_mut().for_each(|byte| *byte = (*byte).max(b' '));
    }
}

#[cfg(test)]
mod tests {
    use hyper::StatusCode;

    use super::*;

    fn deposit() -> Line {
        Line::parse(7, br#"{"method":"POST","path":"/p","key":"k","body":null}"#).unwrap()
    }

    fn answer(line: &Line, body: &'static str) -> String {
        let shared = Shared { request_digest: Vec::new(), wait: None, traceparent: None };
        let mut out = Vec::new();
        line.write_answer(
            &shared,
            crate::response::bytes(StatusCode::OK, "", body.into()),
            &mut out,
        );
        String::from_utf8(out).unwrap()
    }

    #[test]
    fn damage_to_a_line_shows() {
        assert!(deposit().is_intact());
        let damages: [fn(&mut Line); 4] = [
            |line| line.number = 6,
            |line| line.fields.key = Some("j".into()),
            |line| line.fields.body = None,
            |line| {
                line.text = br#"{"method":"POST","path":"/q","key":"k","body":null}"#[..].into();
                line.fields.path = "/q".into();
            },
        ];
        for damage in damages {
            let mut line = deposit();
            damage(&mut line);
            assert!(!line.is_intact());
        }
        assert_eq!(answer(&Line { number: 6, ..deposit() }, "1"), "");
    }

    #[test]
    fn an_answer_takes_one_line_however_it_is_laid_out() {
        let written = answer(&deposit(), "[1,\r\n\"é\"]\n");
        assert!(written.starts_with(r#"{"line":7,"status":200,"answer":[1,  "é"],"digest":"#));
        assert_eq!(written.lines().count(), 1);
    }
}
