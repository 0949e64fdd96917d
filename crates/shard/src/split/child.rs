//! The child's side of a split.

use bytes::Bytes;
use twinrun_proto::ShardId;
use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::slots::SlotMap;

use super::Layout;
use crate::apply::Applying;
use crate::rows::LossesKey;

impl Applying<'_> {
    pub(super) fn inherit(
        &mut self,
        rows: Vec<(Table, Bytes, Option<Bytes>)>,
    ) -> Result<(), Damaged> {
        // A parent that has lost commits may ship again what this shard has since changed.
        if self.layout.owned.is_none() {
            for (table, key, value) in rows {
                self.tables.put_raw(table, &key, value.as_deref())?;
            }
        }
        Ok(())
    }

    pub(super) fn adopt(&mut self, parent: ShardId, routes: SlotMap) -> Result<(), Damaged> {
        if self.layout.owned.is_some() {
            return Ok(());
        }
        if self.tables.get(&LossesKey(parent))?.is_some() {
            // It would answer that entities do not exist, and the parent would delete their rows.
            tracing::error!(shard = %self.shard, "rows of a split are lost; restore a backup");
            return Ok(());
        }
        self.set_layout(Layout { owned: routes.range_of(self.shard), routes })
    }
}
