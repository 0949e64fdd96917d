//! Runs a called handler, inside its caller's copy.
//!
//! A callee is an invocation of its own, with its own tasks and writes. It cannot wait on the
//! outside, so it runs to its end before its caller goes on. Undoing it therefore only takes
//! forgetting the parts that have ended since it began.

use std::cell::RefCell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;

use bytes::Bytes;
use futures_util::future::LocalBoxFuture;
use twinrun_proto::atomic::{EntityState, Hosted, Part};
use twinrun_proto::limits::{CALL_DEPTH, OUTCOME_BYTES, PARTS};
use twinrun_proto::outcome::{Ending, Outcome, Refusal};
use twinrun_proto::request::{Record, Request};
use twinrun_proto::tape::Tape;
use twinrun_proto::worker::Step;
use twinrun_proto::{Entity, Seal, codec};

use super::call_tree::{CallTree, NO_INLINE_EFFECT};
use super::calls::Calls;
use super::{Call, Ended, Invocation, text};
use crate::error::{Declined, fail};

pub(super) type SharedTree = Rc<RefCell<CallTree>>;

/// Starts a called handler, whose result must read back whole.
pub(crate) trait StartCallee:
    FnOnce(Rc<Invocation>) -> LocalBoxFuture<'static, Ended>
{
}

impl<F: FnOnce(Rc<Invocation>) -> LocalBoxFuture<'static, Ended>> StartCallee for F {}

impl Invocation {
    /// Gives the callee's encoded result or its decline, or `None` if an entity has yet to be borrowed.
    pub fn call_entity(
        &self,
        to: Entity,
        (handler, start): (&str, impl StartCallee),
        body: Bytes,
    ) -> Option<Result<Bytes, Declined>> {
        self.refuse_in_query("call another entity");
        let arguments = Seal::of(&(&to, handler, &body));
        self.call(Call::Atomic, arguments, || format!("{to} {handler} {}", text(&body)));
        self.hold(body.len());
        let shared = self.call_tree().clone();
        let mut tree = shared.borrow_mut();
        tree.calls += 1;
        if tree.calls > PARTS {
            self.halt(fail(format_args!("the handler passed the limit of {PARTS} calls")));
        } else if tree.callers.len() > CALL_DEPTH {
            self.halt(fail(format_args!(
                "the calls passed the limit of {CALL_DEPTH} on their depth"
            )));
        } else if tree.callers.contains(&to) {
            // Its handler has the state in hand, and would overwrite whatever the call wrote.
            return Some(Err(Declined::new(format_args!("{to} cannot be called while it calls"))));
        }
        let record = tree.state_of(&to)?;
        let request = Part::request(tree.root, tree.calls, (to.clone(), handler), body);
        tree.check_pause(&request).unwrap_or_else(|ending| self.halt(*ending));
        let earlier_parts = tree.parts.len();
        tree.callers.push(to);
        drop(tree);

        let callee = Rc::new(self.callee(request, record, shared.clone()));
        let ended = callee.play_callee(start);
        callee.calls.take_transcript().into_iter().for_each(|line| {
            self.calls.note(|| format!("{}: {line}", callee.entity()));
        });
        // However it ended, or copies that went wrong in different ways could fail with one message.
        self.amend(callee.calls.digest(), || format!("{} ended", callee.entity()));
        self.advance_clock(callee.clock.get());

        let mut tree = shared.borrow_mut();
        tree.callers.pop();
        match ended?.map_err(|ending| *ending) {
            Ok(()) => Some(Ok(self.keep_part(&callee, &mut tree))),
            Err(
                Ending::Decline { reason }
                | Ending::Refuse { why: Refusal::BadRequest, message: reason },
            ) => {
                tree.parts.truncate(earlier_parts);
                self.amend(Seal::of(&reason), || format!("was declined: {reason}"));
                Some(Err(Declined::new(reason)))
            }
            Err(ending) => self.halt(ending),
        }
    }

    /// How it must end, if it has called an entity that is not on its tape.
    #[inline]
    pub(super) fn missing_loans(&self) -> Option<Box<Ending>> {
        self.tree.get()?.borrow().missing_loans(&self.step.tape).map(Box::new)
    }

    /// Only a hosted invocation has a tree before it starts. It may lack its own entity, or be paused.
    #[inline]
    pub(super) fn check_hosted(&self) -> Result<(), Box<Ending>> {
        let Some(tree) = self.tree.get() else { return Ok(()) };
        tree.borrow().check_pause(&self.step.request)?;
        self.missing_loans().map_or(Ok(()), Err)
    }

    /// Replaces the ending of a handler that has made calls with that of them all.
    #[inline]
    pub(super) fn join_calls(&self, ended: Ended) -> Ended {
        match self.tree.get() {
            None => ended,
            Some(tree) => Err(self.conclude_tree(tree, ended)),
        }
    }

