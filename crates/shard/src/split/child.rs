//! The child's side of a split.

use bytes::Bytes;
use twinrun_proto::ShardId;
use twinrun_proto::disk::{Damaged, Row, Table};
use twinrun_proto::slots::SlotMap;

use crate::context::Context;
use crate::rows::{BookKey, KeptKey, Layout, LossesKey, STAYING_PREFIXES};
use crate::tables::Tables;

/// Turns a fork of the parent into a shard that has no slots and no streams. It is the first thing
/// that the child's first entry does, so the overlay is empty.
pub(crate) fn leave_parent(tables: &mut Tables) -> Result<(), Damaged> {
    let routes = tables.layout()?.routes.clone();
    // The files that the child shares may still hold rows that the parent has shed.
    for &prefix in STAYING_PREFIXES.iter().filter(|prefix| **prefix != KeptKey::PREFIX) {
        let rows = tables.store.book(&[prefix][..]..&[prefix + 1][..], usize::MAX)?;
        for Row { table, key, value } in rows {
            tables.replace_bytes(table, &key, Some(&value), None);
        }
    }
    tables.set_layout(Layout { routes, owned: None })
}

pub(super) fn inherit(
    cx: &mut Context,
    rows: Vec<(Table, Bytes, Option<Bytes>)>,
) -> Result<(), Damaged> {
    // A parent that has lost commits may ship again what this shard has since changed.
    if cx.layout().owned.is_none() {
        for (table, key, value) in rows {
            cx.tables.put_raw(table, &key, value.as_deref())?;
        }
    }
    Ok(())
}

pub(super) fn adopt(cx: &mut Context, parent: ShardId, routes: SlotMap) -> Result<(), Damaged> {
    if cx.layout().owned.is_some() {
        return Ok(());
    }
    if cx.tables.get(&LossesKey(parent))?.is_some() {
        // It would answer with old states, and the parent would shed the new ones.
        tracing::warn!(shard = %cx.entry.shard, "rows of a split are lost, and must come again");
        return Ok(());
    }
    cx.set_layout(Layout { owned: routes.range_of(cx.entry.shard), routes })
}
