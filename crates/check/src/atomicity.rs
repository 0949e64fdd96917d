//! An atomic payment commits whole or not at all, and no read shows a part of one.

use foldhash::HashMap;
use twinrun_proto::Name;

use crate::repeats::Invocation;
use crate::{Answer, Check, FeedCommit, History, Report, State};

/// The accounts of a circle pay only each other, so they always hold together what they began with.
pub fn check_totals(history: &History, report: &mut Report) {
    let total = |circle: &[Name], states: &[(Name, State)]| -> Option<i64> {
        let balance = |account| Some(states.iter().find(|it| it.0 == account)?.1.balance);
        circle.iter().map(balance).sum()
    };
    for circle in &history.circles {
        let funds = total(circle, &history.opening).unwrap_or_default();
        for snapshot in &history.snapshots {
            if let Some(held) = total(circle, &snapshot.states).filter(|held| *held != funds) {
                let detail = format_args!("its circle held {held}, not {funds}, in {snapshot:?}");
                report.fail(Check::Totals, &circle[0], detail);
            }
        }
    }
}

/// The feed has the debit and each leg of a payment that committed, and nothing of any other.
pub fn check_legs(invocations: &[Invocation<'_>], feed: &[FeedCommit], report: &mut Report) {
    let payments = invocations.iter().filter(|it| it.is_payment() && !it.in_doubt);
    let mut found: HashMap<_, _> = payments.clone().map(|it| (it.id(), Vec::new())).collect();
    for commit in feed {
        if let Some(changes) = commit.cause().and_then(|id| found.get_mut(&id)) {
            changes.push((&commit.account, commit.events.iter().map(|it| it.amount).sum()));
        }
    }
    for payment in payments {
        let (call, mut due) = (payment.call, Vec::new());
        if let Answer::Committed { .. } = call.answer {
            due.push((&call.account, -call.operation.debit()));
            due.extend(call.operation.credits());
        }
        let mut changes = found.remove(&payment.id()).unwrap_or_default();
        changes.sort_unstable();
        due.sort_unstable();
        if changes != due {
            let detail = format_args!("{call:?} has made the changes {changes:?}");
            report.fail(Check::Atomicity, &call.account, detail);
        }
    }
}
