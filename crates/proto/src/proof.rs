//! What two replicas vouch for. The machine under suspicion is never its own judge.
//!
//! Every replica applies each log entry to its own data, and so derives the [`Statement`]s that the
//! entry gives rise to. Once the entry is on its disk, and only in the entry's own term, a replica
//! issues a [`Verdict`] for each. Two verdicts from three replicas therefore show both that the
//! entry is committed and that two machines computed the same thing from it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::client::Sends;
use crate::effect::{Claim, EffectKey};
use crate::request::Record;
use crate::stream::{Batch, Receipt, Report};
use crate::{Entity, InvocationId, NodeId, Seal, ShardId};

/// A position in a shard's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub shard: ShardId,
    pub term: u64,
    pub index: u64,
}

/// One replica's word that an entry gave rise to a statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    pub keeper: NodeId,
    pub seal: Seal,
}

impl Verdict {
    pub fn new(keeper: NodeId, place: Place, statement: Seal) -> Self {
        let names = u64::from(keeper.0) << 32 | u64::from(place.shard.0);
        Self { keeper, seal: Seal::of_words([statement.0, names, place.term, place.index]) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof {
    pub place: Place,
    pub verdicts: [Verdict; 2],
}

impl Proof {
    /// Whether two different replicas of `shard` vouch for the statement with this seal.
    pub fn proves(&self, shard: ShardId, statement: Seal) -> bool {
        self.place.shard == shard
            && self.verdicts[0].keeper != self.verdicts[1].keeper
            && self.verdicts.iter().all(|v| *v == Verdict::new(v.keeper, self.place, statement))
    }
}

/// Something that may leave a shard only with a [`Proof`].
pub trait Statement: Serialize {
    /// Keeps statements of different types from sharing a seal.
    const TAG: u8;

    fn seal(&self) -> Seal {
        Seal::of(&(Self::TAG, self))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proven<S> {
    pub statement: S,
    pub proof: Proof,
}

impl<S: Statement> Proven<S> {
    pub fn is_valid(&self, shard: ShardId) -> bool {
        self.proof.proves(shard, self.statement.seal())
    }
}

/// An ID's final outcome.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Concluded {
    pub id: InvocationId,
    pub conclusion: Conclusion,
    /// As far as the sending shard's log knew of them.
    pub sends: Sends,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conclusion {
    /// The seal of the request that used the ID. A caller with another seal has reused the key.
    pub request: Seal,
    /// 1, plus the divergences before the end. A rejection counts only its divergences.
    pub attempts: u8,
    pub end: End,
    /// Inline effects that may have happened although the invocation did not commit.
    pub orphans: Vec<EffectKey>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum End {
    Committed {
        /// Canonical JSON.
        result: Bytes,
        version: u64,
        copies: SmallVec<[NodeId; 3]>,
        /// The shard and position of each undelayed send.
        sends: SmallVec<[(ShardId, u64); 1]>,
    },
    Declined {
        reason: String,
    },
    Diverged {
        crews: Vec<Vec<NodeId>>,
    },
    Failed {
        message: String,
    },
}

/// An ID had no outcome when the question with this nonce was put.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unused {
    pub id: InvocationId,
    pub nonce: Seal,
}

/// An entity's state, or its absence, when the question with this nonce was put.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    pub entity: Entity,
    pub nonce: Seal,
    pub record: Option<Record>,
}

macro_rules! statements {
    ($($tag:literal => $statement:ty),* $(,)?) => {
        $(impl Statement for $statement { const TAG: u8 = $tag; })*
    };
}

statements! {
    1 => Concluded, 2 => Unused, 3 => Reading, 4 => Batch, 5 => Receipt, 6 => Claim,
    7 => crate::view::View, 8 => Report,
}
