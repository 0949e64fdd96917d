//! The format of a log entry.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use twinrun_proto::disk::{Damaged, LogEntry};
use twinrun_proto::effect::{ClaimReport, EffectKey, Settlement, Token};
use twinrun_proto::evidence::Disagreement;
use twinrun_proto::incident::Incident;
use twinrun_proto::outcome::{AttemptId, Crew};
use twinrun_proto::proof::{Place, Proof};
use twinrun_proto::request::{Request, Subject};
use twinrun_proto::time::WitnessedTime;
use twinrun_proto::view::{Change, View};
use twinrun_proto::{BuildId, Entity, InvocationId, Name, Seal, ShardId, Timestamp, codec};

use super::rows::TimerKey;
use super::sends::{Receiving, Sending};

/// The first byte of every entry.
const FORMAT: u8 = 2;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Entry {
    /// The leader's clock. It dates rows for operators, and decides nothing.
    pub at: Timestamp,
    /// The latest that the leader knew of. It is how followers learn what they may store.
    pub agreement: Option<Agreement>,
    pub items: Vec<Item>,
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
        witnesses: Witnesses,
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
        witnesses: Witnesses,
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
    Split(crate::split::Step),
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
        time: Option<WitnessedTime>,
    },

    /// States the directory's view, which is this one if it has none yet.
    Publish(Box<View>),
    Change(Box<Change>),

    /// This effect was open in the backup that the shard is restored from.
    Restored(EffectKey),
    Withhold(EffectKey),
    /// Changes nothing. Its answer shows that every item before it is committed.
    Barrier,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EffectStep {
    /// An effect that may already have been performed is claimed only under `deduplication`.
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
}

/// An operator's declaration that a service performs each key once within this window. It names
/// the service, so that no single flipped bit can grant a second send.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deduplication {
    pub service: Name,
    pub window_s: u64,
}

impl Item {
    /// The invocation that this item ends or charges, unless it holds turns.
    pub fn candidate(&self) -> Option<&Candidate> {
        match self {
            Self::Diverged { candidate, .. } | Self::Fatal { candidate, .. } => Some(candidate),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witnesses {
    pub attempt: AttemptId,
    pub build: BuildId,
    pub crew: Crew,
}

/// An invocation that asks to be concluded.
#[derive(Debug, Serialize, Deserialize)]
pub struct Candidate {
    pub subject: Subject,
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

pub enum Decoded {
    Current(Entry),
    Released(twinrun_released::Entry),
}

impl Entry {
    /// The format, the content, and a seal that ties both to this place in this shard's log.
    pub fn encode(&self, place: Place, size_hint: usize) -> Vec<u8> {
        let mut data = Vec::with_capacity(size_hint + 128);
        data.push(FORMAT);
        codec::encode_into(self, &mut data);
        let seal = seal_at(place, &data);
        data.extend(seal.0.to_le_bytes());
        data
    }

    pub fn decode(shard: ShardId, entry: &LogEntry) -> Result<(Decoded, Seal), Damaged> {
        let (content, seal) = unseal(shard, entry)?;
        let damaged = |why| Damaged(format!("log entry {}: {why}", entry.index));
        let decoded = match content {
            // The release began each term with an empty entry.
            [] => Ok(Decoded::Released(Default::default())),
            [twinrun_released::FORMAT, rest @ ..] => codec::decode(rest).map(Decoded::Released),
            [FORMAT, rest @ ..] => codec::decode(rest).map(Decoded::Current),
            [format, ..] => {
                return Err(damaged(format!("format {format} is newer than this program")));
            }
        };
        Ok((decoded.map_err(|error| damaged(error.to_string()))?, seal))
    }
}

/// Raft begins each term with an empty entry. This makes it a sealed entry of the current format.
pub fn seal_if_empty(shard: ShardId, entry: &mut LogEntry) {
    if entry.data.is_empty() {
        let place = Place { shard, term: entry.term, index: entry.index };
        entry.data = Entry::default().encode(place, 0).into();
    }
}

/// Checks an entry's seal.
pub fn unseal(shard: ShardId, entry: &LogEntry) -> Result<(&[u8], Seal), Damaged> {
    let place = Place { shard, term: entry.term, index: entry.index };
    match entry.data.split_last_chunk() {
        None if entry.data.is_empty() => Ok((&[], seal_at(place, &[]))),
        Some((content, seal)) if seal_at(place, content).0.to_le_bytes() == *seal => {
            Ok((content, Seal(u64::from_le_bytes(*seal))))
        }
        _ => Err(Damaged(format!("log entry {} fails its seal", entry.index))),
    }
}

pub fn seal_at(place: Place, content: &[u8]) -> Seal {
    Seal::of(&place).then(Seal::of_bytes(content))
}
