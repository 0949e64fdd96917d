//! The verdicts of one proof, and their encoding.
//!
//! Two are written one after the other, as every release has stored them. Any other number is written
//! after a keeper's ID of zero, which no node has, and a byte that counts them.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Verdict;
use crate::{NodeId, Quorum, Seal};

const MOST: usize = Quorum::of(Quorum::MOST_SEATS).verdicts();
const COUNT_FOLLOWS: NodeId = NodeId(0);

/// The keepers lie apart from the seals, as a [`Verdict`] is a quarter padding.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Verdicts {
    count: usize,
    keepers: [NodeId; MOST],
    seals: [Seal; MOST],
}

impl Verdicts {
    const NONE: Self = Self { count: 0, keepers: [NodeId(0); MOST], seals: [Seal(0); MOST] };

    #[inline]
    pub fn keepers(&self) -> &[NodeId] {
        &self.keepers[..self.count]
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = Verdict> {
        self.keepers().iter().zip(&self.seals).map(|(&keeper, &seal)| Verdict { keeper, seal })
    }

    #[inline]
    fn push(&mut self, Verdict { keeper, seal }: Verdict) {
        (self.keepers[self.count], self.seals[self.count]) = (keeper, seal);
        self.count += 1;
    }
}

/// Panics if there are more than the largest membership needs.
impl FromIterator<Verdict> for Verdicts {
    fn from_iter<I: IntoIterator<Item = Verdict>>(all: I) -> Self {
        let mut verdicts = Self::NONE;
        all.into_iter().for_each(|verdict| verdicts.push(verdict));
        verdicts
    }
}

impl Serialize for Verdicts {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let is_counted = self.count != 2 || self.keepers[0] == COUNT_FOLLOWS;
        let mut parts = serializer.serialize_tuple(2 * (self.count + usize::from(is_counted)))?;
        if is_counted {
            parts.serialize_element(&COUNT_FOLLOWS)?;
            parts.serialize_element(&(self.count as u8))?;
        }
        for Verdict { keeper, seal } in self.iter() {
            parts.serialize_element(&keeper)?;
            parts.serialize_element(&seal)?;
        }
        parts.end()
    }
}

impl<'de> Deserialize<'de> for Verdicts {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2 * (MOST + 1), Parts)
    }
}

struct Parts;

impl<'de> Visitor<'de> for Parts {
    type Value = Verdicts;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "up to {MOST} verdicts")
    }

    #[inline]
    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Verdicts, A::Error> {
        let mut verdicts = Verdicts::NONE;
        let count = match next(&mut parts)? {
            COUNT_FOLLOWS => usize::from(next::<u8, _>(&mut parts)?),
            keeper => {
                verdicts.push(Verdict { keeper, seal: next(&mut parts)? });
                2
            }
        };
        if count > MOST {
            return Err(Error::invalid_length(count, &self));
        }
        while verdicts.count < count {
            verdicts.push(Verdict { keeper: next(&mut parts)?, seal: next(&mut parts)? });
        }
        Ok(verdicts)
    }
}

#[inline]
fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(parts: &mut A) -> Result<T, A::Error> {
    parts.next_element()?.ok_or_else(|| Error::custom("a proof ends before its last verdict"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::proof::{Place, Proof};
    use crate::{ShardId, codec};

    const PLACE: Place = Place { shard: ShardId(2), term: 3, index: 4 };
    const STATEMENT: Seal = Seal(5);

    #[test]
    fn two_verdicts_are_sealed_and_stored_as_the_releases_did() {
        let verdict = |keeper: u32| {
            let names = u64::from(keeper) << 32 | 2;
            (NodeId(keeper), Seal::of_words([STATEMENT.0, names, 3, 4, 0, 0]))
        };
        let stored =
            codec::encode(&(PLACE, (crate::TimelineId(0), Seal(0)), Seal(0), [7, 8].map(verdict)));
        let proof: Proof = codec::decode(&stored).unwrap();
        assert!(proof.proves(PLACE.shard, STATEMENT));
        assert_eq!(codec::encode(&proof), stored);
    }

    #[test]
    fn a_proof_of_any_size_is_read_back_and_shows_any_flip() {
        for proof in [
            Proof::of(PLACE, [0, 1].map(NodeId), STATEMENT),
            Proof::of(PLACE, [1, 2, 3].map(NodeId), STATEMENT),
            Proof::of(PLACE, [1, 2, 3, 4].map(NodeId), STATEMENT),
        ] {
            let encoded = codec::encode(&proof);
            assert!(proof.proves(PLACE.shard, STATEMENT));
            assert_eq!(codec::decode(&encoded), Ok(proof));
            for bit in 0..encoded.len() * 8 {
                let mut flipped = encoded.to_vec();
                flipped[bit / 8] ^= 1 << (bit % 8);
                let read = codec::decode::<Proof>(&flipped);
                assert!(!read.is_ok_and(|it| it.proves(PLACE.shard, STATEMENT)), "bit {bit}");
            }
        }
    }

    #[test]
    fn a_leader_cannot_make_do_with_fewer_verdicts_than_its_followers_sealed() {
        let whole = Proof::of(PLACE, [1, 2, 3].map(NodeId), STATEMENT);
        let own = Proof::of(PLACE, [1, 2].map(NodeId), STATEMENT).verdicts.iter().next().unwrap();
        let [first, second, _] = Vec::from_iter(whole.verdicts.iter()).try_into().unwrap();
        for verdicts in [&[][..], &[first, second], &[own, second], &[first, second, first]] {
            let proof = Proof { verdicts: verdicts.iter().copied().collect(), ..whole };
            assert!(!proof.proves(PLACE.shard, STATEMENT), "{verdicts:?}");
        }
        assert!(!Proof::of(PLACE, [NodeId(1)], STATEMENT).proves(PLACE.shard, STATEMENT));
    }
}
