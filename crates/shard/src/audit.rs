//! Writes a shard's part of the [audit log](twinrun_proto::audit).

use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::audit::{AuditRecord, Operation};
use twinrun_proto::disk::Damaged;

use crate::context::Context;
use crate::rows::RecordedKey;

pub fn record(cx: &mut Context, operation: Operation) -> Result<(), Damaged> {
    let recorded = cx.tables.open(&RecordedKey(operation.id))?;
    if recorded.row.is_none() {
        cx.tables.replace(&recorded, Some(&cx.entry.at));
        let record = AuditRecord { at: cx.entry.at, shard: cx.entry.shard, operation };
        cx.tables.insert(&record.key(), &record);
    }
    Ok(())
}

pub fn keep_copies(cx: &mut Context, records: &[AuditRecord]) -> Result<AdminAnswer, Damaged> {
    for record in records {
        if cx.tables.get(&record.key())?.is_none() {
            cx.tables.insert(&record.key(), record);
        }
    }
    Ok(AdminAnswer::Done)
}
