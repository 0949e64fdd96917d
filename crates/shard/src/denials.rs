//! Takes back the denials that only a forced election has proven. [`crate::lost_keys`] has the rule.

use twinrun_proto::Sealed;
use twinrun_proto::dated::KeyId;
use twinrun_proto::proof::End;

use crate::context::{Context, Halt};
use crate::keys::handler_underway;
use crate::lost_keys::note_as_lost;
use crate::output::Denial;
use crate::rows::{Bar, KeyRow};

/// Ends these keys as a cancellation in doubt does.
pub fn revoke(cx: &mut Context, denials: Sealed<Vec<Denial>>) -> Result<(), Halt> {
    for Denial { entity, key } in denials.open().ok_or(Halt::Void("a damaged list of keys"))? {
        // Another handler may have used a key that was cancelled for some.
        let is_denied = match cx.tables.key_row(&entity, key)? {
            _ if !cx.layout().owns(&entity) => false,
            Some(KeyRow::Ended(it, ..)) => {
                !matches!(it.end, End::Committed { .. } | End::Erased { has_committed: true })
            }
            Some(KeyRow::Barred(_)) => handler_underway(cx, &entity, key.id)?.is_none(),
            None => false,
        };
        if is_denied {
            let undated = KeyId { date: None, ..key };
            let is_kept_for_good = cx.tables.may_have_key_row(undated)?;
            // A bar that names no handler is a cancellation for all.
            cx.tables.put_bar(
                &entity,
                if is_kept_for_good { undated } else { key },
                &Bar::default(),
            )?;
            note_as_lost(cx, &entity, key.id)?;
        }
    }
    Ok(())
}
