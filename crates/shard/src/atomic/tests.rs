//! Ann pays Bob within one shard, which plays the host and the lender.

use twinrun_proto::atomic::{Hosted, Joint, Part, Wanted};
use twinrun_proto::commits::Cause;
use twinrun_proto::dated::KeyId;
use twinrun_proto::encoded_request::EncodedRequest;
use twinrun_proto::incident::{Harm, Incident};
use twinrun_proto::outcome::{Commit, Ending, Outcome, Refusal};
use twinrun_proto::proof::{End, Place, Proof, Proven, Statement};
use twinrun_proto::request::{Cancellation, Record, Subject};
use twinrun_proto::stream::{Batch, Epoch, PendingSend, Predecessor, SendId, StreamId};
use twinrun_proto::version::Version;
use twinrun_proto::{Entity, MachineId, NodeId, Seal, codec, deletion};

use crate::entry::{Atomic, Item, Receiving, Sending};
use crate::rig::{Rig, SHARD, account, candidate, commit, request};
use crate::rows::{AfterCut, QueuedKey};
use crate::{Answer, AnyStatement, Applied};

fn is_void(rig: &mut Rig, item: Item) -> bool {
    rig.apply(vec![item]).voided == 1
}

/// Has the shard take the sends that an item makes, and leaves them in its queue.
fn post(rig: &mut Rig, item: Item) -> Vec<(SendId, PendingSend)> {
    post_all(rig, vec![item])
}

fn post_all(rig: &mut Rig, items: Vec<Item>) -> Vec<(SendId, PendingSend)> {
    let Applied { statements, voided: 0, .. } = rig.apply(items) else { panic!("it is void") };
    let mut sends = Vec::new();
    for statement in statements {
        let AnyStatement::Batch(statement) = statement else { continue };
        sends.extend(statement.sends().flatten());
        accept(rig, statement);
    }
    sends
}

fn accept(rig: &mut Rig, statement: Batch) {
    let place = Place { shard: SHARD, term: 1, index: 1 };
    let proof = Proof::of(place, [1, 2].map(NodeId), statement.seal());
    assert!(!is_void(rig, Item::Receiving(Receiving::Accept(Proven { statement, proof }))));
}

fn deliver((id, _): &(SendId, PendingSend)) -> Item {
    Item::Atomic(Atomic::Deliver(*id))
}

fn post_and_deliver(rig: &mut Rig, item: Item) {
    for send in post(rig, item) {
        assert!(!is_void(rig, deliver(&send)));
    }
}

fn lend(entity: &str, host: &str) -> Item {
    Item::Atomic(Atomic::Lend { entity: account(entity), host: account(host), term: 1 })
}

fn give_back(entity: &str, host: &str) -> Item {
    Item::Atomic(Atomic::Return { entity: account(entity), host: account(host) })
}

fn deposit(rig: &mut Rig, to: &str, key: &str) -> Item {
    let commit = Ending::Commit(rig.commit(&account(to)));
    rig.turn(&request(&account(to), key).subject, commit)
}

fn part(subject: Subject, ending: Ending) -> Part {
    Part { subject, outcome: codec::encode(&Outcome::new(ending, Seal(0))) }
}

fn written(rig: &Rig, entity: &str, version: u64) -> Commit {
    commit(&account(entity), version, rig.now)
}

/// Ann's first commit, which has read Bob's state with this seal and gives him this version.
fn pay(rig: &mut Rig, read: Seal, version: u64) -> Item {
    let subject = request(&account("ann"), "pay").subject;
    let credit = Part::request(subject.id(), 1, (account("bob"), "credit"), "1".into()).subject;
    let joint = Joint {
        written: None,
        read: vec![(account("bob"), read)],
        parts: vec![part(credit, Ending::Commit(written(rig, "bob", version)))],
        own: part(subject.clone(), Ending::Commit(written(rig, "ann", 1))),
    };
    rig.turn(&subject, Ending::Joint(Box::new(joint)))
}

