//! The format of a log entry.

mod atomic;
mod distant;
mod erasure;
mod index;
mod list;
mod named_handler;
pub(crate) mod packing;
mod sends;
mod shared;
pub(crate) mod split;
mod writer;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinrun_proto::admin::Intervention;
use twinrun_proto::dated::KeyId;
use twinrun_proto::effect::{ClaimReport, EffectKey, Settlement, Token};
use twinrun_proto::evidence::Disagreement;
use twinrun_proto::incident::Incident;
use twinrun_proto::order::Declaration;
use twinrun_proto::outcome::{AttemptId, Crew};
use twinrun_proto::reach::{HandlerId, Reach};
use twinrun_proto::request::{Cancellation, Request, Subject};
use twinrun_proto::time::{Date, WitnessedTime};
use twinrun_proto::version::Version;
use twinrun_proto::view::{Change, View};
use twinrun_proto::{BuildId, Entity, InvocationId, Name, Seal, TimelineId, Timestamp, codec};

pub use self::atomic::Atomic;
pub use self::distant::DistantStep;
pub use self::erasure::Erasure;
pub use self::index::{IndexCheck, IndexQuestion, IndexStep};
pub use self::list::ListQuestion;
pub use self::named_handler::NamedHandler;
pub use self::packing::Unpacked;
pub use self::sends::{Receiving, Sending};
pub use self::shared::{Fit, SharedStep};
pub use self::writer::{EncodedTurn, EntryWriter};
use crate::rows::{PutOff, TimerKey};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Entry {
    /// The cluster's version, as the leader knew it. It comes first in every format, and says which
    /// items may follow and how they are applied.
    pub version: Version,
    /// The leader's clock. It dates rows for operators, and may delay a timer by up to a minute.
    pub at: Timestamp,
    pub items: Vec<Item>,
}

/// What a leader asks of the replicas. Each replica checks each item on its own data.
#[derive(Debug, Serialize, Deserialize)]
pub enum Item {
    /// Handlers that one crew ran and agreed on.
    Turns {
        attestors: Attestors,
        turns: Vec<Turn>,
    },
    /// Charges an invocation one retry, and rejects it if it has none left.
    Diverged {
        candidate: Candidate,
        crew: Crew,
        evidence: Box<Disagreement>,
    },
    /// Ends an invocation that has stopped the workers of a crew's worth of machines.
    Fatal {
        candidate: Candidate,
        incidents: Vec<Incident>,
    },
    /// Ends a suspended invocation that still asks to be tried again when its time is up.
    Expired {
        attestors: Attestors,
        turn: Box<Turn>,
        time: WitnessedTime,
    },
    Read {
        entity: Entity,
        nonce: Seal,
    },
    Recall {
        entity: Entity,
        id: InvocationId,
        nonce: Seal,
    },

    Sending(Sending),
    Receiving(Receiving),
    Intervene(Box<twinrun_proto::Sealed<Intervention>>),
    Split(split::Step),
    /// Fires timers that are due by `time`.
    Fire {
        timers: Vec<TimerKey>,
        time: WitnessedTime,
    },

    /// Their time decides when claims expire, and goes on tapes, so one machine's word is not enough.
    Effects {
        time: WitnessedTime,
        steps: Vec<EffectStep>,
    },
    /// Without a `time`, an effect that has an open claim cannot be settled as not performed.
    Settle {
        key: EffectKey,
        settlement: Settlement,
        seal: Seal,
        time: Option<WitnessedTime>,
    },

    /// States the directory's view. That is the leader's, which has this seal, if the directory has
    /// none yet or has lost commits that the leader had heard of.
    Publish(Box<View>, Seal),
    Change(Box<Change>),

