//! Erases pages of history and stored replies. An ID keeps its row, so its key never runs again.

use twinrun_proto::commits::Cause;
use twinrun_proto::dated::KeyId;
use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::proof::{Conclusion, End};
use twinrun_proto::{codec, deletion};

use super::due::Due;
use crate::address::IdRef;
use crate::context::Context;
use crate::history::{Writer, erased};
use crate::rows::{Home, IdRow, OpenPageKey};

pub fn erase_reply(Conclusion { end, .. }: &mut Conclusion) {
    match end {
        // It has nothing of the entity. No log of release 0.5 has this result.
        End::Committed { result, .. } if *result == deletion::RESULT => {}
        End::Committed { .. } => *end = End::Erased { has_committed: true },
        End::Declined { .. } | End::Failed { .. } => *end = End::Erased { has_committed: false },
        End::Diverged { .. } | End::Cancelled | End::Erased { .. } => {}
    }
}

pub fn erase(
    cx: &mut Context,
    history: &mut Writer,
    due: &Due,
    table: Table,
    key: &[u8],
) -> Result<(), Damaged> {
    match table {
        Table::History => erase_page(cx, history, due, key),
        Table::Ids | Table::DatedIds => erase_id_row(cx, table, key, |row| {
            IdRow::entity(row).and_then(|name| due.of_name(name)).is_some()
        }),
        Table::State | Table::Metadata | Table::Ordered | Table::Names => Ok(()),
    }
}

/// Also erases the replies of the commits, whose rows name no entity if an earlier release wrote them.
fn erase_page(
    cx: &mut Context,
    history: &mut Writer,
    due: &Due,
    key: &[u8],
) -> Result<(), Damaged> {
    history.flush(cx);
    if cx.tables.get(&OpenPageKey)?.is_some_and(|open| key == open.id.key()) {
        history.close_page(cx)?;
    }
    let Some(page) = cx.tables.get_raw(Table::History, key)? else { return Ok(()) };
    for commit in erased::whole_commits(&page)? {
        let (Some(deletion), Some(cause)) = (due.of_commit(&commit), commit.cause) else {
            continue;
        };
        let cause = Cause::parse(cause, commit.entity);
        if cause.origin.is_none_or(|origin| origin == commit.entity) {
            let id = KeyId::of(&deletion.entity, cause.idempotency_key);
            // A dated key's row may be in either table.
            for id in [Some(id), id.date.map(|_| KeyId { date: None, ..id })].into_iter().flatten()
            {
                let id = IdRef::new(id, cx.tables.hasher());
                erase_id_row(cx, id.table(), id.key().bytes, |_| true)?;
            }
        }
    }
    let erased = erased::erase(&page, |commit| due.of_commit(commit).is_some())?;
    cx.tables.put_raw(Table::History, key, Some(&erased))
}

fn erase_id_row(
    cx: &mut Context,
    table: Table,
    key: &[u8],
    is_due: impl FnOnce(&[u8]) -> bool,
) -> Result<(), Damaged> {
    let Some(row) = cx.tables.get_raw(table, key)?.filter(|row| is_due(row)) else { return Ok(()) };
    // Only some replicas can still read a row that has been shed.
    let home = Home::of(table, key, Some(&row), cx.tables.roots())?;
    if table.is_divided() && cx.layout().owned.is_some_and(|owned| home.has_left(owned)) {
        return Ok(());
    }
    let (mut conclusion, tail) = IdRow::parse(&row)?;
    erase_reply(&mut conclusion);
    let (handlers, offset) = (IdRow::handlers_in(tail).as_flattened(), IdRow::offset_in(tail));
    cx.tables.put_raw(
        table,
        key,
        Some(&[&codec::encode(&conclusion)[..], handlers, offset].concat()),
    )
}
