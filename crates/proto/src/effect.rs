//! Changes to the outside world, which happen at most once.

use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::cursor::{Cursor, Put};
use crate::{
    Backoff, BuildId, Entity, Incarnation, InvocationId, Name, NodeId, Seal, ShardId, Timestamp,
};

/// A leader asks about a claim that has no final report at least this often. A worker that is
/// about to stop waits for that question, in case it has missed a claim.
pub const SLOWEST_INQUIRY: Duration = Duration::from_secs(2);
/// A claim lasts for half of its effect's timeout, and at least this long. That leaves time to
/// connect even for a sender whose clock is ahead by the most that is tolerated.
const SHORTEST_CLAIM: Duration = Duration::from_secs(15);
/// A sender's kernel gives up on bytes that it could not deliver for this long. It goes on
/// retransmitting while the process is frozen, so a claim's expiry alone would not stop a request.
pub const TRANSMIT_TIME: Duration = Duration::from_secs(10);

/// Stands for the operator's name on an effect that the books lack because a restore undid its commit.
pub const BY_RESTORE: &str = "(a restore)";
/// Stands for the operator's name in a settlement that the effect's lookup made.
pub const BY_LOOKUP: &str = "(a lookup at its service)";
/// The pause before each lookup of an unknown effect.
pub const LOOK_UP: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(600));

/// How long after a claim is granted its sender may still begin to write.
pub fn claim_lifetime(timeout: Duration) -> Duration {
    (timeout / 2).max(SHORTEST_CLAIM)
}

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
    /// The root of its entity's slot. The effect is in that shard or in one that descends from it.
    pub shard: ShardId,
    pub id: EffectId,
}

/// Names one of an entity's effects to that entity's handlers. It is the end of the effect's key,
/// and it parses from either.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct EffectId([u8; 16]);

/// Keeps one cluster's effect keys apart from every other's, at a service that they share.
///
/// A new cluster draws one, and so does a restored copy. A cluster that replaces another keeps that
/// one's. The default is that of the clusters which were founded without one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salt {
    value: Seal,
    /// Copies that were all given one damaged salt would agree on a wrong ID.
    seal: Seal,
}

impl Salt {
    pub fn new(random: u64) -> Self {
        Self { value: Seal(random), seal: Seal::of_words([random]) }
    }

    pub fn is_intact(self) -> bool {
        self == Self::new(self.value.0)
    }
}

impl Default for Salt {
    fn default() -> Self {
        Self::new(0)
    }
}

impl EffectId {
    pub fn new(invocation: InvocationId, ordinal: u16) -> Self {
        Self(crate::seal::unique(&(1u8, invocation, ordinal)))
    }

    /// The ID that the effect has in a cluster with this salt.
    #[must_use]
    pub fn salted(self, salt: Salt) -> Self {
        if salt.value == Seal(0) { self } else { Self(crate::seal::unique(&(self.0, salt.value))) }
    }
}

impl fmt::Display for EffectId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

impl std::str::FromStr for EffectId {
    type Err = BadEffectKey;

    fn from_str(text: &str) -> Result<Self, BadEffectKey> {
        Ok(text.parse::<EffectKey>().or_else(|_| format!("0000{text}").parse())?.id)
    }
}

/// Text in JSON, as in a state or a webhook's body, and 16 bytes in rows and messages.
impl Serialize for EffectId {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { to.collect_str(self) } else { self.0.serialize(to) }
    }
}

impl<'de> Deserialize<'de> for EffectId {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        match from.is_human_readable() {
            true => String::deserialize(from)?.parse().map_err(serde::de::Error::custom),
            false => Deserialize::deserialize(from).map(Self),
        }
    }
}

impl EffectKey {
    pub fn new(shard: ShardId, invocation: InvocationId, ordinal: u16) -> Self {
        Self { shard, id: EffectId::new(invocation, ordinal) }
    }

    #[must_use]
    pub fn salted(self, salt: Salt) -> Self {
        Self { id: self.id.salted(salt), ..self }
    }
}

impl fmt::Display for EffectKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:04x}{}", self.shard.0, self.id)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("an effect's key is 36 hexadecimal digits")]
pub struct BadEffectKey;

impl std::str::FromStr for EffectKey {
    type Err = BadEffectKey;

