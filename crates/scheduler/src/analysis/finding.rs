//! Weighs the replays of a dispute.
//!
//! A nondeterministic handler goes wrong on every machine alike, while corruption keeps to its own
//! machines. So the witnesses are the machines that give one outcome every time, however few they
//! are, and the question is whether chance could have spared them.

use std::collections::{BTreeMap, BTreeSet};

use twinrun_proto::evidence::{Charge, Evidence, Testimony, is_off_tape};
use twinrun_proto::outcome::{Member, Outcome};
use twinrun_proto::worker::Replayed;
use twinrun_proto::{MachineId, NodeId, Seal};

use super::Dispute;
use super::dispute::is_forbidden_call;
use super::replays::Replayer;

/// More replays are unlikely to prove anything after so many rounds with no wrong outcome. Each wrong
/// replay adds as many, or rare faults would never last until there are enough of them.
const QUIET_ROUNDS: usize = 24;

pub enum Finding {
    /// Not empty. Parties to the dispute come first.
    Machine(Vec<Evidence>),
    Handler,
    ForbiddenCall,
    /// Wrong outcomes still come, and more of them will show whose they are.
    Unsettled,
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
    let Some(tally) = Tally::of(dispute, replayers) else {
        let others = replayers.iter().filter(|it| it.is_bystander && !it.statements.is_empty());
        return match others.count() {
            0 | 1 => Finding::Undecided("fewer than two other machines replayed the tape"),
            _ => Finding::Handler,
        };
    };
    match tally.wrong_outcomes().count() {
        0 | 1 => tally.weigh_one(&samples[&tally.truth].1),
        _ => tally.weigh_several(),
    }
}

struct Tally<'a> {
    dispute: &'a Dispute,
    replayers: &'a [Replayer],
    /// What each machine gave, in its copy and in its replays.
    outcomes: BTreeMap<MachineId, BTreeSet<Seal>>,
    /// The outcome that most machines gave every time.
    truth: Seal,
    /// Those that did so.
    witnesses: Vec<&'a Replayer>,
}

impl<'a> Tally<'a> {
    /// Returns `None` unless two machines have always agreed.
    fn of(dispute: &'a Dispute, replayers: &'a [Replayer]) -> Option<Self> {
        let copies = dispute.copies.iter().map(|(by, it)| (*by, Outcome::digest(&it.outcome)));
        let replays = replayers.iter().flat_map(|it| &it.statements).map(|it| (it.by, it.outcome));
        let mut outcomes = BTreeMap::<_, BTreeSet<_>>::new();
        for (by, outcome) in copies.chain(replays) {
            outcomes.entry(by.machine).or_default().insert(outcome);
        }
        let mut steady = BTreeMap::<_, Vec<_>>::new();
        for replayer in replayers {
            if let Some(first) = replayer.statements.first()
                && outcomes[&first.by.machine].len() == 1
            {
                steady.entry(first.outcome).or_default().push(replayer);
            }
        }
        let (truth, witnesses) = steady.into_iter().max_by_key(|(_, alike)| alike.len())?;
        let are_two = witnesses.iter().any(|it| it.member.machine != witnesses[0].member.machine);
        are_two.then_some(Self { dispute, replayers, outcomes, truth, witnesses })
    }

    /// At most one machine has gone wrong, so a single fault is enough for a strike.
    fn weigh_one(&self, true_replay: &Replayed) -> Finding {
        let (dispute, true_outcome) = (self.dispute, &true_replay.report.outcome);
        let mut evidence = Vec::new();
        let differed =
            dispute.copies.iter().filter(|(_, it)| Outcome::digest(&it.outcome) != self.truth);
        for (by, report) in differed.filter(|(by, report)| dispute.is_accountable(*by, report)) {
            let original = dispute.testimony(*by, dispute.attempt, report);
            let own: Vec<_> = original.into_iter().chain(self.wrong_replays(*by)).collect();
            // A follower's one wrong outcome may come from how this keeper relayed the events.
            if own.len() >= 2 || dispute.relayed_from.is_none_or(|lead| lead == by.node) {
                evidence.push(self.case(*by, Charge::Differed(own)));
            }
        }
        if evidence.is_empty() && is_off_tape(true_outcome) {
            if dispute.relayed_from.is_some() {
                return Finding::Undecided("the lead's events end before the handler does");
            }
            let Some(recorder) = dispute.recorder else {
                return Finding::Undecided("no machine can follow the logged tape with this build");
            };
            let own = self.wrong_replays(recorder);
            let charge = match own.is_empty() {
                true => Charge::Misrecorded(true_outcome.clone()),
                false => Charge::Differed(own),
            };
            evidence.push(self.case(recorder, charge));
        }
        evidence.retain(|evidence| evidence.check().is_ok());
        if evidence.is_empty() {
            return Finding::Undecided("no machine attested a wrong outcome");
        }
        let may_grow = evidence.iter().any(|it| it.is_repeated() && !it.is_conclusive());
        if may_grow && !self.is_quiet() { Finding::Unsettled } else { Finding::Machine(evidence) }
    }

