//! The objects of one timeline, by their names in its folder.
//!
//! | Name | Content |
//! | --- | --- |
//! | `cuts/000000/001/234` | The [`Record`] with the number 1234 |
//! | `log/SHARD/FIRST-LAST-TERM-SEAL` | The entries of one [`Segment`] |
//! | `bases/CUT-ID/manifest` | A [`Base`] |
//! | `bases/CUT-ID/SHARD/ATTEMPT-PART` | A [`BasePart`]. Release 0.6 and earlier give no attempt |
//! | `bases/CUT-ID/copied/SHARD` | The [`CopiedShard`] of an attempt that has ended |
//! | `keepers/ID` | Nothing. That keeper reached this place before its first cut |
//! | `identity/ID` | Nothing. See [`identity`](crate::identity) |
//! | `endings/TIMELINE` | The last [`Cut`] of another timeline. See [`endings`](crate::endings) |
//! | `given-up` | The last cut before the archive was given up. See [`leaving`](crate::leaving) |
//! | `heartbeat` | A slow cut's number, and one that changes while its log is being uploaded |
//! | `oldest-cut` | The number of the first cut that has not expired, once any has |
//! | `history/` | See [`history`](crate::history) |
//!
//! Only the last four, and the notes of copied shards, are ever replaced. Names sort by age, and a cut needs nothing from before its
//! base, so old objects can be dropped by their names alone.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinrun_backup::Manifest;
use twinrun_keeper::image::Head;
use twinrun_proto::admin::CutId;
use twinrun_proto::archive::CutMark;
use twinrun_proto::disk::LogId;
use twinrun_proto::timeline::Beginning;
use twinrun_proto::{Extras, NodeId, Seal, ShardId, TimelineId, Timestamp};
use twinrun_replication::Lineage;

pub const CUTS: &str = "cuts";
pub const BASES: &str = "bases";
pub const MANIFEST: &str = "manifest";
pub const OLDEST_CUT: &str = "oldest-cut";
pub const KEEPERS: &str = "keepers";
pub const GIVEN_UP: &str = "given-up";
pub const HEARTBEAT: &str = "heartbeat";
/// How many records, or folders of them, share a folder. S3 lists that many in one answer.
pub const FAN_OUT: u64 = 1000;
pub const CUT_LEVELS: u32 = 3;
/// About the size of the largest object.
pub const OBJECT_BYTES: usize = 8 << 20;

pub fn identity_name(id: u32) -> String {
    format!("identity/{id}")
}

pub fn ending_name(id: TimelineId) -> String {
    format!("endings/{id}")
}

pub fn record_name(number: u64) -> String {
    let (folder, last) = (number / FAN_OUT, number % FAN_OUT);
    format!("{CUTS}/{:06}/{:03}/{last:03}", folder / FAN_OUT, folder % FAN_OUT)
}

/// Records are numbered from 1 without gaps, and the storage lets only one writer have each number.
#[derive(Clone, Serialize, Deserialize)]
pub enum Record {
    Cut(Cut),
    /// A restore has replaced the cluster. No record follows.
    Fence,
}

/// Heads that were found to fit together. It is written after the log up to them.
///
/// A *partial* cut has new heads only for the shards that answered, and the last whole cut's manifest.
/// It cannot be restored, but a restore lists its effects, so it releases them.
#[derive(Clone, Serialize, Deserialize)]
pub struct Cut {
    pub number: u64,
    pub id: CutId,
    /// It changes if the archive is given up, and another is begun in the same place.
    pub archive_id: u32,
    /// Its own number, unless it is partial.
    pub last_whole: u64,
    pub archiver: NodeId,
    pub beginning: Beginning,
    /// Of the backup that this cut stands for.
    #[serde(with = "as_json")]
    pub manifest: Manifest,
    /// In the order of the shards.
    pub parts: Vec<Part>,
    pub chain: Chain,
    pub extras: Extras<CutExtra>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum CutExtra {
    /// The last cut whose successor has an earlier time, as all clocks were set back.
    SetBackAfter(u64),
    /// The base that its archiver has begun, and that no cut names yet.
    NewBase(BaseId),
    /// The number of each other timeline's last record, when this one added its first cut.
    BeganAfter(Vec<(TimelineId, u64)>),
    /// It comes with [`Self::NewBase`].
    Copying(Copying),
    Sizes(Sizes),
}

/// What another keeper needs to go on with a new base.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Copying {
    /// The last cut before this cut's archiver began its share of the work.
    pub since: u64,
    /// [`Sizes::logged`] when the base was first begun.
    pub logged_before: u64,
}

