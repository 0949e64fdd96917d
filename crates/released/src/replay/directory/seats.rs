//! Changes to who holds and who leads each shard.
//!
//! A shard has at most one seat that is being filled. Its other two replicas hold every commit, so
//! the new holder is no different from a replica that has lost its disk.

use std::collections::BTreeSet;

use crate::view::{Placement, REPLICAS, Role, Seat, View};
use crate::{NodeId, ShardId};

pub fn prepare(view: &mut View, at: Seat, to: NodeId) -> Result<(), String> {
    let placement = current(view, at)?;
    if placement.filling.is_some() || placement.successor.is_some_and(|other| other != to) {
        return Err("the shard is already moving".into());
    }
    offer_seat(view, at, to)?;
    view.placement.insert(at.shard, Placement { successor: Some(to), ..placement });
    Ok(())
}

pub fn dismiss(view: &mut View, shard: ShardId, to: NodeId) -> Result<(), String> {
    let placement = view.placement.get_mut(&shard).filter(|it| it.understudy() == Some(to));
    placement.ok_or("that keeper is not the shard's understudy")?.successor = None;
    Ok(())
}

pub fn vacate(view: &mut View, at: Seat, to: NodeId) -> Result<(), String> {
    let placement = Placement { successor: Some(to), ..offer_seat(view, at, to)? };
    view.placement.insert(at.shard, placement);
    Ok(())
}

/// A holder that has been allowed to stay acknowledges entries again, so a late one is refused.
pub fn resign(view: &mut View, at: Seat, to: NodeId) -> Result<(), String> {
    if !current(view, at)?.is_vacating(at.seat.into()) {
        return Err("that seat is not being vacated".into());
    }
    reseat(view, at, to)
}

/// The seat counts as being filled until its holder is seen to be back in its group.
pub fn stay(view: &mut View, at: Seat) -> Result<(), String> {
    let mut placement = current(view, at)?;
    placement.successor.take_if(|_| placement.filling == Some(at.seat));
    view.placement.insert(at.shard, placement);
    Ok(())
}

pub fn reseat(view: &mut View, at: Seat, to: NodeId) -> Result<(), String> {
    let (mut placement, seat) = (offer_seat(view, at, to)?, usize::from(at.seat));
    (placement.seats[seat], placement.since[seat]) = (to, view.version + 1);
    view.placement.insert(at.shard, Placement { successor: None, ..placement });
    Ok(())
}

/// The placement with the seat marked as filling, if `to` may have it.
fn offer_seat(view: &View, at: Seat, to: NodeId) -> Result<Placement, String> {
    let keeper = view.nodes.get(&to).filter(|node| node.role == Role::Keeper);
    let machine = keeper.ok_or("there is no such keeper")?.machine.clone();
    let placement = current(view, at)?;
    let seat = usize::from(at.seat);
    if placement.filling.is_some_and(|filling| filling != at.seat) {
        return Err("another of the shard's seats is still being filled".into());
    }
    let shares_machine = |(other, holder): (usize, &NodeId)| {
        *holder == to
            || other != seat && view.nodes.get(holder).is_some_and(|n| n.machine == machine)
    };
    if placement.seats.iter().enumerate().any(shares_machine) {
        return Err("that keeper's machine already holds the shard".into());
    }
    Ok(Placement { filling: Some(at.seat), ..placement })
}

pub fn filled(view: &mut View, at: Seat) -> Result<(), String> {
    let mut placement = current(view, at)?;
    placement.filling.take_if(|filling| *filling == at.seat && placement.successor.is_none());
    view.placement.insert(at.shard, placement);
    Ok(())
}

pub fn prefer(view: &mut View, at: Seat) -> Result<(), String> {
    view.placement.insert(at.shard, Placement { preferred: at.seat, ..current(view, at)? });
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
    if machines.len() < REPLICAS {
        return Err(format!(
            "without {name}, too few keeper machines would be left: add one first"
        ));
    }
    view.draining.insert(id);
    Ok(())
}

/// A change that was decided on an earlier placement is refused, and so is its own repeat.
fn current(view: &View, Seat { shard, epoch, seat }: Seat) -> Result<Placement, String> {
    let placement = view
        .placement
        .get(&shard)
        .filter(|p| p.epoch() == epoch && usize::from(seat) < p.seats.len());
    placement.copied().ok_or_else(|| format!("the placement of shard {shard} has changed since"))
}
