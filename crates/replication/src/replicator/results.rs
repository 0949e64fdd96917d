//! What this replica has computed from the entries that are not yet known to be committed.

use std::collections::VecDeque;

use twinrun_proto::disk::LogId;
use twinrun_proto::proof::{Electorate, Place, Scope, Verdict};
use twinrun_proto::{Seal, TimelineId};

use crate::Membership;
use crate::consensus::Consensus;
use crate::message::{EntryVerdict, Verdicts};

/// Keeps an acknowledgement small. The rest go with the next.
const VERDICTS_PER_MESSAGE: usize = 4096;

#[derive(Default)]
pub struct Results {
    history: TimelineId,
    /// Each entry, with the sum of the seals of its statements.
    totals: VecDeque<(LogId, Seal)>,
    /// The last entry that has been applied.
    pub applied: u64,
    /// The last entry that has been given a verdict in this term, or passed over.
    vouched: u64,
}

impl Results {
    pub fn new(history: TimelineId, applied: u64) -> Self {
        Self { history, applied, ..Self::default() }
    }

    pub fn push(&mut self, id: LogId, total: Seal) {
        self.totals.push_back((id, total));
        self.applied = id.index;
    }

    /// Forgets the results after `index`.
    pub fn roll_back(&mut self, index: u64) {
        self.totals.truncate(self.totals.partition_point(|(id, _)| id.index <= index));
        self.applied = self.applied.min(index);
        self.repeat_after(index);
    }

    pub fn note_committed(&mut self, index: u64) {
        while self.totals.pop_front_if(|(id, _)| id.index <= index).is_some() {}
    }

    pub fn repeat_after(&mut self, index: u64) {
        self.vouched = self.vouched.min(index);
    }

    pub fn of_term(&self, term: u64) -> impl Iterator<Item = (LogId, Seal)> {
        self.totals.range(self.totals.partition_point(|(id, _)| id.term < term)..).copied()
    }

    /// What a verdict on this entry is bound to.
    pub fn scope(&self, consensus: &Consensus, id: LogId, members: &Membership) -> Scope {
        let place = Place { shard: consensus.log().shard(), term: id.term, index: id.index };
        let electorate = Electorate { history: self.history, membership: members.seal() };
        Scope { place, electorate, needed: members.quorum().verdicts() }
    }

    /// This replica's verdicts on the entries that it has applied and synced since the last call.
    pub fn take_verdicts(&mut self, consensus: &Consensus) -> Verdicts {
        let mut verdicts = Verdicts::new();
        if self.vouched >= self.applied.min(consensus.durable()) {
            return verdicts;
        }
        let first = self.totals.partition_point(|(id, _)| id.index <= self.vouched);
        let synced =
            self.totals.range(first..).take_while(|(id, _)| id.index <= consensus.durable());
        for &(id, total) in synced {
            if let Some(members) = consensus.may_vouch(id) {
                let scope = self.scope(consensus, id, members);
                let seal = Verdict::new(consensus.me().node, scope, total).seal;
                verdicts.push(EntryVerdict { index: id.index, total, seal });
            }
            self.vouched = id.index;
            if verdicts.len() == VERDICTS_PER_MESSAGE {
                break;
            }
        }
        verdicts
    }
}
