//! Deletion handlers, and what still runs on an entity after its deletion.

use twinrun_proto::deletion::HANDLER;
use twinrun_proto::outcome::{Ending, Refusal};
use twinrun_proto::request::{Purpose, Record, Request};

use super::{App, Invoker};
use crate::error::refuse;
use crate::handler::{self, Handler};
use crate::state::State;

impl App {
    /// Lets callers with the `delete` scope delete entities of this type. The handler sees the state
    /// one last time, and declines if the entity must stay. If it returns `Ok`, its commit is the deletion.
    ///
    /// A deleted entity takes no call or send ever again. Its timers, bounces, outcomes and repairs
    /// still run, and so do postings to it, starting from the `Default` state.
    #[must_use]
    pub fn deletion<S: State>(self, handler: impl Handler<S, (), Output = ()>) -> Self {
        self.register(HANDLER, Invoker::Deletion, false, (handler::json_input, None), handler)
    }
}

/// A deleted entity turns away all that has a sender who can be told. The rest would be lost, so it runs.
#[cold]
pub(super) fn admit(request: &Request, record: &Record) -> Result<(), Box<Ending>> {
    let reason = format!("{} is deleted", request.subject.entity);
    match request.subject.purpose() {
        _ if !record.is_deleted() => Ok(()),
        None if request.handler == HANDLER && !record.is_tombstone() => Ok(()),
        None => Err(refuse(Refusal::Deleted, reason).into()),
        Some(Purpose::Plain | Purpose::Bouncing | Purpose::Hosted | Purpose::Loan) => {
            Err(Ending::Decline { reason }.into())
        }
        Some(
            Purpose::Bounce
            | Purpose::Outcome(_)
            | Purpose::Lookup(_)
            | Purpose::Repair(_)
            | Purpose::Timer(_)
            | Purpose::Posting,
        ) => Ok(()),
    }
}

pub(super) fn not_registered(kind: &str) -> Box<Ending> {
    let cause = format_args!("{kind} has no deletion handler: add one with App::deletion");
    refuse(Refusal::UnknownHandler, cause).into()
}
