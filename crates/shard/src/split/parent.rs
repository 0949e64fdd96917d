//! The parent's side of a split.

use bytes::Bytes;
use twinrun_proto::ShardId;
use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::slots::Split;

use super::control::{Control, Shipments, reroute};
use super::{fork, salvage, shed};
use crate::context::{Context, Halt, ensure};
use crate::entry::split::{Listed, Step};
use crate::history;
use crate::rows::{ForkId, Layout, Phase, RowOwner, Splitting, SplittingKey};
use crate::sends::Outbox;
use crate::sum::Sum;

#[derive(Default)]
pub struct Parent {
    /// The last entry found no split under way, which spares the next one a lookup.
    is_idle: bool,
    /// The rows that this entry has listed.
    listed: Vec<(Table, Bytes)>,
    /// Of this entry.
    pub store_work: StoreWork,
}

/// What a replica must do with its store when it stores an entry, besides writing rows.
#[derive(Clone, Copy, Default)]
pub struct StoreWork {
    /// Before the entry's rows: a fork for this child.
    pub fork: Option<(ShardId, ForkId)>,
    /// After them.
    pub sheds: bool,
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
                    // In an entry of protocol 4, the lost split may have been its own.
                    slot.row = None;
                    cx.set_layout(Layout { owned: routes.range_of(cx.entry.shard), routes })?;
                }
            }
            (Step::Fork(order), _) => {
                let order = order.open().ok_or(Halt::Void("a damaged split"))?;
                if let Some(fork) = fork::begin(cx, outbox, order, &mut slot.row)? {
                    self.store_work.fork = Some((order.split.child, fork));
                }
            }
            (Step::Charter(reports), _) => fork::grant_charter(cx, outbox, reports, &mut slot.row)?,
            (Step::Salvage(step), _) => salvage::step(cx, outbox, history, step, &mut slot.row)?,
            (Step::RestateCharter, _) => fork::restate_charter(cx)?,
            (Step::Cancel(sealed), _) => {
                let cancellation = sealed.open().ok_or(Halt::Void("a damaged cancellation"))?;
                fork::cancel(cx, outbox, cancellation, &mut slot.row)?;
            }
            (Step::Reroute, Some(Phase::CatchingUp)) => {
                start_rerouting(cx, outbox, slot.row.as_mut().expect("it has a phase"))?;
            }
            (Step::Release, Some(phase)) if *phase == Phase::Rerouting { awaited: [].into() } => {
                *phase = release(cx, outbox, history)?;
            }
            (Step::End, Some(Phase::Adopted)) => slot.row = None,
            // A list may name a row that is being shed, which only some replicas could then read.
            (Step::Nothing | Step::Reroute, _) | (Step::Shed(_), Some(Phase::Copying { .. })) => {}
            (Step::Shed(reports), _) => self.store_work.sheds |= shed::shed(cx, reports)?,

            (Step::Begin(split), None | Some(Phase::Adopted)) => {
                let split = split.open().ok_or(Halt::Void("a damaged split"))?;
                let phase = Phase::Copying { listed: Sum::default() };
                slot.row = Some(Splitting::of(cx, split, phase)?);
            }
            (Step::StartList, Some(Phase::Copying { listed })) => *listed = Sum::default(),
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
            (Step::Prune(rows), Some(Phase::Adopted)) => prune(cx, rows)?,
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
            let mut shipments = Shipments::of(cx, &listed, *moving)?;
            for (table, key, value) in cx.tables.changed_by_last_entry() {
                shipments.add(table, key, value)?;
            }
            shipments.send(cx, outbox, *child)?;
        }
        let next = match &*phase {
            Phase::Draining { ends } if are_acknowledged(cx, outbox, ends)? => {
                let routes = cx.layout().routes.clone();
                Control::Adopt(routes).send(cx, outbox, *child)?;
                Some(Phase::Adopting { end: outbox.unacknowledged(cx, *child)?.end })
            }
            Phase::Adopting { end } if are_acknowledged(cx, outbox, &[(*child, *end)])? => {
                Some(Phase::Adopted)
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

pub(super) fn note_rerouted(cx: &mut Context, from: ShardId) -> Result<(), Damaged> {
    let mut slot = cx.tables.open(&SplittingKey)?;
    if let Some(Splitting { phase: Phase::Rerouting { awaited }, .. }) = &mut slot.row {
        awaited.remove(&from);
        cx.tables.save(&slot);
    }
    Ok(())
}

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

fn prune(cx: &mut Context, rows: Vec<(Table, Bytes)>) -> Result<(), Damaged> {
    let owned = cx.layout().owned;
    for (table, key) in rows {
        let value = cx.tables.get_raw(table, &key)?;
        let owner = RowOwner::of(table, &key, value.as_deref(), cx.entry.shape.shards)?;
        if owned.is_some_and(|owned| owner.has_left(owned)) {
            cx.tables.put_raw(table, &key, None)?;
        }
    }
    Ok(())
}
