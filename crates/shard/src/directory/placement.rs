//! Changes to which keepers should hold and lead each shard.

use std::collections::BTreeSet;

use twinrun_proto::NodeId;
use twinrun_proto::version::Version;
use twinrun_proto::view::{Placement, Replicas, Role, ShardEpoch, View};

pub fn begin_move(view: &mut View, at: ShardEpoch, from: NodeId, to: NodeId) -> Result<(), String> {
    let is_repeat =
        |it: &Placement| it.epoch.checked_sub(1) == Some(at.epoch) && it.replicas.contains(&to);
    if view.placement.get(&at.shard).is_some_and(is_repeat) {
        return Ok(());
    }
    let placement = current(view, at)?.clone();
    if !placement.replicas.contains(&from) || !view.may_replace(&placement, from, to) {
        return Err(format!("shard {} cannot move between those keepers", at.shard));
    }
    // Even a shard that has not been seen to start may have been founded, and need the vote of `from`.
    current(view, at)?.replace(from, to);
    if view.protocol < Version::ADDED_VIEW_FIELDS {
        // Such a view is stored without it, and must be the same once it is read back.
        view.placement.entry(at.shard).and_modify(|placement| placement.joined.clear());
    }
    Ok(())
}

pub fn resize(view: &mut View, at: ShardEpoch, replicas: Replicas) -> Result<(), String> {
    let is_repeat =
        |it: &Placement| it.epoch.checked_sub(1) == Some(at.epoch) && it.replicas == replicas;
    if view.placement.get(&at.shard).is_some_and(is_repeat) {
        return Ok(());
    }
    let (shard, placement) = (at.shard, current(view, at)?.clone());
    // A child must have its parent's keepers until it has started.
    let is_splitting = view.split().is_some_and(|it| [it.parent, it.child].contains(&shard));
    if !placement.may_resize() || is_splitting {
        return Err(format!("shard {shard} can change its size only while it is at rest"));
    }
    let mut lists = [placement.replicas, replicas];
    lists.sort_by_key(|list| list.len());
    let [fewer, more] = lists;
    if lists.map(|it| it.len()) != Replicas::SIZES || !fewer.iter().all(|it| more.contains(it)) {
        return Err(format!("shard {shard} can only gain two replicas, or lose two of five"));
    }
    let keepers =
        replicas.iter().filter_map(|it| view.nodes.get(it)).filter(|it| it.role == Role::Keeper);
    if keepers.map(|it| &it.machine).collect::<BTreeSet<_>>().len() < replicas.len() {
        return Err(format!(
            "each replica of shard {shard} needs a keeper on a machine of its own"
        ));
    }
    current(view, at)?.resize(replicas);
    Ok(())
}

/// The keepers that were leaving may now delete their copies.
pub fn settle(view: &mut View, at: ShardEpoch) -> Result<(), String> {
    let placement = current(view, at)?;
    (placement.joining, placement.leaving, placement.has_started) = (Vec::new(), Vec::new(), true);
    placement.joined.clear();
    Ok(())
}

pub fn prefer(view: &mut View, at: ShardEpoch, keeper: NodeId) -> Result<(), String> {
    let placement = current(view, at)?;
    let position = placement.replicas.iter().position(|replica| *replica == keeper);
    placement.preferred = position.ok_or("that keeper does not hold the shard")? as u8;
    Ok(())
}

pub fn drain(view: &mut View, name: &str, is_draining: bool) -> Result<(), String> {
    let id = NodeId::of(name);
    if view.nodes.get(&id).is_none_or(|node| node.name != name || node.role != Role::Keeper) {
        return Err(format!("there is no keeper named {name:?}"));
    }
    if !is_draining {
        view.draining.remove(&id);
        return Ok(());
    }
    let staying = view
        .with_role(Role::Keeper)
        .filter(|(other, _)| *other != id && !view.draining.contains(other));
    let machines: BTreeSet<_> = staying.map(|(_, node)| &node.machine).collect();
    if machines.len() < view.replica_count() {
        return Err(format!(
            "without {name}, too few keeper machines would be left: add one first"
        ));
    }
    view.draining.insert(id);
    Ok(())
}

/// A change that was decided on an earlier placement is refused.
fn current(view: &mut View, at: ShardEpoch) -> Result<&mut Placement, String> {
    let placement = view.placement.get_mut(&at.shard).filter(|it| it.epoch == at.epoch);
    placement.ok_or_else(|| format!("the placement of shard {} has changed since", at.shard))
}
