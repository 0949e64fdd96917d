//! The Bloom filter that an ID run of format 1 has. It answers from one cache line.

use std::hint::black_box;

use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
#[repr(align(64))]
struct Line([u64; 8]);

/// A hash's top bits choose its line.
#[derive(Serialize, Deserialize)]
pub struct Filter {
    lines: Box<[Line]>,
}

impl Filter {
    #[inline]
    pub fn may_hold(&self, hash: u64) -> bool {
        let line = &self.lines[self.line(hash)];
        line.0.iter().zip(bits(hash)).fold(0, |missing, (word, bit)| missing | (bit & !word)) == 0
    }

    pub fn warm(&self, hashes: &[u64]) {
        for &hash in hashes {
            black_box(self.lines[self.line(hash)].0[0]);
        }
    }

    fn line(&self, hash: u64) -> usize {
        ((u128::from(hash) * self.lines.len() as u128) >> 64) as usize
    }
}

/// One bit for each word of a line. Multiplying spreads the low bits, which did not choose it.
#[inline]
fn bits(hash: u64) -> [u64; 8] {
    let mixed = hash.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    std::array::from_fn(|word| 1 << ((mixed >> (16 + 6 * word)) & 63))
}
