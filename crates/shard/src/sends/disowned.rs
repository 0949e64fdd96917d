//! Marks the sends that a recovered shard still holds.
//!
//! The recovery may have committed the last entries of a leader that was cut off. The next leader may have
//! done the same work in the commits that are lost, so each of these sends is a [rerun](crate::reruns).
//! Its receiver [parks it](follows_lost_sends) if it has taken a later leader's sends.
//!
//! Those of entities which a child may have taken over are also *disowned*. The child keeps its own rows, so
//! they would be credits with no debit. Their positions may be taken already, so they stay in their streams,
//! and a receiver that takes one parks it.

use twinrun_proto::commits::Rerun;
use twinrun_proto::disk::Damaged;
use twinrun_proto::request::Purpose;
use twinrun_proto::slots::SlotRange;
use twinrun_proto::stream::{Content, PendingSend, StreamId};
use twinrun_proto::{Sealed, codec};

use crate::context::{Context, Halt};
use crate::in_place::SendRef;
use crate::rows::{
    BatchKey, Losses, LossesKey, Phase, Side, SplittingKey, Unacknowledged, UnsettledReleaseKey,
};

/// `staying` has the slots that the leader's view leaves to this shard once its splits have ended.
pub fn mark(cx: &mut Context, staying: Sealed<SlotRange>, rerun: Rerun) -> Result<(), Halt> {
    let staying = staying.open().ok_or(Halt::Void("a damaged range of slots"))?;
    let (layout, roots) = (cx.layout().clone(), cx.entry.shape.shards);
    // The directory may have lost a split that this log has.
    let moving = cx.tables.get(&SplittingKey)?;
    let moving = moving.filter(|it| !matches!(it.phase, Phase::Forking(_))).map(|it| it.moving);
    // A leader that was cut off may have seen the split in its view, and released the slots in a salvage.
    let salvaged = cx.tables.get(&UnsettledReleaseKey)?.map(|it| it.owned_before);
    let has_moved = |PendingSend { from, purpose, .. }: &PendingSend| {
        let is_in = |slots: SlotRange| slots.holds(from, roots);
        can_be_parked(*purpose)
            && match layout.owns(from) {
                true => !is_in(staying) || moving.is_some_and(is_in),
                false => salvaged.is_some_and(is_in),
            }
    };
    for Unacknowledged { batch, .. } in cx.tables.all_applied::<BatchKey>()? {
        let mut content = Vec::new();
        for send in batch.sends() {
            let (id, send) = send.map_err(|it| Damaged(format!("a stored batch: {it}")))?;
            let (is_disowned, mut send) = (is_disowned(&send) || has_moved(&send), unmarked(send));
            let may_be_stale = can_be_parked(send.purpose) && id.stream.to != id.stream.from;
            rerun.with_staleness(may_be_stale && !is_disowned).mark(&mut send.cause);
            if is_disowned {
                send.cause = send.cause.map(|it| format!("{}{it}", SendRef::DISOWNED).into());
            }
            codec::encode_into(&(id.position - batch.first, send), &mut content);
        }
        if !content.is_empty() {
            let mut slot = cx.tables.open(&BatchKey { to: batch.stream.to, first: batch.first })?;
            slot.row.as_mut().expect("it was just read").batch.content =
                Content::Sends(content.into());
            cx.tables.save(&slot);
        }
    }
    Ok(())
}

/// The steps of atomic calls and the calls about effects have checks of their own.
fn can_be_parked(purpose: Purpose) -> bool {
    purpose.is_from_handler() || purpose == Purpose::Bounce
}

/// Whether this stream has come to positions that the receiver had taken from another leader of its shard.
///
/// If a log that was merely behind has a batch, so had every later leader, and the receiver has taken
/// it before any of theirs. So this stream's leader had been replaced, and none of these sends was confirmed.
pub(super) fn follows_lost_sends(cx: &mut Context, stream: StreamId) -> Result<bool, Damaged> {
    let Losses(losses) = cx.tables.get(&LossesKey(stream.from))?.unwrap_or_default();
    Ok(losses.iter().any(|it| it.side == Side::Sender && it.found_at.stream == stream))
}

pub(super) fn is_disowned(send: &PendingSend) -> bool {
    send.cause.as_ref().is_some_and(|it| it.starts_with(SendRef::DISOWNED))
}

pub(super) fn unmarked(mut send: PendingSend) -> PendingSend {
    if let Some(rest) = send.cause.as_deref().and_then(|it| it.strip_prefix(SendRef::DISOWNED)) {
        send.cause = (!rest.is_empty()).then(|| rest.into());
    }
    send
}
