//! Canonical JSON: the encoding of state, inputs and results.
//!
//! Canonical text has no white space, sorted and distinct keys, and the shortest escapes. Numbers
//! keep their digits, so that none loses precision.

mod decimal;
mod decode;
mod digits;
mod read;
mod rewrite;
mod write;

use std::cell::Cell;

use bytes::Bytes;
use serde::Serialize;
use serde::de::IgnoredAny;

pub use self::decimal::Decimal;
pub use self::decode::{decode, decode_seed, decode_with};
use self::rewrite::Order;
use self::write::{BufferedLists, Writer};
use crate::limits::{NESTING, STATE_BYTES};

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
/// Refuses a hash set of any size. Its order differs between processes, and sorting it would part it
/// from any list that was filled by looping over it.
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
    with_encoded_noting_buffers(value, |text, _| read(text))
}

/// Like [`with_encoded`], and tells `read` whether the text has a list that came out of serde's buffer.
/// That may be a hash set, in the order of its hashes.
pub fn with_encoded_noting_buffers<T: Serialize + ?Sized, R>(
    value: &T,
    read: impl FnOnce(&[u8], bool) -> R,
) -> Result<R, BadJson> {
    thread_local!(static SCRATCH: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });
    let mut text = SCRATCH.take();
    let mut lists = BufferedLists::default();
    let lent = write(value, &mut text, &mut lists).map(|()| read(&text, lists.has_buffered));
    if text.capacity() <= 2 * STATE_BYTES {
        text.clear();
        SCRATCH.set(text);
    }
    lent
}

/// Like [`encode`], but appends the text to `out`. After an error, `out` may hold a part of it.
#[inline]
pub fn encode_into<T: Serialize + ?Sized>(value: &T, out: &mut Vec<u8>) -> Result<(), BadJson> {
    write(value, out, &mut BufferedLists::default())
}

/// Repeats an element in each list that came out of serde's buffer. No set reads that back whole.
/// Fails if that adds more than `room` bytes.
pub fn encode_with_buffered_repeats<T: Serialize + ?Sized>(
    value: &T,
    room: usize,
) -> Result<Vec<u8>, BadJson> {
    let (mut text, mut lists) =
        (Vec::new(), BufferedLists { room_for_repeats: Some(room), ..BufferedLists::default() });
    write(value, &mut text, &mut lists).map(|()| text)
}

/// The key that [`outline`] adds to an object which holds entries of a map.
pub const HAS_MAP_ENTRIES: &str = "$twinrun::has_map_entries";

/// A value's JSON with two things added that only its serializer sees. Each field that
/// `skip_serializing_if` left out is there as `null`, and each object that holds entries of a map has
/// the key [`HAS_MAP_ENTRIES`]. The text is not canonical.
pub fn outline<T: Serialize + ?Sized>(value: &T) -> Result<String, BadJson> {
    let mut text = Vec::new();
    let mut writer = Writer::new(&mut text, BufferedLists::default());
    writer.is_outline = true;
    value.serialize(&mut writer).map_err(BadJson::new)?;
    String::from_utf8(text).map_err(BadJson::new)
}

#[inline]
fn write<T: Serialize + ?Sized>(
    value: &T,
    out: &mut Vec<u8>,
    lists: &mut BufferedLists,
) -> Result<(), BadJson> {
    let start = out.len();
    let mut writer = Writer::new(out, *lists);
    value.serialize(&mut writer).map_err(BadJson::new)?;
    *lists = writer.lists;
    if writer.needs_rewrite {
        let sorted = rewrite::rewrite(&out[start..], Order::Sorted)?;
        out.truncate(start);
        out.extend_from_slice(&sorted);
    }
    Ok(())
}

/// Checks JSON text, and rewrites it in canonical form.
pub fn canonicalize(text: &[u8]) -> Result<Bytes, BadJson> {
    check_syntax(text)?;
    rewrite::rewrite(text, Order::Sorted).map(Bytes::from)
}

fn check_syntax(text: &[u8]) -> Result<IgnoredAny, BadJson> {
    serde_json::from_str(str::from_utf8(text).map_err(BadJson::new)?).map_err(BadJson::new)
}
