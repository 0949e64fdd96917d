//! The few pieces of the codec's encoding that the hot path reads and writes by hand.

use serde::Deserialize;

use crate::ShardId;
use crate::disk::Damaged;

/// What is left to read. Every method gives `None` if the bytes are malformed.
#[derive(Clone, Copy)]
pub struct Cursor<'a>(pub &'a [u8]);

impl<'a> Cursor<'a> {
    #[inline(always)]
    pub fn varint(&mut self) -> Option<u64> {
        let first = *self.0.split_off_first()?;
        if first < 0x80 {
            return Some(first.into());
        }
        let (mut value, mut shift) = (u64::from(first & 0x7f), 7);
        while shift < 64 {
            let byte = *self.0.split_off_first()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                // The tenth byte has room for one bit.
                return (shift < 63 || byte <= 1).then_some(value);
            }
            shift += 7;
        }
        None
    }

    #[inline]
    pub fn word(&mut self) -> Option<u64> {
        let word;
        (word, self.0) = self.0.split_first_chunk()?;
        Some(u64::from_le_bytes(*word))
    }

    #[inline(always)]
    pub fn bytes(&mut self) -> Option<&'a [u8]> {
        let length = self.varint()?.try_into().ok()?;
        self.0.split_off(..length)
    }

    /// The length of a sequence whose items each take a byte or more.
    #[inline]
    pub fn count(&mut self) -> Option<usize> {
        self.varint()?.try_into().ok().filter(|count| *count <= self.0.len())
    }

    #[inline(always)]
    pub fn shard(&mut self) -> Option<ShardId> {
        self.varint()?.try_into().ok().map(ShardId)
    }

    #[inline(always)]
    pub fn flag(&mut self) -> Option<bool> {
        (*self.0.split_off_first()?).try_into().ok()
    }

    #[inline(always)]
    pub fn text(&mut self) -> Option<&'a str> {
        as_text(self.bytes()?)
    }

    #[inline(always)]
    pub fn optional_text(&mut self) -> Option<Option<&'a str>> {
        if self.flag()? { self.text().map(Some) } else { Some(None) }
    }

    /// Passes these bytes if they come next.
    #[inline(always)]
    pub fn skip<const N: usize>(&mut self, bytes: [u8; N]) -> bool {
        self.0.strip_prefix(&bytes).map(|rest| self.0 = rest).is_some()
    }

    /// Reads any value, by the codec.
    pub fn decode<T: Deserialize<'a>>(&mut self) -> Option<T> {
        let value;
        (value, self.0) = postcard::take_from_bytes(self.0).ok()?;
        Some(value)
    }

    /// The same, for a value that is encoded as `ZEROS` zeros when it is the default.
    #[inline(always)]
    pub fn or_default<T: Default + Deserialize<'a>, const ZEROS: usize>(&mut self) -> Option<T> {
        if self.skip([0; ZEROS]) { Some(T::default()) } else { self.decode() }
    }

    /// What has been read since `start`.
    #[inline]
    pub fn since(self, start: Self) -> &'a [u8] {
        &start.0[..start.0.len() - self.0.len()]
    }
}

pub fn malformed(what: &str) -> Damaged {
    Damaged(format!("{what} is malformed"))
}

/// Names are short and nearly always ASCII. The standard checks take those a byte at a time, at five
/// times the cost of this one, and a commit has seven of them.
#[inline]
#[allow(unsafe_code)]
pub fn as_text(bytes: &[u8]) -> Option<&str> {
    const HIGH_BITS: u64 = u64::from_le_bytes([0x80; 8]);
    let suspect = match (bytes.last_chunk(), bytes.first_chunk().zip(bytes.last_chunk())) {
        (Some(last), _) => {
            let mut words = bytes.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word));
            words.find(|word| word & HIGH_BITS != 0).unwrap_or(u64::from_le_bytes(*last))
        }
        (_, Some((first, last))) => (u32::from_le_bytes(*first) | u32::from_le_bytes(*last)).into(),
        _ => return str::from_utf8(bytes).ok(),
    };
    match suspect & HIGH_BITS {
        // SAFETY: the words cover every byte and none has its high bit set, so the bytes are ASCII.
        0 => Some(unsafe { str::from_utf8_unchecked(bytes) }),
        _ => str::from_utf8(bytes).ok(),
    }
}

pub trait Put {
    fn put_word(&mut self, word: u64);
    fn put_varint(&mut self, value: u64);
    fn put_bytes(&mut self, bytes: &[u8]);
    fn put_optional(&mut self, text: Option<&str>);
}

impl Put for Vec<u8> {
    #[inline]
    fn put_word(&mut self, word: u64) {
        self.extend_from_slice(&word.to_le_bytes());
    }

    #[inline]
    fn put_varint(&mut self, mut value: u64) {
        while value >= 1 << 14 {
            self.extend_from_slice(&[value as u8 | 0x80, (value >> 7) as u8 | 0x80]);
            value >>= 14;
        }
        match value {
            0..0x80 => self.push(value as u8),
            _ => self.extend_from_slice(&[value as u8 | 0x80, (value >> 7) as u8]),
        }
    }

    #[inline]
    fn put_bytes(&mut self, bytes: &[u8]) {
        self.put_varint(bytes.len() as u64);
        self.extend_from_slice(bytes);
    }

    #[inline]
    fn put_optional(&mut self, text: Option<&str>) {
        self.push(text.is_some().into());
        text.inspect(|text| self.put_bytes(text.as_bytes()));
    }
}