    fn from_str(text: &str) -> Result<Self, BadEffectKey> {
        if text.len() != 36 || !text.bytes().all(|byte| byte.is_ascii_hexdigit()) {
            return Err(BadEffectKey);
        }
        let shard = u16::from_str_radix(&text[..4], 16).map_err(|_| BadEffectKey)?;
        let hash = u128::from_str_radix(&text[4..], 16).map_err(|_| BadEffectKey)?;
        Ok(Self { shard: ShardId(shard), id: EffectId(hash.to_be_bytes()) })
    }
}

/// The right to send one effect once. Sending destroys it first, and so does handing it back.
///
/// A leader numbers the tokens of each worker process in a row, so a worker remembers all that it has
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
#[serde(from = "EncodedClaim", into = "EncodedClaim")]
pub struct Claim {
    pub token: Token,
    pub key: EffectKey,
    pub service: Name,
    pub request: Bytes,
    pub timeout: Duration,
    /// The time of the log entry. The claim expires [`claim_lifetime`] after it.
    pub granted: Timestamp,
    /// The entity whose handler issued the effect.
    pub entity: Entity,
    /// The build that made the request, if that is known.
    pub build: Option<BuildId>,
    pub trace: Option<Box<str>>,
}

/// A claim's seal is part of its entry's digest, so one with no build is encoded as earlier releases did.
#[derive(Serialize, Deserialize)]
struct EncodedClaim(Token, EffectKey, Name, Bytes, Duration, Timestamp, Entity, ClaimTail);

/// The first two are encoded as an `Option` of the trace.
#[derive(Serialize, Deserialize)]
enum ClaimTail {
    Bare,
    Traced(Box<str>),
    Built(BuildId, Option<Box<str>>),
}

impl From<Claim> for EncodedClaim {
    fn from(claim: Claim) -> Self {
        let Claim { token, key, service, request, timeout, granted, entity, build, trace } = claim;
        let tail = match (build, trace) {
            (None, None) => ClaimTail::Bare,
            (None, Some(trace)) => ClaimTail::Traced(trace),
            (Some(build), trace) => ClaimTail::Built(build, trace),
        };
        Self(token, key, service, request, timeout, granted, entity, tail)
    }
}

impl From<EncodedClaim> for Claim {
    fn from(encoded: EncodedClaim) -> Self {
        let EncodedClaim(token, key, service, request, timeout, granted, entity, tail) = encoded;
        let (build, trace) = match tail {
            ClaimTail::Bare => (None, None),
            ClaimTail::Traced(trace) => (None, Some(trace)),
            ClaimTail::Built(build, trace) => (Some(build), trace),
        };
        Self { token, key, service, request, timeout, granted, entity, build, trace }
    }
}

/// What became of a claim, as its worker reports it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimReport {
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
    /// It may have been performed. The sender will write no more, and will hear no answer.
    Unanswered { why: String, setback: Setback },
    /// It is being sent, and its timeout has not passed.
    InFlight,
    /// Its timeout has passed. A final report may still follow.
    Overdue,
    /// The claim's process seems to have ended. It may only be frozen, so a report may still follow.
    SenderLost,
}

/// An HTTP answer starts with these bytes, and then its status. Logs also hold answers in an older
/// form, which starts with the status, and no number is encoded as these bytes.
pub const HTTP_ANSWER_MARK: (u8, u8) = (0x80, 0);

/// The status of an HTTP service's raw answer. It may set a pace, but it never decides an effect.
pub fn http_status(answer: &[u8]) -> Option<u16> {
    crate::codec::decode_start(answer.strip_prefix(&<[u8; 2]>::from(HTTP_ANSWER_MARK))?)
}

impl Fate {
    pub fn is_final(&self) -> bool {
        matches!(self, Self::Answered(_) | Self::Unsent(_) | Self::Unanswered { .. })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unsent {
    /// The claim never arrived, or the worker is draining or does not have the service.
    HandedBack,
    /// The request failed its last check before the socket.
    Corrupted,
    /// The claim had expired by the sender's clock.
    Expired,
    /// The service provably received nothing, as when it refused the connection.
    Unreachable(String),
    /// The worker's build cannot read all of the request, which another build may have made.
    Unreadable(String),
}

/// Why an attempt did not decide its effect. It affects when the effect is sent again, and never
/// whether that is safe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Setback {
    /// The service asks for fewer requests, and for none during this time, which may be zero.
    Busy(Duration),
    /// A failure that is likely to pass, such as a broken connection.
    Transient,
    /// The same request will probably get the same answer.
    Persistent,
    /// There was an answer that no worker can read.
    Unreadable,
    /// The service has taken the request, and will tell the outcome some other way.
    Accepted,
    /// Like `Persistent`, and the service asks for no request during this time.
    PersistentWithPause(Duration),
}

impl ClaimReport {
    pub fn new(token: Token, key: EffectKey, fate: Fate) -> Self {
        let seal = Seal::of(&(token, key, &fate));
        Self { token, key, fate, seal }
    }

