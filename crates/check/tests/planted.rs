//! A sound history passes, and each check fails on an error planted in it.

use twinrun_check::*;
use twinrun_proto::admin::EffectState;
use twinrun_proto::{MachineId, NodeId, Seal};

const TRANSFER: usize = 1;
const PAYOUT: usize = 3;
const REJECTED: usize = 5;

fn committed(version: u64, balance: i64) -> Answer {
    let (state, copies) =
        (State { version, balance }, [NodeId(0), NodeId(1)].into_iter().collect());
    let commit = Committed { state, outcome: None, result: Seal(version), copies, attempts: 1 };
    Answer::Committed { commit, delivered: true }
}

fn call(at: Micros, key: &str, operation: Operation, answer: Answer) -> Call {
    Call { account: "ann".into(), key: key.into(), operation, sent: at, answered: at + 5, answer }
}

fn read(at: Micros, account: &str, version: u64, balance: i64) -> Read {
    Read { account: account.into(), sent: at, answered: at + 1, state: State { version, balance } }
}

fn at_bank(reference: &str, amount: i64, outcome: PayoutOutcome) -> BankRequest {
    let (account, reference, destination) = ("ann".into(), reference.into(), "iban".into());
    BankRequest { account, reference, destination, amount, outcome }
}

fn sound() -> History {
    let payout = |amount| Operation::Payout { destination: "iban".into(), amount };
    let short = Answer::Declined { reason: "insufficient_funds".into() };
    let crews = [[0, 1], [2, 3], [0, 1], [2, 3]].map(|crew| crew.map(NodeId).to_vec()).to_vec();
    History {
        copies: 2,
        machines: (0..5).map(|worker| (NodeId(worker), MachineId(worker % 4))).collect(),
        calls: vec![
            call(10, "a", Operation::Deposit { amount: 100 }, committed(1, 100)),
            call(20, "b", Operation::Transfer { to: "bob".into(), amount: 30 }, committed(2, 70)),
            call(30, "c", Operation::Withdraw { amount: 71 }, short),
            call(40, "d", payout(20), committed(3, 50)),
            call(50, "e", payout(5), committed(4, 45)),
            call(60, "f", payout(1), Answer::Diverged { attempts: 4, crews }),
            call(70, "a", Operation::Deposit { amount: 100 }, committed(1, 100)),
            call(80, "a", Operation::Deposit { amount: 7 }, Answer::KeyReused),
        ],
        reads: vec![read(21, "bob", 0, 0), read(22, "bob", 1, 30), read(26, "ann", 2, 70)],
        bank: vec![at_bank("d", 20, PayoutOutcome::Paid), at_bank("e", 5, PayoutOutcome::Refused)],
        closing: vec![
            ("ann".into(), State { version: 6, balance: 50 }),
            ("bob".into(), State { version: 1, balance: 30 }),
        ],
        ..History::default()
    }
}

fn commit_of(history: &mut History, call: usize) -> &mut Committed {
    let Answer::Committed { commit, .. } = &mut history.calls[call].answer else { panic!() };
    commit
}

fn crews_of(history: &mut History) -> &mut Vec<Vec<NodeId>> {
    let Answer::Diverged { crews, .. } = &mut history.calls[REJECTED].answer else { panic!() };
    crews
}

fn report_after(change: impl FnOnce(&mut History)) -> Report {
    let mut history = sound();
    change(&mut history);
    check(&history)
}

#[track_caller]
fn fails(expected: Check, plant: impl FnOnce(&mut History)) {
    let report = report_after(plant);
    assert!(report.failures.contains_key(&expected), "{report}");
}

#[track_caller]
fn passes(change: impl FnOnce(&mut History)) {
    let report = report_after(change);
    assert!(report.is_clean(), "{report}");
}

#[test]
fn a_sound_history_passes() {
    passes(|_| {});
}

#[test]
fn a_commit_needs_a_full_crew_on_distinct_machines() {
    fails(Check::Copies, |h| commit_of(h, TRANSFER).copies.truncate(1));
    fails(Check::Copies, |h| commit_of(h, TRANSFER).copies[1] = NodeId(4));
    fails(Check::Copies, |h| commit_of(h, TRANSFER).copies[1] = NodeId(99));
}

#[test]
fn a_rejection_needs_three_retries_on_other_machines() {
    fails(Check::Retries, |h| crews_of(h).truncate(3));
    fails(Check::Retries, |h| crews_of(h)[1][0] = NodeId(4));
    fails(Check::Retries, |h| commit_of(h, TRANSFER).attempts = 5);
}

#[test]
fn a_repeated_id_gets_the_first_outcome() {
    fails(Check::Repeats, |h| commit_of(h, 6).result = Seal(0));
    fails(Check::Repeats, |h| h.calls[6].answer = Answer::Failed);
    fails(Check::Repeats, |h| h.calls[6].answer = Answer::Unused);
    fails(Check::Repeats, |h| h.calls[6].answer = Answer::KeyReused);
    fails(Check::Repeats, |h| h.calls[7].answer = committed(1, 100));
}

