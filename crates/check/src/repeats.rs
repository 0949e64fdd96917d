//! An ID has one outcome, and every call that repeats the ID gets it.

use crate::{Answer, Call, Check, History, Micros, Operation, Report};

/// The ledger's 30 s, less the 5 s by which a leader's clock may be off.
const PAYOUT_TIMEOUT: Micros = 25_000_000;

/// All the calls that share an ID, as the one thing that happened.
pub struct Invocation<'a> {
    /// The call that first got a final answer, or any call if none did.
    pub call: &'a Call,
    /// When its request was first sent.
    pub began: Micros,
    /// When a reply first said that its sends were committed.
    pub delivered: Micros,
    /// No call learned whether it ran.
    pub in_doubt: bool,
}

impl Invocation<'_> {
    pub fn id(&self) -> (&str, &str) {
        (&self.call.account, &self.call.key)
    }

    pub fn is_payment(&self) -> bool {
        matches!(self.call.operation, Operation::Pay { .. })
    }
}

/// The invocations, in the order of their IDs.
pub fn collapse<'a>(history: &'a History, report: &mut Report) -> Vec<Invocation<'a>> {
    let mut calls: Vec<&Call> = history.calls.iter().collect();
    calls.sort_unstable_by_key(|call| (&call.account, &call.key, call.answered));
    let same_id = |a: &&Call, b: &&Call| a.key == b.key && a.account == b.account;
    calls.chunk_by(same_id).map(|calls| collapse_one(calls, report)).collect()
}

fn collapse_one<'a>(calls: &[&'a Call], report: &mut Report) -> Invocation<'a> {
    let Some(&first) = calls.iter().find(|call| call.answer.is_final()) else {
        return without_outcome(calls, report);
    };
    let mut invocation =
        Invocation { call: first, began: first.sent, delivered: Micros::MAX, in_doubt: false };
    for call in calls {
        if contradicts(call, first) || is_cancelled_without_cause(call, first, calls) {
            let detail = format_args!("one ID had two outcomes: {first:?} and {call:?}");
            report.fail(Check::Repeats, &call.account, detail);
        }
        if call.operation == first.operation {
            invocation.began = invocation.began.min(call.sent);
        }
        if let Answer::Committed { delivered: true, .. } = call.answer {
            invocation.delivered = invocation.delivered.min(call.answered);
        }
    }
    invocation
}

/// An invocation that is under way is cancelled only if it is withdrawn: a payment by the busy entity
/// that ran it, and an inline payout once it could not be sent for its whole timeout. The check of
/// payouts holds that the bank has no request for it.
fn is_cancelled_without_cause(call: &Call, first: &Call, calls: &[&Call]) -> bool {
    let may_be_withdrawn = |it: &&Call| match it.operation {
        Operation::Pay { .. } => true,
        Operation::PayoutNow { .. } => first.answered >= it.sent + PAYOUT_TIMEOUT,
        _ => false,
    };
    (&call.answer, &first.answer) == (&Answer::Underway, &Answer::Cancelled)
        && !calls.iter().any(may_be_withdrawn)
}

fn contradicts(call: &Call, first: &Call) -> bool {
    let same_request = call.operation == first.operation;
    match (&call.answer, &first.answer) {
        (Answer::NotRun | Answer::Unknown, _) => false,
        (Answer::Expired, _) => first.sent > call.answered,
        (Answer::Unused | Answer::Underway, _) => call.sent > first.answered,
        // No request has used a cancelled key, so all get the same answer.
        (answer, Answer::Cancelled) => *answer != Answer::Cancelled,
        (Answer::KeyReused, _) => same_request,
        (Answer::Committed { commit: a, .. }, Answer::Committed { commit: b, .. }) => {
            !same_request || a != b
        }
        (a, b) => !same_request || a != b,
    }
}

fn without_outcome<'a>(calls: &[&'a Call], report: &mut Report) -> Invocation<'a> {
    let call = calls[0];
    let last_unused = calls.iter().filter(|c| c.answer == Answer::Unused).map(|c| c.sent).max();
    let in_doubt = calls.iter().any(|call| {
        call.answer == Answer::Underway
            || matches!(call.answer, Answer::Unknown | Answer::KeyReused)
                && last_unused.is_none_or(|unused| unused < call.answered)
    });
    if in_doubt {
        let detail = format_args!("{:?} never got a final answer", call.key);
        report.fail(Check::Finished, &call.account, detail);
    }
    Invocation { call, began: call.sent, delivered: Micros::MAX, in_doubt }
}
