//! An example application: prepaid cards, and the merchants that charge them.

mod card;
mod merchant;
mod signed;

use std::num::NonZeroU64;

pub use card::{Card, HOLD_TIME, Hold};
pub use merchant::Merchant;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
pub use signed::Signed;
use twinrun_sdk::App;

/// The handlers of the entity types `card` and `merchant`. They use the service `acquirer`.
pub fn app() -> App {
    App::new()
        .public_with_schema("load", card::load)
        .public_with_schema("set_limit", card::set_limit)
        .public_with_schema("hold", card::hold)
        .public_with_schema("capture", card::capture)
        .public_with_schema("void", card::void)
        .public_with_schema("close", card::close)
        .query_with_schema("funds", card::funds)
        .internal("expire", card::expire)
        .internal("receive_refund", card::receive_refund)
        .public_with_schema("refund", merchant::refund)
        .public_with_schema("cash_out", merchant::cash_out)
        .internal("collect", merchant::collect)
        .bounce("refund_bounced", merchant::refund_bounced)
        .outcome("cashed_out", merchant::cashed_out)
}

/// In minor units.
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
    #[error("overflow")]
    Overflow,
    #[error("daily_limit")]
    DailyLimit,
    #[error("card_closed")]
    CardClosed,
    #[error("too_many_holds")]
    TooManyHolds,
    #[error("open_holds")]
    OpenHolds,
    #[error("no_such_hold")]
    NoSuchHold,
    #[error("more_than_held")]
    MoreThanHeld,
}

fn add(balance: &mut u64, amount: NonZeroU64) -> Result<(), Refusal> {
    *balance = balance.checked_add(amount.get()).ok_or(Refusal::Overflow)?;
    Ok(())
}

fn subtract(balance: &mut u64, amount: NonZeroU64) -> Result<(), Refusal> {
    *balance = balance.checked_sub(amount.get()).ok_or(Refusal::InsufficientFunds)?;
    Ok(())
}