/// In bytes, as the archive stores them.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Sizes {
    /// All log up to this cut, from whichever cut first counted it.
    pub logged: u64,
    /// Of the latest base.
    pub base: u64,
    /// What `logged` was when that was begun.
    pub logged_before_base: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Part {
    pub head: Head,
    /// Tells the log up to that head from another with the same terms and indexes.
    pub lineage: Lineage,
    /// Of the head's entry, if this chain has that.
    pub last_seal: Option<Seal>,
    /// The log since the cut before, or since its charter if the shard is newer than that cut.
    pub segments: Vec<Segment>,
}

/// Cuts with no gap in the log between them. A new chain begins with each archive, when keepers have
/// dropped entries that it lacked, after a forced recovery, and when they have forgotten entries that it has.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Chain {
    pub first_cut: u64,
    /// Until the chain has a base, none of its cuts can be restored.
    pub first_base: Option<BaseId>,
    pub latest_base: Option<BaseId>,
    /// The last cut before the cluster first forgot archived commits. It may have paid for those, so no
    /// later cut releases an effect.
    pub abandoned: Option<u64>,
}

/// Consecutive entries of one shard. Whoever uploads them, the same name has the same content.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Segment {
    pub first: u64,
    pub last: LogId,
    /// Of the last entry. Disks that were rolled back give other entries the same IDs.
    pub seal: Seal,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BaseId {
    /// The latest cut when the base was begun.
    pub after_cut: u64,
    pub begun: Timestamp,
    pub random: u64,
}

/// It is written after its parts.
#[derive(Serialize, Deserialize)]
pub struct Base {
    pub heads: Vec<Head>,
    pub extras: Extras<BaseExtra>,
}

#[derive(Serialize, Deserialize)]
pub enum BaseExtra {
    /// For each shard, the attempt whose parts count.
    Attempts(Vec<u64>),
    Bytes(u64),
}

/// All rows of one shard at one head. A base's shards need not be of one moment, as each has its own log.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct CopiedShard {
    pub head: Head,
    pub attempt: u64,
    pub bytes: u64,
    /// How many shards there were. A replay could not start a child that had left this one by then.
    pub shards: u16,
}

#[derive(Default, Serialize, Deserialize)]
pub struct BasePart {
    /// Each is an encoded list of rows.
    pub chunks: Vec<Bytes>,
    pub is_last: bool,
}

impl Cut {
    pub fn mark(&self) -> CutMark {
        CutMark { archive_id: self.archive_id, number: self.number, id: self.id }
    }

    /// Whether a replay should go on from that cut to this one. It is then in the same chain, its log has not
    /// expired, and the base would save none of that.
    pub fn is_reached_from(&self, start: CutMark) -> bool {
        let is_between = |base: BaseId| (base.after_cut..=self.number).contains(&start.number);
        start.archive_id == self.archive_id && self.chain.latest_base.is_some_and(is_between)
    }

    pub fn is_partial(&self) -> bool {
        self.last_whole != self.number
    }

    pub fn time(&self) -> Timestamp {
        self.manifest.taken
    }

    pub fn set_back_after(&self) -> Option<u64> {
        self.extras.get(|it| match it {
            CutExtra::SetBackAfter(number) => Some(*number),
            _ => None,
        })
    }

    pub fn new_base(&self) -> Option<BaseId> {
        self.extras.get(|it| match it {
            CutExtra::NewBase(id) => Some(*id),
            _ => None,
        })
    }

