//! A script's requests to services, and their answers as it sees them.

use twinrun_handler::http::{HttpRequest, HttpResponse};

use crate::engine::{Kind, Session, Thrown, Value};
use crate::form::{Form, show};
use crate::json::{Purpose, encode};

const PARTS: [&str; 7] = ["method", "path", "segments", "query", "headers", "json", "body"];

/// Reads a `Request` of `sdk/src/services.ts`. The compiler lets a function return more fields than that has.
pub fn request(value: Value, usual_method: &str) -> Result<HttpRequest, String> {
    let mut parts = fields("a request", Some(value))?.into_iter();
    if let Some((name, _)) = parts.find(|(name, _)| !PARTS.contains(&name.as_str())) {
        return Err(format!("a request has no field `{name}`; it has {}", PARTS.join(", ")));
    }
    let part = |name| value.get(name).map(Value::defined);
    let method = part("method")?.map(|it| text("`method`", it)).transpose()?;
    let path = text("`path`", value.get("path")?)?;
    let mut request = HttpRequest::new(method.as_deref().unwrap_or(usual_method), path);
    if let Some(segments) = part("segments")? {
        if segments.kind() != Kind::Array {
            return Err("a request's `segments` must be an array".into());
        }
        for index in 0..segments.length()? {
            request = request.segment(text("segment", segments.at(index)?)?);
        }
    }
    for (name, value) in fields("a request's `query`", part("query")?)? {
        request = request.query(&name, text("query value", value)?);
    }
    for (name, value) in fields("a request's `headers`", part("headers")?)? {
        request = request.header(&name, text("header", value)?);
    }
    Ok(match (part("json")?, part("body")?) {
        (None, None) => request,
        (Some(json), None) => {
            request.json(&show(json).map_err(|why| format!("bad request body: {why}"))?)
        }
        (None, Some(body)) => {
            let (kind, content) = (text("`body.type`", body.get("type")?)?, body.get("content")?);
            match content.kind() {
                Kind::String => request.body(&kind, text("`body.content`", content)?),
                _ => request.body(&kind, content.to_bytes()?),
            }
        }
        (Some(_), Some(_)) => return Err("a request has both `json` and `body`".into()),
    })
}

/// Those that are not `undefined`. A `Map` or a `URLSearchParams` would seem to have none.
fn fields<'s>(what: &str, object: Option<Value<'s>>) -> Result<Vec<(String, Value<'s>)>, String> {
    let mut fields = Vec::new();
    let Some(object) = object else { return Ok(fields) };
    if object.kind() != Kind::Object || !object.is_plain()? {
        return Err(format!("{what} must be a plain object"));
    }
    object.each_property(|name, value| {
        if value.defined().is_some() {
            fields.push((text("key", name)?, value));
        }
        Ok::<_, String>(())
    })?;
    Ok(fields)
}

/// Money must not go to the account "undefined", or in the amount "NaN".
fn text(what: &str, value: Value) -> Result<String, String> {
    if !matches!(value.kind(), Kind::String | Kind::Number(_) | Kind::BigInt(_) | Kind::Bool(_)) {
        return Err(format!("a request's {what} must be a string, a number or a boolean"));
    }
    encode(value, Purpose::Showing).map_err(|why| format!("a request's {what} is bad: {why}"))?;
    Ok(value.to_text()?)
}

/// Makes an `Answer`. Its `json` is left out unless the body is JSON of this form.
pub fn answer<'s>(
    session: &'s Session,
    form: &Form,
    of: &HttpResponse,
) -> Result<Value<'s>, Thrown<'s>> {
    let (answer, headers) = (session.object()?, session.object()?);
    // The first of a name counts, as for `HttpResponse::header`.
    for (name, value) in of.headers.iter().rev() {
        headers.set(&name.to_ascii_lowercase(), session.string(value)?)?;
    }
    answer.set("status", session.number(of.status.into()))?;
    answer.set("headers", headers)?;
    answer.set("text", session.string(&String::from_utf8_lossy(&of.body))?)?;
    // This refuses a key that is given twice, of which the decoder would take the last.
    let body = twinrun_proto::json::canonicalize(&of.body).ok();
    answer.set(
        "json",
        body.and_then(|it| form.read_answer(session, &it)).unwrap_or(session.undefined()),
    )?;
    Ok(answer)
}
