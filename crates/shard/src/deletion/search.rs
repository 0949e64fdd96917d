//! A leader's pass over its rows, which finds those that have something of a deleted entity.

use std::collections::VecDeque;

use bytes::Bytes;
use twinrun_proto::Timestamp;
use twinrun_proto::disk::{Damaged, Row, Scan, Table};
use twinrun_proto::slots::SlotRange;

use super::due::Due;
use crate::entry::Erasure;
use crate::history::erased::whole_commits;
use crate::rows::{
    Deletion, DeletionKey, ErasedKey, IdRow, KeptKey, Key, OpenPageKey, PageId, Salvage,
    SalvageKey, SplittingKey,
};
use crate::split::Surplus;
use crate::tables::Tables;

/// These bound how long one step holds up the shard's thread.
const BYTES_PER_STEP: usize = 64 << 10;
const DELETIONS_PER_STEP: usize = 512;
const ROWS_PER_ITEM: usize = 16;

/// Each replica scans in an order of its own, so no other can go on with it. But it outlasts its leader's term.
pub struct Search {
    through: Timestamp,
    premise: Premise,
    deletions: Vec<Deletion>,
    stage: Stage,
    /// What it has found, in order, until the log is proven to have it.
    unproven: VecDeque<Erasure>,
    /// How many of those the present leader has been given.
    given: usize,
}

/// A search is of no use once any of this has changed, as it may then know too few rows.
#[derive(PartialEq)]
struct Premise {
    erased_at: Option<Timestamp>,
    owned: Option<SlotRange>,
    salvage: Option<Salvage>,
}

impl Premise {
    fn of(tables: &mut Tables) -> Result<Self, Damaged> {
        Ok(Self {
            erased_at: tables.get_agreed(&ErasedKey)?,
            owned: tables.layout()?.owned,
            salvage: tables.get(&SalvageKey)?,
        })
    }
}

enum Stage {
    Listing,
    Scanning { scan: Box<dyn Scan>, due: Due, unread: Vec<Row> },
    Ending,
}

impl Search {
    /// For the deletions up to this time. `None` while a split is in the way, the last erasure has no proof,
    /// or a timer that such a deletion may have cancelled is still on the disk.
    pub fn start(tables: &mut Tables, through: Timestamp) -> Result<Option<Self>, Damaged> {
        let search = Self {
            through,
            premise: Premise::of(tables)?,
            deletions: Vec::new(),
            stage: Stage::Listing,
            unproven: VecDeque::new(),
            given: 0,
        };
        let is_proven = tables.get(&ErasedKey)? == tables.get_agreed(&ErasedKey)?;
        let may_start = is_proven && is_settled(tables)? && !tables.has_unswept_timers(through)?;
        Ok(may_start.then_some(search))
    }

    /// Whether the present leader has been given every item.
    pub fn is_over(&self) -> bool {
        self.has_found_all() && self.given == self.unproven.len()
    }

    /// Whether another leader's erasure, or a split, has overtaken it while it was paused.
    pub fn is_outdated(&self, tables: &mut Tables) -> Result<bool, Damaged> {
        Ok(self.premise != Premise::of(tables)?)
    }

    /// For when its leader's term ends. The items that have no proof may be lost, and are given again.
    pub fn pause(&mut self) {
        self.given = 0;
    }

    /// The oldest item that the present leader has been given is proven.
    pub fn note_proven(&mut self) {
        self.unproven.pop_front();
        self.given = self.given.saturating_sub(1);
    }

    /// Each item must be logged before the next step is taken.
    pub fn step(&mut self, tables: &mut Tables) -> Result<Option<Erasure>, Damaged> {
        if !is_settled(tables)? {
            // Replicas may have ignored some items, so the next search begins afresh.
            (self.stage, self.deletions) = (Stage::Ending, Vec::new());
            (self.unproven, self.given) = Default::default();
        } else if self.given == self.unproven.len() && !self.has_found_all() {
            let found = self.go_on(tables)?;
            self.unproven.extend(found);
        }
        Ok(self.unproven.get(self.given).cloned().inspect(|_| self.given += 1))
    }

