//! Each kind of item: what it states if it is sound, and that it changes nothing if it is not.

use std::time::Duration;

use twinrun_proto::disk::{LogId, TERMS_PER_RECOVERY};
use twinrun_proto::evidence::{Disagreement, Testimony};
use twinrun_proto::incident::{Harm, Incident};
use twinrun_proto::order::{Order, ServiceEdit};
use twinrun_proto::outcome::{Commit, Ending, Execution, Outgoing};
use twinrun_proto::proof::{End, Statement};
use twinrun_proto::request::{Record, Subject};
use twinrun_proto::time::WitnessedTime;
use twinrun_proto::timeline::{Beginning, RestoreKind};
use twinrun_proto::version::Version;
use twinrun_proto::view::{Change, Node, Role, Shape, View};
use twinrun_proto::{MachineId, Seal, Sealed, ShardId, Timestamp};

use crate::entry::{Attestors, EntryWriter, Item, Turn};
use crate::rig::{self, Rig, SHAPE, account, request};
use crate::rows::TimerKey;
use crate::{Answer, AnyStatement, Applied};

const VOID: &str = "void";
const HOUR: Duration = Duration::from_secs(3600);

/// Ann is at version 1, has used the key `first`, and has a timer that is due in an hour.
fn rig() -> Rig {
    let (mut rig, ann) = (Rig::new(), account("ann"));
    let (handler, body, delay) = ("note".into(), "1".into(), Some(HOUR));
    let sends = vec![Outgoing { to: ann.clone(), handler, body, delay, bounce: None }];
    let commit = Ending::Commit(Commit { sends, ..rig.commit(&ann) });
    let first = rig.turn(&call("first"), commit);
    rig.apply(vec![first]);
    rig
}

fn call(key: &str) -> Subject {
    request(&account("ann"), key).subject
}

fn input(rig: &mut Rig) -> Seal {
    Record::seal_of(rig.record(&account("ann")).as_ref())
}

/// A sound commit under a new key, which may be altered before the crew attests it and after.
fn commit(rig: &mut Rig, before: fn(&mut Attestors, &mut Commit), after: fn(&mut Turn)) -> Item {
    let (mut attestors, mut commit) = (rig::attestors(), rig.commit(&account("ann")));
    before(&mut attestors, &mut commit);
    let mut turn = rig::turn_by(&attestors, &call("new"), input(rig), Ending::Commit(commit));
    after(&mut turn);
    Item::Turns { attestors, turns: vec![turn] }
}

fn diverged(rig: &mut Rig, machines: &[u32], outcomes: [u64; 2]) -> Item {
    let (Attestors { attempt, build, .. }, crew) = (rig::attestors(), rig::crew(machines));
    let (subject, input) = (call("new"), input(rig));
    let testify = |(&by, outcome)| {
        let attestation =
            Execution::sealed(attempt, build, &subject, input, outcome).attestation(by);
        Testimony { by, attempt, outcome, attestation }
    };
    let copies = crew.iter().zip(outcomes.map(Seal)).map(testify).collect();
    let evidence = Box::new(Disagreement { build, copies, off_tape: None });
    Item::Diverged { candidate: rig::candidate(&subject), crew, evidence }
}

fn fatal(machines: [u32; 3]) -> Item {
    let incident = |machine| Incident::new(call("new").seal, Harm::Crashed, MachineId(machine));
    Item::Fatal {
        candidate: rig::candidate(&call("new")),
        incidents: machines.map(incident).into(),
    }
}

fn fire(rig: &mut Rig, after: Duration, shift: Duration) -> Item {
    let timers = rig.state.tables.all::<TimerKey>().unwrap().map(|timer| timer.key).collect();
    let mut time = WitnessedTime::agreed(rig.now + after);
    time.at = time.at + shift;
    Item::Fire { timers, time }
}

fn recall(key: &str) -> Item {
    Item::Recall { entity: account("ann"), id: call(key).id(), nonce: Seal(1) }
}

