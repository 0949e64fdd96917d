//! Finds out why copies disagreed: a corrupt machine, or a handler that is not deterministic.
//!
//! Suspects are set aside at once. Then, within a budget and off the request path, other machines
//! replay the tape in an [`Analysis`]. Evidence against a machine goes to the directory, and every
//! finding goes to the operator as a report.

mod dispute;
mod finding;
mod replays;
mod reports;

use std::collections::BTreeMap;
use std::time::Duration;

pub use dispute::Dispute;
use finding::Finding;
use replays::Analysis;
pub use reports::Reports;
use twinrun_proto::admin::{AdminAnswer, LaneAsk};
use twinrun_proto::divergence::Cause;
use twinrun_proto::evidence::Evidence;
use twinrun_proto::view::Change;
use twinrun_proto::worker::Replayed;
use twinrun_proto::{Moment, NodeId, Seal};

use super::budget::Budget;
use super::pool::Pool;
use crate::Config;
use crate::timing::{AVOID_SUSPECT, AVOID_UNPROVEN, ERRATIC_FOR, ERRATIC_RECHECK};

const ANALYSIS_BURST: f64 = 8.0;
const ANALYSES_PER_SECOND: f64 = 4.0;
const OPEN_ANALYSES: usize = 16;

pub struct Analyses {
    open: Vec<Analysis>,
    budget: Budget,
    /// When each handler was last found nondeterministic.
    erratic: BTreeMap<Seal, Moment>,
    pub reports: Reports,
    changes: Vec<Change>,
}

impl Analyses {
    pub fn new(config: &Config) -> Self {
        Self {
            open: Vec::new(),
            budget: Budget::new(ANALYSIS_BURST, ANALYSES_PER_SECOND),
            erratic: BTreeMap::new(),
            reports: Reports::new(config),
            changes: Vec::new(),
        }
    }

    pub fn add(&mut self, pool: &mut Pool, dispute: Dispute) {
        if let Some(cause) = dispute.evident_cause(pool) {
            return self.reports.file_similar(pool, &dispute, cause);
        }
        let (now, handler) = (pool.now(), dispute.handler());
        let found_erratic = self.erratic.get(&handler).map(|at| now - *at);
        let is_erratic = found_erratic.is_some_and(|ago| ago < ERRATIC_FOR);
        let suspects = if is_erratic { Vec::new() } else { dispute.suspects() };

        // One bad worker spoils a whole dispatch, and one analysis is enough for all of it.
        let covers = |analysis: &Analysis| match suspects.is_empty() {
            true => analysis.dispute.handler() == handler,
            false => suspects.iter().any(|suspect| analysis.suspects.contains(suspect)),
        };
        let is_out = |node| pool.get(node).is_some_and(|worker| worker.is_corrupt(now));
        let is_covered = self.open.iter().any(covers)
            || suspects.iter().any(|suspect| is_out(*suspect))
            || found_erratic.is_some_and(|ago| ago < ERRATIC_RECHECK);
        if is_covered {
            let cause = Cause::Undecided("a like divergence was being examined".into());
            self.reports.file_similar(pool, &dispute, cause);
        } else if self.open.len() < OPEN_ANALYSES && self.budget.spend(now) {
            suspects.iter().for_each(|suspect| pool.suspect(*suspect, AVOID_SUSPECT));
            let report = self.reports.file(pool, &dispute, Cause::Pending);
            self.open.push(Analysis::open(pool, dispute, suspects, report));
            pool.clock.wake_now();
        } else {
            suspects.iter().for_each(|suspect| pool.suspect(*suspect, AVOID_UNPROVEN));
            let cause = Cause::Undecided("the budget for replays was used up".into());
            self.reports.file_similar(pool, &dispute, cause);
        }
    }

    pub fn handle(&mut self, pool: &mut Pool, from: NodeId, replayed: Replayed) {
        if let Some(analysis) = self.open.iter_mut().find(|h| h.awaits(replayed.attempt)) {
            analysis.handle(pool, from, replayed);
        }
    }

    pub fn review(&mut self, pool: &mut Pool) {
        for mut analysis in std::mem::take(&mut self.open) {
            match analysis.review(pool, &mut self.changes) {
                Some(finding) => self.conclude(pool, &analysis, finding),
                None => self.open.push(analysis),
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

    fn conclude(&mut self, pool: &mut Pool, analysis: &Analysis, finding: Finding) {
        let (now, handler) = (pool.now(), analysis.dispute.handler());
        self.erratic.retain(|_, at| now - *at < ERRATIC_FOR);
        let is_unproven = matches!(finding, Finding::Unsettled | Finding::Undecided(_));
        let span = if is_unproven { AVOID_UNPROVEN } else { Duration::ZERO };
        analysis.suspects.iter().for_each(|suspect| pool.suspect(*suspect, span));
        let cause = match finding {
            Finding::Machine(evidence)
                if evidence.iter().any(Evidence::is_varied)
                    || !self.erratic.contains_key(&handler) =>
            {
                let (accused, repeated) = (evidence[0].accused, evidence[0].is_repeated());
                for evidence in evidence {
                    if evidence.is_repeated() {
                        pool.update(evidence.accused.node, |worker| worker.mark_corrupt(now));
                    }
                    self.changes.push(Change::Strike(Box::new(evidence)));
                }
                match analysis.dispute.parties().contains(&accused) {
                    true => Cause::Machine { worker: accused.node, repeated },
                    false => Cause::Undecided("a machine that replayed it was corrupt".into()),
                }
            }
            // By luck, a handler with few possible outcomes sometimes passes all its replays. But the
            // earlier finding may as well have come from machines that were corrupt alike.
            Finding::Machine(_) => Cause::Undecided(
                "the replays point to a machine, but the handler has just seemed nondeterministic"
                    .into(),
            ),
            Finding::Handler => {
                self.erratic.insert(handler, now);
                Cause::Handler
            }
            Finding::ForbiddenCall => Cause::ForbiddenCall,
            Finding::Unsettled => {
                Cause::Undecided("the other machines stopped replaying the tape".into())
            }
            Finding::Undecided(why) => Cause::Undecided(why.into()),
        };
        self.reports.conclude(
            pool,
            analysis.report,
            cause,
            analysis.first_differing_call(),
            analysis.shared_reads(),
        );
    }
}
