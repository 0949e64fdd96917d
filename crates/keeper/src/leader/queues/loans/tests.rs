//! Who gets a loan, and who keeps it.

use std::convert::Infallible;
use std::time::Duration;

use twinrun_proto::Timestamp;

use super::borrower::Need;
use super::*;
use crate::leader::timing::KEEP_RECALLED_FOR;

fn account(key: &str) -> Entity {
    Entity::new("account", key).unwrap()
}

fn parties(entity: &str, host: &str) -> Parties {
    Parties { entity: account(entity), host: account(host) }
}

fn since(time: u64) -> Priority {
    Priority::since(Timestamp(time))
}

fn describe(Actions { items, signals, .. }: Actions) -> String {
    let items = items.iter().map(|item| match item {
        Atomic::Lend { host, .. } => format!("lend to {}", host.key()),
        Atomic::Return { entity, .. } => format!("return {}", entity.key()),
        other => format!("{other:?}"),
    });
    let signals = signals.iter().map(|(parties, signal, _)| match signal {
        Signal::Recall(priority) => format!("recall for {}", priority.since.0),
        _ => format!("borrow {}", parties.entity.key()),
    });
    items.chain(signals).collect::<Vec<_>>().join(", ")
}

fn poll_lender(lender: &mut Lender, is_busy: bool) -> String {
    let mut actions = Actions::default();
    let Ok(()) = lender.poll(Moment(0), |_| Ok::<_, Infallible>(is_busy), &mut actions);
    describe(actions)
}

fn poll_borrower(borrower: &mut Borrower<()>, after: Duration, is_in_use: bool) -> String {
    let mut actions = Actions::default();
    borrower.poll((Moment(0) + after, 1), |_| is_in_use, |_| Ok(true), &mut actions).unwrap();
    describe(actions)
}

/// An invocation from time 5 needs `a` and `b`, and has `a`.
fn half_way() -> (Borrower<()>, NeedId) {
    let (mut borrower, mut need) = (Borrower::default(), Need::new((), account("host"), since(5)));
    need.entities = vec![account("a"), account("b")];
    let id = borrower.needs.insert(need);
    borrower.gather(Moment(0), id);
    assert_eq!(poll_borrower(&mut borrower, Duration::ZERO, false), "borrow a, borrow b");
    borrower.note_arrival(Moment(0), parties("a", "host"), 1);
    (borrower, id)
}

#[test]
fn an_entity_goes_to_the_oldest_host_and_has_one_run_of_its_own_between_loans() {
    let (mut lender, entity) = (Lender::default(), account("a"));
    lender.add_request(parties("a", "young"), since(9), 1);
    lender.add_request(parties("a", "old"), since(3), 1);
    assert_eq!(poll_lender(&mut lender, true), "");
    assert!(!lender.take_turn(&entity));
    assert_eq!(poll_lender(&mut lender, false), "lend to old");
    lender.confirm(parties("a", "old"));
    assert_eq!(poll_lender(&mut lender, false), "recall for 9");
    lender.note_own_work(&entity, since(7));
    assert_eq!(poll_lender(&mut lender, false), "recall for 7");

    lender.note_back(entity.clone(), true);
    assert_eq!(poll_lender(&mut lender, false), "");
    assert_eq!([(); 2].map(|()| lender.take_turn(&entity)), [true, false]);
    assert_eq!(poll_lender(&mut lender, false), "lend to young");
    lender.confirm(parties("a", "young"));
    lender.note_back(entity.clone(), false);
    // Nothing would wake a run that was refused now.
    assert!(lender.take_turn(&entity));
    assert_eq!((&*poll_lender(&mut lender, false), lender.is_empty()), ("", true));
}

