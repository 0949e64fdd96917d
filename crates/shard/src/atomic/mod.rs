//! Atomic calls: several entities change in one turn of one of them, the *host*.
//!
//! | Step | Logged by | Does |
//! | --- | --- | --- |
//! | Lend | each other entity's shard | Locks the entity, and sends its state to the host. |
//! | Decide | the host's shard | Checks a joint outcome against the borrowed states, and sends each commit to its entity. |
//! | Commit | each other entity's shard | Stores the state, and issues the history, sends and effects. |
//! | Return | the host's shard, and then the lender's | Unlocks the entity. It travels with the last commit, if one entry has both. |
//!
//! A host may decide any number of invocations during one loan. It is the caller's own entity, unless
//! the caller has *delegated* its invocation to a busy entity that it calls.
//!
//! # Why this is safe
//!
//! - **Each entity has one writer.** That is its own shard until it logs the loan, the host until that
//!   logs the return, and its own shard again once it has taken the return. The steps travel in order,
//!   so by then it has taken every commit.
//! - **All or nothing.** One item posts all of an invocation's commits, and streams lose none. Until
//!   that item nothing has changed, so a return has nothing to undo.
//! - **Strictly serializable.** At that item the host is the only writer of every entity that the
//!   invocation reads or writes, and nobody can read a lent entity but through its host.
//! - **Nothing is computed on undecided state.** A loan carries only what its lender has proven.
//!
//! Leaders choose who borrows what and when. A wrong choice can delay an invocation, and no more.

mod decision;
mod delegation;
mod loans;
pub mod search;
mod search_answers;
#[cfg(test)]
mod tests;

use twinrun_proto::atomic::loan::LoanStep;
use twinrun_proto::commits::Cause;
use twinrun_proto::disk::Damaged;
use twinrun_proto::request::Purpose;
use twinrun_proto::stream::PendingSend;
use twinrun_proto::{Entity, codec};

use crate::context::Halt;
use crate::entry::Atomic;
use crate::output::Answer;
use crate::turns::{CommitLogs, Turns};

impl Turns<'_, '_> {
    pub fn atomic_item(&mut self, logs: &mut CommitLogs, item: Atomic) -> Result<(), Halt> {
        match item {
            Atomic::Lend { entity, host, term } => self.lend(entity, host, term),
            Atomic::Remind(entity) => self.tell_host(entity, LoanStep::Remind),
            Atomic::Probe(entity, id) => self.tell_host(entity, |_| LoanStep::Probe(id)),
            Atomic::Return { entity, host } => self.give_back(entity, host),
            Atomic::Deliver(send) => self.deliver(logs, send),
            Atomic::Delegate { host, hosted, token } => self.delegate(host, &hosted, token),
            Atomic::Read { host, entities, nonce } => self.read_all(&host, entities, nonce),
            Atomic::Inquire(id) => self.inquire(id),
            Atomic::Recovered => Ok(search::note_recovery(self.cx)?),
            Atomic::Search(ask) => {
                logs.history.flush(self.cx);
                let answer = search_answers::answer(self.cx, *ask)?;
                self.cx.output.answer(Answer::Admin(Box::new(answer)));
                Ok(())
            }
            Atomic::SearchStatus { is_quiet, shards } => {
                let answer = search_answers::status(self.cx, is_quiet, shards)?;
                self.cx.output.answer(Answer::Admin(Box::new(answer)));
                Ok(())
            }
            Atomic::Complete(send) => self.complete(logs, send),
        }
    }

    /// `cause` is that of the commit which the step holds, if it holds one.
    fn post_step(
        &mut self,
        (from, to): (Entity, Entity),
        step: &LoanStep,
        cause: Option<Cause>,
    ) -> Result<(), Damaged> {
        let cause = cause.map(|cause| cause.text(from.as_str()));
        let (handler, body, purpose) = (step.name().into(), codec::encode(step), Purpose::Loan);
        let send =
            PendingSend { from, to, handler, body, purpose, bounce: None, cause, is_direct: false };
        self.outbox.post_step(self.cx, step, send)
    }
}
