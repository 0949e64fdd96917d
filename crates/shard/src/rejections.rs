//! Ends invocations on which no crew agreed.
//!
//! A rejection is final and uses up the caller's ID, so the leader's word is not enough. Each one
//! carries the workers' own statements against the request, and every replica checks them.

use twinrun_proto::atomic::Hosted;
use twinrun_proto::client::OUTCOME_LOST;
use twinrun_proto::commits::Cause;
use twinrun_proto::dated::KeyId;
use twinrun_proto::deletion;
use twinrun_proto::disk::Damaged;
use twinrun_proto::evidence::Disagreement;
use twinrun_proto::incident::{Incident, Suspect};
use twinrun_proto::outcome::{Crew, Ending, Outcome, Refusal};
use twinrun_proto::proof::End;
use twinrun_proto::reach::HandlerId;
use twinrun_proto::request::{Purpose, Subject};
use twinrun_proto::time::WitnessedTime;
use twinrun_proto::version::Version;
use twinrun_proto::{codec, limits};

use crate::admitted::Admitted;
use crate::context::{Halt, ensure};
use crate::effects::Withdrawn;
use crate::entry::{Attestors, Candidate, Turn};
use crate::in_place::SubjectRef;
use crate::output::{AnyStatement, Note};
use crate::rows::{Strikes, StrikesKey, UncancelledKey, decode};
use crate::turns::{Turns, check_attestations, check_crew};

