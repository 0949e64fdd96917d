//! A scheduler's latest divergence reports, bounded in number and size. The shell saves them.

use std::collections::VecDeque;
use std::sync::Arc;

use twinrun_proto::difference::Difference;
use twinrun_proto::divergence::{Cause, Divergence, DivergenceId};
use twinrun_proto::shared::{self, Reads};
use twinrun_proto::{Seal, Timestamp, codec};

use super::dispute::{Dispute, handler_seal};
use crate::Config;
use crate::pool::Pool;
use crate::timing::SIMILAR_WITHIN;

const MOST_REPORTS: usize = 128;
const MOST_BYTES: usize = 16 << 20;

pub struct Reports {
    /// Newest first.
    kept: VecDeque<Kept>,
    last_id: Seal,
    has_changed: bool,
}

struct Kept {
    report: Arc<Divergence>,
    handler: Seal,
    bytes: usize,
}

impl Kept {
    fn new(report: Divergence) -> Self {
        let handler = handler_seal(report.build, &report.entity, &report.handler);
        let bytes = codec::with_encoded(&report, <[u8]>::len);
        Self { report: Arc::new(report), handler, bytes }
    }
}

impl Reports {
    pub fn new(config: &Config) -> Self {
        Self {
            kept: VecDeque::new(),
            last_id: Seal::of(&(config.keeper, config.thread, config.incarnation)),
            has_changed: false,
        }
    }

    /// Takes back what an earlier process saved. Its analyses ended with it.
    pub fn restore(&mut self, saved: Vec<Divergence>) {
        for mut report in saved {
            if report.cause == Cause::Pending {
                report.cause = Cause::Undecided("its keeper stopped during the replays".into());
            }
            self.kept.push_back(Kept::new(report));
        }
    }

    /// All of them, newest first, if any has changed since the last call.
    pub fn take_if_changed(&mut self) -> Option<Vec<Arc<Divergence>>> {
        let all = self.kept.iter().map(|kept| kept.report.clone());
        std::mem::take(&mut self.has_changed).then(|| all.collect())
    }

    pub fn file(&mut self, pool: &Pool, dispute: &Dispute, cause: Cause) -> DivergenceId {
        self.last_id = self.last_id.then(Seal::default());
        let (id, request) = (DivergenceId(self.last_id.0), &dispute.step.request);
        let outcomes = dispute.copies.iter().map(|(by, report)| (by.node, &report.outcome[..]));
        let report = Divergence {
            id,
            at: pool.clock.wall(),
            entity: request.subject.entity.clone(),
            handler: request.handler.clone(),
            idempotency_key: request.subject.idempotency_key().cloned(),
            build: dispute.build,
            crew: dispute.copies.iter().map(|(by, _)| by.node).collect(),
            field: Difference::of_outcomes(&outcomes.collect::<Vec<_>>()),
            call: None,
            cause,
            similar: 0,
            replay: Some(Box::new(dispute.replay(dispute.attempt))),
        };
        log(pool, &report);
        self.kept.push_front(Kept::new(report));
        self.has_changed = true;
        self.trim();
        id
    }

    pub fn file_similar(&mut self, pool: &Pool, dispute: &Dispute, cause: Cause) {
        let (handler, now) = (dispute.handler(), pool.clock.wall());
        let stands_for = |kept: &Kept| {
            kept.handler == handler
                && now - kept.report.at < SIMILAR_WITHIN
                && (matches!(cause, Cause::Undecided(_)) || kept.report.cause == cause)
        };
        match self.amend(stands_for) {
            Some(report) => report.similar += 1,
            None => drop(self.file(pool, dispute, cause)),
        }
    }

    pub fn conclude(
        &mut self,
        pool: &Pool,
        id: DivergenceId,
        cause: Cause,
        call: Option<Difference>,
        shared: Reads,
    ) {
        if let Some(report) = self.amend(|kept| kept.report.id == id) {
            (report.cause, report.call) = (cause, call);
            // `twinrun replay` has no keeper to send it a table. No real tape ends with such an event.
            if let Some(replay) = report.replay.as_mut().filter(|_| !shared.is_empty()) {
                replay.step.tape.events.push(shared::to_event(&shared));
            }
            log(pool, report);
        }
    }

    /// Takes the users' data out of the reports up to this time. Any of them may have the state of a deleted
    /// entity, which its handler had called.
    pub fn erase_through(&mut self, time: Timestamp) {
        while let Some(report) = self.amend(|Kept { report, .. }| {
            report.at <= time && (report.replay.is_some() || report.call.is_some())
        }) {
            (report.idempotency_key, report.field, report.call, report.replay) = Default::default();
        }
    }

    pub fn list(&self) -> Vec<Divergence> {
        self.kept
            .iter()
            .map(|kept| Divergence { replay: None, ..Divergence::clone(&kept.report) })
            .collect()
    }

    pub fn get(&self, id: DivergenceId) -> Option<&Divergence> {
        self.kept.iter().map(|kept| &*kept.report).find(|report| report.id == id)
    }

    fn amend(&mut self, is_it: impl Fn(&Kept) -> bool) -> Option<&mut Divergence> {
        let kept = self.kept.iter_mut().find(|kept| is_it(kept))?;
        self.has_changed = true;
        Some(Arc::make_mut(&mut kept.report))
    }

    /// A handler that diverges all day must not push out the one report of a rare fault, so the
    /// first to go are those that a newer report repeats.
    fn trim(&mut self) {
        let bytes = |kept: &VecDeque<Kept>| kept.iter().map(|kept| kept.bytes).sum::<usize>();
        while self.kept.len() > MOST_REPORTS || bytes(&self.kept) > MOST_BYTES {
            let is_repeated = |at: &usize| {
                let old = &self.kept[*at];
                self.kept
                    .range(..*at)
                    .any(|new| new.handler == old.handler && new.report.cause == old.report.cause)
            };
            let oldest = self.kept.len() - 1;
            self.kept.remove((0..=oldest).rev().find(is_repeated).unwrap_or(oldest));
        }
    }
}

/// The values that differed are the users' data, and stay out of the log.
fn log(pool: &Pool, report: &Divergence) {
    if report.cause != Cause::Pending {
        let finding = report.cause.finding(|node| pool.view().name_of(node));
        let (id, kind) = (report.id, report.entity.kind());
        tracing::warn!(%id, kind, handler = report.handler.as_str(), finding, "copies diverged");
    }
}
