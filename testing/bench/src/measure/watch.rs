//! Tells the shards that a failed keeper led from all the others.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinrun_client::proto::ShardId;
use twinrun_client::proto::slots::SlotMap;

use super::Latencies;
use crate::workload::{Account, Accounts, Operation, Schedule};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Watch {
    accounts: Accounts,
    slots: SlotMap,
    /// For each watched shard and each millisecond, whether one of its invocations committed.
    served: BTreeMap<ShardId, Vec<bool>>,
    /// The longest silence that a part saw by itself, once parts have been merged.
    silence_of_parts: Duration,
    /// For each second, the invocations that need no watched shard.
    pub bystanders: Vec<Latencies>,
}

impl Watch {
    pub fn new(
        accounts: Accounts,
        slots: SlotMap,
        watched: &BTreeSet<ShardId>,
        schedule: &Schedule,
    ) -> Self {
        let seconds = schedule.rates.len();
        let served = watched.iter().map(|shard| (*shard, vec![false; seconds * 1000])).collect();
        let bystanders = vec![Latencies::default(); seconds];
        Self { accounts, slots, served, silence_of_parts: Duration::ZERO, bystanders }
    }

    pub fn shards(&self) -> BTreeSet<ShardId> {
        self.served.keys().copied().collect()
    }

    pub(super) fn observe(
        &mut self,
        operation: &Operation,
        second: usize,
        served_at: Option<Duration>,
        note: impl Fn(&mut Latencies),
    ) {
        let shard_of = |account: Account| self.slots.shard_of(&self.accounts.entity(account));
        let (own, payee) = (shard_of(operation.account), operation.payee.map(shard_of));
        match self.served.get_mut(&own) {
            Some(served) => {
                if let Some(slot) = served_at.and_then(|at| served.get_mut(at.as_millis() as usize))
                {
                    *slot = true;
                }
            }
            None => {
                if payee.is_none_or(|payee| !self.served.contains_key(&payee)) {
                    note(&mut self.bystanders[second]);
                }
            }
        }
    }

    /// Must come before the merge with another machine's watch. Their clocks differ, so the successes
    /// of each would fill the other's silence.
    pub(super) fn keep_silences(&mut self, other: &Self) {
        self.silence_of_parts = self.longest_silence().max(other.longest_silence());
    }

    pub(super) fn merge(&mut self, other: &Self) {
        for (mine, theirs) in self.served.values_mut().zip(other.served.values()) {
            mine.iter_mut().zip(theirs).for_each(|(mine, theirs)| *mine |= theirs);
        }
        self.bystanders.iter_mut().zip(&other.bystanders).for_each(|(a, b)| a.merge(b));
    }

    /// The longest time for which some watched shard gave its callers no success.
    pub fn longest_silence(&self) -> Duration {
        let silences = self.served.values().flat_map(|served| served.split(|served| *served));
        let longest = silences.map(<[bool]>::len).max().unwrap_or(0);
        Duration::from_millis(longest as u64).max(self.silence_of_parts)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::measure::Tally;
    use crate::workload::Kind;

    #[test]
    fn finds_an_outage_and_leaves_its_payers_out_of_the_bystanders() {
        let accounts = Accounts::new("a", 100).unwrap();
        let on = |shard| (0..100).find(|a| accounts.entity(*a).shard(2).0 == shard).unwrap();
        let (hit, spared) = (on(0), on(1));
        let mut watch = Watch::new(
            accounts,
            SlotMap::unsplit(2),
            &[ShardId(0)].into(),
            &Schedule::steady(1, 1),
        );
        for ms in 0..1000 {
            let at = Some(Duration::from_millis(ms));
            let mut observe = |account, payee, at| {
                let transfer = Operation::new(Kind::Transfer, account, Some(payee), 1);
                watch.observe(&transfer, 0, at, Latencies::record_error);
            };
            observe(hit, spared, at.filter(|_| !(300..550).contains(&ms)));
            observe(spared, hit, at);
            observe(spared, spared, at);
        }
        assert_eq!(watch.longest_silence(), Duration::from_millis(250));
        assert_eq!(watch.bystanders[0].count(), 1000);
    }

    #[test]
    fn parts_whose_clocks_differ_do_not_hide_an_outage() {
        let part = |outage: std::ops::Range<usize>| {
            let (accounts, schedule) = (Accounts::new("a", 1).unwrap(), Schedule::steady(1, 1));
            let mut watch = Watch::new(accounts, SlotMap::unsplit(1), &[].into(), &schedule);
            watch.served.insert(ShardId(0), (0..1000).map(|ms| !outage.contains(&ms)).collect());
            Tally::new(&schedule, Some(watch))
        };
        let mut whole = part(300..500);
        whole.merge_part(&part(480..730));
        whole.merge_part(&part(100..320));
        assert_eq!(whole.watch.unwrap().longest_silence(), Duration::from_millis(250));
    }
}
