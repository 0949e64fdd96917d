//! Checks what a crew attested, and ends invocations.
//!
//! An item that fails a check is *void*: it stays in the log and has no effect. Every check therefore
//! comes before the first write.

use bumpalo::Bump;
use smallvec::SmallVec;
use twinrun_proto::atomic::loan::HostedEnd;
use twinrun_proto::client::Sends;
use twinrun_proto::commits::Cause;
use twinrun_proto::disk::Damaged;
use twinrun_proto::effect::{EffectKey, Ruling};
use twinrun_proto::outcome::{Ending, Execution, Member, Outcome, Outgoing, Refusal};
use twinrun_proto::proof::{Concluded, Conclusion, End};
use twinrun_proto::reach::HandlerId;
use twinrun_proto::request::Purpose;
use twinrun_proto::timer::TimerId;
use twinrun_proto::version::Version;
use twinrun_proto::view::Shape;
use twinrun_proto::{BuildId, Seal, ShardId, codec};

use crate::address::EntityRef;
use crate::admitted::Admitted;
use crate::context::{Context, Halt, ensure};
use crate::effects::Effects;
use crate::entry::Attestors;
use crate::in_place::{CommitRef, Committed, SubjectRef, TurnRef};
use crate::output::AnyStatement;
use crate::rows::{DelegationKey, KeyRow, decode};
use crate::sends::{Inbox, Outbox, Received, Timers, refusal, sends_of, timers};
use crate::tables::State;
use crate::{deletion, history, indexes, shared};

/// Ends invocations. A send's leaves the inbox, and any of them may post sends.
pub struct Turns<'a, 'e> {
    pub cx: &'a mut Context<'e>,
    pub inbox: &'a mut Inbox<'e>,
    pub outbox: &'a mut Outbox,
    pub arena: &'e Bump,
}

/// What only a commit adds to.
pub struct CommitLogs<'a> {
    pub history: &'a mut history::Writer,
    pub timers: Timers,
}

/// What a turn has left for the next one of its item, which is often of the same entity.
#[derive(Default)]
pub struct LastCommit<'e> {
    /// `None` unless the last turn that read a state has committed.
    entity: Option<EntityRef<'e>>,
    state: State,
}

/// The shard and the position of each send of a commit that is not delayed.
type Undelayed = SmallVec<[(ShardId, u64); 1]>;

