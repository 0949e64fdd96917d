//! A sound history of atomic payments passes, and each of their checks fails on a doctored one.

use twinrun_check::*;
use twinrun_proto::{MachineId, Name, NodeId, Seal};

fn pay(at: Micros, from: &str, legs: &[(&str, i64)], after: Option<(u64, i64)>) -> Call {
    let committed = |(version, balance)| {
        let (state, copies) = (State { version, balance }, [NodeId(0), NodeId(1)][..].into());
        let commit = Committed { state, outcome: None, result: Seal(0), copies, attempts: 1 };
        Answer::Committed { commit, delivered: true }
    };
    let answer = after.map_or(Answer::Declined { reason: "account_closed".into() }, committed);
    let legs = legs.iter().map(|(to, amount)| ((*to).into(), *amount)).collect();
    let (account, key, operation) = (from.into(), from.into(), Operation::Pay { legs });
    Call { account, key, operation, sent: at, answered: at + 10, answer }
}

/// `payer` is empty for the funding.
fn commit(account: &str, version: u64, payer: &str, amount: i64, balance: i64) -> FeedCommit {
    let (origin, idempotency_key) = (Some(payer.into()), Some(payer.into()));
    let events = [Posting { amount, balance }].into();
    FeedCommit { account: account.into(), version, origin, idempotency_key, events }
}

fn states<const N: usize>(states: [(&str, u64, i64); N]) -> Vec<(Name, State)> {
    states.map(|(account, version, balance)| (account.into(), State { version, balance })).into()
}

/// Ann and Bob pay each other at the same time, and then Cy's payment is declined.
fn sound() -> History {
    let between = states([("ann", 2, 7), ("bob", 2, 12), ("cy", 2, 11)]);
    History {
        copies: 2,
        machines: (0..2).map(|worker| (NodeId(worker), MachineId(worker))).collect(),
        opening: states([("ann", 1, 10), ("bob", 1, 10), ("cy", 1, 10)]),
        circles: vec![["ann", "bob", "cy"].map(Name::from).into()],
        calls: vec![
            pay(10, "ann", &[("bob", 2), ("cy", 1)], Some((2, 7))),
            pay(12, "bob", &[("ann", 5)], Some((3, 7))),
            pay(30, "cy", &[("ann", 1), ("shut", 1)], None),
        ],
        snapshots: vec![Snapshot { sent: 11, answered: 19, states: between }],
        feed: Some(vec![
            commit("ann", 1, "", 10, 10),
            commit("bob", 1, "", 10, 10),
            commit("cy", 1, "", 10, 10),
            commit("ann", 2, "ann", -3, 7),
            commit("ann", 3, "bob", 5, 12),
            commit("bob", 2, "ann", 2, 12),
            commit("bob", 3, "bob", -5, 7),
            commit("cy", 2, "ann", 1, 11),
        ]),
        closing: states([("ann", 3, 12), ("bob", 3, 7), ("cy", 2, 11)]),
        ..History::default()
    }
}

fn failures(doctor: impl FnOnce(&mut History, &mut Vec<FeedCommit>)) -> Vec<Check> {
    let mut history = sound();
    let mut feed = history.feed.take().unwrap();
    doctor(&mut history, &mut feed);
    check(&History { feed: Some(feed), ..history }).failures.into_keys().collect()
}

#[test]
fn a_sound_history_passes() {
    assert_eq!(failures(|_, _| {}), []);
}

#[test]
fn a_feed_fails_if_it_skips_repeats_reorders_or_alters_a_commit() {
    assert!(failures(|_, feed| drop(feed.remove(3))).contains(&Check::Feed));
    assert!(failures(|_, feed| drop(feed.pop())).contains(&Check::Feed));
    assert!(failures(|_, feed| feed.push(feed[0].clone())).contains(&Check::Feed));
    assert_eq!(failures(|_, feed| feed.swap(3, 4)), [Check::Feed]);
    assert_eq!(failures(|_, feed| feed[0].events[0].amount += 1), [Check::Feed]);
    assert_eq!(failures(|_, feed| feed.push(commit("cy", 3, "", 0, 11))), [Check::Feed]);
}

#[test]
fn a_read_of_half_a_payment_fails() {
    let torn = failures(|it, _| it.snapshots[0].states[2].1 = State { version: 1, balance: 10 });
    assert_eq!(torn, [Check::Totals, Check::Serializability]);
}

#[test]
fn a_read_of_a_state_that_was_undone_fails_although_it_adds_up() {
    let undone = states([("ann", 2, 8), ("bob", 2, 11), ("cy", 2, 11)]);
    assert_eq!(failures(|it, _| it.snapshots[0].states = undone), [Check::Feed]);
}

#[test]
fn a_leg_that_is_missing_or_was_left_by_a_decline_fails() {
    let missing = failures(|it, feed| {
        feed.pop();
        it.snapshots.clear();
        it.closing[2].1 = State { version: 1, balance: 10 };
    });
    assert!(missing.contains(&Check::Atomicity), "{missing:?}");
    let left = failures(|it, feed| {
        feed.push(commit("ann", 4, "cy", 1, 13));
        it.closing[0].1 = State { version: 4, balance: 13 };
    });
    assert!(left.contains(&Check::Atomicity), "{left:?}");
}

/// Each account's own history is sound, so no other check sees this.
#[test]
fn two_payments_that_each_come_first_on_one_account_fail() {
    let crossed = failures(|it, feed| {
        feed[5..7]
            .clone_from_slice(&[commit("bob", 2, "bob", -5, 5), commit("bob", 3, "ann", 2, 7)]);
        it.calls[1] = pay(12, "bob", &[("ann", 5)], Some((2, 5)));
        it.snapshots.clear();
    });
    assert_eq!(crossed, [Check::Serializability]);
}

#[test]
fn a_consistent_read_fails_if_it_is_from_the_past_or_the_future() {
    for (sent, answered) in [(23, 25), (1, 9)] {
        let moved = |it: &mut History, _: &mut _| {
            (it.snapshots[0].sent, it.snapshots[0].answered) = (sent, answered);
        };
        assert_eq!(failures(moved), [Check::Serializability]);
    }
}

#[test]
fn a_payment_that_one_reader_has_seen_and_a_later_one_has_not_fails() {
    let read = |sent, account: &str, version, balance| {
        let state = State { version, balance };
        Read { account: account.into(), sent, answered: sent + 1, state }
    };
    let reads = vec![read(13, "bob", 2, 12), read(15, "cy", 1, 10)];
    assert_eq!(failures(|it, _| it.reads = reads), [Check::Serializability]);
}
