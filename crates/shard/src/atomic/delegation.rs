//! Hands a client's invocation to a busy entity, and brings its outcome back.
//!
//! The invocation's ID stays with its own entity's shard. A row there keeps it from running or being
//! cancelled until the host has said how it ended.

use twinrun_proto::atomic::Hosted;
use twinrun_proto::atomic::loan::{HostedEnd, LoanStep, PartExtra};
use twinrun_proto::atomic::search::Identity;
use twinrun_proto::commits::{Cause, Rerun};
use twinrun_proto::disk::Damaged;
use twinrun_proto::outcome::{Crew, Refusal};
use twinrun_proto::proof::End;
use twinrun_proto::reach::HandlerId;
use twinrun_proto::request::{Purpose, Subject};
use twinrun_proto::stream::{PendingSend, SendId};
use twinrun_proto::version::Version;
use twinrun_proto::{Entity, InvocationId, TokenId, codec, deletion};

use crate::admitted::Admitted;
use crate::context::{Halt, ensure};
use crate::lost_keys;
use crate::output::Note;
use crate::rows::{Delegation, DelegationKey, Strikes, StrikesKey, decode};
use crate::sends::Received;
use crate::turns::{CommitLogs, Turns};

const LOST_AT_HOST: &str = "a forced recovery has lost the outcome of this atomic call; \
    the entities that it calls may have kept their parts, so look at their histories";

