//! Puts archived spans back among a copy of a shard's rows, as if they had never left its disks.
//!
//! Each span's rows are checked against the seal that the shard has, so two replicas have vouched for
//! every row of the result, though never for its sum.

use std::collections::BTreeMap;

use twinrun_proto::commits::{Extent, Span};
use twinrun_proto::disk::{Damaged, Row, Table};
use twinrun_proto::{Seal, ShardId, codec};

use super::erased;
use super::page::Commit;
use crate::head::Head;
use crate::rows::{BookKey, ExtentKey, Key, PageId, SpanKey};
use crate::sum::Sum;

/// The span that this row names, if that is in the archive.
pub fn archived_span(row: &Row) -> Result<Option<Span>, Damaged> {
    Ok(SpanKey::read(row)?.filter(|span| span.archived_by.is_some()))
}

pub struct Rejoining {
    proven: Head,
    sum: Sum,
    /// The first span of each origin that has come back.
    firsts: BTreeMap<ShardId, Span>,
    /// The last span of each origin that stays in the archive, with all before it.
    left_through: BTreeMap<ShardId, Span>,
}

impl Rejoining {
    pub fn new(proven: Head, left_through: BTreeMap<ShardId, Span>) -> Self {
        Self { proven, sum: proven.sum, firsts: BTreeMap::new(), left_through }
    }

    /// The span that this row names, if that is to come back from the archive.
    pub fn wanted_span(&self, row: &Row) -> Result<Option<Span>, Damaged> {
        let is_wanted =
            |span: &Span| self.left_through.get(&span.origin).is_none_or(|it| it.end <= span.first);
        Ok(archived_span(row)?.filter(is_wanted))
    }

    /// Gives the rows to add for a span of level 0, whose rows have been checked.
    pub fn add(
        &mut self,
        span: Span,
        mut rows: Vec<Row>,
        is_erased: impl Fn(&Commit) -> bool,
    ) -> Result<Vec<Row>, Damaged> {
        for page in rows.iter_mut().filter(|row| PageId::of_key(&row.key).is_some()) {
            if erased::whole_commits(&page.value)?.any(|commit| is_erased(&commit)) {
                page.value = erased::erase(&page.value, &is_erased)?.into();
            }
        }
        let first = self.firsts.entry(span.origin).or_insert(span);
        if span.first < first.first {
            *first = span;
        }
        let (seal, page_before) = (Sum::of(&rows).seal(), Seal::default());
        let value = codec::encode(&Span { seal, page_before, archived_by: None, ..span });
        let key = SpanKey::of(&span).raw().to_vec().into();
        rows.push(Row { table: Table::Metadata, key, value });
        self.sum.add_rows(&rows);
        Ok(rows)
    }

    /// Whether [`Self::revise`] may change this row.
    pub fn concerns(row: &Row) -> Result<bool, Damaged> {
        Ok(archived_span(row)?.is_some() || ExtentKey::read(row)?.is_some())
    }

    /// What becomes of the shard's own rows, once all the wanted spans have been added.
    pub fn revise(&self, rows: &[Row]) -> Result<Vec<Row>, Damaged> {
        let mut revised = Vec::with_capacity(rows.len());
        for row in rows {
            if let Some(extent) = ExtentKey::read(row)?
                && let Some(first) = self.firsts.get(&extent.origin)
            {
                let (local_from, last_dropped) = (first.first, first.page_before);
                let left = self.left_through.get(&extent.origin);
                let newest_dropped = left.map_or(extent.newest_expired, |span| span.newest);
                let extent = Extent { local_from, last_dropped, newest_dropped, ..extent };
                revised.push(Row { value: codec::encode(&extent), ..row.clone() });
            } else if self.wanted_span(row)?.is_none() {
                revised.push(row.clone());
            }
        }
        Ok(revised)
    }

    /// The head of the result. `concerned` has all the shard's rows that this [concerns](Self::concerns).
    pub fn head(&self, concerned: &[Row]) -> Result<Head, Damaged> {
        let mut sum = self.sum;
        sum.replace(Sum::of(concerned).0, Sum::of(&self.revise(concerned)?).0);
        self.proven.rejoined(sum).ok_or_else(|| Damaged("its head is not of its own log".into()))
    }
}
