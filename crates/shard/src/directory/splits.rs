//! Starts, cancels and finishes splits, one at a time. [`crate::split`] does the work in between.

use twinrun_proto::slots::{Cancellation, Split, SplitOrder};
use twinrun_proto::version::Version;
use twinrun_proto::view::{Placement, View};
use twinrun_proto::{Sealed, ShardId};

/// Places the child on its parent's keepers, unless there is a spare.
pub fn begin(view: &mut View, parent: ShardId, offset: u16) -> Result<(), String> {
    let range = view.slots.range_of(parent).ok_or(format!("there is no shard {parent}"))?;
    let is_done = view.slots.family(range.root).any(|shard| {
        shard > parent && view.slots.range_of(shard).is_some_and(|it| it.first == offset)
    });
    match view.split() {
        _ if is_done => return Ok(()),
        Some(split) if view.splitting.cancellation().is_some() => {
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
    let split = Split { parent, child, offset };
    let is_founded = view.protocol < Version::FORKED_SPLITS || view.placement.contains_key(&child);
    view.splitting = match is_founded {
        true => SplitOrder::Proceed(Sealed::new(split)),
        false => SplitOrder::fork(split, view.version + 1),
    };
    view.placement.entry(child).or_insert(Placement::new(keepers));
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
    let cancellation = Cancellation { split, history: view.history, view_version: view.version };
    view.splitting = match view.splitting {
        _ if view.split() != Some(split) => return Ok(()),
        SplitOrder::Proceed(_) => SplitOrder::Cancel(Sealed::new(cancellation)),
        SplitOrder::Fork(_) if view.is_forking(split.child) => {
            SplitOrder::CancelFork(Sealed::new(cancellation))
        }
        _ => return Ok(()),
    };
    Ok(())
}

/// A shard that has slots takes no others, so this split cannot have begun its handover. Without it,
/// the child's own parent can order again the split that a forced recovery has lost.
pub fn drop_impossible(view: &mut View, split: Split) -> Result<(), String> {
    if view.added.recoveries > 0 && view.split() == Some(split) {
        view.splitting = SplitOrder::None;
    }
    Ok(())
}

/// A child that was to be forked has no log, so the next split can use its number again. A founded
/// one stays, or a keeper that missed this view would take its replica for one of the next child.
pub fn end_cancellation(
    view: &mut View,
    sealed: &Sealed<Cancellation>,
    was_too_late: bool,
) -> Result<(), String> {
    let awaited = sealed.clone().open().filter(|_| view.splitting.cancellation() == Some(sealed));
    let Some(Cancellation { split, view_version, .. }) = awaited else { return Ok(()) };
    let is_fork = matches!(view.splitting, SplitOrder::CancelFork(_));
    view.splitting = match (was_too_late, is_fork) {
        (true, true) => SplitOrder::fork(split, view_version),
        (true, false) => SplitOrder::Proceed(Sealed::new(split)),
        (false, _) => SplitOrder::None,
    };
    if is_fork && !was_too_late {
        view.placement.remove(&split.child);
    }
    Ok(())
}
