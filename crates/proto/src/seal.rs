//! Hashes that travel with values.

use std::fmt;
use std::ops::{Add, Sub};

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;
use xxhash_rust::xxh3::xxh3_64;

use crate::codec::{encode_into, with_encoded, with_written};

/// Two libraries compute the same XXH3. One is quicker up to this length. The other takes nearly half
/// as many instructions beyond it, where it uses the widest vectors that the processor has.
const SHORT_BYTES: usize = 128;

/// A hash that travels with a value from the machines that made it to the machines that use it.
///
/// Seals guard against accidents, not adversaries: TLS keeps those out. A seal is only ever
/// compared with the one other seal that it should equal, so a corruption passes one time in 2^64
/// and the birthday bound does not apply.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Seal(#[serde(with = "crate::word")] pub u64);

impl Seal {
    /// The seal of a value's encoding. Pass a tuple to seal several values together.
    pub fn of(value: &impl Serialize) -> Self {
        with_encoded(value, Self::of_bytes)
    }

    #[inline]
    pub fn of_bytes(bytes: &[u8]) -> Self {
        if bytes.len() <= SHORT_BYTES { Self(xxh3_64(bytes)) } else { Self::of_long(bytes) }
    }

    #[inline(never)]
    fn of_long(bytes: &[u8]) -> Self {
        Self(XxHash3_64::oneshot(bytes))
    }

    /// The seal of an encoding whose pieces lie apart.
    #[inline]
    pub fn of_pieces<const N: usize>(pieces: [&[u8]; N]) -> Self {
        let join = |whole: &mut Vec<u8>| pieces.iter().for_each(|it| whole.extend_from_slice(it));
        with_written(join, Self::of_bytes)
    }

    /// Folds `next` into a running digest. Order matters.
    #[must_use]
    #[inline]
    pub fn then(self, next: Seal) -> Self {
        Self::of_words([self.0, next.0])
    }

    /// Quicker than [`Seal::of`], as the length is known when it is compiled.
    #[inline]
    pub fn of_words<const N: usize>(words: [u64; N]) -> Self {
        Self(xxh3_64(words.map(u64::to_le_bytes).as_flattened()))
    }
}

/// Wraps round. A sum of seals stands for a set of values, whatever their order.
impl Add for Seal {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0.wrapping_add(other.0))
    }
}

impl Sub for Seal {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0.wrapping_sub(other.0))
    }
}

impl fmt::Debug for Seal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// A value with a seal of its own, for one that no proof or attestation covers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sealed<T>(T, Seal);

impl<T: Serialize> Sealed<T> {
    pub fn new(value: T) -> Self {
        let seal = Seal::of(&value);
        Self(value, seal)
    }

    /// Takes the seal from the original. If that is then found intact, so is a copy that opens.
    pub fn copy_of(value: &T) -> Self
    where
        T: Clone,
    {
        Self(value.clone(), Seal::of(value))
    }

    /// `None` if it was damaged on its way.
    pub fn open(self) -> Option<T> {
        (Seal::of(&self.0) == self.1).then_some(self.0)
    }
}

/// A 128-bit name for a value, which nobody can make collide with another's.
pub(crate) fn unique(value: &impl Serialize) -> [u8; 16] {
    unique_of_written(|out| encode_into(value, out))
}

/// The same, for the value whose encoding `write` appends.
#[inline]
pub(crate) fn unique_of_written(write: impl FnOnce(&mut Vec<u8>)) -> [u8; 16] {
    let hash = with_written(write, blake3::hash);
    *hash.as_bytes().first_chunk().expect("a BLAKE3 hash has 32 bytes")
}

#[test]
fn both_libraries_give_the_same_seal_at_every_length() {
    let noise: Vec<u8> = (0..400).flat_map(|n| Seal::of_words([n]).0.to_le_bytes()).collect();
    for bytes in (0..3000).map(|length| &noise[length % 7..][..length]) {
        assert_eq!(Seal::of_bytes(bytes).0, xxh3_64(bytes));
    }
}
