//! What an injected fault does to a copy's values.
//!
//! No comparison can catch two machines that make the very same mistake. A ledger's state has about
//! a hundred bits, so single flips on every worker would often coincide. The damage is therefore a
//! burst of bits, chosen by the fault's dice.

use std::ops::Range;

use bytes::Bytes;
use twinrun_proto::fault::{Hit, Pattern};

pub(crate) struct Damage(pub Hit);

impl Damage {
    /// Changes one number where there is one, so that the text still decodes and the error spreads
    /// as a real one would.
    pub fn json(&self, text: &[u8]) -> Bytes {
        let numbers = integers(text);
        if numbers.is_empty() || self.0.pattern == Pattern::Zero {
            return self.bytes(text);
        }
        let (span, value) = &numbers[(self.0.dice >> 48) as usize % numbers.len()];
        let flipped = value ^ (self.0.dice & ((1 << 48) - 1)).max(1);
        [&text[..span.start], flipped.to_string().as_bytes(), &text[span.end..]].concat().into()
    }

    pub fn bytes(&self, bytes: &[u8]) -> Bytes {
        if bytes.is_empty() || self.0.pattern == Pattern::Zero {
            return self.0.corrupt(bytes);
        }
        // Nodes whose masks differ must differ in what they do to a text of one byte too.
        let mut burst = self.0.dice.to_le_bytes();
        burst[0] = burst[0].max(1);
        let mut damaged = bytes.to_vec();
        let start = (self.0.dice >> 48) as usize % (bytes.len().saturating_sub(burst.len()) + 1);
        damaged[start..].iter_mut().zip(burst).for_each(|(byte, bits)| *byte ^= bits);
        damaged.into()
    }
}

/// The unsigned integers that directly follow a key in canonical JSON.
fn integers(text: &[u8]) -> Vec<(Range<usize>, u64)> {
    let after_keys = text.windows(2).enumerate().filter(|(_, pair)| pair == b"\":");
    let integer = |start: usize| {
        let end = start + text[start..].iter().take_while(|byte| byte.is_ascii_digit()).count();
        Some((start..end, str::from_utf8(&text[start..end]).ok()?.parse().ok()?))
    };
    after_keys.filter_map(|(at, _)| integer(at + 2)).collect()
}

#[test]
fn no_two_masks_damage_one_byte_alike() {
    let hit = |dice| Damage(Hit { ms: 0, pattern: Pattern::Mask, dice });
    let damaged = std::collections::BTreeSet::from_iter((1..=255).map(|it| hit(it).json(b"1")));
    assert_eq!(damaged.len(), 255);
}
