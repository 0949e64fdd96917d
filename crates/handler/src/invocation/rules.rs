//! Which release's rules an invocation is played by.
//!
//! An invocation that waits on an inline effect is stored as its tape, and resumes only if it makes the
//! same calls again. A tape does not say which release recorded it. So one that a handler does not
//! follow under the current rules is tried once more, under the earlier ones.

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Rules {
    #[default]
    Current,
    /// Up to release 0.3, an inline effect took its ordinal when it was first polled, and a task was
    /// polled once for each time that it was woken.
    BeforeProtocol6,
}
