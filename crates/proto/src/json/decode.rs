//! Decodes text whose keys may be sorted.
//!
//! Sorting puts the content of a `#[serde(tag = "type", content = "content")]` enum before its tag.
//! Serde then buffers the content, and cannot read a 128-bit integer or a map's integer key out of
//! its buffer. Such text is decoded again with its tags first.

use std::fmt::Display;
use std::marker::PhantomData;

use serde::de::{DeserializeOwned, DeserializeSeed};

use super::read::read;
use super::rewrite::{Order, rewrite};
use crate::cursor::as_text;

#[inline]
pub fn decode<T: DeserializeOwned>(text: &[u8]) -> serde_json::Result<T> {
    // Checking the UTF-8 once costs less than checking it for each string.
    as_text(text).map_or_else(|| decode_bytes(text), |text| decode_seed(PhantomData, text))
}

/// This says where the bad bytes are, and accepts them in a string that is ignored.
#[cold]
fn decode_bytes<T: DeserializeOwned>(text: &[u8]) -> serde_json::Result<T> {
    // No other order is tried for a text that is not UTF-8.
    serde_json::from_slice(text)
}

/// Like [`decode`]. The seed may be used several times, and only its last use counts.
#[inline]
pub fn decode_seed<T, S>(seed: S, text: &str) -> serde_json::Result<T>
where
    S: Copy + for<'de> DeserializeSeed<'de, Value = T>,
{
    read(seed, text).map_or_else(|| decode_by_library(seed, text), Ok)
}

#[inline(never)]
fn decode_by_library<T, S>(seed: S, text: &str) -> serde_json::Result<T>
where
    S: Copy + for<'de> DeserializeSeed<'de, Value = T>,
{
    decode_with(text.as_bytes(), |text| {
        let text = as_text(text).expect("a rewritten text has the same strings");
        let mut library = serde_json::Deserializer::from_str(text);
        let value = seed.deserialize(&mut library)?;
        library.end().map(|()| value)
    })
}

/// Like [`decode`], by a deserializer of the caller's own.
#[inline]
pub fn decode_with<T, E: Display>(
    text: &[u8],
    decode: impl Fn(&[u8]) -> Result<T, E>,
) -> Result<T, E> {
    decode(text).or_else(|error| match with_tags_first(text, &error.to_string()) {
        Some(reordered) => decode(&reordered),
        None => Err(error),
    })
}

/// `None` unless another order may cure this error.
#[cold]
fn with_tags_first(text: &[u8], error: &str) -> Option<Vec<u8>> {
    const OF_A_BUFFER: [&str; 2] = ["128 is not supported", "invalid type: string"];
    OF_A_BUFFER.iter().find(|it| error.contains(*it))?;
    super::check_syntax(text).ok()?;
    rewrite(text, Order::TagsFirst).ok().filter(|reordered| reordered != text)
}