/// Bob has one commit, whose seal this gives, and is lent to Ann.
fn lent_to_ann() -> (Rig, Seal) {
    let mut rig = Rig::new();
    let deposit = deposit(&mut rig, "bob", "first");
    rig.apply(vec![deposit]);
    post_and_deliver(&mut rig, lend("bob", "ann"));
    let seal = Record::seal_of(rig.record(&account("bob")).as_ref());
    (rig, seal)
}

fn versions(rig: &mut Rig) -> [u64; 2] {
    ["ann", "bob"].map(|it| rig.record(&account(it)).map_or(0, |record| record.version))
}

#[test]
fn nothing_reads_or_changes_a_lent_entity_until_it_is_back() {
    let (mut rig, _) = lent_to_ann();
    let read_with = |host: &str, entity: &str| {
        let entities: Vec<Entity> = vec![account(entity)];
        Item::Atomic(Atomic::Read { host: account(host), entities, nonce: Seal(1) })
    };
    let read = || Item::Read { entity: account("bob"), nonce: Seal(1) };
    assert!(!is_void(&mut rig, read_with("ann", "bob")));
    let (early, late) = (deposit(&mut rig, "bob", "second"), deposit(&mut rig, "bob", "second"));
    for item in [early, read(), lend("bob", "cy"), read_with("bob", "bob"), read_with("cy", "bob")]
    {
        assert!(is_void(&mut rig, item));
    }
    post_and_deliver(&mut rig, give_back("bob", "ann"));
    assert!(!is_void(&mut rig, late) && !is_void(&mut rig, read()));
    assert!(is_void(&mut rig, read_with("ann", "bob")));
}

#[test]
fn a_call_is_decided_only_on_the_state_that_is_borrowed() {
    for (is_stale, version, is_returned, expected) in [
        (false, 2, false, [1, 2]),
        (true, 2, false, [0, 1]),
        (false, 3, false, [0, 1]),
        (false, 2, true, [0, 1]),
    ] {
        let (mut rig, seal) = lent_to_ann();
        if is_returned {
            post(&mut rig, give_back("bob", "ann"));
        }
        let pay = pay(&mut rig, if is_stale { Seal::default() } else { seal }, version);
        match expected {
            [0, _] => assert!(is_void(&mut rig, pay)),
            _ => post_and_deliver(&mut rig, pay),
        }
        assert_eq!(versions(&mut rig), expected);
    }
}

#[test]
fn a_return_cannot_pass_a_commit_and_no_step_is_taken_twice() {
    let (mut rig, seal) = lent_to_ann();
    let pay = pay(&mut rig, seal, 2);
    let (commit, back) =
        (post(&mut rig, pay).remove(0), post(&mut rig, give_back("bob", "ann")).remove(0));
    let voids = [&back, &commit, &commit, &back].map(|step| is_void(&mut rig, deliver(step)));
    assert_eq!((voids, versions(&mut rig)), ([true, false, true, false], [1, 2]));
}

#[test]
fn a_deletion_that_a_restore_repeats_comes_after_the_part_that_was_on_its_way() {
    for returns_with_part in [false, true] {
        let (mut rig, seal) = lent_to_ann();
        let pay = pay(&mut rig, seal, 2);
        let steps = match returns_with_part {
            true => post_all(&mut rig, vec![pay, give_back("bob", "ann")]),
            false => [post(&mut rig, pay), post(&mut rig, give_back("bob", "ann"))].concat(),
        };
        assert_eq!(steps.len(), if returns_with_part { 1 } else { 2 });
        rig.state.is_restored = true;
        let deletion = Item::RestoredLater(Box::new(AfterCut::Deletion(account("bob"))));
        assert!(!is_void(&mut rig, deletion));
        for step in &steps {
            assert!(!is_void(&mut rig, deliver(step)));
            assert!(rig.state.tables.get(&QueuedKey(step.0)).unwrap().is_none(), "it is parked");
        }
        assert_eq!(versions(&mut rig), [1, 3]);
        assert!(rig.record(&account("bob")).unwrap().is_tombstone());
    }
}

