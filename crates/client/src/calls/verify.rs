//! Checks that a reply answers the question that was put, and that two replicas vouch for it.

use twinrun_proto::client::Ask;
use twinrun_proto::proof::{Concluded, Proven, Reading, Underway, Unused};
use twinrun_proto::request::Record;
use twinrun_proto::{InvocationId, ShardId};

use super::Outcome;

pub(super) fn conclusion(ask: &Ask, shard: ShardId, proven: Proven<Concluded>) -> Option<Outcome> {
    let id = match ask {
        Ask::Invoke(request) => request.subject.id(),
        Ask::Recall { entity, key, .. } => InvocationId::of(entity, key),
        Ask::Cancel(cancellation) => cancellation.id(),
        _ => return None,
    };
    if proven.statement.id != id || !proven.is_valid(shard) {
        return None;
    }
    let Concluded { conclusion, sends, .. } = proven.statement;
    Some(Outcome { conclusion, sends })
}

/// The nonce shows that the reading was made after the call began.
pub(super) fn reading(
    ask: &Ask,
    shard: ShardId,
    proven: Proven<Reading>,
) -> Option<Option<Record>> {
    let Ask::Read { entity, nonce } = ask else { return None };
    let reading = &proven.statement;
    let holds = reading.entity == *entity
        && reading.nonce == *nonce
        && reading.record.as_ref().is_none_or(|record| record.is_intact(entity))
        && proven.is_valid(shard);
    holds.then_some(proven.statement.record)
}

pub(super) fn unused(ask: &Ask, shard: ShardId, proven: &Proven<Unused>) -> bool {
    let Ask::Recall { entity, key, nonce } = ask else { return false };
    proven.statement == Unused { id: InvocationId::of(entity, key), nonce: *nonce }
        && proven.is_valid(shard)
}

pub(super) fn underway(ask: &Ask, shard: ShardId, proven: &Proven<Underway>) -> bool {
    matches!(ask, Ask::Cancel(it) if it.id() == proven.statement.id) && proven.is_valid(shard)
}