fn summary(applied: &Applied) -> String {
    let end = |end: &End| match end {
        End::Committed { version, .. } => format!("committed {version}"),
        End::Declined { reason } => format!("declined {reason}"),
        End::Erased { .. } => "erased".into(),
        End::Cancelled => "cancelled".into(),
        End::Diverged { crews } => format!("diverged on {} crews", crews.len()),
        End::Failed { message } => format!("failed: {message}"),
    };
    let statements = applied.statements.iter().map(|statement| match statement {
        AnyStatement::Concluded(it) => {
            format!("{} in {}", end(&it.conclusion.end), it.conclusion.attempts)
        }
        AnyStatement::Answer(Answer::Concluded(.., it)) => {
            format!("recalls {}", end(&it.conclusion.end))
        }
        AnyStatement::Answer(Answer::Unused(_)) => "unused".into(),
        AnyStatement::Answer(Answer::Reading(it)) => {
            format!("reads {:?}", it.record.as_ref().map(|it| it.version))
        }
        AnyStatement::Answer(Answer::Admin(answer)) => format!("{answer:?}"),
        AnyStatement::Batch(batch) => format!("sends {}", batch.length),
        AnyStatement::View(view) => format!("view {}", view.version),
        other => format!("{other:?}"),
    });
    statements.chain((0..applied.voided).map(|_| VOID.into())).collect::<Vec<_>>().join(", ")
}

#[track_caller]
fn check(mut rig: Rig, what: &str, item: impl FnOnce(&mut Rig) -> Item, expected: &str) {
    let (item, rows) = (item(&mut rig), rig.store.rows());
    assert_eq!(summary(&rig.apply(vec![item])), expected, "{what}");
    assert!(expected != VOID || rig.store.rows() == rows, "{what} has changed a row");
}

type Case = (&'static str, fn(&mut Rig) -> Item, &'static str);

#[test]
fn a_turn_counts_only_if_a_full_crew_attests_it_on_the_present_state() {
    let cases: &[Case] = &[
        ("a commit", |it| commit(it, |_, _| {}, |_| {}), "committed 2 in 1"),
        (
            "a decline",
            |it| it.turn(&call("new"), Ending::Decline { reason: "no".into() }),
            "declined no in 1",
        ),
        (
            "a panic",
            |it| it.turn(&call("new"), Ending::Fail { message: "oh".into() }),
            "failed: oh in 1",
        ),
        ("a retry", |it| it.turn(&call("new"), Ending::Retry { message: "later".into() }), VOID),
        ("a used key", |it| it.turn(&call("first"), Ending::Decline { reason: "no".into() }), VOID),
        ("two copies", |it| commit(it, |by, _| by.crew = rig::crew(&[1, 2]), |_| {}), VOID),
        (
            "a shared machine",
            |it| commit(it, |by, _| by.crew = rig::crew(&[1, 2, 1]), |_| {}),
            VOID,
        ),
        ("a wrong attestation", |it| commit(it, |_, _| {}, |turn| turn.attestations.0 ^= 1), VOID),
        (
            "another key",
            |it| commit(it, |_, _| {}, |turn| turn.candidate.subject = call("x")),
            VOID,
        ),
        (
            "another outcome",
            |it| {
                commit(
                    it,
                    |_, _| {},
                    |turn| turn.outcome = [&turn.outcome[..], &[0]].concat().into(),
                )
            },
            VOID,
        ),
        (
            "a broken seal",
            |it| commit(it, |_, commit| commit.record.value = "9".into(), |_| {}),
            VOID,
        ),
        (
            "a skipped version",
            |it| {
                commit(
                    it,
                    |_, commit| *commit = rig::commit(&account("ann"), 3, Timestamp(0)),
                    |_| {},
                )
            },
            VOID,
        ),
        (
            "an older state",
            |it| {
                let commit = Ending::Commit(it.commit(&account("ann")));
                let turns = vec![rig::turn(&call("new"), Seal::default(), commit)];
                Item::Turns { attestors: rig::attestors(), turns }
            },
            VOID,
        ),
    ];
    cases.iter().for_each(|(what, item, expected)| check(rig(), what, item, expected));

    let shape = Shape { shards: 2, ..SHAPE };
    let other = ShardId(1 - account("ann").shard(shape.shards).0);
    check(Rig::of(other, shape), "another shard's", |it| commit(it, |_, _| {}, |_| {}), VOID);
}

#[test]
fn questions_timers_and_rejections_state_what_the_rows_bear_out() {
    let crashed = "failed: the handler crashed every worker that ran it in 1";
    let cases: &[Case] = &[
        ("a read", |_| Item::Read { entity: account("ann"), nonce: Seal(1) }, "reads Some(1)"),
        ("no state", |_| Item::Read { entity: account("bob"), nonce: Seal(1) }, "reads None"),
        ("a used key", |_| recall("first"), "recalls committed 1"),
        ("a new key", |_| recall("new"), "unused"),
        ("a barrier", |_| Item::Barrier, "Done"),
        ("a due timer", |it| fire(it, HOUR, Duration::ZERO), "sends 1"),
        ("an early timer", |it| fire(it, HOUR / 2, Duration::ZERO), VOID),
        ("a time on the leader's word", |it| fire(it, Duration::ZERO, HOUR), VOID),
        ("a divergence", |it| diverged(it, &[1, 2, 3], [1, 2]), ""),
        ("copies that agree", |it| diverged(it, &[1, 2, 3], [1, 1]), VOID),
        ("three crashes", |_| fatal([1, 2, 3]), crashed),
        ("two machines' crashes", |_| fatal([1, 2, 1]), VOID),
        ("a change with no view", |_| Item::Change(Box::new(Change::ClearAlarm)), VOID),
        (
            "an expiry of what is not suspended",
            |it| {
                let retry = Ending::Retry { message: String::new() };
                let turn = Box::new(rig::turn(&call("new"), input(it), retry));
                let time = WitnessedTime::agreed(it.now + HOUR);
                Item::Expired { attestors: rig::attestors(), turn, time }
            },
            VOID,
        ),
    ];
    cases.iter().for_each(|(what, item, expected)| check(rig(), what, item, expected));
}

