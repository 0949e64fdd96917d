//! Keeps a lane on its own run of the cluster while a rehearsal's keeper can reach it.
//!
//! A [run](ViewTrust::run) is named by the directory's lineage, and that also changes when the real
//! directory elects after a restart. Only one keeper is faulty, so a lane that has a proven view goes
//! over to another lineage only once a second keeper has shown it.

use std::collections::BTreeMap;

use twinrun_proto::{NodeId, ShardId};

use super::Lane;
use crate::view_trust::ViewTrust;

/// What each keeper has last said of its view.
#[derive(Default)]
pub struct Shown(BTreeMap<NodeId, ViewTrust>);

impl Shown {
    fn has_second_witness(&self, first: NodeId, trust: ViewTrust) -> bool {
        self.0.iter().any(|(keeper, shown)| *keeper != first && *shown == trust)
    }
}

impl Lane {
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
        self.shown.0.insert(keeper, theirs);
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
            || self.shown.has_second_witness(from, trust)
    }

    /// Whether this lane's replica of the directory has that lineage, and so is a witness itself.
    pub(super) fn has_logged(&self, trust: ViewTrust) -> bool {
        let directory = self.replicas.get(&ShardId::DIRECTORY);
        directory.is_some_and(|it| trust == ViewTrust::Proven { lineage: it.proven().1.tip() })
    }
}