impl<'e> Turns<'_, 'e> {
    /// The crew has passed [`check_crew`].
    pub fn turn(
        &mut self,
        logs: &mut CommitLogs,
        attestors: &Attestors,
        turn: &'e TurnRef<'e>,
        last: &mut LastCommit<'e>,
    ) -> Result<(), Halt> {
        let admitted = &self.admit(&turn.subject, turn.retried)?;
        ensure(!admitted.is_blocked(), "the entity is held or lent")?;
        if let Some(send) = &admitted.send {
            self.inbox.check_order(self.cx, send)?;
        }
        let (entity, state) = (admitted.subject.entity, &mut last.state);
        if !last.entity.take().is_some_and(|it| it.hash == entity.hash && it.name == entity.name) {
            *state = State::default();
            self.cx.tables.fill_state(entity, state)?;
        }
        let input = admitted.input(state, self.cx);
        check_attestations(attestors, admitted, input, turn.outcome, turn.attestations)?;

        if self.effects().is_called_off(admitted.subject)? {
            self.effects().end_called_off(admitted)?;
            return Ok(self.end_send(admitted)?);
        }
        if let Some(Purpose::Outcome(key)) = admitted.subject.purpose()
            && admitted.suspended().is_none()
            // Admitting it has marked any call of a discarded handler as a rerun.
            && admitted.added_rerun.is_some()
            && self.effects().call_off_if_discarded(key, turn.outcome)?
        {
            return Ok(self.end_send(admitted)?);
        }
        if let Some(received) = &admitted.send
            && self.cx.tables.is_cancelled_timer(received.send.to, received.send.purpose)?
        {
            return Ok(self.end_send(admitted)?);
        }
        if let Some(Received { id, send, .. }) = &admitted.send
            && self.cx.entry.is_restored
            && admitted.suspended().is_none()
            && self.cx.tables.is_held_timer(*id, send.to, send.purpose)?
        {
            return Ok(self.inbox.park(self.cx, *id, deletion::HELD_TIMER.into())?);
        }
        match &mut CommitRef::of(turn.outcome, self.arena) {
            Some(commit) => {
                self.commit(logs, admitted, state, commit, (attestors.build, &attestors.crew))?;
                (state.version, state.seal) = (commit.record.version, commit.record.seal);
                last.entity = Some(entity);
                Ok(())
            }
            None => self.end_without_commit(logs, admitted, state.version, attestors, turn),
        }
    }

    #[inline(always)]
    pub fn admit(
        &mut self,
        subject: &'e SubjectRef<'e>,
        retried: bool,
    ) -> Result<Admitted<'e>, Halt> {
        let (cx, entity) = (&mut *self.cx, subject.entity);
        let named = cx.handler.take();
        ensure(cx.owns(entity), "another shard's entity")?;
        let mut admitted = Admitted::new(subject, retried, None);
        match subject.send_id() {
            Some(id) => {
                admitted.send = Some(self.inbox.find_send(cx, id, subject)?);
                if let Some(Purpose::Outcome(key) | Purpose::Repair(key)) = subject.purpose() {
                    admitted.added_rerun =
                        Effects { cx, outbox: self.outbox }.mark_of_old_call(key)?;
                }
            }
            None => {
                match cx.tables.key_row_in_place(entity, &subject.id)? {
                    None => admitted.may_be_barred = false,
                    Some(KeyRow::Barred(bar)) if bar.exempt == subject.seal => {}
                    Some(_) => return Err(Halt::Void("the ID is used")),
                }
                admitted.token = cx.caller;
                if cx.entry.is_restored {
                    admitted.added_rerun = crate::lost_time::rerun_of_call(cx, subject.id.id)?;
                }
            }
        }
        if cx.tables.may_have_locks()? {
            let is_delegated =
                admitted.send.is_none() && cx.tables.size_of(&DelegationKey(subject.id.id))? > 0;
            ensure(!is_delegated, "the invocation is delegated")?;
            admitted.is_lent = cx.tables.is_lent(entity.name)?;
            admitted.hold = cx.tables.hold(&entity.to_entity())?.map(Box::new);
        }
        let has_expired = cx.tables.has_expired(subject.id.key_id())?;
        ensure(!has_expired || admitted.suspended().is_some(), "the key has expired")?;
        // The request of a suspended invocation is stored, and names its handler.
        if let Some(named) = named.filter(|_| admitted.suspended().is_none()) {
            admitted.handler = named.checked(subject.seal);
            ensure(admitted.handler.is_some(), "the handler of another request")?;
        }
        Ok(admitted)
    }

    /// Ends an invocation that wrote nothing.
    pub fn reject(&mut self, admitted: &Admitted, end: End) -> Result<(), Damaged> {
        if admitted.subject.purpose() == Some(Purpose::Hosted) {
            return self.end_hosted(admitted, HostedEnd::Rejected(end));
        }
        // A query that declines has turned no payment down.
        if !(admitted.subject.is_query() && matches!(end, End::Declined { .. })) {
            self.cx.output.tally.count(&end);
        }
        let orphans = self.effects().orphan_inline_effects(admitted)?;
        if let (Some(Purpose::Repair(key)), End::Declined { .. }) =
            (admitted.subject.purpose(), &end)
        {
            self.effects().repair_declined(key)?;
        }
        // A send that may have had effects is never run again, as that could repeat them.
        let is_final = !orphans.is_empty();
        match &admitted.send {
            Some(send) if !is_final && !send.bounces_on(&end) => {
                self.inbox.park(self.cx, send.id, refusal(&end).unwrap_or_default())
            }
            _ => self.conclude_unwritten(admitted, end, orphans),
        }
    }

    #[inline(always)]
    pub fn commit(
        &mut self,
        logs: &mut CommitLogs,
        admitted: &Admitted,
        state: &mut State,
        commit: &mut CommitRef,
        (build, crew): (BuildId, &[Member]),
    ) -> Result<(), Halt> {
        let (subject, version) = (admitted.subject, commit.record.version);
        let ends_shared_call = std::mem::take(&mut self.cx.shared.ends_call);
        ensure(!subject.is_query(), "a query that writes")?;
        ensure(commit.record.is_intact(subject.entity.seal), "the new record fails its seal")?;
        ensure(version == state.version + 1, "a version out of turn")?;
        let cause = admitted.cause(self.cx.entry.version);
        // This goes ahead of a deletion's news, so that each shard's erasure finds no copy left.
        let writes_shared = match commit.call {
            None => shared::note_commit(self.cx, self.outbox, subject.entity.name, commit.record)?,
            Some(_) => ends_shared_call,
        };
        if commit.record.is_deleted() && self.cx.entry.version >= Version::DELETIONS {
            let of = (admitted.entity(), cause);
            deletion::begin(self.cx, self.outbox, of, commit, &mut state.links)?;
        }
        logs.history.append(self.cx, subject.entity.name, cause, commit, &mut state.links)?;
        indexes::note_write(
            self.cx,
            subject.entity.name,
            state,
            commit.record,
            commit.index_entries,
        )?;
        self.cx.tables.replace_state(subject.entity, state, commit.encoded_record);

        let sends = &mut self.post_sends(&mut logs.timers, admitted, cause, commit)?;
        self.effects().committed(admitted, build, commit.effects_and_findings.take())?;
        self.cx.output.tally.committed += 1;
        if writes_shared && admitted.send.as_ref().is_none_or(|it| it.send.is_direct) {
            let awaited = shared::await_spread(self.cx, self.outbox)?;
            match &admitted.send {
                None => sends.extend(awaited),
                Some(_) if awaited.is_empty() => {}
                Some(send) => {
                    self.clear_strikes(admitted)?;
                    self.inbox.end_unconfirmed(self.cx, send, awaited);
                    return Ok(());
                }
            }
        }
        // A send that commits leaves no conclusion.
        if admitted.send.is_some() {
            return if admitted.is_call_to_host { Ok(()) } else { Ok(self.end_send(admitted)?) };
        }
        let (attempts, result) = (self.clear_strikes(admitted)? + 1, commit.result);
        let ended = Committed { request: subject.seal, attempts, result, version, crew, sends };
        let Context { entry, tables, output, .. } = self.cx;
        let of = (subject.entity, &subject.id);
        let by = (Some(HandlerId::of(commit.handler)), admitted.may_be_barred);
        let encoded = tables.insert_conclusion_with(entry.version, of, by, |it| ended.put(it))?;
        output.declare_sealed(ended.seal_concluded(subject.id.id, encoded), || {
            AnyStatement::Concluded(ended.to_concluded(subject.id.id))
        });
        Ok(())
    }

    #[inline]
    fn post_sends(
        &mut self,
        timers: &mut Timers,
        by: &Admitted,
        cause: Option<Cause>,
        commit: &CommitRef,
    ) -> Result<Undelayed, Damaged> {
        let (from, is_direct, mut undelayed) =
            (by.subject.entity.name, by.send.is_none(), Undelayed::new());
        let cause = match cause {
            Some(it) if it.rerun.is_some() && acts(by, commit) => Some(it.after_acting()),
            _ => cause,
        };
        for (place, send) in commit.sends.iter().enumerate() {
            if send.delay.is_some() {
                let send: Outgoing = decode(send.encoded)?;
                if let Some(cancelled) = send.cancelled_timer() {
                    self.inbox.cancel_timer(self.cx, &by.entity(), cancelled)?;
                    continue;
                }
                let id = TimerId::new(by.subject.seal, place);
                timers.set(self.cx, by.entity(), cause, (id, send), commit.record.at)?;
                continue;
            }
            let write = |out: &mut _| send.put_pending(from, cause, is_direct, out);
            let id = self.outbox.post_encoded(self.cx, send.to, write)?;
            undelayed.push((id.stream.to, id.position));
        }
        Ok(undelayed)
    }

    #[cold]
    fn end_without_commit(
        &mut self,
        logs: &mut CommitLogs,
        admitted: &Admitted<'e>,
        version: u64,
        attestors: &Attestors,
        turn: &TurnRef,
    ) -> Result<(), Halt> {
        let outcome: Outcome =
            codec::decode(turn.outcome).map_err(|_| Halt::Void("a malformed outcome"))?;
        match outcome.ending {
            Ending::Decline { reason } => Ok(self.reject(admitted, End::Declined { reason })?),
            Ending::Fail { message } => Ok(self.reject(admitted, End::Failed { message })?),
            Ending::Refuse { why, message }
                if self.cx.entry.version >= Version::LOGGED_REFUSALS
                    && admitted.send.is_none()
                    && admitted.suspended().is_none() =>
            {
                Ok(self.refuse(admitted, why, message)?)
            }
            // Only a restore deletes an entity under an invocation that has begun.
            Ending::Refuse { why: Refusal::Deleted, message } => {
                Ok(self.reject(admitted, End::Failed { message })?)
            }
            // It is a query, or a deletion that has found nothing to delete.
            Ending::Answer { result }
                if admitted.subject.is_query()
                    || (result == twinrun_proto::deletion::RESULT
                        && admitted.send.is_none()
                        && admitted.suspended().is_none()) =>
            {
                let copies = attestors.crew.iter().map(|member| member.node).collect();
                // The deletion that came first may still be spreading.
                let sends = match !admitted.subject.is_query()
                    && self.cx.tables.is_shared(admitted.subject.entity.name)?
                {
                    true => shared::await_spread(self.cx, self.outbox)?.into(),
                    false => SmallVec::new(),
                };
                let end = End::Committed { result, version, copies, sends };
                Ok(self.conclude_unwritten(admitted, end, Vec::new())?)
            }
            // A void item deposes its leader, so every ending that a query's caller can cause is above.
            _ if admitted.subject.is_query() => Err(Halt::Void("a query with an effect")),
            Ending::Joint(joint) => self.decide(logs, (admitted, version), &joint, attestors),
            Ending::Rule(ruling) => self.rule(admitted, ruling),
            Ending::LookedUp(result) => {
                let Some(Purpose::Lookup(key)) = admitted.subject.purpose() else {
                    return Err(Halt::Void("a lookup of no effect"));
                };
                self.effects().looked_up(key, result)?;
                Ok(self.end_send(admitted)?)
            }
            Ending::Suspend { call, asked, ruling: Some(ruling), .. } => {
                self.effects().keep_waiting(admitted, (call, asked), ruling)
            }
            Ending::Suspend { effect, call, asked, tape, ruling: None } => {
                let request =
                    turn.request().ok_or(Halt::Void("a suspension without its request"))?;
                let build = attestors.build;
                self.effects().suspend(admitted, request, build, *tape, *effect, (call, asked))
            }
            _ => Err(Halt::Void("an ending that is never logged")),
        }
    }

    fn rule(&mut self, admitted: &Admitted, ruling: Ruling) -> Result<(), Halt> {
        let Some(Purpose::Outcome(key)) = admitted.subject.purpose() else {
            return Err(Halt::Void("a ruling on no effect"));
        };
        self.effects().ruled(key, ruling)?;
        Ok(self.end_send(admitted)?)
    }

    /// Uses up the position of a send that has committed, or that had nothing to do.
    #[inline]
    fn end_send(&mut self, admitted: &Admitted) -> Result<(), Damaged> {
        self.clear_strikes(admitted)?;
        if let Some(Purpose::Timer(id)) = admitted.subject.purpose() {
            timers::end(self.cx, &admitted.entity(), id)?;
        }
        admitted.send.as_ref().map_or(Ok(()), |send| self.inbox.end_committed(self.cx, send))
    }

    /// Uses up the ID or position of an invocation that wrote nothing. A query has neither.
    fn conclude_unwritten(
        &mut self,
        admitted: &Admitted,
        end: End,
        orphans: Vec<EffectKey>,
    ) -> Result<(), Damaged> {
        let attempts =
            self.clear_strikes(admitted)? + u8::from(!matches!(end, End::Diverged { .. }));
        let conclusion = Conclusion { request: admitted.subject.seal, attempts, end, orphans };
        if let Some(send) = &admitted.send {
            return self.inbox.end_rejected(self.cx, self.outbox, send, &conclusion);
        }
        let is_pending = sends_of(&conclusion).next().is_some();
        let sends = if is_pending { Sends::Pending } else { Sends::Committed };
        let id = admitted.subject.id.id;
        if !admitted.subject.is_query() {
            let (entity, key) = (admitted.entity(), admitted.subject.id.key_id());
            let suspended = admitted.suspended().map(|it| HandlerId::of(&it.request.handler));
            let handler = suspended.or(admitted.handler);
            self.cx.tables.insert_conclusion(
                self.cx.entry.version,
                (&entity, key),
                handler,
                &conclusion,
            )?;
            self.cx.output.denied.push(crate::Denial { entity, key });
        }
        self.cx.output.declare(AnyStatement::Concluded(Concluded { id, conclusion, sends }));
        Ok(())
    }

    /// Returns how often the invocation has diverged.
    #[inline]
    fn clear_strikes(&mut self, admitted: &Admitted) -> Result<u8, Damaged> {
        if admitted.retried { self.cx.tables.clear_strikes(admitted.subject.id.id) } else { Ok(0) }
    }

    fn effects(&mut self) -> Effects<'_, 'e> {
        Effects { cx: self.cx, outbox: self.outbox }
    }
}

