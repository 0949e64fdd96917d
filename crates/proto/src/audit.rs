//! The audit log: what operators have changed, when, and with which token.
//!
//! A change and its record are one item in the log of the shard, or the directory, that makes the change.
//! So neither can be committed without the other.

use serde::{Deserialize, Serialize};

use crate::version::Version;
use crate::{Entity, Name, Seal, ShardId, Timestamp, TokenId, token};

/// Who sends an operator's question or command.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Sender {
    /// A keeper believes this only from another keeper. On a client's link it sets the link's own token.
    pub token: Option<TokenId>,
    /// Drawn for each command, so that its resends are recorded once.
    pub nonce: Seal,
}

/// A change that is yet to be logged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Operation {
    /// A shard keeps one record for each ID.
    pub id: Seal,
    pub token: Option<TokenId>,
    /// Such as `effect.settle`.
    pub action: Name,
    /// A JSON object.
    pub details: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditRecord {
    /// By the clock of the leader that logged it.
    pub at: Timestamp,
    pub shard: ShardId,
    pub operation: Operation,
}

/// A record's place in the whole log, which is by time. It is the same in every shard that has the record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AuditKey([[u8; 8]; 2]);

impl Operation {
    pub fn new(
        id: Seal,
        token: Option<TokenId>,
        action: &str,
        details: &serde_json::Value,
    ) -> Self {
        // Someone may have pasted a token into a note.
        Self { id, token, action: action.into(), details: token::redact(&details.to_string()) }
    }

    /// A shard's `nth` forced recovery. A restore gives the directory a new log, which counts them anew.
    pub fn of_recovery(shard: ShardId, nth: u64, token: Option<TokenId>) -> Self {
        let details = serde_json::json!({"shard": shard.to_string()});
        Self::new(Seal::of(&(shard, nth)), token, "recover", &details)
    }

    /// A shard has taken these on a token's word, as its leader's view did not bear them out.
    pub fn of_policies(
        shard: ShardId,
        policies: &crate::order::Policies,
        token: Option<TokenId>,
    ) -> Self {
        let details =
            serde_json::json!({"shard": shard.to_string(), "policies": format!("{policies:?}")});
        Self::new(Seal::of(&(shard, policies, token)), token, "shard.policies", &details)
    }

    /// The commit with this version has deleted the entity.
    pub fn of_deletion(
        entity: &Entity,
        version: u64,
        token: Option<TokenId>,
        rules: Version,
    ) -> Self {
        let mut details = serde_json::json!({"entity": entity.as_str()}).to_string();
        if rules < Version::WHOLE_AUDITED_NAMES {
            details = token::redact_runs(&details, 0);
        }
        Self {
            id: Self::id_of_deletion(entity, version),
            token,
            action: "entity.delete".into(),
            details,
        }
    }

    pub fn id_of_deletion(entity: &Entity, version: u64) -> Seal {
        Seal::of(&(entity, version))
    }

    /// The start of a timeline from a backup. That takes keepers' credentials, and no token.
    pub fn of_restore(timeline: crate::TimelineId) -> Self {
        let details = serde_json::json!({"timeline": timeline.to_string()});
        Self::new(Seal::of(&timeline), None, "restore", &details)
    }
}

impl AuditRecord {
    pub fn key(&self) -> AuditKey {
        AuditKey([self.at.0, self.operation.id.0].map(u64::to_be_bytes))
    }
}

impl AuditKey {
    /// The last one before this time.
    pub fn before(time: Timestamp) -> Self {
        Self([time.0.saturating_sub(1), u64::MAX].map(u64::to_be_bytes))
    }
}
