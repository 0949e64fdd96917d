//! Logs the shedding of the other half's rows, once two replicas have found the same sum for them.

use std::collections::BTreeMap;

use twinrun_proto::{NodeId, Sealed};
use twinrun_shard::entry::Item;
use twinrun_shard::split::{ShedReport, Step};

use crate::leader::proposal::Proposal;

/// The latest of each replica. They are repeated until the step has taken effect.
#[derive(Default)]
pub struct ShedReports(BTreeMap<NodeId, (ShedReport, Sealed<ShedReport>)>);

impl ShedReports {
    pub fn handle(&mut self, sealed: Sealed<ShedReport>, proposal: &mut Proposal) {
        let Some(report) = sealed.clone().open() else { return };
        match self.0.values().find(|(other, _)| other.bears_out(&report)) {
            Some((_, other)) => {
                proposal.push(Item::Split(Step::Shed([other.clone(), sealed])));
                self.0.clear();
            }
            None => _ = self.0.insert(report.node, (report, sealed)),
        }
    }
}
