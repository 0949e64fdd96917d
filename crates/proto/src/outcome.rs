//! How one copy of a handler ended, and how it vouches for that.

use std::borrow::Cow;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::atomic::{JOINT_TAG, Joint, Wanted};
use crate::cursor::{Cursor, Put};
use crate::effect::{Effect, Findings, LookupResult, Ruling};
use crate::held_sends::HeldSends;
use crate::request::{Purpose, Record, RecordRef, Subject};
use crate::tape::Tape;
use crate::{BuildId, Entity, Extras, MachineId, Name, NodeId, Seal, ShardId, Timestamp, codec};

/// All that a copy did. Copies agree if their outcomes have the same [digest](Self::digest).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcome {
    pub ending: Ending,
    /// The running digest of every runtime call: its kind, its arguments and its result.
    pub calls: Seal,
    pub extras: Extras<OutcomeExtra>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OutcomeExtra {
    /// The [entries](crate::index::entries) of a commit's state, if its type has indexes.
    IndexEntries(Bytes),
}

/// How the extras of an outcome with entries begin.
const BEFORE_ENTRIES: [u8; 3] = [1, 1, 0];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    Commit(Commit),
    /// Final, and nothing is written.
    Decline {
        reason: String,
    },
    /// The handler panicked or passed a limit. Final, and nothing is written.
    Fail {
        message: String,
    },
    /// The handler waits for an inline effect. Workers keep nothing: once the effect has an answer,
    /// the handler runs again from the start on `tape` plus one event for `call` and `asked`.
    Suspend {
        effect: Box<Effect>,
        call: u32,
        asked: Seal,
        tape: Box<Tape>,
        /// Set if the last event was an answer that decided nothing. It is left off `tape`, and the
        /// handler goes on waiting for the same effect.
        ruling: Option<Ruling>,
    },
    /// An answer to an effect was decoded, and gave the outcome handler nothing to do.
    Rule(Ruling),
    /// Not final: the handler asked to be tried again.
    Retry {
        message: String,
    },
    /// Not run, and the ID is not used up.
    Refuse {
        why: Refusal,
        message: String,
    },
    /// The handler waits on the outside before it touches its state, and no prelude has been run.
    NeedsPrelude,
    /// The handler's call number `call` is not the one that the tape answers.
    OffTape {
        call: u32,
        made: String,
    },
    /// The request, the state or an event failed its seal, so nothing was run.
    BadInput {
        what: String,
    },
    /// The result of a query, or of a deletion with nothing to delete, as canonical JSON. No state is written.
    Answer {
        result: Bytes,
    },
    /// The handler has called an entity that is not on its tape.
    Borrow(Box<Wanted>),
    /// The handler has made calls, and has committed, declined or failed.
    Joint(Box<Joint>),
    /// What an unknown effect's lookup found, or `None` if the effect names no lookup.
    LookedUp(Option<LookupResult>),
    /// Not final: this build is too old for the state of the entity, or of one that it calls.
    LaterSchema {
        message: String,
    },
    /// Not final: the shard's [copies](crate::shared) of this shared type cannot be relied on yet.
    AwaitsShared {
        kind: Name,
    },
}

/// Starts the message of an [`Ending::Fail`] that a forbidden system call caused. The runtime writes
/// the start of every such message, so no panic's text can pass for this one.
pub const FORBIDDEN_CALL: &str = "the handler made the system call ";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    UnknownType,
    /// No such handler, or one that clients may not invoke.
    UnknownHandler,
    BadRequest,
    TooLarge,
    /// The entity is deleted, and takes no request ever again.
    Deleted,
}

/// The writes that were held until every copy asked for them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    pub record: Record,
    /// The handler that ran, for the entity's history.
    pub handler: Name,
    /// What the handler emitted, as a canonical JSON array. Empty if it emitted nothing.
    pub events: Bytes,
    /// Canonical JSON.
    pub result: Bytes,
    pub sends: Vec<Outgoing>,
    /// On-commit effects.
    pub effects: Vec<Effect>,
    pub findings: Findings,
}

/// The first byte of an encoded [`Outcome`] whose ending is a commit.
const COMMIT_TAG: u8 = 0;

/// A [`Commit`] whose parts are still in a handler's buffers.
pub struct CommitRef<'a> {
    pub record: RecordRef<'a>,
    pub handler: &'a str,
    pub events: &'a [u8],
    pub result: &'a [u8],
    pub sends: &'a HeldSends,
    pub effects: &'a [Effect],
    pub findings: &'a Findings,
}

