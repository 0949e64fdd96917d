//! A card payment: a lookup, many clock reads and random draws, a debit and a sent credit.

use std::time::Duration;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use twinrun_sdk::http::{HttpRequest, HttpResponse};
use twinrun_sdk::{Context, Key, Lookup, Result, Timestamp, Unavailable};

use crate::account::{Account, Amount, Refusal, post};
use crate::cost::Cost;
use crate::transfer::send_credit;

/// The lowest score that is declined.
const RISKY: u8 = 90;

/// A real authorization times each of its rules and samples some for review. These stand in for
/// that, so that the handler makes as many runtime calls as a real one: two for each rule.
const RULES: usize = 20;

/// Crockford's base 32, which has no letters that look like digits.
const CODE_ALPHABET: &[u8] = b"0123456789ABCDEFGHJKMNPQRSTVWXYZ";
const CODE_LENGTH: usize = 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Authorize {
    pub merchant: Key,
    pub amount: Amount,
    pub currency: Currency,
}

/// Three letters, such as `EUR`. It goes to `risk`, and nothing is converted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(try_from = "String")]
#[schemars(extend("pattern" = "^[A-Za-z]{3}$"))]
pub struct Currency(String);

impl TryFrom<String> for Currency {
    type Error = &'static str;

    fn try_from(code: String) -> Result<Self, &'static str> {
        let valid = code.len() == 3 && code.bytes().all(|byte| byte.is_ascii_alphabetic());
        valid.then_some(Self(code)).ok_or("a currency is three letters, such as EUR")
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Authorization {
    pub at: Timestamp,
    pub balance: u64,
    pub code: String,
}

/// Asks `risk` to score a payment from 0 to 99.
pub struct Score(HttpRequest);

impl Score {
    fn of(account: &str, payment: &Authorize) -> Self {
        let request = HttpRequest::get("/score")
            .query("account", account)
            .query("merchant", &payment.merchant)
            .query("amount", payment.amount.get())
            .query("currency", &payment.currency.0);
        Self(request)
    }
}

impl Lookup for Score {
    const SERVICE: &'static str = "risk";
    const TIMEOUT: Duration = Duration::from_secs(8);

    type Request = HttpRequest;
    type Answer = HttpResponse;
    type Output = u8;

    fn request(self) -> HttpRequest {
        self.0
    }

    fn interpret(answer: HttpResponse) -> Result<u8, Unavailable> {
        #[derive(Deserialize)]
        struct Body {
            score: u8,
        }
        if answer.status != 200 {
            return Err(Unavailable::new(format_args!("it answered {}", answer.status)));
        }
        Ok(answer.json::<Body>()?.score)
    }
}

pub(crate) async fn authorize(
    cx: Context<Account>,
    payment: Authorize,
    cost: Cost,
) -> Result<Authorization> {
    // Before the state is touched, so that a slow answer holds up nobody else.
    if cx.lookup(Score::of(cx.key(), &payment)).await? >= RISKY {
        return Err(Refusal::Risk.into());
    }
    let balance = cost.after(&cx, post(&cx, Account::debit, payment.amount).await)?.balance;
    send_credit(&cx, &payment.merchant, payment.amount);

    for _ in 0..RULES {
        cx.now();
        cx.random::<u32>();
    }
    let letter = |_| char::from(CODE_ALPHABET[cx.random_range(0..CODE_ALPHABET.len())]);
    Ok(Authorization { balance, code: (0..CODE_LENGTH).map(letter).collect(), at: cx.now() })
}
