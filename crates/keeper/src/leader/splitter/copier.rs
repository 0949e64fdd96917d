//! Lists rows for a child that an earlier release founded empty. The child's leader lists those that
//! an earlier attempt has left, and the parent's then lists those to send.

use twinrun_proto::Sealed;
use twinrun_proto::disk::{Damaged, Scan};
use twinrun_proto::slots::Split;
use twinrun_proto::view::View;
use twinrun_shard::entry::Item;
use twinrun_shard::split::{
    Attempt, Inheritance, InheritanceKey, Listed, Phase, SplittingKey, Step,
};
use twinrun_shard::{Sum, Tables};

use crate::Tuning;
use crate::leader::proposal::Proposal;

#[derive(Default)]
pub struct Copier {
    /// The claim that this leader has made, until it is cancelled.
    attempt: Option<Attempt>,
    /// As a child: the index at which the clearing began that `listing` belongs to.
    clearing_since: Option<u64>,
    listing: Option<Listing>,
}

/// A pass over one state of the store.
struct Listing {
    scan: Box<dyn Scan>,
    expected: Sum,
}

impl Copier {
    /// Each new leader starts again here.
    pub fn claim(&mut self, split: &Sealed<Split>, view: &View, proposal: &mut Proposal) {
        if self.attempt.is_none() {
            tracing::info!(shard = %proposal.shard, "a shard begins to copy its rows for a split");
            let attempt = Attempt { term: proposal.term, view_version: view.version };
            proposal.push(Item::Split(Step::Claim(split.clone(), attempt)));
            (self.attempt, self.listing) = (Some(attempt), None);
        }
    }

    pub fn give_up(&mut self) {
        (self.attempt, self.listing) = (None, None);
    }

    /// As the parent, logs the next step of the list.
    pub fn copy(
        &mut self,
        tuning: &Tuning,
        tables: &mut Tables,
        proposal: &mut Proposal,
    ) -> Result<(), Damaged> {
        let Some(attempt) = self.attempt else { return Ok(()) };
        let rows = [tables.get_agreed(&SplittingKey)?, tables.get(&SplittingKey)?];
        // Only the changes since the child's answer are sent without being listed.
        if rows.iter().all(|row| row.as_ref().is_some_and(|it| it.phase == Phase::Claimed(attempt)))
        {
            self.start_list(tables, proposal);
        }
        self.list(tuning, proposal)
    }

    pub fn must_clear(&self, tables: &mut Tables) -> Result<bool, Damaged> {
        Ok(matches!(tables.get_agreed(&InheritanceKey)?, Some(Inheritance::Clearing { .. })))
    }

    /// As the child, lists the rows that its replicas are to delete. Returns whether there are any.
    pub fn clear(
        &mut self,
        tuning: &Tuning,
        tables: &mut Tables,
        proposal: &mut Proposal,
    ) -> Result<bool, Damaged> {
        let Some(Inheritance::Clearing { since, .. }) = tables.get_agreed(&InheritanceKey)? else {
            return Ok(false);
        };
        if self.clearing_since.replace(since) != Some(since) {
            self.start_list(tables, proposal);
        }
        self.list(tuning, proposal).map(|()| true)
    }

    fn start_list(&mut self, tables: &mut Tables, proposal: &mut Proposal) {
        let (scan, expected) = (tables.scan(), tables.stored_sum);
        self.listing = Some(Listing { scan, expected });
        proposal.push(Item::Split(Step::StartList));
    }

    /// Logs the next portion of the list, if one is under way.
    fn list(&mut self, tuning: &Tuning, proposal: &mut Proposal) -> Result<(), Damaged> {
        let Some(Listing { scan, expected }) = &mut self.listing else {
            return Ok(());
        };
        match scan.next(tuning.listed_bytes())? {
            Some(rows) if rows.is_empty() => {}
            Some(rows) => {
                let rows = rows.into_iter().map(Listed::from).collect();
                proposal.push_sized(Item::Split(Step::List(rows)), tuning.listed_bytes());
            }
            None => {
                proposal.push(Item::Split(Step::EndList(*expected)));
                self.listing = None;
            }
        }
        Ok(())
    }
}
