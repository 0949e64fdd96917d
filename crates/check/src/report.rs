//! What the checks found.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

/// One broken run can break a check millions of times, so only the first are described.
const DESCRIBED_PER_CHECK: u64 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Check {
    Copies,
    Retries,
    Repeats,
    Order,
    Balances,
    Books,
    Payouts,
    Feed,
    Atomicity,
    Totals,
    Serializability,
    Finished,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    pub check: Check,
    pub account: String,
    pub detail: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Report {
    /// How many times each check failed. A check that passed is absent.
    pub failures: BTreeMap<Check, u64>,
    /// The first few failures of each check.
    pub violations: Vec<Violation>,
}

impl Report {
    pub fn is_clean(&self) -> bool {
        self.failures.is_empty()
    }

    pub(crate) fn fail(&mut self, check: Check, account: &str, detail: fmt::Arguments<'_>) {
        let failures = self.failures.entry(check).or_default();
        *failures += 1;
        if *failures <= DESCRIBED_PER_CHECK {
            let (account, detail) = (account.to_owned(), detail.to_string());
            self.violations.push(Violation { check, account, detail });
        }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: account {:?}: {}", self.check, self.account, self.detail)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} violations", self.failures.values().sum::<u64>())?;
        self.violations.iter().try_for_each(|violation| write!(f, "\n{violation}"))
    }
}
