//! The mixes of handlers and accounts.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use super::accounts::Popularity;
use super::{Account, Accounts, Kind, Operation};
use crate::cards::{CAPTURED_SHARE, REFUNDED_SHARE};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Mix {
    /// A payments service: transfers, card payments, deposits, withdrawals, payouts and reads
    Halvard,
    /// Deposits alone
    Deposit,
    /// Deposits and withdrawals on one account
    Hot,
    /// Transfers alone
    Transfer,
    /// Atomic payments, which each call a merchant and post a fee to the house account
    Atomic,
    /// The same payments, all by one payer
    AtomicHotPayer,
    /// As `atomic`, but each payment calls the house account too
    AtomicCalledFee,
    /// As `atomic`, but the merchant's status is shared data, and both legs are postings
    AtomicShared,
    /// The cards example: authorizations, captures and refunds of payments that are entities, and lookups of them
    Cards,
}

impl Mix {
    pub fn is_atomic(self) -> bool {
        matches!(
            self,
            Self::Atomic | Self::AtomicHotPayer | Self::AtomicCalledFee | Self::AtomicShared
        )
    }
}

/// How every mix but `halvard` chooses accounts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Keys {
    /// Zipf 0.99
    Zipf,
    Uniform,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Workload {
    pub mix: Mix,
    pub keys: Keys,
    pub accounts: Accounts,
    /// The share of the `halvard` mix's credits that go to the house account.
    pub house_share: f64,
    pub seed: u64,
    pub has_dated_keys: bool,
}

/// More than any account holds.
const OVERDRAFT: i64 = 1 << 60;

impl Workload {
    pub fn new(mix: Mix, accounts: Accounts, seed: u64) -> Self {
        Self { mix, keys: Keys::Zipf, accounts, house_share: 0.2, seed, has_dated_keys: false }
    }

    /// The merchant that is closed or opened each second. It is popular enough that many payments meet
    /// each change, and not so popular that its declines lighten the load.
    pub fn changing_merchant(&self) -> Option<Account> {
        const RANK: u64 = 50;
        (self.mix == Mix::AtomicShared).then(|| Dealer::new(self).payees.of_rank(RANK))
    }

    pub(super) fn arrivals_per_invocation(&self) -> f64 {
        match self.mix {
            // Only the authorizations arrive by themselves.
            Mix::Cards => 1.0 / (1.0 + CAPTURED_SHARE + REFUNDED_SHARE),
            _ => 1.0 + self.reads_per_invocation(),
        }
    }

    /// Reads come on top of the rate that is asked for.
    fn reads_per_invocation(&self) -> f64 {
        if self.mix == Mix::Halvard { 0.2 } else { 0.0 }
    }
}

/// Draws a workload's operations. All streams of one seed agree on which accounts are hot.
pub(crate) struct Dealer {
    mix: Mix,
    payers: Popularity,
    payees: Popularity,
    house: Account,
    closed: Account,
    fees: Account,
    house_share: f64,
    read_share: f64,
    has_dated_keys: bool,
}

impl Dealer {
    pub fn new(workload: &Workload) -> Self {
        let Workload { mix, keys, ref accounts, house_share, seed, has_dated_keys } = *workload;
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let house = rng.random_range(0..accounts.count());
        let uniform = keys == Keys::Uniform && mix != Mix::Halvard;
        let payees = Popularity::new(accounts, if uniform { 0.0 } else { 0.99 }, rng);
        let payers = match mix {
            _ if matches!(mix, Mix::Halvard | Mix::Cards) || mix.is_atomic() => {
                Popularity::new(accounts, if uniform { 0.0 } else { 0.8 }, rng)
            }
            _ => payees.clone(),
        };
        let reads = workload.reads_per_invocation();
        Self {
            mix,
            payers,
            payees,
            house,
            closed: accounts.closed(),
            fees: accounts.fees(),
            house_share,
            read_share: reads / (1.0 + reads),
            has_dated_keys,
        }
    }

    pub fn deal(&self, rng: &mut impl Rng) -> Operation {
        let operation = self.draw(rng);
        if self.has_dated_keys {
            Operation { key: operation.key.dated(), ..operation }
        } else {
            operation
        }
    }

    fn draw(&self, rng: &mut impl Rng) -> Operation {
        let amount = rng.random_range(1..=10_000);
        let (kind, account, payee) = match self.mix {
            Mix::Halvard => return self.halvard(amount, rng),
            Mix::Atomic | Mix::AtomicHotPayer | Mix::AtomicCalledFee | Mix::AtomicShared => {
                return self.payment(amount + 1, rng);
            }
            Mix::Cards => (Kind::Authorize, self.payers.draw(rng), Some(self.payees.draw(rng))),
            Mix::Deposit => (Kind::Deposit, self.payees.draw(rng), None),
            Mix::Hot if rng.random() => (Kind::Deposit, self.house, None),
            Mix::Hot => (Kind::Withdraw, self.house, None),
            Mix::Transfer => (Kind::Transfer, self.payers.draw(rng), Some(self.payees.draw(rng))),
        };
        Operation::new(kind, account, payee, amount)
    }

