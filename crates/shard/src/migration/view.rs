//! Converts the view: the directory's row, and the copy that each keeper saves in a file.
//!
//! Both must come out the same, so the result may depend on nothing but the released view.

use std::collections::BTreeMap;

use twinrun_proto::outcome::AttemptId;
use twinrun_proto::slots::SlotMap;
use twinrun_proto::version::{Version, Versions};
use twinrun_proto::view::{
    Alarm, Builds, MachineRecord, Node, Placement, Role, ServicePolicy, Shape, Strike, Trial,
    Trust, View,
};
use twinrun_released::view as released;

pub fn view(old: released::View) -> View {
    View {
        history: Default::default(),
        beginning: Default::default(),
        version: old.version,
        protocol: Version::RELEASE_0_2,
        slots: SlotMap::unsplit(old.shape.shards),
        splitting: Default::default(),
        shape: shape(old.shape),
        nodes: each(old.nodes, node),
        removed: old.removed,
        placement: each(old.placement, placement),
        draining: old.draining,
        services: each(old.services, policy),
        paused_handlers: Default::default(),
        machines: each(old.machines, standing),
        remands: each(old.remands, attempt),
        alarm: old.alarm.map(|released::Alarm { since, message }| Alarm { since, message }),
        builds: builds(old.builds),
        retention: Default::default(),
        added: Default::default(),
    }
}

pub fn shape(old: released::Shape) -> Shape {
    Shape { copies: old.copies, shards: old.shards }
}

pub fn policy(old: released::ServicePolicy) -> ServicePolicy {
    let released::ServicePolicy { paused, deduplicates_for_s } = old;
    ServicePolicy { paused, deduplicates_for_s, ..ServicePolicy::default() }
}

fn node(released::Node { name, role, address, machine, zone, build }: released::Node) -> Node {
    let role = match role {
        released::Role::Keeper => Role::Keeper,
        released::Role::Worker => Role::Worker,
    };
    let versions = Versions { oldest: Version::RELEASE_0_2, newest: Version::RELEASE_0_2 };
    Node { name, role, address, machine, zone, build, versions }
}

/// A move that had not reached its new keeper is dropped, and the balancer plans it again.
fn placement(old: released::Placement) -> Placement {
    let released::Placement { seats, since: _, preferred, filling: _, successor: _ } = old;
    Placement { preferred, ..Placement::new(seats) }
}

fn standing(old: released::MachineRecord) -> MachineRecord {
    let trust = match old.trust {
        released::Trust::Trusted => Trust::Trusted,
        released::Trust::Quarantined { since, note } => Trust::Quarantined { since, note },
        released::Trust::Probation { until } => Trust::Probation { until },
    };
    let strike = |old: released::Strike| Strike {
        at: old.at,
        attempt: attempt(old.attempt),
        worker: old.worker,
        handler: old.handler,
    };
    MachineRecord { trust, strikes: old.strikes.into_iter().map(strike).collect() }
}

pub(super) fn attempt(old: twinrun_released::outcome::AttemptId) -> AttemptId {
    AttemptId { shard: old.shard, term: old.term, number: old.number }
}

fn builds(old: released::Builds) -> Builds {
    let released::Builds { registered, active, previous, trial, pinned } = old;
    let trial = trial.map(|released::Trial { build, percent }| Trial { build, percent });
    Builds { registered, active, previous, trial, pinned }
}

fn each<K: Ord, Old, New>(old: BTreeMap<K, Old>, convert: fn(Old) -> New) -> BTreeMap<K, New> {
    old.into_iter().map(|(key, value)| (key, convert(value))).collect()
}
