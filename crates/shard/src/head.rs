//! The head of a store: what its rows add up to, and who vouches for that.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinrun_proto::disk::{Damaged, LogId};
use twinrun_proto::proof::{Agreement, Proof, Proven};
use twinrun_proto::{Seal, ShardId, TimelineId, codec};
use twinrun_released as released;

use crate::rows::{Charter, ChildReplica};
use crate::sum::Sum;

/// The version of the head and of every row beneath it.
const STORE_FORMAT: u8 = 2;

/// Describes a store's content, and proves it: rows with this sum are what two replicas agreed on.
/// So a snapshot can be taken from any one peer without trusting that peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    pub(crate) chain: Seal,
    pub sum: Sum,
    pub(crate) basis: Basis,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Basis {
    #[default]
    Empty,
    /// The rows are those of release 0.1. See [`crate::migration`].
    Released(released::proof::Proof),
    Proven(Proof),
    /// The rows are still those of a split's parent, whose proof of the [`Charter`] this is. The
    /// chain begins with the seal of the charter's voters.
    Forked(Proof),
    /// A backup has [put archived history back](crate::history::rejoining) among rows that had this
    /// proof and this sum. Only a restored shard begins so.
    Rejoined(Proof, Sum),
}

impl Head {
    /// Of the store with which a child begins.
    pub fn of_charter(Proven { statement, proof }: &Proven<Charter>) -> Self {
        Self {
            chain: Seal::of(&statement.voters),
            sum: statement.sum,
            basis: Basis::Forked(*proof),
        }
    }

    /// For such a head: whether its charter is of this timeline, and names these voters.
    pub fn has_charter_of(&self, timeline: TimelineId, voters: &[ChildReplica]) -> Option<bool> {
        let Basis::Forked(proof) = self.basis else { return None };
        Some(proof.electorate.history == timeline && self.chain == Seal::of(&voters))
    }

    /// `None` unless the shard's own replicas have proven this head.
    pub(crate) fn rejoined(self, sum: Sum) -> Option<Self> {
        let Basis::Proven(proof) = self.basis else { return None };
        Some(Self { sum, basis: Basis::Rejoined(proof, self.sum), ..self })
    }

    pub fn index(&self) -> u64 {
        self.last_entry().index
    }

    /// The last entry whose changes the store holds.
    pub fn last_entry(&self) -> LogId {
        match self.basis {
            Basis::Empty => LogId::default(),
            Basis::Released(proof) => LogId { term: proof.place.term, index: proof.place.index },
            Basis::Proven(proof) | Basis::Rejoined(proof, _) => {
                LogId { term: proof.place.term, index: proof.place.index }
            }
            Basis::Forked(_) => LogId::FIRST,
        }
    }

    pub fn agreement(&self) -> Option<Agreement> {
        let Basis::Proven(proof) = self.basis else { return None };
        Some(Agreement { digest: self.digest(), proof })
    }

    /// Whether the book beneath it must be [converted](crate::migration::convert) to be read.
    pub fn is_released(&self) -> bool {
        matches!(self.basis, Basis::Released(_))
    }

    pub fn is_valid(&self, shard: ShardId) -> bool {
        match self.basis {
            Basis::Empty => *self == Self::default(),
            Basis::Released(proof) => proof.proves(shard, self.digest()),
            Basis::Proven(proof) => proof.proves(shard, self.digest()),
            Basis::Rejoined(proof, sum) => proof.proves(shard, Self { sum, ..*self }.digest()),
            Basis::Forked(proof) => {
                proof.proves(proof.place.shard, Charter::seal_of(shard, self.sum, self.chain))
            }
        }
    }

    /// Names this head in a backup's manifest.
    pub fn seal(&self) -> Seal {
        Seal::of_bytes(&self.encode()[1..])
    }

    pub fn encode(&self) -> Bytes {
        let Basis::Released(proof) = self.basis else {
            return codec::encode(&(STORE_FORMAT, self));
        };
        let head = released::Head { chain: self.chain, sum: self.sum.0, proof: Some(proof) };
        codec::encode(&(released::FORMAT, head))
    }

    pub fn decode(shard: ShardId, bytes: &[u8]) -> Result<Self, Damaged> {
        let head = match bytes {
            [STORE_FORMAT, rest @ ..] => codec::decode(rest).ok(),
            [released::FORMAT, rest @ ..] => codec::decode(rest).ok().map(Self::of_released),
            _ => None,
        };
        head.filter(|head| head.is_valid(shard))
            .ok_or_else(|| Damaged("a checkpoint's head is invalid, or of a newer format".into()))
    }

    pub(crate) fn digest(&self) -> Seal {
        self.chain.then(self.sum.seal())
    }

    fn of_released(released::Head { chain, sum, proof }: released::Head) -> Self {
        Self { chain, sum: Sum(sum), basis: proof.map_or(Basis::Empty, Basis::Released) }
    }
}