    /// Several machines have gone wrong, which is the handler's doing unless that is ruled out.
    fn weigh_several(&self) -> Finding {
        let case = |by| self.case(by, Charge::Differed(self.wrong_replays(by)));
        let mut evidence: Vec<_> = self.replayers.iter().map(|it| case(it.member)).collect();
        evidence.retain(|it| it.is_conclusive() && it.check().is_ok());
        evidence.sort_by_key(|it| !self.dispute.parties().contains(&it.accused));
        if evidence.is_empty() && !self.is_quiet() {
            let present = self.witnesses.iter().filter(|it| it.statements.len() == self.rounds());
            match BTreeSet::from_iter(present.map(|it| it.member.machine)).len() {
                0 | 1 => Finding::Undecided("the witnesses stopped replaying the tape"),
                _ => Finding::Unsettled,
            }
        } else if evidence.is_empty() || self.depends_on_the_host() {
            Finding::Handler
        } else {
            Finding::Machine(evidence)
        }
    }

    /// A handler that reads something of its host goes wrong in one way on each. Faults would not
    /// be the same on two machines, nor that regular on more machines than are sound.
    fn depends_on_the_host(&self) -> bool {
        let regular: Vec<_> = self.wrong_outcomes().filter(|wrong| wrong.len() == 1).collect();
        regular.len() > self.witnesses.len() || BTreeSet::from_iter(&regular).len() < regular.len()
    }

    fn rounds(&self) -> usize {
        self.replayers.iter().map(|it| it.statements.len()).max().unwrap_or(0)
    }

    fn is_quiet(&self) -> bool {
        let statements = self.replayers.iter().flat_map(|it| &it.statements);
        let faults = statements.filter(|it| it.outcome != self.truth).count();
        self.rounds().checked_sub(QUIET_ROUNDS * faults.max(1)).is_some_and(|earlier| {
            let mut latest =
                self.replayers.iter().flat_map(|it| it.statements.iter().skip(earlier));
            latest.all(|statement| statement.outcome == self.truth)
        })
    }

    /// The distinct wrong outcomes of each machine that has any.
    fn wrong_outcomes(&self) -> impl Iterator<Item = BTreeSet<Seal>> {
        let truth = BTreeSet::from([self.truth]);
        self.outcomes.values().map(move |all| all - &truth).filter(|wrong| !wrong.is_empty())
    }

    fn replays(&self, by: Member) -> &[Testimony] {
        self.replayers.iter().find(|it| it.member == by).map_or(&[], |it| &it.statements)
    }

    fn wrong_replays(&self, by: Member) -> Vec<Testimony> {
        self.replays(by).iter().filter(|it| it.outcome != self.truth).copied().collect()
    }

    fn case(&self, accused: Member, charge: Charge) -> Evidence {
        // A witness that has dropped out had fewer chances to go wrong than the accused had.
        let rounds = self.replays(accused).len();
        let witnesses = self.witnesses.iter().filter(|it| it.statements.len() >= rounds);
        let witnesses = witnesses.filter(|it| it.member.machine != accused.machine);
        let Dispute { attempt, build, step, .. } = self.dispute;
        Evidence {
            attempt: *attempt,
            build: *build,
            subject: step.request.subject.clone(),
            handler: step.request.handler.clone(),
            input: self.dispute.replay_input(),
            accused,
            charge,
            witnesses: witnesses.map(|witness| witness.statements[0]).collect(),
        }
    }
}
