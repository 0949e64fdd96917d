//! Compares what the copies of one run did. There is no vote: two against one is a divergence.

use smallvec::SmallVec;
use twinrun_proto::fault::{FaultKind, Faults};
use twinrun_proto::outcome::{Ending, Execution, Member, Outcome, input_seal};
use twinrun_proto::{Seal, codec, encoded_record, shared};

use super::CrewAttempt;
use super::open_run::{OpenRun, Reported};
use crate::Agreed;

#[derive(Default)]
pub struct Comparison {
    pub agreed: SmallVec<[Agreed; 1]>,
    /// Every copy reported the step after those, and they do not agree on it.
    pub diverged: bool,
}

impl CrewAttempt {
    /// Checks every copy's attestations against one copy's outcomes. `input` is an encoded record.
    pub(super) fn compare(&self, run: &OpenRun, input: &[u8], faults: &Faults) -> Comparison {
        let (attempt, copies, mut agreed) = (self.id(), &run.reports[..], SmallVec::new());
        let Some(full) = copies.iter().find(|copy| !copy.is_brief) else {
            return Comparison { agreed, diverged: true };
        };
        let message = &self.messages[full.message as usize];
        let reported = copies.iter().map(Reported::steps).min().unwrap_or(0);
        let steps = self.steps[run.steps()].iter().zip(message.outcomes_at(full.place));
        let mut record = encoded_record::seal_of(input);
        for (at, (step, outcome)) in steps.take(reported).enumerate() {
            let written = encoded_record::written_by(outcome);
            let uncommitted = match written.is_none().then(|| decode(outcome)) {
                None => None,
                Some(None) => return Comparison { agreed, diverged: true },
                // A logged tape cannot be recorded anew, so no other crew of this build would follow it.
                Some(Some(Ending::OffTape { .. }))
                    if !step.was_suspended_by_other_than(self.build) =>
                {
                    return Comparison { agreed, diverged: true };
                }
                Some(Some(ending)) => Some(Box::new(ending)),
            };
            let (subject, input) =
                (step.request.subject_seal(), input_seal(record, step.resumed_on()));
            let input = shared::input(input, self.dispatch.shared);
            let execution =
                Execution::of_seals(attempt, self.build, subject, input, Outcome::digest(outcome));
            let (mut attestations, mut all_concur) = (Seal::default(), true);
            for copy in copies {
                let sent = self.messages[copy.message as usize].attestations_at(copy.place)[at];
                all_concur &= sent == execution.attestation(self.member(copy));
                attestations = attestations + sent;
            }
            if !all_concur
                && faults.chance(FaultKind::FalseMatch, Some(step.request.entity())).is_none()
            {
                return Comparison { agreed, diverged: true };
            }
            record = written.map_or(record, encoded_record::seal_of);
            let outcome = message.outcomes.slice_ref(outcome);
            agreed.push(Agreed { outcome, uncommitted, attestations });
        }
        Comparison { agreed, diverged: false }
    }

    pub(super) fn member(&self, reported: &Reported) -> Member {
        self.copies[usize::from(reported.copy)].member
    }
}

fn decode(outcome: &[u8]) -> Option<Ending> {
    codec::decode::<Outcome>(outcome).ok().map(|outcome| outcome.ending)
}