impl<'e> Turns<'_, 'e> {
    pub(super) fn delegate(
        &mut self,
        host: Entity,
        hosted: &Hosted,
        token: Option<TokenId>,
    ) -> Result<(), Halt> {
        let (request, subject) = (&hosted.request, &hosted.request.subject);
        let key = subject.idempotency_key().filter(|_| request.is_intact());
        let key = key.ok_or(Halt::Void("a damaged request"))?;
        let admitted = self.admit(self.borrow(subject), false)?;
        ensure(host != subject.entity && admitted.suspended().is_none(), "a needless delegation")?;
        let slot = self.cx.tables.open_lock(&DelegationKey(admitted.subject.id.id))?;
        let from = subject.entity.as_str();
        let cause =
            Cause::new(token.as_ref().map(TokenId::as_str), key, from, self.cx.entry.version);
        let send = PendingSend {
            from: subject.entity.clone(),
            to: host.clone(),
            // No handler of the host has such a name, so no pause of one applies to it.
            handler: format!("{}/{}", subject.entity.kind(), request.handler).as_str().into(),
            body: codec::encode(hosted),
            purpose: Purpose::Hosted,
            bounce: None,
            cause: Some(Cause { rerun: admitted.added_rerun, ..cause }.text(from)),
            is_direct: false,
        };
        let send = self.outbox.post(self.cx, &send)?;
        let delegation =
            Delegation { request: request.clone(), host, send, is_uncancelled: false, token };
        self.cx.tables.replace(&slot, Some(&delegation));
        Ok(())
    }

    pub(super) fn inquire(&mut self, id: InvocationId) -> Result<(), Halt> {
        let Some(Delegation { request, host, send, .. }) =
            self.cx.tables.get(&DelegationKey(id))?
        else {
            return Ok(());
        };
        Ok(self.post_step((request.subject.entity, host), &LoanStep::Inquire { id, send }, None)?)
    }

    /// The inquiry has followed the send, so one that is not in the queue has ended or is lost.
    pub(super) fn answer_inquiry(
        &mut self,
        ends: (Entity, Entity),
        id: InvocationId,
        send: SendId,
    ) -> Result<(), Damaged> {
        if self.inbox.find_queued(self.cx, send)?.is_some() {
            return Ok(());
        }
        let step = LoanStep::Conclude { id, diverged: Vec::new(), end: HostedEnd::Unknown(send) };
        self.post_step(ends, &step, None)
    }

    /// At the host: ends the send that brought an invocation, and tells that invocation's entity.
    pub fn end_hosted(&mut self, hosted: &Admitted, end: HostedEnd) -> Result<(), Damaged> {
        let received = hosted.send.as_ref().expect("a hosted invocation comes as a send");
        self.answer_delegation(received, hosted.retried, end)
    }

    /// A hosted invocation is never parked, as its caller waits and can send it again.
    pub fn put_off(&mut self, id: SendId, reason: String) -> Result<(), Damaged> {
        match self.inbox.find_queued(self.cx, id)? {
            Some(received) if received.send.purpose == Purpose::Hosted => {
                self.answer_delegation(&received, true, HostedEnd::Withdrawn(reason))
            }
            _ => self.inbox.put_off(self.cx, id, reason),
        }
    }

    /// At the invocation's own entity.
    pub(super) fn conclude_hosted(
        &mut self,
        logs: &mut CommitLogs,
        id: InvocationId,
        diverged: Vec<Crew>,
        (end, added_rerun): (HostedEnd, Option<Rerun>),
    ) -> Result<(), Halt> {
        let mut slot = self.cx.tables.open(&DelegationKey(id))?;
        // The invocation may have been withdrawn and delegated again since the inquiry.
        if let HostedEnd::Unknown(send) = end
            && slot.row.as_ref().is_none_or(|row| row.send != send)
        {
            return Ok(());
        }
        let delegation = slot.row.take();
        self.cx.tables.delete(&slot);
        let handler = delegation.as_ref().map(|it| HandlerId::of(&it.request.handler));
        match (end, delegation) {
            // This shard may have lost the delegation with other commits, but its part must still commit.
            (HostedEnd::Committed(decided, part, build, crew, extras), delegation) => {
                let token = delegation.and_then(|it| it.token);
                let token = token.map(|it| &*self.arena.alloc_str(it.as_str()));
                let admitted =
                    Admitted { token, added_rerun, ..self.readmit(&part.subject, diverged)? };
                let call = Identity::in_step(decided, &extras);
                self.cx.shared.ends_call =
                    extras.get(|it| (*it == PartExtra::WritesShared).then_some(())).is_some();
                self.commit_part(logs, &admitted, (&part, &call), (build, &crew))?;
            }
            (_, None) => {}
            // It may have committed in what either shard has lost, so its key ends as any such key does.
            (end, Some(Delegation { request, send, .. }))
                if self.cx.entry.version >= Version::ENDED_LOST_KEYS
                    && (matches!(end, HostedEnd::Unknown(_)) || self.cx.tables.is_lost(id)?) =>
            {
                let admitted = self.readmit(&request.subject, diverged)?;
                lost_keys::note_as_lost(self.cx, &request.subject.entity, id)?;
                super::search::list_lost_at_host(self.cx, &request.subject, send)?;
                self.cancel_withdrawn(&admitted, LOST_AT_HOST.into())?;
            }
            (HostedEnd::Rejected(end), Some(Delegation { request, .. })) => {
                let admitted = self.readmit(&request.subject, diverged)?;
                self.reject(&Admitted { handler, ..admitted }, end)?;
            }
            (
                HostedEnd::Withdrawn(message),
                Some(Delegation { request, is_uncancelled: true, .. }),
            ) => {
                let admitted = self.readmit(&request.subject, diverged)?;
                self.cancel_withdrawn(&admitted, message)?;
            }
            (HostedEnd::Unknown(_), Some(Delegation { request, .. })) => {
                let admitted = self.readmit(&request.subject, diverged)?;
                self.reject(
                    &Admitted { handler, ..admitted },
                    End::Failed { message: LOST_AT_HOST.into() },
                )?;
            }
            // Its host cannot refuse it, as only this shard knows that the key is unused.
            (HostedEnd::Withdrawn(_), Some(Delegation { request, .. }))
                if self.cx.entry.version >= Version::TRUE_WITHDRAWALS
                    && request.handler != deletion::HANDLER
                    && self.cx.tables.is_deleted(&request.subject.entity)? =>
            {
                let message = format!("{} is deleted", request.subject.entity);
                let admitted = Admitted::new(self.borrow(&request.subject), false, None);
                self.refuse(&admitted, Refusal::Deleted, message)?;
            }
            (HostedEnd::Withdrawn(reason), Some(_)) => {
                self.cx.output.note(Note::Withdrawn { id, reason })
            }
        }
        Ok(())
    }

    fn answer_delegation(
        &mut self,
        received: &Received,
        retried: bool,
        end: HostedEnd,
    ) -> Result<(), Damaged> {
        let mut diverged = Vec::new();
        if retried {
            let mut strikes = self.cx.tables.open(&StrikesKey(received.id.invocation()))?;
            diverged.extend(strikes.row.take().into_iter().flat_map(|row| row.crews));
            self.cx.tables.delete(&strikes);
        }
        let subject = match &end {
            HostedEnd::Committed(_, own, ..) => own.subject.clone(),
            _ => decode::<Hosted>(received.send.body)?.request.subject,
        };
        let step = LoanStep::Conclude { id: subject.id(), diverged, end };
        // The caller's own part is a rerun too.
        let cause = received.send.cause(self.cx.entry.version).filter(|it| it.rerun.is_some());
        self.post_step((Entity::decoded(received.send.to), subject.entity), &step, cause)?;
        self.inbox.end_committed(self.cx, received)
    }

    /// The divergences at its host count among its attempts.
    fn readmit(&mut self, subject: &Subject, crews: Vec<Crew>) -> Result<Admitted<'e>, Damaged> {
        let (subject, retried) = (self.borrow(subject), !crews.is_empty());
        if retried {
            let slot = self.cx.tables.open(&StrikesKey(subject.id.id))?;
            self.cx.tables.replace(&slot, Some(&Strikes { id: subject.id.id, crews }));
        }
        Ok(Admitted::new(subject, retried, None))
    }
}
