//! An invocation that a log item may end.

use twinrun_proto::commits::{Cause, Rerun};
use twinrun_proto::outcome::{dated_input_seal, input_seal};
use twinrun_proto::reach::HandlerId;
use twinrun_proto::version::Version;
use twinrun_proto::{Entity, Seal, TokenId, shared};

use crate::context::Context;
use crate::in_place::SubjectRef;
use crate::rows::{Hold, Suspended};
use crate::sends::Received;
use crate::tables::State;

/// An invocation that belongs to this shard and has not ended.
pub struct Admitted<'e> {
    pub subject: &'e SubjectRef<'e>,
    /// As it was before this item.
    pub hold: Option<Box<Hold>>,
    pub is_lent: bool,
    /// It is one part of the hosted invocation that `send` has brought, and does not end that.
    pub is_call_to_host: bool,
    pub retried: bool,
    pub send: Option<Received<'e>>,
    /// Its client's. A send has its own in its cause.
    pub token: Option<&'e str>,
    /// That of a client's invocation, if the log says. Only a commit names its own.
    pub handler: Option<HandlerId>,
    /// False if its key is known to have no row.
    pub may_be_barred: bool,
    /// That which a restore has left on its key, that of the send which has brought a delegated
    /// invocation's end, or one that an earlier release has left off its own send.
    pub added_rerun: Option<Rerun>,
}

impl<'e> Admitted<'e> {
    /// For an invocation whose entity is neither held nor lent, or whose end does not depend on that.
    #[inline]
    pub fn new(subject: &'e SubjectRef<'e>, retried: bool, send: Option<Received<'e>>) -> Self {
        Self {
            subject,
            hold: None,
            is_lent: false,
            is_call_to_host: false,
            retried,
            send,
            token: None,
            handler: None,
            may_be_barred: true,
            added_rerun: None,
        }
    }

    pub fn entity(&self) -> Entity {
        self.subject.entity.to_entity()
    }

    /// Its client's token, for a row that outlasts this entry.
    pub fn token_id(&self) -> Option<TokenId> {
        self.token.and_then(TokenId::decoded)
    }

    /// The client's invocation that led to this one, or that this one is.
    #[inline]
    pub fn cause(&self, version: Version) -> Option<Cause<'e>> {
        match self.subject.idempotency_key() {
            Some(key) => {
                let held = self.hold.as_ref().and_then(|it| it.rerun());
                let rerun = self.added_rerun.map(|it| it.and(held)).or(held);
                Some(Cause {
                    rerun,
                    ..Cause::new(self.token, key, self.subject.entity.name, version)
                })
            }
            None => {
                let cause = self.send.as_ref()?.send.cause(version);
                let Some(rerun) = self.added_rerun else { return cause };
                let cause = cause.unwrap_or_else(|| Cause::parse("", ""));
                Some(Cause { rerun: Some(rerun.and(cause.rerun)), ..cause })
            }
        }
    }

    /// The input seal that its copies attest.
    #[inline]
    pub fn input(&self, state: &State, cx: &Context) -> Seal {
        let is_undated = cx.entry.version >= Version::UNDATED_INPUT_SEALS;
        let seal = if is_undated { input_seal } else { dated_input_seal };
        let input = seal(state.seal, self.suspended().map(|suspended| &suspended.tape));
        shared::input(input, cx.shared.table)
    }

    #[inline]
    pub fn is_blocked(&self) -> bool {
        self.is_lent
            || self.hold.as_ref().is_some_and(|hold| !hold.admits(&self.subject.to_subject()))
    }

    /// What was logged of this invocation, if it has been suspended.
    #[inline]
    pub fn suspended(&self) -> Option<&Suspended> {
        let suspended = self.hold.as_ref()?.suspended.as_deref();
        suspended.filter(|suspended| self.subject.is(&suspended.request.subject))
    }
}
