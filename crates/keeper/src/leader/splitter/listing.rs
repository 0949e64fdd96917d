//! Finishes a split that release 0.2 ordered. Its child was founded empty, so every row is listed in
//! the log, and the replicas send the child those that move.

use twinrun_proto::Sealed;
use twinrun_proto::disk::{Damaged, Scan};
use twinrun_proto::slots::Split;
use twinrun_shard::entry::Item;
use twinrun_shard::split::{Listed, Phase, SplittingKey, Step};
use twinrun_shard::{Sum, Tables};

use crate::Tuning;
use crate::leader::proposal::Proposal;

#[derive(Default)]
pub enum Listing {
    #[default]
    Idle,
    Begun,
    /// A pass over one state of the store.
    Scanning {
        scan: Box<dyn Scan>,
        listed: Sum,
        expected: Sum,
    },
    Ended,
}

impl Listing {
    pub fn begin(&mut self, split: &Sealed<Split>, proposal: &mut Proposal) {
        if matches!(self, Self::Idle) {
            proposal.push(Item::Split(Step::Begin(split.clone())));
            *self = Self::Begun;
        }
    }

    /// Logs the next portion of the list.
    pub fn poll(
        &mut self,
        tuning: &Tuning,
        tables: &mut Tables,
        proposal: &mut Proposal,
    ) -> Result<(), Damaged> {
        let portion = tuning.chunk_bytes / 8;
        match self {
            // Only the changes since the split began are sent without being listed.
            Self::Idle | Self::Begun => {
                let agreed = tables.get_agreed(&SplittingKey)?;
                if agreed.is_some_and(|it| matches!(it.phase, Phase::Copying { .. })) {
                    let (scan, expected) = (tables.scan(), tables.stored_sum);
                    *self = Self::Scanning { scan, listed: Sum::default(), expected };
                    proposal.push(Item::Split(Step::StartList));
                }
            }
            Self::Scanning { scan, listed, expected } => match scan.next(portion)? {
                Some(rows) if rows.is_empty() => {}
                Some(rows) => {
                    listed.add_rows(&rows);
                    let rows = rows.into_iter().map(Listed::from).collect();
                    proposal.push_sized(Item::Split(Step::List(rows)), portion);
                }
                None if listed != expected => {
                    return Err(Damaged("its rows do not add up to its head".into()));
                }
                None => {
                    proposal.push(Item::Split(Step::EndList(*expected)));
                    *self = Self::Ended;
                }
            },
            Self::Ended => {}
        }
        Ok(())
    }
}
