//! What the keys of other handlers give to a token that is limited to some.

use twinrun_proto::Seal;
use twinrun_proto::outcome::Ending;
use twinrun_proto::proof::End;
use twinrun_proto::reach::{HandlerId, Reach};
use twinrun_proto::request::{Cancellation, Origin, Request};

use crate::entry::{Item, KeyStep};
use crate::output::{Answer, AnyStatement};
use crate::rig::{Rig, account};

fn call(handler: &str) -> Request {
    Request::new(account("ann"), Origin::Client { key: "k".into() }, handler.into(), "1".into())
}

fn cancel_for(handler: &str) -> Item {
    let cancellation = Cancellation::new(account("ann"), "k".into());
    Item::Keys(KeyStep::CancelWithin(cancellation, Reach::of([handler])))
}

/// Whether replicas let a leader end this handler's call, after these items.
fn runs(rig: &mut Rig, handler: &str, mut items: Vec<Item>) -> bool {
    let turn = rig.turn(&call(handler).subject, Ending::Decline { reason: "secret".into() });
    items.extend([Item::Keys(KeyStep::Handler(HandlerId::of(handler))), turn]);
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
    let mut rig = Rig::new();
    rig.version = twinrun_proto::version::Version::HANDLERS_OF_KEYS;
    assert!(runs(&mut rig, "fund", Vec::new()));
    let used = call("fund").subject;
    for (request, handler, is_sent) in
        [(used.seal, "fund", true), (Seal(1), "fund", false), (used.seal, "pay", false)]
    {
        let (entity, key, handler) = (account("ann"), used.key_id(), HandlerId::of(handler));
        let repeat = Item::Keys(KeyStep::Repeat { entity, key, request, handler });
        match rig.apply(vec![repeat]).statements.pop() {
            Some(AnyStatement::Answer(Answer::Concluded(.., it))) => {
                assert!(is_sent && it.conclusion.end == End::Declined { reason: "secret".into() })
            }
            Some(AnyStatement::Answer(Answer::Taken(_))) => assert!(!is_sent),
            other => panic!("{other:?}"),
        }
    }
}
