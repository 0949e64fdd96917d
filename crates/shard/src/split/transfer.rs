//! What several phases of a split share: taking a newer map, and sending rows to the child.

use bytes::Bytes;
use twinrun_proto::ShardId;
use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::limits::BATCH_BYTES;
use twinrun_proto::slots::{SlotMap, SlotRange};

use crate::context::Context;
use crate::rows::{Home, Layout};
use crate::sends::{Control, Outbox};
use crate::tables::follows_state;

/// A message of rows is closed at this size.
const SHIPMENT_BYTES: usize = BATCH_BYTES / 4;

/// Shards are only ever added, so the map with more of them is the newer.
pub fn reroute(cx: &mut Context, routes: SlotMap) -> Result<(), Damaged> {
    if routes.count() > cx.layout().routes.count() {
        cx.set_layout(Layout { routes, owned: cx.layout().owned })?;
    }
    Ok(())
}

/// Sends the child the present value of each of these rows that goes with its slots.
pub fn ship(
    cx: &mut Context,
    outbox: &mut Outbox,
    mut keys: Vec<(Table, Bytes)>,
    child: ShardId,
    moving: SlotRange,
) -> Result<(), Damaged> {
    let (mut rows, mut bytes, roots) = (Vec::new(), 0, cx.entry.shape.shards);
    keys.retain(|(table, key)| !follows_state(*table, key));
    cx.tables.require(keys.iter().map(|(table, key)| (*table, &key[..])))?;
    for (table, key) in keys {
        let value = cx.tables.get_raw(table, &key)?;
        if Home::of(table, &key, value.as_deref(), roots)?.goes_with(moving) {
            bytes += key.len() + value.as_ref().map_or(0, Bytes::len);
            rows.push((table, key, value));
        }
        if bytes >= SHIPMENT_BYTES {
            Control::Rows(std::mem::take(&mut rows)).send(cx, outbox, child)?;
            bytes = 0;
        }
    }
    if rows.is_empty() { Ok(()) } else { Control::Rows(rows).send(cx, outbox, child) }
}
