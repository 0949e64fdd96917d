//! Weighs the replays of a dispute.
//!
//! Corruption is one machine's own: nobody else gets the same wrong outcome. Nondeterminism is
//! everybody's: witnesses differ, or the odd outcome turns up on a second machine.

use std::collections::{BTreeMap, BTreeSet};

use twinrun_proto::evidence::{Charge, Evidence, Testimony, is_off_tape};
use twinrun_proto::outcome::{Member, Outcome};
use twinrun_proto::worker::Replayed;
use twinrun_proto::{NodeId, Seal};

use super::Dispute;
use super::dispute::is_forbidden_call;
use super::replays::Replayer;

pub enum Finding {
    /// `evidence` is not empty. `at_random` says that the accused went wrong in several ways.
    Machine {
        evidence: Vec<Evidence>,
        at_random: bool,
    },
    Handler,
    ForbiddenCall,
    Undecided(&'static str),
}

pub fn weigh(
    dispute: &Dispute,
    replayers: &[Replayer],
    samples: &BTreeMap<Seal, (NodeId, Replayed)>,
) -> Finding {
    if samples.values().any(|(_, replayed)| is_forbidden_call(&replayed.report)) {
        return Finding::ForbiddenCall;
    }
    let witnesses: Vec<_> =
        replayers.iter().filter(|s| s.is_witness && !s.statements.is_empty()).collect();
    let always_gave = |outcome| {
        witnesses
            .iter()
            .filter(move |w| w.statements.iter().all(|statement| statement.outcome == outcome))
    };
    let truth = samples.keys().copied().max_by_key(|outcome| always_gave(*outcome).count());
    let Some(truth) = truth.filter(|_| witnesses.len() >= 2) else {
        return Finding::Undecided("fewer than two other machines replayed the tape");
    };
    let steady: Vec<Testimony> = always_gave(truth).map(|witness| witness.statements[0]).collect();

    let copies =
        || dispute.copies.iter().map(|(by, report)| (*by, Outcome::digest(&report.outcome)));
    let replays = replayers
        .iter()
        .flat_map(|s| &s.statements)
        .map(|statement| (statement.by, statement.outcome));
    let odd = copies().chain(replays).filter(|(_, outcome)| *outcome != truth);
    let odd: BTreeSet<_> = odd.map(|(by, outcome)| (outcome, by.machine)).collect();
    let odd_outcomes: BTreeSet<_> = odd.iter().map(|(outcome, _)| outcome).collect();
    // A witness or two may be corrupt as well, and will be found out in their own time.
    let is_steady = steady.len() >= 2 && 4 * steady.len() >= 3 * witnesses.len();
    if !is_steady || odd_outcomes.len() < odd.len() || copies().all(|(_, outcome)| outcome != truth)
    {
        return Finding::Handler;
    }

    let true_outcome = &samples[&truth].1.report.outcome;
    let case = |accused, charge| Evidence {
        attempt: dispute.attempt,
        build: dispute.build,
        subject: dispute.step.request.subject.clone(),
        handler: dispute.step.request.handler.clone(),
        input: dispute.replay_input(),
        accused,
        charge,
        witnesses: steady
            .iter()
            .filter(|statement| statement.by.machine != accused.machine)
            .copied()
            .collect(),
    };
    let mut evidence = Vec::new();
    let mut at_random = false;
    let differed =
        dispute.copies.iter().filter(|(_, report)| Outcome::digest(&report.outcome) != truth);
    for (by, report) in differed.filter(|(by, report)| dispute.is_accountable(*by, report)) {
        let original = dispute.testimony(*by, dispute.attempt, report);
        let own: Vec<_> =
            original.into_iter().chain(wrong_replays(replayers, *by, truth)).collect();
        // A follower's one wrong outcome may come from how this keeper relayed the events.
        if own.len() < 2 && dispute.relayed_from.is_some_and(|lead| lead != by.node) {
            continue;
        }
        at_random |=
            own.iter().map(|statement| statement.outcome).collect::<BTreeSet<_>>().len() >= 3;
        evidence.push(case(*by, Charge::Differed(own)));
    }
    if evidence.is_empty() && is_off_tape(true_outcome) {
        if dispute.relayed_from.is_some() {
            return Finding::Undecided("the lead's events end before the handler does");
        }
        let Some(recorder) = dispute.recorder else {
            return Finding::Undecided("no machine can follow the logged tape with this build");
        };
        let own: Vec<_> = wrong_replays(replayers, recorder, truth).collect();
        let charge = match own.is_empty() {
            true => Charge::Misrecorded(true_outcome.clone()),
            false => Charge::Differed(own),
        };
        evidence.push(case(recorder, charge));
    }
    evidence.retain(|evidence| evidence.check().is_ok());
    if evidence.is_empty() {
        return Finding::Undecided("no machine attested a wrong outcome");
    }
    Finding::Machine { evidence, at_random }
}

fn wrong_replays(
    replayers: &[Replayer],
    by: Member,
    truth: Seal,
) -> impl Iterator<Item = Testimony> {
    let statement =
        replayers.iter().filter(move |replayer| replayer.member == by).flat_map(|s| &s.statements);
    statement.filter(move |statement| statement.outcome != truth).copied()
}
