//! Has the replicas check the names of each index that is not known to be complete.

use std::time::Duration;

use twinrun_proto::disk::Damaged;
use twinrun_proto::index::IndexId;
use twinrun_proto::{Moment, Name};
use twinrun_shard::entry::{IndexStep, Item};
use twinrun_shard::indexes::CheckFetch;

use crate::leader::context::Context;

/// Between two looks at an entity that lacks its entries. Each costs a short read, and logs nothing.
const REVIEW_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct IndexChecks {
    review_at: Moment,
    /// Those of this round, by type. The last is being checked, for as long as that gets further.
    due: Vec<(Name, IndexId)>,
    fetch: Option<CheckFetch>,
    /// The entry with the check of that fetch, which the leader applies from it.
    logged_in: Option<u64>,
}

impl IndexChecks {
    #[inline]
    pub fn poll(&mut self, cx: &mut Context) -> Result<(), Damaged> {
        if self.due.is_empty() && cx.now() < self.review_at { Ok(()) } else { self.go_on(cx) }
    }

    fn go_on(&mut self, cx: &mut Context) -> Result<(), Damaged> {
        if self.due.is_empty() && cx.tables.layout()?.owned.is_some() {
            self.due = cx.tables.unchecked_indexes()?;
        }
        self.review_at = cx.now() + REVIEW_EVERY;
        if self.logged_in.take_if(|entry| *entry < cx.proposal.proven()).is_some() {
            self.fetch = None;
        }
        while let (Some(index), None) = (self.due.last(), self.logged_in) {
            if self.fetch.is_none() {
                let max_bytes = cx.env.config.tuning.chunk_bytes;
                self.fetch = cx.tables.fetch_for_check(index.clone(), max_bytes)?;
            }
            let check = match &self.fetch {
                Some(it) if !cx.tables.has_fetched(&it.fetch)? => break,
                Some(it) => cx.tables.draft_check(it)?,
                None => None,
            };
            if let Some(check) = check {
                cx.proposal.push(Item::Index(IndexStep::Check(check.into())));
                self.logged_in = Some(cx.proposal.next_entry());
            } else {
                self.fetch = None;
                self.due.pop();
            }
        }
        Ok(())
    }
}
