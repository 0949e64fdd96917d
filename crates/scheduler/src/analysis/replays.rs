//! Replays one dispute, in rounds, on bystanders and on everyone who was party to it.
//!
//! A worker has one replay at a time, so its other work is never held up for long.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use twinrun_proto::difference::Difference;
use twinrun_proto::divergence::DivergenceId;
use twinrun_proto::evidence::{Evidence, Testimony};
use twinrun_proto::outcome::{AttemptId, Member};
use twinrun_proto::shared::{self, Reads};
use twinrun_proto::view::Change;
use twinrun_proto::worker::{Replayed, ToWorker};
use twinrun_proto::{Moment, NodeId, Seal};

use super::Dispute;
use super::finding::{self, Finding};
use crate::pool::Pool;
use crate::timing::{FIRST_REPLAY, LAST_REPLAY, SECOND_LOOK};

const BYSTANDERS: usize = 8;
/// A handler with two equally likely outcomes passes this many replays once in 16 million times.
const REPLAYS: usize = 24;
/// A party whose fault has not repeated replays at least so often.
const FEWEST_ROUNDS: usize = 6;
const CALLS_SHOWN: usize = 3;

pub struct Analysis {
    pub dispute: Dispute,
    /// Those who were set aside for it.
    pub suspects: Vec<NodeId>,
    pub report: DivergenceId,
    replayers: Vec<Replayer>,
    /// The first replay with each distinct outcome.
    samples: BTreeMap<Seal, (NodeId, Replayed)>,
    round: AttemptId,
    rounds_left: usize,
    /// When the round ends, or when the next one begins if nobody is awaited.
    deadline: Moment,
    looked_again: bool,
}

pub struct Replayer {
    pub member: Member,
    /// It had no part in the divergence, or agreed with another copy.
    pub is_bystander: bool,
    /// One for each round, until it is absent.
    pub statements: Vec<Testimony>,
    awaited: bool,
    /// It let a round go by or did not attest its replay, and is not asked again.
    absent: bool,
}

impl Analysis {
    pub fn open(
        pool: &mut Pool,
        dispute: Dispute,
        suspects: Vec<NodeId>,
        report: DivergenceId,
    ) -> Self {
        let mut parties = dispute.parties();
        let mut others = pool.draw_bystanders(dispute.build, &parties, BYSTANDERS).to_vec();
        if others.len() < 2 && !suspects.is_empty() {
            others.extend(parties.extract_if(.., |party| !suspects.contains(&party.node)));
        }
        let roles =
            others.into_iter().map(|it| (it, true)).chain(parties.into_iter().map(|p| (p, false)));
        let replayer = |(member, is_bystander)| Replayer {
            member,
            is_bystander,
            statements: Vec::new(),
            awaited: false,
            absent: false,
        };
        Self {
            round: dispute.attempt,
            dispute,
            suspects,
            report,
            replayers: roles.map(replayer).collect(),
            samples: BTreeMap::new(),
            rounds_left: FEWEST_ROUNDS,
            deadline: pool.now(),
            looked_again: false,
        }
    }

    pub fn awaits(&self, attempt: AttemptId) -> bool {
        self.round == attempt
    }

    pub fn handle(&mut self, pool: &mut Pool, from: NodeId, replayed: Replayed) {
        let Some(replayer) = self.replayers.iter_mut().find(|s| s.member.node == from && s.awaited)
        else {
            return;
        };
        replayer.awaited = false;
        if let Some(statement) =
            self.dispute.testimony(replayer.member, self.round, &replayed.report)
        {
            replayer.statements.push(statement);
            self.samples.entry(statement.outcome).or_insert((from, replayed));
        } else {
            replayer.absent = true;
        }
        let others_owe = self.replayers.iter().any(|replayer| replayer.awaited);
        let patience = LAST_REPLAY.max(pool.patience.for_lookups()).max(self.dispute.took);
        let wait = if others_owe { patience } else { Duration::ZERO };
        self.deadline = self.deadline.min(pool.now() + wait);
        pool.clock.wake_by(self.deadline);
    }

