//! The few pieces of the codec's encoding that the hot path reads and writes by hand.

use serde::Deserialize;

/// What is left to read. Every method gives `None` if the bytes are malformed.
#[derive(Clone, Copy)]
pub struct Cursor<'a>(pub &'a [u8]);

impl<'a> Cursor<'a> {
    #[inline]
    pub fn varint(&mut self) -> Option<u64> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = *self.0.split_off_first()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                // The tenth byte has room for one bit.
                return (shift < 63 || byte <= 1).then_some(value);
            }
        }
        None
    }

    #[inline]
    pub fn word(&mut self) -> Option<u64> {
        let word;
        (word, self.0) = self.0.split_first_chunk()?;
        Some(u64::from_le_bytes(*word))
    }

    #[inline]
    pub fn bytes(&mut self) -> Option<&'a [u8]> {
        let length = self.varint()?.try_into().ok()?;
        self.0.split_off(..length)
    }

    /// A string, checked but left as bytes. Short ASCII is far quicker to check than to convert.
    #[inline]
    pub fn text(&mut self) -> Option<&'a [u8]> {
        self.bytes().filter(|text| text.is_ascii() || str::from_utf8(text).is_ok())
    }

    /// Reads by the codec a value that is encoded as `ZEROS` zeros when it is the default.
    #[inline]
    pub fn or_default<T: Default + Deserialize<'a>, const ZEROS: usize>(&mut self) -> Option<T> {
        let value;
        (value, self.0) = match self.0.strip_prefix(&[0; ZEROS]) {
            Some(rest) => (T::default(), rest),
            None => postcard::take_from_bytes(self.0).ok()?,
        };
        Some(value)
    }

    /// What has been read since `start`.
    #[inline]
    pub fn since(self, start: Self) -> &'a [u8] {
        &start.0[..start.0.len() - self.0.len()]
    }
}

pub trait Put {
    fn put_varint(&mut self, value: u64);
    fn put_bytes(&mut self, bytes: &[u8]);
    fn put_optional(&mut self, bytes: Option<&[u8]>);
}

impl Put for Vec<u8> {
    #[inline]
    fn put_varint(&mut self, mut value: u64) {
        while value >= 0x80 {
            self.push(value as u8 | 0x80);
            value >>= 7;
        }
        self.push(value as u8);
    }

    #[inline]
    fn put_bytes(&mut self, bytes: &[u8]) {
        self.put_varint(bytes.len() as u64);
        self.extend_from_slice(bytes);
    }

    #[inline]
    fn put_optional(&mut self, bytes: Option<&[u8]>) {
        self.push(bytes.is_some().into());
        bytes.into_iter().for_each(|bytes| self.put_bytes(bytes));
    }
}