/// Whether an invocation does more than pass its work to one send or timer.
#[cold]
fn acts(by: &Admitted, commit: &CommitRef) -> bool {
    commit.effects_and_findings.as_ref().is_some_and(|it| !it.0.is_empty())
        || by.suspended().is_some()
        || commit.call.is_some()
        || commit.sends.len() > 1
}

/// Checks that a crew is full, and that each of its copies has a machine of its own.
pub fn check_crew(crew: &[Member], shape: Shape) -> Result<(), Halt> {
    let is_apart = |at: usize| crew[..at].iter().all(|other| other.machine != crew[at].machine);
    ensure(crew.len() >= shape.copies.into(), "too few copies")?;
    ensure((0..crew.len()).all(is_apart), "two copies share a machine")
}

/// Checks that every copy attested this outcome of this invocation on this input.
#[inline]
pub fn check_attestations(
    Attestors { attempt, build, crew }: &Attestors,
    admitted: &Admitted,
    input: Seal,
    outcome: &[u8],
    attestations: Seal,
) -> Result<(), Halt> {
    let subject = Seal::of_bytes(admitted.subject.encoded);
    let execution = Execution::of_seals(*attempt, *build, subject, input, Outcome::digest(outcome));
    let is_attested = execution.attested_by(crew) == attestations;
    ensure(is_attested, "not every copy attests this outcome on this state")
}
