//! A script's requests to services, and their answers as it sees them.

use twinrun_handler::http::{HttpRequest, HttpResponse};

use crate::engine::{Kind, Session, Thrown, Value};
use crate::form::{Form, show};

/// Reads a `Request` of `sdk/src/services.ts`.
pub fn request(value: Value, usual_method: &str) -> Result<HttpRequest, String> {
    let part = |name| value.get(name).map(Value::defined);
    let method = part("method")?.map(Value::to_text).transpose()?;
    let path = part("path")?.ok_or("a request needs a `path`")?.to_text()?;
    let mut request = HttpRequest::new(method.as_deref().unwrap_or(usual_method), path);
    if let Some(segments) = part("segments")? {
        for index in 0..segments.length()? {
            request = request.segment(segments.at(index)?.to_text()?);
        }
    }
    request = pairs(part("query")?)?
        .into_iter()
        .fold(request, |it, (name, value)| it.query(&name, value));
    request = pairs(part("headers")?)?
        .into_iter()
        .fold(request, |it, (name, value)| it.header(&name, value));
    Ok(match (part("json")?, part("body")?) {
        (None, None) => request,
        (Some(json), None) => {
            request.json(&show(json).map_err(|why| format!("bad request body: {why}"))?)
        }
        (None, Some(body)) => {
            let (kind, content) = (body.get("type")?.to_text()?, body.get("content")?);
            match content.kind() {
                Kind::String => request.body(&kind, content.to_text()?),
                _ => request.body(&kind, content.to_bytes()?),
            }
        }
        (Some(_), Some(_)) => return Err("a request has both `json` and `body`".into()),
    })
}

fn pairs(object: Option<Value>) -> Result<Vec<(String, String)>, Thrown> {
    let mut pairs = Vec::new();
    let Some(object) = object else { return Ok(pairs) };
    object.each_property(|name, value| {
        if value.defined().is_some() {
            pairs.push((name.to_text()?, value.to_text()?));
        }
        Ok::<_, Thrown>(())
    })?;
    Ok(pairs)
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
        body.and_then(|it| form.read(session, &it).ok()).unwrap_or(session.undefined()),
    )?;
    Ok(answer)
}
