//! What a shard's replicas vouch for. No result is accepted from one machine alone.
//!
//! Every replica applies each log entry to its own data, and so derives the [`Statement`]s that the
//! entry gives rise to. Once the entry is on its disk, and only in the entry's own term, each voter
//! issues a [`Verdict`] on the sum of their seals. A [`Quorum`] of verdicts therefore shows both that
//! the entry is committed and that several machines computed the same things from it.
//!
//! The recipient of one statement is also told the sum of the others. A statement that differs from
//! the one that the voters computed changes the total, and so fails every verdict.

mod verdicts;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub use self::verdicts::Verdicts;
use crate::atomic::EntityState;
use crate::client::Sends;
use crate::dated::KeyId;
use crate::effect::{Claim, EffectKey};
use crate::request::Record;
use crate::stream::{Batch, Receipt, Report};
use crate::{Entity, InvocationId, NodeId, Quorum, Seal, ShardId, TimelineId};

/// A position in a shard's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub shard: ShardId,
    pub term: u64,
    pub index: u64,
}

/// Whose word a verdict is: that of a voter of this membership, in this history of the cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Electorate {
    pub history: TimelineId,
    /// The seal of the membership that was in force at the entry.
    pub membership: Seal,
}

/// What a verdict is bound to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scope {
    pub place: Place,
    pub electorate: Electorate,
    /// How many verdicts prove the entry.
    pub needed: usize,
}

/// One voter's word that an entry gave rise to statements whose seals add up to a total.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Verdict {
    pub keeper: NodeId,
    pub seal: Seal,
}

impl Verdict {
    /// It seals how many are needed, so a faulty leader cannot make a proof of fewer. A two is left
    /// out, as the proofs that earlier releases stored have none.
    #[inline]
    pub fn new(keeper: NodeId, scope: Scope, total: Seal) -> Self {
        let Scope { place: Place { shard, term, index }, electorate, needed } = scope;
        let names = u64::from(keeper.0) << 32 | u64::from(shard.0);
        let Electorate { history, membership } = electorate;
        let seal = Seal::of_words([total.0, names, term, index, history.0, membership.0]);
        Self {
            keeper,
            seal: if needed == 2 { seal } else { Seal::of_words([seal.0, needed as u64]) },
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof {
    pub place: Place,
    pub electorate: Electorate,
    /// The sum of the seals of the entry's other statements.
    pub rest: Seal,
    pub verdicts: Verdicts,
}

impl Proof {
    /// What these keepers would give for an entry with this one statement. It is for tests.
    pub fn of<const N: usize>(place: Place, keepers: [NodeId; N], statement: Seal) -> Self {
        let (electorate, rest) = Default::default();
        let scope = Scope { place, electorate, needed: N };
        let verdicts = keepers.into_iter().map(|it| Verdict::new(it, scope, statement)).collect();
        Self { place, electorate, rest, verdicts }
    }

    pub fn scope(&self) -> Scope {
        Scope {
            place: self.place,
            electorate: self.electorate,
            needed: self.verdicts.keepers().len(),
        }
    }

    /// Whether enough different voters of `shard` vouch for the statement with this seal, or for
    /// several statements of one entry whose seals add up to it.
    pub fn proves(&self, shard: ShardId, statement: Seal) -> bool {
        let (scope, keepers) = (self.scope(), self.verdicts.keepers());
        scope.place.shard == shard
            && scope.needed >= Quorum::ONE_IS_SOUND
            && self.verdicts.iter().enumerate().all(|(nth, it)| {
                !keepers[..nth].contains(&it.keeper)
                    && it == Verdict::new(it.keeper, scope, statement + self.rest)
            })
    }

    /// Turns a proof of `whole` into one of a `part` of it. Both must be the seals that were made
    /// when the entry was applied: one made later would cover any damage done in between.
    #[must_use]
    pub fn narrow(self, whole: Seal, part: Seal) -> Self {
        Self { rest: self.rest + whole - part, ..self }
    }
}

/// The proof of all that an entry gave rise to, whose seals add up to `total`.
#[derive(Clone, Copy, Debug)]
pub struct EntryProof {
    pub proof: Proof,
    pub total: Seal,
}

impl EntryProof {
    /// The proof of one statement, or of several whose seals add up to `part`. See [`Proof::narrow`].
    pub fn of(&self, part: Seal) -> Proof {
        self.proof.narrow(self.total, part)
    }
}

/// A quorum of replicas reached this digest by applying the log up to the proof's index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Agreement {
    pub digest: Seal,
    pub proof: Proof,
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

/// How an invocation ended. For a client's call it is stored, and answers every repeat.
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

impl Conclusion {
    /// Of a key that was given up after so many divergences.
    pub fn cancelled(attempts: u8) -> Self {
        Self { request: Seal::default(), attempts, end: End::Cancelled, orphans: Vec::new() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum End {
    /// For a query, this means that it has answered from the state of this version.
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
    /// A caller gave the key up before it had run. No request has used it, and none ever will.
    Cancelled,
    /// It had ended when its entity was deleted, and only this is kept of how.
    Erased {
        has_committed: bool,
    },
}

/// An ID had no outcome when the question with this nonce was put.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unused {
    pub id: InvocationId,
    pub nonce: Seal,
}

/// An invocation has logged a step and has yet to end. It ends as cancelled only if it is withdrawn.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Underway {
    pub id: InvocationId,
}

/// An ID has ended as that of another request than this one. Its outcome is not this caller's to see.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Taken {
    pub id: InvocationId,
    pub request: Seal,
    pub handler: crate::reach::HandlerId,
}

/// An ID is cancelled for the handlers of one question. Other handlers may still use it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Barred {
    pub id: InvocationId,
    /// The nonce of a recall or a cancellation. Its caller does not know which handlers its token reaches.
    pub question: Seal,
}

impl Barred {
    pub fn of_request(id: InvocationId, request: Seal, handler: crate::reach::HandlerId) -> Self {
        Self { id, question: Seal::of(&(request, handler)) }
    }
}

/// A dated key is too old to run, now or later. If it has ever run, its outcome is forgotten.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expired {
    pub key: KeyId,
}

/// An entity's state, or its absence, when the question with this nonce was put.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    pub entity: Entity,
    pub nonce: Seal,
    pub record: Option<Record>,
}

/// The states of several entities at one instant, after the question with this nonce was put.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Readings {
    pub nonce: Seal,
    pub states: Vec<EntityState>,
}

macro_rules! statements {
    ($($tag:literal => $statement:ty),* $(,)?) => {
        $(impl Statement for $statement { const TAG: u8 = $tag; })*
    };
}

statements! {
    1 => Concluded, 2 => Unused, 3 => Reading, 4 => Batch, 5 => Receipt, 6 => Claim,
    7 => crate::view::View, 8 => Report, 9 => Underway, 20 => Expired, 21 => Readings,
    22 => crate::lists::Listed, 23 => Taken, 24 => Barred,
}
