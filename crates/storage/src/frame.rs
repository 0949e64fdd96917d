//! The checksummed envelope around everything that is stored.
//!
//! ```text
//! marker: u32 | body length: u32 | checksum: u64 | body
//! ```
//!
//! The checksum covers the file's salt and the frame's offset too. So a frame that was written to
//! the wrong place, or left over in a reused file, is as invalid as one with a flipped bit.

use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const HEADER_BYTES: usize = 16;

/// Where a frame belongs.
#[derive(Clone, Copy)]
pub struct FramePosition {
    pub salt: u64,
    pub offset: u64,
}

impl FramePosition {
    pub fn after(self, bytes: usize) -> Self {
        Self { offset: self.offset + bytes as u64, ..self }
    }

    /// What every frame with this salt starts with. Never zero, which is what padding holds.
    pub fn marker(self) -> [u8; 4] {
        (self.salt as u32 | 1 << 31).to_le_bytes()
    }

    fn checksum(self, body: &[u8]) -> [u8; 8] {
        xxh3_64_with_seed(body, self.salt ^ self.offset.rotate_left(32)).to_le_bytes()
    }
}

/// Appends a frame that holds `head` and then `tail` to a buffer that will be written at `start`.
pub fn append(buffer: &mut Vec<u8>, start: FramePosition, head: &impl Serialize, tail: &[u8]) {
    let at = buffer.len();
    buffer.extend_from_slice(&[0; HEADER_BYTES]);
    postcard::to_io(head, &mut *buffer).expect("plain data serialises into memory");
    buffer.extend_from_slice(tail);

    let place = start.after(at);
    let (header, body) = buffer[at..].split_at_mut(HEADER_BYTES);
    let length = u32::try_from(body.len()).expect("a frame holds under 4 GiB");
    header[..4].copy_from_slice(&place.marker());
    header[4..8].copy_from_slice(&length.to_le_bytes());
    header[8..].copy_from_slice(&place.checksum(body));
}

/// The body of the frame that `bytes` starts with, if it is whole and belongs at `place`.
pub fn parse(bytes: &[u8], place: FramePosition) -> Option<&[u8]> {
    let (marker, rest) = bytes.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let body = rest.get(..u32::from_le_bytes(*length) as usize)?;
    (*marker == place.marker() && *checksum == place.checksum(body)).then_some(body)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(crate::tests::seeded(256))]

        #[test]
        fn any_flip_cut_or_move_is_noticed(body: Vec<u8>, salt: u64, offset: u32) {
            let place = FramePosition { salt, offset: offset.into() };
            let mut frame = Vec::new();
            append(&mut frame, place, &(), &body);
            prop_assert_eq!(parse(&frame, place), Some(&body[..]));
            prop_assert_eq!(parse(&frame, place.after(1)), None);
            prop_assert_eq!(parse(&frame, FramePosition { salt: salt ^ 1 << 40, ..place }), None);
            for bit in 0..frame.len() * 8 {
                let mut flipped = frame.clone();
                flipped[bit / 8] ^= 1 << (bit % 8);
                prop_assert_eq!(parse(&flipped, place), None);
                prop_assert_eq!(parse(&frame[..bit / 8], place), None);
            }
        }
    }
}
