//! What waits for permits. Each account has a line of its own, and the lines take turns.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

use super::permit::Account;

pub struct Lines<T> {
    /// None is empty.
    lines: BTreeMap<Account, VecDeque<T>>,
    served_last: Option<Account>,
}

impl<T> Default for Lines<T> {
    fn default() -> Self {
        Self { lines: BTreeMap::new(), served_last: None }
    }
}

impl<T> Lines<T> {
    pub fn push(&mut self, account: Account, waiter: T) {
        self.lines.entry(account).or_default().push_back(waiter);
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.lines.is_empty()
    }

    pub fn has_line(&self, account: Account) -> bool {
        self.lines.contains_key(&account)
    }

    /// The length of an account's line, and who is first.
    pub fn look_at(&self, account: Account) -> (usize, Option<&T>) {
        self.lines.get(&account).map_or((0, None), |line| (line.len(), line.front()))
    }

    pub fn lengths(&self) -> impl Iterator<Item = (Account, usize)> {
        self.lines.iter().map(|(account, line)| (*account, line.len()))
    }

    pub fn remove(&mut self, account: Account) -> VecDeque<T> {
        self.lines.remove(&account).unwrap_or_default()
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.lines.values().flatten()
    }

    /// The next account in turn whose first waiter may go.
    #[inline]
    pub fn next(&self, may_go: impl Fn(Account, &T) -> bool) -> Option<Account> {
        if self.is_empty() {
            return None;
        }
        let later = self.lines.range((self.served_last.map_or(Unbounded, Excluded), Unbounded));
        let earlier = self.lines.iter().take_while(|(it, _)| Some(**it) <= self.served_last);
        later.chain(earlier).find(|(account, line)| may_go(**account, &line[0])).map(|it| *it.0)
    }

    #[inline]
    pub fn pop(&mut self, may_go: impl Fn(Account, &T) -> bool) -> Option<(Account, T)> {
        let account = self.next(may_go)?;
        self.served_last = Some(account);
        let line = self.lines.get_mut(&account)?;
        let waiter = line.pop_front()?;
        if line.is_empty() {
            self.lines.remove(&account);
        }
        Some((account, waiter))
    }
}
