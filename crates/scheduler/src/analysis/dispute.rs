//! One step on which copies disagreed, and what can be told without replaying it.

use std::time::Duration;

use twinrun_proto::divergence::Cause;
use twinrun_proto::evidence::{Disagreement, Testimony, is_off_tape};
use twinrun_proto::outcome::{
    AttemptId, Ending, Execution, FORBIDDEN_CALL, Member, Outcome, input_seal,
};
use twinrun_proto::request::Record;
use twinrun_proto::shared::{self, SharedTable};
use twinrun_proto::worker::{Replay, Report, Step};
use twinrun_proto::{BuildId, Entity, Name, NodeId, Seal, codec};

use crate::pool::Pool;

pub struct Dispute {
    pub attempt: AttemptId,
    pub build: BuildId,
    /// The state that the step started from.
    pub record: Option<Record>,
    /// Its tape includes the events that the lead added.
    pub step: Step,
    pub shared: SharedTable,
    /// The input seal that the copies attested, which covers no added event.
    pub input: Seal,
    pub copies: Vec<(Member, Report)>,
    /// Who recorded its prelude.
    pub recorder: Option<Member>,
    /// The build that it then ran.
    pub taped_by: Option<BuildId>,
    /// The lead, if this keeper passed its events on to the other copies.
    pub relayed_from: Option<NodeId>,
    /// How long its attempt had taken. A replay may need as long.
    pub took: Duration,
}

/// Names the code that ran.
pub fn handler_seal(build: BuildId, entity: &Entity, handler: &Name) -> Seal {
    Seal::of(&(build, entity.kind(), handler))
}

impl Dispute {
    pub fn handler(&self) -> Seal {
        let request = &self.step.request;
        handler_seal(self.build, &request.subject.entity, &request.handler)
    }

    /// Its crew, and whoever recorded its prelude.
    pub fn parties(&self) -> Vec<Member> {
        let mut parties: Vec<_> = self.copies.iter().map(|(member, _)| *member).collect();
        parties.extend(self.recorder.filter(|recorder| !parties.contains(recorder)));
        parties
    }

    pub fn replay(&self, attempt: AttemptId) -> Replay {
        Replay { attempt, record: self.record.clone(), step: self.step.clone() }
    }

    /// The input seal that a replay attests.
    pub fn replay_input(&self) -> Seal {
        let resumed_on = self.step.resumed.then_some(&self.step.tape);
        let input = input_seal(Record::seal_of(self.record.as_ref()), resumed_on);
        shared::input(input, self.shared.digest())
    }

    /// A replay's report as testimony, if its attestation holds.
    pub fn testimony(&self, by: Member, attempt: AttemptId, report: &Report) -> Option<Testimony> {
        let (outcome, attestation) = (Outcome::digest(&report.outcome), report.attestation);
        let subject = &self.step.request.subject;
        let execution =
            Execution::sealed(attempt, self.build, subject, self.replay_input(), outcome);
        (execution.attestation(by) == attestation).then_some(Testimony {
            by,
            attempt,
            outcome,
            attestation,
        })
    }

    /// What shows a replica that the copies differed, if the request may be the cause.
    pub fn evidence(&self) -> Option<Disagreement> {
        let sound = || self.copies.iter().filter(|(by, report)| self.is_accountable(*by, report));
        let testimony = |(by, Report { outcome, attestation }): &(Member, Report)| Testimony {
            by: *by,
            attempt: self.attempt,
            outcome: Outcome::digest(outcome),
            attestation: *attestation,
        };
        let off_tape =
            sound().map(|(_, report)| &report.outcome).find(|it| is_off_tape(it)).cloned();
        let copies = sound().map(testimony).collect();
        let evidence = Disagreement { build: self.build, copies, off_tape };
        evidence.holds(&self.step.request.subject, self.input).then_some(evidence)
    }

    /// Those who may be at fault. If all differ, no one machine explains it and nobody is.
    pub fn suspects(&self) -> Vec<NodeId> {
        let alike = |report: &Report| {
            let digest = Outcome::digest(&report.outcome);
            self.copies.iter().filter(|(_, r)| Outcome::digest(&r.outcome) == digest).count()
        };
        let alone = self.copies.iter().filter(|(_, report)| alike(report) == 1);
        let alone: Vec<_> = alone.map(|(member, _)| member.node).collect();
        match alone.len() {
            0 => {
                let unattested =
                    self.copies.iter().filter(|(by, report)| !self.is_attested(*by, report));
                let unattested: Vec<_> = unattested.map(|(member, _)| member.node).collect();
                let recorder = self.recorder.filter(|_| unattested.is_empty());
                unattested.into_iter().chain(recorder.map(|member| member.node)).collect()
            }
            1 | 2 => alone,
            _ => Vec::new(),
        }
    }

    /// The cause, if it is plain that no worker is at fault.
    pub fn evident_cause(&self, pool: &Pool) -> Option<Cause> {
        if self.copies.iter().any(|(_, report)| is_forbidden_call(report)) {
            return Some(Cause::ForbiddenCall);
        }
        let bad_inputs = self.endings().filter(|e| matches!(e, Some(Ending::BadInput { .. })));
        if bad_inputs.count() >= 2 {
            return Some(Cause::Keeper(pool.keeper()));
        }
        let by_another_build = self.taped_by.is_some_and(|build| build != self.build);
        let all_off_tape = self.endings().all(|e| matches!(e, Some(Ending::OffTape { .. })));
        (all_off_tape && by_another_build).then_some(Cause::Deployment)
    }

    /// Whether a copy answers for its report. One that was handed damaged input does not, as the
    /// damage may be this keeper's, and then so may its replays' be.
    pub fn is_accountable(&self, by: Member, report: &Report) -> bool {
        self.is_attested(by, report)
            && !matches!(ending(&report.outcome), Some(Ending::BadInput { .. }))
    }

    fn is_attested(&self, by: Member, report: &Report) -> bool {
        let subject = &self.step.request.subject;
        let execution =
            Execution::new(self.attempt, self.build, subject, self.input, &report.outcome);
        execution.attestation(by) == report.attestation
    }

    fn endings(&self) -> impl Iterator<Item = Option<Ending>> {
        self.copies.iter().map(|(_, report)| ending(&report.outcome))
    }
}

/// A library may make such a call only on its first use in a process, so a worker that has just
/// started differs from the rest with nothing wrong in its machine.
pub fn is_forbidden_call(report: &Report) -> bool {
    failed_on_forbidden_call(&report.outcome)
}

fn failed_on_forbidden_call(outcome: &[u8]) -> bool {
    match ending(outcome) {
        Some(Ending::Fail { message }) => message.starts_with(FORBIDDEN_CALL),
        Some(Ending::Joint(joint)) => failed_on_forbidden_call(&joint.own.outcome),
        _ => false,
    }
}

fn ending(outcome: &[u8]) -> Option<Ending> {
    codec::decode::<Outcome>(outcome).ok().map(|outcome| outcome.ending)
}
