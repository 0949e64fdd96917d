//! Compares three stories of each payout: the reply's, the bank's and the operator's lists'.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};
use twinrun_check::PayoutOutcome;
use twinrun_client::proto::admin::EffectState;
use twinrun_mocks::bank::{self, Action, Entry};

use crate::reply::Reply;
use crate::workload::{Account, Accounts, Operation};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Payout {
    pub operation: Operation,
    pub told: Told,
}

/// What the caller was told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Told {
    Committed(Option<PayoutOutcome>),
    /// It failed, and the bank may have been asked.
    Orphaned,
    NothingHappened,
}

impl Told {
    pub fn of(reply: &Reply) -> Self {
        match reply {
            Reply::Committed { payout } => Self::Committed(*payout),
            Reply::Rejected { orphans: true, .. } => Self::Orphaned,
            _ => Self::NothingHappened,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct PayoutCounts {
    pub paid: u64,
    pub refused: u64,
    /// Left for an operator to settle. The bank has each of them once or not at all.
    pub listed: u64,
    pub not_sent: u64,
}

#[derive(Debug, Default)]
pub struct Reconciliation {
    /// What each account that asked for a payout must have been debited for them.
    pub debits: HashMap<Account, i64>,
    pub counts: PayoutCounts,
    pub findings: Vec<String>,
}

/// `listed` holds the effects that are not settled, by their invocation's idempotency key.
pub fn reconcile(
    accounts: &Accounts,
    payouts: &[Payout],
    log: &[Entry],
    listed: &HashMap<String, EffectState>,
) -> Reconciliation {
    let mut result = Reconciliation::default();
    let mut received: HashMap<&str, Vec<(&bank::Payout, PayoutOutcome)>> = HashMap::new();
    for Entry { key, action, .. } in log {
        let (payout, outcome) = match action {
            Action::Paid(payout) => (payout, PayoutOutcome::Paid),
            Action::Refused(payout) => (payout, PayoutOutcome::Refused),
            Action::Invalid { why } => {
                result.findings.push(format!("the bank got a damaged request {key:?}: {why}"));
                continue;
            }
        };
        received.entry(&payout.reference).or_default().push((payout, outcome));
    }
    for payout in payouts {
        let Operation { account, amount, key, .. } = payout.operation;
        let reference = key.to_string();
        let copies = received.remove(reference.as_str()).unwrap_or_default();
        let debit = result.debits.entry(account).or_default();
        match judge(accounts, payout, &copies, listed.get(&reference), &mut result.counts) {
            Ok(debited) => *debit += if debited { amount } else { 0 },
            Err(problem) => {
                let name = accounts.name(account);
                result.findings.push(format!("payout {reference} from {name} {problem}"));
            }
        }
    }
    let strays = received.into_values().flatten();
    for (payout, _) in strays.filter(|(payout, _)| accounts.number(&payout.account).is_some()) {
        result.findings.push(format!("the bank got a payout that nobody asked for: {payout:?}"));
    }
    result
}

/// Whether the payout must stand debited.
fn judge(
    accounts: &Accounts,
    Payout { operation, told }: &Payout,
    copies: &[(&bank::Payout, PayoutOutcome)],
    listed: Option<&EffectState>,
    counts: &mut PayoutCounts,
) -> Result<bool, String> {
    let banked = match copies {
        [] => None,
        [(sent, outcome)] => {
            let intact = sent.account == accounts.name(operation.account)
                && sent.amount == operation.amount as u64
                && sent.destination == operation.destination();
            Some(intact.then_some(*outcome).ok_or(format!("reached the bank as {sent:?}"))?)
        }
        _ => return Err(format!("reached the bank {} times", copies.len())),
    };
    let (count, debited) = match (told, listed, banked) {
        (Told::NothingHappened | Told::Orphaned, None, None) => (&mut counts.not_sent, false),
        (Told::NothingHappened, ..) => return Err("was sent, though it did not commit".into()),
        (_, Some(EffectState::Pending), _) => return Err("is still pending".into()),
        (_, Some(EffectState::Conflict), _) => return Err("is listed as a conflict".into()),
        (Told::Committed(Some(said)), ..)
            if *said != PayoutOutcome::Unknown && banked != Some(*said) =>
        {
            return Err(format!("was reported as {said:?}, and the bank has {banked:?}"));
        }
        // An orphan is debited by its repair handler, which takes it off that list.
        (_, Some(state), _) => (&mut counts.listed, *state != EffectState::Orphaned),
        (_, None, None) => {
            return Err("committed, never reached the bank, and is not listed".into());
        }
        (_, None, Some(PayoutOutcome::Paid)) => (&mut counts.paid, true),
        (_, None, Some(_)) => (&mut counts.refused, false),
    };
    *count += 1;
    Ok(debited)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Kind;

    const COMMITTED: Told = Told::Committed(None);

    /// Reconciles one payout of 7 from `a1`, given what the bank did with it.
    fn one(
        told: Told,
        listed: Option<EffectState>,
        bank: impl Fn(bank::Payout) -> Vec<Action>,
    ) -> Result<i64, String> {
        let operation = Operation::new(Kind::Payout, 1, None, 7);
        let (reference, destination) = (operation.key.to_string(), operation.destination().into());
        let listed = listed.map(|state| (reference.clone(), state)).into_iter().collect();
        let sent = bank::Payout { account: "a1".into(), reference, amount: 7, destination };
        let log: Vec<_> = bank(sent)
            .into_iter()
            .map(|action| Entry { key: "k".into(), troubled: false, action })
            .collect();
        let accounts = Accounts::new("a", 2).unwrap();
        let result = reconcile(&accounts, &[Payout { operation, told }], &log, &listed);
        if result.findings.is_empty() {
            Ok(result.debits[&1])
        } else {
            Err(result.findings.concat())
        }
    }

    fn paid(payout: bank::Payout) -> Vec<Action> {
        vec![Action::Paid(payout)]
    }

    #[test]
    fn honest_histories_give_the_right_debit() {
        assert_eq!(one(COMMITTED, None, paid), Ok(7));
        assert_eq!(one(COMMITTED, None, |payout| vec![Action::Refused(payout)]), Ok(0));
        assert_eq!(one(COMMITTED, Some(EffectState::Unknown), |_| vec![]), Ok(7));
        assert_eq!(one(Told::Orphaned, Some(EffectState::Orphaned), paid), Ok(0));
        assert_eq!(one(Told::Orphaned, None, paid), Ok(7));
        assert_eq!(one(Told::NothingHappened, None, |_| vec![]), Ok(0));
    }

    #[test]
    fn planted_errors_are_found() {
        let twice = |payout: bank::Payout| [paid(payout.clone()), paid(payout)].concat();
        let stray = |payout: bank::Payout| {
            [paid(payout.clone()), paid(bank::Payout { reference: "x".into(), ..payout })].concat()
        };
        let damaged =
            |payout| [paid(payout), vec![Action::Invalid { why: "digest".into() }]].concat();
        let said_refused = Told::Committed(Some(PayoutOutcome::Refused));
        for (result, expected) in [
            (one(COMMITTED, None, twice), "2 times"),
            (one(COMMITTED, Some(EffectState::Unknown), twice), "2 times"),
            (one(COMMITTED, None, |_| vec![]), "never reached"),
            (one(COMMITTED, None, |p| paid(bank::Payout { amount: 8, ..p })), "amount: 8"),
            (one(COMMITTED, None, stray), "nobody asked"),
            (one(COMMITTED, None, damaged), "damaged"),
            (one(COMMITTED, Some(EffectState::Pending), |_| vec![]), "pending"),
            (one(Told::NothingHappened, None, paid), "did not commit"),
            (one(said_refused, None, paid), "reported as Refused"),
        ] {
            assert!(result.as_ref().is_err_and(|found| found.contains(expected)), "{result:?}");
        }
    }
}
