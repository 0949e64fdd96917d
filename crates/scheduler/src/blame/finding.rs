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
use super::hearing::Speaker;

pub enum Finding {
    /// `evidence` is not empty. `at_random` says that the accused went wrong in several ways.
    Guilty {
        evidence: Vec<Evidence>,
        at_random: bool,
    },
    Handler,
    Undecided(&'static str),
}

pub fn weigh(
    dispute: &Dispute,
    speakers: &[Speaker],
    samples: &BTreeMap<Seal, (NodeId, Replayed)>,
) -> Finding {
    let witnesses: Vec<_> =
        speakers.iter().filter(|s| s.is_witness && !s.said.is_empty()).collect();
    let always_said = |outcome| {
        witnesses.iter().filter(move |w| w.said.iter().all(|said| said.outcome == outcome))
    };
    let truth = samples.keys().copied().max_by_key(|outcome| always_said(*outcome).count());
    let Some(truth) = truth.filter(|_| witnesses.len() >= 2) else {
        return Finding::Undecided("fewer than two other machines replayed the tape");
    };
    let steady: Vec<Testimony> = always_said(truth).map(|witness| witness.said[0]).collect();

    let copies =
        || dispute.copies.iter().map(|(by, report)| (*by, Outcome::digest(&report.outcome)));
    let replays = speakers.iter().flat_map(|s| &s.said).map(|said| (said.by, said.outcome));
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
            .filter(|said| said.by.machine != accused.machine)
            .copied()
            .collect(),
    };
    let mut evidence = Vec::new();
    let mut at_random = false;
    let differed =
        dispute.copies.iter().filter(|(_, report)| Outcome::digest(&report.outcome) != truth);
    for (by, report) in differed.filter(|(by, report)| dispute.is_accountable(*by, report)) {
        let original = dispute.testimony(*by, dispute.attempt, report);
        let own: Vec<_> = original.into_iter().chain(wrong_replays(speakers, *by, truth)).collect();
        // A follower's one wrong outcome may come from how this keeper relayed the events.
        if own.len() < 2 && dispute.relayed_from.is_some_and(|lead| lead != by.node) {
            continue;
        }
        at_random |= own.iter().map(|said| said.outcome).collect::<BTreeSet<_>>().len() >= 3;
        evidence.push(case(*by, Charge::Differed(own)));
    }
    if evidence.is_empty() && is_off_tape(true_outcome) {
        if dispute.relayed_from.is_some() {
            return Finding::Undecided("the lead's events end before the handler does");
        }
        let Some(recorder) = dispute.recorder else {
            return Finding::Undecided("no machine can follow the logged tape with this build");
        };
        let own: Vec<_> = wrong_replays(speakers, recorder, truth).collect();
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
    Finding::Guilty { evidence, at_random }
}

fn wrong_replays(speakers: &[Speaker], by: Member, truth: Seal) -> impl Iterator<Item = Testimony> {
    let said = speakers.iter().filter(move |speaker| speaker.member == by).flat_map(|s| &s.said);
    said.filter(move |said| said.outcome != truth).copied()
}
