//! The benchmark's mixes on a million accounts, with seeded keys.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Distribution, Exp1, Zipf};

const ACCOUNTS: u64 = 1_000_000;
const HOUSE: u64 = 77_777;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Mix {
    Halvard,
    Atomic,
    AtomicHotPayer,
    AtomicCalledFee,
    AtomicShared,
}

pub struct Operation {
    pub tick: u64,
    pub account: u64,
    pub payee: Option<u64>,
    /// `None` for a read.
    pub handler: Option<&'static str>,
    pub key: String,
    pub body: String,
}

pub fn key(rng: &mut impl Rng) -> String {
    let (a, b, c, d, e): (u32, u16, u16, u16, u64) = rng.random();
    format!("{a:08x}-{b:04x}-{c:04x}-{d:04x}-{:012x}", e >> 16)
}

/// Poisson arrivals, with, in `halvard`, a read for every five invocations.
pub fn deal(mix: Mix, per_tick: f64, ticks: u64) -> Vec<Operation> {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let draw = |exponent, first: u64, rng: &mut ChaCha8Rng| {
        let rank = Zipf::new(ACCOUNTS as f64, exponent).unwrap().sample(rng) as u64 - 1;
        (first + rank * 967_311) % ACCOUNTS
    };
    let (mut now, mut dealt) = (0.0, Vec::new());
    let with_reads = if mix == Mix::Halvard { 1.2 } else { 1.0 };
    loop {
        now += Distribution::<f64>::sample(&Exp1, rng) / (with_reads * per_tick);
        if now >= ticks as f64 {
            return dealt;
        }
        let (amount, payer) = (rng.random_range(1..=10_000_u64), draw(0.8, 123_456, rng));
        if mix != Mix::Halvard {
            let merchant = draw(0.99, 654_321, rng);
            let (handler, body) = payment(mix, merchant, amount);
            let account = if mix == Mix::AtomicHotPayer { HOUSE } else { payer };
            dealt.push(Operation {
                tick: now as u64,
                account,
                payee: Some(merchant),
                handler: Some(handler),
                key: key(rng),
                body,
            });
            continue;
        }
        let payee = if rng.random_bool(0.2) { HOUSE } else { draw(0.99, 654_321, rng) };
        let (handler, account, to, rest) = match rng.random_range(0..1200) {
            0..500 => ("transfer", payer, Some(payee), format!(r#","to":"acct-{payee}""#)),
            500..800 => {
                let rest = format!(r#","currency":"EUR","merchant":"acct-{payee}""#);
                ("authorize", payer, Some(payee), rest)
            }
            800..890 => ("deposit", payee, None, String::new()),
            890..980 => ("withdraw", payer, None, String::new()),
            980..1000 => ("payout", payer, None, r#","destination":"iban-0001""#.into()),
            _ => ("", payer, None, String::new()),
        };
        dealt.push(Operation {
            tick: now as u64,
            account,
            payee: to,
            handler: Some(handler).filter(|it| !it.is_empty()),
            key: key(rng),
            body: format!(r#"{{"amount":{amount}{rest}}}"#),
        });
    }
}

fn payment(mix: Mix, merchant: u64, amount: u64) -> (&'static str, String) {
    if mix == Mix::AtomicCalledFee {
        let leg = |amount, to| format!(r#"{{"amount":{amount},"to":"acct-{to}"}}"#);
        return ("pay", format!(r#"{{"legs":[{},{}]}}"#, leg(amount, merchant), leg(3, HOUSE)));
    }
    let fee = r#""fee":3,"fee_account":"house""#;
    let handler = if mix == Mix::AtomicShared { "checkout" } else { "purchase" };
    (handler, format!(r#"{{"amount":{amount},{fee},"merchant":"acct-{merchant}"}}"#))
}
