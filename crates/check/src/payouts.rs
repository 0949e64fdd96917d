//! Promises 2, 6 and 7: the bank gets each payout at most once and unaltered, and a payout that was
//! debited is either sent or listed. One that was both paid and refunded is listed as a conflict.
//!
//! This also works out the refunds and repairs that each payout must have led to, so that the books
//! can hold that what was paid is debited and what was refused is not.

use std::collections::BTreeMap;

use twinrun_proto::admin::EffectState;

use crate::account::{Accounts, Unseen};
use crate::repeats::Invocation;
use crate::{Answer, BankRequest, Check, History, Micros, Operation, PayoutOutcome, Report};

/// All that anyone but the caller saw of one payout.
#[derive(Default)]
struct Trail<'a> {
    requests: Vec<&'a BankRequest>,
    settled: Option<bool>,
    listed: Option<EffectState>,
}

pub fn check<'a>(
    history: &'a History,
    invocations: &[Invocation<'a>],
    accounts: &mut Accounts<'a>,
    report: &mut Report,
) {
    let mut trails = trails(history);
    for invocation in invocations {
        let call = invocation.call;
        let (Operation::Payout { destination, amount }
        | Operation::PayoutNow { destination, amount }) = &call.operation
        else {
            continue;
        };
        let trail = trails.remove(&invocation.id()).unwrap_or_default();
        let altered = |r: &&BankRequest| r.amount != *amount || r.destination != *destination;
        let fault = match () {
            () if trail.requests.len() > 1 => Some("reached the bank more than once"),
            () if trail.is_paid_and_refunded_unlisted() => {
                Some("was paid and refunded, and is not listed")
            }
            () if invocation.in_doubt => None,
            () if trail.requests.iter().any(altered) => Some("was altered"),
            () => trail.fault(&call.operation, &call.answer),
        };
        if let Some(fault) = fault {
            let (requests, listed) = (&trail.requests, trail.listed);
            let detail =
                format_args!("a payout {fault}: {call:?}, {requests:?}, listed {listed:?}");
            report.fail(Check::Payouts, &call.account, detail);
        }
        accounts.named(&call.account).unseen.extend(trail.aftermath(invocation, *amount));
    }
    for request in trails.values().flat_map(|trail| &trail.requests) {
        let detail = format_args!("nobody asked for this payout: {request:?}");
        report.fail(Check::Payouts, &request.account, detail);
    }
}

fn trails(history: &History) -> BTreeMap<(&str, &str), Trail<'_>> {
    let mut trails = BTreeMap::<(&str, &str), Trail<'_>>::new();
    for request in &history.bank {
        trails.entry((&request.account, &request.reference)).or_default().requests.push(request);
    }
    for settled in &history.settlements {
        trails.entry((&settled.account, &settled.key)).or_default().settled =
            Some(settled.performed);
    }
    for effect in &history.effects {
        trails.entry((&effect.account, &effect.key)).or_default().listed = Some(effect.state);
    }
    trails
}

impl Trail<'_> {
    fn at_bank(&self) -> Option<PayoutOutcome> {
        self.requests.first().map(|request| request.outcome)
    }

    /// Without a settlement, the books show such a refund.
    fn is_paid_and_refunded_unlisted(&self) -> bool {
        self.at_bank() == Some(PayoutOutcome::Paid)
            && self.settled == Some(false)
            && self.listed != Some(EffectState::Conflict)
    }

    fn fault(&self, operation: &Operation, answer: &Answer) -> Option<&'static str> {
        use PayoutOutcome::{Paid, Refused, Unknown};
        let with_operator = self.listed.is_some() || self.settled.is_some();
        let Answer::Committed { commit, .. } = answer else {
            let may_be_orphan = matches!(operation, Operation::PayoutNow { .. })
                && matches!(answer, Answer::Diverged { .. } | Answer::Failed);
            return match self.at_bank() {
                Some(_) if !may_be_orphan => Some("was sent without a commit"),
                Some(Unknown) if !with_operator => Some("is in doubt, and not listed"),
                _ => None,
            };
        };
        match (commit.outcome, self.at_bank()) {
            (Some(Paid), Some(Paid)) | (Some(Refused), Some(Refused) | None) => None,
            (Some(Paid | Refused), _) => Some("has another outcome than the bank gave"),
            (_, None) if !with_operator => Some("was neither sent nor listed"),
            (_, Some(Unknown)) if !with_operator => Some("is in doubt, and not listed"),
            _ => None,
        }
    }

    /// The commits by outcome and repair handlers that follow a payout.
    fn aftermath(&self, invocation: &Invocation<'_>, amount: i64) -> Option<Unseen> {
        let performed = match (self.settled, self.listed, self.at_bank()) {
            (Some(performed), ..) => Some(performed),
            (None, None, at_bank) => Some(at_bank == Some(PayoutOutcome::Paid)),
            (None, Some(EffectState::Unknown), _) => Some(true),
            (None, Some(_), _) => None,
        };
        let (commits, meanwhile) = match (&invocation.call.answer, &invocation.call.operation) {
            (Answer::Committed { commit, .. }, _) => match commit.outcome {
                // What was paid is never refunded, not even for a while.
                None | Some(PayoutOutcome::Unknown) if performed == Some(true) => (0..=1, 0..=0),
                None | Some(PayoutOutcome::Unknown) => (0..=1, 0..=amount),
                Some(_) => return None,
            },
            // A repair debits an orphan, and a later outcome may refund it.
            (Answer::Diverged { .. } | Answer::Failed, Operation::PayoutNow { .. }) => {
                (0..=2, -amount..=0)
            }
            _ => return None,
        };
        let (debited, refunded) = (*meanwhile.start(), *meanwhile.end());
        let change = match performed {
            Some(true) => debited..=debited,
            Some(false) => refunded..=refunded,
            None => debited..=refunded,
        };
        Some(Unseen { began: invocation.began, ended: Micros::MAX, commits, meanwhile, change })
    }
}
