//! Compares what the copies of one run did. There is no vote: two against one is a divergence.

use bytes::Bytes;
use twinrun_proto::fault::{FaultKind, Faults};
use twinrun_proto::outcome::{AttemptId, Ending, Execution, Member, Outcome, input_seal, sum_of};
use twinrun_proto::request::Record;
use twinrun_proto::worker::{Reports, StepSpec};
use twinrun_proto::{BuildId, codec};

use crate::Agreed;

/// One copy's reports on the first steps of a run.
pub struct Reported {
    pub copy: usize,
    pub member: Member,
    pub steps: Reports,
}

impl Reported {
    /// Whether it has only attestations.
    pub fn is_brief(&self) -> bool {
        self.steps[0].outcome.is_empty()
    }
}

#[derive(Default)]
pub struct Comparison {
    /// Without their outcomes, until [`take_outcomes`].
    pub agreed: Vec<Agreed>,
    /// Every copy reported the step after those, and they do not agree on it.
    pub diverged: bool,
}

impl Comparison {
    pub fn new(
        attempt: AttemptId,
        build: BuildId,
        (input, steps): (Option<&Record>, &[StepSpec]),
        copies: &[Reported],
        faults: &Faults,
    ) -> Self {
        let Some(full) = copies.iter().find(|copy| !copy.is_brief()) else {
            return Self { agreed: Vec::new(), diverged: true };
        };
        let reported = copies.iter().map(|copy| copy.steps.len()).min().unwrap_or(0);
        let mut agreed = Vec::with_capacity(reported.min(steps.len()));
        let mut record = Record::seal_of(input);
        for (at, step) in steps.iter().enumerate().take(reported) {
            let subject = &step.request.subject;
            let outcome = &full.steps[at].outcome;
            let input = input_seal(record, step.resumed_on());
            let execution = Execution::new(attempt, build, subject, input, outcome);
            let concurs = |copy: &Reported| {
                let report = &copy.steps[at];
                report.attestation == execution.attestation(copy.member)
            };
            let written = Outcome::written(outcome);
            let uncommitted = match written.is_none().then(|| decode(outcome)) {
                None => None,
                Some(None | Some(Ending::OffTape { .. })) => {
                    return Self { agreed, diverged: true };
                }
                Some(Some(ending)) => Some(Box::new(ending)),
            };
            if !copies.iter().all(concurs)
                && faults.chance(FaultKind::FalseMatch, Some(&subject.entity)).is_none()
            {
                return Self { agreed, diverged: true };
            }
            record = written.unwrap_or(record);
            let attestations = sum_of(copies.iter().map(|copy| copy.steps[at].attestation));
            agreed.push(Agreed { outcome: Bytes::new(), uncommitted, attestations });
        }
        Self { agreed, diverged: false }
    }
}

/// Moves the agreed steps' outcomes out of the report that they were compared by.
pub fn take_outcomes(agreed: &mut [Agreed], copies: &mut [Reported]) {
    let steps =
        copies.iter_mut().find(|copy| !copy.is_brief()).into_iter().flat_map(|it| &mut it.steps);
    agreed
        .iter_mut()
        .zip(steps)
        .for_each(|(to, from)| to.outcome = std::mem::take(&mut from.outcome));
}

fn decode(outcome: &[u8]) -> Option<Ending> {
    codec::decode::<Outcome>(outcome).ok().map(|outcome| outcome.ending)
}
