//! The parent's side of a split.

use bytes::Bytes;
use twinrun_proto::ShardId;
use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::limits::BATCH_BYTES;
use twinrun_proto::slots::{Cancellation, SlotRange, Split};

use super::control::{Control, reroute};
use crate::context::{Context, Halt, ensure};
use crate::entry::split::{Listed, Step};
use crate::history;
use crate::rows::{Attempt, CancellationKey, Home, Layout, Phase, Splitting, SplittingKey};
use crate::sends::Outbox;
use crate::sum::Sum;

/// A message of rows is closed at this size.
const SHIPMENT_BYTES: usize = BATCH_BYTES / 4;

#[derive(Default)]
pub struct Parent {
    /// The last entry found no split under way, which spares the next one a lookup.
    is_idle: bool,
    /// The rows that this entry has listed.
    listed: Vec<(Table, Bytes)>,
}

impl Parent {
    pub fn step(
        &mut self,
        cx: &mut Context,
        outbox: &mut Outbox,
        history: &mut history::Writer,
        step: Step,
    ) -> Result<(), Halt> {
        self.is_idle = false;
        let mut slot = cx.tables.open(&SplittingKey)?;
        let phase = slot.row.as_mut().map(|splitting| &mut splitting.phase);
        match (step, phase) {
            (Step::Routes(routes), _) => {
                let routes = routes.open().ok_or(Halt::Void("a damaged slot map"))?;
                if routes.count() > cx.layout().routes.count() && cx.layout().owned.is_some() {
                    // If the lost split was its own, the child already serves those slots.
                    slot.row = None;
                    cx.set_layout(Layout { owned: routes.range_of(cx.entry.shard), routes })?;
                }
            }
            (Step::Begin(split), None | Some(Phase::Pruning)) => {
                slot.row = Some(begin(cx, split.open().ok_or(Halt::Void("a damaged split"))?)?);
            }
            (Step::Claim(split, attempt), phase)
                if phase.as_deref().is_none_or(Phase::may_claim) =>
            {
                let splitting = begin(cx, split.open().ok_or(Halt::Void("a damaged split"))?)?;
                Control::Claim(attempt).send(cx, outbox, splitting.child)?;
                slot.row = Some(Splitting { phase: Phase::Claiming(attempt), ..splitting });
            }
            (Step::Cancel(cancellation), phase) => {
                let cancellation =
                    cancellation.open().ok_or(Halt::Void("a damaged cancellation"))?;
                cancel_split(cx, outbox, cancellation, phase)?;
            }
            (Step::StartList, Some(phase @ (Phase::Claimed(_) | Phase::Copying { .. }))) => {
                *phase = Phase::Copying { listed: Sum::default() };
            }
            (Step::List(rows), Some(Phase::Copying { listed })) => {
                for Listed { table, key, value } in rows {
                    listed.add_sealed(table, &key, value);
                    self.listed.push((table, key));
                }
            }
            (Step::EndList(sum), Some(Phase::Copying { listed })) => {
                ensure(sum == *listed, "a split's list does not add up to its store")?;
                start_rerouting(cx, outbox, slot.row.as_mut().expect("it has a phase"))?;
            }
            (Step::Release, Some(phase)) if *phase == Phase::Rerouting { awaited: [].into() } => {
                *phase = release(cx, outbox, history)?;
            }
            (Step::Prune(rows), Some(Phase::Pruning)) => prune(cx, rows)?,
            (Step::EndPruning, Some(Phase::Pruning)) => slot.row = None,
            _ => return Err(Halt::Void("a step of a split out of turn")),
        }
        cx.tables.save(&slot);
        Ok(())
    }

    /// Runs when the entry has written every row that can move, so that the child gets the entry's
    /// changes before it hears that it may adopt.
    pub fn finish_entry(&mut self, cx: &mut Context, outbox: &mut Outbox) -> Result<(), Damaged> {
        if self.is_idle {
            return Ok(());
        }
        let listed = std::mem::take(&mut self.listed);
        let mut slot = cx.tables.open(&SplittingKey)?;
        self.is_idle = slot.row.is_none();
        let Some(Splitting { child, moving, phase }) = &mut slot.row else { return Ok(()) };
        if phase.ships_changes() {
            ship_changes(cx, outbox, listed, *child, *moving)?;
        }
        let next = match &*phase {
            Phase::Draining { ends } if are_acknowledged(cx, outbox, ends)? => {
                let routes = cx.layout().routes.clone();
                Control::Adopt(routes).send(cx, outbox, *child)?;
                Some(Phase::Adopting { end: outbox.unacknowledged(cx, *child)?.end })
            }
            // After a cancellation, this prunes what the split before may have left.
            Phase::Adopting { end } | Phase::Cancelling { end }
                if are_acknowledged(cx, outbox, &[(*child, *end)])? =>
            {
                Some(Phase::Pruning)
            }
            _ => None,
        };
        if let Some(next) = next {
            *phase = next;
            cx.tables.save(&slot);
        }
        outbox.flush(cx);
        Ok(())
    }
}