#[test]
fn a_cancelled_key_never_runs_and_one_that_ran_is_never_cancelled() {
    let with = |answers: [Answer; 2]| {
        move |h: &mut History| {
            let calls = [(90, 1), (100, 2)].into_iter().zip(answers.clone());
            h.calls.extend(
                calls.map(|((at, amount), it)| call(at, "g", Operation::Deposit { amount }, it)),
            );
        }
    };
    passes(with([Answer::Cancelled, Answer::Cancelled]));
    fails(Check::Repeats, with([Answer::Cancelled, Answer::Failed]));
    fails(Check::Repeats, with([Answer::Cancelled, Answer::Unused]));
    fails(Check::Repeats, with([Answer::Underway, Answer::Cancelled]));
    fails(Check::Finished, with([Answer::Underway, Answer::Unused]));
    fails(Check::Repeats, with([Answer::Failed, Answer::Underway]));
    passes(with([Answer::Underway, Answer::Failed]));
    fails(Check::Repeats, |h| h.calls[6].answer = Answer::Cancelled);
    fails(Check::Payouts, |h| h.calls[PAYOUT].answer = Answer::Cancelled);
}

#[test]
fn an_invocation_under_way_is_cancelled_only_if_it_may_have_been_withdrawn() {
    let cancelled_after = |seconds: Micros, operation: Operation| {
        move |h: &mut History| {
            h.calls.push(call(90, "g", operation.clone(), Answer::Underway));
            h.calls.push(call(90 + seconds * 1_000_000, "g", operation, Answer::Cancelled));
        }
    };
    let payout = || Operation::PayoutNow { destination: "iban".into(), amount: 1 };
    fails(Check::Repeats, cancelled_after(24, payout()));
    passes(cancelled_after(25, payout()));
    for outcome in [PayoutOutcome::Paid, PayoutOutcome::Refused, PayoutOutcome::Unknown] {
        fails(Check::Payouts, |h| {
            cancelled_after(25, payout())(h);
            h.bank.push(at_bank("g", 1, outcome));
        });
    }
    passes(cancelled_after(1, Operation::Pay { legs: vec![("bob".into(), 1)] }));
    fails(Check::Repeats, cancelled_after(25, Operation::Deposit { amount: 1 }));
}

#[test]
fn versions_are_unique_and_follow_real_time() {
    fails(Check::Order, |h| commit_of(h, PAYOUT).state.version = 2);
    fails(Check::Order, |h| h.reads.push(read(26, "ann", 1, 100)));
    fails(Check::Order, |h| h.reads.push(read(16, "ann", 2, 70)));
    fails(Check::Order, |h| h.reads.push(read(24, "bob", 0, 0)));
    fails(Check::Order, |h| h.reads.push(read(26, "ann", 2, 71)));
    fails(Check::Order, |h| h.closing[0].1 = State { version: 3, balance: 50 });
}

#[test]
fn balances_and_declines_fit_the_order() {
    fails(Check::Balances, |h| commit_of(h, PAYOUT).state.balance = 51);
    fails(Check::Balances, |h| h.reads = vec![read(26, "bob", 0, 0)]);
    fails(Check::Balances, |h| h.reads = vec![read(12, "bob", 1, 30)]);
    fails(Check::Balances, |h| h.calls[2].operation = Operation::Withdraw { amount: 70 });
}

#[test]
fn a_decline_may_fall_before_a_concurrent_deposit() {
    passes(|h| {
        h.calls[2].operation = Operation::Withdraw { amount: 1 };
        h.calls[2].sent = 12;
    });
}

#[test]
fn money_is_conserved() {
    fails(Check::Books, |h| h.closing[1].1 = State { version: 2, balance: 60 });
    fails(Check::Books, |h| h.closing[0].1.balance = 45);
    fails(Check::Books, |h| h.closing[0].1.version = 7);
}

#[test]
fn a_credit_is_delivered_or_parked() {
    let undelivered = |h: &mut History| {
        let commit = commit_of(h, TRANSFER).clone();
        h.calls[TRANSFER].answer = Answer::Committed { commit, delivered: false };
        h.reads.clear();
        h.closing[1].1 = State::default();
    };
    fails(Check::Books, undelivered);
    passes(|h| {
        undelivered(h);
        h.parked.push(ParkedCredit { to: "bob".into(), amount: 30 });
    });
}

