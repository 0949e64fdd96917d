//! Lists entities by name. Every replica answers from its own [names](Table::Names), at the same place in the log.

use std::sync::Arc;

use bytes::Bytes;
use twinrun_proto::disk::{Damaged, Row, Table, Task};
use twinrun_proto::listing::{Names, NamesAsk, name_row};
use twinrun_proto::{Entity, Seal};

use crate::rows::{DelegationKey, LoanKey};
use crate::tables::{RangeFetch, Tables, after};

/// This bounds the time for which a page keeps its lane from payments.
const NAMES_PER_PAGE: usize = 2000;
/// A page is short only if its names are longer than this on average, or it meets many that are gone.
const FETCHED_BYTES_PER_NAME: usize = 128;

fn limit_of(ask: &NamesAsk) -> usize {
    (ask.limit as usize).clamp(1, NAMES_PER_PAGE)
}

impl Tables {
    /// Fetches the names for a page, or about `max_bytes` of them.
    pub fn fetch_names(&mut self, ask: &NamesAsk, max_bytes: usize) -> RangeFetch {
        let max_bytes = max_bytes.min((limit_of(ask) + 1) * FETCHED_BYTES_PER_NAME);
        self.fetch_ranges(Table::Names, vec![ask.keys()], max_bytes)
    }

    /// It looks at no name after `through`.
    pub(crate) fn names(
        &mut self,
        ask: &NamesAsk,
        through: Option<&Bytes>,
    ) -> Result<Names, Damaged> {
        let (mut keys, layout) = (ask.keys(), self.layout()?);
        through.inspect(|it| keys.end = after(it).min(keys.end.clone()));
        let is_asked = |key: &[u8]| keys.start <= key && key < keys.end;
        let rows = self.rows_within(Table::Names, &keys)?;
        let names = rows.keys().filter_map(|key| str::from_utf8(key).ok());
        let mut own = names.filter(|name| layout.owns_name(name));
        let stored = Vec::from_iter(own.by_ref().take(limit_of(ask)).map(Entity::decoded));
        // Whether any row follows `through` may differ between replicas, so it must make no difference.
        let last = match own.next() {
            Some(_) => stored.last().map(|it| it.as_str().into()),
            None => through.map(|it| String::from_utf8_lossy(it).into()),
        };

        let lent = self.all_applied::<LoanKey>()?.into_iter().map(|it| it.entity);
        let delegations = self.all_applied::<DelegationKey>()?.into_iter();
        let away = lent.chain(delegations.map(|it| it.request.subject.entity));
        let is_undecided = |entity: &Entity| {
            let name = entity.as_str().as_bytes();
            is_asked(name) && layout.owns(entity) && !rows.contains_key(name)
        };
        Ok(Names {
            stored,
            last,
            undecided: away.filter(is_undecided).collect(),
            owned: layout.owned,
        })
    }

    /// For a pass over all rows that starts now.
    pub fn check_names(&mut self) -> Result<NamesCheck, Damaged> {
        let is_left_out = self.is_left_out()?;
        let term = move |table, key: &[u8], row: &[u8]| {
            if is_left_out(table, key, row) { 0 } else { term_of(key, row) }
        };
        Ok(NamesCheck {
            task: Some(self.store.add_up(&[Table::Names], Arc::new(term))),
            unmatched: 0,
        })
    }
}

fn term_of(name: &[u8], row: &[u8]) -> u64 {
    Seal::of_pieces([name, row]).0
}

/// Compares a store's names with its states. No shard's sum covers them.
pub struct NamesCheck {
    /// It adds up the names, until it has ended.
    task: Option<Box<dyn Task<u64>>>,
    unmatched: u64,
}

impl NamesCheck {
    /// Whether it is ready for the rows.
    pub fn poll(&mut self) -> Result<bool, Damaged> {
        if let Some(task) = &mut self.task
            && let Some(sum) = task.poll()?
        {
            (self.task, self.unmatched) = (None, sum);
        }
        Ok(self.task.is_none())
    }

    pub fn add_rows(&mut self, rows: &[Row]) {
        for row in rows {
            if row.table == Table::State
                && let Some(name) = name_row(Some(&row.value))
            {
                self.unmatched = self.unmatched.wrapping_sub(term_of(&row.key, name));
            }
        }
    }

    /// Call this after the last rows.
    pub fn has_passed(&self) -> bool {
        self.unmatched == 0
    }
}
