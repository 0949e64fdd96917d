//! Canonical JSON: the encoding of state, inputs and results.
//!
//! Canonical text has no white space, sorted and distinct keys, and the shortest escapes. Numbers
//! keep their digits, so that none loses precision.

mod read;
mod rewrite;
mod write;

use std::cell::Cell;
use std::marker::PhantomData;

use bytes::Bytes;
use serde::de::{DeserializeSeed, IgnoredAny};
use serde::{Deserialize, Serialize};

use self::write::Writer;
use crate::limits::{NESTING, STATE_BYTES};

/// Starts the names of the structs that stand for raw text, such as a `RawValue`.
const RAW: &str = "$serde_json::private::";

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadJson(String);

impl BadJson {
    fn new(cause: impl ToString) -> Self {
        Self(cause.to_string())
    }

    fn too_deep() -> Self {
        Self(format!("arrays and objects nest deeper than the limit of {NESTING}"))
    }
}

/// Encodes a value so that equal values give equal bytes, whatever the order of their maps.
///
/// Refuses NaN and the infinities, which JSON would turn into a `null` that does not read back.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Result<Bytes, BadJson> {
    with_encoded(value, Bytes::copy_from_slice)
}

/// Like [`encode`], but only lends the text, which saves an allocation.
pub fn with_encoded<T: Serialize + ?Sized, R>(
    value: &T,
    read: impl FnOnce(&[u8]) -> R,
) -> Result<R, BadJson> {
    thread_local!(static SCRATCH: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });
    let mut text = SCRATCH.take();
    let lent = encode_into(value, &mut text).map(|()| read(&text));
    if text.capacity() <= 2 * STATE_BYTES {
        text.clear();
        SCRATCH.set(text);
    }
    lent
}

/// Like [`encode`], but appends the text to `out`. After an error, `out` may hold a part of it.
#[inline]
pub fn encode_into<T: Serialize + ?Sized>(value: &T, out: &mut Vec<u8>) -> Result<(), BadJson> {
    let start = out.len();
    let mut writer = Writer::new(out);
    value.serialize(&mut writer).map_err(BadJson::new)?;
    if writer.needs_rewrite {
        let sorted = rewrite::rewrite(&out[start..])?;
        out.truncate(start);
        out.extend_from_slice(&sorted);
    }
    Ok(())
}

/// Like `serde_json::from_slice`, and quicker on canonical text.
#[inline]
pub fn decode<'de, T: Deserialize<'de>>(text: &'de [u8]) -> serde_json::Result<T> {
    decode_seed(PhantomData, text)
}

/// The seed is used a second time if the text is malformed or has white space.
#[inline]
pub fn decode_seed<'de, S: DeserializeSeed<'de> + Copy>(
    seed: S,
    text: &'de [u8],
) -> serde_json::Result<S::Value> {
    read::read(seed, text).map_or_else(|| decode_any_text(seed, text), Ok)
}

#[cold]
fn decode_any_text<'de, S: DeserializeSeed<'de>>(
    seed: S,
    text: &'de [u8],
) -> serde_json::Result<S::Value> {
    let mut reader = serde_json::Deserializer::from_slice(text);
    let value = seed.deserialize(&mut reader)?;
    reader.end().map(|()| value)
}

/// Checks JSON text, and rewrites it in canonical form.
pub fn canonicalize(text: &[u8]) -> Result<Bytes, BadJson> {
    serde_json::from_str::<IgnoredAny>(str::from_utf8(text).map_err(BadJson::new)?)
        .map_err(BadJson::new)?;
    rewrite::rewrite(text).map(Bytes::from)
}
