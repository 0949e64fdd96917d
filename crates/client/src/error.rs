//! Why a call gave no answer, or why a commit is not a success.

use bytes::Bytes;
use twinrun_net::DialError;
use twinrun_proto::json::BadJson;
use twinrun_proto::names::BadName;
use twinrun_proto::outcome::Refusal;

use crate::Committed;

const DO_NOT_REDO: &str = "the invocation itself committed, so do not retry it under a new key";

/// Why a call did not succeed. After `Pending`, `Bounced` or `Shape` the invocation has committed,
/// after `Unavailable` it may have, `ReplyErased` says whether it has, and after any other this call had no effect.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The outcome is not known. Send the same request again, under the same idempotency key.
    #[error("{0}")]
    Unavailable(String),
    /// The invocation committed, and a send of its may yet commit or bounce. Send the same request
    /// again, under the same idempotency key, to learn which.
    #[error("a send is still on its way; {DO_NOT_REDO}, and repeat it to learn how the send ends")]
    Pending(Box<Committed<Bytes>>),
    /// The invocation committed, and so did its sends, except for those in [`Committed::bounced`].
    /// This is final.
    #[error("{}; {DO_NOT_REDO}", .0.describe_bounces())]
    Bounced(Box<Committed<Bytes>>),
    /// This call started nothing. Send it again after a pause.
    #[error("the cluster is overloaded, and this request started nothing")]
    Overloaded,
    #[error(
        "this idempotency key was already used on this entity for a different request or for the deletion of an earlier state, which may have committed"
    )]
    KeyReused,
    /// The [dated key](crate::new_key) is too old, and never runs from now on. It may have committed
    /// before it expired, even in this call, which the entity's history shows. This is final.
    ///
    /// A cancelled key gets this too, if it is known to have run in commits that a restore or a forced
    /// recovery has lost. The history lacks those.
    #[error(
        "this idempotency key has expired and never runs from now on; it may have committed before, so see the entity's history before you use a new key, and after a restore or a forced recovery ask an operator too"
    )]
    KeyExpired,
    /// The key has ended and never runs again, but its entity was [deleted](crate::Client::delete), and
    /// its reply with it. This is final.
    #[error(
        "this idempotency key has {}, and its reply was erased with its entity",
        if *.has_committed { "committed" } else { "ended without a commit" }
    )]
    ReplyErased { has_committed: bool },
    /// Not run, and the idempotency key is not used up.
    #[error("{message}")]
    Refused { why: Refusal, message: String },
    /// The answer is proven, but it is not of the type that the caller asked for.
    /// If the answer is an invocation's result, this has its `commit`.
    #[error("the answer does not have the expected shape: {why}")]
    Shape { why: String, commit: Option<Box<Committed<Bytes>>> },
    /// The token is wrong, or does not allow this.
    #[error("{0}")]
    Forbidden(String),
    /// An operator's request names something that does not exist.
    #[error("{0}")]
    NotFound(String),
    /// An operator's request was understood, and is not possible in the cluster's present state.
    #[error("{0}")]
    Conflict(String),
}

impl Error {
    /// Set if the invocation committed, whatever went wrong afterwards. Never retry it under a new key.
    pub fn committed(&self) -> Option<&Committed<Bytes>> {
        match self {
            Self::Pending(commit) | Self::Bounced(commit) => Some(commit),
            Self::Shape { commit, .. } => commit.as_deref(),
            _ => None,
        }
    }

    /// Whether no repeat of the invocation can end otherwise.
    pub fn is_final(&self) -> bool {
        match self {
            Self::Bounced(_) | Self::KeyReused | Self::KeyExpired | Self::ReplyErased { .. } => {
                true
            }
            Self::Refused { why, .. } => *why == Refusal::Deleted,
            Self::Unavailable(_) | Self::Pending(_) | Self::Overloaded | Self::Shape { .. } => {
                false
            }
            Self::Forbidden(_) | Self::NotFound(_) | Self::Conflict(_) => false,
        }
    }

    /// What is known of an invocation whose repeat has failed so, after a try that gave `earlier`.
    /// A repeat that started nothing does not say that the earlier try did not.
    #[must_use]
    pub fn after(self, earlier: Self) -> Self {
        let knowledge = |it: &Self| {
            (it.is_final(), it.committed().is_some(), matches!(it, Self::Unavailable(_)))
        };
        std::cmp::max_by_key(earlier, self, knowledge)
    }

    pub(crate) fn shape(why: impl ToString) -> Self {
        Self::Shape { why: why.to_string(), commit: None }
    }

    pub(crate) fn shape_of_result(why: &serde_json::Error, commit: Committed<Bytes>) -> Self {
        Self::Shape { why: format!("{why}; {DO_NOT_REDO}"), commit: Some(commit.into()) }
    }

    /// A query's result may fail to decode too, but it has committed nothing.
    pub(crate) fn of_query(self) -> Self {
        match self {
            Self::Shape { why, .. } => {
                Self::shape(why.trim_end_matches(&format!("; {DO_NOT_REDO}")))
            }
            other => other,
        }
    }

    pub fn bad_request(message: impl ToString) -> Self {
        Self::Refused { why: Refusal::BadRequest, message: message.to_string() }
    }
}

impl From<BadName> for Error {
    fn from(error: BadName) -> Self {
        Self::bad_request(error)
    }
}

impl From<BadJson> for Error {
    fn from(error: BadJson) -> Self {
        Self::bad_request(format_args!("the body is not acceptable JSON: {error}"))
    }
}

pub(crate) fn unexpected(answer: &impl std::fmt::Debug) -> Error {
    Error::Unavailable(format!("a keeper answered another question: {answer:.200?}"))
}

#[derive(Debug, thiserror::Error)]
pub enum ConnectError {
    /// The cluster file, the certificate or the list of seeds cannot be used.
    #[error("{0}")]
    Settings(String),
    /// A keeper refused the token or the joining node, or is not of this cluster.
    #[error("{0}")]
    Denied(String),
    #[error("no keeper answered ({0})")]
    Unreachable(String),
}

impl ConnectError {
    /// `answers` describes the keepers that answered, and were of no use.
    pub(crate) fn after(failures: &[(String, DialError)], mut answers: Vec<String>) -> Self {
        for (at, why) in failures {
            match why {
                DialError::Rejected(_) | DialError::Untrusted(_) => {
                    return Self::Denied(format!("{at}: {why}"));
                }
                DialError::Refused | DialError::Lost(_) => answers.push(format!("{at}: {why}")),
            }
        }
        answers.sort_unstable();
        Self::Unreachable(answers.join("; "))
    }
}