#[test]
fn an_invocation_is_rejected_after_four_divergences_on_fresh_machines() {
    let mut rig = rig();
    for (machines, expected) in [
        ([1, 2, 3], ""),
        ([3, 4, 5], VOID),
        ([4, 5, 6], ""),
        ([1, 2, 3], ""),
        ([4, 5, 6], "diverged on 4 crews in 4"),
        ([1, 2, 3], VOID),
    ] {
        let item = diverged(&mut rig, &machines, [1, 2]);
        assert_eq!(summary(&rig.apply(vec![item])), expected);
    }
}

#[test]
fn a_timer_fires_once() {
    let mut rig = rig();
    let [first, again] = [(); 2].map(|()| fire(&mut rig, HOUR, Duration::ZERO));
    assert_eq!([first, again].map(|item| summary(&rig.apply(vec![item]))), ["sends 1", ""]);
}

#[test]
fn the_directory_counts_each_change_and_takes_a_keepers_view_only_after_a_recovery() {
    let mut rig = Rig::of(ShardId::DIRECTORY, SHAPE);
    rig.version = Version::RELEASE_0_4;
    let keepers = ["a", "b", "c"].map(|name| Node::named(name, Role::Keeper));
    let view = |version| Box::new(View { version, ..View::founding(SHAPE, keepers.to_vec()) });
    let publish = |version| Item::Publish(view(version), Statement::seal(&*view(version)));
    let join = || {
        Item::Change(Box::new(Change::Join(Node {
            address: "w:1".into(),
            ..Node::named("w", Role::Worker)
        })))
    };
    for (item, expected) in [
        (publish(0), "view 0"),
        (join(), "Done, view 1"),
        (join(), "Done, view 1"),
        (publish(0), "view 1"),
        (Item::Publish(view(7), Seal(0)), VOID),
        (publish(7), "view 1"),
    ] {
        assert_eq!(summary(&rig.apply(vec![item])), expected);
    }
    // The second recovery has lost a view that came after an earlier one.
    for (recoveries, offered, expected) in
        [(1, 7, 1 << 32), (1, 5 << 32, 1 << 32), (2, (5 << 32) + 7, 6_u64 << 32)]
    {
        rig.term = recoveries * TERMS_PER_RECOVERY;
        assert_eq!(summary(&rig.apply(vec![publish(offered)])), format!("view {expected}"));
    }
}

#[test]
fn a_restored_directory_refuses_every_order_from_before_its_first_entry() {
    let mut rig = Rig::of(ShardId::DIRECTORY, SHAPE);
    rig.version = Version::ONE_HOLD;
    let mut view = View::founding(SHAPE, vec![Node::named("k", Role::Keeper)]);
    view.beginning = Beginning::of_restore(Seal(1), RestoreKind::Replacement, None, false);
    view.pause_all_services();
    let publish = || Item::Publish(Box::new(view.clone()), Statement::seal(&view));
    let resume = |rig: &mut Rig, issued_at| {
        let change = Change::EditService("bank".into(), ServiceEdit::pause(false));
        let order = Sealed::new(Order { change, history: view.history, issued_at });
        summary(&rig.apply(vec![Item::Change(Box::new(Change::Order(Box::new(order))))]))
    };
    let restored_at = rig.now.0;
    assert_eq!(summary(&rig.apply(vec![publish()])), "view 1");
    let late = resume(&mut rig, restored_at - 1);
    assert!(late.contains("recovered since"), "{late}");

    // A later leader's first entry refuses nothing.
    rig.now = rig.now + HOUR;
    assert_eq!(summary(&rig.apply(vec![publish()])), "view 1");
    let timely = resume(&mut rig, restored_at);
    assert!(timely.ends_with("view 2"), "{timely}");
}

