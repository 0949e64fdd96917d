//! The calls that only compute, which any of a script's code may make.

use std::io::Write;

use serde::Deserialize;
use serde::de::value::{Error, StrDeserializer};
use sha2::{Digest, Sha256, Sha384, Sha512};
use twinrun_handler::Key;
use url::{Url, quirks};

use crate::engine::{ARGUMENTS, Host, Session, Value};
use crate::exports::Op;
use crate::json::{Purpose, Shape, decode, encode};

pub struct Utilities;

impl Host for Utilities {
    fn answer<'s>(&'s self, arguments: [Value<'s>; ARGUMENTS]) -> Result<Value<'s>, String> {
        answer(arguments)
    }
}

pub fn answer([op, first, second, ..]: [Value<'_>; ARGUMENTS]) -> Result<Value<'_>, String> {
    let session = op.session;
    let Some(op) = Op::numbered(op) else {
        let name = op.to_text()?;
        let op = Op::named(&name).ok_or_else(|| crate::package::mismatch(&name))?;
        return Ok(session.number(f64::from(op as u32)));
    };
    let text_if_any = |text: Option<String>| match text {
        Some(text) => session.string(&text),
        None => Ok(session.undefined()),
    };
    Ok(match op {
        Op::Log => {
            _ = std::io::stderr().write_all((first.to_text()? + "\n").as_bytes());
            session.undefined()
        }
        Op::Fail => return Err(first.to_text()?),
        Op::KeyFault => {
            let fault = Key::deserialize(StrDeserializer::<Error>::new(&first.to_text()?)).err();
            text_if_any(fault.map(|it| it.to_string()))?
        }
        Op::EncodeText => session.bytes(first.to_text()?.as_bytes())?,
        Op::DecodeText => {
            let (bytes, is_strict) = (first.to_bytes()?, second.is(session.bool(true)));
            let is_refused = is_strict && str::from_utf8(&bytes).is_err();
            text_if_any((!is_refused).then(|| String::from_utf8_lossy(&bytes).into()))?
        }
        Op::Digest => match (&*first.to_text()?, second.to_bytes()?) {
            ("SHA-256", bytes) => session.bytes(&Sha256::digest(bytes))?,
            ("SHA-384", bytes) => session.bytes(&Sha384::digest(bytes))?,
            ("SHA-512", bytes) => session.bytes(&Sha512::digest(bytes))?,
            _ => session.undefined(),
        },
        Op::ParseUrl => {
            let base = second.defined().map(Value::to_text).transpose()?;
            let parts = parse_url(&first.to_text()?, base.as_deref());
            parts.map_or(Ok(session.undefined()), |it| from_json(session, &it))?
        }
        Op::ParseQuery => {
            let query = first.to_text()?;
            from_json(session, &Vec::from_iter(form_urlencoded::parse(query.as_bytes())))?
        }
        Op::WriteQuery => {
            let pairs: Vec<(String, String)> =
                serde_json::from_slice(&encode(first, Purpose::Showing)?)
                    .map_err(|it| it.to_string())?;
            let mut query = form_urlencoded::Serializer::new(String::new());
            session.string(&query.extend_pairs(pairs).finish())?
        }
        _ => {
            return Err("the clock, random numbers, `decline` and the context exist only in a handler, \
                        and not as a module loads or in a schema, an upgrade or a service's functions"
                .into());
        }
    })
}

fn parse_url(text: &str, base: Option<&str>) -> Option<serde_json::Value> {
    let url = &Url::options()
        .base_url(base.map(Url::parse).transpose().ok()?.as_ref())
        .parse(text)
        .ok()?;
    Some(serde_json::json!({
        "href": quirks::href(url),
        "origin": quirks::origin(url),
        "protocol": quirks::protocol(url),
        "username": quirks::username(url),
        "password": quirks::password(url),
        "host": quirks::host(url),
        "hostname": quirks::hostname(url),
        "port": quirks::port(url),
        "pathname": quirks::pathname(url),
        "search": quirks::search(url),
        "hash": quirks::hash(url),
    }))
}

fn from_json<'s>(session: &'s Session, value: &impl serde::Serialize) -> Result<Value<'s>, String> {
    decode(session, Shape::unknown(), &serde_json::to_vec(value).expect("it holds only texts"))
}
