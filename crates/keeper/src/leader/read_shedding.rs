//! Refuses the reads of a caller who keeps asking for more than the shard has room for.
//!
//! A read is an item in the log, so a flood of them slows the calls. It is over after one entry, so a
//! burst need not wait in a line, and is taken beyond the limit.

use twinrun_proto::{Moment, Seal};

use super::budget::{Amount, Budget, Class, Permit, Shortage};
use super::proposal::Proposal;
use super::until_proven::UntilProven;
use crate::Map;
use crate::asker::Asker;

#[derive(Default)]
pub struct ReadShedding {
    logged: UntilProven<Permit>,
    /// By caller.
    shortages: Map<Seal, Shortage>,
}

impl ReadShedding {
    /// Whether this read may go into the next entry. If so, it counts until that is proven.
    pub fn admits(
        &mut self,
        now: Moment,
        asker: Asker,
        budget: &mut Budget,
        proposal: &mut Proposal,
    ) -> bool {
        let caller = Seal(asker.call().map_or(u64::MAX, |(client, _)| client.0));
        let account = Class::Read.of(caller);
        if !budget.has_room(account, Amount::NONE)
            && self.shortages.entry(caller).or_default().is_overload(now)
        {
            return false;
        }
        self.logged.hold(proposal.next_entry(), budget.issue(account, None, Amount::ONE));
        true
    }

    pub fn note_proven(&mut self, now: Moment, entries: u64, budget: &mut Budget) {
        self.logged.release(entries, |permit| budget.release([permit]));
        self.shortages.retain(|_, shortage| !shortage.is_over(now));
    }
}
