//! Checks that a proven statement answers the question that was put.

use twinrun_proto::admin::{AdminAsk, ShardAsk};
use twinrun_proto::atomic::EntityState;
use twinrun_proto::bundle::ClientStatement;
use twinrun_proto::client::Ask;
use twinrun_proto::dated::KeyId;
use twinrun_proto::proof::{
    Barred, Concluded, Conclusion, End, Reading, Readings, Taken, Underway, Unused,
};
use twinrun_proto::reach::HandlerId;
use twinrun_proto::stream::Receipt;
use twinrun_proto::{InvocationId, Seal, ShardId};

#[inline]
pub(super) fn statement(ask: &Ask, statement: &ClientStatement) -> bool {
    match statement {
        ClientStatement::Concluded(it) => conclusion(ask, it),
        ClientStatement::Reading(it) => reading(ask, it),
        ClientStatement::Readings(it) => readings(ask, it),
        ClientStatement::Unused(it) => unused(ask, it),
        ClientStatement::Underway(it) => underway(ask, it),
        ClientStatement::Expired(it) => key_of(ask) == Some(it.key),
        ClientStatement::Taken(it) => taken(ask, it),
        ClientStatement::Barred(it) => barred(ask, it),
        ClientStatement::Listed(it) => list_of(ask) == Some(it.question),
        ClientStatement::Receipt(_) => false,
    }
}

/// The seal of the question, if it is for an operator's list.
pub(super) fn list_of(ask: &Ask) -> Option<Seal> {
    let Ask::Admin(ask, _, sender) = ask else { return None };
    let AdminAsk::Shard(_, ShardAsk::List(ask)) = &**ask else { return None };
    Some(ask.seal(sender.nonce))
}

/// Whether an invocation's ID has ended as that of another request.
pub(super) fn is_key_reused(ask: &Ask, conclusion: &Conclusion) -> bool {
    ask.request_seal().is_some_and(|seal| seal != conclusion.request)
        && conclusion.end != End::Cancelled
}

/// The receipt must be of a stream from the send's own shard.
pub(super) fn is_receipt_of(receipt: &Receipt, (to, position): (ShardId, u64)) -> bool {
    to == receipt.stream.to && receipt.committed.contains(position)
}

fn conclusion(ask: &Ask, concluded: &Concluded) -> bool {
    match ask {
        Ask::Invoke(request) => concluded.id == request.id(),
        Ask::Recall { entity, key, .. } => concluded.id == InvocationId::of(entity, key),
        Ask::Cancel(cancellation, ..) => concluded.id == cancellation.id(),
        _ => false,
    }
}

/// The nonce shows that the reading was made after the call began.
fn reading(ask: &Ask, reading: &Reading) -> bool {
    let Ask::Read { entity, nonce } = ask else { return false };
    reading.entity == *entity
        && reading.nonce == *nonce
        && reading.record.as_ref().is_none_or(|record| record.is_intact(entity))
}

fn readings(ask: &Ask, Readings { nonce, states }: &Readings) -> bool {
    let Ask::ReadAll { first, others, nonce: asked } = ask else { return false };
    nonce == asked
        && states.iter().map(|state| &state.entity).eq([first].into_iter().chain(others))
        && states.iter().all(EntityState::is_intact)
}

fn unused(ask: &Ask, unused: &Unused) -> bool {
    let Ask::Recall { entity, key, nonce, .. } = ask else { return false };
    let key = KeyId::of(entity, key);
    *unused == Unused { id: key.id, nonce: key.nonce_of_answer(*nonce) }
}

fn key_of(ask: &Ask) -> Option<KeyId> {
    match ask {
        Ask::Invoke(request) => Some(request.key_id()),
        Ask::Recall { entity, key, .. } => Some(KeyId::of(entity, key)),
        Ask::Cancel(cancellation, ..) => Some(cancellation.key_id()),
        _ => None,
    }
}

fn taken(ask: &Ask, taken: &Taken) -> bool {
    let Ask::Invoke(it) = ask else { return false };
    *taken == Taken { id: it.id(), request: it.seal(), handler: HandlerId::of(it.handler()) }
}

/// The key may be unused for another caller, so this must have been stated for this very question.
fn barred(ask: &Ask, barred: &Barred) -> bool {
    match ask {
        Ask::Invoke(it) => {
            *barred == Barred::of_request(it.id(), it.seal(), HandlerId::of(it.handler()))
        }
        Ask::Recall { nonce, .. } | Ask::Cancel(_, _, nonce) => {
            barred.question == *nonce && key_of(ask).is_some_and(|key| key.id == barred.id)
        }
        _ => false,
    }
}

fn underway(ask: &Ask, underway: &Underway) -> bool {
    matches!(ask, Ask::Cancel(it, ..) if it.id() == underway.id)
}

#[test]
fn a_limited_cancellation_answers_only_the_question_that_it_was_stated_for() {
    let entity: twinrun_proto::Entity = "account/ann".parse().unwrap();
    let request = |handler| {
        crate::Invocation::new(entity.clone(), handler, "k", &1).unwrap().request().clone()
    };
    let cancellation = twinrun_proto::request::Cancellation::new(entity.clone(), "k".into());
    let (id, pay) = (cancellation.id(), request("pay"));
    let asks = [
        Ask::Invoke(pay.clone()),
        Ask::Cancel(cancellation.clone(), None, Seal(1)),
        Ask::Recall { entity: entity.clone(), key: "k".into(), nonce: Seal(2), reach: None },
        Ask::Invoke(request("fund")),
        Ask::Cancel(cancellation, None, Seal(3)),
        Ask::Recall { entity: entity.clone(), key: "another".into(), nonce: Seal(2), reach: None },
    ];
    let stated = [
        Barred::of_request(id, pay.seal(), HandlerId::of("pay")),
        Barred { id, question: Seal(1) },
        Barred { id, question: Seal(2) },
    ];
    for (own, barred) in stated.map(ClientStatement::Barred).iter().enumerate() {
        for (nth, ask) in asks.iter().enumerate() {
            assert_eq!(statement(ask, barred), nth == own, "{barred:?} for {ask:?}");
        }
    }
}
