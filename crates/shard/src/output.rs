//! What applying an entry gives rise to. A leader acts on these once the entry is proven.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::dated::KeyId;
use twinrun_proto::effect::{Claim, EffectKey, Token};
use twinrun_proto::lists::Listed;
use twinrun_proto::outcome::Refusal;
use twinrun_proto::positions::Positions;
use twinrun_proto::proof::{
    Barred, Concluded, Expired, Reading, Readings, Statement, Taken, Underway, Unused,
};
use twinrun_proto::stream::{Batch, Receipt, Report, SendId};
use twinrun_proto::time::Date;
use twinrun_proto::view::View;
use twinrun_proto::{Entity, InvocationId, Name, NodeId, Seal, ShardId, Timestamp};

use crate::Tally;
use crate::rows::{Attempt, Charter, OutstandingKey};

/// An entry has ended this key without a commit, or has cancelled it for some handlers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Denial {
    pub entity: Entity,
    pub key: KeyId,
}

/// Gathers what one entry gives rise to. A follower keeps only the seals.
pub(crate) struct Output {
    is_leader: bool,
    seals: Vec<Seal>,
    statements: Vec<AnyStatement>,
    notes: Vec<Note>,
    pub tally: Tally,
    pub denied: Vec<Denial>,
}

impl Output {
    /// `expected` is about how many statements there will be.
    pub fn new(is_leader: bool, expected: usize) -> Self {
        let kept = if is_leader { expected } else { 0 };
        let (statements, notes) = (Vec::with_capacity(kept), Vec::with_capacity(kept));
        Self {
            is_leader,
            seals: Vec::with_capacity(expected),
            statements,
            notes,
            tally: Tally::default(),
            denied: Vec::new(),
        }
    }

    pub fn declare(&mut self, statement: AnyStatement) {
        self.declare_sealed(statement.seal(), || statement);
    }

    /// For a statement whose seal was made from bytes that exist already. Only a leader builds it.
    #[inline]
    pub fn declare_sealed(&mut self, seal: Seal, build: impl FnOnce() -> AnyStatement) {
        self.seals.push(seal);
        if self.is_leader {
            let statement = self.statements.push_mut(build());
            debug_assert_eq!(statement.seal(), seal, "{statement:?}");
        }
    }

    pub fn answer(&mut self, answer: Answer) {
        self.declare(AnyStatement::Answer(answer));
    }

    #[inline]
    pub fn note(&mut self, note: impl Into<Note>) {
        if self.is_leader {
            self.notes.push(note.into());
        }
    }

    pub fn into_parts(self) -> (Vec<Seal>, Vec<AnyStatement>, Vec<Note>) {
        (self.seals, self.statements, self.notes)
    }
}

/// Something that leaves the shard, and so needs a proof.
#[derive(Debug)]
pub enum AnyStatement {
    /// A client's invocation has just ended.
    Concluded(Concluded),
    /// A crew has refused a call on the entity's present state, and the call's ID is unused.
    Refused {
        id: InvocationId,
        why: Refusal,
        message: String,
    },
    Batch(Batch),
    Receipt(Receipt),
    Report(Box<Report>),
    Claim(Claim),
    View(Box<View>),
    Charter(Box<Charter>),
    /// Each question in the log gets exactly one answer, so a leader pairs them up in order.
    Answer(Answer),
}

#[derive(Debug)]
pub enum Answer {
    Reading(Reading),
    Readings(Readings),
    /// With the date of its key.
    Concluded(Entity, Option<Date>, Concluded),
    Unused(Unused),
    Underway(Underway),
    Expired(Expired),
    Taken(Taken),
    Barred(Barred),
    /// A limited token has asked about a key that is not its own.
    OutOfReach(InvocationId),
    /// A request was taken for a repeat, but its key is cancelled only for other handlers.
    NoRepeat(InvocationId),
    /// The key has run in commits that are lost, and may run again.
    Lost(InvocationId),
    Listed(Listed),
    Admin(Box<AdminAnswer>),
}

