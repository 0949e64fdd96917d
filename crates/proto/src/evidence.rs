//! The case against a machine or a request, in a form that other keepers can check.
//!
//! Every statement in it is a worker's own attestation. A keeper that compares wrongly, or whose
//! memory is damaged, cannot make one up by accident.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::outcome::{AttemptId, Ending, Execution, Member, Outcome};
use crate::request::Subject;
use crate::{BuildId, MachineId, Name, Seal, codec};

/// The odds against chance that make evidence conclusive. They are 16 million to one after allowing
/// for the 4,096 ways to pick witnesses, with hindsight, from the 12 machines that may replay a tape.
const CONCLUSIVE_ODDS: u64 = 1 << 36;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    /// The attempt that diverged. A machine gets at most one strike for it.
    pub attempt: AttemptId,
    pub build: BuildId,
    pub subject: Subject,
    pub handler: Name,
    pub input: Seal,
    pub accused: Member,
    pub charge: Charge,
    /// Replays on other machines, which had this one outcome in every round that the accused ran.
    pub witnesses: Vec<Testimony>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Charge {
    /// The accused's copy, and any of its replays, that differ from the witnesses.
    Differed(Vec<Testimony>),
    /// The accused recorded a tape that the witnesses cannot follow. This is their encoded outcome.
    Misrecorded(Bytes),
}

/// One execution, as its worker attested it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Testimony {
    pub by: Member,
    pub attempt: AttemptId,
    /// The digest of the outcome.
    pub outcome: Seal,
    pub attestation: Seal,
}

/// Shows that the copies of one attempt did not agree.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disagreement {
    pub build: BuildId,
    pub copies: Vec<Testimony>,
    /// If the copies all had one outcome, this is it: they left a tape that another had recorded.
    pub off_tape: Option<Bytes>,
}

impl Disagreement {
    /// Whether two machines that ran this request on this input really did differ.
    pub fn holds(&self, subject: &Subject, input: Seal) -> bool {
        let off_tape = self.off_tape.as_deref().filter(|it| is_off_tape(it)).map(Outcome::digest);
        let differ = |a: &Testimony, b: &Testimony| {
            a.by.machine != b.by.machine && (a.outcome != b.outcome || Some(a.outcome) == off_tape)
        };
        self.copies.iter().all(|copy| copy.is_attested(self.build, subject, input))
            && self.copies.iter().any(|a| self.copies.iter().any(|b| differ(a, b)))
    }
}

impl Testimony {
    pub fn is_attested(&self, build: BuildId, subject: &Subject, input: Seal) -> bool {
        Execution::sealed(self.attempt, build, subject, input, self.outcome).attestation(self.by)
            == self.attestation
    }
}

impl Evidence {
    /// Says what is wrong with the evidence, if anything.
    pub fn check(&self) -> Result<(), &'static str> {
        let machines = self.witness_machines();
        if machines.len() < 2 || machines.contains(&self.accused.machine) {
            return Err("it needs witnesses on two other machines");
        }
        let truth = self.witnesses[0].outcome;
        if !self.witnesses.iter().all(|w| w.outcome == truth && self.is_attested(w)) {
            return Err("the witnesses did not attest one outcome");
        }
        match &self.charge {
            Charge::Differed(own) => {
                let differs = |t: &Testimony| {
                    t.by == self.accused && t.outcome != truth && self.is_attested(t)
                };
                (!own.is_empty() && own.iter().all(differs))
                    .then_some(())
                    .ok_or("the accused did not attest another outcome")
            }
            Charge::Misrecorded(outcome) => (Outcome::digest(outcome) == truth
                && is_off_tape(outcome))
            .then_some(())
            .ok_or("the witnesses did not leave the tape"),
        }
    }

    /// Whether the machine went wrong at least twice more when it replayed the tape.
    pub fn is_repeated(&self) -> bool {
        self.faults() >= 3
    }

    /// Whether the machine went wrong too often for a handler's own randomness to explain it.
    ///
    /// Such a handler is as likely to go wrong on each witness as on the accused. So at any rate of
    /// going wrong, each fault falls on the accused with a chance of one in `witnesses + 1`.
    pub fn is_conclusive(&self) -> bool {
        let machines = self.witness_machines().len() as u64 + 1;
        machines.saturating_pow(self.faults() as u32) >= CONCLUSIVE_ODDS
    }

    /// Whether the machine went wrong in several ways, unlike a handler with few possible outcomes.
    pub fn is_varied(&self) -> bool {
        self.own().iter().map(|testimony| testimony.outcome).collect::<BTreeSet<_>>().len() >= 3
    }

    fn faults(&self) -> usize {
        self.own().iter().map(|testimony| testimony.attempt).collect::<BTreeSet<_>>().len()
    }

    fn own(&self) -> &[Testimony] {
        match &self.charge {
            Charge::Differed(own) => own,
            Charge::Misrecorded(_) => &[],
        }
    }

    fn witness_machines(&self) -> BTreeSet<MachineId> {
        self.witnesses.iter().map(|witness| witness.by.machine).collect()
    }

    fn is_attested(&self, testimony: &Testimony) -> bool {
        testimony.is_attested(self.build, &self.subject, self.input)
    }
}

/// Whether an encoded outcome says that the handler made a call which its tape does not answer.
pub fn is_off_tape(outcome: &[u8]) -> bool {
    matches!(codec::decode(outcome), Ok(Outcome { ending: Ending::OffTape { .. }, .. }))
}