/// A shard that has lost the commit which delegated an invocation delegates it again.
#[test]
fn a_loan_is_returned_although_its_host_has_run_an_invocation_twice() {
    let (mut rig, seal) = lent_to_ann();
    let [own, again] =
        [("ann", "pay"), ("bob", "first")].map(|it| request(&account(it.0), it.1).subject);
    let joint = Joint {
        written: None,
        read: vec![(account("bob"), seal)],
        parts: vec![part(again, Ending::Commit(written(&rig, "bob", 2)))],
        own: part(own.clone(), Ending::Commit(written(&rig, "ann", 1))),
    };
    let pay = rig.turn(&own, Ending::Joint(Box::new(joint)));
    let commit = post(&mut rig, pay).remove(0);
    post(&mut rig, deliver(&commit));
    post_and_deliver(&mut rig, give_back("bob", "ann"));
    assert!(!rig.state.tables.is_lent("account/bob").unwrap());
    assert_eq!(versions(&mut rig), [1, 1]);
}

#[test]
fn a_part_whose_loan_is_lost_is_completed_only_on_the_state_that_it_follows() {
    for has_moved_on in [false, true] {
        let (mut rig, seal) = lent_to_ann();
        let pay = pay(&mut rig, seal, 2);
        let commit = post(&mut rig, pay).remove(0);
        // As after a recovery, the entity is not lent when the part comes.
        let (mut lender, _) = lent_to_ann();
        post_and_deliver(&mut lender, give_back("bob", "ann"));
        let Applied { statements, .. } = rig.apply(vec![Item::Sending(Sending::Restate {
            to: SHARD,
            first: commit.0.position,
            sends: 1,
            bytes: 1,
        })]);
        let [AnyStatement::Batch(batch)] = &statements[..] else { panic!("it is not restated") };
        let stream = StreamId { epoch: Epoch(7), ..batch.stream };
        accept(&mut lender, Batch { stream, predecessor: Predecessor::None, ..batch.clone() });
        let id = stream.at(commit.0.position);
        assert!(!is_void(&mut lender, Item::Atomic(Atomic::Deliver(id))));
        assert_eq!(versions(&mut lender), [0, 1]);
        if has_moved_on {
            let deposit = deposit(&mut lender, "bob", "second");
            lender.apply(vec![deposit]);
        }
        assert!(!is_void(&mut lender, Item::Atomic(Atomic::Complete(id))));
        let is_parked = lender.state.tables.get(&QueuedKey(id)).unwrap().is_some();
        assert_eq!((versions(&mut lender), is_parked), ([0, 2], has_moved_on));
    }
}

/// Ann hands her payment to Bob.
fn post_delegation(rig: &mut Rig) -> (SendId, PendingSend) {
    let (request, wanted) =
        (request(&account("ann"), "pay"), Wanted { entities: Vec::new(), seed: [0; 16] });
    let hosted = Box::new(Hosted { request, wanted, since: rig.now, brings_loan: false });
    let delegate = Item::Atomic(Atomic::Delegate { host: account("bob"), hosted, token: None });
    post(rig, delegate).remove(0)
}

/// The same, but gives the item with which he would put it off.
fn delegate(rig: &mut Rig) -> Item {
    Item::Receiving(Receiving::Park { send: post_delegation(rig).0, reason: "busy".into() })
}

