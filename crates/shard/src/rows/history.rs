//! The pages of the [history](crate::history), and the links to them.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use twinrun_proto::ShardId;
use twinrun_proto::commits::Span;

/// How many pages share a row of the index by time.
pub const BLOCK_PAGES: u64 = 32;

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

    /// The key of its block's row in the index by time. It is one byte longer than any page's.
    pub(crate) fn block_key(self) -> Vec<u8> {
        [&Self { number: self.number / BLOCK_PAGES, ..self }.key()[..], b"t"].concat()
    }

    /// Its own key, and its block's if it is the last of that. Those rows are dropped together.
    pub(crate) fn row_keys(self) -> impl Iterator<Item = Vec<u8>> {
        let ends_block = (self.number + 1).is_multiple_of(BLOCK_PAGES);
        [self.key().into()].into_iter().chain(ends_block.then(|| self.block_key()))
    }

    /// The page among whose [`row_keys`](Self::row_keys) this is.
    pub(crate) fn of_row(key: &[u8]) -> Option<Self> {
        Self::of_key(key).or_else(|| {
            let Self { shard, number: block } = Self::of_key(key.strip_suffix(b"t")?)?;
            Some(Self { shard, number: block.checked_mul(BLOCK_PAGES)? + (BLOCK_PAGES - 1) })
        })
    }

    pub(crate) fn of_key(key: &[u8]) -> Option<Self> {
        let (shard, number) = key.split_first_chunk()?;
        let number = u64::from_be_bytes(number.try_into().ok()?);
        Some(Self { shard: ShardId(u16::from_be_bytes(*shard)), number })
    }
}

#[derive(Serialize)]
pub struct ExtentKey(pub ShardId);

/// A span's origin and end, so that the first key after a page's is that of its span.
#[derive(Serialize)]
pub struct SpanKey([u8; 10]);

impl SpanKey {
    pub fn ending_at(shard: ShardId, number: u64) -> Self {
        Self(PageId { shard, number }.key())
    }

    pub fn of(span: &Span) -> Self {
        Self::ending_at(span.origin, span.end)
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
