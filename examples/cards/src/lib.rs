//! An example application: prepaid cards, their payments, and the merchants that take them.
//!
//! Money is counted in minor units. Cards, merchants and fees are in the home currency.

mod card;
mod merchant;
mod payment;
mod rates;
mod signed;

use std::num::NonZeroU64;

pub use card::Card;
pub use merchant::{FEE_ACCOUNT, Fees, Merchant};
pub use payment::{CHALLENGE_TIME, HOLD_TIME, Payment, Status};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
pub use signed::Signed;
use twinrun_sdk::App;

/// Only `cash_out` uses a service, which is `acquirer`.
pub fn app() -> App {
    App::new()
        .public_with_schema("authorize", payment::authorize)
        .public_with_schema("confirm", payment::confirm)
        .public_with_schema("capture", payment::capture)
        .public_with_schema("void", payment::void)
        .public_with_schema("refund", payment::refund)
        .internal("expire", payment::expire)
        .public_with_schema("load", card::load)
        .public_with_schema("set_controls", card::set_controls)
        .internal("hold", card::hold)
        .posting("give_back", card::give_back)
        .public_with_schema("set_rates", rates::set_rates)
        .public_with_schema("set_status", merchant::set_status)
        .public_with_schema("cash_out", merchant::cash_out)
        .outcome("cashed_out", merchant::cashed_out)
        .posting("book", merchant::book)
        .posting("collect", merchant::collect)
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct Money {
    amount: NonZeroU64,
}

/// The reasons for declining.
#[derive(Clone, Copy, Debug, thiserror::Error)]
enum Refusal {
    #[error("insufficient_funds")]
    InsufficientFunds,
    #[error("daily_limit")]
    DailyLimit,
    #[error("card_frozen")]
    CardFrozen,
    #[error("merchant_closed")]
    MerchantClosed,
    #[error("unknown_currency")]
    UnknownCurrency,
    #[error("too_large")]
    TooLarge,
    #[error("challenge_failed")]
    ChallengeFailed,
    #[error("payment_exists")]
    PaymentExists,
    #[error("not_challenged")]
    NotChallenged,
    #[error("not_authorized")]
    NotAuthorized,
    #[error("not_captured")]
    NotCaptured,
    #[error("more_than_authorized")]
    MoreThanAuthorized,
    #[error("more_than_captured")]
    MoreThanCaptured,
}
