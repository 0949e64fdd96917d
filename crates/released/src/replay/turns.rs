//! Checks what a crew attested, and ends invocations.
//!
//! Every check comes before the first write, so that a void item changes nothing.

use crate::effect::{EffectKey, Ruling};
use crate::outcome::{Commit, Ending, Execution, Outcome, input_seal};
use smallvec::SmallVec;
use twinrun_proto::disk::Damaged;

use crate::proof::{Concluded, Conclusion, End, Proof, Receipt, Statement};
use crate::request::{Origin, Purpose, Record, Subject};
use crate::{InvocationId, codec};

use super::inbox::Unused;
use super::tables::Slot;
use super::{Applying, Halt, ensure};
use crate::entry::{Attestors, Candidate, Turn};
use crate::names::shard_of;
use crate::outcome::Crew;
use crate::rows::{Hold, HoldKey, Stage, Strikes, StrikesKey};

const RETRIES: usize = 3;

/// An invocation that is new to this shard, and that its entity's hold lets through.
pub struct Admitted {
    pub id: InvocationId,
    pub subject: Subject,
    pub warrant: Option<Proof>,
    /// As it was before this turn.
    pub hold: Option<Hold>,
    retried: bool,
    /// For a send: its position.
    inbox: Option<Unused>,
}

