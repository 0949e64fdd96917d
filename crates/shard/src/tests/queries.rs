//! A query's turn, which is checked like any other and writes nothing.

use twinrun_proto::Seal;
use twinrun_proto::outcome::{Ending, Refusal};
use twinrun_proto::proof::End;
use twinrun_proto::request::{Origin, Request, Subject};
use twinrun_proto::version::Version;

use super::sends::credit;
use crate::AnyStatement;
use crate::rig::{Rig, account, request};

/// Ann has one commit, and is asked a query.
fn start() -> (Rig, Subject) {
    let (mut rig, ann) = (Rig::new(), account("ann"));
    rig.version = Version::RELEASE_0_5;
    let commit = credit(&mut rig, &request(&ann, "first").subject);
    rig.apply(vec![commit]);
    (rig, Request::new(ann, Origin::Query { nonce: Seal(7) }, "sum".into(), "1".into()).subject)
}

fn answer() -> Ending {
    Ending::Answer { result: "5".into() }
}

#[test]
fn no_ending_that_a_caller_can_cause_is_void_or_leaves_a_row() {
    let (mut rig, query) = start();
    let rows = rig.store.rows();
    for ending in [
        answer(),
        Ending::Decline { reason: "no".into() },
        Ending::Fail { message: "it panicked".into() },
        Ending::Refuse { why: Refusal::UnknownHandler, message: "misspelt".into() },
    ] {
        let turn = rig.turn(&query, ending.clone());
        let applied = rig.apply(vec![turn]);
        assert_eq!((applied.voided, applied.statements.len()), (0, 1), "{ending:?}");
        assert_eq!(rig.store.rows(), rows, "{ending:?}");
    }
}

#[test]
fn an_answer_stands_only_for_a_query_on_the_present_state() {
    let (mut rig, query) = start();
    let call = request(&query.entity, "second").subject;
    let (stale, commit) = (rig.turn(&query, answer()), credit(&mut rig, &call));
    let void = vec![credit(&mut rig, &query), rig.turn(&call, answer())];
    assert_eq!(rig.apply(void).voided, 2);
    assert_eq!(rig.apply(vec![commit, stale]).voided, 1);

    let fresh = rig.turn(&query, answer());
    let statements = rig.apply(vec![fresh]).statements;
    let [AnyStatement::Concluded(it)] = &statements[..] else { panic!("it did not conclude") };
    assert!(matches!(it.conclusion.end, End::Committed { version: 2, .. }));
}