/// Something that only the leader needs to know.
#[derive(Debug)]
pub enum Note {
    Send(SendNote),
    TimerSet(Timestamp),
    TimerFired,
    DistantTimerSet(Timestamp),
    DistantTimerCancelled,
    /// The changes that were queued for a child are deleted.
    SplitCancelled,
    /// This child has no slots, and its split cannot end as commits are lost.
    Stranded(ShardId),
    /// This child has answered a claim.
    Cleared(ShardId, Attempt),
    /// The entity's hold has changed, so something may be able to run.
    Wake(Entity),
    /// The effect's row has changed.
    Effect(EffectKey),
    /// For the process's log: once, when it is committed, and not again at each replay.
    Notable(EffectKey, &'static str),
    /// For the process's log too. A deposed leader's last entries can find a loss where there is none.
    Lost(Lost),
    /// The final report on this claim is committed, or its effect has ended, so its worker may forget it.
    Reported(Token),
    /// How one attempt at an effect went.
    Attempted {
        service: Name,
        sender: NodeId,
        result: AttemptResult,
    },
    /// A suspended invocation's effect could not be sent, so it ended without using up its ID.
    Withdrawn {
        id: InvocationId,
        reason: String,
    },
    /// A search may have paused, listed or resumed atomic calls.
    CallSearch,
    /// A search has found that no other shard has any of this one's slots.
    SlotsConfirmed,
    /// With the cause of the deletion, for a restore that reads the log after its cut.
    Deleted(Entity, Name),
    /// A direct send has written shared data, and waits for that to spread.
    Unconfirmed(SendId),
}

#[derive(Debug)]
pub enum Lost {
    /// With which they are.
    Sends(String),
    RowsOfSplit,
}

/// What a leader learns of sends from a proven entry.
#[derive(Debug, PartialEq, Eq)]
pub enum SendNote {
    /// The log now knows how these sends to that shard have ended.
    Settled { to: ShardId, positions: Positions },
    /// A direct send is acknowledged, and may still be in its receiver's queue.
    Outstanding(OutstandingKey),
    /// The entry has stated the batches that [`Sending::Restate`](crate::entry::Sending::Restate) asked for.
    Restated(ShardId),
    /// A send to this shard has committed or bounced.
    Ended(SendId),
    /// A send to this shard has stepped aside.
    Parked(SendId),
    /// This entity's parked sends should be tried at once.
    Retry(Entity),
    /// An operator wants this parked send tried at once.
    RetryOne(SendId),
}

impl From<SendNote> for Note {
    fn from(note: SendNote) -> Self {
        Self::Send(note)
    }
}

/// How an attempt went, for the leader to pace the service and to compare senders by.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AttemptResult {
    /// The service performed the effect, or accepted it.
    Succeeded,
    /// The service has told a handler the outcome some other way, as by a webhook.
    Reported,
    Refused,
    /// The service asked for fewer requests, and for none during this time.
    Busy(Duration),
    /// An effect that fails again says more about itself than about its service.
    Failed {
        is_repeat: bool,
    },
}

impl AnyStatement {
    pub fn seal(&self) -> Seal {
        match self {
            Self::Concluded(concluded) | Self::Answer(Answer::Concluded(.., concluded)) => {
                concluded.seal()
            }
            Self::Refused { id, why, message } => Seal::of(&(id, why, message)),
            Self::Batch(batch) => batch.seal(),
            Self::Report(report) => report.seal(),
            Self::Receipt(receipt) => receipt.seal(),
            Self::Claim(claim) => claim.seal(),
            Self::View(view) => view.seal(),
            Self::Charter(charter) => charter.seal(),
            Self::Answer(Answer::Reading(reading)) => reading.seal(),
            Self::Answer(Answer::Readings(readings)) => readings.seal(),
            Self::Answer(Answer::Unused(unused)) => unused.seal(),
            Self::Answer(Answer::Underway(underway)) => underway.seal(),
            Self::Answer(Answer::Expired(expired)) => expired.seal(),
            Self::Answer(Answer::Taken(taken)) => taken.seal(),
            Self::Answer(Answer::Barred(barred)) => barred.seal(),
            Self::Answer(Answer::OutOfReach(id) | Answer::NoRepeat(id) | Answer::Lost(id)) => {
                Seal::of(id)
            }
            Self::Answer(Answer::Listed(listed)) => listed.seal(),
            Self::Answer(Answer::Admin(answer)) => Seal::of(answer),
        }
    }
}
