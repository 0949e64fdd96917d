//! Outside services: what operators have said about them, and the effects that wait for them.

use std::collections::BTreeMap;

use serde::Serialize;
use twinrun_proto::Name;
use twinrun_proto::admin::{LaneStatus, ServiceQueue, WaitReason};
use twinrun_proto::order::ServiceEdit;
use twinrun_proto::view::{ServicePolicy, View};

use crate::Error;

#[derive(Clone, Copy, Debug, Serialize)]
pub struct PolicyReport {
    pub paused: bool,
    pub deduplicates_for_s: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_per_s: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_in_flight: Option<u32>,
}

/// One service's effects that have no answer yet.
#[derive(Clone, Debug, Default, Serialize)]
pub struct QueueReport {
    /// Requests that the service may be working on.
    pub in_flight: u64,
    /// How many effects wait to be sent, by the reason.
    pub waiting: BTreeMap<WaitReason, u64>,
}

impl From<ServicePolicy> for PolicyReport {
    fn from(policy: ServicePolicy) -> Self {
        let ServicePolicy { paused, deduplicates_for_s, max_per_s, max_in_flight, .. } = policy;
        Self { paused, deduplicates_for_s, max_per_s, max_in_flight }
    }
}

pub fn policies(view: &View) -> BTreeMap<Name, PolicyReport> {
    view.services.iter().map(|(name, policy)| (name.clone(), (*policy).into())).collect()
}

/// False for a resumption, and for lifting what was set, as those undo an edit of a misspelt name.
pub(super) fn may_be_misspelt(edit: &ServiceEdit, before: ServicePolicy) -> bool {
    fn is_no_undoing<T>(new: Option<Option<T>>, old: Option<T>) -> bool {
        new.is_some_and(|new| new.is_some() || old.is_none())
    }
    edit.paused == Some(true)
        || is_no_undoing(edit.deduplicates_for_s, before.deduplicates_for_s)
        || is_no_undoing(edit.max_per_s, before.max_per_s)
        || is_no_undoing(edit.max_in_flight, before.max_in_flight)
}

/// Whoever pauses `*` may mean to stop every payment, and it covers only services without a policy.
pub(super) fn check_all_paused(services: &BTreeMap<Name, ServicePolicy>) -> Result<(), Error> {
    let running = services.iter().filter(|(_, policy)| !policy.paused);
    let running = Vec::from_iter(running.map(|(name, _)| name.as_str())).join(", ");
    running.is_empty().then_some(()).ok_or_else(|| {
        Error::Conflict(format!(
            "the pause of * is kept, but these services have a policy of their own and still run: \
             {running}; pause each by its name"
        ))
    })
}

pub fn sum_queues<'a>(lanes: impl Iterator<Item = &'a LaneStatus>) -> BTreeMap<Name, QueueReport> {
    let mut sums = BTreeMap::<Name, QueueReport>::new();
    for ServiceQueue { service, in_flight, waiting } in lanes.flat_map(|lane| &lane.queues) {
        let sum = sums.entry(service.clone()).or_default();
        sum.in_flight += in_flight;
        for (reason, count) in waiting {
            *sum.waiting.entry(*reason).or_default() += count;
        }
    }
    sums
}