impl CommitRef<'_> {
    /// Appends the encoding of the [`Ending::Commit`]. An [`Outcome`] adds the seal of the calls.
    #[inline]
    pub fn encode_into(&self, out: &mut Vec<u8>) {
        let RecordRef { version, schema, at, value, seal } = self.record;
        let Findings { unknown, refused, settled } = self.findings;
        out.push(COMMIT_TAG);
        out.put_varint(version);
        out.put_varint(schema.into());
        out.extend_from_slice(&at.0.to_le_bytes());
        out.put_bytes(value);
        out.extend_from_slice(&seal.0.to_le_bytes());
        out.put_bytes(self.handler.as_bytes());
        out.put_bytes(self.events);
        out.put_bytes(self.result);
        self.sends.encode_into(out);
        if self.effects.is_empty() && unknown.is_empty() && refused.is_empty() && settled.is_empty()
        {
            return out.extend_from_slice(&[0; 4]);
        }
        put_list(self.effects, out);
        put_list(unknown, out);
        put_list(refused, out);
        put_list(settled, out);
    }
}

#[inline(always)]
fn put_list(items: &[impl Serialize], out: &mut Vec<u8>) {
    out.put_varint(items.len() as u64);
    items.iter().for_each(|item| codec::encode_into(item, out));
}

impl Outcome {
    pub fn new(ending: Ending, calls: Seal) -> Self {
        Self { ending, calls, extras: Extras::default() }
    }

    /// Appends what follows the ending in the encoding.
    #[inline]
    pub fn put_end(calls: Seal, index_entries: &[u8], out: &mut Vec<u8>) {
        out.put_word(calls.0);
        if !index_entries.is_empty() {
            out.extend_from_slice(&BEFORE_ENTRIES);
            out.put_bytes(index_entries);
        }
    }

    /// Reads all of that, and gives the entries.
    #[inline]
    pub fn read_end(mut rest: Cursor<'_>) -> Option<&[u8]> {
        let _calls = rest.word()?;
        let index_entries = if rest.skip(BEFORE_ENTRIES) { rest.bytes()? } else { &[] };
        rest.0.is_empty().then_some(index_entries)
    }

    pub fn index_entries(&self) -> Bytes {
        self.extras.get(|OutcomeExtra::IndexEntries(it)| Some(it.clone())).unwrap_or_default()
    }

    /// The seal of an encoded outcome, which is what copies attest.
    #[inline]
    pub fn digest(encoded: &[u8]) -> Seal {
        Seal::of_bytes(&Self::comparable(encoded))
    }

    /// An encoded outcome without the text of an ending that is not final. That text is only a hint
    /// for the caller, and often prints something that differs between machines. Comparing it would
    /// turn "try again" into a final `diverged`.
    #[inline]
    pub fn comparable(encoded: &[u8]) -> Cow<'_, [u8]> {
        if let [COMMIT_TAG | JOINT_TAG, ..] = encoded {
            Cow::Borrowed(encoded)
        } else {
            Self::without_hint(encoded)
        }
    }

    #[cold]
    fn without_hint(encoded: &[u8]) -> Cow<'_, [u8]> {
        if let Ok(mut outcome) = codec::decode::<Self>(encoded)
            && let Ending::Retry { message } | Ending::Refuse { message, .. } = &mut outcome.ending
        {
            message.clear();
            return Cow::Owned(codec::encode(&outcome).into());
        }
        Cow::Borrowed(encoded)
    }

    #[inline]
    pub fn is_commit(encoded: &[u8]) -> bool {
        encoded.first() == Some(&COMMIT_TAG)
    }

    /// If `encoded` is a commit, the seal of its record.
    pub fn written(encoded: &[u8]) -> Option<Seal> {
        Self::record(encoded).map(|record| record.seal)
    }

    /// If `encoded` is a commit, its handler's result.
    pub fn result(encoded: &[u8]) -> Option<&[u8]> {
        let record = crate::encoded_record::written_by(encoded)?;
        let mut rest = Cursor(&encoded.strip_prefix(&[COMMIT_TAG])?[record.len()..]);
        let (_handler, _events) = (rest.bytes()?, rest.bytes()?);
        rest.bytes()
    }

    /// If `encoded` is a commit, its record. Far quicker than decoding it.
    #[inline]
    pub fn record(encoded: &[u8]) -> Option<RecordRef<'_>> {
        let [COMMIT_TAG, rest @ ..] = encoded else { return None };
        let (version, schema, at, value, seal) = codec::decode_start(rest)?;
        Some(RecordRef { version, schema, at, value, seal })
    }
}

