//! Starts, cancels and finishes splits, one at a time. [`crate::split`] does the work in between.

use twinrun_proto::slots::{Cancellation, Split, SplitOrder};
use twinrun_proto::view::{Placement, View};
use twinrun_proto::{Sealed, ShardId};

/// Adds the child as an empty shard, on its parent's keepers, unless there is a spare.
pub fn begin(view: &mut View, parent: ShardId, offset: u16) -> Result<(), String> {
    let range = view.slots.range_of(parent).ok_or(format!("there is no shard {parent}"))?;
    let is_done = view.slots.family(range.root).any(|shard| {
        shard > parent && view.slots.range_of(shard).is_some_and(|it| it.first == offset)
    });
    match view.split() {
        _ if is_done => return Ok(()),
        Some(split) if matches!(view.splitting, SplitOrder::Cancel(_)) => {
            return Err(format!("the split of shard {} is still being cancelled", split.parent));
        }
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
    view.placement.entry(child).or_insert(Placement::new(keepers));
    view.splitting = SplitOrder::Proceed(Sealed::new(Split { parent, child, offset }));
    Ok(())
}

pub fn finish(view: &mut View, child: ShardId) -> Result<(), String> {
    if let Some(Split { parent, offset, .. }) = view.split().filter(|split| split.child == child) {
        view.slots.split(parent, offset);
        view.splitting = SplitOrder::None;
    }
    Ok(())
}

pub fn cancel(view: &mut View, split: Split) -> Result<(), String> {
    if view.splitting == SplitOrder::Proceed(Sealed::new(split)) {
        let cancellation =
            Cancellation { split, history: view.history, view_version: view.version };
        view.splitting = SplitOrder::Cancel(Sealed::new(cancellation));
    }
    Ok(())
}

/// A shard that has slots takes no others, so this split cannot have got past its claim. Without it,
/// the child's own parent can order again the split that a forced recovery has lost.
pub fn drop_impossible(view: &mut View, split: Split) -> Result<(), String> {
    if view.added.recoveries > 0 && view.split() == Some(split) {
        view.splitting = SplitOrder::None;
    }
    Ok(())
}

/// The child stays. Were it deleted, a keeper that missed this view would take its old replica for
/// one of the next child, which has the same number.
pub fn end_cancellation(
    view: &mut View,
    cancellation: &Sealed<Cancellation>,
    was_too_late: bool,
) -> Result<(), String> {
    if view.splitting == SplitOrder::Cancel(cancellation.clone()) {
        let split = view.split().filter(|_| was_too_late);
        view.splitting = split.map(Sealed::new).map_or(SplitOrder::None, SplitOrder::Proceed);
    }
    Ok(())
}