#[test]
fn a_hosted_invocation_fails_for_the_crashes_that_name_its_clients_request() {
    for (version, names_guest, fails) in [
        (Version::RELEASE_0_6, true, true),
        (Version::RELEASE_0_6, false, false),
        (Version::RELEASE_0_5, true, false),
        (Version::RELEASE_0_5, false, true),
    ] {
        let mut rig = Rig::new();
        rig.version = version;
        let (id, PendingSend { purpose, to, handler, body, .. }) = post_delegation(&mut rig);
        let send = EncodedRequest::of_send(id, purpose, to, &handler, &body);
        let seal = if names_guest { send.suspect_seal() } else { send.seal() };
        let incidents =
            [1, 2, 3].map(|it| Incident::new(seal, Harm::Crashed, MachineId(it))).into();
        let fatal = Item::Fatal { candidate: candidate(&send.decode().subject), incidents };
        assert_eq!(is_void(&mut rig, fatal), !fails, "{version} {names_guest}");
    }
}

#[test]
fn the_end_of_a_delegated_rerun_brings_its_mark_back_to_the_caller() {
    let mut rig = Rig::new();
    (rig.version, rig.state.is_restored) = (Version::RELEASE_0_6, true);
    let (entity, id) = (account("ann"), request(&account("ann"), "pay").subject.id());
    rig.apply(vec![Item::RestoredLater(Box::new(AfterCut::Call { entity, id }))]);
    let put_off = delegate(&mut rig);
    let (_, end) = post(&mut rig, put_off).remove(0);
    assert!(Cause::of_send(&end, rig.version).is_some_and(|it| it.rerun.is_some()));
}

#[test]
fn the_withdrawn_repeat_of_a_lost_call_is_ended_but_not_said_to_be_cancelled() {
    let mut rig = Rig::new();
    (rig.version, rig.state.is_restored) = (Version::RELEASE_0_6, true);
    let (entity, id) = (account("ann"), request(&account("ann"), "pay").subject.id());
    rig.apply(vec![Item::RestoredLater(Box::new(AfterCut::Call { entity, id }))]);
    let put_off = delegate(&mut rig);
    rig.apply(vec![Item::Cancel(Cancellation::new(account("ann"), "pay".into()))]);

    let withdrawal = post(&mut rig, put_off).remove(0);
    let told = rig.apply(vec![deliver(&withdrawal)]).statements;
    assert!(!told.iter().any(|it| matches!(it, AnyStatement::Concluded(_))), "{told:?}");
    let at_home = deposit(&mut rig, "ann", "pay");
    assert!(is_void(&mut rig, at_home));
}

/// A caller who goes by the code takes `handler_failed` to mean that nothing has committed.
#[test]
fn a_delegated_call_whose_host_has_lost_it_ends_as_expired() {
    let mut rig = Rig::new();
    rig.version = Version::ENDED_LOST_KEYS;
    let put_off = delegate(&mut rig);
    // The host's answer is never delivered.
    post(&mut rig, put_off);
    let id = request(&account("ann"), "pay").subject.id();
    let inquiry = post(&mut rig, Item::Atomic(Atomic::Inquire(id))).remove(0);
    let answer = post(&mut rig, deliver(&inquiry)).remove(0);
    let told = rig.apply(vec![deliver(&answer)]).statements;
    let has_failed = |it: &AnyStatement| format!("{it:?}").contains("Failed");
    assert!(!told.iter().any(has_failed), "it is said to have failed");
    let (entity, nonce) = (account("ann"), twinrun_proto::Seal::default());
    let recall = Item::recall(entity.clone(), KeyId::of(&entity, "pay"), nonce);
    let answer = rig.apply(vec![recall]).statements.remove(0);
    assert!(matches!(answer, AnyStatement::Answer(Answer::Expired(_))), "{answer:?}");
}

