//! A row's encoding, in memory and in files.
//!
//! ```text
//! key length: varint | tag: varint | key | value
//! ```
//!
//! The tag is 0 for a deletion, and otherwise the value's length plus one.

#[derive(Debug, PartialEq)]
pub struct Decoded<'a> {
    pub key: &'a [u8],
    /// `None` is a deletion, which hides the row in older layers.
    pub value: Option<&'a [u8]>,
    pub encoded_bytes: usize,
}

/// The most that the two lengths can take.
pub const OVERHEAD_BYTES_MAX: usize = 10;

pub fn append(buffer: &mut Vec<u8>, key: &[u8], value: Option<&[u8]>) {
    append_length(buffer, key.len());
    append_length(buffer, value.map_or(0, |value| value.len() + 1));
    buffer.extend_from_slice(key);
    buffer.extend_from_slice(value.unwrap_or_default());
}

/// The row that `bytes` starts with.
#[inline]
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

#[inline]
fn append_length(buffer: &mut Vec<u8>, length: usize) {
    let length = u32::try_from(length).expect("a key or value is under 4 GiB");
    let mut scratch = [0; OVERHEAD_BYTES_MAX / 2];
    match length {
        0..0x80 => buffer.push(length as u8),
        _ => {
            buffer.extend_from_slice(postcard::to_slice(&length, &mut scratch).expect("a u32 fits"))
        }
    }
}

#[inline]
fn take_length(bytes: &[u8]) -> Option<(usize, &[u8])> {
    match bytes {
        [length @ 0..0x80, rest @ ..] => Some((usize::from(*length), rest)),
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
