//! A long row of bits, in chunks of one size.
//!
//! A keeper keeps the memory that it frees. One large block after another, each a little longer
//! than the last, would leave holes that nothing fits. A freed chunk fits the next one exactly.

use serde::{Deserialize, Serialize};
use twinrun_proto::prefetch;

const CHUNK_WORDS: usize = if cfg!(test) { 4 } else { 8192 };

#[derive(Default, Serialize, Deserialize)]
pub struct Bits {
    chunks: Vec<Box<[u64]>>,
}

impl Bits {
    /// The word that holds the bit at `position`.
    #[inline]
    pub fn word_at(&self, position: u64) -> u64 {
        *self.word_with(position)
    }

    #[inline]
    pub fn prefetch(&self, position: u64) {
        prefetch(self.word_with(position));
    }

    #[inline]
    fn word_with(&self, position: u64) -> &u64 {
        let word = (position / 64) as usize;
        &self.chunks[word / CHUNK_WORDS][word % CHUNK_WORDS]
    }

    /// The 64 bits from `position`, lowest first. Zeros follow the last bit that was written.
    #[inline]
    pub fn window(&self, position: u64) -> u64 {
        let pair =
            u128::from(self.word_at(position + 64)) << 64 | u128::from(self.word_at(position));
        (pair >> (position % 64)) as u64
    }

    #[cfg(test)]
    pub fn words(&self) -> impl Iterator<Item = u64> {
        self.chunks.iter().flatten().copied()
    }
}

#[derive(Default)]
pub struct BitWriter {
    full: Bits,
    chunk: Vec<u64>,
    word: u64,
    /// How many bits of `word` are written. Always under 64.
    used: u32,
}

impl BitWriter {
    /// `value` must fit in `width` bits, which is under 64.
    #[inline]
    pub fn push(&mut self, value: u64, width: u32) {
        self.word |= value << self.used;
        self.used += width;
        if self.used >= 64 {
            self.used -= 64;
            self.end_word();
            self.word = value >> (width - self.used);
        }
    }

    /// Appends `zeros` zeros and then a one.
    #[inline]
    pub fn push_unary(&mut self, mut zeros: u64) {
        while zeros >= 32 {
            self.push(0, 32);
            zeros -= 32;
        }
        self.push(1 << zeros, zeros as u32 + 1);
    }

    fn end_word(&mut self) {
        self.chunk.push(std::mem::take(&mut self.word));
        if self.chunk.len() == CHUNK_WORDS {
            let chunk = std::mem::replace(&mut self.chunk, Vec::with_capacity(CHUNK_WORDS));
            self.full.chunks.push(chunk.into());
        }
    }

    pub fn finish(mut self) -> Bits {
        // The second word lets a window start at the very end.
        self.end_word();
        self.end_word();
        self.full.chunks.push(self.chunk[..].into());
        self.full
    }
}
