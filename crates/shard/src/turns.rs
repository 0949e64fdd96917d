//! Checks what a crew attested, and ends invocations.
//!
//! An item that fails a check is *void*: it stays in the log and has no effect. Every check therefore
//! comes before the first write.

use bytes::Bytes;
use twinrun_proto::commits::Cause;
use twinrun_proto::disk::Damaged;
use twinrun_proto::effect::{EffectKey, Ruling};
use twinrun_proto::outcome::{Crew, Ending, Execution, Outcome, input_seal};
use twinrun_proto::version::Version;

use twinrun_proto::proof::{Concluded, Conclusion, End};
use twinrun_proto::request::{Purpose, Subject};
use twinrun_proto::{InvocationId, Seal, codec};

use super::apply::{Applying, Halt, ensure};
use super::entry::{Candidate, Turn, Witnesses};
use super::in_place::CommitRef;
use super::rows::{Hold, Stage, StrikesKey};
use super::sends::Received;
use super::tables::State;
use super::{AnyStatement, sends};

/// An invocation that is new to this shard, and that its entity's hold lets through.
pub struct Admitted {
    pub id: InvocationId,
    pub subject: Subject,
    /// As it was before this turn.
    pub hold: Option<Box<Hold>>,
    pub retried: bool,
    pub send: Option<Received>,
}

impl Admitted {
    /// The client's invocation that led to this one, or that this one is.
    pub fn cause(&self, version: Version) -> Option<Cause<'_>> {
        let Some(idempotency_key) = self.subject.idempotency_key() else {
            return Cause::of_send(self.send.as_ref()?.send(), version);
        };
        Some(Cause::new(idempotency_key, self.subject.entity.as_str(), version))
    }

    /// The input seal that its copies attest.
    pub fn input(&self, state: &State) -> Seal {
        let resumed_on = self.suspended().map(|suspended| &suspended.tape);
        input_seal(state.seal, resumed_on)
    }
}

