//! Tells the shards that a failed keeper led from all the others.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinrun_client::proto::ShardId;

use super::Latencies;
use crate::workload::{Account, Accounts, Operation, Schedule};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Watch {
    accounts: Accounts,
    shards: u16,
    /// For each watched shard and each millisecond, whether one of its invocations committed.
    served: BTreeMap<ShardId, Vec<bool>>,
    /// For each second, the invocations that need no watched shard.
    pub bystanders: Vec<Latencies>,
}

impl Watch {
    pub fn new(
        accounts: Accounts,
        shards: u16,
        watched: &BTreeSet<ShardId>,
        schedule: &Schedule,
    ) -> Self {
        let seconds = schedule.rates.len();
        let served = watched.iter().map(|shard| (*shard, vec![false; seconds * 1000])).collect();
        Self { accounts, shards, served, bystanders: vec![Latencies::default(); seconds] }
    }

    pub(super) fn observe(
        &mut self,
        operation: &Operation,
        second: usize,
        served_at: Option<Duration>,
        note: impl Fn(&mut Latencies),
    ) {
        let shard_of = |account: Account| self.accounts.entity(account).shard(self.shards);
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

    pub(super) fn merge(&mut self, other: &Self) {
        for (mine, theirs) in self.served.values_mut().zip(other.served.values()) {
            mine.iter_mut().zip(theirs).for_each(|(mine, theirs)| *mine |= theirs);
        }
        self.bystanders.iter_mut().zip(&other.bystanders).for_each(|(a, b)| a.merge(b));
    }

    /// The longest time for which some watched shard gave its callers no success.
    pub fn longest_silence(&self) -> Duration {
        let silences = self.served.values().flat_map(|served| served.split(|served| *served));
        Duration::from_millis(silences.map(<[bool]>::len).max().unwrap_or(0) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Kind;

    #[test]
    fn finds_an_outage_and_leaves_its_payers_out_of_the_bystanders() {
        let accounts = Accounts::new("a", 100).unwrap();
        let on = |shard| (0..100).find(|a| accounts.entity(*a).shard(2).0 == shard).unwrap();
        let (hit, spared) = (on(0), on(1));
        let mut watch = Watch::new(accounts, 2, &[ShardId(0)].into(), &Schedule::steady(1, 1));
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
}
