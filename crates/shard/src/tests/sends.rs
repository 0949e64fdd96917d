//! A send from one entity to another of the same shard, which plays both sides.

use twinrun_proto::NodeId;
use twinrun_proto::outcome::{Commit, Ending, Outgoing};
use twinrun_proto::proof::{Place, Proof, Proven, Statement};
use twinrun_proto::request::Subject;
use twinrun_proto::stream::Batch;

use crate::AnyStatement;
use crate::entry::Item;
use crate::rig::{Rig, SHARD, account, request};
use crate::rows::BatchKey;
use crate::sends::{Receiving, Sending};

fn prove<S: Statement>(statement: S) -> Proven<S> {
    let place = Place { shard: SHARD, term: 1, index: 1 };
    Proven { proof: Proof::of(place, [1, 2].map(NodeId), statement.seal()), statement }
}

/// Ann pays Bob. Gives the batch, and the credit as Bob's shard will run it.
fn pay(rig: &mut Rig, key: &str) -> (Batch, Subject) {
    let (handler, body, bounce) = ("credit".into(), "5".into(), Some("refund".into()));
    let sends = vec![Outgoing { to: account("bob"), handler, body, delay: None, bounce }];
    let commit = Ending::Commit(Commit { sends, ..rig.commit(&account("ann")) });
    let turn = rig.turn(&request(&account("ann"), key).subject, commit);
    let batch = batch_in(rig.apply(vec![turn]).statements);
    let (id, send) = batch.sends().next().unwrap().unwrap();
    (batch, send.into_request(id).subject)
}

fn batch_in(statements: Vec<AnyStatement>) -> Batch {
    statements
        .into_iter()
        .find_map(|it| if let AnyStatement::Batch(batch) = it { Some(batch) } else { None })
        .unwrap()
}

fn accept(batch: Proven<Batch>) -> Item {
    Item::Receiving(Receiving::Accept(batch))
}

fn credit(rig: &mut Rig, subject: &Subject) -> Item {
    let commit = Ending::Commit(rig.commit(&subject.entity));
    rig.turn(subject, commit)
}

#[test]
fn batches_are_taken_in_order_and_each_send_runs_once() {
    let mut rig = Rig::new();
    let [(first, subject), (second, _)] = ["one", "two"].map(|key| pay(&mut rig, key));
    let forged = Proven { statement: first.clone(), proof: prove(second.clone()).proof };
    type Step<'a> = &'a dyn Fn(&mut Rig) -> Item;
    let steps: [(&str, Step, u64); 7] = [
        ("a send that is not taken", &|it| credit(it, &subject), 1),
        ("a batch out of turn", &|_| accept(prove(second.clone())), 1),
        ("another batch's proof", &|_| accept(forged.clone()), 1),
        ("the next batch", &|_| accept(prove(first.clone())), 0),
        ("that batch again", &|_| accept(prove(first.clone())), 1),
        ("its send", &|it| credit(it, &subject), 0),
        ("that send again", &|it| credit(it, &subject), 1),
    ];
    for (what, item, voided) in steps {
        let item = item(&mut rig);
        assert_eq!(rig.apply(vec![item]).voided, voided, "{what}");
    }
    assert_eq!(rig.record(&account("bob")).unwrap().version, 1);
}

#[test]
fn a_batch_is_forgotten_only_on_a_proven_receipt() {
    let mut rig = Rig::new();
    let (batch, subject) = pay(&mut rig, "one");
    let items = vec![accept(prove(batch)), credit(&mut rig, &subject)];
    let [AnyStatement::Receipt(receipt)] = &rig.apply(items).statements[..] else {
        panic!("no receipt")
    };
    assert!(receipt.committed.contains(0));
    let mut forged = prove(receipt.clone());
    forged.statement.taken += 1;
    for (receipt, kept) in [(forged, 1), (prove(receipt.clone()), 0)] {
        rig.apply(vec![Item::Sending(Sending::Acknowledge { receipt, through: 1 })]);
        assert_eq!(rig.state.tables.all::<BatchKey>().unwrap().count(), kept);
    }
}

#[test]
fn a_declined_send_bounces_with_the_key_that_led_to_it() {
    let mut rig = Rig::new();
    let (batch, subject) = pay(&mut rig, "one");
    let decline = rig.turn(&subject, Ending::Decline { reason: "closed".into() });
    let back = batch_in(rig.apply(vec![accept(prove(batch)), decline]).statements);
    let (_, bounce) = back.sends().next().unwrap().unwrap();
    assert_eq!((bounce.to, &*bounce.handler), (account("ann"), "refund"));
    assert_eq!((bounce.cause.as_deref(), rig.record(&account("bob"))), (Some("one"), None));
}
