//! Keeps serde from losing data on its way into storage, or out of it.
//!
//! A type's `Serialize` and `Deserialize` need not agree with each other, or with what an earlier
//! build stored, and serde seldom says so. Users' types have no `PartialEq` to ask, so these checks
//! work from what the two traits reveal.
//!
//! | Check | On every invocation | Only if that finds something |
//! | --- | --- | --- |
//! | [`check_state`], [`check_input`] | decodes the text, and compares the two values' [`fingerprint`]s, with the [`variants`] of any untagged enums | builds their [`tree`]s, to name the field |
//! | [`read`] | encodes the value again, and compares the bytes | asks [`dropped`] whether data went missing |
//! | [`read_input`] | decodes through a [`watch`] that refuses unknown fields | tracks the path, to name the field |

mod dropped;
mod fingerprint;
mod model;
mod tree;
mod unwritten;
mod variants;
mod watch;

use serde::Serialize;
use serde::de::DeserializeOwned;
use twinrun_proto::json;

pub(crate) use self::dropped::wide_integer;
use self::fingerprint::Fingerprint;
use self::model::summarize;
use self::tree::Tree;
use self::variants::{AllTagged, Variants};
use self::watch::{Notes, UnknownFields};

/// What would be lost, with the path of the field.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct Loss(String);

impl Loss {
    fn at(path: &str, what: impl std::fmt::Display) -> Self {
        match path.trim_start_matches('.') {
            "" => Self(format!("the value {what}")),
            path => Self(format!("`{path}` {what}")),
        }
    }
}

impl From<serde_json::Error> for Loss {
    fn from(error: serde_json::Error) -> Self {
        Self(error.to_string())
    }
}

/// Checks that [`read`] will give this value back from its encoding.
pub(crate) fn check_state<T: Serialize + DeserializeOwned>(
    value: &T,
    text: &[u8],
) -> Result<(), Loss> {
    check(value, text, UnknownFields::Ignore)
}

/// Checks that [`read_input`] will give this value back from its encoding.
pub(crate) fn check_input<T: Serialize + DeserializeOwned>(
    value: &T,
    text: &[u8],
) -> Result<(), Loss> {
    check(value, text, UnknownFields::Refuse)
}

fn check<T: Serialize + DeserializeOwned>(
    value: &T,
    text: &[u8],
    unknown: UnknownFields,
) -> Result<(), Loss> {
    let notes = Notes::new(unknown);
    let read_back: T = notes.decode(text).map_err(|_| explain::<T>(value, text, unknown))?;
    match notes.buffered() {
        None => compare(value, &read_back, AllTagged)?,
        Some(buffered) => compare(value, &read_back, &*buffered)?,
    }
    unwritten::check(value, text, &notes.structs())
}

fn compare<T: Serialize>(value: &T, read_back: &T, variants: impl Variants) -> Result<(), Loss> {
    if summarize::<Fingerprint>(value, variants)? == summarize(read_back, variants)? {
        return Ok(());
    }
    Err(summarize::<Tree>(value, variants)?.difference(&summarize(read_back, variants)?, ""))
}

/// Decodes stored text, unless encoding the value again would drop some of it.
pub(crate) fn read<T: Serialize + DeserializeOwned>(stored: &[u8]) -> Result<T, Loss> {
    let value: T =
        serde_json::from_slice(stored).map_err(|_| locate::<T>(stored, UnknownFields::Ignore))?;
    let rewritten = json::with_encoded(&value, |text| (text != stored).then(|| text.to_vec()));
    if let Some(rewritten) = rewritten.map_err(|why| Loss(why.to_string()))? {
        dropped::check(stored, &rewritten, &|altered| {
            let value = serde_json::from_slice::<T>(altered).ok();
            value.is_some_and(|value| json::encode(&value).is_ok_and(|text| text == rewritten))
        })?;
    }
    Ok(value)
}

/// Decodes the stored input of a send, unless the type has no place for some field of it. An input
/// type need not be `Serialize`, so [`read`] cannot be used.
pub(crate) fn read_input<T: DeserializeOwned>(stored: &[u8]) -> Result<T, Loss> {
    let unknown = UnknownFields::Refuse;
    Notes::new(unknown).decode(stored).map_err(|_| locate::<T>(stored, unknown))
}

/// Decodes text that has just failed to decode, this time tracking the path, which is slower.
#[cold]
fn locate<T: DeserializeOwned>(text: &[u8], unknown: UnknownFields) -> Loss {
    let (notes, mut reader) = (Notes::new(unknown), serde_json::Deserializer::from_slice(text));
    match serde_path_to_error::deserialize::<_, T>(notes.watch(&mut reader)) {
        Err(error) => Loss(error.to_string()),
        Ok(_) => Loss("it does not decode".into()),
    }
}

/// Serde buffers the contents of flattened fields and of enums without an external tag, and its
/// errors about them have no path. The two kinds of value that buffering breaks are named here.
#[cold]
fn explain<T: Serialize + DeserializeOwned>(
    value: &T,
    text: &[u8],
    unknown: UnknownFields,
) -> Loss {
    let Loss(error) = locate::<T>(text, unknown);
    let tree = summarize::<Tree>(value, AllTagged).ok().filter(|_| !error.contains(" field `"));
    Loss(match tree.and_then(|tree| tree.unbufferable("")) {
        Some(Loss(suspect)) => format!(
            "{error}; {suspect}, which serde cannot read inside a flattened field or an enum that \
             is untagged or internally tagged"
        ),
        None => error,
    })
}
