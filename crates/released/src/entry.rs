//! The format of a log entry.

use crate::effect::{Account, EffectKey, Settlement, Token};
use crate::outcome::AttemptId;
use crate::proof::{Proof, Proven, Receipt};
use crate::request::{Request, Subject};
use crate::view::{Change, View};
use crate::{BuildId, Entity, InvocationId, Name, Seal, ShardId, Timestamp};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::outcome::Crew;
use crate::rows::{SendKey, TimerKey};

/// The first byte of every entry that is not empty, and of every head.
pub const FORMAT: u8 = 1;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Entry {
    /// The leader's clock. It dates rows for operators, and decides nothing.
    pub(crate) at: Timestamp,
    /// The latest that the leader knew of. It is how followers learn what they may store.
    pub agreement: Option<Agreement>,
    pub(crate) items: Vec<Item>,
}

/// Two replicas reached this digest by applying the log up to the proof's index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Agreement {
    pub digest: Seal,
    pub proof: Proof,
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
    },
    /// Ends an invocation that no crew survives or finishes.
    Fatal {
        candidate: Candidate,
        message: String,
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

    /// States again that a send is committed, for a leader that has no proof of it.
    Reoffer(SendKey),
    /// States again that a received send's position is used up.
    Reacknowledge {
        from: ShardId,
        position: u64,
    },
    Delivered {
        to: ShardId,
        receipt: Proven<Receipt>,
    },
    Park {
        send: SendKey,
        reason: String,
    },
    Fire(TimerKey),

    Claim {
        key: EffectKey,
        token: Token,
    },
    /// `deduplicates` names a service that may be sent the effect again if its outcome is unknown.
    /// It is a name and not a flag so that no flipped bit can grant that.
    Account {
        account: Account,
        deduplicates: Option<Name>,
    },
    /// Stops trying to send an effect that is not claimed.
    GiveUp {
        key: EffectKey,
        why: String,
    },
    Settle {
        key: EffectKey,
        settlement: Settlement,
    },

    /// States the directory's view, which is this one if it has none yet.
    Publish(Box<View>),
    Change(Box<Change>),

    /// This effect was open in the backup that the shard is restored from.
    Restored(EffectKey),
    Withhold(EffectKey),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestors {
    pub attempt: AttemptId,
    pub build: BuildId,
    pub crew: Crew,
}

/// An invocation that asks to be concluded.
#[derive(Debug, Serialize, Deserialize)]
pub struct Candidate {
    pub subject: Subject,
    /// For a send: the sending shard's proof that it is committed.
    pub warrant: Option<Proof>,
    /// Whether it has diverged before. This spares every other invocation a lookup.
    pub retried: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Turn {
    pub candidate: Candidate,
    /// The encoded outcome, as attested.
    pub outcome: Bytes,
    pub attestations: SmallVec<[Seal; 3]>,
    /// Only if the turn suspends, so that any later leader can resume it.
    pub request: Option<Box<Request>>,
}
