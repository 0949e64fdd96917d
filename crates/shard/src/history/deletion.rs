//! A deletion only cuts the entity's links and notes where they led, so it costs the same however
//! long the history is. Sweeps erase the commits afterwards.

use twinrun_proto::Entity;
use twinrun_proto::disk::Damaged;
use twinrun_proto::request::RecordRef;

use super::reader::follow;
use crate::context::Context;
use crate::rows::{DeletionKey, Erasure, ErasureKey, Links};

/// `links` are those that the entity had before its `deletion`.
#[cold]
pub(super) fn begin(
    cx: &mut Context,
    entity: &str,
    deletion: &RecordRef,
    links: Links,
) -> Result<(), Damaged> {
    let (entity, version) = (Entity::decoded(entity), deletion.version);
    cx.tables.put(&DeletionKey(&entity), &version)?;
    let key = ErasureKey { deleted_at: deletion.at.0, entity, version };
    follow(version - 1, &links, 0).map_or(Ok(()), |next| add(cx, Erasure { key, next, told: None }))
}

/// Both halves of a split go on with an erasure, so this shard may have it already.
pub(crate) fn add(cx: &mut Context, erasure: Erasure) -> Result<(), Damaged> {
    let mut slot = cx.tables.open(&erasure.key)?;
    slot.row.get_or_insert(erasure);
    cx.tables.save(&slot);
    Ok(())
}
