//! What the replies imply: each account's balance, and each payout's fate.

use std::collections::{HashMap, LinkedList};
use std::hint::black_box;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64};
use std::time::Instant;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::closings::Closings;
use super::payouts::{Payout, Told};
use crate::reply::Reply;
use crate::workload::{Account, Accounts, Kind, Operation};

/// Shared by the generator's threads. Nothing here grows by moving, which would pause them.
pub struct Books {
    pub accounts: Accounts,
    pub closings: Closings,
    /// Only the balances that did not start at [`Accounts::FUNDS`].
    openings: Mutex<HashMap<Account, i64>>,
    /// Payouts aside: whether those stay debited depends on the bank.
    moved: Vec<AtomicI64>,
    touched: Vec<AtomicBool>,
    payouts: Mutex<LinkedList<Payout>>,
    doubts: Mutex<Vec<Operation>>,
    /// Payments that were declined although their merchant was open, or the reverse. No balance would show those.
    misjudged: Mutex<Vec<Operation>>,
}

/// The books of one generator, fit to be stored and added to another's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Extract {
    openings: HashMap<Account, i64>,
    moved: Vec<(Account, i64)>,
    payouts: Vec<Payout>,
    doubts: Vec<Operation>,
    misjudged: Vec<Operation>,
}

impl Books {
    pub fn new(accounts: Accounts) -> Self {
        Self {
            openings: Mutex::new([(accounts.closed(), 0), (accounts.fees(), 0)].into()),
            // Really written, or each page's first use would pause the load.
            moved: (0..=accounts.fees()).map(|_| AtomicI64::new(black_box(0))).collect(),
            touched: (0..=accounts.fees()).map(|_| AtomicBool::new(black_box(false))).collect(),
            payouts: Mutex::default(),
            closings: Closings::default(),
            doubts: Mutex::default(),
            misjudged: Mutex::default(),
            accounts,
        }
    }

    /// Notes an account's balance from before its first operation.
    pub fn open(&self, account: Account, balance: i64) {
        if balance != Accounts::FUNDS {
            self.openings.lock().insert(account, balance);
        }
    }

    /// Puts an account under audit, and says whether it is new there.
    pub fn touch(&self, account: Account) -> bool {
        let touched = &self.touched[account as usize];
        !touched.load(Relaxed) && !touched.swap(true, Relaxed)
    }

    pub fn record(&self, operation: &Operation, reply: &Reply) {
        let Operation { kind, account, amount, .. } = *operation;
        // What was declined or refused must have changed nothing, so it is audited too.
        operation.accounts().for_each(|named| _ = self.touch(named));
        match (kind, reply) {
            (Kind::Read, _) => {}
            (_, Reply::InDoubt(_)) => self.doubts.lock().push(*operation),
            (Kind::Payout | Kind::PayoutNow, _) => {
                self.payouts
                    .lock()
                    .push_back(Payout { operation: *operation, told: Told::of(reply) });
            }
            (Kind::Pay | Kind::Purchase | Kind::Checkout, Reply::Declined)
                if operation.payee != Some(self.accounts.closed())
                    && !self.closings.is_about(operation.payee) =>
            {
                self.misjudged.lock().push(*operation);
            }
            (Kind::Deposit, Reply::Committed { .. }) => self.add(account, amount),
            (_, Reply::Committed { .. }) => {
                self.add(account, -amount);
                operation.credits().for_each(|(payee, amount)| self.add(payee, amount));
            }
            _ => {}
        }
    }

    /// For a payment to the merchant that is closed and opened, which was under way for this time.
    pub fn check_status(&self, payment: &Operation, reply: &Reply, during: Range<Instant>) {
        if matches!(reply, Reply::Committed { .. } | Reply::Declined)
            && !self.closings.may_have_read(*reply == Reply::Declined, during)
        {
            self.misjudged.lock().push(*payment);
        }
    }

    pub(super) fn take_doubts(&self) -> Vec<Operation> {
        std::mem::take(&mut self.doubts.lock())
    }

    pub(super) fn misjudged(&self) -> Vec<Operation> {
        self.misjudged.lock().clone()
    }

    pub(super) fn payouts(&self) -> Vec<Payout> {
        self.payouts.lock().iter().cloned().collect()
    }

    pub(super) fn touched(&self) -> Vec<Account> {
        (0..=self.accounts.fees()).filter(|a| self.touched[*a as usize].load(Relaxed)).collect()
    }

    pub(crate) fn balance_before_payouts(&self, account: Account) -> i64 {
        let opening = self.openings.lock().get(&account).copied().unwrap_or(Accounts::FUNDS);
        opening.wrapping_add(self.moved[account as usize].load(Relaxed))
    }

    pub fn extract(&self) -> Extract {
        let moved = |account| (account, self.moved[account as usize].load(Relaxed));
        Extract {
            openings: self.openings.lock().clone(),
            moved: self.touched().into_iter().map(moved).collect(),
            payouts: self.payouts(),
            doubts: self.doubts.lock().clone(),
            misjudged: self.misjudged(),
        }
    }

    pub fn absorb(&self, extract: Extract) {
        let Extract { openings, moved, payouts, doubts, misjudged } = extract;
        self.openings.lock().extend(openings);
        for (account, amount) in moved {
            self.touch(account);
            self.add(account, amount);
        }
        self.payouts.lock().extend(payouts);
        self.doubts.lock().extend(doubts);
        self.misjudged.lock().extend(misjudged);
    }

    fn add(&self, account: Account, amount: i64) {
        self.moved[account as usize].fetch_add(amount, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_commits_move_money_and_parts_add_up() {
        let accounts = Accounts::new("a", 9).unwrap();
        let (books, other) = (Books::new(accounts.clone()), Books::new(accounts));
        let done = Reply::Committed { payout: None };
        let transfer = |payee| Operation::new(Kind::Transfer, 0, Some(payee), 7);
        books.open(0, 100);
        other.open(0, 100);
        books.record(&transfer(1), &done);
        books.record(&transfer(2), &Reply::Declined);
        other.record(&transfer(3), &Reply::InDoubt("unavailable".into()));
        other.record(&Operation::new(Kind::Deposit, 1, None, 20), &done);
        other.record(&Operation::new(Kind::Withdraw, 0, None, 3), &done);
        other.record(&Operation::payment(2, 3, 1, 100), &done);
        books.record(&Operation::payment(2, 9, 1, 100), &Reply::Declined);
        let wrong = Operation::payment(2, 3, 1, 100);
        other.record(&wrong, &Reply::Declined);
        books.absorb(other.extract());

        let balances: Vec<_> =
            books.touched().into_iter().map(|a| books.balance_before_payouts(a)).collect();
        let funds = Accounts::FUNDS;
        assert_eq!(balances, [90, funds + 30, funds - 100, funds + 97, 0]);
        assert_eq!((books.take_doubts().len(), books.misjudged()), (1, vec![wrong]));
    }
}
