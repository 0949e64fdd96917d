//! The requests: every handler of the ledger but `pay` and `close`, on hot, warm and cold accounts.

use compact_str::format_compact;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use twinrun_check::Operation;
use twinrun_client::Entity;
use twinrun_client::proto::Name;
use twinrun_mocks::bank::REFUSED_PREFIX;

/// The first accounts share a tenth of the requests, so that their runs are long.
const HOT: u32 = 4;
/// The next ones share a fifth, so that calls on one account often overlap.
pub const WARM: std::ops::Range<u32> = HOT..200;

#[derive(Clone, Debug)]
pub struct Request {
    pub account: Name,
    pub key: Name,
    pub operation: Operation,
}

pub struct Workload {
    pub rng: ChaCha8Rng,
    /// Keeps its idempotency keys apart from those of other workloads.
    stream: usize,
    accounts: u32,
    drawn: u64,
}

pub fn account_name(number: u32) -> Name {
    format_compact!("a{number}")
}

pub fn entity(account: &str) -> Entity {
    Entity::new("account", account).expect("the workload's names are short and plain")
}

impl Workload {
    pub fn new(seed: u64, stream: usize, accounts: u32) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(stream as u64);
        Self { rng, stream, accounts, drawn: 0 }
    }

    /// A workload with random numbers and keys of its own.
    pub fn for_payments(&self) -> Self {
        let (mut rng, stream) = (self.rng.clone(), self.stream + (1 << 16));
        rng.set_stream(stream as u64);
        Self { rng, stream, accounts: self.accounts, drawn: 0 }
    }

    pub fn account(&mut self) -> Name {
        let numbers = match self.rng.random_range(0..10) {
            0 => 0..HOT,
            1 | 2 => WARM,
            _ => WARM.end..WARM.end + self.accounts,
        };
        account_name(self.rng.random_range(numbers))
    }

    pub fn request(&mut self) -> Request {
        let (mut account, amount) = (self.account(), self.amount());
        let operation = match self.rng.random_range(0..100) {
            0..25 => Operation::Deposit { amount: 3 * amount },
            // Some are large enough to keep every balance within reach of a decline.
            25..40 => Operation::Withdraw { amount: amount << self.rng.random_range(0..8) },
            40..70 => Operation::Transfer { to: self.account(), amount },
            70..92 => Operation::Authorize { merchant: self.account(), amount },
            92..96 => {
                let legs = 0..self.rng.random_range(1..5);
                Operation::Split { legs: legs.map(|_| (self.account(), self.amount())).collect() }
            }
            96..99 => Operation::Payout { destination: self.destination(), amount },
            _ => {
                // It holds its account while the bank answers, which a hot one has no time for.
                while (0..HOT).any(|hot| account == account_name(hot)) {
                    account = self.account();
                }
                Operation::PayoutNow { destination: self.destination(), amount }
            }
        };
        Request { account, key: self.key(), operation }
    }

    /// Most of a flood goes to one account, so that it passes the limit of one shard's queue.
    pub fn flooding_request(&mut self) -> Request {
        if self.rng.random_ratio(1, 4) {
            return self.request();
        }
        let operation = Operation::Authorize { merchant: self.account(), amount: self.amount() };
        Request { account: account_name(0), key: self.key(), operation }
    }

    pub fn amount(&mut self) -> i64 {
        self.rng.random_range(1..1000)
    }

    fn destination(&mut self) -> Name {
        let prefix = if self.rng.random_ratio(1, 10) { REFUSED_PREFIX } else { "iban" };
        format_compact!("{prefix}-{}", self.rng.random::<u32>())
    }

    pub fn key(&mut self) -> Name {
        self.drawn += 1;
        format_compact!("k{}-{}", self.stream, self.drawn)
    }
}
