//! The pages of the [history](crate::history), and the links to them.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use twinrun_proto::ShardId;

/// A shard that splits off inherits pages, so a page is named by the shard that wrote it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PageId {
    pub shard: ShardId,
    /// Counts that shard's pages from 0.
    pub number: u64,
}

impl PageId {
    pub(crate) fn key(self) -> [u8; 10] {
        let mut key = [0; 10];
        key[..2].copy_from_slice(&self.shard.0.to_be_bytes());
        key[2..].copy_from_slice(&self.number.to_be_bytes());
        key
    }

    pub(crate) fn of_key(key: &[u8]) -> Option<Self> {
        let (shard, number) = key.split_first_chunk()?;
        let number = u64::from_be_bytes(number.try_into().ok()?);
        Some(Self { shard: ShardId(u16::from_be_bytes(*shard)), number })
    }
}

/// Where an entity's earlier commits are. Link `k` is the page of the latest one whose version is a
/// multiple of 32^k. The list ends early if that commit is older than the history.
pub type Links = SmallVec<[PageId; 4]>;

/// The page that is being filled. It is a row of the book until it is full.
#[derive(Serialize, Deserialize)]
pub struct OpenPage {
    pub(crate) id: PageId,
    #[serde(serialize_with = "as_bytes", deserialize_with = "from_bytes")]
    pub(crate) commits: Vec<u8>,
}

/// Serde would write it a byte at a time.
fn as_bytes<S: Serializer>(commits: &[u8], to: S) -> Result<S::Ok, S::Error> {
    to.serialize_bytes(commits)
}

fn from_bytes<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<u8>, D::Error> {
    Deserialize::deserialize(from).map(<[u8]>::to_vec)
}
