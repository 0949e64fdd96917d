//! What the loss of a zone would stop.

use std::collections::BTreeSet;

use twinrun_proto::view::{Role, View};
use twinrun_proto::{Name, NodeId, Quorum};

pub(super) fn warnings(view: &View, usable: &BTreeSet<NodeId>) -> Vec<String> {
    let shards = zones_of(view, Role::Keeper).into_iter().filter_map(|zone| {
        let is_there = |it: &&NodeId| view.nodes.get(it).is_some_and(|it| is_in(&it.zone, zone));
        let placements = view.placement.values().map(|it| it.replicas);
        let exposed =
            placements.filter(|it| it.iter().filter(is_there).count() > Quorum::of(it.len()).spare());
        let count = exposed.count();
        (count > 0).then(|| {
            format!("the loss of zone {zone} would stop {count} shards, as it has most of their replicas")
        })
    });
    let crews = zones_of(view, Role::Worker).into_iter().filter_map(|zone| {
        let workers = view.with_role(Role::Worker).filter(|(id, it)| {
            usable.contains(id) && it.build == view.builds.active && !is_in(&it.zone, zone)
        });
        let outside = workers.map(|(_, it)| &it.machine);
        let (left, crew) = (BTreeSet::from_iter(outside).len(), view.shape.copies);
        (left < crew.into()).then(|| {
            format!("the loss of zone {zone} would leave {left} worker machines, and a crew needs {crew}")
        })
    });
    shards.chain(crews).collect()
}

/// None if there is only one, as nobody expects to outlive that.
fn zones_of(view: &View, role: Role) -> BTreeSet<&Name> {
    let zones: BTreeSet<_> = view.with_role(role).filter_map(|(_, it)| it.zone.as_ref()).collect();
    if zones.len() > 1 { zones } else { BTreeSet::new() }
}

fn is_in(place: &Option<Name>, zone: &Name) -> bool {
    place.as_ref() == Some(zone)
}
