//! A parent's leader decides when to fork, and whom to make the child's first voters.

use std::collections::BTreeMap;

use twinrun_proto::proof::Proven;
use twinrun_proto::slots::ForkOrder;
use twinrun_proto::view::{Placement, View};
use twinrun_proto::{Moment, NodeId, Quorum, Sealed, ShardId};
use twinrun_shard::entry::Item;
use twinrun_shard::split::{Charter, ChildReport, ForkId, Phase, Step};

use crate::leader::proposal::Proposal;
use crate::leader::timing::{AWAIT_THIRD_FORK, CHARTER_AGAIN, CHILD_REPORT_LASTS, FORK_AGAIN};
use crate::out::Out;
use crate::peer::Peer;
use crate::peer::replica::ReplicaMessage;

#[derive(Default)]
pub struct ChildStart {
    reports: BTreeMap<NodeId, Heard>,
    attempts: Attempts,
    charter: Option<Proven<Charter>>,
    /// The child whose charter this leader has logged, or has asked the log for.
    chartered: Option<ShardId>,
    send_at: Moment,
}

struct Heard {
    report: ChildReport,
    sealed: Sealed<ChildReport>,
    at: Moment,
}

/// What this leader has done about one order.
#[derive(Default)]
struct Attempts {
    order: Option<ForkOrder>,
    forks: u32,
    /// When it last logged a fork, or first found one in the log, or last saw a quorum have it.
    hopeful_at: Option<Moment>,
    saved_since: Option<Moment>,
}

impl ChildStart {
    pub fn handle_report(&mut self, now: Moment, sealed: Sealed<ChildReport>) {
        if let Some(report) = sealed.clone().open() {
            self.reports.insert(report.replica.node, Heard { report, sealed, at: now });
        }
    }

    /// `phase` is `Forking`, or `None` before the first fork.
    ///
    /// A parent that may have lost its charter `needs_all` replicas to report that they have not started.
    /// Otherwise two empty disks would start the child anew, and outvote the one that has its log.
    pub fn next_step(
        &mut self,
        now: Moment,
        view: &View,
        sealed: &Sealed<ForkOrder>,
        phase: Option<&Phase>,
        needs_all: bool,
    ) -> Option<Step> {
        let order = sealed.clone().open()?;
        let (child, attempts) = (order.split.child, &mut self.attempts);
        if attempts.order != Some(order) {
            *attempts = Attempts { order: Some(order), ..Attempts::default() };
        }
        let placement = view.placement.get(&child)?;
        self.reports.retain(|node, Heard { report, at, .. }| {
            report.child == child && placement.is_held_by(*node) && now - *at < CHILD_REPORT_LASTS
        });
        let quorum = Quorum::of(placement.replicas.len());
        if needs_all && self.reports.len() < quorum.seats() {
            return None;
        }
        let count = |such: &dyn Fn(&ChildReport) -> bool| {
            self.reports.values().filter(|heard| such(&heard.report)).count()
        };
        if let Some(&Phase::Forking(fork)) = phase {
            if attempts.hopeful_at.is_none()
                || count(&|it| it.fork == Some(fork)) >= quorum.verdicts()
            {
                attempts.hopeful_at = Some(now);
            }
            let saved = count(&|it| it.has_saved(fork));
            attempts.saved_since =
                attempts.saved_since.or(Some(now)).filter(|_| saved >= quorum.verdicts());
            if attempts
                .saved_since
                .is_some_and(|at| saved >= quorum.seats() || now - at > AWAIT_THIRD_FORK)
            {
                self.chartered = Some(child);
                return Some(Step::Charter(self.first_voters(placement, fork)));
            }
        }
        let is_due = match attempts.hopeful_at {
            None => self.reports.len() >= quorum.verdicts(),
            // Forking again also deletes the changes that have piled up for the child.
            Some(at) => now - at > FORK_AGAIN.pause(attempts.forks.saturating_sub(1)),
        };
        is_due.then(|| {
            tracing::info!(shard = %order.split.parent, %child, "a shard begins to split");
            (attempts.forks, attempts.hopeful_at) = (attempts.forks + 1, Some(now));
            Step::Fork(sealed.clone())
        })
    }

    pub fn note_charter(&mut self, charter: Proven<Charter>) {
        (self.charter, self.send_at) = (Some(charter), Moment::default());
    }

    /// Call this from when the log has the charter until the child is seen to have started.
    pub fn send_charter(
        &mut self,
        now: Moment,
        view: &View,
        child: ShardId,
        proposal: &mut Proposal,
        out: &mut Out,
    ) {
        if self.chartered.replace(child) != Some(child) {
            proposal.push(Item::Split(Step::RestateCharter));
        }
        if let Some(charter) = self.charter.as_ref().filter(|it| it.statement.child == child)
            && now >= self.send_at
        {
            self.send_at = now + CHARTER_AGAIN;
            let message = Peer::Replica(child, ReplicaMessage::Charter(Box::new(charter.clone())));
            view.replicas(child).for_each(|node| out.send(node, message.clone()));
        }
    }

    /// A replica that lacks the fork is a voter too, like any follower that is behind. Without it,
    /// the child could not outlast the failure of another.
    fn first_voters(&mut self, placement: &Placement, fork: ForkId) -> Vec<Sealed<ChildReport>> {
        let mut voters: Vec<_> = std::mem::take(&mut self.reports).into_iter().collect();
        voters.sort_by_key(|(node, it)| {
            (!it.report.has_saved(fork), !placement.replicas.contains(node))
        });
        voters.truncate(placement.replicas.len());
        voters.sort_by_key(|(node, _)| *node);
        voters.into_iter().map(|(_, heard)| heard.sealed).collect()
    }
}
