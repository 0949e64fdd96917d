//! What applying an entry gives rise to. A leader acts on these once the entry is proven.

use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::effect::{Claim, EffectKey, Token};
use twinrun_proto::proof::{Concluded, Reading, Statement, Underway, Unused};
use twinrun_proto::stream::{Batch, Receipt, Report};
use twinrun_proto::view::View;
use twinrun_proto::{Entity, InvocationId, Name, NodeId, Seal, Timestamp};

use super::effects::AttemptResult;
use super::sends::SendNote;

/// Something that leaves the shard, and so needs a proof.
#[derive(Debug)]
pub enum AnyStatement {
    /// A client's invocation has just ended.
    Concluded(Concluded),
    Batch(Batch),
    Receipt(Receipt),
    Report(Box<Report>),
    Claim(Claim),
    View(Box<View>),
    /// Each question in the log gets exactly one answer, so a leader pairs them up in order.
    Answer(Answer),
}

#[derive(Debug)]
pub enum Answer {
    Reading(Reading),
    Concluded(Entity, Concluded),
    Unused(Unused),
    Underway(Underway),
    Admin(Box<AdminAnswer>),
}

/// Something that only the leader needs to know.
#[derive(Debug)]
pub enum Note {
    Send(SendNote),
    TimerSet(Timestamp),
    TimerFired,
    /// The entity's hold has changed, so something may be able to run.
    Wake(Entity),
    /// The effect's row has changed.
    Effect(EffectKey),
    /// For the process's log: once, when it is committed, and not again at each replay.
    Notable(EffectKey, &'static str),
    /// The final report on this claim is committed, so its worker may forget it.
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
}

impl AnyStatement {
    pub fn seal(&self) -> Seal {
        match self {
            Self::Concluded(concluded) | Self::Answer(Answer::Concluded(_, concluded)) => {
                concluded.seal()
            }
            Self::Batch(batch) => batch.seal(),
            Self::Report(report) => report.seal(),
            Self::Receipt(receipt) => receipt.seal(),
            Self::Claim(claim) => claim.seal(),
            Self::View(view) => view.seal(),
            Self::Answer(Answer::Reading(reading)) => reading.seal(),
            Self::Answer(Answer::Unused(unused)) => unused.seal(),
            Self::Answer(Answer::Underway(underway)) => underway.seal(),
            Self::Answer(Answer::Admin(answer)) => Seal::of(answer),
        }
    }
}