/// A send as its handler asked for it. The sending shard gives it a position.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outgoing {
    pub to: Entity,
    pub handler: Name,
    pub body: Bytes,
    /// Counted from the clock reading in the commit's record. A delayed send is a durable timer.
    pub delay: Option<Duration>,
    /// The sender's handler that is invoked if the send is declined.
    pub bounce: Option<Name>,
}

impl Outgoing {
    /// Stands for the bounce handler of a [posting](Purpose::Posting). No handler can have this name.
    pub const POSTING: &str = "(posting)";

    /// The purpose of a send that names this bounce handler, and the handler that it really has.
    #[inline]
    pub fn purpose_of(bounce: Option<&str>) -> (Purpose, Option<&str>) {
        match bounce {
            None => (Purpose::Plain, None),
            Some(Self::POSTING) => (Purpose::Posting, None),
            Some(_) => (Purpose::Bouncing, bounce),
        }
    }
}

/// One dispatch of work to one crew. Never reused: a term has one leader, which counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AttemptId {
    pub shard: ShardId,
    pub term: u64,
    pub number: u64,
}

/// A worker in a crew.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Member {
    pub node: NodeId,
    pub machine: MachineId,
}

/// The workers that run the copies of one invocation.
pub type Crew = smallvec::SmallVec<[Member; 3]>;

/// What every copy of one handler must have in common. Each copy attests to it in its own name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Execution(Seal);

impl Execution {
    /// `input` comes from [`input_seal`], and `outcome` is an encoded [`Outcome`].
    pub fn new(
        attempt: AttemptId,
        build: BuildId,
        subject: &Subject,
        input: Seal,
        outcome: &[u8],
    ) -> Self {
        Self::sealed(attempt, build, subject, input, Outcome::digest(outcome))
    }

    /// As [`Execution::new`], for whoever has only the outcome's digest.
    pub fn sealed(
        attempt: AttemptId,
        build: BuildId,
        subject: &Subject,
        input: Seal,
        outcome: Seal,
    ) -> Self {
        Self::of_seals(attempt, build, Seal::of(subject), input, outcome)
    }

    /// As [`Execution::sealed`], with the seal of the encoded [`Subject`].
    #[inline]
    pub fn of_seals(
        AttemptId { shard, term, number }: AttemptId,
        build: BuildId,
        subject: Seal,
        input: Seal,
        outcome: Seal,
    ) -> Self {
        Self(Seal::of_words([shard.0.into(), term, number, build.0, subject.0, input.0, outcome.0]))
    }

    /// What [`sum_of`] gives if every member of the crew attests this.
    pub fn attested_by(self, crew: &[Member]) -> Seal {
        sum_of(crew.iter().map(|member| self.attestation(*member)))
    }

    pub fn attestation(self, by: Member) -> Seal {
        self.0.then(Seal(u64::from(by.node.0) << 32 | u64::from(by.machine.0)))
    }
}

/// A crew's attestations of one execution, as the log holds them: their sum. If any one of them is
/// wrong then so is the sum, so a replica still checks every copy.
pub fn sum_of(attestations: impl Iterator<Item = Seal>) -> Seal {
    Seal(attestations.fold(0, |sum, attestation| sum.wrapping_add(attestation.0)))
}

/// What a turn started from: the seal of the state, and for an invocation that resumes after an
/// inline effect, the logged tape that it must replay. That leaves out the date of the answer, which
/// [each dispatch sets](Tape::resumed_at).
pub fn input_seal(record: Seal, resumed_on: Option<&Tape>) -> Seal {
    let undated = resumed_on.map(|tape| tape.clone().resumed_at(Timestamp::default()));
    dated_input_seal(record, undated.as_ref())
}

/// As [`input_seal`], for entries before protocol 6.
pub fn dated_input_seal(record: Seal, resumed_on: Option<&Tape>) -> Seal {
    resumed_on.map_or(record, |tape| record.then(Seal::of(tape)))
}