#[test]
fn a_forced_recovery_excuses_only_the_halves_of_transfers_that_it_lost() {
    let lose_credit = |h: &mut History| h.lost_credits.push(("ann".into(), "b".into()));
    fails(Check::Books, lose_credit);
    passes(|h| {
        lose_credit(h);
        h.reads.clear();
        h.closing[1].1 = State::default();
    });

    let lose_debit = |h: &mut History| h.lost_debits.push(h.calls[TRANSFER].clone());
    fails(Check::Books, lose_debit);
    passes(|h| {
        lose_debit(h);
        h.closing[1].1 = State { version: 2, balance: 60 };
    });
}

#[test]
fn a_payout_is_sent_once_unaltered_and_only_on_commit() {
    fails(Check::Payouts, |h| h.bank.push(h.bank[0].clone()));
    fails(Check::Payouts, |h| h.bank[0].amount += 1);
    fails(Check::Payouts, |h| h.bank[0].destination = "other".into());
    fails(Check::Payouts, |h| h.bank.push(at_bank("f", 1, PayoutOutcome::Paid)));
    fails(Check::Payouts, |h| h.bank.push(at_bank("z", 1, PayoutOutcome::Paid)));
    fails(Check::Payouts, |h| commit_of(h, PAYOUT).outcome = Some(PayoutOutcome::Refused));
}

#[test]
fn a_payout_that_is_paid_and_refunded_is_listed() {
    let mut history = sound();
    history.bank[1].outcome = PayoutOutcome::Paid;
    history.settlements.push(Settled { account: "ann".into(), key: "e".into(), performed: false });
    fails(Check::Payouts, |h| *h = history.clone());

    let conflict =
        ListedEffect { account: "ann".into(), key: "e".into(), state: EffectState::Conflict };
    assert!(check(&History { effects: vec![conflict], ..history }).violations.is_empty());
}

#[test]
fn a_payout_is_sent_or_listed() {
    fails(Check::Payouts, |h| drop(h.bank.remove(0)));
    fails(Check::Payouts, |h| h.bank[0].outcome = PayoutOutcome::Unknown);
    passes(|h| {
        h.bank.remove(0);
        let state = EffectState::Unknown;
        h.effects.push(ListedEffect { account: "ann".into(), key: "d".into(), state });
    });
}

#[test]
fn a_paid_orphan_is_debited_or_listed() {
    let orphan = |h: &mut History| {
        h.calls[REJECTED].operation =
            Operation::PayoutNow { destination: "iban".into(), amount: 1 };
        h.bank.push(at_bank("f", 1, PayoutOutcome::Paid));
    };
    fails(Check::Books, orphan);
    passes(|h| {
        orphan(h);
        h.closing[0].1 = State { version: 7, balance: 49 };
    });
    passes(|h| {
        orphan(h);
        let state = EffectState::Orphaned;
        h.effects.push(ListedEffect { account: "ann".into(), key: "f".into(), state });
    });
}

#[test]
fn an_incomplete_history_does_not_pass() {
    fails(Check::Finished, |h| h.calls[TRANSFER].answer = Answer::Unknown);
    fails(Check::Finished, |h| drop(h.closing.pop()));
}

/// A tenth of the transfers credit one account, and a thousand are under way at any time.
fn transfers(count: u64) -> History {
    let mut history = History { calls: vec![], reads: vec![], bank: vec![], ..sound() };
    let opening = State { version: 1, balance: 1 << 40 };
    let name = |account: usize| format!("account-{account}").into();
    let mut states = vec![opening; count as usize / 20];
    history.opening = (0..states.len()).map(|account| (name(account), opening)).collect();
    for nth in 0..count {
        let Seal(dice) = Seal::of(&nth);
        let from = dice as usize % states.len();
        let to = if nth % 10 == 0 { 0 } else { (dice >> 32) as usize % states.len() };
        let mut add = |account: usize, amount| {
            let State { version, balance } = states[account];
            states[account] = State { version: version + 1, balance: balance + amount };
            committed(version + 1, balance + amount)
        };
        let (answer, _) = (add(from, -3), add(to, 3));
        let (account, key) = (name(from), format!("{dice:036}").into());
        let operation = Operation::Transfer { to: name(to), amount: 3 };
        let (sent, answered) = (nth + 1, nth + 1000);
        history.calls.push(Call { account, key, operation, sent, answered, answer });
    }
    history.closing = states.into_iter().enumerate().map(|(n, state)| (name(n), state)).collect();
    history
}

fn finds_one_wrong_reply_among(count: u64) {
    let mut history = transfers(count);
    assert!(check(&history).is_clean());
    commit_of(&mut history, count as usize / 2).state.balance += 1 << 20;
    assert!(check(&history).failures.contains_key(&Check::Balances));
}

#[test]
fn finds_one_wrong_reply_in_a_concurrent_history() {
    finds_one_wrong_reply_among(50_000);
}

#[test]
#[ignore = "needs several GiB of memory"]
fn finds_one_wrong_reply_in_twenty_million() {
    finds_one_wrong_reply_among(20_000_000);
}
