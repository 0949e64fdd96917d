//! Ends invocations on which no crew agreed.
//!
//! A rejection is final and uses up the caller's ID, so the leader's word is not enough. Each one
//! carries the workers' own statements against the request, and every replica checks them.

use twinrun_proto::evidence::Disagreement;
use twinrun_proto::incident::Incident;
use twinrun_proto::outcome::{Crew, Ending, Outcome};
use twinrun_proto::proof::End;
use twinrun_proto::time::WitnessedTime;
use twinrun_proto::{codec, limits};

use crate::apply::{Applying, Halt, ensure};
use crate::entry::{Candidate, Turn, Witnesses};
use crate::rows::{Strikes, StrikesKey};

impl Applying<'_> {
    /// Crews in a row share no machine, so one faulty worker cannot use up the retries.
    pub fn diverged(
        &mut self,
        candidate: Candidate,
        crew: Crew,
        evidence: &Disagreement,
    ) -> Result<(), Halt> {
        let mut admitted = self.admit(candidate.subject.id(), candidate)?;
        let input = admitted.input(&self.tables.state(&admitted.subject.entity)?);
        ensure(evidence.holds(&admitted.subject, input), "no two copies attest a divergence")?;
        ensure(evidence.copies.iter().all(|copy| crew.contains(&copy.by)), "another crew's word")?;

        let mut slot = self.tables.open(&StrikesKey(admitted.id))?;
        let strikes = slot.row.get_or_insert(Strikes { id: admitted.id, crews: Vec::new() });
        let mut last = strikes.crews.last().into_iter().flatten();
        let is_fresh = last.all(|old| crew.iter().all(|new| new.machine != old.machine));
        ensure(is_fresh, "a retry on a machine of the crew before")?;
        strikes.crews.push(crew);
        let crews = strikes.crews.iter().map(|crew| crew.iter().map(|m| m.node).collect());
        let crews: Vec<_> = crews.collect();
        self.tables.save(&slot);
        if crews.len() > limits::RETRIES {
            admitted.retried = true;
            self.reject(&admitted, End::Diverged { crews })?;
        }
        Ok(())
    }

    pub fn fatal(&mut self, candidate: Candidate, incidents: &[Incident]) -> Result<(), Halt> {
        let admitted = self.admit(candidate.subject.id(), candidate)?;
        let message = Incident::verdict(incidents, admitted.subject.seal, self.shape.copies.into());
        let message = message.ok_or(Halt::Void("too few machines name the request"))?;
        Ok(self.reject(&admitted, End::Failed { message })?)
    }

    pub fn expired(
        &mut self,
        witnesses: &Witnesses,
        turn: Turn,
        time: WitnessedTime,
    ) -> Result<(), Halt> {
        let admitted = self.admit(turn.candidate.subject.id(), turn.candidate)?;
        let state = self.tables.state(&admitted.subject.entity)?;
        self.check_crew(witnesses, &admitted, &state, &turn.outcome, turn.attestations)?;
        let ending = codec::decode::<Outcome>(&turn.outcome).map(|outcome| outcome.ending);
        let is_unfinished = matches!(
            ending,
            Ok(Ending::Retry { .. } | Ending::Refuse { .. } | Ending::NeedsPrelude)
        );
        ensure(is_unfinished, "an invocation that can end by itself")?;
        let resumable_since = admitted.suspended().map(|it| it.tape.latest_reading());
        let waited = time.get().zip(resumable_since).map(|(now, since)| now - since);
        ensure(waited.is_some_and(|it| it > limits::RESUME_TIME), "an invocation with time left")?;

        // The copies' own text is not compared, and so may not be part of a final answer.
        let seconds = limits::RESUME_TIME.as_secs();
        let message =
            format!("the handler could not go on for {seconds} s after its inline effect");
        Ok(self.reject(&admitted, End::Failed { message })?)
    }
}
