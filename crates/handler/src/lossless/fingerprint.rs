//! A summary of 64 bits that needs no allocation.

use xxhash_rust::xxh3::xxh3_64;

use super::model::{Node, Place, Summary};

/// Equal values have equal fingerprints, whatever the order of their maps and sets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Fingerprint(u64);

impl Summary for Fingerprint {
    #[inline(always)]
    fn new(node: Node) -> Self {
        let wide = |value: u128| mix((value >> 64) as u64, value as u64);
        let (kind, content) = match node {
            Node::Bool(value) => (1, value.into()),
            Node::Unsigned { bits, value } => (2 | bits << 8, wide(value)),
            Node::Signed { bits, value } => (3 | bits << 8, wide(value.cast_unsigned())),
            Node::Float(value) => (4, value.to_bits()),
            Node::Text(text) => (5, xxh3_64(text.as_bytes())),
            Node::Bytes(bytes) => (6, xxh3_64(bytes)),
            Node::Unit => (7, 0),
            Node::None => (8, 0),
            Node::Some => (9, 0),
            Node::Skipped => (10, 0),
            Node::Sequence => (11, 0),
            Node::Tuple => (12, 0),
            Node::Map => (13, 0),
            Node::Struct(name) => (14, of_name(name)),
            Node::Variant { of, index, .. } => (15, mix(of_name(of), index.into())),
        };
        Self(mix(kind.into(), content))
    }

    #[inline(always)]
    fn add(&mut self, place: Place<Self>, Self(part): Self) {
        self.0 = match place {
            Place::Inside | Place::Position => mix(self.0, part),
            Place::Field(name) => mix(self.0 ^ of_name(name), part),
            // A sum does not depend on the order of its terms.
            Place::Element => self.0.wrapping_add(mix(0, part)),
            Place::Key(Self(key)) => self.0.wrapping_add(mix(key, part)),
        };
    }

    #[inline(always)]
    fn add_variant(&mut self, variant: u64) {
        self.0 = mix(self.0, variant);
    }
}

/// One-to-one in each argument, so a single changed number always changes the result.
#[inline(always)]
fn mix(state: u64, word: u64) -> u64 {
    const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
    let product =
        (state.wrapping_add(1).wrapping_mul(ODD).rotate_left(29) ^ word).wrapping_mul(ODD);
    product ^ (product >> 32)
}

/// Simple enough for the compiler to evaluate, as names are constants.
#[inline(always)]
fn of_name(name: &'static str) -> u64 {
    name.bytes().fold(0, |hash, byte| hash.wrapping_mul(257).wrapping_add(byte.into()))
}
