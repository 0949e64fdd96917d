//! Checks that a proven statement answers the question that was put.

use twinrun_proto::InvocationId;
use twinrun_proto::client::Ask;
use twinrun_proto::proof::{Concluded, Reading, Underway, Unused};

pub(super) fn conclusion(ask: &Ask, concluded: &Concluded) -> bool {
    match ask {
        Ask::Invoke(request) => concluded.id == request.id(),
        Ask::Recall { entity, key, .. } => concluded.id == InvocationId::of(entity, key),
        Ask::Cancel(cancellation) => concluded.id == cancellation.id(),
        _ => false,
    }
}

/// The nonce shows that the reading was made after the call began.
pub(super) fn reading(ask: &Ask, reading: &Reading) -> bool {
    let Ask::Read { entity, nonce } = ask else { return false };
    reading.entity == *entity
        && reading.nonce == *nonce
        && reading.record.as_ref().is_none_or(|record| record.is_intact(entity))
}

pub(super) fn unused(ask: &Ask, unused: &Unused) -> bool {
    let Ask::Recall { entity, key, nonce } = ask else { return false };
    *unused == Unused { id: InvocationId::of(entity, key), nonce: *nonce }
}

pub(super) fn underway(ask: &Ask, underway: &Underway) -> bool {
    matches!(ask, Ask::Cancel(it) if it.id() == underway.id)
}
