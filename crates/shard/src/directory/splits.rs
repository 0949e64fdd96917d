//! Starts, cancels and finishes splits, one at a time. [`crate::split`] does the work in between.

use twinrun_proto::slots::{Cancellation, Split, SplitOrder};
use twinrun_proto::version::Version;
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
    let split = Split { parent, child, offset };
    view.splitting = match view.protocol {
        Version::FIRST => SplitOrder::Finish(Sealed::new(split)),
        _ => SplitOrder::fork(split, view.version + 1),
    };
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
    let is_ordered = matches!(view.splitting, SplitOrder::Fork(_)) && view.split() == Some(split);
    if is_ordered && view.is_forking(split.child) {
        let cancellation =
            Cancellation { split, timeline: view.timeline, view_version: view.version };
        view.splitting = SplitOrder::Cancel(Sealed::new(cancellation));
    }
    Ok(())
}

/// A child that was never started has no log, so the next split can use its number again.
pub fn end_cancellation(
    view: &mut View,
    cancellation: &Sealed<Cancellation>,
    was_too_late: bool,
) -> Result<(), String> {
    let is_awaited = view.splitting == SplitOrder::Cancel(cancellation.clone());
    let Some(Cancellation { split, view_version, .. }) =
        cancellation.clone().open().filter(|_| is_awaited)
    else {
        return Ok(());
    };
    if was_too_late {
        view.splitting = SplitOrder::fork(split, view_version);
    } else {
        view.splitting = SplitOrder::None;
        view.placement.remove(&split.child);
    }
    Ok(())
}
