//! The rows that say how much of the past is kept.

use serde::{Deserialize, Serialize};
use twinrun_proto::commits::FeedPosition;
use twinrun_proto::disk::Table;
use twinrun_proto::{Entity, Seal, ShardId, Timestamp};

use super::history::Position;
use super::key::{Key, RawKey, beside_pages};

#[derive(Serialize)]
pub struct RetentionKey;

/// Its row is a time. Declines and failures from before it no longer give their text.
#[derive(Serialize)]
pub struct ReplyHorizonKey;

/// By the shard that wrote the pages, which is this one or one that it split off.
#[derive(Serialize)]
pub struct KeptPagesKey(pub ShardId);

/// How far retention has come through one shard's pages.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct KeptPages {
    pub dropped: Option<DroppedPages>,
    /// The replies of the commits on all pages before this one are dropped.
    pub replies_from: u64,
    /// The first page that is not counted in `bytes`.
    pub measured_to: u64,
    pub bytes: u64,
}

/// What a reader of the feed still needs of the pages that are gone.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct DroppedPages {
    /// The place just after their last commit, and its mark. A reader who stands there has missed nothing.
    pub end: FeedPosition,
    pub end_mark: Seal,
    pub last_page: Seal,
    /// The latest time of any of their commits.
    pub latest: Timestamp,
}

impl KeptPages {
    pub fn first(&self) -> u64 {
        self.dropped.map_or(0, |dropped| dropped.end.page + 1)
    }
}

/// Its row is the version that last deleted the entity. Replies from before that are not given.
pub struct DeletionKey<'a>(pub &'a Entity);

impl Key for DeletionKey<'_> {
    type Row = u64;
    const TABLE: Table = Table::History;

    fn raw(&self) -> RawKey {
        beside_pages(b'd', self.0)
    }
}

/// Sorts by the time of the deletion.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ErasureKey {
    #[serde(with = "postcard::fixint::be")]
    pub deleted_at: u64,
    pub entity: Entity,
    pub version: u64,
}

/// A deleted entity's commits that are yet to be erased from this shard's pages.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Erasure {
    pub key: ErasureKey,
    /// The newest of them.
    pub next: Position,
    /// The last other shard that was told to erase its own copy of the pages.
    pub told: Option<ShardId>,
}
