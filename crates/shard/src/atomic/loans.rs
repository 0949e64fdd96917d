//! Both sides of a loan, from the lending to the return.

use twinrun_proto::atomic::loan::{Decided, LoanId, LoanStep};
use twinrun_proto::atomic::search::Identity;
use twinrun_proto::atomic::{EntityState, Part};
use twinrun_proto::disk::Damaged;
use twinrun_proto::proof::Readings;
use twinrun_proto::request::Purpose;
use twinrun_proto::stream::{PendingSend, SendId};
use twinrun_proto::{Entity, Seal, codec};

use super::decision::{follows_state, has_ended};
use super::search::{name_call, step_with_part};
use crate::admitted::Admitted;
use crate::context::{Halt, ensure};
use crate::deletion;
use crate::output::Answer;
use crate::rows::{Borrowed, BorrowedKey, Loan, LoanKey, Parked, Retry};
use crate::sends::Received;
use crate::shared;
use crate::turns::{CommitLogs, Turns};

impl<'e> Turns<'_, 'e> {
    pub(super) fn lend(&mut self, entity: Entity, host: Entity, term: u64) -> Result<(), Halt> {
        ensure(self.cx.layout().owns(&entity) && entity != host, "a loan of no such entity")?;
        let slot = self.cx.tables.open_lock(&LoanKey(entity.as_str()))?;
        ensure(slot.row.is_none(), "a loan of an entity that is lent")?;
        // The leader cannot know of a hold that an earlier item of this entry has made.
        if self.cx.tables.hold(&entity)?.is_some() {
            return Ok(());
        }
        let entry = self.cx.entry;
        let id = LoanId(Seal::of(&(entry.shard, entry.index, entry.at)));
        let step = LoanStep::Lend { term, loan: id, record: self.cx.tables.record(&entity)? };
        let loan = Loan { entity, host, id, since: entry.at, ends_in_deletion: false };
        self.cx.tables.replace(&slot, Some(&loan));
        Ok(self.post_step((loan.entity, loan.host), &step, None)?)
    }

    pub(super) fn tell_host(
        &mut self,
        entity: Entity,
        step: impl FnOnce(LoanId) -> LoanStep,
    ) -> Result<(), Halt> {
        let Some(Loan { host, id, .. }) = self.cx.tables.get(&LoanKey(entity.as_str()))? else {
            return Ok(());
        };
        Ok(self.post_step((entity, host), &step(id), None)?)
    }

    pub(super) fn give_back(&mut self, entity: Entity, host: Entity) -> Result<(), Halt> {
        let mut slot = self.cx.tables.open(&BorrowedKey { host: &host, entity: &entity })?;
        let Borrowed { loan, state, .. } = slot.row.take().ok_or(Halt::Void("no such loan"))?;
        self.cx.tables.delete(&slot);
        let ends = (entity, host);
        if self.outbox.return_with_commit(self.cx, &ends)? {
            return Ok(());
        }
        let ((entity, host), version) = (ends, state.record.map_or(0, |record| record.version));
        Ok(self.post_step((host, entity), &LoanStep::Return { loan, version }, None)?)
    }

    pub(super) fn read_all(
        &mut self,
        host: &Entity,
        entities: Vec<Entity>,
        nonce: Seal,
    ) -> Result<(), Halt> {
        ensure(self.cx.layout().owns(host), "a read whose host is elsewhere")?;
        let mut states = Vec::with_capacity(entities.len());
        for entity in &entities {
            let borrowed = self.cx.tables.get(&BorrowedKey { host, entity })?;
            states.push(
                borrowed.ok_or(Halt::Void("a read of an entity that is not borrowed"))?.state,
            );
        }
        self.cx.output.answer(Answer::Readings(Readings { nonce, states }));
        Ok(())
    }

    pub(super) fn deliver(&mut self, logs: &mut CommitLogs, id: SendId) -> Result<(), Halt> {
        let received = self.inbox.find_queued(self.cx, id)?;
        let received = received.filter(|it| it.send.purpose == Purpose::Loan);
        let received = received.ok_or(Halt::Void("the step of a loan is not in the queue"))?;
        let step: LoanStep =
            codec::decode(received.send.body).map_err(|_| Halt::Void("a malformed step"))?;
        let (is_last, mut ended) = (LoanStep::returns_loan(received.send.handler), None);
        if let Some((decided, part)) = step.commit()
            && !self.take_commit(decided, part, is_last.then_some(&mut ended))?
        {
            let call = name_call(received.send.cause(self.cx.entry.version));
            let reason = format!(
                "a part of {call} does not follow its entity's state, as a shard has lost commits"
            );
            self.inbox.set_aside(self.cx, &received, Parked::new(reason, Retry::Never));
            // The host must stop using its copy.
            let ends = (Entity::decoded(received.send.to), Entity::decoded(received.send.from));
            return Ok(self.post_step(ends, &LoanStep::Remind(decided.loan), None)?);
        }
        self.take_step(logs, received, step)?;
        Ok(self.after_loan(logs, ended)?)
    }

    fn after_loan(&mut self, logs: &mut CommitLogs, ended: Option<Loan>) -> Result<(), Damaged> {
        match ended {
            Some(loan) if loan.ends_in_deletion => {
                deletion::close_again(self.cx, self.outbox, logs.history, &loan.entity)
            }
            Some(loan) => shared::review(self.cx, self.outbox, &loan.entity),
            None => Ok(()),
        }
    }

    /// A part needs no loan to commit on the very state that it was computed on. The leader logs this
    /// while the entity has no run.
    pub(super) fn complete(&mut self, logs: &mut CommitLogs, id: SendId) -> Result<(), Halt> {
        let Some(received) = self.inbox.find_queued(self.cx, id)? else { return Ok(()) };
        if let Some(step) = received.parked().and(step_with_part(&received.send.to_pending()))
            && let Some((decided, part)) = step.commit()
            && follows_state(self.cx.tables, decided, part)?
            && !self.cx.tables.is_lent(received.send.to)?
        {
            tracing::debug!("a part whose loan was lost is completed");
            let entity = part.subject.entity.clone();
            self.take_step(logs, received, step)?;
            shared::review(self.cx, self.outbox, &entity)?;
        }
        Ok(())
    }

    fn take_step(
        &mut self,
        logs: &mut CommitLogs,
        received: Received<'e>,
        step: LoanStep,
    ) -> Result<(), Halt> {
        let (from, to) = (Entity::decoded(received.send.from), Entity::decoded(received.send.to));
        match step {
            LoanStep::Lend { loan, record, .. } => {
                let slot = self.cx.tables.open(&BorrowedKey { host: &to, entity: &from })?;
                let state = EntityState { entity: from, record };
                self.cx.tables.replace(&slot, Some(&Borrowed { host: to, loan, state }));
            }
            LoanStep::Remind(loan) => {
                let borrowed = self.cx.tables.get(&BorrowedKey { host: &to, entity: &from })?;
                if borrowed.is_none_or(|borrowed| borrowed.loan != loan) {
                    self.post_step((to, from), &LoanStep::Return { loan, version: 0 }, None)?;
                }
            }
            LoanStep::Commit(decided, part, build, extras) => {
                let admitted = Admitted::new(self.borrow(&part.subject), false, Some(received));
                let call = Identity::in_step(decided, &extras);
                return self.commit_part(logs, &admitted, (&part, &call), (build, &[]));
            }
            LoanStep::Return { loan, version } => {
                let slot = self.cx.tables.open(&LoanKey(to.as_str()))?;
                if slot.row.as_ref().is_some_and(|it| it.id == loan) {
                    let stored = self.stored_version(&to)?;
                    if version > stored {
                        self.check_lost(&to, loan, stored + 1)?;
                    }
                    self.cx.tables.delete(&slot);
                    self.after_loan(logs, slot.row)?;
                }
            }
            LoanStep::Probe(id) => self.post_step((to, from), &LoanStep::Echo(id), None)?,
            LoanStep::Echo(_) => {}
            LoanStep::Inquire { id, send } => self.answer_inquiry((to, from), id, send)?,
            LoanStep::Conclude { id, diverged, end } => {
                let rerun = received.send.cause(self.cx.entry.version).and_then(|it| it.rerun);
                self.conclude_hosted(logs, id, diverged, (end, rerun))?
            }
        }
        Ok(self.inbox.end_committed(self.cx, &received)?)
    }

    /// Returns whether this part is its entity's next commit. It always is, unless this shard or the
    /// host's has lost commits. If so and it returns the loan, that ends and is put in `ended`.
    fn take_commit(
        &mut self,
        decided: &Decided,
        part: &Part,
        ended: Option<&mut Option<Loan>>,
    ) -> Result<bool, Halt> {
        let (entity, loan) = (&part.subject.entity, decided.loan);
        let slot = self.cx.tables.open(&LoanKey(entity.as_str()))?;
        if slot.row.as_ref().is_none_or(|it| it.id != loan) || has_ended(self.cx.tables, part)? {
            return Ok(false);
        }
        let state = self.cx.tables.state(self.cx.tables.locate(entity))?;
        let (version, next) = (part.record().map(|it| it.version), state.version + 1);
        if version > Some(next) {
            self.check_lost(entity, loan, next)?;
        }
        let follows = version == Some(next) && state.seal == decided.base;
        if follows && let Some(ended) = ended {
            self.cx.tables.delete(&slot);
            *ended = slot.row;
        }
        Ok(follows)
    }

    /// A step has passed the commit with this version. That is the leader's mistake if the commit is
    /// still in the queue. Otherwise a forced recovery has lost it.
    fn check_lost(&mut self, entity: &Entity, loan: LoanId, version: u64) -> Result<(), Halt> {
        let is_it = |send: &PendingSend| {
            let step = (send.to == *entity).then(|| step_with_part(send));
            step.flatten().as_ref().and_then(LoanStep::commit).is_some_and(|(of, part)| {
                of.loan == loan && part.record().is_some_and(|it| it.version == version)
            })
        };
        ensure(!self.inbox.has_waiting(self.cx, is_it)?, "a step of a loan out of turn")
    }

    fn stored_version(&mut self, entity: &Entity) -> Result<u64, Damaged> {
        Ok(self.cx.tables.state(self.cx.tables.locate(entity))?.version)
    }
}
