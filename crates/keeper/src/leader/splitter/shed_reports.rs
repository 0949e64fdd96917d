//! Logs the shedding of the other half's rows, once two replicas have found the same sum for them.
//!
//! A recovery fills a child that lacks its slots from those rows. So they stay until each of the child's
//! disks has its adoption, and any one of them would do.

use std::collections::{BTreeMap, BTreeSet};

use twinrun_proto::view::View;
use twinrun_proto::{NodeId, Sealed, ShardId};
use twinrun_shard::entry::Item;
use twinrun_shard::split::{ShedReport, Step, heirs};

use crate::leader::proposal::Proposal;
use crate::out::Out;
use crate::peer::Peer;
use crate::peer::replica::ReplicaMessage;

#[derive(Default)]
pub struct ShedReports {
    /// The latest of each replica. They are repeated until the step has taken effect.
    sums: BTreeMap<NodeId, (ShedReport, Sealed<ShedReport>)>,
    /// The children's replicas whose disks have their adoption.
    adoptions: BTreeSet<(NodeId, ShardId)>,
}

impl ShedReports {
    pub fn note_adoption(&mut self, sealed: Sealed<(NodeId, ShardId)>) {
        self.adoptions.extend(sealed.open());
    }

    pub fn handle(
        &mut self,
        view: &View,
        sealed: Sealed<ShedReport>,
        proposal: &mut Proposal,
        out: &mut Out,
    ) {
        let Some(report) = sealed.clone().open() else { return };
        let (parent, mut is_needed) =
            (proposal.shard, view.slots.range_of(proposal.shard) != Some(report.surplus.owned));
        for (child, _) in heirs(&view.slots, parent, Some(report.surplus.kept)) {
            for keeper in view.placement.get(&child).into_iter().flat_map(|it| it.replicas) {
                if !self.adoptions.contains(&(keeper, child)) {
                    is_needed = true;
                    out.send(keeper, Peer::Replica(child, ReplicaMessage::AskAdoption(parent)));
                }
            }
        }
        match self.sums.values().find(|(other, _)| !is_needed && other.bears_out(&report)) {
            Some((_, other)) => {
                proposal.push(Item::Split(Step::Shed([other.clone(), sealed])));
                self.sums.clear();
            }
            None => _ = self.sums.insert(report.node, (report, sealed)),
        }
    }
}
