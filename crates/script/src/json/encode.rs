use std::ops::Range;

use twinrun_proto::json::canonicalize;
use twinrun_proto::limits::{NESTING, OUTCOME_BYTES};

use super::{DIGITS, SAFE, Shape};
use crate::engine::{Kind, Thrown, Value};

/// How `sdk/src/testing` knows a `bigint`, as Node's `JSON.parse` would round it.
const BIGINT_MARK: &[u8] = br#""\u0000bigint:"#;

#[derive(Clone, Copy)]
pub enum Purpose<'a> {
    /// It must read back as the same value, under this shape.
    Storing(&'a Shape),
    Showing,
    /// Each `bigint` is written as a marked text.
    Testing,
}

/// Writes canonical JSON. A property that is `undefined` is left out, and a whole value that is gives `null`.
pub fn encode(value: Value, purpose: Purpose) -> Result<Vec<u8>, String> {
    let (out, text) = (Vec::with_capacity(128), Vec::with_capacity(64));
    let mut writer = Writer { out, text, is_sorted: true, purpose };
    let shape = if let Purpose::Storing(shape) = purpose { shape } else { Shape::unknown() };
    match writer.write(value.defined().unwrap_or(value.session.null()), shape, 0) {
        Ok(()) if writer.is_sorted => Ok(writer.out),
        Ok(()) => canonicalize(&writer.out).map(Vec::from).map_err(|it| it.to_string()),
        Err(Refusal { path, why }) if path.is_empty() => Err(format!("the value {why}")),
        Err(Refusal { path, why }) => Err(format!("`{}` {why}", path.trim_start_matches('.'))),
    }
}

struct Writer<'a> {
    out: Vec<u8>,
    /// The latest string, before it is escaped.
    text: Vec<u8>,
    is_sorted: bool,
    purpose: Purpose<'a>,
}

struct Refusal {
    path: String,
    why: String,
}

impl Refusal {
    fn new(why: impl Into<String>) -> Self {
        Self { path: String::new(), why: why.into() }
    }

    fn inside(self, step: impl std::fmt::Display) -> Self {
        Self { path: format!("{step}{}", self.path), ..self }
    }
}

impl From<Thrown<'_>> for Refusal {
    fn from(thrown: Thrown) -> Self {
        Self::new(format!("cannot be read: {}", thrown.describe()))
    }
}

fn text_key(key: Value) -> Result<Value, Refusal> {
    (key.kind() == Kind::String).then_some(key).ok_or_else(|| Refusal::new("has a symbol as a key"))
}

impl Writer<'_> {
    fn write(&mut self, value: Value, shape: &Shape, depth: usize) -> Result<(), Refusal> {
        // One object may be reached by many paths, so a small value can have a vast text.
        if self.out.len() > OUTCOME_BYTES {
            return Err(Refusal::new(format!("lies past the limit of {OUTCOME_BYTES} bytes")));
        }
        match value.kind() {
            Kind::Null => self.out.extend_from_slice(b"null"),
            Kind::Bool(it) => self.scalar(&it),
            Kind::Number(it) => self.number(it, shape)?,
            Kind::BigInt(small) => self.bigint(value, small, shape)?,
            Kind::String => self.string(value)?,
            Kind::Array | Kind::Object if depth >= NESTING => {
                return Err(Refusal::new("nests too deep, or holds itself"));
            }
            Kind::Array => self.array(value, shape, depth + 1)?,
            Kind::Object if value.is_plain()? => self.object(value, shape, depth + 1)?,
            Kind::Object => {
                let what = "a Map, a Set, a Date, a promise, a function or an instance of a class";
                return Err(Refusal::new(format!("is {what}, which JSON would not give back")));
            }
            Kind::Undefined => return Err(Refusal::new("is undefined; use null")),
            Kind::Symbol => return Err(Refusal::new("is a symbol")),
        }
        Ok(())
    }

    fn scalar(&mut self, value: &impl serde::Serialize) {
        serde_json::to_writer(&mut self.out, value).expect("a scalar has a JSON form");
    }

    fn number(&mut self, value: f64, shape: &Shape) -> Result<(), Refusal> {
        if !value.is_finite() {
            return Err(Refusal::new("is NaN or infinite"));
        }
        if value.abs() > SAFE as f64 {
            return Err(Refusal::new("is past 2^53, and may have been rounded; use a bigint"));
        }
        match value == value as i64 as f64 {
            true if shape.bigint => return Err(Refusal::new("is a number, and must be a bigint")),
            true => self.scalar(&(value as i64)),
            false => self.scalar(&value),
        }
        Ok(())
    }

    fn bigint(&mut self, value: Value, small: Option<i32>, shape: &Shape) -> Result<(), Refusal> {
        let is_marked = matches!(self.purpose, Purpose::Testing);
        if is_marked {
            self.out.extend_from_slice(BIGINT_MARK);
        }
        let start = self.out.len();
        match small {
            Some(small) => self.scalar(&small),
            None => value.append_text(&mut self.out)?,
        }
        let digits = &self.out[start + usize::from(self.out[start] == b'-')..];
        if digits.len() > DIGITS {
            return Err(Refusal::new(format!("has over {DIGITS} digits")));
        }
        let is_safe = || String::from_utf8_lossy(digits).parse().is_ok_and(|it: u64| it <= SAFE);
        if matches!(self.purpose, Purpose::Storing(_)) && !shape.bigint && is_safe() {
            return Err(Refusal::new("is a bigint, and its schema has none there"));
        }
        self.out.extend(is_marked.then_some(b'"'));
        Ok(())
    }

    fn string(&mut self, value: Value) -> Result<(), Refusal> {
        self.text.clear();
        value.append_text(&mut self.text)?;
        let text = str::from_utf8(&self.text);
        let text = text.map_err(|_| Refusal::new("has half of a surrogate pair"))?;
        serde_json::to_writer(&mut self.out, text).expect("a string has a JSON form");
        Ok(())
    }

    fn array(&mut self, array: Value, shape: &Shape, depth: usize) -> Result<(), Refusal> {
        self.out.push(b'[');
        let length = array.length()?;
        for index in 0..length {
            self.out.extend((index > 0).then_some(b','));
            self.write(array.at(index)?, shape.item(index), depth)
                .map_err(|it| it.inside(format_args!("[{index}]")))?;
        }
        self.out.push(b']');
        array.each_property_from(length, |key, _| {
            let key = text_key(key)?.to_text()?;
            Err(Refusal::new(format!("is an array, and has the key {key:?}, which is no index")))
        })
    }

    fn object(&mut self, object: Value, shape: &Shape, depth: usize) -> Result<(), Refusal> {
        let mut last: Option<Range<usize>> = None;
        self.out.push(b'{');
        object.each_property(|key, value| {
            let Some(value) = value.defined() else { return Ok(()) };
            self.out.extend(last.is_some().then_some(b','));
            let start = self.out.len() + 1;
            self.string(text_key(key)?)?;
            let key = start..self.out.len() - 1;
            // An escape sorts otherwise than its character, so such keys are left to `canonicalize`.
            let is_next = |last: Range<usize>| self.out[last] < self.out[key.clone()];
            self.is_sorted &= key.len() == self.text.len() && last.take().is_none_or(is_next);
            last = Some(key.clone());
            self.out.push(b':');
            let shape = shape.field(str::from_utf8(&self.text).expect("it was just written"));
            self.write(value, shape, depth).map_err(|it| {
                it.inside(format_args!(".{}", String::from_utf8_lossy(&self.out[key])))
            })
        })?;
        self.out.push(b'}');
        Ok(())
    }
}
