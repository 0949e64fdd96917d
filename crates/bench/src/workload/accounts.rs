//! The accounts of a run, and which of them are popular.

use compact_str::CompactString;
use rand::Rng;
use rand_distr::{Distribution, Zipf};
use serde::{Deserialize, Serialize};
use twinrun_client::Entity;

/// An account's number, from 0.
pub type Account = u32;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Accounts {
    prefix: String,
    count: u32,
}

impl Accounts {
    /// What each account is given before the clock starts. No run spends this much.
    pub const FUNDS: i64 = 1_000_000_000_000;

    pub fn new(prefix: &str, count: u32) -> anyhow::Result<Self> {
        anyhow::ensure!(count > 0, "there must be at least one account");
        // Identifiers need no escaping in JSON or in a URL.
        twinrun_client::proto::names::check_identifier("prefix of account names", prefix)?;
        Ok(Self { prefix: prefix.into(), count })
    }

    pub fn count(&self) -> u32 {
        self.count
    }

    /// One more account, which is never funded. The atomic mixes close it, and then try to pay it.
    pub fn closed(&self) -> Account {
        self.count
    }

    /// The last account, which is of the type `fees` and starts empty.
    pub fn fees(&self) -> Account {
        self.count + 1
    }

    pub fn name(&self, account: Account) -> CompactString {
        let mut name = CompactString::new(&self.prefix);
        match account.checked_sub(self.count) {
            None => name.push_str(itoa::Buffer::new().format(account)),
            Some(0) => name.push_str("closed"),
            Some(_) => name.push_str("house"),
        }
        name
    }

    pub fn entity(&self, account: Account) -> Entity {
        let kind = if account == self.fees() { "fees" } else { "account" };
        Entity::new(kind, &self.name(account)).expect("the prefix was checked")
    }

    /// The inverse of [`Self::name`], for the funded accounts.
    pub fn number(&self, name: &str) -> Option<Account> {
        let account = name.strip_prefix(&self.prefix)?.parse().ok()?;
        (account < self.count && self.name(account) == name).then_some(account)
    }
}

/// Draws accounts by Zipf's law. Ranks are scattered over the accounts, with no table.
#[derive(Clone, Debug)]
pub struct Popularity {
    ranks: Zipf<f64>,
    count: u64,
    first: u64,
}

impl Popularity {
    /// A prime above every count, so that stepping by it reaches each account once.
    const STRIDE: u64 = (1 << 32) + 15;

    /// An exponent of 0 is uniform.
    pub fn new(accounts: &Accounts, exponent: f64, rng: &mut impl Rng) -> Self {
        let count = u64::from(accounts.count);
        let ranks = Zipf::new(count as f64, exponent).expect("there is at least one account");
        Self { ranks, count, first: rng.random_range(0..count) }
    }

    pub fn draw(&self, rng: &mut impl Rng) -> Account {
        self.of_rank(self.ranks.sample(rng) as u64 - 1)
    }

    /// The most popular account has rank 0.
    pub fn of_rank(&self, rank: u64) -> Account {
        ((self.first + rank * (Self::STRIDE % self.count)) % self.count) as Account
    }
}