impl Applying<'_> {
    pub fn turn(
        &mut self,
        witnesses: &Witnesses,
        id: InvocationId,
        turn: Turn,
    ) -> Result<(), Halt> {
        let Witnesses { build, crew, .. } = witnesses;
        let admitted = &self.admit(id, turn.candidate)?;
        ensure(!admitted.is_blocked(), "the entity is held by another invocation")?;
        let state = &mut self.tables.state(&admitted.subject.entity)?;
        self.check_crew(witnesses, admitted, state, &turn.outcome, turn.attestations)?;

        if self.is_called_off(&admitted.subject)? {
            return Ok(self.conclude(admitted, None)?);
        }
        if let Some(commit) = &mut CommitRef::of(&turn.outcome) {
            return self.commit(admitted, state, commit, crew);
        }
        let outcome: Outcome =
            codec::decode(&turn.outcome).map_err(|_| Halt::Void("a malformed outcome"))?;
        match outcome.ending {
            Ending::Decline { reason } => Ok(self.reject(admitted, End::Declined { reason })?),
            Ending::Fail { message } => Ok(self.reject(admitted, End::Failed { message })?),
            Ending::Rule(ruling) => self.rule(admitted, ruling),
            Ending::Suspend { call, asked, ruling: Some(ruling), .. } => {
                self.keep_waiting(admitted, (call, asked), ruling)
            }
            Ending::Suspend { effect, call, asked, tape, ruling: None } => {
                let request = turn.request.ok_or(Halt::Void("a suspension without its request"))?;
                self.suspend(admitted, *request, *build, *tape, *effect, (call, asked))
            }
            _ => Err(Halt::Void("an ending that is never logged")),
        }
    }

    /// Checks that a full crew attested this outcome of this invocation on this state.
    pub fn check_crew(
        &self,
        Witnesses { attempt, build, crew }: &Witnesses,
        admitted: &Admitted,
        state: &State,
        outcome: &[u8],
        attestations: Seal,
    ) -> Result<(), Halt> {
        let is_apart = |at: usize| crew[..at].iter().all(|other| other.machine != crew[at].machine);
        ensure(crew.len() >= self.shape.copies.into(), "too few copies")?;
        ensure((0..crew.len()).all(is_apart), "two copies share a machine")?;

        let input = admitted.input(state);
        let execution = Execution::new(*attempt, *build, &admitted.subject, input, outcome);
        let is_attested = execution.attested_by(crew) == attestations;
        ensure(is_attested, "not every copy attests this outcome on this state")
    }

    pub fn admit(&mut self, id: InvocationId, candidate: Candidate) -> Result<Admitted, Halt> {
        let Candidate { subject, retried } = candidate;

        ensure(self.layout.owns(&subject.entity), "another shard's entity")?;
        let send = subject.send_id().map(|send| self.find_send(send, &subject)).transpose()?;
        if send.is_none() {
            ensure(self.tables.conclusion(&subject.entity, id)?.is_none(), "the ID is used")?;
        }
        let hold = self.tables.hold(&subject.entity)?.map(Box::new);
        Ok(Admitted { id, subject, hold, retried, send })
    }

    fn commit(
        &mut self,
        admitted: &Admitted,
        state: &mut State,
        commit: &mut CommitRef,
        crew: &Crew,
    ) -> Result<(), Halt> {
        let (entity, version) = (&admitted.subject.entity, commit.record.version);
        ensure(commit.record.is_intact(state.name), "the new record fails its seal")?;
        ensure(version == state.version + 1, "a version out of turn")?;
        let names = (entity.as_str(), admitted.cause(self.version));
        self.history.append(self.tables, names, commit, &mut state.links)?;
        self.tables.replace_state(entity, state, commit.encoded_record);

        let undelayed = self.commit_sends(admitted, &commit.sends, commit.record.at)?;
        for effect in std::mem::take(&mut commit.effects) {
            self.issue(admitted, effect, Stage::Open)?;
        }
        self.apply_findings(admitted, &commit.findings)?;
        // A send that commits leaves no conclusion.
        if admitted.send.is_some() {
            return Ok(self.conclude(admitted, None)?);
        }
        let result = Bytes::copy_from_slice(commit.result);
        let copies = crew.iter().map(|member| member.node).collect();
        let end = End::Committed { result, version, copies, sends: undelayed };
        Ok(self.conclude(admitted, Some((end, Vec::new())))?)
    }

    fn rule(&mut self, admitted: &Admitted, ruling: Ruling) -> Result<(), Halt> {
        let Some(Purpose::Outcome(key)) = admitted.subject.purpose() else {
            return Err(Halt::Void("a ruling on no effect"));
        };
        self.ruled(key, ruling)?;
        Ok(self.conclude(admitted, None)?)
    }

    /// Ends an invocation that wrote nothing.
    pub fn reject(&mut self, admitted: &Admitted, end: End) -> Result<(), Damaged> {
        let orphans = self.orphan_inline_effects(admitted)?;
        if let (Some(Purpose::Repair(key)), End::Declined { .. }) =
            (admitted.subject.purpose(), &end)
        {
            self.repair_declined(key)?;
        }
        // A send that may have had effects is never run again, as that could repeat them.
        let is_final = !orphans.is_empty();
        match &admitted.send {
            Some(send) if !is_final && !send.bounces_on(&end) => {
                self.park(send.id(), refusal(&end).unwrap_or_default())
            }
            _ => self.conclude(admitted, Some((end, orphans))),
        }
    }

    /// Uses up the invocation's ID or position. A send that had nothing to do has no `end`.
    fn conclude(
        &mut self,
        admitted: &Admitted,
        end: Option<(End, Vec<EffectKey>)>,
    ) -> Result<(), Damaged> {
        let divergences = if admitted.retried { self.clear_strikes(admitted.id)? } else { 0 };
        let Admitted { id, ref subject, ref send, .. } = *admitted;

        let conclusion = end.map(|(end, orphans)| {
            let attempts = divergences + u8::from(!matches!(end, End::Diverged { .. }));
            Conclusion { request: subject.seal, attempts, end, orphans }
        });
        if let Some(send) = send {
            self.end_send(send, conclusion)?;
        } else if let Some(conclusion) = conclusion {
            self.tables.insert_conclusion(&subject.entity, id, &conclusion);
            let sends = sends::progress_at_commit(&conclusion);
            self.declare(AnyStatement::Concluded(Concluded { id, conclusion, sends }));
        }
        Ok(())
    }

    /// Returns how many there were.
    pub fn clear_strikes(&mut self, id: InvocationId) -> Result<u8, Damaged> {
        let mut slot = self.tables.open(&StrikesKey(id))?;
        let count = slot.row.take().map_or(0, |strikes| strikes.crews.len());
        self.tables.save(&slot);
        Ok(count as u8)
    }
}

/// Why an invocation did not commit, for its sender.
pub fn refusal(end: &End) -> Option<String> {
    match end {
        End::Committed { .. } => None,
        End::Declined { reason } => Some(reason.clone()),
        End::Cancelled => Some("cancelled".into()),
        End::Diverged { .. } => Some("diverged".into()),
        End::Failed { message } => Some(format!("handler_failed: {message}")),
    }
}
