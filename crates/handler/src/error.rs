//! The ways in which a handler can end without a commit.

use std::any::Any;
use std::fmt::Display;

use twinrun_proto::limits::MESSAGE_BYTES;
use twinrun_proto::outcome::{Ending, Refusal};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Ends a handler with nothing written.
///
/// `?` turns [`Unavailable`] into [`Error::retry`], and any other error into [`Error::decline`]
/// with that error's text as the reason.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Error {
    kind: Kind,
    message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    Decline,
    Retry,
    BadRequest,
}

impl Error {
    /// Final: a repeat of this invocation ID gets the same reason.
    pub fn decline(reason: impl Display) -> Self {
        Self { kind: Kind::Decline, message: message(reason) }
    }

    /// Not final: the caller is told to send the same request again.
    pub fn retry(cause: impl Display) -> Self {
        Self { kind: Kind::Retry, message: message(cause) }
    }

    /// The input is wrong whatever the state. The caller gets 400, and the ID is not used up.
    pub fn bad_request(cause: impl Display) -> Self {
        Self { kind: Kind::BadRequest, message: message(cause) }
    }

    /// A 400 tells the caller that nothing happened. After an inline effect that is untrue, so a bad
    /// request becomes a decline.
    pub(crate) fn into_ending(self, after_effect: bool) -> Ending {
        let Self { kind, message } = self;
        match kind {
            Kind::Retry => Ending::Retry { message },
            Kind::BadRequest if !after_effect => {
                Ending::Refuse { why: Refusal::BadRequest, message }
            }
            Kind::Decline | Kind::BadRequest => Ending::Decline { reason: message },
        }
    }

    pub fn message(&self) -> &str {
        &self.message
    }
}

impl<E: std::error::Error + 'static> From<E> for Error {
    fn from(error: E) -> Self {
        let any: &dyn Any = &error;
        // Trouble outside may pass, so it must not use up the caller's ID.
        if any.is::<Unavailable>() || any.is::<BadWire>() {
            Self::retry(error)
        } else {
            Self::decline(error)
        }
    }
}

/// A called handler has declined, and has written nothing. `?` makes it the caller's decline.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{reason}")]
pub struct Declined {
    pub reason: String,
}

impl Declined {
    pub(crate) fn new(reason: impl Display) -> Self {
        Self { reason: message(reason) }
    }
}

/// A lookup gave no usable answer, or a timeout passed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Unavailable(String);

impl Unavailable {
    pub fn new(cause: impl Display) -> Self {
        Self(message(cause))
    }
}

/// A request or an answer that cannot be encoded, or cannot be believed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct BadWire(pub(crate) String);

impl BadWire {
    pub fn new(cause: impl ToString) -> Self {
        Self(cause.to_string())
    }

    pub(crate) fn in_answer_of(&self, service: &str) -> String {
        format!("this build cannot read all of {service}'s answer: {self}")
    }
}

impl From<BadWire> for Unavailable {
    fn from(error: BadWire) -> Self {
        Self::new(error)
    }
}

/// Text that is cut to the limit on messages.
pub(crate) fn message(text: impl Display) -> String {
    let mut text = text.to_string();
    text.truncate(text.floor_char_boundary(MESSAGE_BYTES));
    text
}

pub(crate) fn fail(cause: impl Display) -> Ending {
    Ending::Fail { message: message(cause) }
}

pub(crate) fn refuse(why: Refusal, cause: impl Display) -> Ending {
    Ending::Refuse { why, message: message(cause) }
}

/// The failure that a panic with this payload gives.
pub(crate) fn panicked(payload: &(dyn Any + Send)) -> Ending {
    fail(format_args!("the handler panicked: {}", panic_text(payload)))
}

pub(crate) fn panic_text(payload: &(dyn Any + Send)) -> &str {
    let owned = || payload.downcast_ref::<String>().map(String::as_str);
    payload.downcast_ref::<&str>().copied().or_else(owned).unwrap_or("(no message)")
}