impl Applying<'_> {
    pub(super) fn turn(
        &mut self,
        attestors: &Attestors,
        id: InvocationId,
        turn: Turn,
    ) -> Result<(), Halt> {
        let Attestors { attempt, build, crew } = attestors;
        let admitted = &self.admit(id, turn.candidate)?;
        ensure(!admitted.is_blocked())?;
        let state = self.tables.record(&admitted.subject.entity)?;

        let is_apart = |at: usize| crew[..at].iter().all(|other| other.machine != crew[at].machine);
        ensure(crew.len() >= self.copies.into())?;
        ensure((0..crew.len()).all(is_apart))?;

        let resumed_on = admitted.suspended().map(|suspended| &suspended.tape);
        let input = input_seal(Record::seal_of(state.row.as_ref()), resumed_on);
        let execution = Execution::new(*attempt, *build, &admitted.subject, input, &turn.outcome);
        let expected = crew.iter().map(|member| execution.attestation(*member));
        ensure(expected.eq(turn.attestations))?;

        let outcome: Outcome = codec::decode(&turn.outcome).map_err(|_| Halt::Void)?;
        if self.is_called_off(&admitted.subject)? {
            return Ok(self.conclude(admitted, None)?);
        }
        match outcome.ending {
            Ending::Commit(commit) => self.commit(admitted, &state, commit, crew),
            Ending::Decline { reason } => Ok(self.reject(admitted, End::Declined { reason })?),
            Ending::Fail { message } => Ok(self.reject(admitted, End::Failed { message })?),
            Ending::Rule(ruling) => self.rule(admitted, ruling),
            Ending::Suspend { effect, call, asked, tape } => {
                let request = turn.request.ok_or(Halt::Void)?;
                self.suspend(admitted, *request, *build, *tape, *effect, (call, asked))
            }
            _ => Err(Halt::Void),
        }
    }

    pub(super) fn diverged(&mut self, candidate: Candidate, crew: Crew) -> Result<(), Halt> {
        let mut admitted = self.admit(candidate.subject.id(), candidate)?;
        let mut slot = self.tables.open(&StrikesKey(admitted.id))?;
        let strikes = slot.row.get_or_insert(Strikes { id: admitted.id, crews: Vec::new() });
        strikes.crews.push(crew);
        let crews = strikes.crews.iter().map(|crew| crew.iter().map(|m| m.node).collect());
        let crews: Vec<_> = crews.collect();
        self.tables.save(&slot);
        if crews.len() > RETRIES {
            admitted.retried = true;
            self.reject(&admitted, End::Diverged { crews })?;
        }
        Ok(())
    }

    pub(super) fn fatal(&mut self, candidate: Candidate, message: String) -> Result<(), Halt> {
        let admitted = self.admit(candidate.subject.id(), candidate)?;
        Ok(self.reject(&admitted, End::Failed { message })?)
    }

    fn admit(&mut self, id: InvocationId, candidate: Candidate) -> Result<Admitted, Halt> {
        let Candidate { subject, warrant, retried } = candidate;

        ensure(shard_of(&subject.entity, self.shards) == self.shard)?;
        let inbox = match subject.origin {
            Origin::Client { .. } => {
                ensure(self.tables.get(&id)?.is_none())?;
                None
            }
            Origin::Send { from, position, .. } => {
                let seal = Statement::seal(&subject);
                ensure(warrant.is_some_and(|w| w.proves(from, seal)))?;
                let unused = Unused::find(&mut self.tables, from, position)?;
                Some(unused.ok_or(Halt::Void)?)
            }
        };
        let hold = self.tables.get(&HoldKey(&subject.entity))?;
        Ok(Admitted { id, subject, warrant, hold, retried, inbox })
    }

    fn commit(
        &mut self,
        admitted: &Admitted,
        state: &Slot<Record>,
        commit: Commit,
        crew: &Crew,
    ) -> Result<(), Halt> {
        let Commit { record, result, sends, effects, doubted } = commit;
        let (version, at) = (record.version, record.at);
        let entity = &admitted.subject.entity;
        ensure(record.is_intact(entity))?;
        ensure(version == state.row.as_ref().map_or(1, |old| old.version + 1))?;
        self.tables.replace(state, Some(&record));

        let mut undelayed = SmallVec::new();
        for send in sends {
            undelayed.extend(self.send(entity, send, at)?.map(|key| (key.to, key.position)));
        }
        for effect in effects {
            self.issue(admitted, effect, Stage::Open)?;
        }
        self.release_inline_effects(admitted, &doubted)?;
        match admitted.subject.purpose() {
            Some(Purpose::Outcome(key)) => self.notified(key, None)?,
            Some(Purpose::Repair(key)) => self.repaired(key, !doubted.is_empty())?,
            _ => {}
        }
        let copies = crew.iter().map(|member| member.node).collect();
        let end = End::Committed { result, version, copies, sends: undelayed };
        Ok(self.conclude(admitted, Some((end, Vec::new())))?)
    }

    fn rule(&mut self, admitted: &Admitted, ruling: Ruling) -> Result<(), Halt> {
        let Some(Purpose::Outcome(key)) = admitted.subject.purpose() else {
            return Err(Halt::Void);
        };
        self.notified(key, Some(ruling))?;
        Ok(self.conclude(admitted, None)?)
    }

    /// Ends an invocation that wrote nothing.
    fn reject(&mut self, admitted: &Admitted, end: End) -> Result<(), Damaged> {
        let orphans = self.orphan_inline_effects(admitted)?;
        if let (Some(Purpose::Repair(key)), End::Declined { .. }) =
            (admitted.subject.purpose(), &end)
        {
            self.repair_declined(key)?;
        }
        let is_heard = match admitted.subject.purpose() {
            None => true,
            Some(purpose) => purpose == Purpose::Bouncing && matches!(end, End::Declined { .. }),
        };
        // A send that may have had effects is never run again, as that could repeat them.
        if is_heard || !orphans.is_empty() {
            return self.conclude(admitted, Some((end, orphans)));
        }
        self.clear_strikes(admitted).map(drop)
    }

    /// Uses up the invocation's ID or position. A send that had nothing to do has no `end`.
    fn conclude(
        &mut self,
        admitted: &Admitted,
        end: Option<(End, Vec<EffectKey>)>,
    ) -> Result<(), Damaged> {
        let divergences = self.clear_strikes(admitted)?;
        let Admitted { id, ref subject, ref inbox, .. } = *admitted;

        let conclusion = end.map(|(end, orphans)| {
            let attempts = divergences + u8::from(!matches!(end, End::Diverged { .. }));
            Conclusion { request: subject.seal, attempts, end, orphans }
        });
        if let (&Origin::Send { from, position, .. }, Some(unused)) = (&subject.origin, inbox) {
            unused.use_up(&mut self.tables)?;
            let declined = conclusion.and_then(|conclusion| {
                let reason = refusal(&conclusion.end)?;
                self.tables.insert(&id, &conclusion);
                Some(reason)
            });
            self.say(&Receipt { from, position, declined });
        } else if let Some(conclusion) = conclusion {
            self.tables.insert(&id, &conclusion);
            self.say(&Concluded { id, conclusion });
        }
        Ok(())
    }

    /// Returns how many there were.
    fn clear_strikes(&mut self, admitted: &Admitted) -> Result<u8, Damaged> {
        if !admitted.retried {
            return Ok(0);
        }
        let mut slot = self.tables.open(&StrikesKey(admitted.id))?;
        let count = slot.row.take().map_or(0, |strikes| strikes.crews.len());
        self.tables.save(&slot);
        Ok(count as u8)
    }
}

/// Why an invocation did not commit, for its sender.
pub(super) fn refusal(end: &End) -> Option<String> {
    match end {
        End::Committed { .. } => None,
        End::Declined { reason } => Some(reason.clone()),
        End::Diverged { .. } => Some("diverged".into()),
        End::Failed { message } => Some(format!("handler_failed: {message}")),
    }
}
