//! A row's encoding, in memory and in files.
//!
//! ```text
//! key length: varint | tag: varint | key | value
//! ```
//!
//! The tag is 0 for a deletion, and otherwise the value's length plus one.

use twinrun_proto::cursor::Put;

#[derive(Debug, PartialEq)]
pub struct Decoded<'a> {
    pub key: &'a [u8],
    /// `None` is a deletion, which hides the row in older layers.
    pub value: Option<&'a [u8]>,
    pub encoded_bytes: usize,
}

/// The most that the two lengths can take.
pub const OVERHEAD_BYTES_MAX: usize = 10;

#[inline]
pub fn append(buffer: &mut Vec<u8>, key: &[u8], value: Option<&[u8]>) {
    buffer.put_varint(key.len() as u64);
    buffer.put_varint(value.map_or(0, |value| value.len() as u64 + 1));
    buffer.extend_from_slice(key);
    buffer.extend_from_slice(value.unwrap_or_default());
}

/// Writes a row at the start of `room`, which has at least its [`encoded_bytes`].
#[inline]
pub fn overwrite(room: &mut [u8], key: &[u8], value: &[u8]) {
    let mut at = 0;
    for mut length in [key.len(), value.len() + 1] {
        while length >= 0x80 {
            (room[at], at, length) = (length as u8 | 0x80, at + 1, length >> 7);
        }
        (room[at], at) = (length as u8, at + 1);
    }
    room[at..][..key.len()].copy_from_slice(key);
    room[at + key.len()..][..value.len()].copy_from_slice(value);
}

#[inline]
pub fn encoded_bytes(key: &[u8], value: &[u8]) -> usize {
    let varint = |length: usize| (length | 1).ilog2() as usize / 7 + 1;
    varint(key.len()) + varint(value.len() + 1) + key.len() + value.len()
}

/// The row that `bytes` starts with.
#[inline(always)]
pub fn decode(bytes: &[u8]) -> Option<Decoded<'_>> {
    let (key_bytes, rest) = take_length(bytes)?;
    let (tag, rest) = take_length(rest)?;
    let (key, rest) = rest.split_at_checked(key_bytes)?;
    let (value, rest) = rest.split_at_checked(tag.saturating_sub(1))?;
    Some(Decoded {
        key,
        value: (tag > 0).then_some(value),
        encoded_bytes: bytes.len() - rest.len(),
    })
}

#[inline(always)]
fn take_length(bytes: &[u8]) -> Option<(usize, &[u8])> {
    match bytes {
        [length @ 0..0x80, rest @ ..] => Some((usize::from(*length), rest)),
        [low, high @ 0..0x80, rest @ ..] => {
            Some((usize::from(low & 0x7f) | usize::from(*high) << 7, rest))
        }
        _ => postcard::take_from_bytes::<u32>(bytes).ok().map(|(n, rest)| (n as usize, rest)),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(crate::tests::seeded(5000))]

        #[test]
        fn a_row_round_trips_and_a_part_of_one_does_not(
            key in prop::collection::vec(any::<u8>(), 0..200),
            value in prop::option::of(prop::collection::vec(any::<u8>(), 0..200)),
        ) {
            let mut bytes = Vec::new();
            append(&mut bytes, &key, value.as_deref());
            let lengths = (key.len(), value.as_ref().map_or(0, |it| it.len() + 1));
            prop_assert!(bytes.starts_with(&twinrun_proto::codec::encode(&lengths)));
            if let Some(value) = &value {
                let mut room = vec![0; encoded_bytes(&key, value)];
                overwrite(&mut room, &key, value);
                prop_assert_eq!(&room, &bytes);
            }
            let row = Decoded { key: &key, value: value.as_deref(), encoded_bytes: bytes.len() };
            prop_assert_eq!(decode(&bytes), Some(row));
            prop_assert_eq!(decode(&bytes[..bytes.len() - 1]), None);
        }

        #[test]
        fn decoding_noise_stays_inside_it(bytes: Vec<u8>) {
            let consumed = decode(&bytes).map(|row| row.encoded_bytes);
            prop_assert!(consumed.is_none_or(|consumed| (2..=bytes.len()).contains(&consumed)));
        }
    }
}
