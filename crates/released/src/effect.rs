//! Changes to the outside world, which happen at most once.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Entity, Incarnation, InvocationId, Name, NodeId, Seal, ShardId, Timestamp};

/// An effect as its handler asked for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Effect {
    /// Counts the effects of one invocation, of both kinds, from 0.
    pub ordinal: u16,
    pub service: Name,
    /// In the service's own encoding. Never holds credentials.
    pub request: Bytes,
    pub timeout: Duration,
    /// The handler that hears what came of it. For an inline effect, only if that is learned late.
    pub on_outcome: Name,
    /// The handler that makes up for an inline effect whose invocation never committed.
    pub on_orphan: Option<Name>,
    /// Canonical JSON that is handed back to those handlers.
    pub memo: Bytes,
    /// The request's `traceparent`, for the service. No call's seal covers it.
    pub trace: Option<Box<str>>,
}

/// An effect's stable name: 36 characters, fit to be a service's idempotency key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EffectKey {
    /// Lets an operator's command find the effect from its key alone.
    pub shard: ShardId,
    pub hash: [u8; 16],
}

impl EffectKey {
    pub fn new(shard: ShardId, invocation: InvocationId, ordinal: u16) -> Self {
        Self { shard, hash: crate::names::unique(&(1u8, invocation, ordinal)) }
    }
}

/// The right to send one effect once. Sending destroys it first, and so does handing it back.
///
/// A leader numbers the tokens of each worker process from 0, so a worker remembers all that it has
/// ever destroyed in a few ranges, and refuses a claim that arrives twice or late.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Token {
    pub worker: NodeId,
    pub incarnation: Incarnation,
    pub shard: ShardId,
    pub term: u64,
    pub number: u64,
}

/// Tells one worker process to send an effect. It acts only on a claim with a valid proof.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub token: Token,
    pub key: EffectKey,
    pub service: Name,
    pub request: Bytes,
    pub timeout: Duration,
    /// The entity whose handler issued the effect.
    pub entity: Entity,
    pub trace: Option<Box<str>>,
}

/// The claiming worker's word on what became of a claim.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    pub token: Token,
    pub key: EffectKey,
    pub fate: Fate,
    /// Made as soon as the fate is known.
    pub seal: Seal,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    /// The service's raw answer, on time or late. No single worker decides what it means.
    Answered(Bytes),
    /// The token is destroyed and nothing was sent, so the effect may be claimed again.
    Unsent(Unsent),
    /// Being sent, and its timeout has not passed.
    InFlight,
    /// It may have been performed. `fenced` says that this worker will send no more of it; if
    /// false, another account follows.
    Unknown { why: String, fenced: bool },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unsent {
    /// The claim never arrived, or the worker is draining or does not have the service.
    HandedBack,
    /// The request failed its last check before the socket.
    Corrupted,
    /// The service provably received nothing, as when it refused the connection.
    Unreachable(String),
}

impl Account {
    pub fn is_intact(&self) -> bool {
        self.seal == Seal::of(&(self.token, self.key, &self.fate))
    }
}

/// The input of an outcome handler or a repair handler.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    pub memo: Bytes,
    pub news: News,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum News {
    /// If an outcome handler's copies find this inconclusive, they end with
    /// [`Ruling::Inconclusive`] and the user's code does not run.
    Answered(Bytes),
    Settled {
        performed: bool,
    },
    /// An answer after a settlement. The user's code never runs: the copies end with a [`Ruling`].
    AnsweredAfterSettlement {
        answer: Bytes,
        performed: bool,
    },
    /// Only for repair handlers: the effect may or may not have happened.
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ruling {
    Inconclusive,
    AgreesWithSettlement,
    ContradictsSettlement,
}

/// An operator's decision on an effect in doubt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settlement {
    pub performed: bool,
    pub by: String,
    pub note: String,
    pub at: Timestamp,
}
