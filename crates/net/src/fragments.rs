//! Cuts a large frame into fragments, between which other channels' frames can go, and joins them again.
//!
//! A fragment is a frame on a channel of its own. It holds the channel of the frame that was cut, and
//! then that frame's next bytes, header included.

use std::collections::HashMap;

use crate::LinkError;
use crate::frame::{self, Deframer};

/// No message may be sent on it.
pub const FRAGMENT_CHANNEL: u16 = u16::MAX;
const FRAGMENT_BYTES: usize = 16 << 10;

/// A small frame stays as it is.
pub(crate) fn cut(channel: u16, frame: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    frame.chunks(FRAGMENT_BYTES).map(move |part| {
        if part.len() == frame.len() {
            return frame.to_vec();
        }
        let channels = [FRAGMENT_CHANNEL, channel].map(u16::to_le_bytes);
        let length = (size_of_val(&channels) + part.len()) as u32;
        [&length.to_le_bytes(), channels.as_flattened(), part].concat()
    })
}

#[derive(Default)]
pub(crate) struct Joiner {
    /// By channel: the frame of which a part has come.
    partial: HashMap<u16, Deframer>,
    joined: Deframer,
}

impl Joiner {
    /// The next whole frame that has arrived, in one piece or in several.
    pub fn next<'a>(
        &'a mut self,
        arrived: &'a mut Deframer,
        limit: usize,
    ) -> Result<Option<&'a [u8]>, LinkError> {
        while arrived.next_channel() == Some(FRAGMENT_CHANNEL) {
            let Some(fragment) = arrived.next(limit)? else { return Ok(None) };
            let (channel, part) = frame::open(frame::open(fragment)?.1)?;
            let partial = self.partial.entry(channel).or_default();
            partial.make_room(limit).extend_from_slice(part);
            if partial.is_decided(limit) {
                self.joined = self.partial.remove(&channel).unwrap_or_default();
                return self.joined.next(limit);
            }
        }
        arrived.next(limit)
    }
}

#[test]
fn frames_whose_fragments_alternate_are_joined_and_one_that_is_too_large_is_refused() {
    let bodies = [(1_u16, 40_000), (2, 20_000), (3, 10)].map(|(channel, size)| {
        channel
            .to_le_bytes()
            .into_iter()
            .chain((0..size).map(|it| (it % 251) as u8))
            .collect::<Vec<_>>()
    });
    let mut parts = Vec::new();
    for (channel, body) in (1..).zip(&bodies) {
        let mut frame = Vec::new();
        frame::append_with(|to| to.extend(body), usize::MAX, &mut frame).unwrap();
        parts.extend(cut(channel, &frame).enumerate());
    }
    parts.sort_by_key(|(nth, _)| *nth);
    let join = |limit| {
        let (mut joiner, mut arrived, mut frames) =
            (Joiner::default(), Deframer::default(), Vec::new());
        for piece in parts.iter().flat_map(|(_, part)| part.chunks(5)) {
            arrived.make_room(limit).extend_from_slice(piece);
            while let Some(frame) = joiner.next(&mut arrived, limit).ok()? {
                frames.insert(0, frame.to_vec());
            }
        }
        Some(frames)
    };
    assert!(join(50_000).is_some_and(|frames| frames == bodies));
    assert!(join(30_000).is_none());
}