/// The lost commits may have had its commit, and its host now runs it on other state.
#[test]
fn a_call_that_was_delegated_at_a_loss_is_said_neither_to_have_failed_nor_to_be_cancelled() {
    let losses = || {
        let restore = Item::RestoredLater(Box::new(AfterCut::UndatedKeys { are_in_doubt: true }));
        [restore, Item::Atomic(Atomic::Recovered)]
    };
    for (loss, is_cancelled) in
        [false, true].into_iter().flat_map(|it| losses().map(|loss| (loss, it)))
    {
        let (mut rig, entity) = (Rig::new(), account("ann"));
        rig.version = Version::ENDED_LOST_KEYS;
        let (send, PendingSend { purpose, to, handler, body, .. }) = post_delegation(&mut rig);
        rig.apply(vec![loss]);
        let ending = if is_cancelled {
            rig.apply(vec![Item::Cancel(Cancellation::new(entity.clone(), "pay".into()))]);
            Item::Receiving(Receiving::Park { send, reason: "busy".into() })
        } else {
            let hosted = EncodedRequest::of_send(send, purpose, to, &handler, &body);
            let crash = |it| Incident::new(hosted.suspect_seal(), Harm::Crashed, MachineId(it));
            let incidents = [1, 2, 3].map(crash).into();
            Item::Fatal { candidate: candidate(&hosted.decode().subject), incidents }
        };
        let end = post(&mut rig, ending).remove(0);
        let told = rig.apply(vec![deliver(&end)]).statements;
        assert!(!told.iter().any(|it| matches!(it, AnyStatement::Concluded(_))), "{told:?}");
        let recall = Item::recall(entity.clone(), KeyId::of(&entity, "pay"), Default::default());
        let answer = rig.apply(vec![recall]).statements.remove(0);
        assert!(matches!(answer, AnyStatement::Answer(Answer::Expired(_))), "{answer:?}");
    }
}

#[test]
fn a_delegated_invocation_can_be_ended_only_by_its_host() {
    for (version, end_if_cancelled) in [
        (Version::RELEASE_0_6, None),
        (Version::RELEASE_0_6, Some(End::Cancelled)),
        (Version::RELEASE_0_5, None),
        (Version::RELEASE_0_5, Some(End::Failed { message: "busy".into() })),
    ] {
        let (mut rig, ann, is_cancelled) = (Rig::new(), account("ann"), end_if_cancelled.is_some());
        rig.version = version;
        let put_off = delegate(&mut rig);
        let at_home = deposit(&mut rig, "ann", "pay");
        assert!(is_void(&mut rig, at_home));
        if is_cancelled {
            let cancel = Item::Cancel(Cancellation::new(account("ann"), "pay".into()));
            let answer = rig.apply(vec![cancel]).statements.remove(0);
            assert!(matches!(answer, AnyStatement::Answer(Answer::Underway(_))));
        }

        // Its ID is free again once the host has given up, unless a caller has cancelled it meanwhile.
        post_and_deliver(&mut rig, put_off);
        let stored = rig.state.tables.conclusion(&ann, KeyId::of(&ann, "pay")).unwrap();
        assert_eq!(stored.map(|it| it.end), end_if_cancelled);
        let at_home = deposit(&mut rig, "ann", "pay");
        assert_eq!(is_void(&mut rig, at_home), is_cancelled);
    }
}

#[test]
fn a_delegated_invocation_whose_entity_is_deleted_meanwhile_is_refused_for_that() {
    let (mut rig, ann) = (Rig::new(), account("ann"));
    rig.version = Version::RELEASE_0_6;
    let put_off = delegate(&mut rig);
    let record = Record::new(&ann, 1, deletion::TOMBSTONE, rig.now, deletion::NO_STATE.into());
    let deleted = Commit { record, handler: deletion::HANDLER.into(), ..rig.commit(&ann) };
    let deleted = rig.turn(&request(&ann, "delete").subject, Ending::Commit(deleted));
    assert!(!is_void(&mut rig, deleted));

    let withdrawal = post(&mut rig, put_off).remove(0);
    let told = rig.apply(vec![deliver(&withdrawal)]).statements;
    assert!(
        told.iter().any(|it| matches!(it, AnyStatement::Refused { why: Refusal::Deleted, .. }))
    );
}