    fn payment(&self, amount: i64, rng: &mut impl Rng) -> Operation {
        let merchant = if rng.random_ratio(1, 100) { self.closed } else { self.payees.draw(rng) };
        let payer =
            if self.mix == Mix::AtomicHotPayer { self.house } else { self.payers.draw(rng) };
        match self.mix {
            Mix::AtomicCalledFee => Operation::payment(payer, merchant, self.house, amount),
            _ => Operation {
                kind: if self.mix == Mix::AtomicShared { Kind::Checkout } else { Kind::Purchase },
                ..Operation::payment(payer, merchant, self.fees, amount)
            },
        }
    }

    fn halvard(&self, amount: i64, rng: &mut impl Rng) -> Operation {
        let payer = self.payers.draw(rng);
        if rng.random_bool(self.read_share) {
            return Operation::new(Kind::Read, payer, None, 0);
        }
        let payee =
            if rng.random_bool(self.house_share) { self.house } else { self.payees.draw(rng) };
        match rng.random_range(0..1000) {
            0..500 => Operation::new(Kind::Transfer, payer, Some(payee), amount),
            500..800 => Operation::new(Kind::Authorize, payer, Some(payee), amount),
            800..890 => Operation::new(Kind::Deposit, payee, None, amount),
            890 => Operation::new(Kind::Withdraw, payer, None, OVERDRAFT),
            891..980 => Operation::new(Kind::Withdraw, payer, None, amount),
            _ => Operation::new(Kind::Payout, payer, None, amount),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;
    use std::hash::Hash;

    use super::*;

    fn deal(workload: &Workload) -> Vec<Operation> {
        let (dealer, mut rng) = (Dealer::new(workload), ChaCha8Rng::seed_from_u64(1));
        (0..240_000).map(|_| dealer.deal(&mut rng)).collect()
    }

    fn shares<T: Hash + Eq>(items: impl Iterator<Item = T>) -> HashMap<T, f64> {
        let mut counts = HashMap::new();
        items.for_each(|item| *counts.entry(item).or_insert(0.0) += 1.0);
        let total: f64 = counts.values().sum();
        counts.into_iter().map(|(item, count)| (item, count / total)).collect()
    }

    fn top(accounts: impl Iterator<Item = Account>) -> Vec<(Account, f64)> {
        let mut shares: Vec<_> = shares(accounts).into_iter().collect();
        shares.sort_by(|a, b| b.1.total_cmp(&a.1));
        shares
    }

    fn zipf_top_share(exponent: f64) -> f64 {
        1.0 / (1..=1_000_000).map(|rank| f64::from(rank).powf(-exponent)).sum::<f64>()
    }

    fn million(mix: Mix, seed: u64) -> Workload {
        Workload::new(mix, Accounts::new("a", 1_000_000).unwrap(), seed)
    }

    #[track_caller]
    fn assert_near(found: f64, expected: f64) {
        assert!((found / expected - 1.0).abs() < 0.06, "{found} is not near {expected}");
    }

    #[test]
    fn halvard_has_its_stated_shape() {
        let operations = deal(&million(Mix::Halvard, 7));
        let kinds = shares(operations.iter().map(|operation| operation.kind.name()));
        let stated = [("transfer", 0.5), ("authorize", 0.3), ("deposit", 0.09), ("withdraw", 0.09)];
        for (name, share) in stated.into_iter().chain([("payout", 0.02), ("read", 0.2)]) {
            assert_near(kinds[name] * 1.2, share);
        }
        let payees = top(operations.iter().filter_map(|operation| operation.payee));
        assert_near(payees[0].1, 0.2);
        assert_near(payees[1].1, 0.8 * zipf_top_share(0.99));
        let payers = operations.iter().filter(|operation| operation.kind != Kind::Deposit);
        assert_near(top(payers.map(|operation| operation.account))[0].1, zipf_top_share(0.8));
    }

    #[test]
    fn the_atomic_mixes_have_their_stated_shape() {
        let payments = deal(&million(Mix::Atomic, 7));
        let merchants = || payments.iter().filter_map(|payment| payment.payee);
        assert_near(shares(merchants())[&1_000_000], 0.01);
        assert_near(top(merchants())[0].1, 0.99 * zipf_top_share(0.99));
        assert_near(top(payments.iter().map(|it| it.account))[0].1, zipf_top_share(0.8));
        let mut hot_payer = None;
        for (payment, turned) in payments.iter().zip(deal(&million(Mix::AtomicHotPayer, 7))) {
            assert_eq!([payment.fee_payee, turned.fee_payee], [Some(1_000_001); 2]);
            assert_eq!(turned.account, *hot_payer.get_or_insert(turned.account));
            assert!(payment.credits().all(|(_, amount)| amount > 0));
        }
    }

    #[test]
    fn the_seed_picks_the_hot_account() {
        let hot = |seed| top(deal(&million(Mix::Hot, seed)).iter().map(|o| o.account));
        assert_eq!(hot(1).len(), 1);
        assert_eq!(hot(1), hot(1));
        assert_ne!(hot(1), hot(2));
    }

    #[test]
    fn uniform_keys_reach_every_account_alike() {
        let accounts = Accounts::new("a", 30).unwrap();
        let workload =
            Workload { keys: Keys::Uniform, ..Workload::new(Mix::Transfer, accounts, 3) };
        let payers = top(deal(&workload).iter().map(|operation| operation.account));
        assert_eq!(payers.len(), 30);
        payers.iter().for_each(|(_, share)| assert_near(*share, 1.0 / 30.0));
    }
}
