//! What an archiver and the shards say to each other.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::admin::CutId;
use crate::disk::{LogId, Row};
use crate::{NodeId, Seal, Sealed, Timestamp};

/// A leader withdraws a claim that it has held for this long, and makes none this long after it last
/// heard of a cut. It leaves a worker some of the claim's [lifetime](crate::effect::claim_lifetime).
pub const LONGEST_CLAIM_HOLD: Duration = Duration::from_secs(10);
/// It leaves some of the [`CUT_ALLOWANCE`] for the upload.
pub const LONGEST_CUT_PERIOD: Duration = Duration::from_secs(3);
/// An inline effect waits this much longer than its timeout to be sent, if it needs a cut first.
pub const CUT_ALLOWANCE: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ArchiveAsk {
    /// For the shard's leader. Takes the cut, unless it is taken. Answered with `Outline`.
    Outline(CutId),
    /// For any replica: the first entries of this stretch of the log, or `NotFound`. Without `after`,
    /// the stretch begins after the charter of a split's child. A replica whose entry at that index is not
    /// `after`, with the seal `after_seal`, refuses. `lineage` is the [outline's](Outline::lineage).
    Log { after: Option<LogId>, after_seal: Option<Seal>, through: LogId, lineage: Bytes },
    /// For every replica.
    Stored(Archived),
    /// For any replica. Answered with the span's `Rows`, which are `None` while it reads them.
    Span(crate::commits::Span),
    /// For every replica of a shard that [waits](ArchiveWait) for this.
    End(Box<Sealed<ArchiveEnd>>),
}

/// What a keeper has just read of one shard in the archive's last cut.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArchiveEnd {
    /// The archive that the place was found to be. `None` if the keeper's view names none.
    pub archive_id: Option<u32>,
    /// `None` if there is no cut, or the shard is younger.
    pub log: Option<ArchivedLog>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArchivedLog {
    pub last: LogId,
    pub last_seal: Option<Seal>,
    /// The encoded lineage of the log up to that entry.
    pub lineage: Bytes,
}

/// Why a shard does not serve after a cold start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ArchiveWait {
    /// No keeper has read the archive's last cut yet.
    Unread,
    /// Its log lacks commits of that cut.
    Forgotten,
}

/// How much of one shard's log the archive has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Archived {
    pub through: LogId,
    /// The time of the last whole cut, unless it has no base to be restored from.
    pub restorable_to: Option<Timestamp>,
    /// Whether the cluster has forgotten commits that the archive has, so that only a restore releases effects.
    pub needs_restore: bool,
    /// Whether the next base has long been due.
    pub is_base_late: bool,
    /// A shard has logged it. While one shard is down, nothing else tells an idle one that cuts still come.
    pub cut: Option<CutMark>,
    pub size: RestoreSize,
    /// Whether the bucket keeps what is deleted from it.
    pub keeps_versions: bool,
}

/// What a restore of one cut must read, which is what its time depends on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreSize {
    pub base_bytes: u64,
    pub log_bytes: u64,
    /// The next base is begun once the log has passed this.
    pub next_base_at_log_bytes: u64,
}

impl Archived {
    /// Whether this news has been overtaken. Later news may take back what can be restored.
    pub fn precedes(self, other: Self) -> bool {
        let is_earlier = |(own, other): (CutMark, CutMark)| {
            own.archive_id == other.archive_id && own.number < other.number
        };
        self.through < other.through || self.cut.zip(other.cut).is_some_and(is_earlier)
    }
}

/// A cut that can be restored, as one replica knows it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Restorable {
    pub to: Timestamp,
    /// By the replica's monotonic clock, as all wall clocks may since have been set back.
    pub known_for: Duration,
    pub size: RestoreSize,
    pub keeps_versions: bool,
}

/// Names one cut of one archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CutMark {
    pub archive_id: u32,
    pub number: u64,
    /// Two copies of an archive can each be given a cut with the same number.
    pub id: CutId,
}

/// About the last cut that a shard has logged. It is answered with `LastCut`, as that is afterwards.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum LastCutAsk {
    Read,
    /// Does nothing unless the shard has `old`.
    Replace {
        old: Option<CutMark>,
        new: Option<CutMark>,
    },
}

/// One shard's part of a cut, with just enough of its rows to tell whether the parts fit together.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outline {
    pub leader: NodeId,
    /// `None` unless two machines bear it out.
    pub at: Option<Timestamp>,
    pub head: Bytes,
    /// The encoded lineage of the log up to that head.
    pub lineage: Bytes,
    pub rows: Vec<Row>,
    pub last_cut: Option<CutMark>,
    /// The last cut that this replica was told of, whichever shard logged it.
    pub announced_cut: Option<CutMark>,
}
