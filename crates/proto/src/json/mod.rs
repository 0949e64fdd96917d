//! Canonical JSON: the encoding of state, inputs and results.
//!
//! Canonical text has no white space, sorted and distinct keys, and the shortest escapes. Numbers
//! keep their digits, so that none loses precision.

mod decode;
mod rewrite;
mod write;

use std::cell::Cell;

use bytes::Bytes;
use serde::Serialize;
use serde::de::IgnoredAny;

pub use self::decode::{decode, decode_with};
use self::rewrite::Order;
use self::write::{Lists, READ_BACK, Sorting, Writer};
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

/// Marks a whole value whose text will be decoded again, and compared with it. The lists that it makes
/// from the iterators of hash sets and hash maps are then sorted too.
pub struct ReadBack<'a, T>(pub &'a T);

impl<T: Serialize> Serialize for ReadBack<'_, T> {
    #[inline]
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_newtype_struct(READ_BACK, self.0)
    }
}

/// Encodes a value so that equal values give equal bytes, whatever the order of their maps and hash sets.
///
/// Refuses NaN and the infinities, which JSON would turn into a `null` that does not read back.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Result<Bytes, BadJson> {
    with_encoded(value, Bytes::copy_from_slice)
}

/// Like [`encode`], but refuses a list in the order of its hashes, where that would sort it. A caller
/// may have filled another list by looping over the same set, and sorting would part the two.
pub fn encode_refusing_hash_order<T: Serialize + ?Sized>(value: &T) -> Result<Bytes, BadJson> {
    let mut lists = Lists { sorting: Sorting::Nothing, refuses_unsorted: true, ..Lists::default() };
    let mut text = Vec::new();
    write(value, &mut text, 0, &mut lists).map(|()| text.into())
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
    let mut lists = Lists::default();
    let lent = write(value, &mut text, 0, &mut lists).map(|()| read(&text, lists.has_buffered));
    if text.capacity() <= 2 * STATE_BYTES {
        text.clear();
        SCRATCH.set(text);
    }
    lent
}

/// Like [`encode`], but appends the text to `out`. After an error, `out` may hold a part of it.
#[inline]
pub fn encode_into<T: Serialize + ?Sized>(value: &T, out: &mut Vec<u8>) -> Result<(), BadJson> {
    write(value, out, 0, &mut Lists::default())
}

/// Repeats an element in each list that came out of serde's buffer. No set reads that back whole.
/// Fails if that adds more than `room` bytes.
pub fn encode_with_buffered_repeats<T: Serialize + ?Sized>(
    value: &T,
    room: usize,
) -> Result<Vec<u8>, BadJson> {
    let (mut text, mut lists) =
        (Vec::new(), Lists { room_for_repeats: Some(room), ..Lists::default() });
    write(value, &mut text, 0, &mut lists).map(|()| text)
}

/// `depth` arrays and objects lie round the value.
#[inline]
fn write<T: Serialize + ?Sized>(
    value: &T,
    out: &mut Vec<u8>,
    depth: usize,
    lists: &mut Lists,
) -> Result<(), BadJson> {
    let start = out.len();
    let mut writer = Writer::new(out, depth, *lists);
    value.serialize(&mut writer).map_err(BadJson::new)?;
    *lists = writer.lists;
    // A list in the order of its hashes may belong with the set that it was made from.
    if lists.has_sorted && lists.has_unsorted {
        (lists.sorting, lists.has_sorted) = (Sorting::Nothing, false);
        out.truncate(start);
        return write(value, out, depth, lists);
    }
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
