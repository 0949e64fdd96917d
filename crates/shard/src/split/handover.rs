//! The parent's steps that move the slots, once the child has their rows.

use twinrun_proto::ShardId;
use twinrun_proto::disk::Damaged;
use twinrun_proto::slots::Split;

use super::transfer::reroute;
use crate::context::{Context, Halt, ensure};
use crate::history;
use crate::rows::{Layout, Phase, Splitting, SplittingKey};
use crate::sends::{Control, Outbox};

impl Splitting {
    pub(super) fn of(cx: &Context, split: Split, phase: Phase) -> Result<Self, Halt> {
        let (Split { parent, child, offset }, Layout { routes, owned }) = (split, cx.layout());
        let is_next = parent == cx.entry.shard && child == routes.next_shard();
        ensure(is_next, "another split than the next")?;
        let halves = owned.and_then(|owned| owned.split_at(offset));
        let (_, moving) = halves.ok_or(Halt::Void("a split outside the shard's slots"))?;
        Ok(Self { child, moving, phase })
    }
}

/// The parent reroutes first. From then on it no longer reports on sends to the moving slots,
/// some of which will wait in the child's queue without its knowing.
pub(super) fn start_rerouting(
    cx: &mut Context,
    outbox: &mut Outbox,
    splitting: &mut Splitting,
) -> Result<(), Damaged> {
    let mut routes = cx.layout().routes.clone();
    let awaited = routes.shards().collect();
    routes.split(cx.entry.shard, splitting.moving.first);
    reroute(cx, routes.clone())?;
    for &shard in &awaited {
        Control::Reroute(routes.clone()).send(cx, outbox, shard)?;
    }
    splitting.phase = Phase::Rerouting { awaited };
    Ok(())
}

pub(super) fn note_rerouted(cx: &mut Context, from: ShardId) -> Result<(), Damaged> {
    let mut slot = cx.tables.open(&SplittingKey)?;
    if let Some(Splitting { phase: Phase::Rerouting { awaited }, .. }) = &mut slot.row {
        awaited.remove(&from);
        cx.tables.save(&slot);
    }
    Ok(())
}

pub(super) fn release(
    cx: &mut Context,
    outbox: &Outbox,
    history: &mut history::Writer,
) -> Result<Phase, Damaged> {
    // The latest commits of moving entities are in the open page, which stays here.
    history.close_page(cx)?;
    let routes = cx.layout().routes.clone();
    let ends = routes.shards().map(|to| Ok((to, outbox.unacknowledged(cx, to)?.end)));
    let ends = ends.collect::<Result<_, Damaged>>()?;
    cx.set_layout(Layout { owned: routes.range_of(cx.entry.shard), routes })?;
    Ok(Phase::Draining { ends })
}
