//! Finds out why copies disagreed: a corrupt machine, or a handler that is not deterministic.
//!
//! The [`Court`] sets suspects aside at once and, within a budget and off the request path, holds
//! a [`Hearing`] in which other machines replay the tape. A conviction goes to the directory as
//! evidence, and every finding to the operator as a report.

mod dispute;
mod finding;
mod hearing;
mod reports;

use std::collections::BTreeMap;
use std::time::Duration;

pub use dispute::Dispute;
use finding::Finding;
use hearing::Hearing;
pub use reports::Reports;
use twinrun_proto::admin::{AdminAnswer, LaneAsk};
use twinrun_proto::divergence::Cause;
use twinrun_proto::view::Change;
use twinrun_proto::worker::Replayed;
use twinrun_proto::{Moment, NodeId, Seal};

use super::budget::Budget;
use super::pool::Pool;
use crate::Config;

const HEARING_BURST: f64 = 8.0;
const HEARINGS_PER_SECOND: f64 = 4.0;
const OPEN_HEARINGS: usize = 16;
/// Outlasts any hearing, whose end sets it anew.
const SUSPICION: Duration = Duration::from_secs(10);
/// For a suspect that could not be given a hearing, or whose hearing proved nothing.
const BRIEF_SUSPICION: Duration = Duration::from_secs(1);
/// How long the finding that a handler is nondeterministic shields machines from its divergences,
const ERRATIC_FOR: Duration = Duration::from_secs(10);
/// and how often it is heard again meanwhile, since the cause may have been many bad machines.
const ERRATIC_REHEARING: Duration = Duration::from_secs(1);

pub struct Court {
    hearings: Vec<Hearing>,
    budget: Budget,
    /// When each handler was last found nondeterministic.
    erratic: BTreeMap<Seal, Moment>,
    pub reports: Reports,
    changes: Vec<Change>,
}

impl Court {
    pub fn new(config: &Config) -> Self {
        Self {
            hearings: Vec::new(),
            budget: Budget::new(HEARING_BURST, HEARINGS_PER_SECOND),
            erratic: BTreeMap::new(),
            reports: Reports::new(config),
            changes: Vec::new(),
        }
    }

    pub fn accuse(&mut self, pool: &mut Pool, dispute: Dispute) {
        if let Some(cause) = dispute.evident_cause(pool) {
            return self.reports.file_similar(pool, &dispute, cause);
        }
        let (now, handler) = (pool.now(), dispute.handler());
        let found_erratic = self.erratic.get(&handler).map(|at| now - *at);
        let is_erratic = found_erratic.is_some_and(|ago| ago < ERRATIC_FOR);
        let suspects = if is_erratic { Vec::new() } else { dispute.suspects() };

        // One bad worker spoils a whole dispatch, and one hearing is enough for all of it.
        let covers = |hearing: &Hearing| match suspects.is_empty() {
            true => hearing.dispute.handler() == handler,
            false => suspects.iter().any(|suspect| hearing.suspects.contains(suspect)),
        };
        let is_out = |node| pool.get(node).is_some_and(|worker| worker.is_convicted(now));
        let is_covered = self.hearings.iter().any(covers)
            || suspects.iter().any(|suspect| is_out(*suspect))
            || found_erratic.is_some_and(|ago| ago < ERRATIC_REHEARING);
        if is_covered {
            let cause = Cause::Undecided("a like divergence was being examined".into());
            self.reports.file_similar(pool, &dispute, cause);
        } else if self.hearings.len() < OPEN_HEARINGS && self.budget.spend(now) {
            suspects.iter().for_each(|suspect| pool.suspect(*suspect, SUSPICION));
            let report = self.reports.file(pool, &dispute, Cause::Pending);
            self.hearings.push(Hearing::open(pool, dispute, suspects, report));
            pool.clock.wake_now();
        } else {
            suspects.iter().for_each(|suspect| pool.suspect(*suspect, BRIEF_SUSPICION));
            let cause = Cause::Undecided("the budget for replays was used up".into());
            self.reports.file_similar(pool, &dispute, cause);
        }
    }

    pub fn handle(&mut self, pool: &mut Pool, from: NodeId, replayed: Replayed) {
        if let Some(hearing) = self.hearings.iter_mut().find(|h| h.awaits(replayed.attempt)) {
            hearing.handle(pool, from, replayed);
        }
    }

    pub fn review(&mut self, pool: &mut Pool) {
        for mut hearing in std::mem::take(&mut self.hearings) {
            match hearing.review(pool, &mut self.changes) {
                Some(finding) => self.conclude(pool, &hearing, finding),
                None => self.hearings.push(hearing),
            }
        }
    }

    pub fn take_changes(&mut self) -> Vec<Change> {
        std::mem::take(&mut self.changes)
    }

    pub fn answer(&self, ask: &LaneAsk) -> Option<AdminAnswer> {
        match ask {
            LaneAsk::Divergences => Some(AdminAnswer::Divergences(self.reports.list())),
            LaneAsk::Divergence(id) => Some(match self.reports.get(*id) {
                Some(report) => AdminAnswer::Divergence(Box::new(report.clone())),
                None => AdminAnswer::NotFound(format!("there is no report of divergence {id}")),
            }),
            _ => None,
        }
    }

    fn conclude(&mut self, pool: &mut Pool, hearing: &Hearing, finding: Finding) {
        let (now, handler) = (pool.now(), hearing.dispute.handler());
        self.erratic.retain(|_, at| now - *at < ERRATIC_FOR);
        let span =
            if matches!(finding, Finding::Undecided(_)) { BRIEF_SUSPICION } else { Duration::ZERO };
        hearing.suspects.iter().for_each(|suspect| pool.suspect(*suspect, span));
        let cause = match finding {
            Finding::Guilty { evidence, at_random }
                if at_random || !self.erratic.contains_key(&handler) =>
            {
                let (worker, repeated) = (evidence[0].accused.node, evidence[0].is_repeated());
                for evidence in evidence {
                    if evidence.is_repeated() {
                        pool.update(evidence.accused.node, |worker| worker.convict(now));
                    }
                    self.changes.push(Change::Strike(Box::new(evidence)));
                }
                Cause::Machine { worker, repeated }
            }
            // By luck, a handler with few possible outcomes sometimes passes all its replays.
            Finding::Guilty { .. } => Cause::Handler,
            Finding::Handler => {
                self.erratic.insert(handler, now);
                Cause::Handler
            }
            Finding::Undecided(why) => Cause::Undecided(why.into()),
        };
        self.reports.conclude(pool, hearing.report, cause, hearing.first_differing_call());
    }
}
