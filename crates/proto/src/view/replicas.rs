//! The keepers of one shard, and their encoding.
//!
//! Three are written one after the other, as every release has stored them. Any other number is written
//! as a list, after a keeper's ID of zero, which no node has.

use std::fmt;
use std::ops::{Deref, DerefMut};

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::NodeId;

/// How many keepers hold each shard, unless an operator has asked for five.
pub const REPLICAS: usize = 3;
const LIST_FOLLOWS: NodeId = NodeId(0);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Replicas {
    count: u8,
    keepers: [NodeId; Self::MOST],
}

impl Replicas {
    pub const MOST: usize = 5;
    /// An even number would bear no more faults than one fewer.
    pub const SIZES: [usize; 2] = [REPLICAS, Self::MOST];

    pub fn check_size(count: usize) -> Result<(), String> {
        Self::SIZES.contains(&count).then_some(()).ok_or_else(|| "replicas must be 3 or 5".into())
    }
}

impl Deref for Replicas {
    type Target = [NodeId];

    fn deref(&self) -> &[NodeId] {
        &self.keepers[..self.count.into()]
    }
}

impl DerefMut for Replicas {
    fn deref_mut(&mut self) -> &mut [NodeId] {
        &mut self.keepers[..self.count.into()]
    }
}

/// Panics if there are more than [`Replicas::MOST`].
impl FromIterator<NodeId> for Replicas {
    fn from_iter<I: IntoIterator<Item = NodeId>>(all: I) -> Self {
        let mut replicas = Self { count: 0, keepers: [NodeId(0); Self::MOST] };
        for keeper in all {
            replicas.keepers[usize::from(replicas.count)] = keeper;
            replicas.count += 1;
        }
        replicas
    }
}

impl IntoIterator for Replicas {
    type Item = NodeId;
    type IntoIter = std::iter::Take<std::array::IntoIter<NodeId, { Self::MOST }>>;

    fn into_iter(self) -> Self::IntoIter {
        self.keepers.into_iter().take(self.count.into())
    }
}

impl fmt::Debug for Replicas {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        (**self).fmt(f)
    }
}

impl Serialize for Replicas {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match **self {
            [first, second, third] if first != LIST_FOLLOWS => {
                [first, second, third].serialize(serializer)
            }
            _ => (LIST_FOLLOWS, &**self).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Replicas {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(REPLICAS, Parts)
    }
}

struct Parts;

impl<'de> Visitor<'de> for Parts {
    type Value = Replicas;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("three or five keepers")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Replicas, A::Error> {
        let keepers: Vec<NodeId> = match parts.next_element()? {
            Some(LIST_FOLLOWS) => parts.next_element()?.unwrap_or_default(),
            first => [first, parts.next_element()?, parts.next_element()?]
                .into_iter()
                .flatten()
                .collect(),
        };
        match Replicas::SIZES.contains(&keepers.len()) {
            true => Ok(keepers.into_iter().collect()),
            false => Err(Error::invalid_length(keepers.len(), &self)),
        }
    }
}

#[test]
fn three_are_stored_as_the_releases_did_and_only_the_two_sizes_are_read() {
    use crate::codec::{decode, encode};
    let nodes = |ids: &[u32]| ids.iter().copied().map(NodeId).collect::<Replicas>();
    assert_eq!(encode(&nodes(&[7, 8, 9])), encode(&[7, 8, 9].map(NodeId)));
    for replicas in [nodes(&[7, 8, 9]), nodes(&[0, 1, 2]), nodes(&[1, 2, 3, 4, 5])] {
        assert_eq!(decode(&encode(&replicas)), Ok(replicas));
    }
    for count in [0, 4, 6] {
        assert!(decode::<Replicas>(&encode(&(LIST_FOLLOWS, vec![NodeId(1); count]))).is_err());
    }
}
