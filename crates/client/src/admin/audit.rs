//! The audit log, merged by time from the directory's records and each shard's.

use std::collections::BTreeMap;
use std::fmt;

use futures_util::future::try_join_all;
use serde::{Serialize, Serializer};
use twinrun_proto::admin::{AdminAnswer, Page};
use twinrun_proto::audit::{AuditKey, AuditRecord, Operation};
use twinrun_proto::lists::List;
use twinrun_proto::{Name, ShardId, Timestamp, TokenId};

use super::paging::{check_limit, parse_cursor, show_cursor};
use super::{Admin, rfc3339};
use crate::Error;
use crate::error::unexpected;

#[derive(Clone, Debug, Serialize)]
pub struct AuditReport {
    /// RFC 3339.
    pub at: String,
    /// `None` if no token was shown, as for a restore.
    pub token: Option<TokenId>,
    pub action: Name,
    pub details: serde_json::Value,
}

#[derive(Clone, Debug, Serialize)]
pub struct AuditPage {
    pub records: Vec<AuditReport>,
    pub next: Option<AuditCursor>,
}

/// Where the audit log goes on. Its text is safe in a URL. The default is the start.
#[derive(Clone, Copy, Debug, Default)]
pub struct AuditCursor(AuditKey);

impl Admin {
    /// For a keeper's own client: its changes are recorded under the token of the caller that it serves.
    /// Any other client's are recorded under its own token, whatever it says.
    #[must_use]
    pub fn on_behalf_of(self, token: Option<TokenId>) -> Self {
        Self { token, ..self }
    }

    /// Operators' changes, oldest first.
    pub async fn audit_log(&self, from: AuditCursor, limit: u32) -> Result<AuditPage, Error> {
        check_limit(limit)?;
        self.await_current_data().await?;
        let mut parts = vec![self.audit_part(ShardId::DIRECTORY, from.0, limit).await?];
        let of_shard = async |shard| {
            let part = self.audit_part(ShardId(shard), from.0, limit).await?;
            self.view_with_splits(ShardId(shard), part.owned).await.map(|_| part)
        };
        let mut shards = 0..self.client.view().slots.count();
        while !shards.is_empty() {
            parts.extend(try_join_all(shards.clone().map(&of_shard)).await?);
            shards = shards.end..self.client.view().slots.count();
        }
        let (records, next) = merge(parts, limit as usize);
        Ok(AuditPage { records: records.into_iter().map(report).collect::<Result<_, _>>()?, next })
    }

    /// The directory's records of which shard 0 has no copy yet, and which a backup would therefore lack.
    pub async fn uncopied_audit_records(&self) -> Result<Vec<AuditRecord>, Error> {
        let mut records = self.audit_records_of(ShardId::DIRECTORY).await?;
        let copied = self.audit_records_of(ShardId(0)).await?;
        records.retain(|key, _| !copied.contains_key(key));
        Ok(records.into_values().collect())
    }

    /// All the records that one shard has, or the directory.
    async fn audit_records_of(
        &self,
        shard: ShardId,
    ) -> Result<BTreeMap<AuditKey, AuditRecord>, Error> {
        let (mut all, mut next) = (BTreeMap::new(), Some(AuditKey::default()));
        while let Some(after) = next {
            let page = self.audit_part(shard, after, u32::MAX).await?;
            next = page.next.and(page.items.last().map(AuditRecord::key));
            all.extend(page.items.into_iter().map(|record| (record.key(), record)));
        }
        Ok(all)
    }

    async fn audit_part(
        &self,
        shard: ShardId,
        after: AuditKey,
        limit: u32,
    ) -> Result<Page<AuditRecord>, Error> {
        match self.ask_shard(shard, List::Audit(after).page(Default::default(), limit)).await? {
            AdminAnswer::Audit(page) => Ok(page),
            other => Err(unexpected(&other)),
        }
    }
}

/// The page ends where the first part that has more does, or that part's next records would be skipped.
fn merge(parts: Vec<Page<AuditRecord>>, limit: usize) -> (Vec<AuditRecord>, Option<AuditCursor>) {
    let unfinished = parts.iter().filter(|part| part.next.is_some());
    let end = unfinished.filter_map(|part| part.items.last()).map(AuditRecord::key).min();
    let all = parts.into_iter().flat_map(|part| part.items);
    let all: BTreeMap<_, _> = all.map(|record| (record.key(), record)).collect();
    let has_more = end.is_some() || all.len() > limit;
    let known = all.into_values().take_while(|it| end.is_none_or(|end| it.key() <= end));
    let records = Vec::from_iter(known.take(limit));
    let next = records.last().filter(|_| has_more).map(|last| AuditCursor(last.key()));
    (records, next)
}

fn report(AuditRecord { at, operation, .. }: AuditRecord) -> Result<AuditReport, Error> {
    let Operation { token, action, details, .. } = operation;
    let details = serde_json::from_str(&details).map_err(Error::shape)?;
    Ok(AuditReport { at: rfc3339(at), token, action, details })
}

impl AuditCursor {
    /// For the records at or after this time.
    pub fn since(time: Timestamp) -> Self {
        Self(AuditKey::before(time))
    }
}

impl fmt::Display for AuditCursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&show_cursor(&self.0))
    }
}

impl Serialize for AuditCursor {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(self)
    }
}

impl std::str::FromStr for AuditCursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        parse_cursor(text).map(Self)
    }
}

#[test]
fn a_page_has_each_record_once_and_skips_none_that_a_shard_has_yet_to_give() {
    let part = |times: &[u64], has_more: bool| {
        let operation = Operation::of_restore(Default::default());
        let record = |at: &u64| AuditRecord {
            at: Timestamp(*at),
            shard: ShardId(0),
            operation: operation.clone(),
        };
        Page {
            items: times.iter().map(record).collect(),
            next: has_more.then(Default::default),
            owned: None,
        }
    };
    for (has_more, limit, expected) in [
        (false, 4, (vec![1, 2, 3, 9], false)),
        (false, 2, (vec![1, 2], true)),
        (true, 4, (vec![1, 2, 3], true)),
    ] {
        let (records, next) = merge(vec![part(&[1, 3], has_more), part(&[1, 2, 9], false)], limit);
        assert_eq!((records.iter().map(|it| it.at.0).collect(), next.is_some()), expected);
    }
}
