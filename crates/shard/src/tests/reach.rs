//! What the keys of other handlers give to a token that is limited to some.

use twinrun_proto::outcome::Ending;
use twinrun_proto::proof::End;
use twinrun_proto::reach::{HandlerId, Reach};
use twinrun_proto::request::{Cancellation, Origin, Request};
use twinrun_proto::version::Version;
use twinrun_proto::{Seal, TokenId, codec};

use crate::entry::{Item, KeyStep, NamedHandler};
use crate::output::{Answer, AnyStatement};
use crate::rig::{Rig, account};

fn rig() -> Rig {
    let mut rig = Rig::new();
    rig.version = Version::HANDLERS_OF_KEYS;
    rig
}

fn call(handler: &str) -> Request {
    Request::new(account("ann"), Origin::Client { key: "k".into() }, handler.into(), "1".into())
}

/// That of a token which may use only this handler.
fn reach_of(handler: &str) -> Box<Reach> {
    Reach::of(&TokenId::decoded(handler).unwrap(), [handler])
}

fn cancel_for(handler: &str) -> Item {
    let cancellation = Cancellation::new(account("ann"), "k".into());
    Item::Keys(KeyStep::CancelWithin { cancellation, nonce: Seal(1), reach: reach_of(handler) })
}

/// Whether replicas let a leader end this handler's call, after these items.
fn runs(rig: &mut Rig, handler: &str, mut items: Vec<Item>) -> bool {
    let turn = rig.turn(&call(handler).subject, Ending::Decline { reason: "secret".into() });
    items.extend([Item::Keys(KeyStep::Handler(NamedHandler::of(&call(handler)))), turn]);
    rig.apply(items).voided == 0
}

#[test]
fn replicas_keep_a_cancelled_handler_from_a_key_that_another_may_use() {
    let exempt = |handler| Item::Keys(KeyStep::Exempt(call(handler).into()));
    let for_all = || Item::Cancel(Cancellation::new(account("ann"), "k".into()));
    for (handler, items, expected) in [
        ("pay", vec![], false),
        ("pay", vec![exempt("pay")], false),
        ("pay", vec![exempt("fund")], false),
        ("pay", vec![cancel_for("other"), exempt("pay")], false),
        ("fund", vec![exempt("fund"), cancel_for("fund")], false),
        ("fund", vec![exempt("fund"), for_all(), exempt("fund")], false),
        ("fund", vec![exempt("fund")], true),
    ] {
        let (mut rig, described) = (Rig::new(), format!("{handler} after {items:?}"));
        rig.apply(vec![cancel_for("pay")]);
        assert_eq!(runs(&mut rig, handler, items), expected, "{described}");
        assert!(!runs(&mut rig, handler, vec![exempt(handler)]), "{described}");
    }
}

#[test]
fn only_the_request_that_used_a_key_is_sent_its_outcome() {
    let mut rig = rig();
    assert!(runs(&mut rig, "fund", Vec::new()));
    let used = call("fund").subject;
    for (request, handler, is_sent) in
        [(used.seal, "fund", true), (Seal(1), "fund", false), (used.seal, "pay", false)]
    {
        let (entity, key, handler) = (account("ann"), used.key_id(), HandlerId::of(handler));
        let repeat = Item::Keys(KeyStep::Repeat { entity, key, request, handler, token: None });
        match rig.apply(vec![repeat]).statements.pop() {
            Some(AnyStatement::Answer(Answer::Concluded(.., it))) => {
                assert!(is_sent && it.conclusion.end == End::Declined { reason: "secret".into() })
            }
            Some(AnyStatement::Answer(Answer::Taken(_))) => assert!(!is_sent),
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn a_decline_is_void_if_its_handler_is_damaged() {
    let sound = codec::encode(&NamedHandler::of(&call("fund")));
    let flipped = (0..8 * sound.len()).map(|bit| {
        let mut bytes = sound.to_vec();
        bytes[bit / 8] ^= 1 << (bit % 8);
        codec::decode(&bytes).unwrap()
    });
    let renamed = Request { handler: "pay".into(), ..call("fund") };
    for named in flipped.chain([&renamed, &call("pay")].map(NamedHandler::of)) {
        let mut rig = rig();
        let turn = rig.turn(&call("fund").subject, Ending::Decline { reason: "secret".into() });
        assert_eq!(rig.apply(vec![Item::Keys(KeyStep::Handler(named)), turn]).voided, 1);
        assert!(runs(&mut rig, "fund", Vec::new()));
    }
}

#[test]
fn a_cancellation_outlasts_another_handlers_use_of_its_key() {
    for commits in [false, true] {
        let (mut rig, key) = (rig(), call("pay").subject.key_id());
        rig.apply(vec![cancel_for("pay"), Item::Keys(KeyStep::Exempt(call("fund").into()))]);
        if commits {
            let commit = Ending::Commit(rig.commit(&account("ann")));
            let turn = rig.turn(&call("fund").subject, commit);
            assert_eq!(rig.apply(vec![turn]).voided, 0);
        } else {
            assert!(runs(&mut rig, "fund", Vec::new()));
        }
        for name in ["pay", "fund", "other"] {
            let (request, handler) = (call(name).subject.seal, HandlerId::of(name));
            let (nonce, reach) = (Seal(1), reach_of(name));
            for item in [
                cancel_for(name),
                Item::Keys(KeyStep::RecallWithin { entity: account("ann"), key, nonce, reach }),
                Item::Keys(KeyStep::Repeat {
                    entity: account("ann"),
                    key,
                    request,
                    handler,
                    token: None,
                }),
            ] {
                let answer = rig.apply(vec![item]).statements.pop().unwrap();
                let is_cancelled = match &answer {
                    AnyStatement::Answer(Answer::Concluded(.., it)) => {
                        assert_ne!(it.conclusion.end, End::Cancelled, "it is cancelled for all");
                        false
                    }
                    other => matches!(other, AnyStatement::Answer(Answer::Barred(_))),
                };
                assert_eq!(is_cancelled, name == "pay", "{name}: {answer:?}");
            }
        }
    }
}

/// Otherwise a corrupt leader could pass the first proof to a caller for whom the key is not cancelled.
#[test]
fn the_proof_of_a_limited_cancellation_is_not_that_of_a_full_one() {
    let for_all = Item::Cancel(Cancellation::new(account("ann"), "k".into()));
    let [limited, full] =
        [cancel_for("pay"), for_all].map(|it| rig().apply(vec![it]).statements[0].seal());
    assert_ne!(limited, full, "one proof serves for both");
}

/// An entity runs each key once, whichever handler it comes with, and replicas cannot tell whose it is.
#[test]
#[should_panic(expected = "the key is used up")]
fn known_issue_a_limited_tokens_call_leaves_its_key_to_the_other_handlers() {
    let mut rig = rig();
    assert!(runs(&mut rig, "pay", Vec::new()));
    let exempt = Item::Keys(KeyStep::Exempt(call("fund").into()));
    assert!(runs(&mut rig, "fund", vec![exempt]), "the key is used up");
}
