//! The sends that a recovered parent still holds of entities which its child may have taken over.
//!
//! The recovery may have committed entries that the child never had, such as those of a leader that was
//! cut off. The child keeps its own rows, so their sends would be credits with no debit. Their positions
//! may be taken already, so they stay in their streams with a mark, and a receiver that takes one parks it.

use twinrun_proto::disk::Damaged;
use twinrun_proto::request::Purpose;
use twinrun_proto::slots::SlotRange;
use twinrun_proto::stream::{Content, PendingSend};
use twinrun_proto::{Sealed, codec};

use crate::context::{Context, Halt};
use crate::in_place::SendRef;
use crate::rows::{BatchKey, Phase, SplittingKey, Unacknowledged};

/// `staying` has the slots that the leader's view leaves to this shard once its splits have ended.
pub fn mark(cx: &mut Context, staying: Sealed<SlotRange>) -> Result<(), Halt> {
    let staying = staying.open().ok_or(Halt::Void("a damaged range of slots"))?;
    let (layout, roots) = (cx.layout().clone(), cx.entry.shape.shards);
    // The directory may have lost a split that this log has.
    let moving = cx.tables.get(&SplittingKey)?;
    let moving = moving.filter(|it| !matches!(it.phase, Phase::Forking(_))).map(|it| it.moving);
    let is_disowned = |PendingSend { from, purpose, .. }: &PendingSend| {
        (purpose.is_from_handler() || *purpose == Purpose::Bounce)
            && layout.owns(from)
            && (!staying.holds(from, roots) || moving.is_some_and(|it| it.holds(from, roots)))
    };
    for Unacknowledged { batch, .. } in cx.tables.all_applied::<BatchKey>()? {
        let (mut content, mut is_changed) = (Vec::new(), false);
        for send in batch.sends() {
            let (id, mut send) = send.map_err(|it| Damaged(format!("a stored batch: {it}")))?;
            if is_disowned(&send) {
                let cause = unmarked(send.clone()).cause.unwrap_or_default();
                send.cause = Some(format!("{}{cause}", SendRef::DISOWNED).into());
                is_changed = true;
            }
            codec::encode_into(&(id.position - batch.first, send), &mut content);
        }
        if is_changed {
            let mut slot = cx.tables.open(&BatchKey { to: batch.stream.to, first: batch.first })?;
            slot.row.as_mut().expect("it was just read").batch.content =
                Content::Sends(content.into());
            cx.tables.save(&slot);
        }
    }
    Ok(())
}

pub(super) fn unmarked(mut send: PendingSend) -> PendingSend {
    if let Some(rest) = send.cause.as_deref().and_then(|it| it.strip_prefix(SendRef::DISOWNED)) {
        send.cause = (!rest.is_empty()).then(|| rest.into());
    }
    send
}
