//! Keeps a lane on its own run of the cluster while a rehearsal's keeper can reach it.
//!
//! A [run](ViewTrust::run) is named by the directory's lineage, and that also changes when the real
//! directory elects after a restart. Only one keeper is faulty, so a lane takes up a lineage only once
//! a second keeper has shown it, or its own replica of the directory has. A keeper that starts with no such
//! replica makes do with one keeper that nobody contradicts.
//!
//! A keeper may miss that change for long, behind a broken link or while the directory is down. So
//! lanes remember the lineages that they have been through, and tell each other. That is never saved,
//! and so no copy of a disk has it.
//!
//! A rehearsal's keeper can find two witnesses in production, and its shards' sends would then pass for
//! production's. So the directory's answers list its past lineages, and a lane whose own is missing stays out.
//! One that has just started has no lineage yet. Its followers do, and its shards send nothing against their word.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use twinrun_proto::{Moment, NodeId, Seal, Sealed, ShardId};

use super::Lane;
use crate::peer::Peer;
use crate::replica::Replica;
use crate::view_trust::ViewTrust;

/// A keeper that has missed more elections than this waits to hear from the directory.
const LINEAGES_KEPT: usize = 64;
/// Long enough to ask every peer several times. The others may be down, or behind broken links.
const AWAIT_SECOND_WITNESS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Runs {
    /// What each keeper has last said of its view.
    shown: BTreeMap<NodeId, ViewTrust>,
    /// The lineages that the directory has had in this run.
    lineages: VecDeque<Seal>,
    /// When a keeper first showed a lineage.
    first_shown: Option<Moment>,
    has_reported_other_run: bool,
}

impl Runs {
    pub fn note_adopted(&mut self, trust: ViewTrust) {
        if let ViewTrust::Proven { lineage } = trust {
            self.remember(lineage);
        }
    }

    /// For a peer, unless the view's summary says it all.
    pub fn message(&self) -> Option<Peer> {
        (self.lineages.len() > 1)
            .then(|| Peer::Lineages(Sealed::new(self.lineages.iter().copied().collect())))
    }

    /// One lineage in common shows that the peer is of this run.
    pub fn hear(&mut self, theirs: Vec<Seal>) {
        if theirs.iter().any(|it| self.lineages.contains(it)) {
            theirs.into_iter().for_each(|lineage| self.remember(lineage));
        }
    }

    fn remember(&mut self, lineage: Seal) {
        if !self.lineages.contains(&lineage) {
            self.lineages.push_front(lineage);
            self.lineages.truncate(LINEAGES_KEPT);
        }
    }

    fn has_second_witness(&self, first: NodeId, trust: ViewTrust) -> bool {
        self.shown.iter().any(|(keeper, shown)| *keeper != first && *shown == trust)
    }

    fn has_stood_unopposed(&self, now: Moment, trust: ViewTrust) -> bool {
        self.first_shown.is_some_and(|at| now - at >= AWAIT_SECOND_WITNESS)
            && self.shown.values().all(|shown| !shown.is_proven() || *shown == trust)
    }
}

impl Lane {
    pub(super) fn is_own_run(&self, run: Seal) -> bool {
        run == self.out.run() || self.runs.lineages.contains(&run)
    }

    /// A shard's proofs are its followers' as much as its leader's. If they all name another run, this lane
    /// must not send those proofs out under its own.
    pub(super) fn hold_streams_of_other_runs(&mut self) {
        let is_of_another_run = |replica: &Replica| {
            let mut runs = replica.followers_runs().peekable();
            self.env.view_trust.is_proven()
                && runs.peek().is_some()
                && runs.all(|run| !self.is_own_run(run))
        };
        let held = self.replicas.iter().filter(|(_, replica)| is_of_another_run(replica));
        self.out.held_streams = held.map(|(shard, _)| *shard).collect();
    }

    /// A stream's message or a change has been dropped, as it may be a rehearsal's. If its sender is a sound
    /// keeper, one of the two is behind, and the message is repeated once they agree.
    pub(super) fn doubt_run_of(&mut self, keeper: NodeId) {
        if self.doubt_view() && self.env.view.nodes.contains_key(&keeper) {
            self.send_view_summary(keeper);
        }
    }

    /// The directory can elect anew with no change to the view, and then only it can say which
    /// lineage is the later.
    pub(super) fn compare_runs(&mut self, keeper: NodeId, theirs: ViewTrust) {
        self.runs.shown.insert(keeper, theirs);
        if theirs.is_proven() {
            self.runs.first_shown.get_or_insert(self.env.now.moment);
        }
        if self.is_other_lineage(theirs) {
            self.doubt_view();
        }
    }

    pub(super) fn is_other_lineage(&self, theirs: ViewTrust) -> bool {
        let own = self.env.view_trust;
        own.is_proven() && theirs.is_proven() && own != theirs
    }

    /// Whether a view with this proof is the real directory's.
    pub(super) fn is_of_this_run(&self, from: NodeId, trust: ViewTrust) -> bool {
        let own = self.env.view_trust;
        let may_make_do = || {
            let directory = self.env.view.placement.get(&ShardId::DIRECTORY);
            !own.is_proven()
                && !directory.is_some_and(|it| it.counts_on_log_of(self.env.config.node))
        };
        !trust.is_proven()
            || trust.lineage().is_some_and(|it| self.runs.lineages.contains(&it))
            || trust == own
            || from == self.env.config.node
            || self.has_logged(trust)
            || self.runs.has_second_witness(from, trust)
            || may_make_do() && self.runs.has_stood_unopposed(self.env.now.moment, trust)
    }

    /// False if the directory that gave this proof has never had this lane's lineage, or if its list is damaged.
    pub(super) fn may_follow(&mut self, trust: ViewTrust, past: Sealed<Vec<Seal>>) -> bool {
        let Some(past) = past.open() else { return false };
        let may_follow = self.env.view_trust.lineage().is_none_or(|own| past.contains(&own))
            || trust.lineage().is_some_and(|it| self.runs.lineages.contains(&it))
            || self.has_logged(trust);
        if !may_follow && !std::mem::replace(&mut self.runs.has_reported_other_run, true) {
            tracing::error!(
                remedy = "stop any rehearsal, and restart this keeper if its sends then wait",
                "a directory of another run of the cluster has answered this keeper, and is ignored"
            );
        }
        may_follow
    }

    /// Whether this lane's replica of the directory has that lineage, and so is a witness itself.
    pub(super) fn has_logged(&self, trust: ViewTrust) -> bool {
        let directory = self.replicas.get(&ShardId::DIRECTORY);
        directory.is_some_and(|it| trust == ViewTrust::Proven { lineage: it.proven().1.tip() })
    }
}