    fn conclude_tree(&self, tree: &SharedTree, ended: Ended) -> Box<Ending> {
        self.writes.borrow_mut().end_outcome(self.calls.digest());
        let (Step { request, tape, .. }, commit) = (&self.step, &self.writes.borrow().outcome);
        let mut tree = tree.borrow_mut();
        let ended = match ended {
            Ok(()) if tree.written_bytes() + commit.len() > OUTCOME_BYTES => {
                Err(too_large().into())
            }
            ended => ended,
        };
        let (calls, shared) = (self.calls.digest(), self.host.shared.table());
        Box::new(tree.conclude((&request.subject, tape), ended, (commit, calls), &shared))
    }

    fn call_tree(&self) -> &SharedTree {
        if self.step.resumed {
            self.halt(fail(NO_INLINE_EFFECT));
        }
        self.tree.get_or_init(|| {
            let tree = CallTree::new(&self.step.request.subject, &self.step.tape, None);
            let damaged = || self.halt(Ending::BadInput { what: "borrowed state".into() });
            Rc::new(tree.unwrap_or_else(damaged).into())
        })
    }

    fn callee(&self, mut request: Request, record: Option<Record>, tree: SharedTree) -> Self {
        request.trace = self.step.request.trace.clone();
        request.caller = self.step.request.caller;
        let seed =
            u128::from_le_bytes(self.step.tape.seed) ^ u128::from_le_bytes(request.subject.id().0);
        let tape = Tape::blank(self.clock.get(), seed.to_le_bytes());
        let (step, calls) = (Step { request, tape, resumed: false }, self.calls.is_transcribed());
        let callee = Self::new(self.host.clone(), self.salt, step, record, Calls::new(calls));
        Self { tree: tree.into(), ..callee }
    }

    /// `None` if it waits for a call of its own, whose entity has yet to be borrowed.
    fn play_callee(self: &Rc<Self>, start: impl StartCallee) -> Option<Ended> {
        let play = || match self.host.registry.find(&self.step.request, self.record.as_ref()) {
            Ok(_) => {
                self.grant_turn();
                let ended = self.tasks.run(&mut start(self.clone()), self.rules);
                let waits = "a called handler cannot wait for a lookup, a sleep, a thread or an \
                             inline effect, nor for a future that did not come from its context";
                ended.or_else(|| self.missing_loans().is_none().then(|| Err(fail(waits).into())))
            }
            Err(ending) => Some(Err(ending)),
        };
        // The caller's own code must not be able to catch the callee's panic.
        let caught = catch_unwind(AssertUnwindSafe(play));
        while catch_unwind(AssertUnwindSafe(|| self.tasks.drop_all())).is_err() {}
        let ended = caught.unwrap_or_else(|payload| Some(Err(self.unwound(&*payload))));
        self.halted.take().map(Err).or(ended)
    }

    /// Adds a callee's commit to the tree, and gives its result.
    fn keep_part(&self, callee: &Self, tree: &mut CallTree) -> Bytes {
        // The callee may be the entity whose run this is.
        self.writes.borrow_mut().cancels_timer |= callee.writes.borrow().cancels_timer;
        self.writes.borrow_mut().shared.is_outdated |= callee.writes.borrow().shared.is_outdated;
        callee.writes.borrow_mut().end_outcome(callee.calls.digest());
        let outcome = Bytes::from(std::mem::take(&mut callee.writes.borrow_mut().outcome));
        let result = outcome.slice_ref(Outcome::result(&outcome).expect("it is a commit"));
        self.amend(Seal::of_bytes(&outcome), || format!("returned {}", text(&result)));
        tree.parts.push(Part { subject: callee.step.request.subject.clone(), outcome });
        if tree.written_bytes() > OUTCOME_BYTES {
            self.halt(too_large());
        }
        result
    }
}

fn too_large() -> Ending {
    fail(format_args!("a handler and its calls write over the limit of {OUTCOME_BYTES} bytes"))
}

/// Takes a client's request out of the send that has brought it to its host, so that it runs as it
/// would at its own entity. Gives the tree that it starts with, and its own entity's state, or
/// `None` if anything is damaged.
pub(super) fn unwrap_hosted(
    step: &mut Step,
    host_record: Option<Record>,
) -> Option<(CallTree, Option<Record>)> {
    let hosted = codec::decode::<Hosted>(&step.request.body).ok()?;
    let request = Some(hosted.request).filter(Request::is_intact)?;
    let host = EntityState { entity: step.request.subject.entity.clone(), record: host_record };
    let mut tree = CallTree::new(&request.subject, &step.tape, Some(host))?;
    let record = tree.state_of(&request.subject.entity).flatten();
    step.request = request;
    Some((tree, record))
}
