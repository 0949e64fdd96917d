//! The parent's side of a split.

use bytes::Bytes;
use twinrun_proto::ShardId;
use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::limits::BATCH_BYTES;
use twinrun_proto::slots::{Cancellation, SlotRange, Split};

use super::{
    Attempt, CancellationKey, Control, Home, Layout, Listed, Phase, Splitting, SplittingKey, Step,
};
use crate::Sum;
use crate::apply::{Applying, Halt, ensure};

/// A message of rows is closed at this size.
const SHIPMENT_BYTES: usize = BATCH_BYTES / 4;

impl Applying<'_> {
    pub fn split_step(&mut self, step: Step) -> Result<(), Halt> {
        if self.layout.owned.is_none() {
            return self.clearing_step(step);
        }
        let mut slot = self.tables.open(&SplittingKey)?;
        let phase = slot.row.as_mut().map(|splitting| &mut splitting.phase);
        match (step, phase) {
            (Step::Routes(routes), _) => {
                let routes = routes.open().ok_or(Halt::Void("a damaged slot map"))?;
                if routes.count() > self.layout.routes.count() && self.layout.owned.is_some() {
                    // If the lost split was its own, the child already serves those slots.
                    slot.row = None;
                    self.set_layout(Layout { owned: routes.range_of(self.shard), routes })?;
                }
            }
            (Step::Begin(split), None | Some(Phase::Pruning)) => {
                slot.row = Some(self.begin(split.open().ok_or(Halt::Void("a damaged split"))?)?);
            }
            (Step::Claim(split, attempt), phase)
                if phase.as_deref().is_none_or(Phase::may_claim) =>
            {
                let splitting = self.begin(split.open().ok_or(Halt::Void("a damaged split"))?)?;
                self.tell(splitting.child, &Control::Claim(attempt))?;
                slot.row = Some(Splitting { phase: Phase::Claiming(attempt), ..splitting });
            }
            (Step::Cancel(cancellation), phase) => {
                let cancellation =
                    cancellation.open().ok_or(Halt::Void("a damaged cancellation"))?;
                self.cancel_split(cancellation, phase)?;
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
                self.start_rerouting(slot.row.as_mut().expect("it has a phase"))?;
            }
            (Step::Release, Some(phase)) if *phase == Phase::Rerouting { awaited: [].into() } => {
                *phase = self.release()?;
            }
            (Step::Prune(rows), Some(Phase::Pruning)) => self.prune(rows)?,
            (Step::EndPruning, Some(Phase::Pruning)) => slot.row = None,
            _ => return Err(Halt::Void("a step of a split out of turn")),
        }
        self.tables.save(&slot);
        Ok(())
    }

    pub(super) fn note_claimed(&mut self, attempt: Attempt) -> Result<(), Damaged> {
        let mut slot = self.tables.open(&SplittingKey)?;
        if let Some(splitting) = slot.row.as_mut().filter(|it| it.phase == Phase::Claiming(attempt))
        {
            splitting.phase = Phase::Claimed(attempt);
            self.tables.save(&slot);
        }
        Ok(())
    }

    pub(super) fn note_rerouted(&mut self, from: ShardId) -> Result<(), Damaged> {
        let mut slot = self.tables.open(&SplittingKey)?;
        if let Some(Splitting { phase: Phase::Rerouting { awaited }, .. }) = &mut slot.row {
            awaited.remove(&from);
            self.tables.save(&slot);
        }
        Ok(())
    }

    /// Runs when the entry has written every row that can move, so that the child gets the entry's
    /// changes before it hears that it may adopt.
    pub(crate) fn finish_splitting(&mut self) -> Result<(), Damaged> {
        let mut slot = self.tables.open(&SplittingKey)?;
        let Some(Splitting { child, moving, phase }) = &mut slot.row else { return Ok(()) };
        if phase.ships_changes() {
            self.ship_changes(*child, *moving)?;
        }
        let next = match &*phase {
            Phase::Draining { ends } if self.are_acknowledged(ends)? => {
                let routes = self.layout.routes.clone();
                self.tell(*child, &Control::Adopt(routes))?;
                Some(Phase::Adopting { end: self.unacknowledged(*child)?.end })
            }
            // After a cancellation, this prunes what the split before may have left.
            Phase::Adopting { end } | Phase::Cancelling { end }
                if self.are_acknowledged(&[(*child, *end)])? =>
            {
                Some(Phase::Pruning)
            }
            _ => None,
        };
        if let Some(next) = next {
            *phase = next;
            self.tables.save(&slot);
        }
        self.finish_sending();
        Ok(())
    }

    fn begin(&mut self, Split { parent, child, offset }: Split) -> Result<Splitting, Halt> {
        let Layout { routes, owned } = &*self.layout;
        ensure(parent == self.shard && child.0 == routes.count(), "another split than the next")?;
        let halves = owned.and_then(|owned| owned.split_at(offset));
        let (_, moving) = halves.ok_or(Halt::Void("a split outside the shard's slots"))?;
        Ok(Splitting { child, moving, phase: Phase::Copying { listed: Sum::default() } })
    }

    fn cancel_split(
        &mut self,
        cancellation: Cancellation,
        phase: Option<&mut Phase>,
    ) -> Result<(), Halt> {
        let Cancellation { split: Split { parent, child, .. }, history, view_version } =
            cancellation;
        ensure(parent == self.shard, "the cancellation of another shard's split")?;
        let last = self.tables.open(&CancellationKey)?;
        let is_repeat = last.row.is_some_and(|last| last.covers(history, view_version));
        if is_repeat || child != self.layout.routes.next_shard() {
            return Ok(());
        }
        self.tables.replace(&last, Some(&cancellation));
        if let Some(phase) = phase.filter(|phase| phase.is_before_handover()) {
            self.tell(child, &Control::Disown)?;
            *phase = Phase::Cancelling { end: self.unacknowledged(child)?.end };
        }
        Ok(())
    }

    /// The parent reroutes first. From then on it no longer reports on sends to the moving slots,
    /// some of which will wait in the child's queue without its knowing.
    fn start_rerouting(&mut self, splitting: &mut Splitting) -> Result<(), Damaged> {
        let mut routes = self.layout.routes.clone();
        let awaited = routes.shards().collect();
        routes.split(self.shard, splitting.moving.first);
        self.reroute(routes.clone())?;
        for &shard in &awaited {
            self.tell(shard, &Control::Reroute(routes.clone()))?;
        }
        splitting.phase = Phase::Rerouting { awaited };
        Ok(())
    }

    fn release(&mut self) -> Result<Phase, Damaged> {
        // The latest commits of moving entities are in the open page, which stays here.
        self.history.close_page(self.tables)?;
        let routes = self.layout.routes.clone();
        let ends = routes.shards().map(|to| Ok((to, self.unacknowledged(to)?.end)));
        let ends = ends.collect::<Result<_, Damaged>>()?;
        self.set_layout(Layout { owned: routes.range_of(self.shard), routes })?;
        Ok(Phase::Draining { ends })
    }

    fn are_acknowledged(&mut self, ends: &[(ShardId, u64)]) -> Result<bool, Damaged> {
        for &(to, end) in ends {
            if self.unacknowledged(to)?.start < end {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Sends the child the present value of each of its rows that this entry has changed or listed.
    fn ship_changes(&mut self, child: ShardId, moving: SlotRange) -> Result<(), Damaged> {
        let mut keys = std::mem::take(&mut self.listed);
        keys.extend(self.tables.overlay.changed_by_last_entry());
        let (mut rows, mut bytes, roots) = (Vec::new(), 0, self.shape.shards);
        for (table, key) in keys {
            let value = self.tables.get_raw(table, &key)?;
            if Home::of(table, &key, value.as_deref(), roots)?.goes_with(moving) {
                bytes += key.len() + value.as_ref().map_or(0, Bytes::len);
                rows.push((table, key, value));
            }
            if bytes >= SHIPMENT_BYTES {
                self.tell(child, &Control::Rows(std::mem::take(&mut rows)))?;
                bytes = 0;
            }
        }
        if rows.is_empty() { Ok(()) } else { self.tell(child, &Control::Rows(rows)) }
    }

    fn prune(&mut self, rows: Vec<(Table, Bytes)>) -> Result<(), Damaged> {
        let owned = self.layout.owned;
        for (table, key) in rows {
            let value = self.tables.get_raw(table, &key)?;
            let home = Home::of(table, &key, value.as_deref(), self.shape.shards)?;
            if owned.is_some_and(|owned| home.has_left(owned)) {
                self.tables.put_raw(table, &key, None)?;
            }
        }
        Ok(())
    }
}
