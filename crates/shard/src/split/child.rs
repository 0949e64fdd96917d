//! The child's side of a split.

use bytes::Bytes;
use twinrun_proto::ShardId;
use twinrun_proto::disk::TERMS_PER_RECOVERY;
use twinrun_proto::disk::{Damaged, Row, Table};
use twinrun_proto::slots::SlotMap;
use twinrun_proto::version::Version;

use crate::context::Context;
use crate::output::{Lost, Note};
use crate::rows::{
    BookKey, BucketKey, ExtentKey, Home, HorizonKey, Inheritance, InheritanceKey, KeptKey, Layout,
    LossesKey, Queued, QueuedKey, ReachedKey, STAYING_PREFIXES, SearchedKey, SpanKey, decode,
};
use crate::sends::{Outbox, distant};
use crate::shared;
use crate::tables::Tables;

/// Turns a fork of the parent into a shard that has no slots and no streams. It is the first thing
/// that the child's first entry does, so the overlay is empty.
pub(crate) fn leave_parent(tables: &mut Tables) -> Result<(), Damaged> {
    let routes = tables.layout()?.routes.clone();
    // The files that the child shares may still hold rows that the parent has shed. They hold all its
    // dated rows and its history, too.
    let of_files = [KeptKey::PREFIX, BucketKey::PREFIX, ExtentKey::PREFIX, SpanKey::PREFIX];
    // The time that the parent had reached before the fork comes before all of the child's commits.
    // So does its horizon before all of the child's distant timers.
    let bounds = [ReachedKey::PREFIX, HorizonKey::PREFIX];
    let is_kept = |prefix: u8| of_files.contains(&prefix) || bounds.contains(&prefix);
    for &prefix in STAYING_PREFIXES.iter().filter(|prefix| !is_kept(**prefix)) {
        let rows = tables.store.book(&[prefix][..]..&[prefix + 1][..], usize::MAX)?;
        for Row { table, key, value } in rows {
            tables.replace_bytes(table, &key, Some(&value), None);
        }
    }
    tables.set_layout(Layout { routes, owned: None })
}

pub(super) fn inherit(
    cx: &mut Context,
    parent: ShardId,
    rows: Vec<(Table, Bytes, Option<Bytes>)>,
) -> Result<(), Damaged> {
    if inherits_from(cx, parent)? {
        cx.tables.require(rows.iter().map(|(table, key, _)| (*table, &key[..])))?;
        for (table, key, value) in rows {
            if !shared::inherit(cx, table, &key, value.as_deref())? {
                cx.tables.put_raw(table, &key, value.as_deref())?;
            }
            if table == Table::Ordered && value.is_some() {
                distant::note_row(cx.tables, &key)?;
            }
        }
    }
    Ok(())
}

pub(super) fn adopt(
    cx: &mut Context,
    outbox: &mut Outbox,
    parent: ShardId,
    routes: SlotMap,
) -> Result<(), Damaged> {
    if cx.layout().owned.is_some() {
        return Ok(());
    }
    if !inherits_from(cx, parent)? || cx.tables.get(&LossesKey(parent))?.is_some() {
        // It would answer with old states, and the parent would shed the new ones.
        cx.output.note(Note::Lost(Lost::RowsOfSplit));
        return Ok(());
    }
    cx.tables.remove(&InheritanceKey)?;
    cx.set_layout(Layout { owned: routes.range_of(cx.entry.shard), routes })?;
    shared::note_adoption(cx, outbox)?;
    crate::sends::link_early_sends(cx)
}

/// A parent that has lost commits may ship again what this shard has since changed, or go on
/// with a split that it had cancelled.
pub(super) fn inherits_from(cx: &mut Context, parent: ShardId) -> Result<bool, Damaged> {
    let inheritance = cx.tables.get(&InheritanceKey)?;
    Ok(cx.layout().owned.is_none() && inheritance.is_none_or(|it| it == Inheritance::From(parent)))
}

/// Where a row of a child with no slots belongs. A send that was addressed to the child is its own.
pub(super) fn home_of(
    cx: &Context,
    table: Table,
    key: &[u8],
    value: &[u8],
) -> Result<Home, Damaged> {
    let is_own_send = (table, key.first()) == (Table::Metadata, Some(&QueuedKey::PREFIX))
        && decode::<Queued>(value)?.id.stream.to == cx.entry.shard;
    if is_own_send {
        Ok(Home::Shard)
    } else {
        Home::of(table, key, Some(value), cx.entry.shape.shards)
    }
}

/// Keeps a child from pausing its atomic calls for past recoveries once it has slots, as no search would
/// come. Either one has just ended, or the child is only now claimed, and so can have lost no part.
pub(crate) fn note_searched(cx: &mut Context) -> Result<(), Damaged> {
    let recoveries = cx.entry.term / TERMS_PER_RECOVERY;
    if cx.entry.version >= Version::SEARCHED_RECOVERIES
        && recoveries > 0
        && cx.layout().owned.is_none()
    {
        let slot = cx.tables.open(&SearchedKey)?;
        cx.tables.replace(&slot, Some(&recoveries));
    }
    Ok(())
}