impl<'e> Turns<'_, 'e> {
    /// Crews in a row share no machine, so one faulty worker cannot use up the retries.
    pub fn diverged(
        &mut self,
        candidate: Candidate,
        crew: Crew,
        evidence: &Disagreement,
    ) -> Result<(), Halt> {
        let mut admitted = self.admit(self.borrow(&candidate.subject), candidate.retried)?;
        let state = self.cx.tables.state(admitted.subject.entity)?;
        let input = admitted.input(&state, self.cx);
        ensure(evidence.holds(&candidate.subject, input), "no two copies attest a divergence")?;
        ensure(evidence.copies.iter().all(|copy| crew.contains(&copy.by)), "another crew's word")?;

        let id = admitted.subject.id.id;
        let mut slot = self.cx.tables.open(&StrikesKey(id))?;
        let strikes = slot.row.get_or_insert(Strikes { id, crews: Vec::new() });
        let mut last = strikes.crews.last().into_iter().flatten();
        let is_fresh = last.all(|old| crew.iter().all(|new| new.machine != old.machine));
        ensure(is_fresh, "a retry on a machine of the crew before")?;
        strikes.crews.push(crew);
        let crews = strikes.crews.iter().map(|crew| crew.iter().map(|m| m.node).collect());
        let crews: Vec<_> = crews.collect();
        self.cx.tables.save(&slot);
        if crews.len() > limits::RETRIES {
            admitted.retried = true;
            self.reject(&admitted, End::Diverged { crews })?;
        }
        Ok(())
    }

    pub fn fatal(&mut self, candidate: Candidate, incidents: &[Incident]) -> Result<(), Halt> {
        let admitted = self.admit(self.borrow(&candidate.subject), candidate.retried)?;
        let state = Some(self.cx.tables.state(admitted.subject.entity)?.seal);
        let request = match &admitted.send {
            Some(received)
                if received.send.purpose == Purpose::Hosted
                    && self.cx.entry.version >= Version::SUSPECTED_GUESTS =>
            {
                decode::<Hosted>(received.send.body)?.request.subject.seal
            }
            _ => admitted.subject.seal,
        };
        let suspect = Suspect { request, state };
        if self.cx.entry.version >= Version::WITHHELD_HANGS {
            ensure(incidents.iter().all(|it| it.harm.is_proof()), "a hang proves nothing")?;
        }
        let message = Incident::verdict(incidents, suspect, self.cx.entry.shape.copies.into());
        let message = message.ok_or(Halt::Void("too few machines name the request"))?;
        self.reject(&admitted, End::Failed { message })?;
        // Each further try would cost a crew's worth of workers.
        Ok(admitted
            .subject
            .send_id()
            .map_or(Ok(()), |send| self.inbox.stop_retrying(self.cx, send))?)
    }

    pub fn expired(
        &mut self,
        attestors: &Attestors,
        turn: Turn,
        time: WitnessedTime,
    ) -> Result<(), Halt> {
        let admitted = self.admit(self.borrow(&turn.candidate.subject), turn.candidate.retried)?;
        let state = self.cx.tables.state(admitted.subject.entity)?;
        check_crew(&attestors.crew, self.cx.entry.shape)?;
        let input = admitted.input(&state, self.cx);
        check_attestations(attestors, &admitted, input, &turn.outcome, turn.attestations)?;
        let ending = codec::decode::<Outcome>(&turn.outcome).map(|outcome| outcome.ending);
        if matches!(ending, Ok(Ending::OffTape { .. }))
            && admitted.suspended().is_some_and(|it| it.build != attestors.build)
            && self.cx.entry.version >= Version::AGREED_OFF_TAPE
        {
            let message = "a new build could not go on after the handler's inline effect".into();
            return Ok(self.reject(&admitted, End::Failed { message })?);
        }
        let is_unfinished = matches!(
            ending,
            Ok(Ending::Retry { .. }
                | Ending::LaterSchema { .. }
                | Ending::Refuse { .. }
                | Ending::NeedsPrelude)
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

    /// The first inline effect of this invocation was never sent.
    pub fn withdrawn(&mut self, Withdrawn { subject, reason }: Withdrawn) -> Result<(), Damaged> {
        let uncancelled = UncancelledKey(&subject.entity);
        match subject.send_id() {
            Some(send) => self.inbox.park(self.cx, send, reason)?,
            None if self.cx.tables.size_of(&uncancelled)? > 0 => {
                self.cx.tables.remove(&uncancelled)?;
                self.cancel_withdrawn(&Admitted::new(self.borrow(&subject), true, None), reason)?;
            }
            None => self.cx.output.note(Note::Withdrawn { id: subject.id(), reason }),
        }
        Ok(())
    }

    /// A call that is withdrawn has done nothing, and is forgotten so that its caller can repeat it. If
    /// a cancellation came while it was under way, that takes effect instead.
    pub fn cancel_withdrawn(&mut self, admitted: &Admitted, reason: String) -> Result<(), Damaged> {
        let key = admitted.subject.id.key_id();
        // Those who wait for it must not hear that it is cancelled. They learn more when they ask again.
        if self.may_have_run(key)? {
            self.cx.output.note(Note::Withdrawn { id: key.id, reason });
            return crate::keys::end_for_all(self.cx, &admitted.entity(), key);
        }
        let end = match self.cx.entry.version >= Version::TRUE_WITHDRAWALS {
            true => End::Cancelled,
            false => End::Failed { message: reason },
        };
        self.reject(admitted, end)
    }

    /// A loss expires the dated keys of its time, even one whose call the surviving log has under way.
    fn may_have_run(&mut self, key: KeyId) -> Result<bool, Damaged> {
        let is_expiry_counted = self.cx.entry.version >= Version::ENDED_LOST_KEYS;
        Ok(self.cx.tables.may_have_run(key)?
            || (is_expiry_counted && self.cx.tables.has_expired(key)?))
    }

    /// Turns a client's call away and leaves its key unused.
    ///
    /// A deleted entity's refusal is final and says that nothing ran. So a key that may have run in lost commits
    /// is ended instead, as a cancellation would end it. To a deletion that refusal means success.
    pub fn refuse(&mut self, of: &Admitted, why: Refusal, message: String) -> Result<(), Damaged> {
        let id = of.subject.id.id;
        if why == Refusal::Deleted
            && !of.subject.is_query()
            && of.handler != Some(HandlerId::of(deletion::HANDLER))
            && self.may_have_run(of.subject.id.key_id())?
        {
            return self.cancel_withdrawn(of, OUTCOME_LOST.into());
        }
        self.cx.output.declare(AnyStatement::Refused { id, why, message });
        Ok(())
    }

    /// Ends the invocation that was suspended on this entity at the cut that this cluster was restored to.
    /// `later_deletion` is the cause of the deletion that the restore repeats.
    pub fn abandon(
        &mut self,
        entity: &twinrun_proto::Entity,
        later_deletion: Option<&str>,
    ) -> Result<(), Halt> {
        let suspended = self.cx.tables.hold(entity)?.and_then(|hold| hold.suspended);
        let suspended = suspended.ok_or(Halt::Void("the end of no suspended invocation"))?;
        let admitted = self.admit(self.borrow(&suspended.request.subject), true)?;
        let deleted_under = later_deletion.map(|it| Cause::parse(it, entity.as_str()));
        let is_that_deletion = suspended.request.handler == deletion::HANDLER
            && deleted_under
                .is_some_and(|it| Some(it.idempotency_key) == admitted.subject.idempotency_key());
        let end = if is_that_deletion {
            // The restore repeats the deletion by a send, which leaves nothing under the key. This one held its
            // entity, so its commit in the old cluster had the next version.
            let version = self.cx.tables.record(entity)?.map_or(0, |it| it.version) + 1;
            let (copies, sends) = Default::default();
            End::Committed { result: deletion::RESULT.into(), version, copies, sends }
        } else {
            let message = "it was waiting for an inline effect when this cluster was copied".into();
            End::Failed { message }
        };
        Ok(self.reject(&admitted, end)?)
    }

    pub fn borrow(&self, subject: &Subject) -> &'e SubjectRef<'e> {
        SubjectRef::of(subject, self.cx.tables.hasher(), self.arena)
    }
}

#[cfg(test)]
mod tests {
    use twinrun_proto::evidence::Testimony;
    use twinrun_proto::incident::Harm;
    use twinrun_proto::outcome::Execution;
    use twinrun_proto::reach::Reach;
    use twinrun_proto::request::Cancellation;
    use twinrun_proto::{MachineId, Seal};

    use super::*;
    use crate::entry::{Item, KeyStep};
    use crate::rig::{Rig, account, attestors, candidate, crew, request, turn};

    fn subject(key: &str) -> Subject {
        request(&account("ann"), key).subject
    }

    /// A crew on these machines attests these outcomes of the call `of`, on an entity with no state.
    fn diverged(machines: [u32; 3], outcomes: [u64; 3], of: &str) -> Item {
        let (Attestors { attempt, build, .. }, crew) = (attestors(), crew(&machines));
        let testify = |(by, outcome)| {
            let execution = Execution::sealed(attempt, build, &subject(of), Seal(0), outcome);
            Testimony { by, attempt, outcome, attestation: execution.attestation(by) }
        };
        let copies = crew.iter().copied().zip(outcomes.map(Seal)).map(testify).collect();
        let evidence = Box::new(Disagreement { build, copies, off_tape: None });
        Item::Diverged { candidate: candidate(&subject("k")), crew, evidence }
    }

    fn is_rejected(rig: &mut Rig) -> bool {
        let subject = subject("k");
        rig.state.tables.conclusion(&subject.entity, subject.key_id()).unwrap().is_some()
    }

    #[test]
    fn a_retry_is_charged_only_for_differing_attestations_of_a_fresh_crew() {
        let mut rig = Rig::new();
        for (item, is_void, is_last) in [
            (diverged([1, 2, 3], [7, 7, 7], "k"), true, false),
            (diverged([1, 2, 3], [7, 7, 8], "another"), true, false),
            (diverged([1, 1, 1], [7, 7, 8], "k"), true, false),
            (diverged([1, 2, 3], [7, 7, 8], "k"), false, false),
            (diverged([3, 4, 5], [7, 7, 8], "k"), true, false),
            (diverged([4, 5, 6], [7, 7, 8], "k"), false, false),
            (diverged([1, 2, 3], [7, 8, 9], "k"), false, false),
            (diverged([4, 5, 6], [7, 7, 8], "k"), false, true),
        ] {
            let described = format!("{item:?}");
            let voided = rig.apply(vec![item]).voided;
            assert_eq!((voided == 1, is_rejected(&mut rig)), (is_void, is_last), "{described}");
        }
    }

    #[test]
    fn a_cancellation_for_another_handler_forgives_no_divergence() {
        let mut rig = Rig::new();
        for machines in [[1, 2, 3], [4, 5, 6], [1, 2, 3]] {
            rig.apply(vec![diverged(machines, [7, 7, 8], "k")]);
        }
        let cancellation = Cancellation::new(account("ann"), "k".into());
        rig.apply(vec![
            Item::Keys(KeyStep::CancelWithin {
                cancellation,
                nonce: Seal(1),
                reach: Reach::of(&twinrun_proto::TokenId::decoded("shop").unwrap(), ["another"]),
            }),
            Item::Keys(KeyStep::Exempt(request(&account("ann"), "k").into())),
            diverged([4, 5, 6], [7, 7, 8], "k"),
        ]);
        assert!(is_rejected(&mut rig));
    }

    #[test]
    fn a_request_fails_only_when_a_crews_worth_of_machines_name_it() {
        let named =
            |key, machine| Incident::new(subject(key).seal, Harm::Crashed, MachineId(machine));
        let mut damaged = named("k", 2);
        damaged.machine.0 += 1;
        for (third, fails) in [
            (named("k", 2), false),
            (named("j", 3), false),
            (damaged, false),
            (named("k", 3), true),
        ] {
            let (mut rig, incidents) = (Rig::new(), vec![named("k", 1), named("k", 2), third]);
            rig.apply(vec![Item::Fatal { candidate: candidate(&subject("k")), incidents }]);
            assert_eq!(is_rejected(&mut rig), fails, "{third:?}");
        }
    }

    #[test]
    fn a_request_fails_only_for_what_it_did_on_the_present_state() {
        for (state, fails) in [(Seal(7), false), (Seal(0), true)] {
            let suspect = Suspect { request: subject("k").seal, state: Some(state) };
            let named = |machine| Incident::new(suspect, Harm::Crashed, MachineId(machine));
            let (mut rig, incidents) = (Rig::new(), [1, 2, 3].map(named).into());
            rig.apply(vec![Item::Fatal { candidate: candidate(&subject("k")), incidents }]);
            assert_eq!(is_rejected(&mut rig), fails);
        }
    }

    #[test]
    fn a_hang_fails_a_request_only_in_the_log_of_an_earlier_release() {
        for (version, fails) in [(Version::RELEASE_0_4, true), (Version::WITHHELD_HANGS, false)] {
            let named = |machine| Incident::new(subject("k").seal, Harm::Hung, MachineId(machine));
            let (mut rig, incidents) = (Rig::new(), [1, 2, 3].map(named).into());
            rig.version = version;
            rig.apply(vec![Item::Fatal { candidate: candidate(&subject("k")), incidents }]);
            assert_eq!(is_rejected(&mut rig), fails);
        }
    }

    #[test]
    fn a_refusal_stands_only_for_an_unused_id_and_the_present_state() {
        let mut rig = Rig::new();
        rig.version = Version::RELEASE_0_4;
        let refusal = || Ending::Refuse { why: Refusal::BadRequest, message: "no".into() };
        let stands = |rig: &mut Rig, item| {
            let applied = rig.apply(vec![item]);
            let is_stated = matches!(applied.statements[..], [AnyStatement::Refused { .. }]);
            assert_eq!(applied.voided, u64::from(!is_stated));
            is_stated
        };
        let (fresh, stale) =
            (rig.turn(&subject("k"), refusal()), rig.turn(&subject("j"), refusal()));
        assert!(stands(&mut rig, fresh) && !is_rejected(&mut rig));

        let commit = Ending::Commit(rig.commit(&account("ann")));
        let commit = rig.turn(&subject("k"), commit);
        rig.apply(vec![commit]);
        let repeat = rig.turn(&subject("k"), refusal());
        assert!(!stands(&mut rig, repeat) && !stands(&mut rig, stale));
    }

    #[test]
    fn only_a_suspended_invocation_can_expire() {
        let mut rig = Rig::new();
        let turn = Box::new(turn(&subject("k"), Seal(0), Ending::Retry { message: String::new() }));
        let time = WitnessedTime::agreed(rig.now + 2 * limits::RESUME_TIME);
        assert_eq!(rig.apply(vec![Item::Expired { attestors: attestors(), turn, time }]).voided, 1);
        assert!(!is_rejected(&mut rig));
    }
}
