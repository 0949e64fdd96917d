//! Takes JSON text apart by one level. Numbers keep their digits.

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::Number;
use serde_json::value::RawValue;
use twinrun_proto::json::Decimal;

use super::Loss;

/// A key of an object. It is a slice of the object's text, unless it has an escape.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub(crate) struct Key<'a>(#[serde(borrow)] pub Cow<'a, str>);

pub(crate) type Members<'a> = BTreeMap<Key<'a>, &'a RawValue>;

pub(crate) enum Parts<'a> {
    Object(Members<'a>),
    Array(Vec<&'a RawValue>),
    Scalar,
}

impl<'a> Parts<'a> {
    pub fn of(text: &'a str) -> Result<Self, Loss> {
        Ok(match text.as_bytes().first() {
            Some(b'{') => Self::Object(serde_json::from_str(text)?),
            Some(b'[') => Self::Array(serde_json::from_str(text)?),
            _ => Self::Scalar,
        })
    }
}

fn is_number(text: &str) -> bool {
    text.starts_with(|first: char| first == '-' || first.is_ascii_digit())
}

fn is_integer(text: &str) -> bool {
    is_number(text) && !text.contains(['.', 'e', 'E'])
}

/// Whether two spellings, such as `5` and `5.0`, are exactly one number.
pub(super) fn is_same_number(a: &str, b: &str) -> bool {
    Decimal::of(a).is_some_and(|a| Some(a) == Decimal::of(b))
}

/// The first number in this text that a `serde_json::Value` would round, or turn into a float.
pub(crate) fn rounded_by_value(text: &str, path: &str) -> Option<Loss> {
    match Parts::of(text).ok()? {
        Parts::Object(members) => (members.iter())
            .find_map(|(Key(key), it)| rounded_by_value(it.get(), &format!("{path}.{key}"))),
        Parts::Array(elements) => (elements.iter().enumerate())
            .find_map(|(index, it)| rounded_by_value(it.get(), &format!("{path}[{index}]"))),
        _ if !is_number(text) || text.parse::<u64>().is_ok() || text.parse::<i64>().is_ok() => None,
        _ if is_integer(text) => Some(Loss::at(path, "has more than 64 bits")),
        _ if text.parse::<Number>().is_ok_and(|it| is_same_number(text, &it.to_string())) => None,
        _ => Some(Loss::at(path, "has more digits than a float holds")),
    }
}
