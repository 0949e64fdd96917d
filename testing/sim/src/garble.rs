//! Turns a real message into a wrong one that still decodes, which gets past the parser and into
//! the logic behind it.

use rand::Rng;
use twinrun_proto::codec;

use crate::Dice;
use crate::network::Message;

const TRIES: usize = 20;
/// The largest number, as the codec writes it.
const HUGE: [u8; 10] = [0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01];

pub(crate) fn garble(message: Message, dice: &mut Dice) -> Message {
    let bytes = codec::encode(&message);
    (0..TRIES)
        .find_map(|_| Some(postcard::take_from_bytes(&mutate(&bytes, dice)).ok()?.0))
        .unwrap_or(message)
}

/// Flips one bit.
pub(crate) fn scribble(message: Message, dice: &mut Dice) -> Message {
    let mut bytes = codec::encode(&message).to_vec();
    let bit = dice.random_range(8..8 * bytes.len());
    bytes[bit / 8] ^= 1 << (bit % 8);
    tracing::debug!(bit, sound = ?message, "fault: a bit flips in a message");
    codec::decode(&bytes).unwrap_or(message)
}

/// Leaves the first byte alone: it says which kind of link the message is on.
pub(crate) fn mutate(bytes: &[u8], dice: &mut Dice) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for _ in 0..dice.random_range(1..4) {
        // Counters and tags are near the front, and opaque bytes further back.
        let reach = if dice.random() { bytes.len().min(24) } else { bytes.len() };
        let at = dice.random_range(1..reach.max(2)).min(bytes.len() - 1);
        match dice.random_range(0..7) {
            0 => bytes[at] ^= 1 << dice.random_range(0..8),
            1 => bytes[at] = dice.random_range(0..4),
            2 => bytes[at] = bytes[at].wrapping_add(1),
            3 => bytes[at] = bytes[at].wrapping_sub(1),
            4 => drop(bytes.splice(at..=at, HUGE)),
            5 => drop(bytes.splice(at..=at, HUGE[5..9].iter().copied().chain([0x0f]))),
            _ => drop(bytes.splice(at..=at, (0..64).map(|_| dice.random_range(0..8)))),
        }
    }
    bytes
}
