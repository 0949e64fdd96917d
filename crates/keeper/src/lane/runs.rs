//! Keeps a lane on its own run of the cluster while a rehearsal's keeper can reach it.
//!
//! A [run](ViewTrust::run) is named by the directory's lineage, and that also changes when the real
//! directory elects after a restart. Only one keeper is faulty, so a lane that has a proven view goes
//! over to another lineage only once a second keeper has shown it.
//!
//! A keeper may miss that change for long, behind a broken link or while the directory is down. So
//! lanes remember the lineages that they have been through, and tell each other. That is never saved,
//! and so no copy of a disk has it.

use std::collections::{BTreeMap, VecDeque};

use twinrun_proto::{NodeId, Seal, Sealed, ShardId};

use super::Lane;
use crate::peer::Peer;
use crate::view_trust::ViewTrust;

/// A keeper that has missed more elections than this waits to hear from the directory.
const LINEAGES_KEPT: usize = 64;

#[derive(Default)]
pub struct Runs {
    /// What each keeper has last said of its view.
    shown: BTreeMap<NodeId, ViewTrust>,
    /// The lineages that the directory has had in this run.
    lineages: VecDeque<Seal>,
}

impl Runs {
    pub fn note_adopted(&mut self, trust: ViewTrust) {
        if let ViewTrust::Proven { lineage } = trust {
            self.remember(lineage);
        }
    }

    /// For a peer, unless the view's summary says it all.
    pub fn message(&self) -> Option<Peer> {
        let lineages = || Sealed::new(self.lineages.iter().copied().collect());
        (self.lineages.len() > 1).then(|| Peer::Lineages(lineages()))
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
}

impl Lane {
    pub(super) fn is_own_run(&self, run: Seal) -> bool {
        run == self.out.run() || self.runs.lineages.contains(&run)
    }

    /// A stream's message has been dropped, as it may be a rehearsal's. If its sender is a sound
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
        if self.is_other_lineage(theirs) {
            self.doubt_view();
        }
    }

    pub(super) fn is_other_lineage(&self, theirs: ViewTrust) -> bool {
        let own = self.env.view_trust;
        own.is_proven() && theirs.is_proven() && own != theirs
    }

    /// Whether an answer with this proof is the real directory's.
    pub(super) fn is_of_this_run(&self, from: NodeId, trust: ViewTrust) -> bool {
        !self.is_other_lineage(trust)
            || from == self.env.config.node
            || self.has_logged(trust)
            || self.runs.has_second_witness(from, trust)
    }

    /// Whether this lane's replica of the directory has that lineage, and so is a witness itself.
    pub(super) fn has_logged(&self, trust: ViewTrust) -> bool {
        let directory = self.replicas.get(&ShardId::DIRECTORY);
        directory.is_some_and(|it| trust == ViewTrust::Proven { lineage: it.proven().1.tip() })
    }
}
