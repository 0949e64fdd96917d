//! How each half of a split gets rid of the other's rows.
//!
//! Once the parent has drained its sends, no entry changes a row that its shard does not own. So
//! replicas can add those rows up at any later time and get the same sum. One logged step takes that
//! out of the shard's sum. From then on scans leave the rows out, and each store drops them when it
//! suits it.

use std::sync::Arc;

use twinrun_proto::disk::{Damaged, Row, RowFn, Scan, Table, Task};
use twinrun_proto::parcels::Parcels;
use twinrun_proto::slots::SlotRange;
use twinrun_proto::{NodeId, Sealed, Timestamp};

use crate::context::{Context, Halt, ensure};
use crate::entry::split::{ShedReport, Surplus};
use crate::rows::{Home, KeptKey, Layout, LayoutKey, Phase, SalvageKey, SplittingKey};
use crate::sum::{CheckedScan, Sum, key_seal, row_digest};
use crate::tables::Tables;

/// Returns whether it has shed any slots.
pub(super) fn shed(cx: &mut Context, reports: [Sealed<ShedReport>; 2]) -> Result<bool, Halt> {
    let [Some(one), Some(other)] = reports.map(Sealed::open) else {
        return Err(Halt::Void("a damaged sum of rows to shed"));
    };
    ensure(one.bears_out(&other), "a sum of rows to shed that two replicas do not bear out")?;
    let slot = cx.tables.open(&KeptKey)?;
    let is_salvaging = cx.tables.get(&SalvageKey)?.is_some_and(|it| it.is_under_way);
    if is_salvaging || Surplus::of(cx.layout(), slot.row) != Some(one.surplus) {
        return Ok(false);
    }
    cx.tables.replace(&slot, Some(&one.surplus.owned));
    cx.tables.sum.replace(one.sum.0, 0);
    Ok(true)
}

impl Surplus {
    pub(crate) fn of(layout: &Layout, kept: Option<SlotRange>) -> Option<Self> {
        let owned = layout.owned?;
        Some(Self { kept: kept.unwrap_or(SlotRange::whole(owned.root)), owned })
            .filter(|it| it.kept != it.owned)
    }
}

/// One replica's pass over the rows of a [`Surplus`].
pub struct SurplusSum {
    pub surplus: Surplus,
    task: Box<dyn Task<u64>>,
    sum: Option<Sum>,
}

impl SurplusSum {
    /// `None` until the pass has ended.
    pub fn report(&mut self, node: NodeId) -> Result<Option<ShedReport>, Damaged> {
        if self.sum.is_none() {
            self.sum = self.task.poll()?.map(Sum);
        }
        Ok(self.sum.map(|sum| ShedReport { node, surplus: self.surplus, sum }))
    }
}

impl Tables {
    /// The slots whose rows the store has yet to shed.
    pub fn surplus(&mut self) -> Result<Option<Surplus>, Damaged> {
        let Some(layout) = self.get_agreed(&LayoutKey)? else { return Ok(None) };
        Ok(Surplus::of(&layout, self.get_agreed(&KeptKey)?))
    }

    /// The same, once the store has every change to those rows. A parent that drains still writes rows
    /// for the sends of entities that it has released.
    pub fn settled_surplus(&mut self) -> Result<Option<Surplus>, Damaged> {
        let phase = self.get_agreed(&SplittingKey)?.map(|splitting| splitting.phase);
        let is_salvaging = self.get_agreed(&SalvageKey)?.is_some_and(|it| it.is_under_way);
        let is_draining = is_salvaging || matches!(phase, Some(Phase::Draining { .. }));
        Ok(self.surplus()?.filter(|_| !is_draining))
    }

    pub fn add_up(&mut self, surplus: Surplus) -> SurplusSum {
        let (Surplus { kept, owned }, roots) = (surplus, self.roots());
        let digest: RowFn<u64> = Arc::new(move |table, key, value| {
            let owner = owner(table, key, value, roots);
            let is_surplus = owner.has_left(owned) && !owner.has_left(kept);
            row_digest(key_seal(table, key), is_surplus.then_some(value))
        });
        let task = self.store.add_up(&Table::DIVIDED, digest);
        SurplusSum { surplus, task, sum: None }
    }

