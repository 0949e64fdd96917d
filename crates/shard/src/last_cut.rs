//! The shard's note of a cut that the archive has, by which keepers know an outdated copy of that.

use twinrun_proto::Sealed;
use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::archive::LastCutAsk;
use twinrun_proto::disk::Damaged;

use crate::context::Context;
use crate::rows::LastCutKey;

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
