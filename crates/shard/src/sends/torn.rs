//! Lists the sends that both ends of a stream have lost, while a split's child has kept one half.
//!
//! No comparison of the two ends can show those. So a parent whose child has kept its rows lists one line for
//! all sends of that child's entities. It covers too much, and cannot miss.
//!
//! Entries of release 0.6 count them instead: a parent tells its child where its streams ended at the release,
//! and a salvage compares that with where the recovery has left each end.

use std::ops::Range;

use twinrun_proto::ShardId;
use twinrun_proto::disk::{Damaged, TERMS_PER_RECOVERY};
use twinrun_proto::stream::{Epoch, StreamId};
use twinrun_proto::version::Version;

use super::outbox::first_position;
use super::{Control, Outbox};
use crate::context::Context;
use crate::output::{Lost, Note};
use crate::rows::{
    CatchUpKey, InboundKey, Loss, LossesKey, LostRelease, RecoveredEnds, RecoveredEndsKey, Side,
    StreamEnds,
};

pub fn are_counted(cx: &Context) -> bool {
    cx.entry.version < Version::ONE_LINE_FOR_TORN_SENDS
}

/// `sent` is where the stream to the peer ends, or 0 if that has yet to begin.
pub fn ends(cx: &mut Context, peer: ShardId, sent: u64) -> Result<StreamEnds, Damaged> {
    let roots = cx.entry.shape.shards;
    let taken =
        cx.tables.get(&InboundKey(peer))?.map_or(first_position(peer, roots), |it| it.taken);
    Ok(StreamEnds { peer, sent: sent.max(first_position(cx.entry.shard, roots)), taken })
}

/// Comes before the recovered shard sends anything. `shards` is the leader's count, as the log may have
/// lost the latest splits.
pub fn note_recovery(cx: &mut Context, outbox: &Outbox, shards: u16) -> Result<(), Damaged> {
    if !are_counted(cx) {
        return Ok(());
    }
    let awaited = cx.tables.get(&CatchUpKey)?.map(|it| it.awaited).unwrap_or_default();
    for peer in (0..shards.max(cx.layout().routes.count())).map(ShardId) {
        // If the last recovery has yet to be answered, its ends are the earlier ones.
        if peer != cx.entry.shard && !awaited.contains(&peer) {
            let sent = outbox.unacknowledged(cx, peer)?.end;
            let row = RecoveredEnds { ends: ends(cx, peer, sent)?, peers_recoveries: None };
            let slot = cx.tables.open(&RecoveredEndsKey(peer))?;
            cx.tables.replace(&slot, Some(&row));
        }
    }
    Ok(())
}

/// The peer was recovered in this term, before it had heard of this shard's recovery.
pub(super) fn note_joint_recovery(
    cx: &mut Context,
    peer: ShardId,
    term: u64,
) -> Result<(), Damaged> {
    let mut slot = cx.tables.open(&RecoveredEndsKey(peer))?;
    slot.row.iter_mut().for_each(|it| it.peers_recoveries = Some(term / TERMS_PER_RECOVERY));
    cx.tables.save(&slot);
    Ok(())
}

pub fn list_for_kept_child(
    cx: &mut Context,
    outbox: &mut Outbox,
    lost: &LostRelease,
) -> Result<(), Damaged> {
    match are_counted(cx) {
        true => list_with_peers(cx, outbox, lost),
        false => list(cx, cx.entry.shard, 0..0, Side::Parent),
    }
}

/// The parent has lost both ends of its stream to itself, and only the other shards know whether they have
/// lost theirs.
fn list_with_peers(
    cx: &mut Context,
    outbox: &mut Outbox,
    lost: &LostRelease,
) -> Result<(), Damaged> {
    let (shard, mut own_end) = (cx.entry.shard, lost.own_acknowledged);
    for &StreamEnds { peer, sent, taken } in &lost.ends {
        if peer == shard {
            own_end = own_end.max(sent);
            continue;
        }
        let kept = match cx.tables.get(&RecoveredEndsKey(peer))? {
            Some(recovered) => recovered.ends,
            // Only the lost commits knew of that shard.
            None => {
                let first = |of| first_position(of, cx.entry.shape.shards);
                StreamEnds { peer, sent: first(shard), taken: first(peer) }
            }
        };
        let (recoveries, sent, taken) = (lost.recoveries, kept.sent..sent, kept.taken..taken);
        if !sent.is_empty() || !taken.is_empty() {
            Control::KeptByChild { recoveries, sent, taken }.send(cx, outbox, peer)?;
        }
    }
    list(cx, shard, lost.own_acknowledged..own_end, Side::Parent)
}

/// The positions are those that `parent` has sent and taken in commits which only its child still has.
pub fn list_if_lost_here_too(
    cx: &mut Context,
    outbox: &mut Outbox,
    (parent, recoveries): (ShardId, u64),
    (sent, taken): (Range<u64>, Range<u64>),
) -> Result<(), Damaged> {
    let recovered = cx.tables.get(&RecoveredEndsKey(parent))?;
    let is_joint = |it: &RecoveredEnds| it.peers_recoveries >= Some(recoveries);
    let Some(RecoveredEnds { ends, .. }) = recovered.filter(is_joint) else { return Ok(()) };
    let (sent, taken) =
        (sent.start.max(ends.taken)..sent.end, taken.start.max(ends.sent)..taken.end);
    if !taken.is_empty() {
        Control::LostHereToo(taken).send(cx, outbox, parent)?;
    }
    if sent.is_empty() { Ok(()) } else { list(cx, parent, sent, Side::BothBesideChildOf(parent)) }
}

/// For positions of the stream from that shard to this one.
pub fn list(
    cx: &mut Context,
    from: ShardId,
    positions: Range<u64>,
    side: Side,
) -> Result<(), Damaged> {
    let stream = StreamId { from, to: cx.entry.shard, epoch: Epoch(cx.entry.term) };
    let found_at = stream.at(cx.entry.index);
    keep_loss(cx, Loss { found_at, positions, side, is_listed: true, since: cx.entry.at })
}

pub(super) fn keep_loss(cx: &mut Context, loss: Loss) -> Result<(), Damaged> {
    cx.output.note(Note::Lost(Lost::Sends(loss.describe())));
    let mut slot = cx.tables.open(&LossesKey(loss.found_at.stream.from))?;
    slot.row.get_or_insert_default().0.push(loss);
    cx.tables.save(&slot);
    Ok(())
}