    /// Every agreed row. In place of its end, it fails unless they have added up to [`Tables::stored_sum`].
    /// Replicas can check the rows that their leader names, but not that it has missed none.
    pub fn scan(&mut self) -> Box<dyn Scan> {
        Box::new(CheckedScan::new(self.unchecked_scan(), self.stored_sum))
    }

    /// The same rows, for a reader that adds them up itself.
    pub fn unchecked_scan(&mut self) -> Box<dyn Scan> {
        let rows = self.store.scan();
        self.without_shed_rows(rows)
    }

    /// The same, of only these tables.
    pub fn unchecked_scan_of(&mut self, tables: &[Table]) -> Box<dyn Scan> {
        let rows = self.store.scan_picked(tables, Arc::new(|_, _, _| true));
        self.without_shed_rows(rows)
    }

    /// The same rows again, for a replica that is to have them.
    pub fn parcels(&mut self, parcel_bytes: usize) -> Result<Box<dyn Parcels>, Damaged> {
        let is_left_out = self.is_left_out()?;
        Ok(self.store.parcels(is_left_out, parcel_bytes))
    }

    pub(crate) fn without_shed_rows(&mut self, rows: Box<dyn Scan>) -> Box<dyn Scan> {
        let leave_out = |all, is_shed| Box::new(KeptRows { all, is_shed }) as _;
        self.left_out().fold(rows, leave_out)
    }

    /// See [`Store::begin_purge`](twinrun_proto::disk::Store::begin_purge). An erasure cannot reach the rows
    /// that scans leave out, so those go whole.
    pub fn begin_purge(&mut self, erased_at: Timestamp) -> Result<bool, Damaged> {
        let is_dropped = self.is_left_out()?;
        Ok(self.store.begin_purge(erased_at, is_dropped))
    }

    pub(crate) fn is_left_out(&mut self) -> Result<RowFn<bool>, Damaged> {
        let left_out = self.left_out().collect::<Result<Vec<_>, _>>()?;
        Ok(Arc::new(move |table, key, value| left_out.iter().any(|it| it(table, key, value))))
    }

    /// Each picks rows that the store may still have, although they are out of the shard's sum.
    fn left_out(&mut self) -> impl Iterator<Item = Result<RowFn<bool>, Damaged>> + use<> {
        [self.shed_rows(), self.dropped_rows(), self.dropped_history()]
            .into_iter()
            .filter_map(Result::transpose)
    }

    /// Tells the store which rows it may drop. One that cannot read that fails its next scan.
    pub(crate) fn let_store_shed(&mut self) {
        if let Ok(Some(is_shed)) = self.shed_rows() {
            self.store.shed(is_shed);
            self.divisible_bytes = 0;
        }
    }

    fn shed_rows(&mut self) -> Result<Option<RowFn<bool>>, Damaged> {
        let (Some(kept), roots) = (self.get_agreed(&KeptKey)?, self.roots()) else {
            return Ok(None);
        };
        Ok(Some(Arc::new(move |table, key, value| owner(table, key, value, roots).has_left(kept))))
    }
}

/// A malformed row is kept, so that the scrub finds it.
fn owner(table: Table, key: &[u8], value: &[u8], roots: u16) -> Home {
    // A name goes when its state does.
    let table = if table == Table::Names { Table::State } else { table };
    if !table.is_divided() {
        return Home::Both;
    }
    Home::of(table, key, Some(value), roots).unwrap_or(Home::Shard)
}

struct KeptRows {
    all: Box<dyn Scan>,
    is_shed: Result<RowFn<bool>, Damaged>,
}

impl Scan for KeptRows {
    fn next(&mut self, max_bytes: usize) -> Result<Option<Vec<Row>>, Damaged> {
        let is_shed = self.is_shed.as_ref().map_err(Clone::clone)?;
        let Some(mut rows) = self.all.next(max_bytes)? else { return Ok(None) };
        rows.retain(|row| !is_shed(row.table, &row.key, &row.value));
        Ok(Some(rows))
    }
}
