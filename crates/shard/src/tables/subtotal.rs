//! The part of a shard's sum that its states, its book and its ordered table make up.
//!
//! Two replicas agree on the sum of all rows, so a pass over them all shows whether one is lost or stale.
//! But idempotency keys and history are far larger than what a census or an export reads. So each
//! replica also adds up what it changes in the other tables, from the very digests that go into the
//! agreed sum. It needs one pass to learn what that *change* started from, which is the *base*.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use twinrun_proto::disk::{Damaged, Row, RowFn, Table, Task};
use twinrun_proto::slots::SlotRange;

use super::Tables;
use crate::rows::KeptKey;
use crate::sum::{Sum, key_seal, row_digest};

const COVERED: [Table; 3] = [Table::State, Table::Metadata, Table::Ordered];
const UNPOISONED: &str = "nothing panics while it adds up rows";

pub(super) struct Subtotal {
    /// Since the store was opened, as the overlay shows it.
    change: Sum,
    /// What that was before each entry that is in the overlay, with the entry's index.
    before: VecDeque<(u64, Sum)>,
    /// A split takes rows of all tables out of the sum at once, so it holds only while these slots are kept.
    base: Option<(Option<SlotRange>, Arc<Mutex<Base>>)>,
}

enum Base {
    Known(Result<u64, Damaged>),
    /// It is this number, less the sum of the other tables.
    Awaited(u64, Box<dyn Task<u64>>),
}

/// A base that a pass over all rows finds on its way, which spares the first export a pass of its own.
#[derive(Clone, Copy)]
pub struct FoundBase {
    kept: Option<SlotRange>,
    sum: Sum,
}

impl Subtotal {
    /// For a store whose rows have this sum.
    pub fn new(sum: Sum) -> Self {
        let base = (sum == Sum::default()).then(|| (None, Base::Known(Ok(0)).shared()));
        Self { change: Sum::default(), before: VecDeque::new(), base }
    }

    #[inline]
    pub fn replace(&mut self, table: Table, old: u64, new: u64) {
        if COVERED.contains(&table) {
            self.change.replace(old, new);
        }
    }

    pub fn begin_entry(&mut self, index: u64) {
        self.before.push_back((index, self.change));
    }

    pub fn store_through(&mut self, index: u64) {
        while self.before.pop_front_if(|(entry, _)| *entry <= index).is_some() {}
    }

    pub fn roll_back(&mut self, index: u64) {
        while let Some((_, before)) = self.before.pop_back_if(|(entry, _)| *entry > index) {
            self.change = before;
        }
    }

    fn stored_change(&self) -> u64 {
        self.before.front().map_or(self.change, |(_, before)| *before).0
    }
}

impl Base {
    fn shared(self) -> Arc<Mutex<Self>> {
        Arc::new(Mutex::new(self))
    }

    fn poll(&mut self) -> Result<Option<u64>, Damaged> {
        if let Self::Awaited(whole, others) = self
            && let Some(others) = others.poll().transpose()
        {
            *self = Self::Known(others.map(|others| whole.wrapping_sub(others)));
        }
        let Self::Known(base) = self else { return Ok(None) };
        base.clone().map(Some)
    }
}

impl FoundBase {
    pub fn add_rows(&mut self, rows: &[Row]) {
        let covered = rows.iter().filter(|row| COVERED.contains(&row.table));
        covered.for_each(|row| self.sum.add_rows(std::slice::from_ref(row)));
    }
}

impl Tables {
    /// Has `gather` see each agreed row of those tables, in the background. The task gives what was
    /// gathered only if those are the rows that two replicas have agreed on.
    pub(crate) fn gather_checked<T: Default + Send + 'static>(
        &mut self,
        gather: impl Fn(&mut T, Table, &[u8], &[u8]) + Send + Sync + 'static,
    ) -> Result<Box<dyn Task<T>>, Damaged> {
        let (base, gathered) = (self.base()?, Arc::<Mutex<T>>::default());
        let shared = gathered.clone();
        let visit: RowFn<()> = Arc::new(move |table, key, row| {
            gather(&mut shared.lock().expect(UNPOISONED), table, key, row)
        });
        let (sum, change) = (self.sum_of(&COVERED, visit)?, self.subtotal.stored_change());
        Ok(Box::new(CheckedPass { base, change, sum, gathered }))
    }

    /// For a pass over all rows that starts now.
    pub fn look_for_base(&mut self) -> Result<FoundBase, Damaged> {
        let sum = Sum(self.subtotal.stored_change().wrapping_neg());
        Ok(FoundBase { kept: self.get_agreed(&KeptKey)?, sum })
    }

    /// The rows of that pass must have had the agreed sum.
    pub fn learn_base(&mut self, FoundBase { kept, sum }: FoundBase) -> Result<(), Damaged> {
        if kept == self.get_agreed(&KeptKey)? {
            let earlier = self.subtotal.base.replace((kept, Base::Known(Ok(sum.0)).shared()));
            debug_assert!(earlier.is_none_or(|(of, base)| {
                let base = base.lock().expect(UNPOISONED);
                of != kept || !matches!(*base, Base::Known(Ok(base)) if base != sum.0)
            }));
        }
        Ok(())
    }

    fn base(&mut self) -> Result<Arc<Mutex<Base>>, Damaged> {
        let kept = self.get_agreed(&KeptKey)?;
        if let Some((_, base)) = self.subtotal.base.as_ref().filter(|(of, _)| *of == kept) {
            return Ok(base.clone());
        }
        let others = Vec::from_iter(Table::AGREED.into_iter().filter(|it| !COVERED.contains(it)));
        let others = self.sum_of(&others, Arc::new(|_, _, _| {}))?;
        let whole = self.stored_sum.0.wrapping_sub(self.subtotal.stored_change());
        Ok(self.subtotal.base.insert((kept, Base::Awaited(whole, others).shared())).1.clone())
    }

    fn sum_of(
        &mut self,
        tables: &[Table],
        visit: RowFn<()>,
    ) -> Result<Box<dyn Task<u64>>, Damaged> {
        let is_left_out = self.is_left_out()?;
        let digest: RowFn<u64> = Arc::new(move |table, key, row| {
            let row = Some(row).filter(|row| !is_left_out(table, key, row));
            row_digest(key_seal(table, key), row.inspect(|row| visit(table, key, row)))
        });
        Ok(self.store.add_up(tables, digest))
    }
}

struct CheckedPass<T> {
    base: Arc<Mutex<Base>>,
    change: u64,
    sum: Box<dyn Task<u64>>,
    gathered: Arc<Mutex<T>>,
}

impl<T: Default + Send> Task<T> for CheckedPass<T> {
    fn poll(&mut self) -> Result<Option<T>, Damaged> {
        let Some(base) = self.base.lock().expect(UNPOISONED).poll()? else { return Ok(None) };
        let Some(found) = self.sum.poll()? else { return Ok(None) };
        if found != base.wrapping_add(self.change) {
            return Err(Damaged("its rows are not those that two replicas agreed on".into()));
        }
        Ok(Some(std::mem::take(&mut self.gathered.lock().expect(UNPOISONED))))
    }
}
