//! Frames: a little-endian `u32` length, and then that many bytes of one encoded message.

use serde::Serialize;
use twinrun_proto::codec::{self, Malformed};

use crate::LinkError;

pub(crate) const HEADER_BYTES: usize = 4;
/// A buffer that one large message has stretched is cut back to this.
pub(crate) const KEPT_BYTES: usize = 1 << 20;

/// Appends a frame, unless the message is larger than `limit`.
pub(crate) fn append(
    message: &impl Serialize,
    limit: usize,
    buffer: &mut Vec<u8>,
) -> Result<(), LinkError> {
    append_with(|buffer| codec::encode_into(message, buffer), limit, buffer)
}

pub(crate) fn append_with(
    encode: impl FnOnce(&mut Vec<u8>),
    limit: usize,
    buffer: &mut Vec<u8>,
) -> Result<(), LinkError> {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; HEADER_BYTES]);
    encode(buffer);
    let length = buffer.len() - start - HEADER_BYTES;
    if length > limit {
        buffer.truncate(start);
        return Err(LinkError::TooLarge(length));
    }
    buffer[start..][..HEADER_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
    Ok(())
}

/// The channel and the message in a frame that has no header.
pub(crate) fn open(frame: &[u8]) -> Result<(u16, &[u8]), Malformed> {
    let (channel, message) =
        frame.split_first_chunk().ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
    Ok((u16::from_le_bytes(*channel), message))
}

/// Each of the frames that a link's senders have appended, whole and with its channel.
pub(crate) fn split(mut frames: &[u8]) -> impl Iterator<Item = (u16, &[u8])> {
    std::iter::from_fn(move || {
        let (header, rest) = frames.split_first_chunk()?;
        let channel = u16::from_le_bytes(*rest.first_chunk()?);
        Some((channel, frames.split_off(..HEADER_BYTES + u32::from_le_bytes(*header) as usize)?))
    })
}

/// Bytes that have arrived. It grows with them, and never with a length that a header claims.
#[derive(Default)]
pub(crate) struct Deframer {
    buffer: Vec<u8>,
    taken: usize,
}

impl Deframer {
    pub fn next(&mut self, limit: usize) -> Result<Option<&[u8]>, LinkError> {
        let Some((header, rest)) = self.buffer[self.taken..].split_first_chunk() else {
            return Ok(None);
        };
        let length = u32::from_le_bytes(*header) as usize;
        if length > limit {
            return Err(LinkError::TooLarge(length));
        }
        let frame = rest.get(..length);
        self.taken += frame.map_or(0, |frame| HEADER_BYTES + frame.len());
        Ok(frame)
    }

    /// The length that the frame which is arriving claims, or 0 before its header has come.
    pub fn next_bytes(&self) -> usize {
        self.buffer[self.taken..].first_chunk().map_or(0, |it| u32::from_le_bytes(*it) as usize)
    }

    pub fn next_channel(&self) -> Option<u16> {
        self.buffer.get(self.taken + HEADER_BYTES..)?.first_chunk().copied().map(u16::from_le_bytes)
    }

    /// Whether [`Self::next`] would give a frame or an error.
    pub fn is_decided(&self, limit: usize) -> bool {
        let length = self.next_bytes();
        length > limit || self.buffer.len() - self.taken >= HEADER_BYTES + length
    }

    /// The buffer that newly arrived bytes are to be appended to.
    pub fn make_room(&mut self, kept_bytes: usize) -> &mut Vec<u8> {
        self.buffer.drain(..std::mem::take(&mut self.taken));
        if self.next_bytes() <= kept_bytes {
            self.buffer.shrink_to(kept_bytes);
        }
        &mut self.buffer
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use twinrun_proto::limits::FRAME_BYTES;

    use super::*;

    /// Feeds `bytes` in pieces, and returns the frames, or `None` if the stream was refused.
    fn deframe(bytes: &[u8], piece: usize) -> Option<Vec<Vec<u8>>> {
        let (mut deframer, mut frames) = (Deframer::default(), Vec::new());
        for piece in bytes.chunks(piece) {
            deframer.make_room(KEPT_BYTES).extend_from_slice(piece);
            assert!(deframer.buffer.capacity() <= 2 * bytes.len().max(4));
            while let Some(frame) = deframer.next(FRAME_BYTES).ok()? {
                frames.push(frame.to_vec());
            }
        }
        Some(frames)
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            rng_seed: prop::test_runner::RngSeed::Fixed(1),
            ..ProptestConfig::default()
        })]

        #[test]
        fn messages_survive_any_split(messages: Vec<String>, piece in 1..200usize) {
            let mut bytes = Vec::new();
            messages.iter().for_each(|message| append(message, FRAME_BYTES, &mut bytes).unwrap());
            let frames = deframe(&bytes, piece).unwrap();
            let decoded: Vec<String> = frames.iter().map(|it| codec::decode(it).unwrap()).collect();
            prop_assert_eq!(decoded, messages);
        }

        #[test]
        fn a_claimed_length_allocates_nothing(length: u32, shift in 0..32, tail: Vec<u8>) {
            let length: u32 = length >> shift;
            let frames = deframe(&[&length.to_le_bytes(), &tail[..]].concat(), 7);
            prop_assert!(length as usize <= FRAME_BYTES || frames.is_none());
        }
    }
}
