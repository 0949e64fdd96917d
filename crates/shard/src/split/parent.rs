//! The parent's side of a split.

use bytes::Bytes;
use twinrun_proto::ShardId;
use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::slots::{Cancellation, Split};
use twinrun_proto::version::Version;

use super::handover::{release, start_rerouting};
use super::transfer::ship;
use super::{copy, fork, salvage, shed};
use crate::context::{Context, Halt, ensure};
use crate::effects::Effects;
use crate::entry::split::Step;
use crate::history;
use crate::rows::{
    CancellationKey, CharterKey, ForkId, Layout, ParentsEnds, Phase, Splitting, SplittingKey,
};
use crate::sends::{Control, Outbox, torn};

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
                    // The number of its child has gone to a split that has finished.
                    fork::abandon(cx, outbox, &mut slot.row)?;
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
                cancel_split(cx, outbox, cancellation, &mut slot.row)?;
            }
            (Step::Reroute, Some(Phase::CatchingUp)) => {
                start_rerouting(cx, outbox, slot.row.as_mut().expect("it has a phase"))?;
            }
            (Step::Release, Some(phase)) if *phase == Phase::Rerouting { awaited: [].into() } => {
                Effects { cx, outbox }.prepare_for_handover()?;
                *phase = release(cx, outbox, history)?;
            }
            (Step::End, Some(Phase::Adopted)) => slot.row = None,
            (Step::End, _) if cx.entry.version >= Version::FORKED_SPLITS => {}
            (Step::Nothing | Step::Reroute, _) => {}
            // A list may name a row that is being shed, which only some replicas could then read.
            (Step::Shed(_), Some(phase)) if phase.is_copying() => {}
            (Step::Shed(reports), _) => self.store_work.sheds |= shed::shed(cx, reports)?,
            (step, _) => copy::parents_step(cx, outbox, step, &mut slot.row, &mut self.listed)?,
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
        let mut keys = std::mem::take(&mut self.listed);
        let mut slot = cx.tables.open(&SplittingKey)?;
        self.is_idle = slot.row.is_none();
        let Some(Splitting { child, moving, phase }) = &mut slot.row else { return Ok(()) };
        if phase.ships_changes() {
            keys.extend(cx.tables.changed_by_last_entry());
            ship(cx, outbox, keys, *child, *moving)?;
        }
        let next = match &*phase {
            Phase::Draining { ends } if are_acknowledged(cx, outbox, ends)? => {
                let routes = cx.layout().routes.clone();
                if cx.entry.version >= Version::COUNTED_TORN_SENDS {
                    let are_counted = torn::are_counted(cx);
                    let others = ends.iter().filter(|(peer, _)| are_counted && peer != child);
                    let ends = others.map(|&(peer, sent)| torn::ends(cx, peer, sent));
                    let streams = ends.collect::<Result<_, _>>()?;
                    let ends = ParentsEnds { streams, feed: history::terms::until_now(cx.tables)? };
                    Control::StreamsEnded(cx.entry.shard, ends).send(cx, outbox, *child)?;
                    salvage::pass_on_ends_of_ancestors(cx, outbox, *child)?;
                }
                Control::Adopt(routes).send(cx, outbox, *child)?;
                Some(Phase::Adopting { end: outbox.unacknowledged(cx, *child)?.end })
            }
            Phase::Adopting { end } | Phase::Cancelling { end }
                if are_acknowledged(cx, outbox, &[(*child, *end)])? =>
            {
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

fn cancel_split(
    cx: &mut Context,
    outbox: &mut Outbox,
    cancellation: Cancellation,
    splitting: &mut Option<Splitting>,
) -> Result<(), Halt> {
    let Cancellation { split: Split { parent, child, .. }, history, view_version } = cancellation;
    ensure(parent == cx.entry.shard, "the cancellation of another shard's split")?;
    let last = cx.tables.open(&CancellationKey)?;
    let is_repeat = last.row.is_some_and(|last| last.covers(history, view_version));
    let has_charter = cx.tables.get(&CharterKey)?.is_some_and(|charter| charter.child == child);
    if is_repeat || has_charter || child != cx.layout().routes.next_shard() {
        return Ok(());
    }
    cx.tables.replace(&last, Some(&cancellation));
    fork::abandon(cx, outbox, splitting)?;
    if let Some(Splitting { phase, .. }) = splitting.as_mut().filter(|it| it.phase.is_copying()) {
        Control::Disown.send(cx, outbox, child)?;
        *phase = Phase::Cancelling { end: outbox.unacknowledged(cx, child)?.end };
    }
    Ok(())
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