    /// Starts the next round if it is time, or says what was found.
    pub fn review(&mut self, pool: &mut Pool, changes: &mut Vec<Change>) -> Option<Finding> {
        if !pool.clock.reached(self.deadline) {
            return None;
        }
        for replayer in &mut self.replayers {
            replayer.absent |= std::mem::take(&mut replayer.awaited);
        }
        let finding = finding::weigh(&self.dispute, &self.replayers, &self.samples);
        let has_bystanders = self.bystanders().any(|it| !it.absent);
        let is_thorough = self.bystanders().map(|it| it.statements.len()).sum::<usize>() >= REPLAYS;
        let needs_more = match &finding {
            Finding::Machine(_) => !is_thorough,
            finding => matches!(finding, Finding::Unsettled),
        };
        let is_certain = match &finding {
            Finding::Machine(evidence) => evidence.iter().all(Evidence::is_repeated),
            finding => matches!(finding, Finding::Handler | Finding::ForbiddenCall),
        };
        if has_bystanders && (needs_more || !is_certain && self.rounds_left > 0) {
            self.start_round(pool);
            return None;
        }
        match finding {
            _ if needs_more => Some(Finding::Unsettled),
            Finding::Machine(evidence) if !self.looked_again && is_doubtful(pool, &evidence) => {
                changes.extend(evidence.into_iter().map(|case| Change::Remand(Box::new(case))));
                (self.looked_again, self.rounds_left) = (true, 1);
                self.deadline = pool.now() + SECOND_LOOK;
                pool.clock.wake_by(self.deadline);
                None
            }
            finding => Some(finding),
        }
    }

    /// What any replay has read of the shared data.
    pub fn shared_reads(&self) -> Reads {
        let events = self.samples.values().filter_map(|(_, replayed)| replayed.shared.as_ref());
        events.flat_map(shared::reads_in).collect()
    }

    pub fn first_differing_call(&self) -> Option<Difference> {
        // Each worker is shown once, unless it was the first to give every outcome.
        let workers: BTreeSet<_> = self.samples.values().map(|(node, _)| node).collect();
        let is_alone = workers.len() == 1;
        let mut calls: Vec<(NodeId, &[String])> = Vec::new();
        for (node, replayed) in self.samples.values() {
            if calls.len() < CALLS_SHOWN && (is_alone || calls.iter().all(|(by, _)| by != node)) {
                calls.push((*node, &replayed.calls));
            }
        }
        Difference::of_calls(&calls)
    }

    fn bystanders(&self) -> impl Iterator<Item = &Replayer> {
        self.replayers.iter().filter(|replayer| replayer.is_bystander)
    }

    fn start_round(&mut self, pool: &mut Pool) {
        self.rounds_left = self.rounds_left.saturating_sub(1);
        self.round = pool.new_attempt(self.round.shard, self.round.term);
        for replayer in self.replayers.iter_mut().filter(|replayer| !replayer.absent) {
            replayer.awaited = true;
            let replay = Box::new(self.dispute.replay(self.round));
            let (node, shared) = (replayer.member.node, &self.dispute.shared);
            pool.supply(node, shared);
            pool.send(node, ToWorker::Replay(replay, pool.view().salt(), shared.digest()));
        }
        self.deadline = pool.now() + FIRST_REPLAY + 2 * self.dispute.took;
        pool.clock.wake_by(self.deadline);
    }
}

/// A fault that repeats is proof enough, and so is a second one on the same machine.
fn is_doubtful(pool: &Pool, evidence: &[Evidence]) -> bool {
    let has_record = |machine| pool.view().machines.contains_key(&machine);
    evidence.iter().any(|evidence| !evidence.is_repeated() && !has_record(evidence.accused.machine))
}
