//! The messages of a split.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::limits::BATCH_BYTES;
use twinrun_proto::slots::{SlotMap, SlotRange};
use twinrun_proto::{ShardId, codec};

use crate::context::Context;
use crate::rows::{Layout, RowOwner};
use crate::sends::Outbox;

/// A message of rows is closed at this size.
const SHIPMENT_BYTES: usize = BATCH_BYTES / 4;

/// What shards tell each other, in order with their sends.
#[derive(Debug, Serialize, Deserialize)]
pub enum Control {
    /// To the child: rows to write, or to delete.
    Rows(Vec<(Table, Bytes, Option<Bytes>)>),
    /// To every shard.
    Reroute(SlotMap),
    /// To the parent: no send for the moving slots follows on this stream.
    Rerouted,
    /// To the child.
    Adopt(SlotMap),
    /// To a shard that the sender has split off: erase these commits from your pages too.
    Erase(crate::rows::Erasure),
    /// To the parent: the sender has no slots, and needs a salvage.
    Stranded,
    /// To the child: every row is about to come again.
    Forget,
    /// To the child: nothing more will come, whatever it has lost.
    AdoptSalvaged(SlotMap),
}

impl Control {
    pub fn send(&self, cx: &mut Context, outbox: &mut Outbox, to: ShardId) -> Result<(), Damaged> {
        outbox.post_control(cx, to, &codec::encode(self))
    }
}

/// Gathers the rows that go with some slots into messages.
pub struct Shipments {
    moving: SlotRange,
    roots: u16,
    messages: Vec<Vec<(Table, Bytes, Option<Bytes>)>>,
    /// In the last message.
    bytes: usize,
}

impl Shipments {
    /// Starts with the present value of each of these rows.
    pub fn of(
        cx: &mut Context,
        listed: &[(Table, Bytes)],
        moving: SlotRange,
    ) -> Result<Self, Damaged> {
        let roots = cx.entry.shape.shards;
        let mut this = Self { moving, roots, messages: Vec::new(), bytes: SHIPMENT_BYTES };
        for (table, key) in listed {
            this.add(*table, key, cx.tables.get_raw(*table, key)?.as_deref())?;
        }
        Ok(this)
    }

    pub fn add(&mut self, table: Table, key: &[u8], value: Option<&[u8]>) -> Result<(), Damaged> {
        if RowOwner::of(table, key, value, self.roots)?.goes_with(self.moving) {
            if self.bytes >= SHIPMENT_BYTES {
                self.messages.push(Vec::new());
                self.bytes = 0;
            }
            self.bytes += key.len() + value.map_or(0, <[u8]>::len);
            let row = (table, Bytes::copy_from_slice(key), value.map(Bytes::copy_from_slice));
            self.messages.last_mut().expect("one was just begun").push(row);
        }
        Ok(())
    }

    pub fn send(self, cx: &mut Context, outbox: &mut Outbox, to: ShardId) -> Result<(), Damaged> {
        self.messages.into_iter().try_for_each(|rows| Control::Rows(rows).send(cx, outbox, to))
    }
}

/// Shards are only ever added, so the map with more of them is the newer.
pub fn reroute(cx: &mut Context, routes: SlotMap) -> Result<(), Damaged> {
    if routes.count() > cx.layout().routes.count() {
        cx.set_layout(Layout { routes, owned: cx.layout().owned })?;
    }
    Ok(())
}
