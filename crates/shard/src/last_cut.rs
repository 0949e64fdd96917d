//! The shard's note of a cut that the archive has, by which keepers know an outdated copy of that, and of
//! the cold start that it has been compared with.

use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::archive::LastCutAsk;
use twinrun_proto::disk::Damaged;
use twinrun_proto::{Seal, Sealed};

use crate::context::Context;
use crate::rows::{LastCutKey, ServedStartKey};

pub fn apply(cx: &mut Context, sealed: Sealed<LastCutAsk>) -> Result<AdminAnswer, Damaged> {
    let mut slot = cx.tables.open(&LastCutKey)?;
    if let Some(LastCutAsk::Replace { old, new }) = sealed.open()
        && slot.row == old
    {
        slot.row = new;
        cx.tables.save(&slot);
    }
    Ok(AdminAnswer::LastCut(Sealed::new(slot.row)))
}

pub fn note_served(cx: &mut Context, start: Seal) -> Result<(), Damaged> {
    let slot = cx.tables.open(&ServedStartKey)?;
    cx.tables.replace(&slot, Some(&start));
    Ok(())
}