#[test]
fn a_recalled_loan_is_kept_only_from_the_younger_and_only_for_a_while() {
    let (at_once, later) = (Duration::ZERO, KEEP_RECALLED_FOR.first);
    for (recalled_for, after, is_in_use, expected) in [
        (4, at_once, false, "return a"),
        (4, later, true, ""),
        (6, at_once, false, ""),
        (6, later, false, "return a"),
    ] {
        let (mut borrower, _) = half_way();
        borrower.note_recall(Moment(0), parties("a", "host"), since(recalled_for));
        assert_eq!(poll_borrower(&mut borrower, after, is_in_use), expected);
    }
}

#[test]
fn a_loan_to_an_earlier_leader_ends_the_one_whose_row_it_takes() {
    let ((mut borrower, id), mut actions) = (half_way(), Actions::default());
    borrower.return_unusable(Moment(0), parties("a", "host"), &mut actions);
    assert_eq!(describe(actions), "return a");
    borrower.note_arrival(Moment(0), parties("b", "host"), 1);
    assert_eq!(borrower.lacking(id), Some(account("a")));
    assert_eq!(poll_borrower(&mut borrower, Duration::ZERO, false), "borrow a");
}

#[test]
fn one_that_has_given_way_asks_again_once_its_other_entities_have_come() {
    let ((mut borrower, id), waited) = (half_way(), KEEP_RECALLED_FOR.first);
    borrower.note_recall(Moment(0), parties("a", "host"), since(6));
    assert_eq!(poll_borrower(&mut borrower, waited, false), "return a");
    assert_eq!(poll_borrower(&mut borrower, waited, false), "");
    borrower.note_arrival(Moment(0) + waited, parties("b", "host"), 1);
    assert_eq!(poll_borrower(&mut borrower, waited, false), "borrow a");

    // It now keeps a loan for twice as long.
    borrower.note_recall(Moment(0) + waited, parties("b", "host"), since(6));
    assert_eq!(poll_borrower(&mut borrower, 2 * waited, false), "");
    borrower.note_arrival(Moment(0) + 2 * waited, parties("a", "host"), 1);
    assert_eq!(borrower.met, [id]);
    borrower.remove(id);
    assert_eq!(poll_borrower(&mut borrower, 2 * waited, false), "return a, return b");
    assert!(borrower.is_empty());
}

#[test]
fn those_in_line_keep_a_recalled_loan_and_newcomers_wait_for_the_next() {
    let ((mut borrower, in_line), backlog) = (half_way(), 10 * KEEP_RECALLED_FOR.first);
    borrower.note_arrival(Moment(0), parties("b", "host"), 1);
    borrower.note_recall(Moment(0), parties("a", "host"), since(4));
    let mut newcomer = Need::new((), account("host"), since(6));
    newcomer.entities = vec![account("a")];
    let newcomer = borrower.needs.insert(newcomer);
    borrower.gather(Moment(0), newcomer);
    assert_eq!(poll_borrower(&mut borrower, backlog, false), "");
    assert_eq!(borrower.met, [in_line]);

    borrower.remove(in_line);
    assert_eq!(poll_borrower(&mut borrower, backlog, false), "return a, return b");
    assert_eq!(poll_borrower(&mut borrower, backlog, false), "borrow a");
    borrower.note_arrival(Moment(0), parties("a", "host"), 1);
    assert_eq!(borrower.met, [in_line, newcomer]);
}

#[test]
fn a_read_that_passes_the_limit_at_one_shard_gets_no_loan_there() {
    let mut loans = Loans::default();
    for (priority, keys) in [(since(1), ["a", "b", "c"]), (since(2), ["d", "d", "e"])] {
        let borrow = Signal::Borrow {
            term: 1,
            priority,
            host_demand: None,
            is_repeat: false,
            is_read: true,
        };
        loans.add_signals(Sealed::new(keys.map(|it| (parties(it, "host"), borrow.clone())).into()));
    }
    let Ok(()) = loans.turn_down_large_reads(|_| Ok::<_, Infallible>(1 << 20));
    let refusals = ["a", "b", "c"].map(|it| (parties(it, "host"), Signal::TooLarge(since(1)), 0));
    assert_eq!((loans.actions.signals, loans.arrivals.len()), (refusals.into(), 3));
}
