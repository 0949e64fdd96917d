//! Erases a deleted entity's commits. The pages, which other entities share, are rewritten a few in
//! each log entry.

use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::{Entity, codec};

use super::ROWS_PER_SWEEP;
use crate::context::Context;
use crate::history::{Writer, follow, parse};
use crate::rows::{Erasure, ErasureKey, KeptPagesKey, OpenPageKey, Position};
use crate::sends::Outbox;
use crate::{replies, split};

/// Takes some erasures further, in order.
pub(super) fn advance(
    cx: &mut Context,
    writer: &mut Writer,
    outbox: &mut Outbox,
    keys: &[ErasureKey],
) -> Result<(), Damaged> {
    let mut rows = 0;
    for key in keys {
        let mut slot = cx.tables.open(key)?;
        while let Some(mut erasure) = slot.row.take_if(|_| rows < ROWS_PER_SWEEP) {
            let page = erasure.next.page;
            // The feed gives a commit from the shard that made it, which the entity may have left.
            if page.shard != cx.entry.shard && erasure.told.replace(page.shard) != Some(page.shard)
            {
                split::ask_to_erase(cx, outbox, page.shard, erasure.clone())?;
            }
            if cx.tables.get(&OpenPageKey)?.is_some_and(|open| open.id == page) {
                writer.close_page(cx)?;
                writer.flush(cx);
            }
            let next = erase_on_page(cx, &key.entity, erasure.next, &mut rows)?;
            slot.row = next.map(|next| Erasure { next, ..erasure });
        }
        cx.tables.save(&slot);
    }
    Ok(())
}

/// Gives the entity's next commit, which is on an earlier page. `rows` counts the rows read.
fn erase_on_page(
    cx: &mut Context,
    entity: &Entity,
    start: Position,
    rows: &mut usize,
) -> Result<Option<Position>, Damaged> {
    let (id, mut next, mut erased) = (start.page, Some(start), Vec::new());
    *rows += 1;
    let Some(old) = cx.tables.get_raw(Table::History, &id.key())? else { return Ok(None) };
    let mut commits = parse(&old)?;
    for commit in commits.iter_mut().rev().filter(|commit| commit.entity == entity.as_str()) {
        if next == Some(Position { version: commit.version, page: id }) {
            next = follow(commit.version - 1, &commit.links, 0);
            erased.push(std::mem::replace(commit, commit.erased()));
        }
    }
    replies::drop_all(cx, erased.iter())?;
    *rows += erased.len();

    let mut new = Vec::new();
    commits.iter().for_each(|commit| codec::encode_into(commit, &mut new));
    cx.tables.replace_bytes(Table::History, &id.key(), Some(&old), Some(&new));
    let mut slot = cx.tables.open(&KeptPagesKey(id.shard))?;
    if let Some(kept) = slot.row.as_mut().filter(|kept| id.number < kept.measured_to) {
        kept.bytes = kept.bytes + new.len() as u64 - old.len() as u64;
        cx.tables.save(&slot);
    }
    Ok(next.filter(|next| next.page != id))
}