pub(super) fn note_claimed(cx: &mut Context, attempt: Attempt) -> Result<(), Damaged> {
    let mut slot = cx.tables.open(&SplittingKey)?;
    if let Some(splitting) = slot.row.as_mut().filter(|it| it.phase == Phase::Claiming(attempt)) {
        splitting.phase = Phase::Claimed(attempt);
        cx.tables.save(&slot);
    }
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

fn begin(cx: &Context, Split { parent, child, offset }: Split) -> Result<Splitting, Halt> {
    let Layout { routes, owned } = cx.layout();
    ensure(parent == cx.entry.shard && child.0 == routes.count(), "another split than the next")?;
    let halves = owned.and_then(|owned| owned.split_at(offset));
    let (_, moving) = halves.ok_or(Halt::Void("a split outside the shard's slots"))?;
    Ok(Splitting { child, moving, phase: Phase::Copying { listed: Sum::default() } })
}

fn cancel_split(
    cx: &mut Context,
    outbox: &mut Outbox,
    cancellation: Cancellation,
    phase: Option<&mut Phase>,
) -> Result<(), Halt> {
    let Cancellation { split: Split { parent, child, .. }, history, view_version } = cancellation;
    ensure(parent == cx.entry.shard, "the cancellation of another shard's split")?;
    let last = cx.tables.open(&CancellationKey)?;
    let is_repeat = last.row.is_some_and(|last| last.covers(history, view_version));
    if is_repeat || child != cx.layout().routes.next_shard() {
        return Ok(());
    }
    cx.tables.replace(&last, Some(&cancellation));
    if let Some(phase) = phase.filter(|phase| phase.is_before_handover()) {
        Control::Disown.send(cx, outbox, child)?;
        *phase = Phase::Cancelling { end: outbox.unacknowledged(cx, child)?.end };
    }
    Ok(())
}

/// The parent reroutes first. From then on it no longer reports on sends to the moving slots,
/// some of which will wait in the child's queue without its knowing.
fn start_rerouting(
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

fn release(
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

fn are_acknowledged(
    cx: &mut Context,
    outbox: &Outbox,
    ends: &[(ShardId, u64)],
) -> Result<bool, Damaged> {
    for &(to, end) in ends {
        if outbox.unacknowledged(cx, to)?.start < end {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Sends the child the present value of each of its rows that this entry has changed or listed.
fn ship_changes(
    cx: &mut Context,
    outbox: &mut Outbox,
    mut keys: Vec<(Table, Bytes)>,
    child: ShardId,
    moving: SlotRange,
) -> Result<(), Damaged> {
    keys.extend(cx.tables.changed_by_last_entry());
    let (mut rows, mut bytes, roots) = (Vec::new(), 0, cx.entry.shape.shards);
    for (table, key) in keys {
        let value = cx.tables.get_raw(table, &key)?;
        if Home::of(table, &key, value.as_deref(), roots)?.goes_with(moving) {
            bytes += key.len() + value.as_ref().map_or(0, Bytes::len);
            rows.push((table, key, value));
        }
        if bytes >= SHIPMENT_BYTES {
            Control::Rows(std::mem::take(&mut rows)).send(cx, outbox, child)?;
            bytes = 0;
        }
    }
    if rows.is_empty() { Ok(()) } else { Control::Rows(rows).send(cx, outbox, child) }
}

fn prune(cx: &mut Context, rows: Vec<(Table, Bytes)>) -> Result<(), Damaged> {
    let owned = cx.layout().owned;
    for (table, key) in rows {
        let value = cx.tables.get_raw(table, &key)?;
        let home = Home::of(table, &key, value.as_deref(), cx.entry.shape.shards)?;
        if owned.is_some_and(|owned| home.has_left(owned)) {
            cx.tables.put_raw(table, &key, None)?;
        }
    }
    Ok(())
}