    /// This effect was open in the backup that the shard is restored from.
    Restored(EffectKey),
    /// Only in entries before protocol 6.
    Withhold(EffectKey),
    /// Changes nothing. Its answer shows that every item before it is committed.
    Barrier,
    /// Only in entries of protocol 4.
    Commits(twinrun_proto::commits::protocol_4::CommitsAsk),
    Cancel(Cancellation),
    /// Gives this request's key the outcome that the same request has under the key `padded`.
    Unpad {
        request: Box<Request>,
        padded: Name,
    },
    Past(twinrun_proto::commits::PastAsk),
    /// Answers for a key with the outcome that release 0.1 stored under the spelling `padded`.
    RecallPadded {
        entity: Entity,
        padded: Name,
    },
    /// Without a `time`, an effect that has an open claim cannot be withheld.
    WithholdAt {
        key: EffectKey,
        time: Option<WitnessedTime>,
    },
    /// Takes a conflict off the list, or frees a settled orphan's entity without its repair.
    Close {
        key: EffectKey,
        settlement: Settlement,
        seal: Seal,
        time: Option<WitnessedTime>,
    },
    /// A report that came while too few workers were up to bear out a time.
    UndatedReport(ClaimReport),
    Policies(Box<twinrun_proto::Sealed<twinrun_proto::order::Policies>>),
    Keys(KeyStep),
    Atomic(Atomic),
    /// The cluster that this one replaces issued this effect after the cut that was restored.
    RestoredLater(Box<crate::rows::AfterCut>),
    History(HistoryStep),
    /// The token of the clients' invocations in the turns that follow, until the entry's next such item.
    Caller(Option<twinrun_proto::TokenId>),
    /// An operator's change, which is recorded in the audit log unless it is refused.
    Audited(Box<twinrun_proto::audit::Operation>, Box<Item>),
    /// Copies of the directory's part of the audit log.
    AuditCopies(Vec<twinrun_proto::audit::AuditRecord>),
    Fence(Box<twinrun_proto::Sealed<twinrun_proto::deployment::Fence>>),
    Erasure(Box<Erasure>),
    LastCut(Box<twinrun_proto::Sealed<twinrun_proto::archive::LastCutAsk>>),
    /// The shard has just been through a forced recovery, in a cluster of at least so many shards.
    Recovered {
        shards: u16,
    },
    List(Box<ListQuestion>),
    /// Marks the sends that a recovered shard holds. Its children may have taken over all its slots but these.
    Disown(twinrun_proto::Sealed<twinrun_proto::slots::SlotRange>),
    /// Whatever a later recovery loses comes after this time.
    Reached(WitnessedTime),
    /// A restored shard has taken the old one's place by this time, in a cluster of at least so many shards.
    TookOver {
        shards: u16,
        time: WitnessedTime,
    },
    /// Tells later leaders for how long this entity's suspended invocation has been unable to go on.
    PutOff(Entity, PutOff),
    /// For a recovered shard that has logged no time: its feed was proven this far before the recovery.
    ProvenUntil(twinrun_proto::Sealed<twinrun_proto::commits::FeedPosition>),
    /// A leader has taken office after the cold start of this name, so no later one waits for the archive.
    ServedAfter(Seal),
    Distant(DistantStep),
    Shared(SharedStep),
    Index(IndexStep),
}

/// The items by which history leaves a shard.
#[derive(Debug, Serialize, Deserialize)]
pub enum HistoryStep {
    /// Closes and expires the spans that are due at this time, by this policy and by the logged one.
    Tend {
        retention: twinrun_proto::retention::Retention,
        time: WitnessedTime,
    },
    Relocate(Box<twinrun_proto::Sealed<twinrun_proto::commits::Relocation>>),
}