    pub fn copying(&self) -> Option<Copying> {
        self.extras.get(|it| match it {
            CutExtra::Copying(copying) => Some(*copying),
            _ => None,
        })
    }

    pub fn sizes(&self) -> Sizes {
        let sizes = self.extras.get(|it| match it {
            CutExtra::Sizes(sizes) => Some(*sizes),
            _ => None,
        });
        sizes.unwrap_or_default()
    }

    /// Whether that record of another timeline is known to be older than all cuts of this one.
    pub fn began_after(&self, other: TimelineId, record: u64) -> bool {
        self.ends_of_earlier().iter().any(|(id, last)| *id == other && record <= *last)
    }

    /// See [`CutExtra::BeganAfter`].
    fn ends_of_earlier(&self) -> &[(TimelineId, u64)] {
        let ends = self.extras.get(|it| match it {
            CutExtra::BeganAfter(ends) => Some(&ends[..]),
            _ => None,
        });
        ends.unwrap_or_default()
    }

    pub fn part(&self, shard: ShardId) -> Option<&Part> {
        self.parts.get(usize::from(shard.0))
    }
}

impl Segment {
    pub fn name(self, shard: ShardId) -> String {
        let Self { first, last: LogId { term, index }, seal: Seal(seal) } = self;
        format!("log/{}/{first:020}-{index:020}-{term}-{seal:016x}", shard.0)
    }
}

impl BaseId {
    pub fn manifest_name(self) -> String {
        format!("{self}/{MANIFEST}")
    }

    pub fn copied_name(self, shard: ShardId) -> String {
        format!("{self}/copied/{}", shard.0)
    }

    pub fn parts_of(self, shard: ShardId, attempt: Option<u64>) -> BaseParts {
        BaseParts { base: self, shard, attempt }
    }
}

/// Names one shard's parts.
#[derive(Clone, Copy)]
pub struct BaseParts {
    base: BaseId,
    pub shard: ShardId,
    attempt: Option<u64>,
}

impl BaseParts {
    pub fn name(self, part: u64) -> String {
        let attempt = self.attempt.map(|it| format!("{it:016x}-")).unwrap_or_default();
        format!("{}/{}/{attempt}{part:08}", self.base, self.shard.0)
    }
}

impl Base {
    pub fn of(shards: &[CopiedShard]) -> Self {
        let mut extras = Extras::default();
        extras.set(BaseExtra::Attempts(shards.iter().map(|it| it.attempt).collect()));
        extras.set(BaseExtra::Bytes(shards.iter().map(|it| it.bytes).sum()));
        Self { heads: shards.iter().map(|it| it.head).collect(), extras }
    }

    /// In the order of the shards. `id` is this base's.
    pub fn parts(&self, id: BaseId) -> Vec<BaseParts> {
        let attempt = |shard: usize| {
            self.extras.get(|it| match it {
                BaseExtra::Attempts(attempts) => attempts.get(shard).copied(),
                BaseExtra::Bytes(_) => None,
            })
        };
        (0..self.heads.len()).map(|it| id.parts_of(ShardId(it as u16), attempt(it))).collect()
    }

    pub fn bytes(&self) -> u64 {
        let bytes = self.extras.get(|it| match it {
            BaseExtra::Bytes(bytes) => Some(*bytes),
            BaseExtra::Attempts(_) => None,
        });
        bytes.unwrap_or_default()
    }
}

impl fmt::Display for BaseId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{BASES}/{:012}-{:016x}", self.after_cut, self.random)
    }
}

/// A manifest leaves some fields out, which only a self-describing format can read.
mod as_json {
    use serde::{Deserialize, Deserializer, Serializer, de, ser};
    use twinrun_backup::Manifest;

    pub fn serialize<S: Serializer>(manifest: &Manifest, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(&serde_json::to_string(manifest).map_err(ser::Error::custom)?)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Manifest, D::Error> {
        serde_json::from_str(&String::deserialize(from)?).map_err(de::Error::custom)
    }
}
