//! Where a shard's history is: on its disks, in the archive, or nowhere any more.
//!
//! A shard holds the pages that it has written, and those that its ancestors wrote before it split
//! off. The shard that wrote a page is its *origin*. Each origin's pages are divided into spans, which
//! leave the disks oldest first.

use serde::{Deserialize, Serialize};

use super::{FeedAsk, FeedPosition, HistoryAsk};
use crate::slots::SlotRange;
use crate::{Seal, ShardId, TimelineId, Timestamp};

/// The pages of one origin from `first` up to, and without, `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub origin: ShardId,
    pub first: u64,
    pub end: u64,
    /// The time of the origin's latest commit before `end`.
    pub newest: Timestamp,
    /// The `newest` of the first span that was merged into this one.
    pub oldest: Timestamp,
    /// How many times its commits have been merged, which sorts them by entity.
    pub level: u8,
    /// At level 0, what its rows add to the shard's sum. Above, the seal of its index in the archive.
    pub seal: Seal,
    /// The seal of the page before `first`, which a feed's cursor needs. Set once the span is archived.
    pub page_before: Seal,
    /// The timeline in whose folder of the archive it is. `None` while it is on the keepers' disks.
    pub archived_by: Option<TimelineId>,
}

/// What a shard has of one origin's pages. The four numbers of pages never fall, and are in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub origin: ShardId,
    /// Earlier pages have expired.
    pub kept_from: u64,
    /// Earlier pages are out of the shard's sum, and each store drops them when it likes.
    pub local_from: u64,
    /// Earlier pages are in spans. The *open span* begins here.
    pub open_from: u64,
    /// The open span ends here. Later pages are an earlier release's, or came from a split's parent.
    pub counted: u64,
    /// The time of the latest commit before `kept_from`,
    pub newest_expired: Timestamp,
    /// before `local_from`,
    pub newest_dropped: Timestamp,
    /// and before `open_from`.
    pub newest_closed: Timestamp,
    /// The seal of the page before `local_from`.
    pub last_dropped: Seal,
    /// What the open span's rows add to the shard's sum.
    pub open_sum: Seal,
    pub open_bytes: u64,
    pub opened_at: Timestamp,
}

/// For up to `limit` spans of one origin, from the one that has this page or else follows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpansAsk {
    pub origin: ShardId,
    pub page: u64,
    pub limit: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpanList {
    pub asked: SpansAsk,
    pub spans: Vec<Span>,
    /// Of the shard's ancestors and itself, oldest first. It is empty during a split.
    pub extents: Vec<Extent>,
}

/// A keeper's word that it has written history to the archive, and that another has read it back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Relocation {
    Archived { span: Span, timeline: TimelineId },
    Merged { parts: Vec<Span>, index: Seal, timeline: TimelineId },
}

/// A question that any keeper's process answers from the archive. A shard gives one of the first two
/// in place of an answer that its disks no longer have.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ColdAsk {
    /// Every commit after `version`, which is on this page, is too late.
    History { asked: HistoryAsk, shard: ShardId, version: u64, origin: ShardId, page: u64 },
    /// `span` has the page of `start`, before which there is nothing that the scan wants.
    Scan { span: Span, start: FeedPosition, scan: Scan },
    /// Answered with `Done` if the keeper finds this span intact.
    Check(Span),
    /// Answered with `Rows`: a piece of the span's encoded rows or index. Only the last one is not full.
    Content { span: Span, offset: u64 },
}

impl ColdAsk {
    pub const PIECE_BYTES: usize = 128 << 10;
}

/// A question that reads one shard's own pages in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scan {
    Feed { asked: FeedAsk, owned: Option<SlotRange> },
    PartsOfCalls { since: Timestamp },
    FeedBesideUndone { asked: FeedAsk, owned: Option<SlotRange>, undone: Vec<super::Undone> },
}

impl Scan {
    /// It may skip the spans whose commits are all before this time.
    pub fn wants_since(&self) -> Timestamp {
        match self {
            Self::Feed { asked, .. } | Self::FeedBesideUndone { asked, .. }
                if asked.from == FeedPosition::START =>
            {
                asked.filter.since
            }
            // Any other place needs its own page, for its mark.
            Self::Feed { .. } | Self::FeedBesideUndone { .. } => Timestamp::default(),
            Self::PartsOfCalls { since } => *since,
        }
    }
}

impl Span {
    /// The span that takes the place of consecutive ones. `None` if there are none.
    pub fn merged(parts: &[Self], index: Seal, timeline: TimelineId) -> Option<Self> {
        let (first, Self { end, newest, .. }) = (parts.first()?, *parts.last()?);
        let (level, archived_by) = (first.level.checked_add(1)?, Some(timeline));
        Some(Self { end, newest, level, seal: index, archived_by, ..*first })
    }
}

impl Extent {
    /// Of an origin of which no page has been counted.
    pub fn new(origin: ShardId) -> Self {
        let (kept_from, local_from, open_from, counted, open_bytes) = Default::default();
        let (newest_expired, newest_dropped, newest_closed, opened_at) = Default::default();
        Self {
            origin,
            kept_from,
            local_from,
            open_from,
            counted,
            newest_expired,
            newest_dropped,
            newest_closed,
            last_dropped: Seal::default(),
            open_sum: Seal::default(),
            open_bytes,
            opened_at,
        }
    }
}