    pub fn is_intact(&self) -> bool {
        self.seal == Seal::of(&(self.token, self.key, &self.fate))
    }
}

/// The input of an outcome handler or a repair handler. Pending sends store it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    pub memo: Bytes,
    pub news: News,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum News {
    /// The answer to the only attempt that can have performed the effect. Unless it says performed
    /// or refused, an outcome handler's copies end with a [`Ruling`] and the user's code does not run.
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
    /// As `Answered`, but another attempt may have performed the effect, so a refusal decides nothing.
    AnsweredAmongOthers(Bytes),
}

impl News {
    pub fn answered(answer: Bytes, is_sole: bool) -> Self {
        if is_sole { Self::Answered(answer) } else { Self::AnsweredAmongOthers(answer) }
    }
}

/// What the copies find that one answer proves about its own attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ruling {
    Performed,
    /// This attempt was not performed, and the effect should not be sent again.
    Refused,
    /// This attempt was not performed, and the effect should be sent again after this pause.
    TryLater(Duration),
    Inconclusive(Setback),
}

impl Ruling {
    /// Whether it decides the whole effect. `is_sole` says that no other attempt can have performed it.
    pub fn is_decisive(self, is_sole: bool) -> bool {
        self == Self::Performed || (self == Self::Refused && is_sole)
    }
}

/// The body of the send that has an unknown effect looked up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LookupBody<'a> {
    /// The service that got the effect. Release 0.5 sent the memo alone.
    pub service: Option<&'a str>,
    pub memo: &'a [u8],
}

impl<'a> LookupBody<'a> {
    /// It comes before a service. A memo is JSON, and so never begins with it.
    const MARK: [u8; 1] = [0];

    pub fn encode(effect: &Effect) -> Bytes {
        let mut body = Vec::from(Self::MARK);
        body.put_bytes(effect.service.as_bytes());
        body.extend_from_slice(&effect.memo);
        body.into()
    }

    pub fn read(body: &'a [u8]) -> Self {
        let mut rest = Cursor(body);
        let service = rest.skip(Self::MARK).then(|| rest.text()).flatten();
        Self { service, memo: rest.0 }
    }
}

/// What the copies find that a service says of an unknown effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LookupResult {
    /// `None` unless the answer is final.
    pub performed: Option<bool>,
    /// The start of the answer, or why there was none, for operators.
    pub evidence: String,
}

/// What a committing handler has learned about effects. They are named by their ordinals.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Findings {
    /// Effects that the handler was told may or may not have happened.
    pub unknown: Vec<u16>,
    /// Effects that it was told were refused.
    pub refused: Vec<u16>,
    /// Effects of its entity that the handler settles, each with whether it was performed.
    pub settled: Vec<(EffectId, bool)>,
}

impl Findings {
    /// Stands for the effect that an outcome handler or a repair handler was invoked about.
    pub const NOTIFIED: u16 = u16::MAX;

    /// Whether the handler was told that this effect was performed, if it was told either way.
    pub fn performed(&self, ordinal: u16) -> Option<bool> {
        (!self.unknown.contains(&ordinal)).then(|| !self.refused.contains(&ordinal))
    }
}

/// An operator's or a handler's decision on an effect in doubt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settlement {
    pub performed: bool,
    pub by: String,
    pub note: String,
    pub at: Timestamp,
}

impl Settlement {
    /// Made where the operator decides, and checked by every replica.
    pub fn seal_for(&self, key: EffectKey) -> Seal {
        Seal::of(&(key, self))
    }

    /// The same for an order to close the effect with this settlement.
    pub fn closing_seal_for(&self, key: EffectKey) -> Seal {
        Seal::of(&(key, self, "close"))
    }
}
