//! Holds each account's history, and the change feed, to the closing balances.

use bytes::Bytes;
use twinrun_proto::ShardId;
use twinrun_proto::admin::{AdminAnswer, ShardAsk};
use twinrun_proto::commits::{CommitsAsk, PastCommit, Scope};

use crate::audit::unfinished;
use crate::workload::PATIENT;
use crate::{Cluster, Failure};

impl Cluster {
    pub(crate) fn check_past_commits(&mut self) -> Result<(), Failure> {
        // A shard's number is higher than its parent's, so this is each entity's order.
        let mut feed = Vec::new();
        for shard in (0..self.shard_count()).map(ShardId) {
            feed.extend(self.past_commits(shard, Scope::Shard)?);
        }
        for (account, closing) in self.record.history.closing.clone() {
            let entity = Self::account(&account);
            let shard = self.newest_view().shard_of(&entity);
            let fed: Vec<_> = feed.iter().filter(|it| it.entity == entity.as_str()).collect();
            let history = self.past_commits(shard, Scope::Entity { entity, before: None })?;
            let versions = history.iter().map(|commit| commit.version);
            if !versions.eq((1..=closing.version).rev())
                || history.iter().map(amount).sum::<i64>() != closing.balance
                || !history.iter().rev().eq(fed)
            {
                let detail = format!("account {account} is at {closing:?}, after {history:?}");
                return Err(Failure::new("History", detail));
            }
        }
        Ok(())
    }

    fn past_commits(&mut self, shard: ShardId, of: Scope) -> Result<Vec<PastCommit>, Failure> {
        let (mut commits, mut from) = (Vec::new(), Bytes::new());
        loop {
            let ask = ShardAsk::Commits(CommitsAsk { of: of.clone(), from, limit: 50 });
            let page = match self.ask_shard(PATIENT, shard, ask) {
                Some(AdminAnswer::Commits(sealed)) => sealed.open(),
                _ => None,
            };
            let page = page.ok_or_else(|| unfinished(&of, "past commits cannot be read"))?;
            commits.extend(page.commits);
            if page.is_at_end {
                return Ok(commits);
            }
            from = page.next;
        }
    }
}

fn amount(commit: &PastCommit) -> i64 {
    let events: Vec<serde_json::Value> = serde_json::from_slice(&commit.events).unwrap_or_default();
    events.iter().filter_map(|event| event["amount"].as_i64()).sum()
}