    fn has_found_all(&self) -> bool {
        matches!(self.stage, Stage::Ending) && self.deletions.is_empty()
    }

    fn go_on(&mut self, tables: &mut Tables) -> Result<Option<Erasure>, Damaged> {
        match &mut self.stage {
            Stage::Listing => self.list(tables)?,
            Stage::Scanning { due, unread, .. } if !unread.is_empty() => return find(due, unread),
            Stage::Scanning { scan, due, unread } => match scan.next(BYTES_PER_STEP)? {
                Some(rows) => {
                    *unread = rows;
                    return find(due, unread);
                }
                None => self.stage = Stage::Ending,
            },
            Stage::Ending => {
                let rest = self.deletions.len().saturating_sub(DELETIONS_PER_STEP);
                return Ok(Some(Erasure::End(self.deletions.split_off(rest))));
            }
        }
        Ok(None)
    }

    fn list(&mut self, tables: &mut Tables) -> Result<(), Damaged> {
        let after = self.deletions.last().map(|last| DeletionKey(last).raw()).unwrap_or_default();
        let listed = tables.list::<DeletionKey>(&after, DELETIONS_PER_STEP)?.into_iter();
        let before = self.deletions.len();
        for (_, deletion) in listed {
            // One that has no proof may leave the log. Replicas would ignore its rows, and yet end it later.
            if deletion.at > self.through.0 || tables.get_agreed(&DeletionKey(&deletion))?.is_none()
            {
                break;
            }
            self.deletions.push(deletion);
        }
        if self.deletions.is_empty() {
            self.stage = Stage::Ending;
        } else if self.deletions.len() < before + DELETIONS_PER_STEP {
            let (scan, due) = (tables.scan(), Due::new(&self.deletions));
            self.stage = Stage::Scanning { scan, due, unread: Vec::new() };
        }
        Ok(())
    }
}

/// False from a split's fork until the other half's rows are shed. The child might otherwise be
/// sent an erased page without the erased replies that only this page leads to.
pub fn is_settled(tables: &mut Tables) -> Result<bool, Damaged> {
    let layout = tables.layout()?;
    Ok(layout.owned.is_some()
        && tables.get(&SplittingKey)?.is_none()
        && Surplus::of(&layout, tables.get(&KeptKey)?).is_none()
        && tables.get(&SalvageKey)?.is_none_or(|it| !it.is_under_way))
}

fn find(due: &Due, unread: &mut Vec<Row>) -> Result<Option<Erasure>, Damaged> {
    let (mut deletions, mut rows) = (Vec::new(), Vec::new());
    let in_page = |page: &[u8]| {
        Ok(Vec::from_iter(whole_commits(page)?.filter_map(|commit| due.of_commit(&commit))))
    };
    while rows.len() < ROWS_PER_ITEM
        && let Some(Row { table, key, value }) = unread.pop()
    {
        let (found, row) = match table {
            Table::History if PageId::of_key(&key).is_some() => (in_page(&value)?, (table, key)),
            Table::Metadata if key[..] == OpenPageKey.raw()[..] => {
                let open = OpenPageKey::decode(&value)?;
                (in_page(&open.commits)?, (Table::History, Bytes::copy_from_slice(&open.id.key())))
            }
            Table::Ids | Table::DatedIds => {
                let named = IdRow::entity(&value).and_then(|name| due.of_name(name));
                (Vec::from_iter(named), (table, key))
            }
            Table::State | Table::Metadata | Table::History | Table::Ordered | Table::Names => {
                continue;
            }
        };
        rows.extend((!found.is_empty()).then_some(row));
        for deletion in found {
            if !deletions.contains(deletion) {
                deletions.push(deletion.clone());
            }
        }
    }
    Ok((!rows.is_empty()).then_some(Erasure::Rows { deletions, rows }))
}
