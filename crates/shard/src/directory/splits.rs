//! Starts and finishes splits, one at a time. [`crate::split`] does the work in between.

use twinrun_proto::slots::Split;
use twinrun_proto::view::{Placement, View};
use twinrun_proto::{Sealed, ShardId};

/// Adds the child as an empty shard, on its parent's keepers.
pub fn begin(view: &mut View, parent: ShardId, offset: u16) -> Result<(), String> {
    let range = view.slots.range_of(parent).ok_or(format!("there is no shard {parent}"))?;
    let is_done = view.slots.family(range.root).any(|shard| {
        shard > parent && view.slots.range_of(shard).is_some_and(|it| it.first == offset)
    });
    match view.split() {
        _ if is_done => return Ok(()),
        Some(split) if (split.parent, split.offset) == (parent, offset) => return Ok(()),
        Some(split) => return Err(format!("shard {} is still splitting", split.parent)),
        None => {}
    }
    let child = view.slots.clone().split(parent, offset).ok_or(match range.count() {
        1 => format!("shard {parent} has only one slot"),
        _ => format!("shard {parent} cannot split at slot {offset}"),
    })?;
    let mut keepers = view.placement[&parent].replicas;
    // Another keeper leads it, so the load is shared at once.
    keepers.rotate_left(1 + usize::from(child.0) % 2);
    view.placement.insert(child, Placement::new(keepers));
    view.splitting = Some(Sealed::new(Split { parent, child, offset }));
    Ok(())
}

pub fn finish(view: &mut View, child: ShardId) -> Result<(), String> {
    if let Some(Split { parent, offset, .. }) = view.split().filter(|split| split.child == child) {
        view.slots.split(parent, offset);
        view.splitting = None;
    }
    Ok(())
}