#[test]
fn a_portion_of_a_listing_is_bounded_in_rows_and_in_bytes() {
    use twinrun_proto::disk::{Store, Table};
    use twinrun_proto::{InvocationId, codec};

    use crate::rows::{Key, Strikes, StrikesKey};

    for (crew_count, limit, most) in [(1, 30, 30), (50_000, 2000, 32)] {
        let mut rig = Rig::new();
        let (mut store, crew) = (rig.store.clone(), rig::attestors().crew);
        for nth in 0..100 {
            let id = InvocationId([nth; 16]);
            let row = Strikes { id, crews: vec![crew.clone(); crew_count] };
            store.put(Table::Metadata, &StrikesKey(id).raw(), Some(&codec::encode(&row)));
        }
        let (mut next, mut seen) = (Some(bytes::Bytes::new()), Vec::new());
        while let Some(after) = next {
            let portion = rig.state.tables.portion::<StrikesKey>(&after, limit).unwrap();
            assert!(portion.rows.len() <= most, "{} rows", portion.rows.len());
            seen.extend(portion.rows.iter().map(|(_, row)| row.id.0[0]));
            next = portion.next;
        }
        assert!(seen.into_iter().eq(0..100));
    }
}

#[test]
fn a_run_of_turns_leaves_the_rows_that_the_same_turns_leave_one_by_one() {
    let (ann, bob) = (account("ann"), account("bob"));
    let (mut apart, mut together, mut turns) = (rig(), rig(), Vec::new());
    for (nth, entity) in [&ann, &ann, &ann, &ann, &bob, &ann, &ann, &ann].into_iter().enumerate() {
        let ending = match nth {
            2 => Ending::Decline { reason: "no".into() },
            // It is void, as it skips a version.
            6 => Ending::Commit(rig::commit(entity, 99, apart.now)),
            _ => Ending::Commit(apart.commit(entity)),
        };
        let subject = request(entity, &nth.to_string()).subject;
        let input = Record::seal_of(apart.record(entity).as_ref());
        turns.push(rig::turn(&subject, input, ending.clone()));
        let alone = apart.turn(&subject, ending);
        apart.apply(vec![alone]);
    }
    let applied = together.apply(vec![Item::Turns { attestors: rig::attestors(), turns }]);
    assert_eq!((applied.voided, together.record(&ann).unwrap().version), (1, 6));
    assert_eq!(together.state.head().sum, apart.state.head().sum);
}

#[test]
fn a_leaders_own_copy_of_an_entry_stands_in_only_for_the_bytes_that_it_has_logged() {
    let write = |item: &Item| {
        let (mut writer, mut data) = (EntryWriter::default(), Vec::new());
        writer.push(item);
        (writer.encode_into(&mut data), data)
    };
    let (own, data) = write(&Item::Barrier);
    assert!(own.content_of(&data).is_some());

    let (mut rig, (_, other)) = (Rig::new(), write(&recall("first")));
    rig.state.proposed.push_back(own);
    let applied = rig.state.apply((LogId::FIRST, Seal::of_bytes(&other)), &other, true).unwrap();
    assert!(matches!(applied.statements[..], [AnyStatement::Answer(Answer::Unused(_))]));
}

#[test]
fn an_entry_whose_framing_has_a_flipped_bit_stops_no_replica() {
    let encoded = |version| {
        let read = || Item::Read { entity: account("ann"), nonce: Seal(1) };
        let (items, mut data) = (vec![read(), Item::Barrier, read()], Vec::new());
        crate::entry::Entry { version, items, ..Default::default() }.encode_into(&mut data);
        data
    };
    let flipped = |version, bit: usize, is_leader| {
        let (mut rig, mut data) = (Rig::new(), encoded(version));
        data[bit / 8] ^= 1 << (bit % 8);
        let id = twinrun_proto::disk::LogId { term: 1, index: 1 };
        let applied = rig.state.apply((id, Seal::of_bytes(&data)), &data, is_leader);
        let verdict = applied.map(|it| (it.digest(), it.voided)).ok()?;
        assert_eq!(rig.apply(vec![Item::Barrier]).voided, 0);
        Some(verdict)
    };
    let version = twinrun_proto::version::Versions::OF_THIS_BUILD.newest;
    // The first byte is the version.
    for bit in 8..8 * encoded(version).len() {
        let verdict = flipped(version, bit, true);
        assert!(verdict.is_some() && verdict == flipped(version, bit, false), "bit {bit}");
    }
    let in_packing = 15;
    assert_eq!(flipped(version, in_packing, true).unwrap().1, 1);
    assert_eq!(flipped(twinrun_proto::version::Version::RELEASE_0_6, in_packing, true), None);
}