/// The items about dated idempotency keys.
#[derive(Debug, Serialize, Deserialize)]
pub enum KeyStep {
    Recall {
        entity: Entity,
        key: KeyId,
        nonce: Seal,
    },
    /// Raises the floor, and drops the buckets below it. The logged policy must allow that at this time.
    Expire {
        floor: Date,
        time: WitnessedTime,
    },
    /// Raises the floor over every key that the cluster which was backed up can have taken by this
    /// time. It does so once for each restored timeline.
    RefuseLost {
        timeline: TimelineId,
        time: WitnessedTime,
    },
    /// The same, for the keys that the commits which a forced recovery has lost can have taken.
    RefuseLostInRecovery(WitnessedTime),
    /// The handler of the entry's next client's invocation, which may end without a commit.
    Handler(NamedHandler),
    /// Answers a request whose key is used. Only the request that used it gets the outcome.
    Repeat {
        entity: Entity,
        key: KeyId,
        request: Seal,
        handler: HandlerId,
        token: Option<HandlerId>,
    },
    RecallWithin {
        entity: Entity,
        key: KeyId,
        nonce: Seal,
        reach: Box<Reach>,
    },
    CancelWithin {
        cancellation: Cancellation,
        nonce: Seal,
        reach: Box<Reach>,
    },
    /// Lets a request run under a key that is cancelled only for other handlers.
    Exempt(Box<Request>),
    /// The disks may be old ones, so the keys are treated as a forced recovery treats them.
    NoteLoss,
    /// These keys were denied in entries that only a forced election has proven.
    Revoke(twinrun_proto::Sealed<Vec<crate::Denial>>),
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EffectStep {
    /// Of an effect whose attempts so far are all proven not to have performed it. Only release 0.6
    /// and earlier ones gave `deduplication`.
    Claim {
        key: EffectKey,
        token: Token,
        deduplication: Option<Deduplication>,
    },
    Report(ClaimReport),
    /// Stops resending an effect that may have been performed, which makes it unknown.
    GiveUp(EffectKey),
    /// An inline effect has held its entity too long, or a deferred settlement is due.
    TimeOut(EffectKey),
    /// Has a crew ask an unknown effect's service what became of it.
    LookUp(EffectKey),
    /// A first attempt that a declaration covers, or another under the same one.
    DeclaredClaim {
        key: EffectKey,
        token: Token,
        declaration: Declaration,
    },
}

/// What release 0.6 and earlier ones logged of a [`Declaration`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deduplication {
    pub service: Name,
    pub window_s: u64,
}

impl Item {
    pub fn recall(entity: Entity, key: KeyId, nonce: Seal) -> Self {
        match key.date {
            None => Self::Recall { entity, id: key.id, nonce },
            Some(_) => Self::Keys(KeyStep::Recall { entity, key, nonce }),
        }
    }

    /// The invocation that this item ends or charges, unless it holds turns.
    pub fn candidate(&self) -> Option<&Candidate> {
        match self {
            Self::Diverged { candidate, .. } | Self::Fatal { candidate, .. } => Some(candidate),
            _ => None,
        }
    }
}

/// The crew that attested some turns.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestors {
    pub attempt: AttemptId,
    pub build: BuildId,
    pub crew: Crew,
}

/// The invocation that a log item is about. Replicas check that it has not ended already.
#[derive(Debug, Serialize, Deserialize)]
pub struct Candidate {
    pub subject: Subject,
    /// Whether it has diverged before. This spares every other invocation a lookup.
    pub retried: bool,
}

/// One execution of a handler on its entity's state, with the outcome on which the crew agreed.
#[derive(Debug, Serialize, Deserialize)]
pub struct Turn {
    pub candidate: Candidate,
    /// The encoded outcome, as attested.
    pub outcome: Bytes,
    /// The [sum](twinrun_proto::outcome::sum_of) of the crew's attestations.
    pub attestations: Seal,
    /// Only if the turn suspends, so that any later leader can resume it.
    pub request: Option<Box<Request>>,
}

impl Entry {
    /// The log adds the seal.
    pub fn encode_into(&self, data: &mut Vec<u8>) {
        codec::encode_into(&self.version, data);
        codec::with_encoded(&(self.at, &self.items), |content| packing::pack(content, data));
    }

    /// Reads nothing else, so it works on an entry of a newer build too.
    pub fn version_of(content: &[u8]) -> Option<Version> {
        postcard::from_bytes(content).ok()
    }

    /// The content of what [`Self::encode_into`] wrote, decompressed.
    pub fn unpack(data: &[u8]) -> Result<Vec<u8>, String> {
        let (_, packed) =
            postcard::take_from_bytes::<Version>(data).map_err(|it| it.to_string())?;
        packing::unpack(packed, &bumpalo::Bump::new()).map(<[u8]>::to_vec)
    }
}
