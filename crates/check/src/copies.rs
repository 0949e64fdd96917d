//! Promises 1 and 5: a commit is the work of a full crew, never of a lone copy.

use smallvec::SmallVec;
use twinrun_proto::{MachineId, NodeId};

use crate::{Answer, Call, Check, History, Report};

pub fn check(history: &History, call: &Call, report: &mut Report) {
    let Answer::Committed { commit, .. } = &call.answer else { return };
    let (key, copies) = (&call.key, &commit.copies);
    if copies.len() != history.copies || machines(history, copies).len() != history.copies {
        let detail = format_args!("{key:?} names {copies:?}, not a crew on distinct machines");
        report.fail(Check::Copies, &call.account, detail);
    }
}

/// The distinct machines of a crew. A worker that the cluster does not have counts for nothing.
pub fn machines(history: &History, crew: &[NodeId]) -> SmallVec<[MachineId; 3]> {
    let mut machines: SmallVec<_> =
        crew.iter().filter_map(|worker| history.machines.get(worker).copied()).collect();
    machines.sort_unstable();
    machines.dedup();
    machines
}
