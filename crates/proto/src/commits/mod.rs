//! Questions about past commits: one entity's history, and one shard's part of the change feed.
//!
//! They are logged, and each answer is sealed as its entry is applied, so two replicas agree on it.

mod cause;
mod partition;
pub mod protocol_4;
mod rerun;
mod spans;

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::cause::Cause;
pub use self::partition::{BadPartition, PartOfSlots, Partition};
pub use self::rerun::Rerun;
pub use self::spans::{ColdAsk, Extent, Relocation, Scan, Span, SpanList, SpansAsk};
use crate::names::check_identifier;
use crate::retention::Retention;
use crate::slots::SlotRange;
use crate::{Entity, Name, Seal, Timestamp};

/// How long a leader lets a reader wait for news before it says that there is none.
pub const WATCH_TIME: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PastAsk {
    History(HistoryAsk),
    Feed(FeedAsk),
    Spans(SpansAsk),
    /// For those of these entities that are deleted.
    Deleted(Vec<Entity>),
    /// For how old a deleted entity's commits must be to count as erased.
    Erasable,
}

impl PastAsk {
    pub const MOST_ENTITIES: usize = 256;

    /// A question goes into the log, so one that no client would make must not.
    pub fn is_bounded(&self) -> bool {
        match self {
            Self::History(ask) => ask.entity.check().is_ok(),
            Self::Feed(FeedAsk { filter: FeedFilter { entity_type, part, .. }, .. }) => {
                entity_type.as_ref().is_none_or(|it| check_identifier("type", it).is_ok())
                    && part.is_none_or(PartOfSlots::is_valid)
            }
            Self::Spans(_) | Self::Erasable => true,
            Self::Deleted(entities) => {
                entities.len() <= Self::MOST_ENTITIES
                    && entities.iter().all(|it| it.check().is_ok())
            }
        }
    }

    /// The answer may have fewer commits, although there are more.
    pub fn limit(&self) -> u32 {
        match self {
            Self::History(HistoryAsk { limit, .. }) | Self::Feed(FeedAsk { limit, .. }) => *limit,
            Self::Spans(ask) => ask.limit.into(),
            Self::Deleted(entities) => entities.len() as u32,
            Self::Erasable => 0,
        }
    }
}

/// For the entity's commits up to the version `through` and before the time `before`, newest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryAsk {
    pub entity: Entity,
    pub through: u64,
    pub before: Option<Timestamp>,
    pub limit: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryPart {
    pub asked: HistoryAsk,
    pub commits: Vec<PastCommit>,
    /// Given if no older commit is kept: the last version whose commit is not, or else 0.
    pub missing_through: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeletedEntities {
    pub asked: Vec<Entity>,
    pub deleted: Vec<Entity>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Erasable {
    /// As the shard has logged it.
    pub policy: Retention,
    /// The time up to which earlier policies had made commits erasable.
    pub already: Timestamp,
}

impl Erasable {
    /// The time of the latest commit that is erasable. A longer policy never sets it back.
    pub fn through(self, now: Timestamp) -> Timestamp {
        self.policy.erasable_at(now).max(self.already)
    }
}

/// For the commits that the shard itself has made, oldest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedAsk {
    pub from: FeedPosition,
    pub filter: FeedFilter,
    /// With 0, it asks only for the mark of `from`.
    pub limit: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedPart {
    pub asked: FeedAsk,
    /// A seal over the commits just before `from`, by which the reader knows them for those it read.
    pub from_mark: Seal,
    pub commits: Vec<PastCommit>,
    pub next: FeedPosition,
    pub next_mark: Seal,
    /// There is nothing at `next` yet.
    pub is_at_end: bool,
    /// The slots that the shard held when it answered.
    pub owned: Option<SlotRange>,
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct FeedPosition {
    pub page: u64,
    /// How many of the page's commits have been read.
    pub read: usize,
}

impl FeedPosition {
    pub const START: Self = Self { page: 0, read: 0 };
}

/// The commits that a recovered shard made to entities which a child had taken over without them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Undone {
    pub places: std::ops::Range<FeedPosition>,
    /// The slots whose commits stand, and how many shards the cluster was founded with.
    pub staying: (SlotRange, u16),
}

impl Undone {
    pub fn has(&self, place: FeedPosition, entity: &str) -> bool {
        let (staying, roots) = self.staying;
        self.places.contains(&place) && !staying.holds(&Entity::decoded(entity), roots)
    }
}

/// What a reader has seen of a shard that it has read to its end. A change in either is news.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FeedTip {
    pub end: FeedPosition,
    pub owned: Option<SlotRange>,
}

/// The default lets every commit through.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "StoredFilter", from = "StoredFilter")]
pub struct FeedFilter {
    pub entity_type: Option<Name>,
    pub since: Timestamp,
    #[serde(skip)]
    pub part: Option<PartOfSlots>,
}

/// The first two are how releases up to 0.6 encoded an `Option` of the type, and then the time.
#[derive(Serialize, Deserialize)]
enum StoredFilter {
    All(Timestamp),
    OfType(Name, Timestamp),
    InPart(Option<Name>, Timestamp, PartOfSlots),
}

impl From<FeedFilter> for StoredFilter {
    fn from(FeedFilter { entity_type, since, part }: FeedFilter) -> Self {
        match (entity_type, part) {
            (None, None) => Self::All(since),
            (Some(kind), None) => Self::OfType(kind, since),
            (kind, Some(part)) => Self::InPart(kind, since, part),
        }
    }
}

impl From<StoredFilter> for FeedFilter {
    fn from(stored: StoredFilter) -> Self {
        match stored {
            StoredFilter::All(since) => Self::since(since),
            StoredFilter::OfType(kind, since) => {
                Self { entity_type: Some(kind), since, part: None }
            }
            StoredFilter::InPart(entity_type, since, part) => {
                Self { entity_type, since, part: Some(part) }
            }
        }
    }
}

impl FeedFilter {
    /// No commit is this late, so a reader that wants nothing earlier is taken to each shard's end.
    pub const NOW: Timestamp = Timestamp(u64::MAX);

    pub fn since(time: Timestamp) -> Self {
        Self { since: time, ..Self::default() }
    }

    /// Whether a shard that has never had other slots than these can have made a commit that it wants.
    pub fn may_want(&self, slots: SlotRange) -> bool {
        self.part.is_none_or(|it| it.meets(slots))
    }

    pub fn lets_through(&self, entity: &str, at: Timestamp) -> bool {
        let is_of = |kind: &Name| entity.split('/').next() == Some(kind);
        at >= self.since
            && self.entity_type.as_ref().is_none_or(is_of)
            && self.part.is_none_or(|it| it.has(entity))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PastCommit {
    pub entity: Name,
    pub version: u64,
    pub at: Timestamp,
    pub handler: Name,
    /// A [`Cause`], as it is stored.
    pub cause: Option<Name>,
    /// A canonical JSON array, or empty.
    pub events: Bytes,
}

impl PastCommit {
    /// Leaves what an erasure leaves of a commit on the keepers' disks.
    pub fn erase(&mut self) {
        (self.cause, self.events) = (None, crate::deletion::ERASED.into());
    }
}
