//! What a handler and the handlers that it calls have read and written between them.

use bytes::Bytes;
use twinrun_proto::atomic::{EntityState, Joint, Loans, Part, Wanted};
use twinrun_proto::outcome::{Ending, Outcome, Refusal};
use twinrun_proto::request::{Record, RecordRef, Request, Subject};
use twinrun_proto::shared::SharedTable;
use twinrun_proto::tape::Tape;
use twinrun_proto::view::is_handler_of;
use twinrun_proto::{Entity, InvocationId, Name, Seal, codec};

use super::Ended;
use crate::error::fail;

pub(super) const NO_INLINE_EFFECT: &str = "one invocation cannot use both effect_now and call";

pub(super) struct CallTree {
    /// The invocation that a client or a send has started.
    pub root: InvocationId,
    /// The entity whose run this is, if that is not the root's own.
    host: Option<EntityState>,
    loans: Vec<EntityState>,
    paused: Vec<Name>,
    /// The loans that any handler has been given, with their seals. A part that is undone still counts,
    /// as its decline depended on them.
    read: Vec<(Entity, Seal)>,
    missing: Vec<Entity>,
    /// The entities whose handlers have started and not ended, outermost first.
    pub callers: Vec<Entity>,
    /// How many calls have been made, whatever came of them.
    pub calls: u32,
    pub parts: Vec<Part>,
}

impl CallTree {
    /// `None` if a state is damaged.
    pub fn new(root: &Subject, tape: &Tape, host: Option<EntityState>) -> Option<Self> {
        let Loans { states: loans, paused } = Loans::on(tape);
        if !loans.iter().chain(&host).all(EntityState::is_intact) {
            return None;
        }
        let (read, missing, calls, parts) = Default::default();
        let callers = vec![root.entity.clone()];
        Some(Self { root: root.id(), host, loans, paused, read, missing, callers, calls, parts })
    }

    /// How the run must end, if an operator has paused this handler.
    pub fn check_pause(
        &self,
        Request { subject, handler, .. }: &Request,
    ) -> Result<(), Box<Ending>> {
        let Some(name) = self.paused.iter().find(|it| is_handler_of(it, &subject.entity, handler))
        else {
            return Ok(());
        };
        Err(Box::new(Ending::Retry { message: format!("an operator has paused {name}") }))
    }

    /// The state that a handler of this entity starts from. `None` if it has to be borrowed first.
    pub fn state_of(&mut self, entity: &Entity) -> Option<Option<Record>> {
        if let Some(written) = self.last_written(entity) {
            return Some(Some(written));
        }
        if let Some(host) = self.host.as_ref().filter(|host| host.entity == *entity) {
            return Some(host.record.clone());
        }
        let Some(loan) = self.loans.iter().find(|loan| loan.entity == *entity) else {
            if !self.missing.contains(entity) {
                self.missing.push(entity.clone());
            }
            return None;
        };
        if self.read.iter().all(|(read, _)| read != entity) {
            self.read.push((entity.clone(), Record::seal_of(loan.record.as_ref())));
        }
        Some(loan.record.clone())
    }

    /// How the run must end, if any entity has to be borrowed first.
    pub fn missing_loans(&self, tape: &Tape) -> Option<Ending> {
        (!self.missing.is_empty()).then(|| {
            let read = self.read.iter().map(|(entity, _)| entity);
            let entities = read.chain(&self.missing).cloned().collect();
            Ending::Borrow(Box::new(Wanted { entities, seed: tape.seed }))
        })
    }

    pub fn written_bytes(&self) -> usize {
        self.parts.iter().map(|part| part.outcome.len()).sum()
    }

    /// Turns the root's own ending into that of the whole tree. `commit` is the root's encoded
    /// commit, if it has made one, and `calls` is the digest of its runtime calls.
    pub fn conclude(
        &mut self,
        (subject, tape): (&Subject, &Tape),
        ended: Ended,
        (commit, calls): (&[u8], Seal),
        shared: &SharedTable,
    ) -> Ending {
        let has_called = self.calls > 0;
        let rejection = match ended.err().map(|ending| *ending) {
            Some(ending @ (Ending::BadInput { .. } | Ending::OffTape { .. })) => return ending,
            _ if let Some(borrow) = self.missing_loans(tape) => return borrow,
            None => None,
            Some(ending @ (Ending::Decline { .. } | Ending::Fail { .. })) => Some(ending),
            // A refusal is not a joint outcome, so no replica would check the states that it rests on.
            Some(Ending::Refuse { why: Refusal::BadRequest, message }) if has_called => {
                Some(Ending::Decline { reason: message })
            }
            Some(Ending::Suspend { .. }) if has_called => Some(fail(NO_INLINE_EFFECT)),
            // It was handed to its host for a call that it no longer makes.
            Some(Ending::Suspend { .. }) => {
                return Ending::Retry { message: "the entity has changed meanwhile".into() };
            }
            Some(unlogged) => return unlogged,
        };
        let outcome: Bytes = match rejection {
            None => Bytes::copy_from_slice(commit),
            Some(ending) => {
                self.parts.clear();
                codec::encode(&Outcome::new(ending, calls))
            }
        };
        let own = Part { subject: subject.clone(), outcome };
        let written = match &self.host {
            Some(host) => self.last_written(&host.entity),
            None => own.record().map(RecordRef::to_record),
        };
        let (read, parts) = (std::mem::take(&mut self.read), std::mem::take(&mut self.parts));
        let mut joint = Joint { written, read, parts, own };
        // Each write has been checked by itself.
        if !shared.types().is_empty()
            && let Some(passed) = shared.limit_passed_by(shared.growth_by_call(&joint))
        {
            (joint.written, joint.parts) = (None, Vec::new());
            joint.own.outcome = codec::encode(&Outcome::new(fail(passed), calls));
        }
        Ending::Joint(Box::new(joint))
    }

    fn last_written(&self, entity: &Entity) -> Option<Record> {
        let last = self.parts.iter().rfind(|part| part.subject.entity == *entity)?;
        last.record().map(RecordRef::to_record)
    }
}
