//! Nodes that join and leave.

use twinrun_proto::names::{check_identifier, check_key};
use twinrun_proto::view::{Node, Role, View};
use twinrun_proto::{NodeId, Timestamp};

use super::builds;

pub fn join(view: &mut View, node: &Node, at: Timestamp) -> Result<(), String> {
    check_identifier("node name", &node.name)
        .and(check_key("machine name", &node.machine))
        .and(check_key("address", &node.address))
        .and(node.zone.as_ref().map_or(Ok(()), |zone| check_key("zone", zone)))
        .map_err(|bad| bad.to_string())?;
    node.versions.check(view.protocol)?;
    if let Some(known) = view.nodes.get(&node.id()) {
        check_return(view, known, node)?;
    }
    // Only after a full stop can a node pass the check above without speaking the cluster's version.
    super::hold::upgrade(view, node.versions.oldest);
    let before = view.nodes.insert(node.id(), node.clone()).and_then(|known| known.build);
    if let (Role::Worker, Some(build)) = (node.role, node.build) {
        builds::register(view, build, before, at);
    }
    Ok(())
}

fn check_return(view: &View, known: &Node, node: &Node) -> Result<(), String> {
    let name = &node.name;
    if known.name != *name {
        return Err(format!("the name {name} has the same hash as {}: choose another", known.name));
    }
    if known.role != node.role {
        return Err(format!("{name} has joined before in another role: choose another name"));
    }
    let shards = view.placement.values().filter(|place| place.is_held_by(node.id()));
    let mut peers = shards.flat_map(|place| place.holders()).filter_map(|id| view.nodes.get(&id));
    match peers.find(|peer| peer.name != *name && peer.machine == node.machine) {
        Some(peer) if known.machine != node.machine => {
            Err(format!("{name} cannot move to the machine of {}: they share a shard", peer.name))
        }
        _ => Ok(()),
    }
}

pub fn remove(view: &mut View, name: &str, at: Timestamp) -> Result<(), String> {
    let id = NodeId::of(name);
    if view.nodes.get(&id).is_none_or(|node| node.name != name) {
        return Ok(());
    }
    if view.placement.values().any(|place| place.joining.contains(&id)) {
        return Err(format!("a shard is moving to {name}: drain it first"));
    }
    if view.placement.values().any(|place| place.is_held_by(id)) {
        return Err(format!("{name} still holds shards: drain it first"));
    }
    view.draining.remove(&id);
    let may_deploy = view.deploys_by_removal(id);
    if let Some(worker) = view.nodes.remove(&id).filter(|node| node.role == Role::Worker) {
        view.removed.insert(id, at);
        if worker.build == view.added.incoming_build {
            builds::note_retreat(view);
        }
        if may_deploy {
            builds::replace_if_deserted(view);
        }
    }
    // A replica that reads the view back must have the same as one that has kept it.
    if !view.stores_incoming_build() {
        (view.added.incoming_build, view.added.tried_builds) = Default::default();
    }
    Ok(())
}
