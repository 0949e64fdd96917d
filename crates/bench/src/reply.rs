//! What an answer means for the figures and for the books, however it travelled.

use serde::Deserialize;
use twinrun_check::PayoutOutcome;
use twinrun_client::proto::client::Sends;
use twinrun_client::proto::proof::End;
use twinrun_client::{Answer, Error, Outcome};

use crate::workload::Kind;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    /// With its credit, if it has one. `payout` is the outcome in the result of `payout_now`.
    Committed {
        payout: Option<PayoutOutcome>,
    },
    Declined,
    Read,
    /// A final error. If `orphans`, an inline effect may have happened all the same.
    Rejected {
        cause: String,
        orphans: bool,
    },
    /// Refused at the door.
    Overloaded,
    /// Certainly not run.
    NotRun(String),
    /// It may or may not commit.
    InDoubt(String),
}

/// The part of a ledger handler's result, or of an account's state, that the audit needs.
#[derive(Debug, Deserialize)]
pub struct Balance {
    pub balance: i64,
    pub outcome: Option<PayoutOutcome>,
}

impl Reply {
    pub fn of_answer(kind: Kind, answer: Result<Answer, Error>) -> Self {
        match answer {
            Ok(Answer::Concluded(outcome)) => Self::of_outcome(kind, outcome),
            Ok(Answer::State(Some(_))) => Self::Read,
            Ok(_) => Self::NotRun("a funded account was not found".into()),
            Err(Error::Overloaded) => Self::Overloaded,
            Err(Error::Unavailable(_)) => Self::InDoubt("unavailable".into()),
            Err(error) => Self::NotRun(error.to_string()),
        }
    }

    pub fn of_outcome(kind: Kind, Outcome { conclusion, sends }: Outcome) -> Self {
        let orphans = !conclusion.orphans.is_empty();
        match conclusion.end {
            End::Committed { result, .. } => match sends {
                Sends::Committed => Self::committed(kind, &result),
                Sends::Pending => Self::credit_outstanding(),
                Sends::Bounced(_) => Self::credit_bounced(),
            },
            End::Cancelled => Self::NotRun("cancelled".into()),
            End::Erased { .. } => Self::InDoubt("reply_erased".into()),
            End::Declined { .. } => Self::Declined,
            End::Diverged { .. } => Self::Rejected { cause: "diverged".into(), orphans },
            End::Failed { .. } => Self::Rejected { cause: "handler_failed".into(), orphans },
        }
    }

    pub fn committed(kind: Kind, result: &[u8]) -> Self {
        let outcome = || serde_json::from_slice::<Balance>(result).ok()?.outcome;
        Self::Committed { payout: (kind == Kind::PayoutNow).then(outcome).flatten() }
    }

    pub fn too_many_open() -> Self {
        Self::NotRun("too many open".into())
    }

    pub fn credit_outstanding() -> Self {
        Self::InDoubt("the credit was not committed in time".into())
    }

    /// The debit has committed, and its refund may not have yet.
    pub fn credit_bounced() -> Self {
        Self::InDoubt("the credit bounced".into())
    }

    /// The cause, if this counts as an error.
    pub fn error(&self) -> Option<&str> {
        match self {
            Self::Committed { .. } | Self::Declined | Self::Read => None,
            Self::Overloaded => Some("overloaded"),
            Self::Rejected { cause, .. } | Self::NotRun(cause) | Self::InDoubt(cause) => {
                Some(cause)
            }
        }
    }
}
