//! A history, sorted into what each account went through.

use std::ops::RangeInclusive;

use foldhash::HashMap;

use crate::repeats::Invocation;
use crate::{Answer, Call, History, Micros, PayoutOutcome, State};

#[derive(Default)]
pub struct Account<'a> {
    pub name: &'a str,
    pub opening: State,
    pub closing: Option<State>,
    pub sightings: Vec<Sighting>,
    pub unseen: Vec<Unseen>,
    pub shortfalls: Vec<Shortfall<'a>>,
    /// The amounts of the credits to this account that were still parked at the end.
    pub parked: Vec<i64>,
    /// Something that would move its balance has no known outcome.
    pub in_doubt: bool,
}

/// A state that the account was in at some instant between `began` and `ended`.
#[derive(Clone, Copy, Debug)]
pub struct Sighting {
    pub state: State,
    pub began: Micros,
    pub ended: Micros,
    /// For the reply of the commit that made this state: what it added to the balance.
    pub change: Option<i64>,
}

/// Commits whose versions no client is told: a credit, or the outcome or repair of a payout.
pub struct Unseen {
    /// None of them happened before this.
    pub began: Micros,
    /// All of them happened before this, which is `Micros::MAX` if only the closing state saw them.
    pub ended: Micros,
    pub commits: RangeInclusive<i64>,
    /// What they may have added to the balance while under way.
    pub meanwhile: RangeInclusive<i64>,
    /// What they added in the end.
    pub change: RangeInclusive<i64>,
}

/// A decline for insufficient funds.
pub struct Shortfall<'a> {
    pub key: &'a str,
    pub amount: i64,
    pub began: Micros,
    pub ended: Micros,
}

/// Kept in the order of first mention, so that a report is the same every time.
#[derive(Default)]
pub struct Accounts<'a> {
    slots: HashMap<&'a str, usize>,
    accounts: Vec<Account<'a>>,
}

impl<'a> Accounts<'a> {
    pub fn named(&mut self, name: &'a str) -> &mut Account<'a> {
        let slot = *self.slots.entry(name).or_insert_with(|| {
            self.accounts.push(Account { name, ..Account::default() });
            self.accounts.len() - 1
        });
        &mut self.accounts[slot]
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Account<'a>> {
        self.accounts.iter_mut()
    }

    fn credit(&mut self, call: &'a Call, began: Micros, ended: Micros) {
        for (to, amount) in call.operation.credits() {
            let (commits, meanwhile, change) = (1..=1, 0..=amount, amount..=amount);
            self.named(to).unseen.push(Unseen { began, ended, commits, meanwhile, change });
        }
    }

    fn add(&mut self, history: &History, invocation: &Invocation<'a>) {
        let Invocation { call, began, delivered, in_doubt } = *invocation;
        let (ended, debit) = (call.answered, call.operation.debit());
        let account = self.named(&call.account);
        match &call.answer {
            Answer::Committed { commit, .. } => {
                let refused = commit.outcome == Some(PayoutOutcome::Refused);
                let change = Some(if refused { 0 } else { -debit });
                account.sightings.push(Sighting { state: commit.state, began, ended, change });
                if !history.lost_credits.iter().any(|(a, k)| (&**a, &**k) == invocation.id()) {
                    self.credit(call, began, delivered);
                }
            }
            Answer::Declined { reason } if reason == "insufficient_funds" => {
                account.shortfalls.push(Shortfall { key: &call.key, amount: debit, began, ended });
            }
            _ if in_doubt => {
                account.in_doubt = true;
                for (to, _) in call.operation.credits() {
                    self.named(to).in_doubt = true;
                }
            }
            _ => {}
        }
    }
}

pub fn gather<'a>(history: &'a History, invocations: &[Invocation<'a>]) -> Accounts<'a> {
    let mut accounts = Accounts::default();
    for invocation in invocations {
        accounts.add(history, invocation);
    }
    for call in &history.lost_debits {
        accounts.credit(call, call.sent, Micros::MAX);
    }
    for read in &history.reads {
        let sighting =
            Sighting { state: read.state, began: read.sent, ended: read.answered, change: None };
        accounts.named(&read.account).sightings.push(sighting);
    }
    for credit in &history.parked {
        accounts.named(&credit.to).parked.push(credit.amount);
    }
    for (name, state) in &history.opening {
        accounts.named(name).opening = *state;
    }
    for (name, state) in &history.closing {
        accounts.named(name).closing = Some(*state);
    }
    accounts
}
